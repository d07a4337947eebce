"""Uploads of fields that a site in maintenance has. See scenes.py."""

import asyncio
import functools
import threading
import time

import pytest

from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.coordinator import site_streams
from cubelake.gateway.coordinator.rivals import Rivals
from cubelake.gateway.ingest.committing.commit import Committer
from cubelake.gateway.maintenance import absent_catalog, closing
from cubelake.gateway.runs.learning import Learner
from tests.lake import PARAMS, Simulation
from tests.simulation.maintenance_scenes import SELECTOR, day, everything, heard
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, RIVAL, RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
TWO_SITES = ["kestrel", "orca"]
OTHER = PARAMS[1]


def served(lake, number):
    return sorted(lake.download(RUN.request([number]), partial=True).messages())


@scene("plain", "replace")
def one_variable_of_its_step_is_compared(cluster, how):
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest(RUN.steps(DAYS))
    assert len(heard(orca, cursor="c")) == 4
    kestrel.maintenance("kestrel")
    assert not orca.ingest(RUN.field(0), replace=how == "replace").hidden
    with pytest.raises(Conflict, match="kestrel holds different bytes"):
        orca.ingest(RIVAL.field(1))
    assert heard(orca, cursor="c") == []
    kestrel.maintenance("kestrel", end=True)
    assert heard(orca, cursor="c") == []
    RUN.check(everything(orca), DAYS)


@scene("by its digests", "by its checksum")
def a_corrected_step_is_recognized(cluster, how):
    if how == "by its checksum":
        absent_catalog.MOST_DIGESTS = 1
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest([RIVAL.field(0), RUN.field(0, OTHER)])
    kestrel.ingest(RUN.steps([0]), replace=True)
    assert heard(orca, cursor="c")
    kestrel.maintenance("kestrel")
    orca.ingest(RUN.steps([0]))
    assert heard(orca, cursor="c") == []


@scene("whole step", "restart")
def a_field_that_cannot_be_compared_is_refused(cluster, how):
    absent_catalog.MOST_DIGESTS = 2
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest(RUN.steps(DAYS), attempt=1)
    kestrel.maintenance("kestrel")
    orca.ingest(RUN.field(3))
    for terms in {}, {"replace": True}, {"attempt": 2}:
        with pytest.raises(Unavailable, match=r"kestrel is in maintenance.*whole step") as refusal:
            orca.ingest(RUN.field(0), **terms)
    assert "restart" in str(refusal.value) and served(orca, 0) == []
    if how == "restart":
        orca.restart(day(0), 2)
    sent = [RUN.field(0)] + [RUN.field(0, OTHER)] * (how == "whole step")
    orca.ingest(sent, attempt=2)
    kestrel.maintenance("kestrel", end=True)
    assert served(kestrel, 0) == sorted(sent)


@scene("withdrawn", "corrected")
def a_field_that_an_attempt_repeated_stays_changed(cluster, how):
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest(RUN.steps(DAYS), attempt=1)
    kestrel.maintenance("kestrel")
    orca.ingest([RIVAL.field(1), RUN.field(1, OTHER)], attempt=2)
    if how == "withdrawn":
        orca.withdraw(day(1), "wrong")
    else:
        orca.ingest(RIVAL.field(1, OTHER), replace=True)
    due = [] if how == "withdrawn" else sorted([RIVAL.field(1), RIVAL.field(1, OTHER)])
    assert served(orca, 1) == due
    kestrel.maintenance("kestrel", end=True)
    time.sleep(10)
    assert served(orca, 1) == due


@scene()
def a_replay_ends_no_withdrawn_field(cluster):
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest(RUN.steps([0]), attempt=1)
    kestrel.withdraw(SELECTOR | {"param": OTHER}, "in doubt")
    kestrel.maintenance("kestrel")
    orca.ingest(RUN.field(0), attempt=2)
    kestrel.maintenance("kestrel", end=True)
    time.sleep(10)
    assert kestrel.reinstate(SELECTOR).steps == 1
    RUN.check(everything(orca), [0])


@scene()
def an_upload_as_the_site_closes_waits_for_its_account(cluster):
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest(RUN.steps(DAYS), attempt=1)
    advance, has_closed = closing.Closer._advance, []

    async def slowly(self, period, stage, *keepers):
        own = await advance(self, period, stage, *keepers)
        if stage == "closed":
            has_closed.append(True)
            await asyncio.sleep(0.5)
        return own

    closing.Closer._advance = slowly
    (operator := threading.Thread(target=kestrel.maintenance, args=["kestrel"])).start()
    while not has_closed:
        time.sleep(0.01)
    receipt = orca.ingest(RUN.steps([0]) + RIVAL.steps([1]), attempt=2)
    operator.join()
    assert not receipt.unasked and [(one.site, one.steps) for one in receipt.hidden] == [
        ("kestrel", 1)
    ]
    orca.withdraw(day(1), "wrong")
    kestrel.maintenance("kestrel", end=True)
    assert served(orca, 1) == []
    assert [number for _, number in heard(orca)].count(0) == 1


@scene()
def equal_bytes_from_behind_a_cut_are_told_once(cluster):
    kestrel, orca = start(cluster, TWO_SITES)
    cluster.links.cut(*TWO_SITES)
    for lake, number in (orca, 0), (kestrel, 0), (kestrel, 1), (orca, 1):
        lake.ingest(RUN.steps([number]))
    kestrel.maintenance("kestrel")
    cluster.links.heal(*TWO_SITES)
    time.sleep(10)
    assert kestrel.maintenance("kestrel")["told"] == ["orca"]
    assert heard(orca) == [("step", 0), ("step", 1)]


@scene()
def two_sites_with_each_others_higher_attempts_return(cluster):
    lakes = start(cluster, TWO_SITES)
    for number, lake in enumerate(lakes):
        lake.ingest(RUN.steps([number]), attempt=1)
    cluster.links.cut(*TWO_SITES)
    for number, lake in enumerate(reversed(lakes)):
        lake.ingest(RUN.steps([number]), attempt=2)
    for lake, site in zip(lakes, TWO_SITES, strict=True):
        lake.maintenance(site)
    cluster.links.heal(*TWO_SITES)
    time.sleep(10)
    for lake, site in zip(lakes, TWO_SITES, strict=True):
        lake.maintenance(site, end=True)
    time.sleep(10)
    RUN.check(everything(lakes[0]), [0, 1])


@scene("with digests", "without")
def a_withdrawal_reaches_the_field_that_a_restart_spared(cluster, how):
    if how == "without":
        absent_catalog.MOST_DIGESTS = 0
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest(RUN.steps([0]), attempt=1)
    cluster.links.cut(*TWO_SITES)
    orca.ingest(RUN.field(0), attempt=2)
    kestrel.maintenance("kestrel")
    cluster.links.heal(*TWO_SITES)
    time.sleep(10)
    kestrel.maintenance("kestrel")
    assert orca.restart(SELECTOR, 2).hidden[0].fields == (2 if how == "without" else 1)
    orca.withdraw(day(0), "wrong")
    kestrel.maintenance("kestrel", end=True)
    assert served(orca, 0) == []


@scene("withdrawn", "restarted")
def an_upload_that_the_site_hears_of_only_on_its_return_still_counts(cluster, how):
    kestrel, orca = start(cluster, TWO_SITES)
    kestrel.ingest(RUN.steps([0]), attempt=1)
    if how == "restarted":
        orca.copy(SELECTOR, "orca")
    save, stages, step = Committer._save, [], [RIVAL.field(0), RUN.field(0, OTHER)]

    async def once_it_has_closed(*arguments):
        stages.append("compared")
        while "closed" not in stages:
            await asyncio.sleep(0.01)
        return await save(*arguments)

    Committer._save = once_it_has_closed
    (job := threading.Thread(target=orca.ingest, args=[step], kwargs={"attempt": 2})).start()
    while not stages:
        time.sleep(0.01)
    kestrel.maintenance("kestrel")
    stages.append("closed")
    job.join()
    assert RIVAL.field(0) in served(orca, 0)
    if how == "restarted":
        orca.restart(SELECTOR, 3)
        orca.ingest(step, attempt=3)
        orca.withdraw(SELECTOR | {"param": "2t"}, "wrong")
        orca.restart(SELECTOR, 4)
        orca.ingest(Simulation(RUN.expver, nside=2, seed=2).steps([0]), attempt=4)
        assert heard(orca, cursor="c")
    else:
        orca.withdraw(SELECTOR, "wrong")
    due = served(orca, 0)
    kestrel.maintenance("kestrel", end=True)
    time.sleep(10)
    assert served(orca, 0) == due
    assert how == "withdrawn" or heard(orca, cursor="c") == []


@scene()
def a_snapshot_rests_on_no_order_that_only_an_account_had(cluster):
    """The account has the closed site's mark, at which that site had not heard of the order."""
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps([0]))
    orca.copy(SELECTOR, "orca")
    orca.ingest(RUN.steps([1]))
    kestrel.maintenance("kestrel")
    learn, relay, may_learn = Learner._learn_in_turns, site_streams.relay, []

    async def late_at_orca(self, news):
        while self._catalog.view.site == "orca" and not may_learn:
            await asyncio.sleep(0.05)
        await learn(self, news)

    def at_once(*arguments):
        may_learn.append(True)
        return relay(*arguments)

    Learner._learn_in_turns, site_streams.relay = late_at_orca, at_once
    threading.Thread(target=lambda: lynx.withdraw(RUN.request([1]), "wrong")).start()
    time.sleep(0.9)
    first = lynx.download(RUN.request([0, 1]), partial=True)
    may_learn.append(True)
    time.sleep(5)
    kestrel.maintenance("kestrel", end=True)
    time.sleep(10)
    again = lynx.download(RUN.request([0, 1]), partial=True, as_of=first.snapshot)
    assert set(again.messages()) == set(first.messages())


@scene()
def a_request_outlasts_the_account_that_it_must_read_again(cluster):
    """The account's later entries mean nothing to the site that has taken its place."""
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps([0]))
    orca.copy(SELECTOR, "orca")
    orca.ingest(RUN.steps([1, 2]))
    kestrel.maintenance("kestrel")
    for _ in range(30):
        orca.withdraw(RUN.request([2]), "wrong")
        orca.reinstate(RUN.request([2]))
    lacking, relay, has_returned, got = site_streams.lacking_orders, site_streams.relay, [], []

    def as_if_behind(histories, accounts):
        for name in accounts:
            histories[name].orders = {run: {} for run in histories[name].orders}
        return lacking(histories, accounts)

    async def once_it_has_returned(*arguments):
        while not has_returned:
            await asyncio.sleep(0.05)
        await relay(*arguments)

    site_streams.lacking_orders, site_streams.relay = as_if_behind, once_it_has_returned
    reading = threading.Thread(target=lambda: got.extend(served(lynx, 0)))
    reading.start()
    time.sleep(1)
    cluster.kill(*cluster.names("kestrel"))
    cluster.start(*cluster.names("kestrel"))
    kestrel.maintenance("kestrel", end=True)
    has_returned.append(True)
    reading.join()
    assert set(got) == {RUN.field(0), RUN.field(0, OTHER)}


@scene()
def a_request_outlasts_the_account_whose_fields_it_compares(cluster):
    kestrel, orca, lynx = start(cluster)
    for other in "orca", "lynx":
        cluster.links.cut("kestrel", other)
    kestrel.ingest(RUN.steps([0]))
    orca.ingest(RUN.steps([0, 1, 2]))
    for other in "orca", "lynx":
        cluster.links.heal("kestrel", other)
    time.sleep(10)
    kestrel.maintenance("kestrel")
    for _ in range(30):
        orca.withdraw(RUN.request([2]), "wrong")
        orca.reinstate(RUN.request([2]))
    digests, asked, has_returned, got = Rivals._digests, [], [], []

    async def once_it_has_returned(self, sites, calls):
        asked.append(sites)
        while not has_returned:
            await asyncio.sleep(0.05)
        return await digests(self, sites, calls)

    Rivals._digests = once_it_has_returned
    reading = threading.Thread(target=lambda: got.extend(served(lynx, 0)))
    reading.start()
    time.sleep(1)
    cluster.kill(*cluster.names("kestrel"))
    cluster.start(*cluster.names("kestrel"))
    kestrel.maintenance("kestrel", end=True)
    has_returned.append(True)
    reading.join()
    assert asked and set(got) == {RUN.field(0), RUN.field(0, OTHER)}
