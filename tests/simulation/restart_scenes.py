"""A restart hides no member, forecast or run that it did not name. See scenes.py."""

import asyncio
import functools
import time

import eccodes
import pytest

from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.ingest.committing.commit import Committer
from tests.lake import Simulation, when
from tests.simulation.cut_scenes import NEW, OLD, cut, heal, read
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def forecast_field(day, step):
    keys = {"class": "od", "stream": "oper", "type": "fc", "expver": "0001", "step": step}
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib1")
    eccodes.codes_set_key_vals(handle, keys | {"dataDate": int(f"{when(day):%Y%m%d}"), "time": 0})
    return eccodes.codes_get_message(handle)


def count(lake, **keys):
    return len(list(lake.keys(keys | {"date": "all"}, partial=True)))


def two_members(cluster):
    _, orca, lynx = start(cluster)
    for number, lake in (1, lynx), (2, orca):
        lake.ingest(OLD.steps([0, 1]), stream=f"member-{number}", set={"number": number}, attempt=1)
    return lynx


@scene()
def a_writers_own_name_stands_for_its_members(cluster):
    lake = two_members(cluster)
    assert [one.site for one in lake.restart("member-1", attempt=2).hidden] == ["lynx"]
    assert [count(lake, number=number) for number in (1, 2)] == [0, 4]
    lake.ingest(OLD.steps([2]), "orca", stream="member-2", set={"number": 2}, attempt=1)


@scene()
def a_writers_own_name_is_not_enough_while_a_writer_is_silent(cluster):
    lake = two_members(cluster)
    cut(cluster, "orca")
    with pytest.raises(Unavailable, match="by its keys"):
        lake.restart("member-1", attempt=2)
    assert count(lake, number=1, site="lynx") == 4
    lake.restart({"expver": "0001", "number": 1}, attempt=2)
    heal(cluster, "orca")
    assert [count(lake, number=number) for number in (1, 2)] == [0, 4]


@scene()
def a_name_does_not_reach_one_that_began_behind_a_cut(cluster):
    _, orca, lynx = start(cluster)
    lynx.ingest(OLD.field(0), stream="atmosphere", attempt=1)
    cut(cluster, "orca")
    orca.ingest(OLD.field(0, "msl"), stream="ocean", attempt=1)
    with pytest.raises(Unavailable, match="by its keys"):
        lynx.restart("atmosphere", attempt=2)
    heal(cluster, "orca")
    assert count(lynx, expver="0001") == 2


@scene("readable", "withdrawn")
def a_name_does_not_reach_its_members_steps_under_another_sites_name(cluster, how):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.steps([0]), stream="spinup", attempt=1)
    lynx.ingest(OLD.steps([1]), stream="scenario", attempt=1)
    if how == "withdrawn":
        orca.withdraw("spinup", "to be checked")
    with pytest.raises(BadRequest, match="under the name 'spinup'"):
        lynx.restart("scenario", attempt=2)
    orca.reinstate("spinup")
    assert count(lynx, expver="0001") == 4


@scene()
def a_name_that_two_sites_have_for_different_runs_means_neither(cluster):
    _, orca, lynx = start(cluster)
    cut(cluster, "orca")
    orca.ingest(OLD.steps([0]), stream="spinup", attempt=1)
    lynx.ingest(Simulation("0002", nside=2).steps([0]), stream="spinup", attempt=1)
    heal(cluster, "orca")
    for call, second in (orca.restart, 2), (orca.withdraw, "wrong"):
        with pytest.raises(BadRequest, match="different runs under the name 'spinup'"):
            call("spinup", second)
    assert [count(orca, expver=run) for run in ("0001", "0002")] == [2, 2]
    orca.restart({"source": "spinup", "expver": "0001"}, attempt=2)
    assert [count(orca, expver=run) for run in ("0001", "0002")] == [0, 2]


@scene("silent", "answering")
def a_restart_with_no_date_never_takes_several_forecasts(cluster, how):
    _, orca, lynx = start(cluster)
    orca.ingest([forecast_field(day, step) for day in (0, 1) for step in (0, 6)], attempt=1)
    cut(cluster, *["orca"] * (how == "silent"))
    run = {"class": "od", "expver": "0001"}
    for times in {}, {"step": "6/to/.."}, {"time": "0000"}:
        with pytest.raises(BadRequest, match="its `date` or its name"):
            lynx.restart(run | times, attempt=2)
    lynx.restart(run | {"date": f"{when(1):%Y%m%d}", "step": "6/to/.."}, attempt=2)
    heal(cluster, "orca")
    assert count(lynx, **run, step="all") == 3


@scene()
def a_run_that_was_moved_and_restarted_from_its_beginning_shows_its_interval_anew(cluster):
    (_, lake, _), run = start(cluster), {"expver": "0001"}
    lake.ingest(OLD.steps(range(6)), attempt=1)
    lake.copy(run, to="lynx")
    lake.release(run, site="orca")
    lake.restart(run, attempt=2)
    lake.ingest(NEW.steps(range(0, 12, 2)), attempt=2)
    time.sleep(5)
    assert len(lake.download(run | {"date": "all", "param": "2t"}).messages()) == 6


@scene()
def a_restarted_job_gets_no_conflict_from_a_site_that_has_yet_to_hear(cluster):
    """Its site hears of the restart just after it has compared the step with the third site."""
    kestrel, orca, lynx = start(cluster)
    lynx.ingest(OLD.steps([0]), attempt=1)
    kestrel.ingest(OLD.steps([1]), attempt=1)
    cut(cluster, "lynx")
    OLD.restart(lynx, 1, attempt=2)
    compare = Committer._rivals

    async def once_the_restart_is_heard(self, *arguments):
        Committer._rivals = compare
        cluster.links.heal("lynx", "orca")
        await asyncio.sleep(15)
        return await compare(self, *arguments)

    Committer._rivals = once_the_restart_is_heard
    cluster.connect("orca").ingest(NEW.steps([1]), attempt=2)
    assert read(orca, day=1) == ({NEW.field(1), NEW.field(1, "msl")}, [])


@scene()
def a_restart_hides_a_silent_sites_field_whose_bytes_are_sent_again_after_it(cluster):
    """Orca's step is noted as a possible rival of Lynx's, which must not be compared first."""
    _, orca, lynx = start(cluster)
    lynx.ingest(OLD.steps([0]), attempt=1)
    cut(cluster, "orca")
    orca.ingest(OLD.steps([0]), attempt=2)
    OLD.restart(lynx, 0, attempt=3)
    lynx.ingest(OLD.field(0) + NEW.field(0, "msl"), attempt=3)
    heal(cluster, "orca")
    assert read(orca, site="orca")[0] == set()
    assert read(orca) == ({OLD.field(0), NEW.field(0, "msl")}, [])
