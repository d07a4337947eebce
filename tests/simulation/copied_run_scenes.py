"""A copy of a run lacks nothing, and answers as its original does. See scenes.py."""

import functools
import time
from datetime import UTC, datetime

import numpy as np
import pytest

from cubelake.errors import Conflict, Incomplete
from cubelake.gateway.replication import feeds, source
from tests.client.test_grid_files import BOX, LATITUDE, LONGITUDE, field
from tests.lake import eventually
from tests.simulation.mirror_scenes import (
    TWO,
    WHOLE,
    catch_up,
    fields,
    held,
    trouble_of,
    user,
    wipe,
)
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RIVAL, RUN, start, trouble

SCENES = {}
scene = functools.partial(scene_in, SCENES)
ICON = {"expver": "icon"}


def grid_file(cluster, shift=0):
    path = cluster.folder / f"grid{shift}.csv"
    np.savetxt(
        path, np.c_[LATITUDE + shift, LONGITUDE], delimiter=",", header="lat,lon", comments=""
    )
    return path


def box(lake, **more):
    return lake.extract(ICON | {"step": "all"} | more, feature=BOX).series()[0].values.tolist()


@scene("cut", "maintenance of the target")
def caught_up_waits_for_a_run_that_begins_during_a(cluster, how):
    orca, lynx = start(cluster, TWO)
    lynx.mirror(WHOLE, "lynx")
    catch_up(lynx)
    cluster.links.cut(*TWO) if how == "cut" else orca.maintenance("lynx")
    orca.ingest(RUN.steps([0]))
    saved = time.time()
    time.sleep(10)
    if how == "cut":
        assert "orca" in trouble_of(lynx) and lynx.mirrors("lynx")[0].caught_up < saved
        cluster.links.heal(*TWO)
    else:
        orca.maintenance("lynx", end=True)
    eventually(lambda: (lynx.mirrors("lynx")[0].caught_up or 0) > saved)
    assert held(lynx) == fields(RUN, [0])


@scene()
def a_grib_run_is_found_by_a_key_that_only_names_netcdf_runs(cluster):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0]), set=(selector := {"cordex_domain": "eur-11"}))
    time.sleep(3)
    lynx.mirror(selector, "lynx")
    catch_up(lynx)
    assert held(lynx) == fields(RUN, [0])
    orca.ingest(RUN.steps([1]), set=selector)
    trouble(cluster, "orca", "kill")
    time.sleep(5)
    missing = kestrel.download(selector | {"param": "2t", "date": "all"}, partial=True).missing
    assert {(one.reason, one.site) for one in missing} == {("unreachable", "orca")}


@scene()
def a_field_that_was_freed_at_the_target_is_copied_when_it_is_reinstated(cluster):
    orca, lynx = start(cluster, TWO, settings={"keep_aside": 3})
    orca.ingest(RUN.steps([0]))
    lynx.mirror(wanted := WHOLE | {"param": "2t"}, "lynx")
    catch_up(lynx)
    orca.withdraw(wanted, "in doubt", free=True)
    time.sleep(10)
    assert [one.site for one in orca.reinstate(wanted).shown] == ["orca"]
    catch_up(lynx)
    assert held(lynx) == {RUN.field(0)}


@scene()
def a_mirror_finds_a_change_that_it_missed_and_brings_back_nothing(cluster):
    feeds.LONGEST_PAUSE = 40.0
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0]))
    lynx.mirror(WHOLE, "lynx", "20s")
    catch_up(lynx)
    news = source._news
    source._news = lambda one, entry, again: news(one, 2**40 if entry >= 0 else entry, again)
    orca.ingest(RUN.steps([1]))
    time.sleep(5)
    assert held(lynx) == fields(RUN, [0])
    eventually(lambda: held(lynx) == fields(RUN, [1]), 50)


@scene()
def a_jump_of_the_clocks_ends_no_mirror(cluster):
    orca, lynx = start(cluster, TWO)
    lynx.mirror(WHOLE, "lynx", datetime.fromtimestamp(time.time() + 20 * 86400, UTC))
    for shift in 0, 30 * 86400, 0:
        for name in cluster.names("lynx"):
            cluster.processes.set_clock(name, shift)
        time.sleep(10)
    orca.ingest(RUN.steps([0]))
    eventually(lambda: held(lynx) == fields(RUN, [0]), 10)


@scene("kill", "maintenance")
def a_step_is_not_copied_away_from_a_rival_that_cannot_be_read(cluster, how):
    kestrel, orca, lynx = start(cluster)
    trouble(cluster, "kestrel", "cut")
    kestrel.ingest(RIVAL.steps([0]))
    orca.ingest(RUN.steps([0, 1]))
    for site in TWO:
        cluster.links.heal("kestrel", site)
    time.sleep(10)
    kestrel.maintenance("kestrel") if how == "maintenance" else trouble(cluster, "kestrel", how)
    with pytest.raises(Conflict, match="kestrel holds"):
        lynx.copy(RUN.request([0], ["2t"], site="orca"), "lynx")
    lynx.mirror(WHOLE | {"site": "orca"}, "lynx")
    assert "kestrel holds" in trouble_of(lynx) and held(lynx) == fields(RUN, [1])


@scene()
def a_release_tells_the_keeper_of_a_rival(cluster):
    kestrel, orca, lynx = start(cluster)
    trouble(cluster, "kestrel", "cut")
    kestrel.ingest(RIVAL.steps([0]))
    orca.ingest(RUN.steps([0]))
    lynx.copy(WHOLE | {"site": "orca"}, "lynx")
    cluster.links.heal("kestrel", "orca")
    time.sleep(10)
    orca.release(WHOLE, "orca")
    missing = lynx.download(RUN.request([0]), partial=True).missing
    assert any("other bytes" in (one.note or "") for one in missing)


@scene("expiry", "release")
def a_snapshot_is_read_from_its_other_copy_after_an(cluster, how):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0, 1, 2]), expires="20s" if how == "expiry" else "60s")
    lynx.copy(WHOLE, "lynx", expires="60s")
    lynx.extend(RUN.request([1, 2]), "1y", site="lynx")
    before = orca.download(request := RUN.request([]) | {"date": "all"})
    if how == "release":
        orca.release(WHOLE, "orca")
    time.sleep(30)
    assert not held(orca, "orca")
    for lake in orca, lynx:
        assert lake.download(request, as_of=before.snapshot) == before
    time.sleep(40)
    with pytest.raises(Incomplete, match="since the snapshot"):
        orca.download(request, as_of=before.snapshot)


@scene("mirror", "copy")
def a_late_grid_file_must_reach_the_keeper_by_a(cluster, how):
    orca, lynx = start(cluster, TWO)
    orca.ingest(field(1), set=ICON)
    getattr(lynx, how)(ICON, "lynx")
    catch_up(lynx)
    orca.add_grid(grid_file(cluster), field(1), "orca")
    catch_up(lynx)
    before = box(orca, site="orca")
    if how == "copy":
        with pytest.raises(Conflict, match="grid file"):
            orca.release(ICON, "orca")
        assert box(orca, site="orca") == before
        lynx.copy(ICON, "lynx")
    orca.release(ICON, "orca")
    assert box(orca) == before


@scene()
def a_mirror_copies_a_lost_grid_file_again(cluster):
    orca, lynx = start(cluster, TWO)
    orca.ingest(field(1), set=ICON, grid=grid_file(cluster))
    lynx.mirror(ICON, "lynx")
    catch_up(lynx)
    wipe(cluster, "lynx")
    orca.ingest(field(1, step=6), set=ICON)
    time.sleep(60)
    assert box(lynx, site="lynx") == box(orca, site="orca")


@scene()
def a_copy_does_not_answer_by_a_grid_file_that_was_replaced(cluster):
    orca, lynx = start(cluster, TWO)
    orca.ingest(field(1) + field(1, step=6), set=ICON, grid=grid_file(cluster, 5))
    lynx.mirror(ICON, "lynx")
    time.sleep(5)
    assert box(lynx) == box(orca, site="orca")
    orca.ingest(field(1), set=ICON, grid=grid_file(cluster), replace_grid=True)
    assert "another grid file" in trouble_of(lynx)
    for lake in orca, lynx:
        with pytest.raises(Conflict):
            box(lake)
    lynx.ingest(field(1), set=ICON, grid=grid_file(cluster), replace_grid=True)
    catch_up(lynx)
    assert box(lynx) == box(orca, site="orca")


@scene()
def a_projects_copy_uses_the_same_grid_file_from_an_outsider(cluster):
    orca, lynx = start(cluster, TWO)
    at_orca, at_lynx = (user(cluster, orca, "ana", site=site, projects=["p1"]) for site in TWO)
    at_orca.ingest(field(1), set=ICON, grid=grid_file(cluster), project="p1")
    user(cluster, lynx, "bob").ingest(field(1), set={"expver": "bobs"}, grid=grid_file(cluster))
    at_lynx.copy(ICON, "lynx")
    assert box(at_lynx, site="lynx") == box(at_orca, site="orca")
