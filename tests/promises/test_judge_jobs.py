"""Constructed records of two attempts at one step, and of a second run that is joined to them."""

import pytest
from msgspec.structs import replace

from checks.promises.judge import History
from checks.promises.judge.simulations.jobs import judge_jobs
from checks.promises.record import (
    SECOND_RUN,
    Fault,
    JobFollow,
    JobRead,
    JobStep,
    Key,
    Run,
    Told,
    digest,
)
from cubelake.errors import Missing

PARAMS = (167, 151)
CUT = Fault(kind="cut-link", targets=["orca", "lynx"], start=0.0, end=50.0)


def step(attempt, site, at, **outcome):
    messages = {param: f"{attempt} {param}".encode() for param in PARAMS}
    outcome = outcome or {"saved": True}
    where = {"run": 0, "day": 0, "attempt": attempt, "site": site}
    return JobStep(start=at, end=at + 1, messages=messages, **where, **outcome)


def read(*attempts, gap=None, joined=False):
    """The attempt of each field that came, and the reason given for the others."""
    digests = [digest(f"{n} {param}".encode()) for n, param in zip(attempts, PARAMS, strict=False)]
    missing = [Missing({"date": "20000101"}, gap, 2, "lynx")] if gap else []
    keys = [Key(1, 1, param, 0) for param in PARAMS]
    asked = {"run": 0, "entry": "orca", "keys": keys, "joined": joined}
    return JobRead(start=30, end=31, digests=digests, missing=missing, **asked)


def rules(*entries):
    run = Run(seed=0, expver="test", sites=["orca", "lynx"], start=0, seconds=60, wall_offset=0)
    return [finding.rule for finding in judge_jobs(History([run, *entries]))]


SAVED = step(SECOND_RUN, "orca", 1), step(1, "orca", 5), step(2, "lynx", 10)
LOWER = "a lower attempt is delivered after a higher one was saved"
CONFLICT, TWO_DAYS = replace(read(), error="conflict"), [Key(1, 1, 167, day) for day in (0, 1)]


@pytest.mark.parametrize(
    ("entries", "rule"),
    [
        ([read(2, 2), read(2, 2, joined=True)], None),
        ([read(1, 2), CUT], "a step is delivered from two attempts"),
        ([read(2), CUT], "half a step is delivered"),
        ([read(1, 1)], LOWER),
        ([read(1, 1), CUT], None),
        ([replace(read(1, 1), entry="lynx", answered_by="lynx"), CUT], LOWER),
        ([replace(read(1, 1), answered_by="lynx"), CUT], LOWER),
        ([replace(read(1, 1), entry="lynx", answered_by="orca"), CUT], None),
        ([read(gap="unreachable")], None),
        ([read(gap="superseded")], "an acknowledged step of an attempt is left out"),
        ([CONFLICT], "two attempts conflict"),
        ([CONFLICT, replace(CUT, start=25.0)], "two attempts conflict"),
        ([CONFLICT, CUT], None),
        ([replace(CONFLICT, final=True, keys=TWO_DAYS), CUT], "two attempts conflict"),
        ([read()], "a key is neither delivered nor listed"),
        ([read(-1, -1)], "a field is delivered that was not sent or not asked for"),
        ([read(-1, -1, joined=True), CUT], "a join passes over a step of its first run unmarked"),
        ([read(-1, -1, joined=True, gap="unreachable"), CUT], None),
    ],
)
def test_the_highest_attempt_is_delivered_whole(entries, rule):
    assert rules(*SAVED, *entries) == ([rule] if rule else [])


def test_only_a_lower_attempt_is_refused_and_only_a_cut_lets_it_in():
    higher = step(2, "lynx", 10)
    assert not rules(higher, step(1, "orca", 20, error="conflict"))
    assert rules(higher, step(1, "orca", 20)) == ["an attempt is saved after a higher one"]
    assert not rules(higher, step(1, "orca", 20), CUT)
    assert rules(higher, step(1, "lynx", 20), CUT) == ["an attempt is saved after a higher one"]
    refused = ["an attempt is refused, though no higher one has begun that step"]
    assert rules(higher, step(3, "orca", 20, error="conflict")) == refused


@pytest.mark.parametrize(
    ("heard", "rule"),
    [
        ("step orca, withdrawn orca, step lynx", None),
        ("step lynx", None),
        ("step orca", "the highest attempt's step is never announced"),
        ("step orca, backfill lynx", "a step and its withdrawal are announced out of turn"),
        (
            "step lynx, withdrawn lynx, step lynx",
            "a change is announced again, or before it is made",
        ),
    ],
)
def test_a_subscriber_ends_with_the_highest_attempt(heard, rule):
    events = [
        Told(30.0, sequence, kind, 0, site, False, None, "")
        for sequence, (kind, site) in enumerate(map(str.split, heard.split(",")), 1)
    ]
    life = JobFollow(run=0, entry="orca", after=None, events=events, final=True)
    assert rules(*SAVED, life) == ([rule] if rule else [])


def test_the_winner_of_two_steps_that_were_saved_at_once_may_not_come_as_other_bytes():
    events = [
        Told(30.0, 1, "step", 0, "orca", False, None, ""),
        Told(30.0, 2, "backfill", 0, "lynx", False, None, ""),
    ]
    life = JobFollow(run=0, entry="orca", after=None, events=events, final=True)
    broken = rules(step(1, "orca", 5), step(2, "lynx", 5.5), life)
    assert broken == ["a step and its withdrawal are announced out of turn"]


def test_a_lower_attempt_is_read_only_if_the_later_upload_was_cut_off():
    higher, lower = step(2, "lynx", -40), step(1, "orca", 20)
    before = replace(CUT, start=-50.0, end=-30.0)
    assert not rules(higher, lower, read(1, 1), CUT)
    assert LOWER in rules(higher, lower, read(1, 1), before, replace(CUT, start=25.0))


def test_a_conflict_needs_two_whole_uploads_that_have_begun():
    half = replace(step(2, "lynx", 10, saved=False), messages={167: b"2 167"})
    for other in half, step(2, "lynx", 40):
        assert rules(step(1, "orca", 5), other, CONFLICT, CUT) == ["two attempts conflict"]


def test_a_known_rival_at_a_silent_site_is_listed_for_its_own_step():
    cuts = replace(CUT, end=12.0), replace(CUT, start=290.0, end=400.0)
    late = replace(read(1, 1, gap="unreachable"), start=300, end=301)
    assert not rules(*SAVED, *cuts, late)
    elsewhere = [Missing({"date": "20000105"}, "unreachable", 2, "lynx")]
    assert rules(*SAVED, *cuts, replace(late, missing=elsewhere)) == [LOWER]


@pytest.mark.parametrize(
    ("then", "rule"),
    [
        ("3 withdrawn orca, 3 backfill lynx", None),
        (
            "3 withdrawn lynx, 3 backfill lynx",
            "a version is told again that is hidden, or was never announced",
        ),
        (
            "3 withdrawn orca, 3 backfill lynx, 4 withdrawn orca, 4 backfill lynx",
            "a step and its withdrawal are announced out of turn",
        ),
    ],
)
def test_only_the_rival_that_stays_is_told_again_and_only_once(then, rule):
    events = [
        Told(30.0, int(sequence), kind, 0, site, False, None, "")
        for sequence, kind, site in map(str.split, f"1 step orca,2 backfill lynx,{then}".split(","))
    ]
    life = JobFollow(run=0, entry="orca", after=None, events=events, final=True)
    assert rules(*SAVED, CUT, life) == ([rule] if rule else [])


OUT_OF_TURN = "a step and its withdrawal are announced out of turn"


@pytest.mark.parametrize(
    ("attempt", "then", "rule"),
    [
        (3, "4 backfill lynx", None),
        (2, "4 backfill lynx", OUT_OF_TURN),
        (4, "4 backfill lynx", OUT_OF_TURN),
        (3, "3 backfill lynx, 4 backfill lynx", OUT_OF_TURN),
        (3, "4 withdrawn lynx, 5 backfill lynx", OUT_OF_TURN),
        (3, "4 backfill lynx, 5 backfill lynx", OUT_OF_TURN),
    ],
)
def test_one_withdrawal_stands_for_both_rivals_only_if_its_call_hid_both(attempt, then, rule):
    heard = f"1 step orca, 2 backfill lynx, 3 withdrawn orca, {then}"
    events = [
        Told(30.0, int(sequence), kind, 0, site, False, f"replaced by attempt {attempt}", "")
        for sequence, kind, site in map(str.split, heard.split(","))
    ]
    life = JobFollow(run=0, entry="orca", after=None, events=events, final=True)
    assert rules(*SAVED, step(3, "lynx", 20), CUT, life) == ([rule] if rule else [])
