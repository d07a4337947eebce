"""How often a read has each site bring its catalog up to date. See scenes.py."""

import asyncio
import functools
import threading
import time
from collections import Counter

from cubelake.catalog.log.replica import Replica
from cubelake.gateway.coordinator.agreement import Agreement
from cubelake.gateway.coordinator.answer import Answer
from cubelake.host.process import request_id
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, RUN, point, start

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
