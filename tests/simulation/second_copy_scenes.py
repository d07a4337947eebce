"""Popular series get second copies of their shards, which change no answer. See scenes.py."""

import functools
import random
import shutil
import time

import numpy as np
import pytest

import cubelake
from cubelake.errors import Incomplete, StorageFull
from cubelake.gateway.upkeep.popularity import POPULAR_FROM
from cubelake.node.second_copies import DRAFTS, SecondCopies
from tests.lake import Simulation, decode
from tests.simulation.cache_scenes import files, total
from tests.simulation.scenes import scene_in

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUN, OTHER = Simulation(nside=16), Simulation("0002", nside=16, seed=2)
CORRECTED, DAYS, NODES, DATA_SHARDS = Simulation(nside=16, seed=1), range(32), 6, 4
PLACES = [[lat, lon] for lat in (-70, -30, -5, 5, 30, 70) for lon in range(45, 360, 90)]
field = functools.cache(lambda run, day: decode(run.field(day)))


class Site:
    def __init__(self, cluster, *runs, capacity=None, disks=1, expires="1y", **settings):
        settings |= {"seal_after": 600}
        shape = {"gateways": 2, "nodes": NODES, "capacity": capacity, "disks": disks}
        cluster.configure(sites=["orca"], settings=settings, **shape)
        cluster.start(*cluster.names())
        self.cluster, self.lake = cluster, cluster.connect(timeouts=cubelake.Timeouts(retry=0))
        for run in runs or [RUN]:
            self.save(DAYS, run, expires=expires)
        tokens = (self.lake.issue_token(f"analyst-{n}", "read")["token"] for n in range(40))
        self.analysts = list(map(self.lake.with_token, tokens))

    def save(self, days, run=RUN, **terms):
        self.lake.ingest(run.steps(days, ["2t"]), **terms)
        self.lake.seal()
        time.sleep(8)

    def read(self, place, run=RUN, days=DAYS, lake=None):
        feature = {"type": "timeseries", "points": [place]}
        (series,) = (lake or self.lake).extract(run.request(days, ["2t"], feature=feature)).series()
        due = np.array([field(run, day)[series.index] for day in days])
        assert series.values.tobytes() == due.tobytes()

    def read_all(self, run=RUN, days=DAYS):
        for place in PLACES:
            self.read(place, run, days)

    def make_popular(self, run=RUN, analysts=POPULAR_FROM):
        for lake in self.analysts[:analysts]:
            self.read(PLACES[0], run, lake=lake)
            time.sleep(0.2)
        time.sleep(8)

    def coverage(self):
        return self.lake.status()["second_copies"]

    def copies(self, *nodes):
        return files(self.cluster, *nodes, kind="second")

    def keepers(self):
        return [name for name in self.cluster.names(role="node") if self.copies(name)]

    def stripes(self, paths=None):
        return {path.stem.partition("-")[0] for path in paths or self.copies()}

    def owner(self):
        """A node that has a data shard, and so keeps no copy."""
        nodes = self.cluster.names(role="node")
        return next(name for name in nodes if not self.copies(name))

    def rebuilt_bytes(self, reading):
        def count():
            time.sleep(1.5)
            return sum(
                n["counters"].get("shard_read_bytes", 0) for n in self.lake.status()["nodes"]
            )

        before = count()
        reading()
        return count() - before


def covered(shards=DATA_SHARDS):
    return {"popular": shards, "copied": shards, "waiting": 0}


@scene()
def several_analysts_make_a_series_popular_and_one_scan_does_not(cluster):
    site = Site(cluster, RUN, OTHER)
    for _ in range(10):
        site.read_all(OTHER)
        time.sleep(2)
    site.make_popular(analysts=POPULAR_FROM - 1)
    assert not site.copies() and site.coverage() == covered(0)
    site.make_popular()
    assert len(site.copies()) == DATA_SHARDS and site.coverage() == covered()
    assert not site.lake.status()["missing_copies"]


@scene("kill", "pause")
def a_lost_machine_costs_no_rebuild(cluster, how):
    site = Site(cluster, RUN, OTHER)
    site.make_popular()
    getattr(cluster, how)(site.owner())
    assert not site.rebuilt_bytes(site.read_all)
    cluster.kill(site.keepers()[0])
    site.read_all()
    site.read_all(OTHER)


@scene("quick", "paced")
def a_hung_disk_costs_no_rebuild(cluster, how):
    site = Site(cluster, disks=2, **{"disk_operations": 150} if how == "paced" else {})
    site.make_popular()
    folders = (path.parents[2] for path in sorted(cluster.folder.rglob("*.shard")))
    keepers = {
        path.parents[2].name.partition("-disk")[0] for path in cluster.folder.rglob("*.second")
    }
    hung = next(one for one in folders if one.name.partition("-disk")[0] not in keepers)
    cluster.processes.disk(hung).hang(True)
    began = time.monotonic()
    assert not site.rebuilt_bytes(site.read_all)
    assert time.monotonic() - began < 8


@scene()
def copies_are_made_again_only_once_their_machine_is_given_up(cluster):
    site = Site(cluster, repair_after=60)
    site.make_popular()
    cluster.kill(keeper := site.keepers()[0])
    time.sleep(40)
    assert len(site.copies()) == DATA_SHARDS > site.coverage()["copied"]
    time.sleep(60)
    assert site.coverage()["copied"] == site.coverage()["popular"] > 0
    cluster.start(keeper)
    time.sleep(60)
    assert len(site.copies()) == site.coverage()["popular"]


@scene()
def new_stripes_are_copied_unread_and_merged_ones_go(cluster):
    site = Site(cluster)
    site.make_popular()
    for first in range(32, 192, 32):
        site.save(range(first, first + 32))
        shards = list(cluster.folder.rglob("*.shard"))
        assert site.stripes() == site.stripes(shards)
        assert site.coverage() == covered(DATA_SHARDS * len(site.stripes()))
    assert len(site.stripes()) < 6
    cluster.kill(site.owner())
    assert not site.rebuilt_bytes(lambda: site.read_all(days=range(192)))


@scene(
    *("flipped bits", "cut short", "zeroed", "deleted", "swapped", "of another stripe"),
    *(
        "swapped, and a restart",
        "of another stripe, and a restart",
        "without its apron, and a restart",
    ),
)
def a_spoilt_copy_changes_no_answer_and_is_made_again(cluster, how):
    site, dice = Site(cluster, RUN, OTHER), random.Random(1)
    site.make_popular()
    owner, paths = site.owner(), site.copies()
    sound = {path.name: path.read_bytes() for path in paths}
    site.make_popular(OTHER)
    others = [path for path in site.copies() if path not in paths]
    for at, path in enumerate(paths):
        content = bytearray(sound[path.name])
        if how.startswith("flipped bits"):
            for place in dice.sample(range(len(content) // 4, len(content)), 400):
                content[place] ^= 1
        elif how.startswith("cut short"):
            content = content[: len(content) // 2]
        elif how.startswith("without its apron"):
            content = content[:-100]
        elif how.startswith("zeroed"):
            content[len(content) // 4 :] = bytes(len(content) - len(content) // 4)
        elif how.startswith("swapped"):
            content = sound[paths[at - 1].name]
        elif how.startswith("of another stripe"):
            content = others[at].read_bytes()
        path.write_bytes(content)
        if how.startswith("deleted"):
            path.unlink()
    if how.endswith("restart"):
        keepers = [n for n in cluster.names(role="node") if n != owner]
        cluster.kill(*keepers)
        cluster.start(*keepers)
        time.sleep(10)
    cluster.kill(owner)
    for _ in range(2):
        site.read_all()
    cluster.start(owner)
    time.sleep(40)
    status = site.lake.status()
    assert not (status["missing_copies"] or status["lost_fields"])
    assert site.coverage() == covered(2 * DATA_SHARDS)
    cluster.kill(owner)
    assert not site.rebuilt_bytes(site.read_all)


@scene("kill", "power cut")
def a_half_made_copy_is_never_read(cluster, how):
    site, finish, stopped = Site(cluster), SecondCopies._finish, []

    def hang(self, *arguments):
        stopped.append(self)
        time.sleep(500)

    SecondCopies._finish = hang
    site.make_popular()
    assert stopped and list(cluster.folder.rglob(f"{DRAFTS}/*")) and not site.copies()
    assert site.coverage() == {"popular": DATA_SHARDS, "copied": 0, "waiting": DATA_SHARDS}
    site.read_all()
    SecondCopies._finish, nodes = finish, cluster.names(role="node")
    cluster.kill(*nodes)
    for name in nodes if how == "power cut" else ():
        cluster.processes.disk(cluster.data(name)).cut_power()
    cluster.start(*nodes)
    time.sleep(45)
    assert site.coverage() == covered() and not list(cluster.folder.rglob(f"{DRAFTS}/*"))
    cluster.kill(site.owner())
    assert not site.rebuilt_bytes(site.read_all)


@scene()
def corrections_and_withdrawals_count_at_once(cluster):
    site = Site(cluster)
    site.make_popular()
    cluster.kill(site.owner())
    site.lake.ingest(CORRECTED.steps([2], ["2t"]), replace=True)
    site.read_all(CORRECTED, [2])
    site.lake.withdraw(RUN.request([5], ["2t"]), "wrong")
    for place in PLACES:
        with pytest.raises(Incomplete, match="withdrawn"):
            site.read(place, days=[4, 5, 6])
    assert not site.rebuilt_bytes(lambda: site.read_all(days=range(6, 32)))


@scene("running", "stopped", "restored")
def a_copy_goes_with_its_fields(cluster, how):
    site = Site(cluster, expires="60s")
    site.make_popular()
    keepers = site.keepers()
    old = shutil.copytree(folder := site.copies()[0].parent, cluster.folder / "old")
    if how == "stopped":
        cluster.kill(*keepers)
    time.sleep(70)
    if how == "restored":
        cluster.kill(*keepers)
        shutil.copytree(old, folder, dirs_exist_ok=True)
    if how != "running":
        cluster.start(*keepers)
        time.sleep(15)
    assert not (site.copies() or total(site.lake, "bytes"))


@scene()
def they_outlast_a_restart_of_the_site_and_leave_a_drained_disk(cluster):
    site = Site(cluster)
    site.make_popular()
    made = site.copies()
    cluster.kill(*cluster.names())
    cluster.start(*cluster.names())
    time.sleep(20)
    assert site.copies() == made
    cluster.kill(owner := site.owner())
    assert not site.rebuilt_bytes(site.read_all)
    cluster.start(owner)
    site.make_popular()
    keeper = site.keepers()[0]
    cluster.call("POST", "/v1/admin/drain", {"node": keeper})
    time.sleep(60)
    assert not site.copies(keeper) and site.copies()


@scene()
def the_less_popular_gives_way_and_nothing_is_made_twice(cluster):
    capacity, shard = 100_000_000, len(RUN.steps(DAYS, ["2t"])) / DATA_SHARDS
    site = Site(cluster, RUN, OTHER, capacity=capacity, cached_share=1.6 * shard / capacity)
    site.make_popular()
    first = site.stripes()
    site.make_popular(OTHER, analysts=40)
    time.sleep(40)
    assert site.coverage() == {"popular": 2 * DATA_SHARDS, "copied": NODES, "waiting": 0}
    assert sum(site.stripes([path]) != first for path in site.copies()) == DATA_SHARDS
    copied = total(site.lake, "copied_bytes")
    time.sleep(100)
    assert total(site.lake, "copied_bytes") == copied


@scene()
def they_count_as_free_and_leave_a_disk_that_fills(cluster):
    site = Site(cluster)
    site.make_popular()
    assert site.coverage() == covered()
    keeper = site.keepers()[0]
    (node,) = (node for node in site.lake.status()["nodes"] if node["name"] == keeper)
    stored = sum(p.stat().st_blocks * 512 for p in cluster.data(keeper).rglob("*.shard"))
    assert node["used_bytes"] == stored and node["counters"]["cached_bytes"]
    cluster.processes.disk(cluster.data(keeper)).room = 0
    time.sleep(10)
    assert not site.copies(keeper) and site.coverage() == covered()
    site.read_all()


@scene()
def they_take_no_room_from_ingest(cluster):
    site = Site(cluster, capacity=(capacity := 3_000_000), cached_share=0.5)
    site.make_popular()
    assert site.coverage() == covered()
    site.lake = cluster.connect()
    with pytest.raises(StorageFull):
        for first in range(32, 6400, 32):
            site.save(range(first, first + 32))
            for node in site.lake.status()["nodes"]:
                assert node["used_bytes"] + node["counters"].get("cached_bytes", 0) < capacity
    coverage = site.coverage()
    assert coverage["copied"] < coverage["popular"] / 2
    site.read_all(days=range(first))


@scene()
def a_share_of_nothing_keeps_none(cluster):
    site = Site(cluster, cached_share=0)
    site.make_popular()
    assert not site.copies()
