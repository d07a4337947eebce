"""Subscribers of a run that both sides of a cut have written. See scenes.py."""

import functools
import time
from collections import Counter

import pytest

from cubelake.errors import Unavailable
from tests.simulation.backlog_scenes import resume, stop
from tests.simulation.cut_scenes import NEW, OLD, cut, heal
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

RUN = {"expver": "0001"}
SCENES = {}
scene = functools.partial(scene_in, SCENES)


def of_day_1(lake, after=0):
    events = lake.subscribe(RUN, after=after, timeout=2)
    return [(one.kind, one.expired) for one in events if one.key["date"] == "19900102"]


def save_on_both_sides(cluster, second, expires=(None, None)):
    """Returns Orca and Lynx, and a position from before the cut."""
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0))
    (first,) = orca.subscribe(RUN, timeout=2)
    cut(cluster, "orca")
    orca.ingest(OLD.field(1), expires=expires[0])
    lynx.ingest(second.field(1), expires=expires[1])
    return orca, lynx, first.position


@scene("equal", "different")
def versions_that_both_expired_are_told_by_their_bytes(cluster, how):
    orca, _, position = save_on_both_sides(cluster, OLD if how == "equal" else NEW, ("5s", "5s"))
    time.sleep(20)
    heal(cluster, "orca")
    due = [("step", True)] + [("backfill", True)] * (how == "different")
    assert of_day_1(orca) == of_day_1(orca, position) == due


@scene("equal", "different")
def versions_that_one_restart_hid_are_told_by_their_bytes(cluster, how):
    orca, lynx, position = save_on_both_sides(cluster, OLD if how == "equal" else NEW)
    OLD.restart(lynx, 1, 2)
    heal(cluster, "orca")
    due = [("step", True), ("withdrawn", True)] * (1 if how == "equal" else 2)
    assert of_day_1(orca) == of_day_1(orca, position) == due


@scene("before", "behind")
def equal_fields_that_one_restart_hid_are_told_once_whatever_came_with_them(cluster, how):
    """Orca saves its step before the cut or behind it. Lynx repeats one field and changes one."""
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0))
    cut(cluster, *["orca"] * (how == "behind"))
    orca.ingest(OLD.steps([1], ["2t", "msl", "10u"]))
    cut(cluster, "orca")
    lynx.ingest(OLD.field(1) + NEW.field(1, "msl"))
    OLD.restart(lynx, 1, 2)
    heal(cluster, "orca")
    told = Counter(
        param
        for event in orca.subscribe(RUN, timeout=2)
        for param in event.key["param"].split("/")
        if event.key["date"] == "19900102" and event.kind != "withdrawn"
    )
    assert told == {"167": 1, "151": 2, "165": 1}


@scene()
def bytes_that_were_known_to_have_expired_are_told_again(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0))
    cut(cluster, "kestrel")
    for site in orca, lynx:
        site.ingest(OLD.field(1), expires="5s")
        time.sleep(20)
    heal(cluster, "kestrel")
    assert of_day_1(orca) == [("step", True), ("backfill", True)]


@scene(None, "5s")
def bytes_that_are_saved_behind_a_cut_after_their_expiry_are_told_again(cluster, how):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0))
    orca.ingest(OLD.field(1), attempt=1, expires="5s")
    time.sleep(20)
    cut(cluster, "lynx")
    lynx.ingest(OLD.field(1), attempt=1, expires=how)
    time.sleep(20)
    heal(cluster, "lynx")
    assert of_day_1(orca) == [("step", True), ("backfill", bool(how))]


@scene()
def the_event_of_an_expired_rival_leads_to_the_version_that_stays(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(1))
    (first,) = orca.subscribe(RUN, timeout=2)
    cut(cluster, "orca")
    lynx.ingest(NEW.field(1), expires="5s")
    time.sleep(20)
    heal(cluster, "orca")
    (second,) = orca.subscribe(RUN, after=first.position, timeout=2)
    assert (second.kind, second.site, second.expired) == ("backfill", "orca", False)


@scene()
def a_cursor_moves_only_with_the_followed_sites_that_hold_the_run(cluster):
    kestrel, orca, _ = start(cluster)
    orca.ingest(OLD.steps([0, 1]))
    orca.copy(RUN, to="lynx")
    first, second = kestrel.subscribe(RUN, cursor="all", timeout=2)
    own, _ = kestrel.subscribe(RUN | {"site": "orca"}, cursor="own", timeout=2)
    cluster.links.cut("orca", "lynx")
    time.sleep(12)
    first.ack()
    cut(cluster, "lynx")
    own.ack()
    with pytest.raises(Unavailable, match="lynx holds the run"):
        second.ack()
    heal(cluster, "lynx")
    second.ack()
    assert not list(kestrel.subscribe(RUN, cursor="all", timeout=2))


@scene()
def a_cursor_moves_while_a_site_with_copies_is_in_maintenance(cluster):
    _, orca, _ = start(cluster)
    orca.ingest(OLD.steps([0, 1]))
    orca.copy(RUN, to="lynx")
    orca.maintenance("lynx")
    stop(cluster, "lynx")
    for event in orca.subscribe(RUN, cursor="all", timeout=2):
        event.ack()
    assert not list(orca.subscribe(RUN, cursor="all", timeout=2))


@scene("the copy", "the upload", "both")
def equal_bytes_beside_a_moved_step_are_no_news_after_the_expiry_of(cluster, how):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(OLD.field(1), expires="60s")
    orca.copy(RUN, "kestrel", expires="1d" if how == "the upload" else "60s")
    orca.release(RUN, "orca")
    (first,) = orca.subscribe(RUN, timeout=2)
    cut(cluster, "lynx")
    lynx.ingest(OLD.field(1), expires="1d" if how == "the copy" else "40s")
    time.sleep(60)
    heal(cluster, "lynx")
    assert of_day_1(kestrel, first.position) == []
    assert of_day_1(kestrel) == [("step", how == "both")]


@scene()
def a_site_that_returned_alone_tells_each_order_that_it_missed(cluster):
    """A correction's order has no rank, so it used to go before the others that came with it."""
    kestrel, orca, _ = start(cluster)
    kestrel.ingest(OLD.field(1))
    orca.withdraw(RUN, "wrong")
    kestrel.maintenance("kestrel")
    orca.reinstate(RUN)
    orca.ingest(NEW.field(1), replace=True)
    stop(cluster, "orca", "lynx")
    kestrel.maintenance("kestrel", end=True, stopped=["orca", "lynx"])
    cluster.start(*cluster.names("lynx"))
    resume(cluster, "orca")
    told = [kind for kind, _ in of_day_1(orca)]
    assert told == ["step", "withdrawn", "step", "withdrawn", "step"], told
