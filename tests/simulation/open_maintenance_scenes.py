"""Bugs around a maintenance that are still open. See scenes.py."""

import contextlib

from cubelake.errors import Unavailable
from tests.simulation.backlog_scenes import restore_behind_a_cut, resume, stop
from tests.simulation.maintenance_scenes import SELECTOR, day, everything, heard
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, RIVAL, RUN, start

SCENES = {}


@scene_in(SCENES)
def all_has_the_steps_that_a_restored_site_acknowledges(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(days := list(DAYS)))
    orca.copy(SELECTOR, "orca")
    restore_behind_a_cut(cluster, lambda: None, "snapshot")
    with contextlib.suppress(Unavailable):
        kestrel.ingest(RUN.steps([4]), "kestrel")
        days.append(4)
    if not (result := everything(orca, partial=True)).missing:
        RUN.check(result, days)


@scene_in(SCENES)
def all_is_answered_after_every_other_gateway_has_restarted(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    orca.ingest(RUN.steps(DAYS))
    kestrel.maintenance("kestrel")
    stop(cluster, "kestrel", "orca")
    resume(cluster, "orca")
    RUN.check(everything(orca), DAYS)


@scene_in(SCENES)
def a_snapshot_has_a_closed_site_whose_fields_have_changed(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS))
    kestrel.maintenance("kestrel")
    orca.withdraw(day(0), "wrong")
    snapshot = everything(orca, partial=True).snapshot
    kestrel.maintenance("kestrel", end=True)
    RUN.check(everything(orca, as_of=snapshot, partial=True), DAYS[1:])


@scene_in(SCENES)
def a_subscriber_hears_the_correction_of_a_closed_sites_step(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS))
    kestrel.maintenance("kestrel")
    heard(orca, cursor="c")
    orca.ingest(RIVAL.steps([1]), replace=True)
    assert heard(orca, cursor="c") == [("withdrawn", 1), ("backfill", 1)]
