"""Which site's copy a request reads, and what that takes. See scenes.py."""

import functools
import threading
import time
from collections import Counter

import pytest

from checks.simulation.machine.scheduler import current
from cubelake.errors import Conflict
from cubelake.gateway.reading import batches
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.site_reads import SiteReads
from cubelake.model.slices import COUNT
from tests.lake import BOX
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, POINT, RIVAL, RUN, point, start, trouble

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def count_work():
    """Counts the fields that each site reads, and the calls for results and for digests."""
    work = Counter()

    def count(kind, method, counted):
        real = getattr(kind, method)

        def counting(self, *arguments, **options):
            work.update(counted(*arguments))
            return real(self, *arguments, **options)

        setattr(kind, method, counting)

    count(FieldReader, "read", lambda _, own, *__: {current().process.site: own[:, COUNT].sum()})
    count(SiteReads, "_open", lambda *_: ["opened"])
    count(SiteReads, "_digests", lambda *_: ["digests"])
    return work


def point_work(work, lake, days=DAYS, **more):
    work.clear()
    RUN.check(lake.extract(RUN.request(days, feature=POINT) | more), days)
    return dict(work)


@scene()
def a_copied_run_is_read_once_at_the_nearest_site(cluster):
    work = count_work()
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps(DAYS))
    before = point(lynx).snapshot
    lynx.copy({"expver": RUN.expver}, "lynx", "1y")
    assert point_work(work, lynx) == {"opened": 3, "lynx": 8}
    assert point(lynx, site="orca/lynx").site_bytes == 0
    assert point_work(work, lynx, [0, 1, 3]) == {"opened": 3, "lynx": 6}
    assert point_work(work, lynx, as_of=before) == {"opened": 4, "orca": 8}
    cluster.links.set("kestrel", "orca", delay=0.12, loss=0.0)
    time.sleep(3)
    assert point_work(work, orca) == {"opened": 3, "orca": 8}
    assert point_work(work, kestrel) == {"opened": 3, "lynx": 8}
    work.clear()
    assert sorted(lynx.download(RUN.request(DAYS)).messages()) == sorted(
        RUN.field(day, param) for day in DAYS for param in ("2t", "msl")
    )
    assert work == {"opened": 3, "lynx": 8}
    near, far = (
        lynx.extract(RUN.request(DAYS, **more), feature=BOX, reduce="area-mean").series()[0].values
        for more in ({}, {"site": "orca"})
    )
    assert near.tobytes() == far.tobytes()
    assert "digests" not in work


@scene()
def a_slow_holder_costs_one_round_trip_unless_the_copy_is_named(cluster):
    def fanout(*arguments, **options):
        readers.add(current().process.site)
        return real(*arguments, **options)

    readers, real, FieldReader.fanout = set(), FieldReader.fanout, fanout
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    lynx.copy({"expver": RUN.expver}, "lynx")
    trouble(cluster, "orca", "slow")
    time.sleep(20)
    mean = functools.partial(lynx.extract, feature=BOX, reduce="area-mean")
    for ask in functools.partial(lynx.extract, feature=POINT), mean, lynx.download:
        for named, wait in ({}, 2.0), ({"site": "lynx"}, 0.0):
            readers.clear()
            began = time.monotonic()
            ask(RUN.request(DAYS, **named))
            assert time.monotonic() - began == pytest.approx(wait, abs=0.1)
            assert readers == {"lynx"}


@scene("days", "parameter")
def a_far_site_sends_only_what_a_copy_lacks(cluster, how):
    work = count_work()
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS))
    lynx.copy(RUN.request([1, 2]) if how == "days" else RUN.request(DAYS, ["2t"]), "lynx", "1y")
    time.sleep(3)
    for opened in 2 + (how == "parameter"), 2:  # The gateway learns from a wrong guess.
        assert point_work(work, lynx) == {"opened": opened, "lynx": 4, "orca": 4}, work


@scene()
def sites_that_divide_a_runs_parameters_are_each_asked_once(cluster):
    work = count_work()
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps(DAYS, ["2t"]))
    lynx.ingest(RUN.steps(DAYS, ["msl"]))
    time.sleep(3)
    assert point_work(work, lynx) == {"opened": 2, "lynx": 4, "orca": 4}


@scene("kill", "empty")
def another_copy_finishes_the_answer_of_a_site_that_fails_midway(cluster, how):
    work, days, answers = count_work(), range(60), []
    kestrel, orca, lynx = start(cluster)
    cluster.links.set("kestrel", "orca", delay=0.12, loss=0.0)
    orca.ingest(RUN.steps(days))
    lynx.copy({"expver": RUN.expver}, "lynx", "1y")
    time.sleep(3)
    batches.BATCH_BYTES = 1
    work.clear()
    request = RUN.in_full(days, feature=BOX)
    (asking := threading.Thread(target=lambda: answers.append(kestrel.extract(request)))).start()
    while work["lynx"] < 30:
        time.sleep(0.01)
    assert work["lynx"] < 120 and not work["orca"]
    trouble(cluster, "lynx", how)
    asking.join()
    RUN.check(answers[0], days)
    assert work["orca"] == 120 or how == "empty"


@scene()
def only_fields_of_different_versions_are_compared_and_rivals_conflict(cluster):
    work = count_work()
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps([0, 1]))
    lynx.copy({"expver": RUN.expver}, "lynx", "1y")
    trouble(cluster, "lynx", "cut")
    orca.ingest(RUN.steps([2, 3]))
    lynx.ingest(RUN.steps([2]) + RIVAL.steps([3]))
    cluster.links.heal("orca", "lynx")
    time.sleep(8)
    assert point_work(work, lynx, [0, 1]) == {"opened": 2, "lynx": 4}
    assert point_work(work, lynx, [0, 1, 2]) == {"opened": 2, "lynx": 6, "digests": 4}
    assert point_work(work, lynx, [1, 2]) == {"opened": 2, "lynx": 4}
    for lake in lynx, lynx, orca:
        with pytest.raises(Conflict, match="date=19900104"):
            point(lake)
