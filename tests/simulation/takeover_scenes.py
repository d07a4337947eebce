"""What becomes of withdrawn fields when an attempt takes over their step. See scenes.py."""

import functools
import threading
import time

import pytest

from cubelake.errors import Unavailable
from tests.simulation.cut_scenes import NEW, OLD, cut, heal, read
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
STEP, MSL, T2 = OLD.request([0]), OLD.request([0], ["msl"]), OLD.request([0], ["2t"])


def after(seconds, call, *arguments):
    time.sleep(max(seconds, 0))
    call(*arguments)


def reinstate(lake, selector):
    done = lake.reinstate(selector)
    return done.steps, [(one.reason, one.fields) for one in done.left]


@scene()
def an_unnumbered_field_that_the_attempt_did_not_send_comes_back(cluster):
    [lake] = start(cluster, ["orca"])
    lake.ingest(OLD.field(0), attempt=1)
    lake.ingest(OLD.field(0, "msl"))
    lake.withdraw(MSL, "to be checked")
    lake.ingest(NEW.field(0), attempt=2)
    assert reinstate(lake, MSL) == (1, [])
    assert read(lake) == ({NEW.field(0), OLD.field(0, "msl")}, [])


@scene("orca", "lynx")
def a_numbered_field_stays_withdrawn_only_while_it_would_mix_two_attempts(cluster, how):
    lake, orca, _ = start(cluster)
    orca.ingest(OLD.steps([0]), attempt=1)
    lake.withdraw(MSL, "to be checked")
    lake.ingest(NEW.field(0), how, attempt=2)
    assert reinstate(lake, MSL) == (0, [("mixed", 1)])
    lake.withdraw(T2, "wrong")
    assert reinstate(lake, STEP) == (1, [("mixed", 1)])
    assert read(lake) == ({NEW.field(0)}, [("withdrawn", "151")])
    lake.withdraw(T2, "wrong")
    assert reinstate(lake, MSL) == (1, [])
    assert read(lake, ["msl"]) == ({OLD.field(0, "msl")}, [])
    assert reinstate(lake, T2) == (0, [("mixed", 1)])


@scene()
def an_attempt_goes_on_adding_variables_beside_a_lower_ones_withdrawn_field(cluster):
    [lake] = start(cluster, ["orca"])
    lake.ingest(OLD.steps([0]), attempt=1)
    lake.withdraw(MSL, "to be checked")
    for param in "2t", "10u":
        lake.ingest(NEW.field(0, param), attempt=2)
    assert read(lake, ["2t", "10u"]) == ({NEW.field(0), NEW.field(0, "10u")}, [])


@scene("lynx", "kestrel")
def half_a_step_behind_a_cut_ends_no_withdrawn_field(cluster, how):
    """`how` has the old `2t`."""
    kestrel, orca, lynx = start(cluster)
    lynx.ingest(OLD.field(0), how, attempt=1)
    kestrel.ingest(OLD.field(0, "10u"), attempt=1)
    orca.ingest(OLD.field(0, "msl"), attempt=1)
    orca.withdraw(MSL, "to be checked")
    cut(cluster, "lynx")
    if how == "lynx":
        with pytest.raises(Unavailable, match="nothing was saved"):
            lynx.ingest(NEW.field(0), attempt=2)
        heal(cluster, "lynx")
    else:
        lynx.ingest(NEW.field(0), attempt=2)
        heal(cluster, "lynx")
        orca.withdraw(T2, "stray job", site="lynx")
        time.sleep(5)
    assert reinstate(orca, MSL) == (1, [])
    params = "2t", "msl", "10u"
    assert read(orca, params) == ({OLD.field(0, param) for param in params}, [])


@scene()
def a_reinstatement_says_why_it_leaves_a_field(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0), expires="60s")
    orca.ingest(OLD.steps([1, 2, 3, 4], ["2t"]))
    cut(cluster, "orca")
    lynx.ingest(NEW.field(1))
    heal(cluster, "orca")
    orca.withdraw(OLD.request([1]), "stray job", site="orca")
    orca.withdraw(OLD.request([0, 2, 3, 4]), "to be checked")
    orca.ingest(NEW.field(2))
    OLD.restart(orca, 4, attempt=1)
    time.sleep(60)
    left = [("expired", 1), ("superseded", 2), ("rival", 1)]
    assert reinstate(lynx, {"expver": "0001"}) == (1, left)


@scene("orca", "lynx")
def a_withdrawal_and_a_reinstatement_that_overlap_leave_all_of_a_step_or_none(cluster, how):
    orca, lynx = start(cluster, ["orca", "lynx"])
    cluster.links.set("orca", "lynx", delay=0.06, loss=0.0)
    other = orca if how == "orca" else lynx
    for day, lead in enumerate(range(-12, 13)):
        step = OLD.request([day])
        orca.ingest(OLD.steps([day]))
        orca.withdraw(step | {"param": "msl"}, "wrong")
        racers = [
            threading.Thread(target=after, args=(lead / 10, lynx.withdraw, step, "all wrong")),
            threading.Thread(target=after, args=(-lead / 10, other.reinstate, step)),
        ]
        for racer in racers:
            racer.start()
        for racer in racers:
            racer.join()
        assert len(read(orca, day=day)[0]) != 1, lead
