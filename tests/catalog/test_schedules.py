"""The catalog records each variable's schedule as its steps are committed, and by migration."""

from random import Random

import numpy as np
import pandas as pd
import pytest

from cubelake.catalog import records
from cubelake.catalog.applying import apply
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.steps import appends_for
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.query import Schedule, judge, parse_request
from cubelake.query.parse.schedules import declarations_for, read_schedule
from tests.query.lake import every, forecast, variable
from tests.simulations.test_long_histories import lines_run

RUNS = "date time step"
THINNED = every("2000-01-01", 124, hours=6) + every("2000-02-01", 90)
REFINED = every("2000-01-01", 31) + every("2000-02-01", 40, hours=6)


def site(format=5):
    state = State()
    apply(state, records.Upgrade(format))
    return state


def write(state, times_by_variable, stream="run"):
    """One commit for each step."""
    apply(state, records.Define([held for held, _ in times_by_variable], []))
    volume = apply(state, records.Open(["a"], "gateway", 1))
    for moment in sorted({moment for _, times in times_by_variable for moment in times}):
        fields = []
        for held, times in times_by_variable:
            if moment in times:
                number = state.numbers[held.identity]
                address = volume, number, times.index(moment)
                fields.append(UploadedField(number, stream, moment, address, 1, None))
        last = state.tables.streams[stream].last if stream in state.tables.streams else 0
        state.index += 1
        appends = appends_for({(stream, last + 1): fields}, 99.0)
        assert apply(state, records.Commit(appends, [], {volume: len(fields)}))


def lacking(state, raw, as_of=None):
    request = parse_request(raw)
    plan = Planner(View(state).narrowed(as_of=as_of), "here", request, 10**6).plan()
    return [(m.key["param"], m.count) for m in judge(request, [plan.site_result], {}).missing]


@pytest.mark.parametrize("stored_in", [1, 2])
def test_a_stored_lake_gets_the_schedules_that_its_steps_show(stored_in):
    state = site(stored_in)
    write(state, [(variable(param=1), THINNED), (variable(param=2, expver=2), REFINED)])
    write(state, [(variable(param=3), THINNED)], "declared")
    if stored_in == 2:
        text = "date=20000201/to/20001231, every=1d"
        declared = declarations_for(read_schedule(text), variable(), 0)
        apply(state, records.Declare([2], declared.pack()))
    apply(state, records.Upgrade(5))
    for kept in state, State(0, state.index, state.pack()):
        assert lacking(kept, "param=1, date=20000301/to/20000331, time=all") == [("1", 93)]
        assert lacking(kept, "param=2, date=all, time=all") == []
        assert (lacking(kept, "param=3, date=all, time=all") == []) == (stored_in == 2)


@pytest.mark.parametrize("stored_in", [1, 4])
def test_a_calendar_that_was_only_a_label_keeps_its_gregorian_dates(stored_in):
    state = site(stored_in)
    write(state, [(variable(calendar="noleap"), every("2000-02-27", 4))])
    apply(state, records.Upgrade(5))
    for kept in state, State(0, state.index, state.pack()):
        assert lacking(kept, "calendar_label=noleap, date=20000227/to/20000302") == [("167", 1)]


@pytest.mark.parametrize("stored_in", [2, 3, 5])
def test_steps_thin_out_only_with_those_of_the_other_parameters(stored_in):
    state, hours = site(stored_in), {1: [0, 6, 12, 18, 24, 36, 48], 2: range(0, 49, 6)}
    hours[3] = range(0, 49, 12)
    write(state, [(variable(RUNS, param=p), forecast("2000-01-01", h)) for p, h in hours.items()])
    apply(state, records.Upgrade(5))
    for steps in "0/to/48", "all":
        assert lacking(state, f"param=all, step={steps}") == [("1", 2)]


@pytest.mark.parametrize("seed", range(20))
def test_a_run_that_became_denser_in_format_4_lacks_only_what_it_lost(seed):
    dice, times = Random(seed), every(f"2000-01-01T0{seed % 2 * 6}", 1)
    for hours in sorted(dice.sample([1, 3, 6, 12, 24, 48, 96], 3), reverse=True):
        times += [(times[-1][0] + n * hours * 3600, 0) for n in range(1, dice.choice([14, 31]))]
    for lost in [], [times[dice.choice([7, -4])]]:
        state = site(4)
        write(state, [(variable(), [moment for moment in times if moment not in lost])])
        snapshot, state.index = state.index, state.index + 1
        apply(state, records.Upgrade(5))
        for as_of in None, snapshot:
            assert lacking(state, "date=all, time=all", as_of) == [("167", 1)] * len(lost)


def test_forecasts_that_became_denser_in_format_4_stay_whole():
    state, hours = site(4), [range(0, 25, 6)] * 5 + [range(0, 25, 3)] * 3
    times = [m for day, own in enumerate(hours, 1) for m in forecast(f"2000-01-0{day}", own)]
    write(state, [(variable(RUNS), times)])
    apply(state, records.Upgrade(5))
    assert lacking(state, "date=all, step=all") == []


def test_a_snapshot_keeps_its_schedule_through_thousands_of_declarations():
    state = site()
    write(state, [(variable(), every("2000-01-01", 3))])
    parts, snapshot = [read_schedule(text) for text in ("12h", "1d")], state.index + 1
    for issued in range(1, 4200):
        state.index += 1
        declared = declarations_for(parts[issued > 1], variable(), issued)
        apply(state, records.Declare([0], declared.pack()))
    assert lacking(state, "date=all, time=all", snapshot) == [("167", 2)]
    for as_of in None, snapshot - 1, snapshot + 1:
        assert lacking(state, "date=all, time=all", as_of) == []


def test_a_snapshot_is_held_to_the_schedule_that_its_steps_had():
    state, raw = site(), "param=167, date=all, time=all"
    write(state, [(variable(), every("2000-01-01", 9, hours=12))])
    whole = state.index
    write(state, [(variable(), every("2000-01-06", 2, hours=12))])
    holed = state.index
    write(state, [(variable(), every("2000-01-01T06", 1))], "backfill")
    assert lacking(state, raw, whole) == []
    assert lacking(state, raw, holed) == [("167", 1)]
    assert sum(count for _, count in lacking(state, raw)) == 11


def test_a_snapshot_of_a_growing_run_costs_the_same_after_many_backfills():
    def cost(backfills):
        state, days = site(), every("2000-01-01", 403)
        write(state, [(variable(), days[400:402])])
        for number in range(backfills):
            write(state, [(variable(), [days[399 - number]])], f"backfill-{number}")
        snapshot, raw = state.index, "param=167, date=20010201/to/20010206"
        write(state, [(variable(), days[402:])])
        assert (lacking(state, raw), lacking(state, raw, snapshot)) == ([], [("167", 1)])
        return lines_run(lambda: lacking(state, raw, snapshot))

    assert cost(400) < 1.1 * cost(20)


def test_a_variable_that_spans_its_run_costs_little_for_each_of_the_others():
    def cost(variables):
        state = site()
        write(state, [(variable(param=n), REFINED[:3]) for n in range(variables)])
        return lines_run(lambda: lacking(state, "param=1, date=all"))

    assert cost(1002) - cost(2) < 5 * 1000


def test_a_variable_s_ends_are_found_wherever_they_lie_in_its_streams():
    state, days = site(), every("2000-01-01", 300)
    write(state, [(variable(param=1), days), (variable(param=2), days[20:22] + days[23:25])])
    write(state, [(variable(param=2), days[17:18])], "backfill")
    assert lacking(state, "param=2, date=20000118/to/20000125, time=all") == [("2", 3)]
    assert lacking(state, "param=2, date=all") == [("2", 300 - 5)]
    assert lacking(state, "param=all, date=20000119") == [("2", 1)]
    assert lacking(state, "param=all, date=20000126") == [("2", 1)]


@pytest.mark.parametrize(("format", "kept"), [(3, 64), (4, 81), (5, 81)])
def test_declarations_are_kept_until_their_days_have_expired(format, kept):
    state, days = site(format), pd.date_range("2000-01-01", periods=82)
    write(state, [(variable(), every("2000-01-01", 82))])

    def declare(text):
        own = declarations_for(read_schedule(text), variable(), 0)
        apply(state, records.Declare([0], own.pack()))
        return len(Schedule.unpack(View(state).cadence(0)).declared.in_order)

    declare("6h")
    assert [declare(f"date={day:%Y%m%d}, every=1d") for day in days[:80]][-1] == kept
    state.tables.streams["run"].lengthen(np.arange(79, 83), 200.0)
    apply(state, records.Expire(100.0))
    assert declare(f"date={days[80]:%Y%m%d}, every=1d") == (4 if format >= 4 else 64)
