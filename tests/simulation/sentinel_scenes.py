"""A large site's reads ask three gateways, and still miss nothing. See scenes.py.

No gateway here reads the store unless it must, and none ever finds its last read too old. So only
the sentinels stand between a reader and the past.
"""

import asyncio
import contextlib
import functools
import math
import threading
import time
from collections import Counter
from random import Random

import pytest

import cubelake
from checks.simulation.machine.network import network
from cubelake.catalog.log import siblings
from cubelake.catalog.log.forwarding import Forwarder
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.log.sentinels import SENTINELS, Sentinels
from cubelake.catalog.log.siblings import Siblings
from cubelake.catalog.stores.sqlite import SqliteStore
from cubelake.config import save_config
from cubelake.gateway import assembly
from cubelake.host.process import request_id
from cubelake.transport.peer import Callee
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import POINT, RUN, start

EVERYTHING = RUN.in_full([], feature=POINT) | {"date": "all"}
SCENES = {}
scene = functools.partial(scene_in, SCENES)


class Site:
    def __init__(self, cluster, gateways):
        SqliteStore.is_remote = True
        siblings.STORE_READ_WITHIN, assembly.STORE_READ_EVERY = math.inf, 1e6
        self.cluster, self.catalogs, self.days = cluster, {}, 0
        make = Siblings.__init__

        def noting(own, catalog, gateways):
            self.catalogs[gateways.name] = catalog
            make(own, catalog, gateways)

        Siblings.__init__ = noting
        start(cluster, ["orca"], gateways=gateways)
        self.names, self.lakes = cluster.names(role="gateway"), {}
        for name, url in zip(self.names, cluster.config.urls()["orca"], strict=True):
            self.lakes[name] = cluster.connect(timeouts=cubelake.Timeouts(retry=0))
            self.lakes[name]._gateways.adopt({"orca": [url]})
        time.sleep(12)
        self.write(self.names[0])
        self.check(self.names)

    @property
    def sentinels(self):
        state = max((one.state for one in self.catalogs.values()), key=lambda state: state.index)
        return [identity.split()[0] for identity in state.tables.sentinels]

    @property
    def others(self):
        return [name for name in self.names if name not in self.sentinels]

    def write(self, name):
        self.lakes[name].ingest(RUN.steps([self.days]))
        self.days += 1

    def check(self, names):
        for name in names:
            RUN.check(self.lakes[name].extract(EVERYTHING), range(self.days))

    def cut(self, some, others):
        """Between gateways only. All still reach the store and the nodes."""
        port = {one.name: one.peer_port for one in self.cluster.config.sites["orca"].gateways}
        pairs = [(a, b) for a in some for b in others if a != b]
        calls = [(a, [port[b]]) for pair in pairs for a, b in (pair, pair[::-1])]
        return network.dropping(calls, 100)

    @contextlib.contextmanager
    def without(self, how, names):
        if how == "cut":
            with self.cut(names, self.names):
                yield
        else:
            getattr(self.cluster, how)(*names)
            yield
            (self.cluster.resume if how == "pause" else self.cluster.start)(*names)

    def count_calls(self, names):
        """Of one point through each: the siblings that it asks, and its reads of the store."""
        counts, begin, sync = Counter(), Callee.begin, Replica.sync

        def begin_counted(callee, call, *more):
            counts["siblings"] += isinstance(call, siblings.AskNews) and bool(request_id.get())
            return begin(callee, call, *more)

        def sync_counted(catalog):
            counts["store"] += bool(request_id.get())
            return sync(catalog)

        Callee.begin, Replica.sync = begin_counted, sync_counted
        self.check(names)
        Callee.begin, Replica.sync = begin, sync
        return counts


@scene(4, 5, 11)
def a_point_asks_no_more_than_three(cluster, how):
    site = Site(cluster, how)
    assert len(site.sentinels) == (SENTINELS if how > 4 else 0)
    for name in site.names:
        site.write(name)
        site.check(site.names)
    asked = SENTINELS * how - len(site.sentinels)
    assert site.count_calls(site.names) == Counter(siblings=asked)


@scene(*[(how, by) for how in ("pause", "kill", "cut") for by in ("sequencer", "itself")])
def steps_and_revocations_are_seen_while_any_two_gateways_are_lost(cluster, how):
    (fault, committer), site, dice = how, Site(cluster, 6), Random(1)
    if committer == "itself":
        Forwarder._sequencer = lambda forwarder: None
    for turn in range(8):
        lost = dice.sample(site.sentinels if turn % 2 else site.names, turn % 3)
        left = [name for name in site.names if name not in lost]
        issued = site.lakes[left[0]].issue_token(f"reader-{turn}", "read")
        for name in site.names:
            site.lakes[name].with_token(issued["token"]).extract(EVERYTHING)
        with site.without(fault, lost):
            time.sleep(dice.choice([0, 0, 8]))  # so that they are replaced, or not yet
            site.write(dice.choice(left))
            site.check(dice.sample(left, 2) + lost * (fault == "cut"))
            site.lakes[dice.choice(left)].revoke(issued["id"])
        for name in lost + left:
            with pytest.raises((cubelake.Unauthorized, cubelake.Unavailable)):
                site.lakes[name].with_token(issued["token"]).extract(EVERYTHING)
        time.sleep(8)
        site.check(site.names)


@scene()
def a_reader_that_has_missed_a_change_of_sentinels_misses_no_step(cluster):
    site, wanted = Site(cluster, 8), []
    Sentinels._wanted = lambda own, state: tuple(
        sorted(one for one in state.tables.gateways if one.split()[0] in wanted)
    )
    for _ in range(3):
        _, reader, *wanted[:] = site.others  # The first names the sentinels.
        site.check([reader])
        while site.sentinels != wanted:
            time.sleep(0.001)
        time.sleep(0.02)
        site.write(wanted[0])
        site.check([reader])
        time.sleep(2)


@scene()
def a_sentinel_that_alone_has_heard_of_a_step_shows_it(cluster):
    site, Forwarder._sequencer = Site(cluster, 6), lambda forwarder: None
    for reader in site.sentinels * 2:
        site.write(site.others[-1])
        site.check([reader])


@scene()
def what_one_gateway_has_shown_the_next_shows_though_its_committer_has_not_applied_it(cluster):
    site, commit, stalled = Site(cluster, 6), SqliteStore.commit, []

    async def commit_and_stall(store, *arguments):
        SqliteStore.commit, is_committed = commit, await commit(store, *arguments)
        stalled.append(store)
        await asyncio.sleep(3)
        return is_committed

    writer, reader, *_ = site.others
    issued = site.lakes[writer].issue_token("reader", "read")
    site.check(site.names)
    SqliteStore.commit = commit_and_stall
    site.lakes[writer].revoke(issued["id"])  # It finds its change in the store by itself.
    assert stalled
    with pytest.raises(cubelake.Unauthorized):
        site.lakes[reader].with_token(issued["token"]).extract(EVERYTHING)


@scene()
def an_entry_that_is_foretold_and_left_does_not_keep_reads_at_the_store(cluster):
    site, commit = Site(cluster, 6), SqliteStore.commit
    writer = site.others[-1]

    async def stall(store, *arguments):
        SqliteStore.commit = commit
        await asyncio.Event().wait()

    def give_up():
        with contextlib.suppress(cubelake.Unavailable):
            site.lakes[writer].issue_token("reader", "read")

    Forwarder._sequencer, SqliteStore.commit = lambda forwarder: None, stall
    threading.Thread(target=give_up, daemon=True).start()
    time.sleep(4)
    assert not site.count_calls(site.sentinels)["store"]


@scene("pause", "kill", "cut")
def without_any_sentinel_reads_go_on_and_changes_are_refused(cluster, how):
    site = Site(cluster, 6)
    with site.without(how, site.sentinels):
        time.sleep(8)
        with pytest.raises(cubelake.Unavailable, match="one of these gateways must hear"):
            site.write(site.others[0])
        site.check(site.others)
    time.sleep(8)
    site.write(site.others[0])
    site.check(site.names)


@scene()
def sentinels_that_are_lost_for_good_are_taken_out_of_the_config(cluster):
    site, config = Site(cluster, 6), cluster.config
    left = site.others
    cluster.kill(*site.sentinels)
    config.sites["orca"].gateways[:] = [g for g in config.sites["orca"].gateways if g.name in left]
    save_config(config, cluster.config_path)
    cluster.reload()
    time.sleep(12)
    site.write(left[-1])
    site.check(left)
