"""Sealed storage through real processes: space, losses, repair, merging and expiry."""

import asyncio
import shutil
import time

import eccodes
import pytest
import yaml

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import BeginStripe, Drain
from cubelake.errors import Conflict, Incomplete
from cubelake.gateway.ingest.fields import Terms
from cubelake.gateway.upkeep.worklist import RETRY_PAUSE
from cubelake.node.calls import BuildStripe
from cubelake.transport import Peer
from tests.cluster.failures.test_unlucky_timing import body, gateway_here, until
from tests.lake import Simulation, eventually, is_mended, total
from tests.skipping import BRIEF, SkippingCluster

ON_DEMAND = {"sealing": True, "seal_after": 3600, "scrub_pause": 0.5}
RUN, DAYS = Simulation(nside=32), range(48)
WIDE = {"type": "boundingbox", "points": [[60, -100], [-60, 100]]}
OTHER_PACKINGS = {0: "grid_complex"} | dict.fromkeys((1, 2, 36, 37), "grid_ieee")


class WithOtherPackings(Simulation):
    def field(self, day, param="2t"):
        message = super().field(day, param)
        if day not in OTHER_PACKINGS:
            return message
        handle = eccodes.codes_new_from_message(message)
        values = eccodes.codes_get_values(handle)
        eccodes.codes_set(handle, "packingType", OTHER_PACKINGS[day])
        if day in (2, 37):
            eccodes.codes_set(handle, "precision", 2)
        eccodes.codes_set_values(handle, values)
        message = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        return message


def node(number):
    return f"kestrel-node-{number}"


def files(cluster, pattern="*.shard"):
    return sorted(cluster.folder.glob(f"data/*/v1/volumes/{pattern}"))


def stored(cluster):
    try:
        return sum(path.stat().st_blocks * 512 for path in files(cluster, "*"))
    except FileNotFoundError:
        return stored(cluster)


def check_all(lake, run=RUN, days=DAYS):
    run.check_readable(lake, days)
    for latitude in (80, 20, -20, -80):
        point = {"type": "timeseries", "points": [[latitude, 2 * latitude]]}
        run.check(lake.extract(run.request(days, feature=point)), days)
    run.check(lake.extract(run.request(days, feature=WIDE)), days)
    whole = lake.download(run.request(days[:3], ["2t"])).messages()
    assert list(map(bytes, whole)) == [run.field(day) for day in days[:3]]


def sealed_lake(make_cluster, nodes, **settings):
    cluster = make_cluster(nodes=nodes, settings=ON_DEMAND | settings)
    lake = cluster.connect()
    lake.ingest(RUN.steps(DAYS))
    assert lake.status()["unsealed_share"] == 1
    lake.seal()
    assert lake.status()["unsealed_share"] == 0
    assert not files(cluster, "*.data")
    return cluster, lake


def test_six_nodes_hold_under_two_bytes_a_byte_and_any_two_may_fail(make_cluster):
    cluster, lake = sealed_lake(make_cluster, 6, repair_after=3600)
    assert lake.status()["code"] == [4, 2]
    assert stored(cluster) < 1.85 * len(RUN.steps(DAYS))
    check_all(lake)
    for pair in ((1, 2), (3, 4), (5, 6)):
        cluster.kill(*map(node, pair))
        check_all(lake)
        cluster.start(*map(node, pair))
        eventually(lambda: all(one["up"] for one in lake.status()["nodes"]))
    cluster.pause(node(1), node(4))
    check_all(lake)
    cluster.resume(node(1), node(4))
    assert {step.status for step in lake.ingest(RUN.steps(DAYS[:2])).steps} == {"replayed"}
    with pytest.raises(Conflict):
        lake.ingest(Simulation(nside=32, seed=1).steps(DAYS[:1]))


def test_each_node_cuts_its_own_part_of_an_area(make_cluster):
    """Beside floats, fields that only ecCodes decodes, and some that are not sealed."""
    cluster, run, days = (
        make_cluster(nodes=6, settings=ON_DEMAND),
        WithOtherPackings(nside=32),
        range(40),
    )
    lake = cluster.connect()
    lake.ingest(run.steps(days[:36]))
    lake.seal()
    lake.ingest(run.steps(days[36:]))
    run.check(lake.extract(run.request(days, feature=WIDE)), days)


def test_shards_that_are_lost_or_damaged_come_back_the_same(make_cluster):
    cluster, lake = sealed_lake(make_cluster, 5, repair_after=3600)
    before = {path: path.read_bytes() for path in files(cluster)}
    first, second, third, *_ = before
    cluster.kill(node(1))
    shutil.rmtree(cluster.data(node(1)))
    with second.open("r+b") as file:
        file.seek(len(before[second]) // 2)
        file.write(b"rot" * 100)
    cluster.start(node(1))
    check_all(lake)
    eventually(lambda: first.exists() and second.read_bytes() == before[second])
    with third.open("r+b") as file:
        file.write(b"its header")
    eventually(lambda: {path: path.read_bytes() for path in files(cluster)} == before)
    eventually(lambda: is_mended(lake))


def test_a_dead_nodes_shards_are_rebuilt_on_the_spare(make_cluster):
    cluster, lake = sealed_lake(make_cluster, 7)
    dead = next(one["name"] for one in lake.status()["nodes"] if one["volumes"])
    cluster.kill(dead)

    def is_replaced():
        [own] = (one for one in lake.status()["nodes"] if one["name"] == dead)
        return not own["volumes"] and is_mended(lake)

    eventually(is_replaced)
    cluster.kill(*[name for name in cluster.names(role="node") if name != dead][:2])
    check_all(lake)


def test_a_shard_that_its_node_cannot_write_is_missing_until_it_can(make_cluster):
    cluster, lake = sealed_lake(make_cluster, 4, repair_after=3600)
    shard, drafts = files(cluster)[0], cluster.data(node(1)) / "v1/drafts"
    drafts.rmdir()
    drafts.touch()
    shard.unlink()
    eventually(lambda: lake.status()["missing_copies"])
    time.sleep(1.5 * RETRY_PAUSE)  # The second try finds no disk that takes writes.
    assert lake.status()["missing_copies"]
    drafts.unlink()
    eventually(lambda: shard.exists() and is_mended(lake))


def test_the_code_narrows_for_a_drain_and_widens_again(make_cluster):
    cluster, lake = sealed_lake(make_cluster, 4)
    lake.drain(node(4))
    eventually(lambda: not lake.status()["nodes"][3]["volumes"] and len(files(cluster)) == 3)
    check_all(lake)
    narrow = stored(cluster)
    lake.drain(node(4), drain=False)
    eventually(lambda: len(files(cluster)) == 4 and stored(cluster) < 0.7 * narrow)
    check_all(lake)
    eventually(lambda: total(lake, "recoded_bytes") >= 2 * len(RUN.steps(DAYS)))


@pytest.mark.parametrize(
    ("owner", "method", "step"), [(Replica, "propose", BeginStripe), (Peer, "ask", BuildStripe)]
)
def test_a_drain_that_begins_while_a_stripe_is_built_still_ends(
    make_cluster, monkeypatch, owner, method, step
):
    cluster, go_on = make_cluster(nodes=4, settings={"seal_after": 0.5}), getattr(owner, method)

    async def main():
        async with gateway_here(cluster) as gateway:

            async def drain_first(self, call, *rest, **options):
                if isinstance(call, step) and not gateway.catalog.view.draining:
                    await gateway.catalog.propose(Drain(node(4), True))
                    await asyncio.sleep(1)  # for the janitor to look at what the node holds
                return await go_on(self, call, *rest, **options)

            monkeypatch.setattr(owner, method, drain_first)
            await gateway.ingest.save(body(RUN.steps(DAYS)), Terms())
            await until(lambda: len(files(cluster)) == len(files(cluster, "*")) == 3)
            await until(lambda: not gateway.catalog.view.volumes_on[node(4)])

    asyncio.run(main())


def test_runs_merge_into_one_stripe_and_expired_ones_leave_it(make_cluster):
    cluster = make_cluster(SkippingCluster, nodes=4, settings=ON_DEMAND | {"abandon_after": 3})
    lake, days = cluster.connect(), range(8)
    for day in days:
        lake.ingest(RUN.steps([day]), stream=f"run{day}", expires="1d" if day >= 4 else BRIEF)
        if day % 2:
            lake.seal()
    assert len(files(cluster, "*")) <= 2 * 4
    check_all(lake, days=days)
    full = stored(cluster)
    cluster.expire_brief_steps()
    eventually(lambda: lake.status()["catalog"]["live_steps"] == 4)
    lake.seal()
    assert stored(cluster) < 0.65 * full
    check_all(lake, days=days[4:])


def test_an_order_to_seal_leaves_a_stripe_whose_last_fields_will_soon_expire(make_cluster):
    cluster = make_cluster(SkippingCluster, settings=ON_DEMAND)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(4)), expires=BRIEF)
    lake.ingest(RUN.steps(range(4, 8)), expires="50m")
    lake.seal()
    shards = files(cluster)
    cluster.expire_brief_steps()
    eventually(lambda: lake.status()["catalog"]["live_steps"] == 4)
    time.sleep(2)  # Too short a wait for upkeep to notice could only make it pass.
    lake.seal()
    assert files(cluster) == shards
    RUN.check_readable(lake, range(4, 8))


def test_a_pause_in_ingest_is_enough_and_expiry_frees_it_all(make_cluster):
    cluster = make_cluster(SkippingCluster, settings={"sealing": True, "seal_after": 0.5})
    lake = cluster.connect()
    lake.ingest(RUN.steps(DAYS), expires=BRIEF)
    eventually(lambda: len(files(cluster)) == len(files(cluster, "*")) == 3)
    RUN.check_readable(lake, DAYS)
    cluster.expire_brief_steps()
    eventually(lambda: not files(cluster, "*") and not lake.status()["catalog"]["volumes"])


def test_fields_of_a_lost_stripe_are_called_lost_until_sent_again(make_cluster):
    cluster, lake = sealed_lake(make_cluster, 4)
    for path in files(cluster)[:3]:
        path.unlink()
    eventually(lambda: lake.status()["lost_fields"] == 2 * len(DAYS))
    with pytest.raises(Incomplete, match="lost"):
        lake.download(RUN.request(DAYS[:1]))
    lake.ingest(RUN.steps(DAYS))
    check_all(lake)
    eventually(lambda: lake.seal() or len(files(cluster)) == len(files(cluster, "*")) == 4)
    eventually(lambda: is_mended(lake) and not lake.status()["lost_fields"])
    check_all(lake)


def test_stripes_lack_shards_until_they_have_the_parity_that_copies_asks_for(make_cluster, run_cli):
    cluster = make_cluster(nodes=5, copies=2, settings=ON_DEMAND)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(4)))
    lake.seal()
    obstacles = [cluster.data(name) / "v1/drafts" for name in cluster.names(role="node")]
    for path in obstacles:
        shutil.rmtree(path, ignore_errors=True)
        path.touch()  # No shard can be written.
    cluster.up(copies=3)
    eventually(lambda: lake.status()["copies"] == 3)
    assert "copies are missing" in run_cli("settle", cluster, "--timeout", 3, check=False).stderr
    assert "older stripes may lose only 1" in run_cli("status", cluster).stdout
    for path in obstacles:
        path.unlink()
    run_cli("settle", cluster, "--timeout", 90)
    cluster.kill(node(1), node(2))
    check_all(lake, RUN, range(4))


def test_a_stripe_that_is_too_wide_for_the_machines_is_sealed_again(make_cluster):
    cluster, lake = sealed_lake(make_cluster, 6)
    cluster.down()
    document = yaml.safe_load(cluster.config_path.read_text())
    for entry, domain in zip(document["sites"]["kestrel"]["nodes"], "aaabbc", strict=True):
        entry["domain"] = domain
    cluster.config_path.write_text(yaml.safe_dump(document))
    cluster.start(*cluster.names())
    eventually(lambda: len(files(cluster)) == 3 and is_mended(lake), timeout=60)
    cluster.kill(node(1), node(2), node(3))
    check_all(lake)
