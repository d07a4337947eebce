"""Constructed records of what one subscriber heard of a run that moved and was restarted."""

import pytest

from checks.promises.judge.simulations.events import judge_subscriber
from checks.promises.judge.simulations.timeline import Timeline
from checks.promises.record import Change, Follow, Send, Simulation, Told

CHANGES = [
    ("step", "kestrel", 1),
    ("step", "orca", 2),
    ("backfill", "orca", 0),
    ("restart", "kestrel", 2),
]
RIGHT = "step 1 kestrel, step 2 orca, backfill 0 orca, withdrawn 2 orca, step 2 kestrel"


def rules_broken_by(heard, changes=CHANGES, added=False, **named):
    own = {"expver": "q001", "generation": 1, "realization": 1, "name": None, "project": None}
    timeline = Timeline(Simulation(id=0, moves=True, restarts=True, roams=False, **own))
    for number, (kind, site, day) in enumerate(changes):
        what = {"kind": kind, "site": site, "days": [day], "messages": {167: b""}}
        if kind == "withdrawal":
            what |= {"messages": {}}
        what["added"] = {228: b""} if kind == "reinstatement" and added else {}
        timeline.add(Change(simulation=0, number=number, at=number, **what))
        timeline.sends[number].append(Send(simulation=0, change=number, end=number + 0.5))
    key = {"expver": "q001", "generation": "1", "realization": "1", "param": "167"} | named
    events = [
        Told(
            10.0,
            sequence,
            kind,
            int(day),
            site,
            False,
            "mistake 2",
            "",
            key | {"param": param[0]} if param else key,
        )
        for sequence, (kind, day, site, *param) in enumerate(map(str.split, heard.split(",")), 1)
    ]
    who = {"simulation": 0, "subscriber": "one", "entry": "lynx", "name": None, "after": None}
    life = Follow(start=9.0, end=11.0, final=True, events=events, **who)
    return [finding.rule for finding in judge_subscriber(timeline, [life])]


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


def test_a_step_that_a_restart_replaced_may_not_go_untold():
    heard = "step 1 kestrel, step 2 kestrel, backfill 0 orca"
    assert rules_broken_by(heard) == ["a step is announced at the wrong site"]


def test_a_step_may_not_come_late():
    changes = [("step", "kestrel", 1), ("restart", "orca", 1), ("step", "kestrel", 2)]
    heard = "step 1 kestrel, withdrawn 1 kestrel, step 2 kestrel, backfill 1 orca"
    broken = rules_broken_by(heard, changes=changes)
    assert broken == ["a simulation's steps are announced out of order"]


def test_a_step_that_was_saved_and_withdrawn_may_not_go_untold():
    changes = [("step", "kestrel", 1), ("step", "orca", 2), ("withdrawal", "orca", 2)]
    changes.append(("step", "kestrel", 2))
    heard = "step 1 kestrel, step 2 kestrel"
    assert rules_broken_by(heard, changes=changes) == ["a step is announced at the wrong site"]


def test_a_reinstated_step_is_announced_again():
    changes = [("step", "kestrel", 1), ("step", "orca", 2), ("withdrawal", "kestrel", 1)]
    changes.append(("reinstatement", "kestrel", 1))
    heard = "step 1 kestrel, step 2 orca, withdrawn 1 kestrel"
    assert not rules_broken_by(f"{heard}, backfill 1 kestrel", changes=changes)
    broken = rules_broken_by(heard, changes=changes)
    assert broken == ["a reinstatement of a simulation is never announced"]
    once = f"{heard}, backfill 1 kestrel"
    assert rules_broken_by(once, changes=changes, added=True) == broken
    assert not rules_broken_by(f"{once}, backfill 1 kestrel 228", changes=changes, added=True)


@pytest.mark.parametrize("named", [{"param": "151"}, {"param": "167/151"}, {"realization": "2"}])
def test_an_event_must_select_just_the_fields_that_changed(named):
    rule = "an event's key selects other fields than were changed"
    assert rules_broken_by(RIGHT, **named) == [rule]
