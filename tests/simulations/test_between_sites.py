"""A gateway's calls to other sites, answered by real catalogs with no servers."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from cubelake.catalog.records import NoteRivals, Open
from cubelake.config import Settings
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.coordinator import agreement, rivals, site_streams
from cubelake.gateway.coordinator.admission import Admission
from cubelake.gateway.coordinator.histories import Lag
from cubelake.gateway.coordinator.judging import Judge
from cubelake.gateway.coordinator.shared import Shared
from cubelake.gateway.coordinator.site_stream import SiteOrder
from cubelake.gateway.ingest.committing.commit import Committer, Order
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.committing.parts import Parts
from cubelake.gateway.ingest.committing.replacing import Replacer
from cubelake.gateway.ingest.fields import Sorting, Terms, UploadedField
from cubelake.gateway.reading.calls import ResultHistory, RunHistory
from cubelake.gateway.runs.calls import (
    Compared,
    Place,
    Run,
    Span,
)
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.gateway.runs.occupants import occupants_of
from cubelake.gateway.runs.reconciling import Reconciler
from cubelake.gateway.runs.spreading import Spreader
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.follower import Follower
from cubelake.gateway.subscriptions.logs import Logs
from cubelake.gateway.subscriptions.poller import Lookout
from cubelake.gateway.subscriptions.position import Position
from cubelake.model.moments import DAY, Moments
from cubelake.query import parse_request
from cubelake.runs.attempts import member_of
from tests.gateway.holders import Holder
from tests.simulations.paper import NAME, RUN, VARIABLES, Site, date
from tests.simulations.paper_lake import Lake


class Catalog:
    pinned = contextlib.nullcontext

    fresh_index = 0

    def __init__(self, site):
        self._site, self.view = site, site.view

    async def current(self):
        return self.view

    sync = current

    async def propose(self, record):
        return self._site.apply(record)


class Reader:
    def __init__(self, site):
        self._site = site

    async def digests(self, addresses, verify=False):
        return [f"{self._site.name} {address}".encode() for address in addresses]


class Routes:
    """Nothing spreads the records in the background."""

    def __init__(self, sites):
        self.sites, self._handlers = [site.name for site in sites], {}
        for site in sites:
            logs = Logs(site.name, catalog := Catalog(site), Settings())
            spreader = Spreader(catalog, SimpleNamespace(site=site.name), None, None)
            self._handlers[site.name] = logs.handlers | spreader.handlers

    def check_site(self, name):
        return name

    async def ask(self, site, call, expected=0.0):
        return await self._handlers[site][type(call)](call, memoryview(b""))


def follow(sites, most):
    """Returns all events, from one call after another that does not wait."""
    position, events, reader = Position(), [], SimpleNamespace(subject="ana", sees=None)
    while True:
        lookout = Lookout(
            Catalog(sites[0]), Routes(sites), Settings(), None, Followed(NAME), reader, None
        )
        batch = asyncio.run(Follower(lookout).poll(position, None, 0.0, most))
        if not batch.events:
            return [(one.kind, one.key["date"], one.site) for one in events]
        position, events = Position.parse(batch.position), events + batch.events


def test_a_subscriber_has_two_sites_settle_a_step_that_both_saved_at_once():
    sites = orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    orca.save(0, 1, attempt=2)
    lynx.hear(orca)
    orca.save(1, 2, attempt=2, sees_others=True)
    lynx.save(1, 2, attempt=1)
    orca.hear(lynx)
    assert follow(sites, 1000) == [("step", date(0), "orca"), ("step", date(1), "orca")]
    assert not lynx.holds(1)


def test_a_withdrawal_comes_before_its_replacement_however_far_on_it_is_in_its_log():
    sites = orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    orca.save(0, 1, attempt=3)
    lynx.hear(orca)
    for day in range(1, 30):
        orca.save(day, 1 + day, attempt=1)
    lynx.save(1, 2.5, attempt=2)
    events = [(kind, site) for kind, day, site in follow(sites, 1) if day == date(1)]
    assert events == [("step", "orca"), ("withdrawn", "orca"), ("step", "lynx")]


def test_a_part_that_is_sent_again_forms_no_step_alone_if_its_step_goes_meanwhile():
    (orca := Site("orca")).save(1, 1)
    volume, catalog = orca.apply(Open(["n"], "g", 0)), Catalog(orca)

    async def look_elsewhere(*_):
        orca.withdraw([1], 2)
        return Elsewhere()

    nodes, reader = SimpleNamespace(site="orca", now=lambda: 3.0), SimpleNamespace()
    reader.digests = lambda addresses, **_: asyncio.sleep(0, [b"same"] * len(addresses))
    comparer = SimpleNamespace(look_elsewhere=look_elsewhere, others=[])
    comparer.preview = lambda *_: asyncio.sleep(0, {})
    field = UploadedField(0, NAME, (DAY, 0), (volume, 0, 0), 1, b"same")
    order = Order([field], Terms(running=True, part=0, of=2, attempt=0), Owners(), 1e9)
    committer = Committer(catalog, nodes, reader, comparer, None, None, None)
    receipt = asyncio.run(Parts(catalog, nodes, reader, committer, None, None, order).commit())
    assert [step.status for step in receipt.steps] == ["pending"] and not orca.holds(1)


def test_a_replay_promises_no_expiry_for_a_field_that_is_released_just_before_its_commit():
    lake = Lake(orca := Site("orca"), lynx := Site("lynx"))
    orca.save(1, 1, members=[0])
    lake.copy(orca, lynx, 1)

    async def propose(record):
        await lake.release([1], "orca")
        return orca.apply(record)

    catalog, nodes = Catalog(orca), SimpleNamespace(site="orca", now=lambda: 3.0)
    catalog.propose, reader = propose, SimpleNamespace()
    reader.digests = lambda addresses, **_: asyncio.sleep(0, [b"same"] * len(addresses))
    comparer = SimpleNamespace(look_elsewhere=lambda *_: asyncio.sleep(0, Elsewhere()), others=[])
    order = Order([UploadedField(0, NAME, (DAY, 0), None, 1, b"same")], Terms(), Owners(), 2e9)
    with pytest.raises(Unavailable, match="send it again"):
        asyncio.run(Committer(catalog, nodes, reader, comparer, None, None, None).commit(order))


def test_answers_wait_for_a_claim_only_if_its_attempt_is_new():
    sites = orca, lynx = Site("orca"), Site("lynx")
    days = iter(range(1, 10))

    def is_urgent(site, member):
        site.hear(orca if site is lynx else lynx)
        before, day = site.record.urgent, next(days)
        site.save(day, day, members=[member], attempt=1 + sites.index(site), sees_others=True)
        return site.record.urgent != before

    assert is_urgent(orca, 0) and is_urgent(lynx, 1)  # Both attempts are new.
    assert not is_urgent(orca, 0) and not is_urgent(lynx, 1)


@pytest.mark.parametrize("theirs", [0, 1])
def test_answers_wait_for_a_claim_only_if_another_site_has_that_members_steps(theirs):
    (orca := Site("orca")).save(1, 1, members=[0], attempt=1)
    run, field = Run(NAME, None), UploadedField(0, NAME, (2 * DAY, 0), None, 1, None)
    (lynx := Site("lynx")).save(2, 1, members=[theirs])
    span, members = Span(run, field.moment, field.moment), {member_of(VARIABLES[0])}
    others = Elsewhere(occupants={run: occupants_of(lynx.view, span, members, [field.key])})
    replacer = Replacer(orca.view, Terms(attempt=1), Sorting(), others, {}, "orca", 2)
    assert [one.urgent for one in replacer.decide({run: [field]}).facts] == [theirs == 0]


def shared_with(routes):
    return Shared(
        routes, None, Judge(None, None), Admission(), SimpleNamespace(guess=lambda *_: {})
    )


def test_a_site_that_dies_before_it_has_passed_on_its_news_is_the_one_left_out(monkeypatch):
    dead = set()

    async def open_stream(routes, site, *_, **__):
        if site in dead:
            raise Unavailable("it is dead")
        history = ResultHistory(runs=[RunHistory(RUN, {}, b"")])
        opened = SimpleNamespace(history=history, account_mark="")
        return SimpleNamespace(opened=opened, withdraw=lambda: None)

    async def relay(ask, runs, source, target):
        dead.add(source)
        raise Unavailable("it is dead")

    def lagging(opened):
        return {"lynx": [Lag(RUN, "orca")]} if len(opened) == 2 else {}

    monkeypatch.setattr(site_streams.SiteStream, "open", open_stream)
    monkeypatch.setattr(agreement, "relay", relay)
    monkeypatch.setattr(agreement, "lagging", lagging)
    routes = Routes([Site("orca"), Site("lynx")])
    request, routes.here = parse_request({"expver": NAME}), "orca"
    order = SiteOrder(request, "keys", "ana", partial=True)
    sites = site_streams.SiteStreams(shared_with(routes), order)
    asyncio.run(sites.open())
    asyncio.run(sites.catch_up(at_first=True))
    assert list(sites.in_order()) == ["lynx"]


@pytest.mark.parametrize(("is_cut", "error"), [(False, Conflict), (True, Unavailable)])
def test_two_attempts_are_rivals_only_once_their_sites_surely_share_one_record(
    monkeypatch, is_cut, error
):
    async def relay(*_):
        if is_cut:
            raise Unavailable("it is silent")

    monkeypatch.setattr(rivals, "relay", relay)
    monkeypatch.setattr(rivals, "note_rivals", lambda *_: asyncio.sleep(0))
    routes = Routes([Site("orca"), Site("lynx")])
    routes.here, routes.ask = "orca", lambda site, *_, **__: asyncio.sleep(0, [site.encode()])
    order = SiteOrder(parse_request({"expver": NAME}), "messages", "ana", partial=True)
    asked = site_streams.SiteStreams(shared := shared_with(routes), order)
    history = ResultHistory(runs=[RunHistory(RUN, {"orca": 1.0}, b"")])
    asked._streams = {
        site: SimpleNamespace(opened=SimpleNamespace(history=own), reread=None)
        for site, own in (("orca", history), ("lynx", ResultHistory()))
    }
    compare = rivals.Rivals(shared, asked, is_fixed=False).compare
    with pytest.raises(error):
        asyncio.run(compare(("orca", "lynx"), VARIABLES[0], Moments.of([(DAY, 0)])))


def follower_of(routes):
    reader = SimpleNamespace(subject="ana", sees=None)
    return Follower(Lookout(None, routes, Settings(), None, Followed(NAME), reader, None))


def test_a_site_that_is_added_during_a_call_is_asked_before_a_later_step_is_told():
    orca, lynx = Site("orca"), Site("lynx")
    (routes := Routes([orca, lynx])).sites = ["orca"]
    follower, routes.sites = follower_of(routes), ["orca", "lynx"]
    lynx.save(1, 1)
    orca.save(2, 2)
    events = asyncio.run(follower.poll(Position(), None, 0.0)).events
    assert [event.key["date"] for event in events] == [date(1), date(2)]


def after_sequence(sites, sequence):
    events = asyncio.run(follower_of(Routes(sites)).poll(sequence, None, 0.0)).events
    return [event.key["date"] for event in events]


@pytest.mark.parametrize("cut", [True, False], ids=["behind a cut", "long ago"])
def test_a_sequence_is_refused_if_a_gap_may_have_been_filled_after_it_was_heard(cut):
    sites = orca, lynx = Site("orca"), Site("lynx")
    for day in 1, 3, 4:
        orca.save(day, day)
    lynx.save(0, 0.5)
    lynx.save(2, 5, behind=not cut)
    for day in () if cut else range(10, 50):
        lynx.save(day, day)
    with pytest.raises(BadRequest, match="resume with the `position`"):
        after_sequence(sites, 4)
    assert after_sequence(sites, 1)[0] == date(1)


@pytest.mark.parametrize("copied", [False, True], ids=["moved", "also copied"])
def test_every_sequence_of_a_long_run_that_moved_resumes(copied):
    sites = orca, lynx = Holder("orca"), Holder("lynx")
    for day in range(1, 41):
        orca.save(day, day)
    for day in range(1 if copied else 41, 81):
        if day < 41:
            lynx.copy_from(orca, day, 100 + day)
        else:
            lynx.save(day, 100 + day)
    for heard in 1, 5, 39, 40, 41, 45, 79, 80:
        assert after_sequence(sites, heard) == [date(day) for day in range(heard + 1, 81)]


def test_a_sequence_gives_the_gap_that_a_second_site_filled_or_is_refused():
    sites = orca, lynx = Site("orca"), Site("lynx")
    for day in 1, *range(3, 41):
        orca.save(day, day)
    lynx.save(2, 50, behind=True)
    events = asyncio.run(follower_of(Routes(sites)).poll(39, None, 0.0)).events
    assert [(event.kind, event.key["date"]) for event in events] == [("backfill", date(2))]
    for day in range(51, 99):  # Orca no longer knows which of its steps came before.
        orca.save(day, day)
    with pytest.raises(BadRequest, match="resume with the `position`"):
        asyncio.run(follower_of(Routes(sites)).poll(39, None, 0.0))


@pytest.mark.parametrize(
    ("ours", "theirs", "stays"), [(b"a", None, True), (None, b"b", True), (b"a", b"a", False)]
)
def test_a_rivalry_stays_while_either_field_is_lost(ours, theirs, stays):
    (orca := Site("orca")).save(1, 1, members=[0])
    orca.apply(NoteRivals(NAME, "lynx", Moments.of([(DAY, 0)]).pack()))

    async def compare(*_):
        if theirs:
            return Compared({0: theirs}, [(DAY, 0)])
        return Compared({}, [(DAY, 0)], places={0: Place(NAME, 1, 0)})

    catalog, gateways = Catalog(orca), SimpleNamespace(leads=lambda: True)
    catalog.ready, comparer = True, SimpleNamespace(others=["lynx"], compare=compare)
    comparer.are_same = comparer.agree_on = lambda *_: asyncio.sleep(0, {})
    reader = SimpleNamespace(digests=lambda addresses: asyncio.sleep(0, [ours] * len(addresses)))
    nothing_expired = SimpleNamespace(ask=lambda *_: asyncio.sleep(0, []))
    asyncio.run(Reconciler(catalog, gateways, nothing_expired, reader, comparer).recheck_rivals())
    assert bool(orca.view.rivals) == stays
