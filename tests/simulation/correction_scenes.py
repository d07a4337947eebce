"""How long the fields of an upload with `replace` last. See scenes.py."""

import functools
import time

import pytest

from cubelake.errors import Unavailable
from tests.lake import PARAMS, Simulation
from tests.simulation.cut_scenes import NEW, OLD, cut, heal, read
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
FIRST, CORRECTED, THIRD = (Simulation(seed=seed) for seed in range(3))


@scene("restart", "withdrawal", "copy")
def a_field_that_replaces_nothing_keeps_its_own_expiry(cluster, how):
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(FIRST.steps([0]), expires="1y")
    lynx.ingest(CORRECTED.steps([0]), replace=True)
    if how == "restart":
        FIRST.restart(kestrel, 0, 3)
    elif how == "withdrawal":
        kestrel.withdraw(FIRST.request([0]), reason="a wrong input")
    last = CORRECTED if how == "copy" else THIRD
    for _ in range(2):
        orca.ingest(last.steps([0]), expires="20s", replace=True)
    last.check_readable(kestrel, [0])
    time.sleep(60)
    where = {"site": "orca"} if how == "copy" else {}  # Its original stays at Lynx.
    assert not [*kestrel.download(last.request([0], **where), partial=True).messages()]


@scene()
def a_correction_that_is_sent_again_still_lengthens_its_whole_step(cluster):
    orca, lynx = start(cluster, ("orca", "lynx"))
    orca.ingest(FIRST.steps([0]), expires="20s")
    for expires in ("20s", "1y"):
        lynx.ingest(CORRECTED.steps([0], PARAMS[:1]), expires=expires, replace=True)
    time.sleep(60)
    FIRST.check_readable(lynx, [0], PARAMS[1:])


@scene()
def a_correction_inherits_a_mirrors_expiry_at_once(cluster):
    _, orca, lynx = start(cluster)
    orca.mirror({"expver": FIRST.expver}, "orca", "1y")
    orca.ingest(FIRST.steps([0]), expires="1h")
    lynx.ingest(CORRECTED.steps([0]), expires="1h", replace=True)
    (run,) = lynx.simulations().simulations
    (held,) = (one for one in run.sites if one.site == "lynx")
    assert held.first_expiry > time.time() + 300 * 86400


@scene()
def a_correction_that_lengthens_a_closed_sites_field_needs_every_site_in_service(cluster):
    _, orca, lynx = start(cluster)
    lynx.ingest(OLD.field(0, "msl"), expires="200s")
    orca.ingest(OLD.field(0), expires="200s")
    lynx.maintenance("lynx")
    cut(cluster, "kestrel")
    orca.ingest(Simulation("0001", nside=2, seed=2).field(0), replace=True)
    with pytest.raises(Unavailable, match="the correction is saved"):
        orca.ingest(NEW.field(0), replace=True, expires="1d")
    heal(cluster, "kestrel")
    orca.ingest(NEW.field(0), replace=True, expires="1d")
    lynx.maintenance("lynx", end=True)
    time.sleep(200)
    assert read(orca) == ({NEW.field(0), OLD.field(0, "msl")}, [])
