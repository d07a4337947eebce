"""A shard's file may go on with its apron, and with nothing else."""

import pytest
import xxhash

from checks.promises import record as r
from checks.promises.judge import History
from checks.promises.judge.disks import judge_disks
from cubelake import sealed
from cubelake.node.calls import ShardInfo
from cubelake.node.shards import file
from cubelake.sealed.zones import zones_of
from tests.lake import Simulation
from tests.sealed.volumes import Site, field_of

WRONG = "an apron is not the start of the next shard"


@pytest.fixture(scope="module")
def stripe(tmp_path_factory):
    fields = {(0, day): field_of(Simulation().field(day)) for day in range(9)}
    return Site(tmp_path_factory.mktemp("stripe"), fields, sealed.Code(2, 1))


def rules(stripe, index, apron, *faults, spoil=bytes):
    censuses = []
    for at, body in enumerate(stripe.shards):
        info = ShardInfo(9, at, 2, 1, stripe.length, file.mark_of(stripe.head), [], [1], 0, 9, 0)
        content = file.header_of(info, stripe.head) + body + file.checksums(info, 0, body)
        if at == index:
            content += bytes(-len(content) % file.APRON_ALIGNMENT) + apron
            seed = info.mark + (at << 40) + file.count_blocks(info)
            content += xxhash.xxh3_64_digest(apron, seed)
            content = spoil(content)
        stored = r.StoredFile("v1/volumes/9.shard", 0, [], content)
        censuses.append(r.Census(node=f"lynx-node-{at}", files=[stored]))
    run = r.Run(seed=0, expver="test", sites=["lynx", "orca"], start=0, seconds=60, wall_offset=0)
    return {finding.rule for finding in judge_disks(History([run, *faults]), censuses)}


def test_only_the_start_of_the_next_data_shard_is_an_apron(stripe):
    first, second, parity = map(bytes, stripe.shards)
    (size,) = zones_of(stripe.head, stripe.length, 2).aprons
    assert size and WRONG not in rules(stripe, 0, second[:size])
    flipped = second[: size - 1] + bytes([second[size - 1] ^ 1])
    for apron in flipped, second[: size - 1], second[: size + 1], b"":
        assert WRONG in rules(stripe, 0, apron)
    for index, apron in (1, parity[:size]), (2, first[:size]):
        assert WRONG in rules(stripe, index, apron)
    for at in -1, -size - 9:  # its checksum, and the zeros before it

        def flip(content, at=at):
            return content[:at] + bytes([content[at] ^ 1]) + content[at:][1:]

        assert WRONG in rules(stripe, 0, second[:size], spoil=flip)


@pytest.mark.parametrize("kind", ["flip-bytes", "spoil-shards", "power-cut", "kill"])
def test_no_fault_excuses_a_wrong_apron(stripe, kind):
    fault = r.Fault(kind=kind, targets=["lynx", "lynx-node-0"], start=0, end=1)
    assert WRONG in rules(stripe, 0, b"wrong", fault)
