"""Runs that an earlier release stored without knowing their project. See scenes.py."""

import functools
import time
from unittest import mock

import pytest

from cubelake.errors import Unavailable
from cubelake.gateway.ingest.committing import owners
from tests.simulation.cut_scenes import NEW, OLD, assert_rivals, cut, heal, read
from tests.simulation.project_scenes import WHOLE, acting, days, start_with_a_project
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RUN

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def store_in_doubt(lake, grib, stand_in, **terms):
    """Logs the entry that format 6 logged for a writer who named no project behind a cut."""
    with mock.patch.object(owners, "_choose", lambda *_: stand_in):
        return lake.ingest(grib, **terms)


def unsettled():
    return pytest.raises(Unavailable, match="without knowing its project")


@scene("?", "?p")
def half_an_open_run_is_never_whole(cluster, how):
    kestrel, _, lynx = start_with_a_project(cluster)
    reader, keeper = acting(kestrel, "read"), acting(kestrel, "write")
    cut(cluster, "orca")
    store_in_doubt(lynx, RUN.steps([0, 1]), how)
    store_in_doubt(keeper, RUN.steps([2]), "")  # That release let the open half begin later too.
    time.sleep(5)
    keeper.mirror(WHOLE, "kestrel", "1y")
    near = {"site": "lynx/kestrel"}
    assert days(reader, **near) == ([2], True)
    assert days(kestrel, **near)[1]
    with pytest.raises(Unavailable):
        next(reader.subscribe(WHOLE | near, timeout=2))
    heal(cluster, "orca")
    time.sleep(20)
    assert days(reader) == days(reader, site="kestrel") == ([0, 1, 2], False)
    dates = [event.key["date"] for event in reader.subscribe(WHOLE, timeout=2)]
    assert dates == ["19900101", "19900102", "19900103"]


@scene()
def it_takes_no_change_until_its_writer_names_the_project(cluster):
    kestrel, _, lynx = start_with_a_project(cluster)
    writer, outsider = acting(lynx, "write", "p", "q"), acting(kestrel, "write")
    store_in_doubt(writer, RUN.steps([0]), "?p,q", attempt=1)
    time.sleep(10)
    for change in (
        lambda: writer.ingest(RUN.steps([1])),
        lambda: kestrel.ingest(RUN.steps([1])),  # It would have opened the run.
        lambda: outsider.ingest(RUN.steps([1])),
        lambda: writer.restart(WHOLE, 2),
        lambda: writer.declare(WHOLE, "every=6h"),
        lambda: writer.publish(WHOLE),
    ):
        with unsettled():
            change()
    time.sleep(10)
    assert days(writer) == ([0], False) and not days(outsider)[0]
    assert writer.ingest(RUN.steps([0]), project="q").steps[0].status == "replayed"
    kestrel.ingest(RUN.steps([1]))
    assert days(acting(kestrel, "read", "q")) == ([0, 1], False) and not days(outsider)[0]
    cut(cluster, "lynx")
    assert RUN.restart(kestrel, 0, 2).unasked == ["lynx"]
    heal(cluster, "lynx")
    assert not days(lynx)[0]


@scene()
def a_restart_spares_equal_bytes_that_were_stored_in_doubt(cluster):
    _, orca, lynx = start_with_a_project(cluster)
    cut(cluster, "orca", "kestrel")  # The doubt lasts until every site has answered.
    store_in_doubt(orca, OLD.steps([0]), "?", attempt=1)
    lynx.ingest(OLD.field(0) + NEW.field(0, "msl"), attempt=2, project="-")
    OLD.restart(lynx, 0, attempt=2)
    heal(cluster, "lynx", "orca")
    heal(cluster, "kestrel")
    assert read(orca, site="orca")[0] == {OLD.field(0)}
    assert read(orca) == ({OLD.field(0), NEW.field(0, "msl")}, [])


@scene()
def a_version_keeps_its_attempt_when_its_rivals_doubt_ends(cluster):
    kestrel, orca, lynx = start_with_a_project(cluster)
    cut(cluster, "orca")
    orca.ingest(OLD.steps([0]), attempt=1, project="p")
    store_in_doubt(lynx, NEW.steps([0]), "?", attempt=2)
    store_in_doubt(kestrel, NEW.steps([1]), "?", attempt=2)
    cut(cluster, "lynx")
    heal(cluster, "orca", "kestrel")
    heal(cluster, "lynx")
    assert_rivals(kestrel)
    OLD.restart(kestrel, 0, attempt=2)
    assert read(kestrel) == ({NEW.field(0), NEW.field(0, "msl")}, [])


@scene()
def a_mirror_that_is_ordered_meanwhile_keeps_the_steps(cluster):
    _, orca, lynx = start_with_a_project(cluster)
    keeper = acting(lynx, "write", "p")
    cut(cluster, "orca")
    orca.ingest(RUN.steps([1]), project="p")
    store_in_doubt(lynx, RUN.steps([0]), "?p,q", expires="30s")
    keeper.mirror(WHOLE, "lynx", "1y")
    time.sleep(5)
    heal(cluster, "orca")
    time.sleep(60)
    assert days(keeper, site="lynx") == ([0, 1], False)


@scene()
def an_admins_doubt_opens_no_members_run(cluster):
    kestrel, _, lynx = start_with_a_project(cluster)
    cut(cluster, "orca")
    store_in_doubt(lynx, RUN.steps([0]), "?p,q")
    store_in_doubt(kestrel, RUN.steps([1]), "?")
    heal(cluster, "orca")
    assert not days(acting(kestrel, "read"))[0]
    lynx.ingest(RUN.steps([0]), project="p")
    time.sleep(10)
    assert days(acting(kestrel, "read", "p")) == ([0, 1], False)
