"""The faults that the other files aim at copies, aimed at shards."""

import asyncio
import os
import shutil

import pytest

import cubelake
from cubelake.catalog.records import Expire
from cubelake.membership.waits import Waits
from cubelake.node.calls import FillShard, InspectShard, Inventory, Read
from cubelake.node.storage.removal import USUAL_VOLUMES
from cubelake.transport import Peer
from tests.cluster.failures.test_disk_identity import nodes_of, put_in, rename_nodes, rotate
from tests.cluster.failures.test_loss import reasons
from tests.cluster.failures.test_unlucky_timing import gateway_here, until
from tests.cluster.upkeep.test_upkeep import mended
from tests.lake import BOX, Simulation, copy_disk, counter, eventually, is_mended
from tests.operations.test_changing_nodes import holders, remove_from_config

ON_DEMAND = {"seal_after": 3600}
RUN, OTHER, DAYS = Simulation(nside=32), Simulation("0002", nside=32), range(6)
GATEWAY = "kestrel-gateway-1"
ONE, TWO, THREE, FOUR = (f"kestrel-node-{number}" for number in range(1, 5))


def shards(cluster, node="*"):
    return sorted(cluster.folder.glob(f"data/{node}/v1/volumes/*.shard"))


def seal(cluster, *runs, site=None):
    """Each run in a stripe of its own, with no copy left."""
    lake = cluster.connect()
    for run in runs:
        lake.ingest(run.steps(DAYS), site=site)
    lake.seal()
    assert not list(cluster.folder.glob("data/*/v1/volumes/*.data"))
    return lake


def zero_the_middle(path):
    size = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(size // 2)
        file.write(bytes(size // 4))


def test_lost_fields_are_listed_withhold_nothing_and_can_be_sent_again(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=4, settings=ON_DEMAND)
    seal(cluster, RUN, site="orca")
    doomed, nodes = shards(cluster), [node.name for node in cluster.config.sites["orca"].nodes]
    lake = seal(cluster, OTHER, site="orca")
    cluster.stop(*nodes)
    for path in doomed[1:]:
        path.unlink()
    cluster.start(*nodes)
    status = eventually(lambda: (seen := lake.status("orca"))["lost_fields"] == 12 and seen)
    assert status["missing_copies"] == 3
    assert len(status["lost_streams"]) == 1

    both = OTHER.request(DAYS) | {"expver": "0001/0002"}
    result = lake.extract(both | {"feature": BOX}, partial=True)
    OTHER.check(result, DAYS)
    assert reasons(result) == [("lost", 12, "orca")]
    assert len(lake.download(both, partial=True).messages()) == 12

    lake.ingest(RUN.steps([0]), site="kestrel")  # Another site's copy takes the place of one.
    result = lake.extract(RUN.request(DAYS, feature=BOX, site="orca/kestrel"), partial=True)
    RUN.check(result, [0])
    assert reasons(result) == [("lost", 10, "orca")]

    for expected in ("saved", "replayed"):
        receipt = lake.ingest(RUN.steps(DAYS), site="orca")
        assert [step.status for step in receipt.steps] == [expected] * len(DAYS)
    RUN.check(lake.extract(RUN.request(DAYS, feature=BOX, site="orca")), DAYS)
    eventually(lambda: not any(map(lake.status("orca").get, ["lost_fields", "missing_copies"])))


def test_unnoticed_damage_is_no_replay_and_only_the_same_bytes_restore_it(make_cluster):
    cluster = make_cluster(nodes=4, settings=ON_DEMAND | {"scrub_pause": 3600})
    lake = seal(cluster, RUN)
    for path in shards(cluster):
        zero_the_middle(path)
    with pytest.raises(cubelake.Conflict):
        lake.ingest(Simulation(nside=32, seed=1).steps(DAYS))
    some = lake.download(RUN.request(DAYS), partial=True)
    lost = 2 * len(DAYS) - len(some.messages())
    assert lost and {one.reason for one in some.missing} == {"lost"}
    eventually(lambda: lake.status()["lost_fields"] == lost)
    assert "saved" in {step.status for step in lake.ingest(RUN.steps(DAYS)).steps}
    assert len(lake.download(RUN.request(DAYS)).messages()) == 2 * len(DAYS)
    eventually(lambda: is_mended(lake) and not lake.status()["lost_fields"])
    RUN.check_readable(lake, DAYS)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_status_shows_lost_fields_while_their_repair_waits_its_turn(make_cluster, is_sealed):
    """At this rate, the first repair that a node makes holds up its next for hours."""
    cluster = make_cluster(settings=ON_DEMAND | {"repair_rate": 1, "scrub_pause": 0.5})
    lake = cluster.connect()
    for run in (RUN, OTHER):
        lake.ingest(run.steps(DAYS))
    if is_sealed:
        lake.seal()
    first, second = zip(
        *(sorted(cluster.data(n).glob("v1/volumes/*.[sd]*")) for n in (ONE, TWO, THREE)),
        strict=True,
    )
    zero_the_middle(first[0])
    eventually(lambda: counter(lake, ONE, "repaired_bytes"))
    for path in second:
        zero_the_middle(path)
    both = RUN.request(DAYS) | {"expver": "0001/0002"}
    lost = 4 * len(DAYS) - len(lake.download(both, partial=True).messages())
    assert lost
    eventually(lambda: lake.status()["lost_fields"] == lost, 20)


def test_fields_on_silent_nodes_withhold_no_others_and_are_not_called_lost(make_cluster):
    cluster = make_cluster(nodes=6, settings=ON_DEMAND)
    lake = seal(cluster, RUN)
    cluster.kill(*cluster.names(role="node")[:3])
    eventually(lambda: lake.status()["code"] == [1, 2])  # They are given up.
    lake.ingest(OTHER.steps(DAYS))
    both = RUN.request(DAYS) | {"expver": "0001/0002"}
    result = lake.download(both, partial=True)
    assert len(result.messages()) == 12
    assert reasons(result) == [("unreachable", 12, "kestrel")]
    assert not lake.status()["lost_fields"]
    cluster.start(ONE)
    eventually(lambda: is_mended(lake))
    RUN.check_readable(lake, DAYS)


def test_a_node_whose_disk_hangs_is_marked_and_its_shard_is_made_anew(make_cluster, tmp_path):
    cluster = make_cluster(nodes=7, settings=ON_DEMAND)
    lake = seal(cluster, RUN)
    hung, *others = holders(lake)
    os.mkfifo(tmp_path / "hung")  # Opening it for reading never returns.
    (tmp_path / "sitecustomize.py").write_text(
        "from cubelake.node.shards.file import Shard\n"
        f"Shard.__init__ = lambda *_: open({str(tmp_path / 'hung')!r})\n"
    )
    paths = filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")])
    cluster.stop(hung)
    cluster.start(hung, env={"PYTHONPATH": os.pathsep.join(paths)})

    def is_marked():
        assert len(lake.download(RUN.request(DAYS)).messages()) == 12
        return "disk" in (nodes_of(lake)[hung]["trouble"] or "")

    eventually(is_marked)
    eventually(lambda: hung not in holders(lake) and is_mended(lake))
    cluster.kill(hung, *others[:2])
    RUN.check_readable(lake, DAYS)


@pytest.mark.parametrize("how", ["dead", "drained", "removed"])
def test_shards_move_to_a_new_node(make_cluster, run_cli, how):
    cluster = make_cluster(nodes=4, settings=ON_DEMAND)
    lake = seal(cluster, RUN)
    lake.drain(ONE) if how == "drained" else cluster.kill(ONE)
    if how == "removed":
        remove_from_config(cluster, ONE)
        run_cli("reload", cluster)
    else:
        cluster.configure(nodes=5).start("kestrel-node-5")
        run_cli("reload", cluster)
    eventually(lambda: ONE not in holders(lake) and is_mended(lake))
    if how == "dead":
        before = shards(cluster, ONE)
        cluster.start(ONE)
        eventually(lambda: not any(path.exists() for path in before) and is_mended(lake))
    cluster.kill(TWO, THREE)
    RUN.check_readable(lake, DAYS)


def test_a_surplus_shard_that_is_the_last_sound_one_mends_the_others(make_cluster):
    """Its new holder and two more rot unnoticed, so the catalog says that all is well."""
    cluster = make_cluster(nodes=7, settings=ON_DEMAND | {"scrub_pause": 600, "repair_after": 1})
    lake = seal(cluster, RUN)
    away, *others = before = holders(lake)
    cluster.stop(away)
    eventually(lambda: away not in holders(lake) and is_mended(lake))
    (new,) = set(holders(lake)).difference(before)
    for name in (new, *others[:2]):
        zero_the_middle(*shards(cluster, name))
    cluster.start(away)
    eventually(lambda: nodes_of(lake)[away]["aside_bytes"] and is_mended(lake))
    cluster.kill(away)
    assert len(lake.download(RUN.request(DAYS)).messages()) == 12
    RUN.check_readable(lake, DAYS)


def test_a_disk_that_went_back_while_no_gateway_watched_is_filled(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, settings=ON_DEMAND)
    seal(cluster, RUN)
    copy_disk(cluster, ONE, tmp_path / "old")
    lake = seal(cluster, OTHER)
    cluster.kill(GATEWAY, ONE)
    put_in(cluster, ONE, tmp_path / "old")
    cluster.start(ONE, GATEWAY)
    eventually(lambda: len(shards(cluster, ONE)) == 2 and is_mended(lake))
    cluster.kill(TWO, THREE)
    OTHER.check_readable(lake, DAYS)


def test_disks_serve_under_other_nodes_and_other_names_and_nothing_is_rebuilt(make_cluster):
    cluster = make_cluster(nodes=6, settings=ON_DEMAND)
    seal(cluster, RUN, OTHER)
    cluster.down()
    rotate(cluster, 3)
    rename_nodes(cluster)
    lake = cluster.up().connect()
    RUN.check_readable(lake, DAYS)
    eventually(lambda: is_mended(lake))
    nodes = nodes_of(lake).values()
    assert not any(n["counters"].get("repaired_bytes") or n["aside_bytes"] for n in nodes)
    assert len(shards(cluster)) == 2 * 6


def test_a_copy_of_a_disk_does_not_count_as_another(make_cluster):
    cluster = make_cluster(nodes=4, settings=ON_DEMAND | {"repair_after": 3600})
    lake = seal(cluster, RUN)
    cluster.stop(ONE, THREE)
    put_in(cluster, ONE, cluster.data(THREE))
    cluster.start(THREE)
    cluster.start(ONE, wait=False)
    assert eventually(lambda: nodes_of(lake)[ONE]["refused"]).endswith(f"a copy of that of {THREE}")
    assert lake.status()["missing_copies"] == 1
    cluster.stop(ONE)
    shutil.rmtree(cluster.data(ONE))
    cluster.start(ONE)
    eventually(lambda: shards(cluster, ONE) and is_mended(lake))
    cluster.kill(TWO, THREE)
    RUN.check_readable(lake, DAYS)


def test_a_large_clean_up_of_shards_stops_until_an_operator_lets_it_go_on(make_cluster, run_cli):
    cluster = make_cluster(nodes=7, settings=ON_DEMAND | {"repair_after": 1})
    lake = cluster.connect()
    for number in range(30):
        lake.ingest(Simulation(f"{number:04}").steps([0]))
    lake.seal()
    away = max(cluster.names(role="node"), key=lambda name: len(shards(cluster, name)))
    cluster.stop(away)
    eventually(lambda: away not in holders(lake) and is_mended(lake))
    before = len(shards(cluster, away))
    cluster.start(away)
    eventually(lambda: nodes_of(lake)[away]["held_volumes"])
    assert len(shards(cluster, away)) == before - 16
    run_cli("cleanup", cluster.config_path, away, "--go-on")
    eventually(lambda: not shards(cluster, away))


def test_a_node_that_is_given_up_beside_damage_returns_empty_and_is_filled(make_cluster):
    cluster = make_cluster(nodes=5, settings=ON_DEMAND | {"scrub_pause": 0.5, "repair_after": 1})
    lake = seal(cluster, RUN)
    cluster.kill(ONE)
    shutil.rmtree(cluster.data(ONE))
    zero_the_middle(*shards(cluster, TWO))
    RUN.check_readable(lake, DAYS)
    eventually(lambda: ONE not in holders(lake) and is_mended(lake))
    cluster.start(ONE)
    eventually(lambda: ONE in holders(lake) and len(shards(cluster)) == 5 and is_mended(lake))
    cluster.kill(THREE, FOUR)
    assert len(lake.download(RUN.request(DAYS)).messages()) == 12


def test_dead_bytes_of_a_stripe_that_the_last_janitor_did_not_free_are_freed(
    make_cluster, monkeypatch
):
    cluster = make_cluster(nodes=4, settings=ON_DEMAND)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(8)), expires="1h")
    lake.ingest(RUN.steps([8]), expires="9h")
    lake.ingest(OTHER.steps([0]), expires="1h")
    lake.seal()
    before = max(path.stat().st_size for path in shards(cluster, ONE))

    async def expire_unnoticed():
        async with gateway_here(cluster) as gateway:
            monkeypatch.setattr(gateway._janitor.scheduler, "reclaim", lambda number: None)
            monkeypatch.setattr(gateway._janitor.scheduler.reclaims, "add", lambda *_, **__: None)
            await gateway.catalog.propose(Expire(gateway.nodes.now() + 7200))
            await gateway.catalog.checkpoint()  # so that no replay shows the expiry

    asyncio.run(expire_unnoticed())
    assert len(shards(cluster, ONE)) == 2
    cluster.start(GATEWAY)
    eventually(lambda: nodes_of(lake)[ONE]["used_bytes"] < before / 3)
    eventually(lambda: len(shards(cluster, ONE)) == 1)
    RUN.check_readable(lake, [8])


def test_a_take_over_looks_at_no_settled_stripe(make_cluster, monkeypatch):
    cluster, asked, ask = make_cluster(nodes=4, settings=ON_DEMAND), [], Peer.ask
    seal(cluster, RUN, OTHER)

    async def record(peer, call, timeout=None):
        asked.append(call)
        return await ask(peer, call, timeout)

    async def main():
        async with gateway_here(cluster) as gateway:
            await mended(gateway)
            await gateway.catalog.checkpoint()  # A replayed change gets a second look.
        monkeypatch.setattr(Peer, "ask", record)
        async with gateway_here(cluster) as gateway:
            await until(lambda: asked.count(Inventory(unsettled=True)) == 4)
            await mended(gateway)

    asyncio.run(main())
    assert not [c for c in asked if isinstance(c, InspectShard | FillShard) or c == Inventory()]


def test_fields_that_are_out_of_reach_are_read_only_once_before_the_refusal(
    make_cluster, monkeypatch
):
    cluster = make_cluster(nodes=5, settings=ON_DEMAND)
    seal(cluster, RUN)
    monkeypatch.setattr(Waits, "can_afford", lambda _: False)
    call, reads = Peer.begin, []

    def count(peer, message, *arguments, **options):
        reads.extend([peer.name] if isinstance(message, Read) else [])
        return call(peer, message, *arguments, **options)

    async def scene():
        async with gateway_here(cluster) as gateway:
            volumes = gateway.catalog.view.volumes
            (number,) = (number for number, one in volumes.items() if one.sealed_in)
            stripe = volumes[volumes[number].sealed_in]
            assert (stripe.stripe.data_shards, len(stripe.disks)) == (3, 5)
            await asyncio.to_thread(cluster.kill, ONE, TWO, THREE)
            await until(lambda: len(gateway.nodes.up()) == 2)
            monkeypatch.setattr(Peer, "begin", count)
            with pytest.raises(cubelake.Unavailable, match="unreachable"):
                await gateway.reader.digests([(number, 0, 0)], verify=True)

    asyncio.run(scene())
    assert len(reads) == 1


def test_a_stripe_is_mended_though_a_stopped_clean_up_keeps_a_shard_in_the_way(make_cluster):
    """The only disk that could take the lost shard has a second copy of another."""
    cluster = make_cluster(nodes=4, settings=ON_DEMAND | {"repair_after": 6})
    lake = seal(cluster, RUN)
    cluster.kill(ONE)
    shutil.rmtree(cluster.data(ONE))
    (doubled,) = shards(cluster, TWO)
    root = cluster.data(ONE) / "v1"
    (root / "volumes").mkdir(parents=True)
    shutil.copy(doubled, root / "volumes")
    for number in range(USUAL_VOLUMES):
        (folder := root / "aside" / f"{2**40}-{900 + number}-unnamed-ab").mkdir(parents=True)
        (folder / f"{900 + number}.data").write_bytes(b"x" * 100_000)
    cluster.start(ONE)
    eventually(lambda: nodes_of(lake)[ONE]["held_volumes"])
    eventually(lambda: doubled not in shards(cluster, TWO) and is_mended(lake), timeout=40)
    cluster.kill(TWO, THREE)
    RUN.check_readable(lake, DAYS)
