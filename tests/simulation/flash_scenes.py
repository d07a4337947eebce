"""A site with a flash tier: what lies where, as flash fills, fails and drains. See scenes.py."""

import asyncio
import collections
import functools
import shutil
import threading
import time
from pathlib import Path

import pytest

import cubelake
from checks.simulation.machine.loop import Loop
from cubelake.cli.operating.disks import ask_disk
from cubelake.config import save_config
from cubelake.errors import StorageFull
from cubelake.gateway.upkeep.readers import RunningRequests
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.assigning import SHARDS_A_HARD_DISK
from cubelake.gateway.upkeep.sealing.pacing import SitePace
from cubelake.gateway.upkeep.sealing.repair import StripeRepairer
from cubelake.node.calls import Delete
from cubelake.node.copies.followed import FollowedFields
from cubelake.node.journal import ENTRY, Journal
from cubelake.node.shards.building import Builder
from cubelake.node.shards.file import Shard
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage import sharing
from cubelake.node.storage.watchdog import Watchdog
from cubelake.scheduling.disk_queue import RELIEF, DiskQueue, disk_user
from tests.lake import Simulation, eventually, is_mended
from tests.simulation.scenes import scene_in
from tests.simulation.spreading_scenes import empty, settles, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUN = Simulation(nside=8)
LAYERS = {"volume_bytes": 200_000, "seal_after": 3600, "abandon_after": 3600}
QUICK_REPAIR = {"repair_after": 3}


def start_with_flash(cluster, settings=None, **shape):
    shape = {"nodes": 4, "flash_disks": 1} | shape
    start(cluster, settings=LAYERS | (settings or {}), **shape)
    return cluster.connect(timeouts=cubelake.Timeouts(retry=0))


def files(cluster, suffix):
    """The entry of each disk that has the file, by its name."""
    found = collections.defaultdict(list)
    for entry in cluster.config.disks():
        for path in cluster.data(entry.disk.name).glob(f"v1/volumes/*.{suffix}"):
            found[path.name].append(entry)
    return found


def tier_of(entries):
    kinds = {"flash" if one.disk.flash else "hard" for one in entries}
    return kinds.pop() if len(kinds) == 1 else "both"


def copies(cluster):
    return sorted(map(tier_of, files(cluster, "data").values()))


def stripes(cluster):
    """The tier and the depth of each, the oldest first."""
    found = {}
    for name, entries in files(cluster, "shard").items():
        path = cluster.data(entries[0].disk.name) / "v1/volumes" / name
        found[int(path.stem)] = tier_of(entries), Shard(path, int(path.stem)).info.depth
    return [found[number] for number in sorted(found)]


def machines(cluster, suffix):
    return {len({one.node.name for one in own}) for own in files(cluster, suffix).values()}


def write(lake, days, run=RUN, pause=2):
    for first in range(0, len(days), 8):
        lake.ingest(run.steps(days[first : first + 8]))
        time.sleep(pause)


@scene()
def hard_disks_get_only_deep_stripes(cluster):
    plan.DEEP_STEPS = 4 * 32
    lake = start_with_flash(cluster, nodes=7)
    write(lake, range(3 * 32 + 1))
    time.sleep(10)
    assert (copies(cluster), stripes(cluster)) == (["flash"], [("flash", 32)] * 3)
    assert sum("flash" in name for name in lake.status()["catalog"]["log_holders"]) == 5
    take, logged = Journal.take, set()
    Journal.take = lambda journal, *row: logged.add((journal, row[2])) or take(journal, *row)
    write(lake, days := range(5 * 32 + 1))
    assert len({journal for journal, kind in logged if kind == ENTRY}) == 7, "there are seven flash"
    time.sleep(10)
    assert stripes(cluster) == [("hard", 128), ("flash", 32)]
    hard = [disk for disk in lake.status()["nodes"] if not disk["flash"]]
    assert not any(disk["counters"].get("written_bytes") for disk in hard)
    RUN.check_readable(lake, days)


@scene()
def a_volume_with_the_steps_of_a_deep_stripe_is_sealed_onto_hard_disks(cluster):
    plan.DEEP_STEPS = 32
    lake, seen = start_with_flash(cluster), set()
    lake.ingest(RUN.steps(range(33)))
    for _ in range(2000):
        seen.update(map(tier_of, files(cluster, "shard").values()))
        time.sleep(0.005)
    assert seen == {"hard"}


@scene("one layer", "three layers", "a few steps", "on an order")
def a_run_that_has_ended_leaves_flash(cluster, how):
    lake = start_with_flash(cluster, {"abandon_after": 60, "seal_after": 5})
    days = range({"one layer": 32, "three layers": 96, "a few steps": 3, "on an order": 32}[how])
    write(lake, days)
    time.sleep(20)
    assert {tier for tier, _ in stripes(cluster)} == {"flash"}
    lake.seal() if how == "on an order" else time.sleep(70)
    assert (copies(cluster), stripes(cluster)) == ([], [("hard", len(days) // 32 * 32)])
    RUN.check_readable(lake, days)


@scene()
def the_oldest_leave_when_flash_fills(cluster):
    run, settings = Simulation(nside=32), {"volume_bytes": 2 << 20}
    lake, seen = start_with_flash(cluster, settings, flash_capacity=11 << 20), set()
    for first in range(0, 10 * 32, 32):
        write(lake, range(first, first + 32), run, pause=1)
        seen.update(copies(cluster))
        if "hard" in dict(stripes(cluster)):
            break
    time.sleep(10)
    assert seen == {"flash"}
    assert dict(stripes(cluster))["hard"] > 32, "its layers left one by one"
    write(lake, range(first + 32, first + 65), run)
    time.sleep(10)
    assert stripes(cluster)[-1] == ("flash", 32)
    run.check_readable(lake, range(first + 65))


@scene()
def full_flash_spills_and_refuses_no_step(cluster):
    run, days = Simulation(nside=32), range(160)
    settings = {"sealing": False, "volume_bytes": 2 << 20}
    lake = start_with_flash(cluster, settings, flash_capacity=8 << 20)
    for day in days:
        lake.ingest(run.steps([day]))
        time.sleep(0.5)
    assert {"flash", "hard"} <= set(copies(cluster)) and machines(cluster, "data") == {3}
    run.check_readable(lake, days)


@scene()
def a_full_site_refuses_steps_and_frees_both_tiers(cluster):
    run, settings = Simulation(nside=32), {"volume_bytes": 2 << 20, "abandon_after": 20}
    lake = start_with_flash(cluster, settings, capacity=6 << 20, flash_capacity=4 << 20)
    lake = cluster.connect()
    with pytest.raises(StorageFull):
        for day in range(2000):
            lake.ingest(run.steps([day]), expires="400s")
            time.sleep(0.25)
    assert lake.status()["full_at"] <= time.time() + 1
    run.check_readable(lake, range(day))
    time.sleep(450)
    assert not (copies(cluster) or stripes(cluster))
    lake.ingest(RUN.steps([0]))
    assert copies(cluster) == ["flash"]


@scene("dead", "drained", "emptied")
def flash_is_lost_disk_by_disk(cluster, how):
    lake, days = start_with_flash(cluster, QUICK_REPAIR), range(65)
    write(lake, days)
    for _, _, disk in cluster.config.disks():
        if disk.flash:
            if how == "drained":
                lake.drain(disk.name)
            else:
                (shutil.rmtree if how == "dead" else empty)(disk.data)
            time.sleep(15)
            eventually(lambda: not lake.status()["missing_copies"])
            lake.ingest(RUN.steps([len(days)]))
            days = range(len(days) + 1)
    time.sleep(60)
    tiers = {*copies(cluster), *dict(stripes(cluster))}
    assert "flash" in tiers if how == "emptied" else tiers == {"hard"}
    assert (machines(cluster, "data"), machines(cluster, "shard")) == ({3}, {4})
    holders = lake.status()["catalog"]["log_holders"]
    assert how == "emptied" or not any("flash" in name for name in holders)
    RUN.check_readable(lake, days)


@scene("dies", "hangs")
def the_site_goes_on_if_all_flash_at_once(cluster, how):
    lake = start_with_flash(cluster, nodes=5)
    write(lake, range(33))
    lake.seal()
    for _, _, disk in cluster.config.disks():
        if disk.flash and how == "dies":
            shutil.rmtree(disk.data)
        elif disk.flash:
            cluster.processes.disk(cluster.data(disk.name)).hang(True)
    time.sleep(15)
    lake.ingest(RUN.steps([33]))
    assert copies(cluster) == ["hard"]
    RUN.check_readable(lake, range(34))


@scene()
def a_step_hardly_waits_for_two_holders_of_the_log_that_hang(cluster):
    lake = start_with_flash(cluster, nodes=7, flash_disks=2)
    lake.ingest(RUN.steps([0]))
    (volume,), holders = files(cluster, "data").values(), lake.status()["catalog"]["log_holders"]
    others = {name for name in holders if "flash" in name} - {one.disk.name for one in volume}
    assert len(others) > 1
    for name in sorted(others)[:2]:
        cluster.processes.disk(cluster.data(name)).hang(True)
    began = time.monotonic()
    lake.ingest(RUN.steps([1]))
    assert time.monotonic() - began < 1


@scene("4 machines", "5 machines with two flash disks", "5 machines, the last with no flash")
def a_withdrawal_outlives_a_restore_of_all_machines_but_one(cluster, how):
    def change(site):
        for node in site.nodes[3:] if "no flash" in how else ():
            node.disks = node.disks[:1]

    lake = start_with_flash(
        cluster, change=change, nodes=int(how[0]), flash_disks=1 + (how[0] == "5")
    )
    lake.ingest(RUN.steps(days := range(4)))
    for day in days:
        time.sleep(20)
        for turn in range(day):  # so that other disks are next to keep the spare copies
            lake.set_quota("p", 1 + turn)
        nodes = list(cluster.config.sites["orca"].nodes)
        del nodes[-1 - day]
        folders = [Path(cluster.config.sites["orca"].sqlite).parent]
        folders += [disk.data for node in nodes for disk in node.disks]
        cluster.pause(*cluster.names())
        backups = [shutil.copytree(one, f"{one}-copy-{day}") for one in folders]
        cluster.resume(*cluster.names())
        lake.withdraw({"expver": RUN.expver, "date": RUN.request([day])["date"]}, "wrong forcing")
        cluster.kill(*cluster.names())
        for folder, copy in zip(folders, backups, strict=True):
            shutil.rmtree(folder)
            shutil.move(copy, folder)
        cluster.start(*cluster.names())
        assert not lake.download(RUN.request([day]), partial=True).messages(), "it is served again"


@scene("that is slow", "that another janitor undoes")
def a_drain_of_all_of_a_stripes_disks_survives_a_repair(cluster, how):
    """The shards that are made first lie on disks that the catalog does not name yet."""
    fill = StripeRepairer._fill

    async def late_for_one(repairer, disk, call):
        await asyncio.sleep(12 * (call.index == 0))
        return await fill(repairer, disk, call)

    StripeRepairer._fill = late_for_one
    pause = 1 if how == "that is slow" else 3600  # between two stock-takings
    lake = start_with_flash(cluster, {"scrub_pause": pause, "seal_after": 2}, nodes=5)
    lake.ingest(RUN.steps(days := range(32)))
    time.sleep(10)
    flash = [disk for _, _, disk in cluster.config.disks() if disk.flash]
    repair, StripeRepairer.repair = StripeRepairer.repair, lambda *_: asyncio.sleep(0, False)
    for disk in flash:  # No repair begins before all are draining.
        lake.drain(disk.name)
    time.sleep(3)
    StripeRepairer.repair = repair
    for _ in range(200):
        time.sleep(0.2)
        if how == "that is slow":
            assert not list(cluster.folder.glob("data/*-disk-1/v1/aside/*"))
        elif len(made := list(cluster.folder.glob("data/*-disk-1/v1/volumes/*.shard"))) == 4:
            break
    if how == "that another janitor undoes":
        RunningRequests.have_passed = lambda *_, **__: False  # as during a long download
        for path in made:
            entry = cluster.config.disks_named(path.parts[-4])[0]
            call = Delete([int(path.stem)], lake.status()["catalog"]["index"], "surplus")
            with asyncio.Runner(loop_factory=Loop) as runner:
                runner.run(ask_disk(cluster.config, entry, call))
    assert settles(cluster)
    for disk in flash:
        empty(disk.data)
    time.sleep(10)
    RUN.check_readable(lake, days)


@scene("flash", "hard")
def repair_keeps_to_the_tier(cluster, how):
    lake, days = start_with_flash(cluster, QUICK_REPAIR, disks=2, flash_disks=2), range(65)
    write(lake, days)
    lake.seal() if how == "hard" else time.sleep(10)
    before = copies(cluster), stripes(cluster)
    for own in [*files(cluster, "shard").values(), *files(cluster, "data").values()]:
        if own[0].node.name == (first := next(iter(files(cluster, "shard").values()))[0]).node.name:
            shutil.rmtree(first.disk.data)
            break
    time.sleep(30)
    assert before[1][0][0] == how and machines(cluster, "shard") == {4}
    assert {*copies(cluster), *dict(stripes(cluster))} == {how}
    RUN.check_readable(lake, days)


@scene()
def flash_on_one_machine_takes_no_data(cluster):
    def leave_one(site):
        for node in site.nodes[1:]:
            del node.disks[1:]

    lake = start(cluster, leave_one, nodes=4, flash_disks=3, settings=LAYERS)
    write(lake, range(33))
    time.sleep(10)
    assert (copies(cluster), stripes(cluster)) == (["hard"], [("hard", 32)])


@scene()
def deep_stripes_leave_disks_that_are_marked_as_flash_later(cluster):
    lake, days = (
        start(cluster, nodes=4, disks=2, settings=LAYERS | {"abandon_after": 20}),
        range(64),
    )
    write(lake, days)
    lake.seal()
    time.sleep(60)
    config, (holders,) = cluster.config, files(cluster, "shard").values()
    for _, _, disk in config.disks():
        disk.flash = disk.name in {one.disk.name for one in holders}
    save_config(config, cluster.config_path)
    cluster.reload()
    time.sleep(60)
    assert stripes(cluster) == [("hard", 64)]
    RUN.check_readable(lake, days)


@scene("with memory", "without")
def without_flash_a_followed_series_is_sealed_ahead_of_the_backlog(cluster, how):
    DiskQueue.seconds_a_read = 1 / 150
    SitePace.allows = lambda pace, by_copying: False  # as behind a long backlog
    enter, users = DiskQueue.enter, set()
    DiskQueue.enter = lambda queue, user, *rest: users.add(user.name) or enter(queue, user, *rest)
    memory = {"open_steps_memory": 0} if how == "without" else {}
    lake, other = start(cluster, nodes=4, settings=LAYERS | memory), Simulation("0002", nside=8)
    write(lake, range(33), other)
    write(lake, range(33))
    time.sleep(10)
    assert not stripes(cluster) and RELIEF not in users
    for _ in range(20):
        RUN.check_readable(lake, range(33))
    time.sleep(10)
    assert stripes(cluster) == [("hard", 32)] and RELIEF in users
    assert lake.status()["unsealed_bytes"] >= len(other.steps(range(33)))


@scene()
def a_seal_gets_ahead_on_every_disk_once_analysts_follow_its_series(cluster):
    DiskQueue.seconds_a_read = 1 / 150
    build, put, users, is_read = Builder.build, ShardStore.put, [], []

    async def build_late(builder, call):
        assert not call.is_followed
        while not is_read:
            await asyncio.sleep(1)
        return await build(builder, call)

    Builder.build = build_late
    ShardStore.put = lambda *arguments: users.append(disk_user.get().name) or put(*arguments)
    write(lake := start(cluster, nodes=4, settings=LAYERS), range(33))
    for _ in range(20):
        RUN.check_readable(lake, range(33))
    time.sleep(5)
    is_read.append(True)
    time.sleep(10)
    assert users == [RELIEF] * 4


@scene()
def a_backlog_of_seals_takes_hard_disks_a_few_at_a_time(cluster):
    DiskQueue.seconds_a_read = 1 / 150
    build, running, most = Builder.build, set(), []

    async def build_slowly(builder, call):
        running.add(call.stripe)
        most.append(len(running))
        await asyncio.sleep(10)
        running.remove(call.stripe)
        return await build(builder, call)

    Builder.build = build_slowly
    lake = start(cluster, nodes=4, settings={"seal_after": 1})
    lake.ingest([Simulation(f"{number:04}", nside=2).steps([0]) for number in range(8)])
    time.sleep(60)
    assert (max(most), len(stripes(cluster))) == (SHARDS_A_HARD_DISK, 8)


@scene()
def a_sealed_volume_leaves_memory_though_a_slow_request_keeps_its_copies(cluster):
    def in_memory():
        return sum(disk["counters"].get("open_steps_bytes", 0) for disk in lake.status()["nodes"])

    DiskQueue.seconds_a_read = 1 / 150
    write(lake := start(cluster, nodes=4, settings=LAYERS), range(31))
    for _ in range(20):
        RUN.check_readable(lake, range(31))
    time.sleep(5)
    assert in_memory()
    RunningRequests.outlast = lambda *_, **__: asyncio.sleep(3600)
    write(lake, range(31, 33), pause=15)
    assert stripes(cluster) and len(copies(cluster)) == 2 and not in_memory()


@scene()
def a_read_that_seeks_to_open_steps_goes_on_in_their_stripe_once_they_are_sealed(cluster):
    def cut_slowly(followed, *rest):
        for part in cut(followed, *rest):
            for _ in range(100):
                time.sleep(0 if sharing.has_caller_left.get()() else 1)
            yield part

    DiskQueue.seconds_a_read, cut = 1 / 150, FollowedFields.cut
    FollowedFields.cut, Watchdog.watch = cut_slowly, lambda watchdog, kind, deadline, work: work()
    sharing.USERS_A_POOL = 1  # The stripe's read needs the very thread that is seeking.
    write(lake := start(cluster, nodes=3, settings=LAYERS | {"threads": 1}), range(31))
    threading.Thread(target=lambda: (time.sleep(10), lake.seal())).start()
    began = time.monotonic()
    RUN.check_readable(lake, range(31))
    assert 10 < (took := time.monotonic() - began) < 20, took


@scene("busy", "silent")
def a_seal_waits_for_a_disk_only_while_its_node_answers(cluster, how):
    build, put, ends = Builder.build, ShardStore.put, []

    async def noted(builder, call):
        began, own = time.monotonic(), builder._peers.own_name
        others.extend(name for name in cluster.names(role="node") if name not in own)
        try:
            return await build(builder, call)
        finally:
            ends.append(time.monotonic() - began)

    def put_late(*arguments):
        time.sleep(60)
        put(*arguments)

    Builder.build, ShardStore.put, others = noted, put_late, []
    Watchdog.watch = lambda watchdog, kind, deadline, work: work()  # as while it waits for turns
    write(start(cluster, nodes=4, settings=LAYERS), range(33))
    if how == "silent":
        cluster.pause(others[0])
    time.sleep(90)
    if how == "silent":
        assert ends[0] < 30
    else:
        assert len(ends) == 1 and stripes(cluster) == [("hard", 32)]


@scene("shards", "copies", "shards, with flash")
def data_spreads_again_once_its_machine_is_back(cluster, how):
    suffix, settings = "data" if how == "copies" else "shard", {"sealing": how != "copies"}
    shape = {"nodes": 3, "disks": 2, "flash_disks": int("flash" in how)}
    lake = start(cluster, settings=QUICK_REPAIR | settings, **shape)
    lake.ingest(RUN.steps(range(3)))
    if how != "copies":
        lake.seal()
    assert machines(cluster, suffix) == {3}
    cluster.kill("orca-node-1")
    time.sleep(14)
    for disk in cluster.config.sites["orca"].nodes[0].disks if how == "copies" else ():
        empty(disk.data)
    cluster.start("orca-node-1")
    time.sleep(60)
    assert settles(cluster) and is_mended(lake)
    assert machines(cluster, suffix) == {3}, "it lies on too few machines"
    assert {len(own) for own in files(cluster, suffix).values()} == {3}
    RUN.check_readable(lake, range(3))
