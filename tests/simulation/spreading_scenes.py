"""Data stays spread over a site's machines while the site changes. See scenes.py."""

import contextlib
import functools
import random
import shutil
import sqlite3
import threading
import time
from pathlib import Path

import pytest

import cubelake
from checks.simulation import runtime
from cubelake.cli.operating.upkeep import settle
from cubelake.config import save_config
from cubelake.errors import StorageFull, Unavailable
from cubelake.placement import health
from tests.lake import PARAMS, Simulation
from tests.simulation.scenes import scene_in

RUN, ARCHIVE = Simulation("0001", nside=2), Simulation("0002", nside=2)
ARCHIVE_DAYS = range(16)
CHANGES = ("grow", "grow", "shrink", "drain", "relabel", "fill", "restart")
SCENES = {}
scene = functools.partial(scene_in, SCENES)


def start(cluster, change=lambda site: None, **shape):
    config = cluster.configure(sites=["orca"], gateways=1, **shape).config
    change(config.sites["orca"])
    save_config(config, cluster.config_path)
    cluster.start(*cluster.names())
    return cluster.connect(timeouts=cubelake.Timeouts(retry=30))


def settles(cluster):
    with contextlib.suppress(Unavailable):
        settle.main([str(cluster.folder), "--timeout", "60"], standalone_mode=False)
        return True
    return False


def empty(folder):
    shutil.rmtree(folder)
    Path(folder).mkdir()


def nodes_with(cluster, message):
    return {
        node.name
        for _, node, disk in cluster.config.disks()
        for path in Path(disk.data).glob("v1/volumes/*.data")
        if message in path.read_bytes()
    }


def save(lake, cluster, day, run=RUN):
    """Returns the nodes that have the step when it is acknowledged."""
    lake.ingest(run.steps([day]))
    return nodes_with(cluster, run.field(day))


def is_whole(lake, run, days):
    got = lake.download(run.request(days), partial=True).messages()
    return set(map(bytes, got)) == {run.field(day, param) for day in days for param in PARAMS}


def fill_journal(folder):
    """The simulator's own full disks leave SQLite alone."""
    execute = runtime._Database.execute

    def unless_full(database, query, *values):
        if query.startswith("INSERT") and database.path.is_relative_to(folder):
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error
        return execute(database, query, *values)

    runtime._Database.execute = unless_full


class ChangingSite:
    """It begins as one machine of five disks, and a model writes to it all the time."""

    def __init__(self, cluster, seed):
        self.cluster, self.dice, self.story = cluster, random.Random(seed), []
        self.saved, self.copies, self.drained = 0, [], []
        self.lake = start(cluster, self._keep_one_machine, nodes=6, disks=5)
        self.config = cluster.config
        self.nodes = self.config.sites["orca"].nodes

    def _keep_one_machine(self, site):
        for number, node in enumerate(site.nodes[1:], 2):
            node.host, node.disks = f"127.0.0.{number}", node.disks[:3]
        site.nodes, self.unused = site.nodes[:1], site.nodes[1:]

    def play(self, changes):
        self.lake.ingest(ARCHIVE.steps(ARCHIVE_DAYS))
        self.lake.seal()
        done = threading.Event()
        writer = threading.Thread(target=self._write_until, args=[done])
        writer.start()
        try:
            for change in changes:
                time.sleep(1.5)
                self.story.append(change)
                getattr(self, change)()
                if settles(self.cluster):
                    self._copy()
                else:
                    assert "fill" in self.story, f"it did not settle after {self.story}"
        finally:
            done.set()
            writer.join()
        self.cluster.kill(*self.cluster.names())
        assert self.copies and self.saved
        for copy in self.copies:
            self._destroy_each_machine(*copy)

    def grow(self):
        for _ in range(min(len(self.unused), self.dice.choice([1, 2, 3]))):
            self.nodes.append(self.unused.pop(0))
        self._deploy()

    def drain(self):
        if len(staying := [node for node in self.nodes if node not in self.drained]) > 2:
            self.drained.append(node := self.dice.choice(staying))
            self.lake.drain(node.name)

    def shrink(self):
        self.drain()
        if self.drained and settles(self.cluster):
            self.nodes.remove(node := self.drained.pop())
            self.cluster.stop(node.name)
            self._deploy()

    def relabel(self):
        racks = self.dice.choice([["a"], ["a", "b"], ["a", "b", None]])
        for node in (*self.nodes, *self.unused):
            node.domain = self.dice.choice(racks)
        self._deploy()

    def fill(self):
        (node := self.dice.choice(self.nodes)).capacity = 1
        self._deploy()
        self.restart(node)

    def restart(self, node=None):
        self.cluster.kill(name := (node or self.dice.choice(self.nodes)).name)
        time.sleep(self.dice.choice([1, 12]))
        self.cluster.start(name)

    def _deploy(self):
        save_config(self.config, self.cluster.config_path)
        self.cluster.start(*self.cluster.names(), wait=False)
        self.cluster.reload()

    def _write_until(self, done):
        while not done.is_set():
            with contextlib.suppress(StorageFull, Unavailable):
                self.lake.ingest(RUN.steps([self.saved]))
                self.saved += 1
            time.sleep(1)

    def _copy(self):
        cluster, folder = self.cluster, self.cluster.folder / f"copy-{len(self.copies)}"
        self.copies.append((folder, cluster.config, self.saved, [*self.story]))
        cluster.pause(*cluster.names())
        shutil.copytree(cluster.folder / "data", folder)
        cluster.resume(*cluster.names())

    def _destroy_each_machine(self, folder, config, saved, story):
        """The gateway's catalog goes with whichever machine is destroyed."""
        cluster, site = self.cluster, config.sites["orca"]
        save_config(config, cluster.config_path)
        for node in site.nodes if len(site.nodes) > 1 else ():
            shutil.rmtree(cluster.folder / "data")
            shutil.copytree(folder, cluster.folder / "data")
            for lost in (Path(site.sqlite).parent, *(disk.data for disk in node.disks)):
                empty(lost)
            cluster.start(*cluster.names())
            for run, days in ((ARCHIVE, ARCHIVE_DAYS), (RUN, range(saved))):
                assert is_whole(self.lake, run, days), f"fields were lost with {node.name}: {story}"
            cluster.kill(*cluster.names())


@scene(1, 2, 3)
def a_site_that_has_settled_survives_the_loss_of_any_machine(cluster, how):
    site = ChangingSite(cluster, seed=how)
    site.play(["grow", *site.dice.sample(CHANGES, 5)])


@scene()
def that_trial_loses_fields_once_the_rule_is_broken(cluster):
    health.fatal_domain = lambda domains, spare: None
    with pytest.raises(AssertionError, match="fields were lost with orca-node-1"):
        ChangingSite(cluster, seed=1).play(["grow"])


@scene()
def machines_that_name_one_rack_are_each_a_domain(cluster):
    def name_one_rack(site):
        for number, node in enumerate(site.nodes, 1):
            node.host, node.domain = f"127.0.0.{number}", "rack"

    lake = start(cluster, name_one_rack, nodes=4, disks=3)
    lake.ingest(ARCHIVE.steps(ARCHIVE_DAYS))
    lake.seal()
    assert list(lake.status()["code"]) == [2, 2]
    assert all(len(save(lake, cluster, 0, Simulation(f"01{n:02}"))) == 3 for n in range(12))
    cluster.kill("orca-node-3", "orca-node-4")
    assert is_whole(lake, ARCHIVE, ARCHIVE_DAYS)


@scene()
def steps_are_on_three_nodes_again_once_the_third_is_back(cluster):
    lake = start(cluster, nodes=3, disks=2)
    cluster.stop("orca-node-3")
    assert len(save(lake, cluster, 0)) == 2
    cluster.start("orca-node-3")
    assert len(save(lake, cluster, 1)) == 3


@scene()
def a_draining_node_stands_in_for_one_that_is_down(cluster):
    lake = start(cluster, nodes=4, disks=2)
    lake.drain("orca-node-4")
    cluster.stop("orca-node-3")
    time.sleep(4)
    assert len(save(lake, cluster, 0)) == 3


@scene()
def ingest_is_refused_while_one_node_of_three_is_full(cluster):
    lake = start(cluster, lambda site: setattr(site.nodes[2], "capacity", 1), nodes=3, disks=2)
    with pytest.raises(StorageFull, match="only 2 of its nodes have disk space"):
        lake.ingest(RUN.steps([0]))


@scene()
def a_full_holder_of_the_log_is_replaced(cluster):
    lake = start(cluster, nodes=3, disks=3)
    assert settles(cluster)
    holders = lake.status()["catalog"]["log_holders"]
    by_node = {n: [d for d in holders if d.startswith(n)] for n in cluster.names(role="node")}
    lone, other, _ = sorted(by_node, key=lambda node: len(by_node[node]))
    [full] = by_node[lone]
    fill_journal(cluster.data(full))
    for day in range(3):
        lake.ingest(RUN.steps([day]))
    assert settles(cluster)
    assert full in {job["process"] for job in lake.status()["failing_jobs"]}
    cluster.stop(other)
    assert lake.ingest(RUN.steps([3])).steps[0].status == "saved"
