"""A crowd's points are asked together, and each gets what it would have alone. See scenes.py."""

import functools
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from cubelake import CubelakeError, Incomplete
from cubelake.gateway.coordinator.answer import Answer
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RUN, start, trouble

SCENES = {}
scene = functools.partial(scene_in, SCENES)
ALL = RUN.request([]) | {"date": "all"}


def analysts(lake, count, *projects):
    names = (f"analyst-{len(projects)}-{number}" for number in range(count))
    return [lake.with_token(lake.issue_token(n, "read", projects=projects)["token"]) for n in names]


def ask(lake, number):
    place = {"type": "timeseries", "points": [[number * 7 % 160 - 80, number * 37 % 360]]}
    try:
        return lake.extract(ALL, feature=place)
    except CubelakeError as error:
        return error


def in_a_crowd(lakes, meanwhile=lambda number: None):
    """One begins every 10 ms."""
    with ThreadPoolExecutor(len(lakes)) as threads:
        asked = []
        for number, lake in enumerate(lakes):
            meanwhile(number)
            asked.append(threads.submit(ask, lake, number))
            time.sleep(0.01)
        return [one.result() for one in asked]


@scene()
def each_gets_its_own_cell_and_every_step_that_was_saved_before(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"], gateways=2)
    orca.ingest(RUN.steps([0]))
    lynx.ingest(RUN.steps([1]))
    lakes, saved = analysts(orca, 120), {}

    def save(number):
        if number and not number % 40:
            (orca, lynx)[number % 80 == 0].ingest(RUN.steps([1 + number // 40]))
        saved[number] = 2 + number // 40

    with mock.patch.object(Answer, "open", autospec=True, side_effect=Answer.open) as opened:
        results = in_a_crowd(lakes, save)
    assert opened.call_count < 0.7 * len(lakes), opened.call_count
    for number, result in enumerate(results):
        assert len(result) // 2 >= saved[number]
        RUN.check(result, range(len(result) // 2))
        for own, alone in zip(result.series(), ask(orca, number).series(), strict=True):
            assert (own.index, own.latitude, own.longitude) == (
                alone.index,
                alone.latitude,
                alone.longitude,
            )


@scene()
def nobody_gains_a_project_from_its_neighbours(cluster):
    [orca] = start(cluster, ["orca"])
    orca.ingest(RUN.steps([0]), project="p")
    pairs = zip(analysts(orca, 30, "p"), analysts(orca, 30), strict=True)
    results = in_a_crowd([lake for pair in pairs for lake in pair])
    for own, outsiders in zip(results[::2], results[1::2], strict=True):
        RUN.check(own, [0])
        assert isinstance(outsiders, CubelakeError)


@scene()
def each_is_refused_once_a_site_is_lost(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"])
    orca.ingest(RUN.steps([0]))
    lynx.ingest(RUN.steps([1]))
    results = in_a_crowd(analysts(orca, 60), lambda n: n == 40 and trouble(cluster, "lynx", "kill"))
    assert all(isinstance(one, Incomplete) for one in results[40:])
    for one in results[:40]:
        if not isinstance(one, Incomplete):
            RUN.check(one, [0, 1])
