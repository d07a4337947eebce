"""A field lasts until the latest expiry that anything has given it. See scenes.py."""

import asyncio
import functools
import threading
import time

import pytest

import cubelake
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit
from cubelake.errors import Unavailable
from cubelake.gateway.replication.target import Drawer
from tests.lake import Simulation, eventually
from tests.simulation.drain_scenes import also_with_late_reloads, deploy
from tests.simulation.mirror_scenes import TWO, WHOLE, catch_up, fields, held
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RIVAL, RUN, start, trouble

SCENES = {}
scene = functools.partial(scene_in, SCENES)
THREE = "2t", "msl", "10u"


def days_left(receipt):
    return [round((step.expires - time.time()) / 86400) for step in receipt.steps]


def before_the_next_commit(action):
    """Does that between a gateway's planning of its new steps and its proposing them."""

    async def propose(self, record):
        if isinstance(record, Commit) and record.appends and not planned.is_set():
            planned.set()
            while thread.is_alive():
                await asyncio.sleep(0.001)
        return await real(self, record)

    planned, real, Replica.propose = threading.Event(), Replica.propose, propose
    (thread := threading.Thread(target=lambda: eventually(planned.is_set) and action())).start()


@scene("keys", "name", "default name", "source")
def a_step_has_its_mirrors_expiry_from_its_commit_on(cluster, how):
    orca, lynx = start(cluster, TWO)
    default = lynx.ingest(RUN.steps([0]), dry_run=True).steps[0].stream
    selectors = {"name": "own", "default name": default, "source": WHOLE | {"source": "own"}}
    lynx.mirror(selectors.get(how, WHOLE), "lynx", "300d")
    lynx.mirror(RUN.request([1], ["msl"]), "lynx", "400d")
    assert days_left(lynx.ingest(RUN.steps([1, 2]), stream="own", expires="1d")) == [400, 300]
    assert days_left(lynx.ingest(RUN.steps([0]), stream="own", expires="1d")) == [300]
    assert days_left(orca.ingest(RIVAL.steps([0]), expires="1d", replace=True)) == [300]
    assert days_left(lynx.ingest(RUN.steps([3]), stream="own", expires="500d")) == [500]
    assert days_left(lynx.ingest(Simulation("0002").steps([0]), expires="1d")) == [1]


@scene("upload", "copy")
def an_order_reaches_a_step_that_was_already_planned_by_an(cluster, how):
    orca, lynx = start(cluster, TWO)
    if how == "copy":
        lynx.mirror(WHOLE, "lynx", "20s")
    before_the_next_commit(lambda: lynx.mirror(WHOLE, "lynx", "1y"))
    (orca if how == "copy" else lynx).ingest(RUN.steps([0]), expires="20s")
    time.sleep(40)
    assert held(lynx) == fields(RUN, [0])


@scene()
def a_mirror_that_is_ordered_again_gives_every_step_the_new_expiry(cluster):
    """The old order's feed may run on until the next heartbeat."""

    async def choose_later(self, offers):
        offered.set()
        while not ordered.is_set():
            await asyncio.sleep(0.001)
        await real(self, offers)

    offered, ordered = threading.Event(), threading.Event()
    real, Drawer._learn = Drawer._learn, choose_later
    orca, lynx = start(cluster, TWO, settings={"heartbeat": 2})
    lynx.mirror(WHOLE, "lynx", "20s")
    catch_up(lynx)
    orca.ingest(RUN.steps([0]))
    offered.wait()
    lynx.mirror(WHOLE, "lynx", "1y")
    ordered.set()
    time.sleep(40)
    assert held(lynx) == fields(RUN, [0])


@scene()
def an_order_extends_a_run_though_anothers_calendar_lacks_its_dates(cluster):
    _, lynx = start(cluster, TWO)
    lynx.ingest(RUN.steps([0]), set=(keys := {"calendar": "360_day"}), expires="1d")
    lynx.ingest(Simulation("0002").steps([0]))
    lynx.mirror({"expver": "all", "date": "19900101/19900230"}, "lynx", "300d")
    assert days_left(lynx.ingest(RUN.steps([0]), set=keys, expires="1h")) == [300]


@scene("extend", "replay", "mirror", "extend and a restart")
def a_correction_outlasts_what_overlapped_it_however_long_the_cut(cluster, how):
    def lengthen_and_cut():
        if how == "replay":
            orca.ingest(RUN.steps([0]), expires="300d")
        elif how == "mirror":
            orca.mirror(WHOLE | {"site": "kestrel"}, "orca", "300d")
        else:
            orca.extend(WHOLE, "300d", site="orca")
        trouble(cluster, "orca", "cut")

    _, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0]), expires="60s")
    before_the_next_commit(lengthen_and_cut)
    retrying = cluster.connect("lynx", timeouts=cubelake.Timeouts(retry=15))
    with pytest.raises(Unavailable) as refused:
        retrying.ingest(RIVAL.steps([0]), replace=True)
    saved = RUN if how == "replay" else RIVAL  # An upload makes the correction begin again.
    assert ("the correction is saved" in str(refused.value)) == (saved is RIVAL)
    if how.endswith("restart"):
        cluster.kill(*cluster.names("lynx"))
        cluster.start(*cluster.names("lynx"))
    time.sleep(120)
    for site in "kestrel", "lynx":
        cluster.links.heal("orca", site)
    time.sleep(60)
    assert set(lynx.download(RUN.request([0])).messages()) == fields(saved, [0])
    holder = lynx if saved is RIVAL else orca
    assert days_left(holder.ingest(saved.steps([0]), expires="1h")) == [300]


@scene()
def an_unconfirmed_correction_is_not_released_and_expires_once_it_is_confirmed(cluster):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0]), expires="30s")
    before_the_next_commit(lambda: trouble(cluster, "orca", "cut"))
    with pytest.raises(Unavailable, match="the correction is saved"):
        lynx.ingest(RIVAL.steps([0]), replace=True)
    kestrel.copy(WHOLE | {"site": "lynx"}, "kestrel", expires="30s")
    with pytest.raises(Unavailable, match="a correction among those fields"):
        lynx.release(WHOLE, "lynx")
    time.sleep(60)
    assert held(lynx) == fields(RIVAL, [0])
    cluster.links.heal("orca", "lynx")
    eventually(lambda: not held(lynx), 45)


def correct_while_orca_is_out(cluster, expires, meanwhile=lambda kestrel: None):
    """Returns kestrel, a minute after orca was put back."""
    kestrel, orca, _ = start(cluster)
    orca.ingest(RUN.steps([0]), expires=expires)
    orca.copy(WHOLE, "kestrel", expires="30s")
    whole, without = cluster.config, cluster.config
    del without.sites["orca"]
    cluster.stop(*cluster.names("orca"))
    deploy(cluster, without)
    kestrel.ingest(RIVAL.steps([0]), replace=True, expires="10s")
    meanwhile(kestrel)
    time.sleep(70)
    deploy(cluster, whole)
    time.sleep(60)
    return kestrel


@scene("300d", "100s")
def a_correction_takes_the_expiry_of_a_site_that_is_put_back(cluster, how):
    kestrel = correct_while_orca_is_out(cluster, how)
    assert held(kestrel, "kestrel") == (fields(RIVAL, [0]) if how == "300d" else set())
    if how == "300d":
        assert days_left(kestrel.ingest(RIVAL.steps([0]), expires="1h")) == [300]


@scene()
def a_correction_that_is_moved_still_waits_for_a_removed_site(cluster):
    def move(kestrel):
        kestrel.copy(WHOLE, "lynx", expires="30s")
        kestrel.release(WHOLE, "kestrel")

    kestrel = correct_while_orca_is_out(cluster, "1d", move)
    assert set(kestrel.download(RUN.request([0], site="lynx")).messages()) == fields(RIVAL, [0])


@scene()
def an_unconfirmed_correction_keeps_the_rest_of_its_step(cluster):
    kestrel, orca, _ = start(cluster)
    orca.ingest(RUN.steps([0, 1]), expires="60s")
    orca.copy(WHOLE, "kestrel", expires="60s")
    without = cluster.config
    del without.sites["orca"]
    cluster.stop(*cluster.names("orca"))
    deploy(cluster, without)
    kestrel.ingest(RIVAL.field(0), replace=True, expires="10s")
    time.sleep(150)
    assert held(kestrel, "kestrel") == {RIVAL.field(0), RUN.field(0, "msl")}


@scene("orca", "lynx", "withdrawn")
def a_correction_stays_under_the_name_of_its_run(cluster, how):
    orca, lynx = start(cluster, TWO)
    for days in [1], [0]:
        orca.ingest(RUN.steps(days), stream="spin-up", expires="20s")
    if how == "withdrawn":
        orca.withdraw(RUN.request([0], ["2t"]), "a slip")
    writer = lynx if how == "lynx" else orca
    assert writer.ingest(RIVAL.field(0), replace=True, expires="20s").steps[0].stream == "spin-up"
    orca.extend("spin-up", "1y")
    time.sleep(40)
    expected = fields(RUN, [1]) | {RIVAL.field(0), RUN.field(0, "msl")}
    assert set(orca.download(RUN.request([0, 1])).messages()) == expected


@scene("moved", "moved and closed", "mirrored", "freed and mirrored")
def a_reinstated_field_lasts_as_long_as_a_step_that_was(cluster, how):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0]), expires="30s")
    if how.startswith("moved"):
        orca.withdraw(RUN.request([0], ["msl"]), "in doubt")
        lynx.copy(WHOLE, "lynx", expires="300d")
        orca.release(WHOLE, "orca")
    else:
        orca.withdraw(WHOLE, "in doubt", free=how.startswith("freed"))
        orca.mirror(WHOLE, "orca", "300d")
    if how.endswith("closed"):
        orca.maintenance("orca")
    assert lynx.reinstate(WHOLE).steps == 1
    if how.endswith("closed"):
        orca.maintenance("orca", end=True)
    time.sleep(50)
    assert set(lynx.download(RUN.request([0])).messages()) == fields(RUN, [0])
    assert days_left(orca.ingest(RUN.field(0, "msl"), expires="1h")) == [300]


@scene()
def a_field_that_is_reinstated_during_a_copy_lasts_as_long_as_its_step(cluster):
    orca, lynx = start(cluster, TWO)
    orca.ingest(RUN.steps([0]), expires="30s")
    orca.withdraw(RUN.request([0], ["msl"]), "in doubt")
    before_the_next_commit(lambda: orca.reinstate(WHOLE))
    assert lynx.copy(WHOLE, "lynx", expires="300d").fields == 2
    time.sleep(50)
    assert set(lynx.download(RUN.request([0])).messages()) == fields(RUN, [0])


@scene("moved", "saved elsewhere")
def freeing_spares_another_withdrawn_field_if_the_rest_was(cluster, how):
    orca, lynx = start(cluster, TWO, settings={"keep_aside": 3})
    orca.ingest(RUN.steps([0, 1], THREE if how == "moved" else THREE[:2]), expires="1y")
    orca.withdraw(WHOLE | {"param": "2t"}, "being checked")
    if how == "moved":
        lynx.copy(WHOLE, "lynx")
        orca.release(WHOLE, "orca")
    else:
        lynx.ingest(RUN.steps([0, 1], ["10u"]))
    orca.withdraw(RUN.request([1], ["10u"]), "a slip")
    orca.withdraw(WHOLE | {"param": "msl"}, "not wanted", free=True)
    time.sleep(10)
    orca.reinstate(WHOLE | {"param": "2t"})
    assert held(orca, "orca") == {RUN.field(0)}  # The second day had nothing readable left.


@scene("before the order", "after the order", "behind a cut")
def a_mirror_by_name_keeps_its_fields_under_another_name_once(cluster, how):
    orca, lynx = start(cluster, TWO)
    if how != "before the order":
        lynx.mirror("spin-up", "lynx", "100s")
    lynx.ingest(RUN.steps([0, 1]), expires="15s")
    if how == "behind a cut":
        before_the_next_commit(lambda: cluster.links.cut(*TWO))
    orca.ingest(RUN.steps([0]), stream="spin-up")
    if how == "before the order":
        lynx.mirror("spin-up", "lynx", "100s")
    time.sleep(30)
    cluster.links.heal(*TWO)
    time.sleep(50)
    assert held(lynx) == fields(RUN, [0])
    for wait in 70, 10:
        cluster.kill(*cluster.names("lynx"))
        cluster.start(*cluster.names("lynx"))
        time.sleep(wait)
        assert not held(lynx)


@scene("copy", "mirror", "upload")
def a_copied_correction_waits_for_a_removed_site(cluster, how):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0]), expires="1y")
    orca.copy(WHOLE, "kestrel", expires="60s")
    config = cluster.config
    removed = config.sites.pop("orca")
    cluster.stop(*cluster.names("orca"))
    deploy(cluster, config)
    kestrel.ingest(RIVAL.steps([0]), replace=True, expires="10s")
    if how == "upload":
        lynx.ingest(RIVAL.steps([0]), expires="60s")
    else:
        getattr(kestrel, how)(WHOLE, "lynx", expires="60s")
    eventually(lambda: held(lynx) == fields(RIVAL, [0]), timeout=10)
    cluster.stop(*cluster.names("kestrel"))
    del config.sites["kestrel"]
    deploy(cluster, config)
    config.sites["orca"] = removed
    deploy(cluster, config)
    time.sleep(120)
    assert held(lynx) == fields(RIVAL, [0])


also_with_late_reloads(SCENES, "a_copied_correction_waits", "a_correction_that_is_moved")
