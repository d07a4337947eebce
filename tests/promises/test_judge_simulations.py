"""Constructed records of what one subscriber heard of a run that moved and was restarted."""

import pytest

from checks.promises.judge import History
from checks.promises.judge.simulations.events import judge_subscriber
from checks.promises.judge.simulations.timeline import Timeline
from checks.promises.record import Change, Fault, Follow, Run, Send, Simulation, Told

CHANGES = [
    ("step", "kestrel", 1),
    ("step", "orca", 2),
    ("backfill", "orca", 0),
    ("restart", "kestrel", 2),
]
RIGHT = "step 1 kestrel, step 2 orca, backfill 0 orca, withdrawn 2 orca, step 2 kestrel"


def rules_broken_by(heard, *faults, changes=CHANGES):
    own = {"expver": "q001", "generation": 1, "realization": 1, "name": None, "project": None}
    timeline = Timeline(Simulation(id=0, moves=True, restarts=True, roams=False, **own))
    for number, (kind, site, day) in enumerate(changes):
        what = {"kind": kind, "site": site, "days": [day], "messages": {167: b""}}
        if kind == "withdrawal":
            what |= {"messages": {}, "only_at_site": True}
        timeline.add(Change(simulation=0, number=number, at=number, **what))
        timeline.sends[number].append(Send(simulation=0, change=number, end=number + 0.5))
    events = [
        Told(10.0, sequence, kind, int(day), site, False, "mistake 2", "")
        for sequence, (kind, day, site) in enumerate(map(str.split, heard.split(",")), 1)
    ]
    who = {"simulation": 0, "subscriber": "one", "entry": "lynx", "name": None, "after": None}
    life = Follow(start=9.0, end=11.0, final=True, events=events, **who)
    run = Run(
        seed=0, expver="test", sites=["kestrel", "orca", "lynx"], start=0, seconds=60, wall_offset=0
    )
    return [finding.rule for finding in judge_subscriber(History([run, *faults]), timeline, [life])]


def test_each_change_once_and_in_order_passes():
    assert not rules_broken_by(RIGHT)


@pytest.mark.parametrize(
    ("right", "wrong", "rule"),
    [
        ("backfill 0 orca,", "", "a backfill of a simulation is never announced"),
        ("backfill 0", "step 0", "a backfill is announced as a step"),
        ("withdrawn 2 orca,", "", "a step and its withdrawal are announced out of turn"),
        (", step 2 kestrel", "", "a restart of a simulation is never announced"),
        ("step 2 orca", "step 1 kestrel", "a change is announced again, or before it is made"),
        ("step 2 orca", "backfill 2 orca", "a simulation's steps are announced out of order"),
    ],
)
def test_a_breach_is_found(right, wrong, rule):
    assert rules_broken_by(RIGHT.replace(right, wrong)) == [rule]


CUT = Fault(kind="cut-link", targets=["orca", "lynx"], start=0.0, end=9.0)


def test_no_fault_excuses_a_step_that_a_restart_replaced():
    heard = "step 1 kestrel, step 2 kestrel, backfill 0 orca"
    assert rules_broken_by(heard, CUT) == ["a step is announced at the wrong site"]


def test_no_fault_excuses_a_step_that_comes_late():
    changes = [("step", "kestrel", 1), ("restart", "orca", 1), ("step", "kestrel", 2)]
    heard = "step 1 kestrel, withdrawn 1 kestrel, step 2 kestrel, backfill 1 orca"
    broken = rules_broken_by(heard, CUT, changes=changes)
    assert broken == ["a simulation's steps are announced out of order"]


def test_only_a_step_that_a_silent_site_saved_and_withdrew_is_left_out():
    changes = [("step", "kestrel", 1), ("step", "orca", 2), ("withdrawal", "orca", 2)]
    changes.append(("step", "kestrel", 2))
    heard = "step 1 kestrel, step 2 kestrel"
    alone = Fault(kind="cut-link", targets=["orca", "kestrel", "lynx"], start=0.0, end=9.0)
    assert not rules_broken_by(heard, alone, changes=changes)
    assert rules_broken_by("step 1 kestrel", alone, changes=changes)
    for site in "kestrel", "lynx":  # The run's site, or the subscriber's, could have known.
        cut = Fault(kind="cut-link", targets=["orca", site], start=0.0, end=9.0)
        assert rules_broken_by(heard, cut, changes=changes)
    changes[0] = "step", "orca", 1
    assert rules_broken_by("step 1 orca, step 2 kestrel", alone, changes=changes)


def test_a_reinstated_step_is_announced_again():
    changes = [("step", "kestrel", 1), ("step", "orca", 2), ("withdrawal", "kestrel", 1)]
    changes.append(("reinstatement", "kestrel", 1))
    heard = "step 1 kestrel, step 2 orca, withdrawn 1 kestrel"
    assert not rules_broken_by(f"{heard}, backfill 1 kestrel", changes=changes)
    broken = rules_broken_by(heard, changes=changes)
    assert broken == ["a reinstatement of a simulation is never announced"]
