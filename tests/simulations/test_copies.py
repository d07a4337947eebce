"""A copy races with an order or an attempt, in every order of their steps, on real catalogs."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from cubelake.catalog import records
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.committing.originals import (
    Original,
    lack_hidings,
    note_copies,
    still_stand,
)
from cubelake.gateway.ingest.committing.steps import appends_for, number_steps
from cubelake.gateway.ingest.fields import Terms, UploadedField, by_run
from cubelake.gateway.replication import source
from cubelake.gateway.replication.calls import ListSteps
from cubelake.gateway.replication.link import FIRST_WIDTH, WIDEST, Pace
from cubelake.gateway.replication.rounds import commits_of
from cubelake.gateway.runs.calls import Place, Run, StepQuery
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.gateway.runs.versions import table
from cubelake.gateway.runs.versions.calls import SelectHoldings
from cubelake.gateway.runs.versions.choosing import to_withdraw
from cubelake.gateway.runs.versions.holdings import selected
from cubelake.model.moments import DAY
from cubelake.runs.orders import Order
from cubelake.runs.record import RunRecord
from tests.simulations.paper import NAME, RUN, Site

KEY = 0, (DAY, 0)


def place_at(site):
    saved = site.holds(1)
    return saved and Place(saved.stream.name, saved.sequence, 0)


def version_at(site):
    saved = site.holds(1)
    return saved and saved.stream.version(0, saved.sequence)


def copying(orca, lynx, expires):
    """Yields wherever a real copy waits. The original may expire as soon as it has been read."""
    original = Original("orca", version_at(orca), [orca.record])
    if expires:
        orca.apply(records.Expire(2e9))
    yield
    lynx.hear(orca)
    yield
    volume = lynx.apply(records.Open(["n"], "g", 0))
    one = UploadedField(0, NAME, KEY[1], (volume, 0, 0), 1, b"digest")
    runs, others = by_run(lynx.view, [one]), Elsewhere()
    others.seen = {(run, "orca"): orca.record.seen for run in runs}
    if now := version_at(orca):
        others.digests, others.versions = {KEY: {"orca": b"digest"}}, {(KEY, "orca"): now}
    yield
    try:
        stands = still_stand(lynx.view, runs, {one: original}, others)
    except Unavailable:
        return
    seen = [(RUN, lynx.view.record_changed(RUN))]
    yield
    if stands:
        appends = appends_for(steps := number_steps(lynx.view, [one], Terms(), ()), 1e9)
        note_copies(appends, steps, {KEY: original.version})
        lynx.apply(records.Commit(appends, [], {volume: 1}, at=5, records_seen=seen))


def withdrawing(orca, lynx, kestrel):
    call = SelectHoldings(StepQuery(NAME), None)
    held = [one for site in (lynx, orca) for one in selected(site.view, site.name, call).holdings]
    yield
    chosen = to_withdraw(table.rows_of(held, held), [], free=False)
    named = table.fields_by_record(one for _, own in chosen for one in own)[RUN]
    facts = RunRecord(RUN, orders={"kestrel": (Order("withdrawn", tuple(named), "wrong", rank=1),)})
    kestrel.apply(records.AddFacts(facts, "kestrel", 3.0))
    yield


def correcting(orca, lynx, kestrel):
    orca.save(1, 3, replace=True)
    kestrel.hear(orca)
    yield


def restarting(orca, lynx, kestrel):
    kestrel.save(1, 3, attempt=2, restart=True)
    yield


def taking_over(orca, lynx, kestrel):
    orca.save(1, 3, attempt=2)
    kestrel.hear(orca)
    yield


def hearing(rival, sites, kestrel):
    yield from rival
    for site in sites:
        site.hear(kestrel)
        yield


def test_an_upload_asks_again_if_the_bytes_that_it_repeats_have_just_been_withdrawn():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1)
    others = Elsewhere(seen={(Run(NAME, None), "orca"): orca.record.seen})
    assert not lack_hidings(lynx.view, others)
    orca.withdraw([1], 2)
    lynx.hear(orca)
    assert lack_hidings(lynx.view, others)


def test_an_original_that_only_expires_is_copied():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1, attempt=1)
    for day, _ in enumerate(copying(orca, lynx, expires=True), 2):
        orca.save(day, day, attempt=1)
    assert lynx.holds(1)


@pytest.mark.parametrize(
    ("rival", "expires"),
    [
        (correcting, False),
        (taking_over, False),
        *itertools.product([withdrawing, restarting], [False, True]),
    ],
)
@pytest.mark.parametrize("turn", [1, -1])
def test_no_order_of_events_leaves_a_hidden_field_at_the_target(rival, expires, turn):
    outcomes = Counter()
    for own_turns in itertools.combinations(range(9), 5):
        sites = orca, lynx, kestrel = Site("orca"), Site("lynx"), Site("kestrel")
        orca.save(1, 1, attempt=1)
        kestrel.hear(orca)
        old, copy = place_at(orca), copying(orca, lynx, expires)
        next(copy)
        other = hearing(rival(*sites), sites[:2][::turn], kestrel)
        for at in range(9):
            next(copy if at in own_turns else other, None)
        assert place_at(orca) != old and not lynx.holds(1), own_turns
        outcomes[bool(lynx.view.stream(NAME))] += 1
    assert outcomes[True] and outcomes[False]  # Some copies were hidden, and some never saved.


def test_a_copy_narrows_while_calls_queue_but_not_for_a_lost_packet():
    pace = Pace()
    for seconds in 0.06, 0.3, 0.06:
        pace.note_round_trip(seconds, is_used_up=False)
    assert pace.width == FIRST_WIDTH
    for seconds, width in (0.065, WIDEST), (0.09, 1), (0.06, WIDEST):
        for _ in range(30):
            pace.note_round_trip(seconds, is_used_up=True)
        assert pace.width == width


def test_offers_end_with_whole_steps_and_sealed_layers_are_copied_a_variable_at_a_time(monkeypatch):
    monkeypatch.setattr(source, "FIELDS_AN_OFFER", 139)
    orca = Site("orca")
    for day in range(80):
        orca.save(day, day + 1)
    first = source.list_steps(orca.view, ListSteps(StepQuery(NAME), None)).offer
    rest = source.list_steps(orca.view, ListSteps(StepQuery(NAME), (NAME, first.until))).offer
    assert (first.until, first.left, rest.until, rest.left) == ((69 * DAY, 0), 160, None, 20)

    large = replace(first, field_bytes=100 << 20)
    assert [len(own) for own in commits_of({"orca": large})] == [2] * 70
    commits = commits_of({"orca": replace(large, is_sealed=True)})
    assert [len(own) for own in commits] == [64, 64, 12]
    assert [one.place.variable for one in commits[0]] == [0] * 32 + [1] * 32
