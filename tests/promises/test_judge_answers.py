"""Constructed answers about a run that was saved at Orca, and restarted at Lynx."""

import numpy as np
import pytest

from checks.promises import record as r
from checks.promises.judge import History
from checks.promises.judge.oracle import Oracle
from checks.promises.judge.simulations.answers import judge_answers
from checks.promises.judge.simulations.timeline import timelines_of
from checks.promises.workload.fields import SHARED_KEYS
from cubelake.errors import Missing
from tests.promises.test_judge_excuses import RUN, cut

OWN = {"expver": "q001", "generation": 1, "realization": 1, "name": None, "project": None}
SIMULATION = r.Simulation(id=0, moves=True, restarts=True, roams=False, **OWN)
PARAMS = [167, 151]


def change(number, kind, site, day):
    messages = {param: f"{number} {param}".encode() for param in PARAMS}
    what = {"kind": kind, "site": site, "days": [day], "messages": messages}
    made = r.Change(simulation=0, number=number, at=number, **what)
    return made, r.Send(simulation=0, change=number, start=number, end=number + 0.5)


STEPS = [*change(1, "step", "orca", 0), *change(2, "step", "orca", 1)]
RESTART = change(3, "restart", "lynx", 1)


def fetch(at, numbers, silent=None, day=None, params=PARAMS, **more):
    """It delivers the fields of those changes."""
    messages = [f"{number} {param}".encode() for number in numbers for param in params]
    key = {} if day is None else {"date": r.date_text(day)}
    return r.Fetch(
        start=at,
        end=at + 1,
        simulation=0,
        entry="orca",
        params=None,
        days=None,
        request={},
        fields=[(r.Key(0, 0, 0, 0), r.digest(message)) for message in messages],
        marked_partial=bool(silent),
        missing=[Missing(key, "unreachable", None, silent)] if silent else [],
        **more,
    )


def rules(*entries):
    history = History([RUN, SIMULATION, *STEPS, *entries])
    return {finding.rule for finding in judge_answers(history, timelines_of(history))}


def test_a_silent_site_excuses_only_the_steps_that_are_listed():
    assert not rules(fetch(10, [1], "orca", day=1))
    left_out = {"an acknowledged step of a simulation is left out"}
    assert rules(fetch(10, [1], "orca", day=5)) == left_out


def test_a_whole_answer_without_a_site_gives_its_keys_and_is_not_for_all():
    named = fetch(10, [1, 2], unheard=["lynx"], filled_in=[])
    named.request = dict(SHARED_KEYS)
    unnamed = {"a whole answer has keys filled in"}
    assert rules(named) == unnamed
    named.days, named.params = [0, 1], PARAMS
    assert not rules(named)
    named.filled_in = [named.request.popitem()[0]]
    assert rules(named) == unnamed


def test_a_superseded_step_is_excused_only_while_its_site_stays_cut_off():
    stale = fetch(470, [1, 2], "lynx")
    assert not rules(*RESTART, cut(2, 480), stale)
    assert rules(*RESTART, cut(2, 5), cut(465, 480), stale) == {"a superseded step is delivered"}


@pytest.mark.parametrize(
    ("numbers", "day", "params", "is_excused"),
    [
        ([1], 1, PARAMS, True),
        ([1], 5, PARAMS, False),
        ([1, 2], 1, PARAMS, False),
        ([1, 3], None, [167], False),
    ],
    ids=["listed", "not listed", "other bytes", "half a step"],
)
def test_a_snapshot_may_lack_only_whole_steps_that_it_lists(numbers, day, params, is_excused):
    first = fetch(10, [1, 3], snapshot="then")
    again = fetch(20, numbers, "lynx", day, params, as_of="then")
    assert rules(*RESTART, first, again) == (
        set() if is_excused else {"`as_of` gives another answer"}
    )


def test_two_days_may_have_the_same_values(monkeypatch):
    same = r.digest_values(np.full(4, 280.0))
    monkeypatch.setattr(Oracle, "digests", lambda _, messages, feature: [same] * len(messages))
    both = fetch(10, [])
    both.request = {"feature": {"type": "box"}}
    both.fields = [(r.Key(1, 1, param, day), same) for day in (0, 1) for param in PARAMS]
    assert not rules(both)
    both.fields[0] = both.fields[0][0], same + 1
    assert "a field is no version of what was asked for" in rules(both)
