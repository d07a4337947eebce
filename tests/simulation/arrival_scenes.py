"""How often a read has each site bring its catalog up to date. See scenes.py."""

import asyncio
import functools
import gc
import threading
import time
from collections import Counter

import pytest

import cubelake
from cubelake.catalog.log.freshness import Freshness
from cubelake.catalog.log.noticeboard import News
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.stores.sqlite import SqliteStore
from cubelake.gateway.coordinator.agreement import Agreement
from cubelake.gateway.coordinator.answer import Answer
from cubelake.gateway.coordinator.site_stream import SiteStream
from cubelake.gateway.operations.access import Access
from cubelake.gateway.reading.arrival import arrival
from cubelake.gateway.reading.fetching.fanout import Fetched
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.host.process import request_id
from cubelake.query.completeness.gaps import LOST
from tests.lake import Simulation
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, POINT, RUN, point, start

ROUND, BETWEEN_SITES = 0.05, 0.06  # seconds
SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene()
def one_round_serves_the_token_and_the_snapshot(cluster):
    kestrel, _ = start(cluster, ["kestrel", "orca"], gateways=2)
    kestrel.ingest(RUN.steps(DAYS))
    time.sleep(2)
    rounds, current, catalogs = Counter(), Replica.current, set()

    async def counted(catalog):
        if request_id.get():
            rounds[catalog.state.tables.site, catalog.oldest_pin() is not None] += 1
            catalogs.add(catalog)
        return await current(catalog)

    Replica.current = counted
    RUN.check(result := point(kestrel), DAYS)
    assert rounds == {("kestrel", True): 1, ("orca", True): 1}
    RUN.check(point(kestrel, as_of=result.snapshot), DAYS)  # A mark may be newer than the round.
    assert rounds == {("kestrel", True): 3, ("orca", True): 2}
    assert all(catalog.oldest_pin() is None for catalog in catalogs)


@scene()
def what_is_learnt_after_that_round_does_not_vouch_for_its_snapshot(cluster):
    """Otherwise a step that moved here meanwhile would pass for gone. See moves.py."""
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS))
    point(kestrel)
    waits, entries, open_answer, note = [0.5], [], Answer.open, Agreement.note

    async def open_late(answer):
        await asyncio.sleep(waits.pop() if waits else 0)
        await open_answer(answer)

    def noting(agreement, name, history, known):
        entries.extend([known["orca"].entry] * (name == "kestrel"))
        note(agreement, name, history, known)

    Answer.open, Agreement.note = open_late, noting
    (late := threading.Thread(target=point, args=[kestrel])).start()
    orca.ingest(RUN.steps([len(DAYS)]))
    for _ in range(2):
        point(kestrel)
    late.join()
    first, second, of_the_late_one = entries
    assert of_the_late_one == first < second


def with_slow_rounds(cluster):
    """Returns, by site, a client of each of its two gateways. Reads ask boards, as with etcd."""
    SqliteStore.is_remote = True
    start(cluster, ["kestrel", "orca"], gateways=2)
    lakes = {}
    for site, urls in cluster.config.urls().items():
        lakes[site] = [cluster.connect(site, timeouts=cubelake.Timeouts(retry=0)) for _ in urls]
        for lake, url in zip(lakes[site], urls, strict=True):
            lake._gateways.adopt({site: [url]})
    time.sleep(6)
    catch_up = Freshness.catch_up

    async def slowly(freshness):
        await asyncio.sleep(ROUND if request_id.get() else 0)
        return await catch_up(freshness)

    Freshness.catch_up = lambda freshness: asyncio.ensure_future(slowly(freshness))
    return lakes


@scene()
def the_rounds_run_while_the_nodes_read(cluster):
    lakes, reads, read = with_slow_rounds(cluster), [], FieldReader.read
    lakes["kestrel"][0].ingest(RUN.steps(DAYS[:2]))
    lakes["orca"][0].ingest(RUN.steps(DAYS[2:]))
    time.sleep(2)

    async def read_slowly(reader, *arguments, **options):
        reads.append(request_id.get())
        await asyncio.sleep(ROUND)
        return await read(reader, *arguments, **options)

    FieldReader.read = read_slowly
    for day in range(6):
        for site, own in lakes.items():  # so that each round has news
            own[day % 2].ingest(Simulation(site[:4], nside=2).steps([day]))
        RUN.check(result := point(lakes["kestrel"][0]), DAYS)
        if day:  # The first brought new variables, which any request may mean.
            assert result.timings["total"] < BETWEEN_SITES + 2 * ROUND
            assert reads.count(result.request_id) == 2


@scene("kestrel", "orca")
def what_was_read_early_gives_way_to_an_acknowledged_step(cluster, how):
    lakes, everything = with_slow_rounds(cluster), RUN.in_full([], feature=POINT) | {"date": "all"}
    for day in range(8):
        lakes[how][day % 2].ingest(RUN.steps([day]))
        RUN.check(lakes["kestrel"][0].extract(everything), range(day + 1))


@scene()
def what_was_read_early_is_kept_if_the_new_steps_are_not_asked_for(cluster):
    (entry, other), reads, read = with_slow_rounds(cluster)["kestrel"], [], FieldReader.read
    entry.ingest(RUN.steps(DAYS))

    async def counted(reader, *arguments, **options):
        reads.append(request_id.get())
        return await read(reader, *arguments, **options)

    FieldReader.read = counted
    for day in range(len(DAYS), len(DAYS) + 4):
        other.ingest(RUN.steps([day]))
        RUN.check(result := point(entry), DAYS)
        assert reads.count(result.request_id) == 1


@scene("answer", "refusal", "cost")
def nothing_is_told_to_a_token_before_its_round_has_ended(cluster, how):
    lakes = with_slow_rounds(cluster)
    entry, other = lakes["kestrel"]
    lakes["orca"][0].ingest(RUN.steps(DAYS))
    request = RUN.in_full(DAYS, feature=POINT) | ({"date": "soon"} if how == "refusal" else {})
    for turn in range(4):
        issued = other.issue_token(f"reader-{turn}", "read")
        reader = entry.with_token(issued["token"])
        RUN.check(point(reader), DAYS)
        other.revoke(issued["id"])
        with pytest.raises(cubelake.Unauthorized, match="revoked"):
            reader.cost(request) if how == "cost" else reader.extract(request)


@scene()
def an_early_read_that_misses_its_copies_is_made_again(cluster):
    """As when they were sealed and freed in entries that the round has yet to bring."""
    lake, read, tried = with_slow_rounds(cluster)["kestrel"][0], FieldReader.read, set()
    lake.ingest(RUN.steps(DAYS))

    async def miss_at_first(reader, call, slices, *arguments, **options):
        if call.request in tried:
            return await read(reader, call, slices, *arguments, **options)
        tried.add(call.request)
        return Fetched(gaps=[(LOST, slices)])

    FieldReader.read = miss_at_first
    RUN.check(point(lake), DAYS)


@scene()
def a_token_that_only_the_old_catalog_refuses_is_let_in(cluster):
    """As when its subject has just been readmitted."""
    lake, identify = with_slow_rounds(cluster)["kestrel"][0], Access.identify
    lake.ingest(RUN.steps(DAYS))

    def refuse_until_caught_up(access, token):
        if not arrival.get().caught_up:
            raise cubelake.Unauthorized("revoked")
        return identify(access, token)

    Access.identify = refuse_until_caught_up
    RUN.check(point(lake), DAYS)


@scene()
def an_answer_is_freed_without_the_collector(cluster):
    """Its bytes would otherwise stay for seconds, and then stall the event loop."""
    lake = with_slow_rounds(cluster)["kestrel"][0]
    lake.ingest(RUN.steps(DAYS))
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    RUN.check(point(lake), DAYS)
    time.sleep(1)
    gc.collect()
    assert not [one for one in gc.garbage if isinstance(one, SiteStream | News)]
