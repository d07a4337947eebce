"""A shard's file may go on with its apron, and with nothing else."""

import pytest

from checks.promises import record as r
from checks.promises.judge import History
from checks.promises.judge.disks import judge_disks
from cubelake import sealed
from cubelake.node.calls import ShardInfo
from cubelake.node.shards import file
from tests.lake import Simulation
from tests.sealed.volumes import Site, field_of

WRONG = "an apron is not the start of the next shard"


@pytest.fixture(scope="module")
def stripe(tmp_path_factory):
    fields = {(0, day): field_of(Simulation().field(day)) for day in range(9)}
    return Site(tmp_path_factory.mktemp("stripe"), fields, sealed.Code(2, 1))


def rules(stripe, index, apron, *faults):
    censuses = []
    for at, body in enumerate(stripe.shards):
        info = ShardInfo(9, at, 2, 1, stripe.length, file.mark_of(stripe.head), [], [1], 0, 9, 0)
        content = file.header_of(info, stripe.head) + body + file.checksums(info, 0, body)
        if at == index:
            content += bytes(-len(content) % file.APRON_ALIGNMENT) + apron
        stored = r.StoredFile("v1/volumes/9.shard", 0, [], content)
        censuses.append(r.Census(node=f"lynx-node-{at}", files=[stored]))
    run = r.Run(seed=0, expver="test", sites=["lynx", "orca"], start=0, seconds=60, wall_offset=0)
    return {finding.rule for finding in judge_disks(History([run, *faults]), censuses)}


def test_only_the_start_of_the_next_data_shard_is_an_apron(stripe):
    first, second, parity = map(bytes, stripe.shards)
    assert WRONG not in rules(stripe, 0, second[:100])
    flipped = second[:99] + bytes([second[99] ^ 1])
    for index, apron in (0, flipped), (0, second), (1, parity[:100]), (2, first[:100]):
        assert WRONG in rules(stripe, index, apron)


@pytest.mark.parametrize(
    ("kind", "site", "is_excused"),
    [("flip-bytes", "lynx", True), ("flip-bytes", "orca", False), ("kill", "lynx", False)],
)
def test_only_damage_at_its_site_excuses_a_wrong_apron(stripe, kind, site, is_excused):
    fault = r.Fault(kind=kind, targets=[site, f"{site}-node-0"], start=0, end=1)
    assert (WRONG not in rules(stripe, 0, b"wrong", fault)) == is_excused
