"""The same faults on a lake whose etcd is supervised, and on one whose etcd is merely restarted.

PYTHONPATH=. python journal/etcd-supervisor/without.py FOLDER [STORY...]
"""

import shutil
import signal
import sys
import time
from pathlib import Path

import psutil

import cubelake
from cubelake.catalog.supervisor.directory import DataDirectory
from cubelake.catalog.supervisor.etcd_process import EtcdProcess
from cubelake.local import LocalCluster
from tests.lake import BOX, Simulation

LIMIT = 40.0  # seconds, after which a site counts as down
RUN = Simulation()


class Rig:
    def __init__(self, cluster, supervised):
        self.cluster, self.supervised, self.days = cluster, supervised, 0
        self.members = cluster.names(role="catalog")
        self.nodes, [self.gateway] = cluster.names(role="node"), cluster.names(role="gateway")
        self.lake = cluster.connect(timeouts=cubelake.Timeouts(retry=0, silence=5))
        self.bare = {}
        if not supervised:  # The supervisors have founded the cluster, and now retire.
            self.await_three()
            cluster.stop(*self.members)
            config, site = cluster.config, self.lake.site
            for one in config.sites[site].members:
                folder = DataDirectory(Path(one.data), one.name)
                self.bare[one.name] = EtcdProcess(config, site, one, folder)
            self.start(*self.members)

    def await_three(self):
        while sum(one["healthy"] for one in self.lake.status()["catalog"]["members"]) < 3:
            time.sleep(0.2)

    def start(self, *names):
        for name in names:
            if name in self.bare:
                self.bare[name].start(self.cluster.config.sites[self.lake.site].members)
            else:
                self.cluster.start(name, wait=False)

    def kill(self, *names):
        for name in names:
            if name in self.bare:
                self.bare[name].signal(signal.SIGKILL)
                while self.bare[name].pid:
                    time.sleep(0.01)
            else:
                self.cluster.kill(name)

    def copy(self, name):
        """Of a process that is stopped for it."""
        self.kill(name)
        shutil.copytree(self.cluster.data(name), f"{self.cluster.data(name)}.old")
        self.start(name)
        time.sleep(4)

    def put_back(self, name):
        shutil.rmtree(self.cluster.data(name))
        Path(f"{self.cluster.data(name)}.old").rename(self.cluster.data(name))

    def write(self):
        """Seconds until a new step is saved, or None."""
        began = time.monotonic()
        while time.monotonic() < began + LIMIT:
            try:
                self.lake.ingest(RUN.steps([self.days]))
            except cubelake.Unavailable:
                time.sleep(0.1)
            else:
                self.days += 1
                return time.monotonic() - began
        return None

    def outcome(self):
        if (took := self.write()) is None:
            return "down"
        held = self.lake.extract(RUN.request(range(self.days), feature=BOX), partial=True)
        lost = self.days - len(held.series()[0].values)
        if not self.supervised:
            time.sleep(5)  # An etcd that will not stay up has ended by now.
        running = sum(
            bool(self.bare[n].pid if self.bare else self.cluster.pid(n)) for n in self.members
        )
        return f"serves after {took:.1f} s, {lost} steps lost, {running} members run"


def idle(rig):
    own = [psutil.Process(rig.cluster.pid(name)) for name in rig.members if rig.supervised]
    before = sum(sum(one.cpu_times()[:2]) for one in own)
    time.sleep(20 * rig.supervised)
    used = sum(sum(one.cpu_times()[:2]) for one in own) - before
    return (
        f"supervisors: {used / 20:.2%} of a core, {sum(p.memory_info().rss for p in own) >> 20} MiB"
    )


def all_restart(rig):
    rig.kill(*rig.members)
    rig.start(*rig.members)


def two_restart_and_one_stays_down(rig):
    rig.kill(*rig.members)
    rig.start(*rig.members[:2])


def one_empty_disk(rig):
    rig.kill(first := rig.members[0])
    shutil.rmtree(rig.cluster.data(first))
    rig.start(first)
    time.sleep(8)


def one_empty_disk_then_another_member_dies(rig):
    one_empty_disk(rig)
    rig.kill(rig.members[1])


def one_old_disk_then_another_member_dies(rig):
    rig.copy(first := rig.members[0])
    rig.write()
    rig.kill(first)
    rig.put_back(first)
    rig.start(first)
    time.sleep(8)
    rig.kill(rig.members[1])


def all_empty(rig):
    rig.kill(*rig.members)
    for name in rig.members:
        shutil.rmtree(rig.cluster.data(name))
    rig.start(*rig.members)


def old_member_outvotes_the_write(rig):
    """C is down for a write. All stop, and B returns from before it, with C and without A."""
    a, b, c = rig.members
    rig.copy(b)
    rig.kill(c)
    rig.write()
    rig.kill(a, b, rig.gateway)
    rig.put_back(b)
    rig.start(b, c, rig.gateway)


def old_machine_outvotes_the_write(rig):
    """The same, where each machine has a node as well as a member."""
    a, b, c = zip(rig.members, rig.nodes, strict=True)
    for name in b:
        rig.copy(name)
    rig.kill(*c)
    rig.write()
    rig.kill(*a, *b, rig.gateway)
    for name in b:
        rig.put_back(name)
    rig.start(*b, *c, rig.gateway)


def all_restart_with_two_of_six_nodes_dead(rig):
    rig.kill(*rig.nodes[:2], rig.gateway)
    all_restart(rig)
    rig.start(rig.gateway)


def all_empty_with_two_of_six_nodes_dead(rig):
    """What any restart would be, if supervisors founded a new cluster and read no log."""
    rig.kill(*rig.nodes[:2], rig.gateway)
    all_empty(rig)
    rig.start(rig.gateway)


STORIES = [
    idle,
    all_restart,
    two_restart_and_one_stays_down,
    one_empty_disk,
    one_empty_disk_then_another_member_dies,
    one_old_disk_then_another_member_dies,
    all_empty,
    old_member_outvotes_the_write,
    old_machine_outvotes_the_write,
    all_restart_with_two_of_six_nodes_dead,
    all_empty_with_two_of_six_nodes_dead,
]

if __name__ == "__main__":
    folder, *chosen = sys.argv[1:]
    for story in (one for one in STORIES if one.__name__ in chosen or not chosen):
        for supervised in True, False:
            with LocalCluster(folder) as cluster:
                nodes = 6 if "six" in story.__name__ else 3
                cluster.up(sites=["orca"], gateways=1, nodes=nodes, catalog="etcd")
                rig = Rig(cluster, supervised)
                assert rig.write() is not None
                print(story.__name__, supervised, story(rig) or rig.outcome(), flush=True)
                rig.kill(*rig.bare)
            shutil.rmtree(folder)
