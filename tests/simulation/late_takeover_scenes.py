"""Which of the fields that were sent again an order spares. See scenes.py."""

import time
from contextlib import suppress
from unittest import mock

import pytest

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit
from cubelake.errors import Conflict, Unavailable
from tests.as_a_user import day, grib
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
DAYS = {"expver": "0001", "param": 167, "date": [day(0), day(1)]}


def replace_at_orca_unheard(cluster, others, **terms):
    """Orca is cut off between comparing two steps and saving its own."""
    propose = Replica.propose

    def cut_at_the_commit(catalog, record):
        for site in others if isinstance(record, Commit) else ():
            cluster.links.cut(site, "orca")
        return propose(catalog, record)

    unconfirmed = [Unavailable] if "replace" in terms else []
    with mock.patch.object(Replica, "propose", cut_at_the_commit), suppress(*unconfirmed):
        cluster.connect("orca").ingest([grib(day(at), seed=1) for at in (0, 1)], "orca", **terms)


def served_after_a_replay(cluster, attempt):
    """Attempt 3 takes two steps over at Orca, and one is then sent again behind the cut."""
    kestrel, _ = start(cluster, ["kestrel", "orca"])
    kestrel.ingest([grib(day(at)) for at in (0, 1)], "kestrel", attempt=1)
    replace_at_orca_unheard(cluster, ["kestrel"], attempt=3)
    kestrel.ingest(grib(day(0)), "kestrel", attempt=attempt)
    cluster.links.heal("kestrel", "orca")
    time.sleep(30)
    return kestrel.download(DAYS | {"site": "kestrel"}, partial=True).messages()


@scene_in(SCENES)
def a_late_takeover_spares_what_a_higher_attempt_has_sent_again(cluster):
    assert served_after_a_replay(cluster, 4) == [grib(day(0))]
    kestrel, first = cluster.connect("kestrel"), DAYS | {"date": day(0)}
    with pytest.raises(Conflict):
        kestrel.download(first)
    kestrel.ingest(grib(day(0)), "kestrel", replace=True)
    assert kestrel.download(first).messages() == [grib(day(0))]
    kestrel.copy(first, "orca")
    time.sleep(30)
    assert kestrel.download(first | {"site": "orca"}).messages() == [grib(day(0))]


@scene_in(SCENES)
def a_late_takeover_hides_what_a_lower_attempt_has_sent_again(cluster):
    assert served_after_a_replay(cluster, 2) == []


@scene_in(SCENES, "takeover, third", "takeover, moved", "correction, third", "correction, moved")
def a_late_order_spares_a_higher_attempts_field_at_a_third_site(cluster, how):
    kestrel, _, lynx = start(cluster)
    kestrel.ingest([grib(day(at)) for at in (0, 1)], "kestrel", attempt=1)
    terms = {"attempt": 3} if "takeover" in how else {"replace": True}
    replace_at_orca_unheard(cluster, ["kestrel", "lynx"], **terms)
    if "third" in how:
        lynx.ingest(grib(day(0)), "lynx", attempt=4)
    else:
        kestrel.ingest(grib(day(0)), "kestrel", attempt=4)
        kestrel.copy(DAYS | {"site": "kestrel"}, "lynx")
    for site in "kestrel", "lynx":
        cluster.links.heal(site, "orca")
    time.sleep(30)
    assert lynx.download(DAYS | {"site": "lynx"}, partial=True).messages() == [grib(day(0))]
    assert lynx.download(DAYS | {"date": day(1)}).messages() == [grib(day(1), seed=1)]


@scene_in(SCENES, "kestrel", "orca", "closed")
def clocks_that_were_ahead_make_no_order_spare_a_field(cluster, how):
    """The orders are given at the fields' site or at the other, perhaps during a maintenance."""
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    site, lake = ("kestrel", kestrel) if how == "kestrel" else ("orca", orca)
    for shift, run in (86400, "0002"), (0, "0001"):
        for name in cluster.names("kestrel"):
            cluster.processes.set_clock(name, shift)
        time.sleep(10)
        for attempt in 1, 2:
            kestrel.ingest(
                [grib(day(at), expver=run) for at in range(3)], "kestrel", attempt=attempt
            )
    if how == "closed":
        kestrel.maintenance("kestrel")
    lake.withdraw(DAYS | {"date": day(2)}, "wrong")
    lake.ingest(corrected := grib(day(0), seed=1), site, replace=True)
    lake.ingest(retaken := grib(day(1), seed=1), site, attempt=3)
    if how == "closed":
        kestrel.maintenance("kestrel", end=True)
    request = DAYS | {"date": [day(at) for at in range(3)]}
    assert kestrel.download(request, partial=True).messages() == [corrected, retaken]
