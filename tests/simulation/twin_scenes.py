"""One CF period is sent with two time stamps. See scenes.py."""

import functools
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cubelake.errors import BadRequest, Conflict
from cubelake.grib.writer import FieldWriter, When
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import POINT, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
GRID = {"gridType": "healpix", "Nside": 1, "longitudeOfFirstGridPointInDegrees": 45}
SITES = "kestrel", "orca"


def mean(stamp, model="m", day=0):
    writer = FieldWriter("tas", GRID, {"model": model}, cell_methods="time: mean")
    return writer.field_at(np.arange(12.0), When(86400 * day, "24h", stamp))


def fields_in(lake, model="m", **more):
    return len(lake.extract({"model": model, "param": "tas", "date": "all"} | more, feature=POINT))


@scene()
def another_site_or_one_upload_cannot_save_it_twice(cluster):
    kestrel, orca = start(cluster, SITES)
    with pytest.raises(Conflict, match="send only one of them"):
        kestrel.ingest([mean("middle"), mean("end")], "kestrel")
    kestrel.ingest(mean("middle"), "kestrel")
    with pytest.raises(Conflict, match=r"saved .*timeoffset=middle.*withdraw it first"):
        orca.ingest(mean("end"), "orca")
    orca.ingest(mean("end", day=1), "orca")
    assert fields_in(kestrel) == 2


@scene(*SITES)
def one_of_two_racing_uploads_is_refused(cluster, how):
    lakes = dict(zip(SITES, start(cluster, SITES), strict=True))
    for model in "abcdef":
        with ThreadPoolExecutor(2) as threads:
            calls = [
                threads.submit(lakes[site].ingest, mean(stamp, model), site, stream=model + stamp)
                for site, stamp in [("kestrel", "middle"), (how, "end")]
            ]
        (refusal,) = filter(None, (call.exception() for call in calls))
        assert isinstance(refusal, Conflict) and "the same field" in str(refusal)
        assert fields_in(lakes["orca"], model) == 1


@scene(*SITES)
def it_is_not_reinstated_beside_its_replacement(cluster, how):
    lakes = dict(zip(SITES, start(cluster, SITES), strict=True))
    lake = lakes["kestrel"]
    lake.ingest(mean("middle"), "kestrel")
    lake.withdraw({"model": "m"}, "wrong stamps")
    lakes[how].ingest(mean("end"), how)
    with pytest.raises(Conflict, match=r"nothing was reinstated.*the same field"):
        lake.reinstate({"model": "m", "timeoffset": "middle"})
    lake.withdraw({"model": "m"}, "no better")
    with pytest.raises(Conflict, match=r"nothing was reinstated.*the same field"):
        lake.reinstate({"model": "m"})
    lake.reinstate({"model": "m", "timeoffset": "middle"})
    assert fields_in(lake) == 1


@scene(*SITES)
def of_an_upload_and_a_reinstatement_that_race_one_is_refused(cluster, how):
    lakes = dict(zip(SITES, start(cluster, SITES), strict=True))
    cluster.links.set(*SITES, delay=0.06, loss=0.0)
    lake = lakes["kestrel"]
    for lead, model in enumerate("abcdefghijkl"):
        lake.ingest(mean("middle", model), "kestrel")
        lake.withdraw({"model": model}, "wrong stamps")
        with ThreadPoolExecutor(2) as threads:
            calls = [threads.submit(lake.reinstate, {"model": model})]
            time.sleep(lead / 10)
            calls.append(threads.submit(lakes[how].ingest, mean("end", model), how))
        (refusal,) = filter(None, (call.exception() for call in calls))
        assert isinstance(refusal, Conflict) and fields_in(lake, model) == 1


@scene()
def behind_a_cut_both_are_saved_until_one_is_withdrawn(cluster):
    kestrel, orca = start(cluster, SITES)
    cluster.links.cut(*SITES)
    kestrel.ingest(mean("middle"), "kestrel", project="-")
    orca.ingest(mean("end"), "orca", project="-")
    cluster.links.heal(*SITES)
    time.sleep(10)
    with pytest.raises(BadRequest, match="timeoffset"):
        fields_in(kestrel)
    assert kestrel.ingest(mean("middle"), "kestrel").steps[0].status == "replayed"
    kestrel.withdraw({"model": "m", "timeoffset": "end"}, "twice")
    assert fields_in(kestrel) == 1
