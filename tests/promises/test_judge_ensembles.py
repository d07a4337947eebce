"""Constructed records of an ensemble that is saved at Orca, copied to Lynx and freed at Orca."""

import pytest

from checks.promises import record as r
from checks.promises.judge import History
from checks.promises.judge.simulations.ensembles import judge_ensembles
from cubelake.errors import Missing
from tests.promises.test_judge_excuses import RUN

PIECES = [r.Piece(member, param, 0) for member in (1, 2) for param in (167, 151)]
MESSAGES = [(piece, str(piece).encode()) for piece in PIECES]
ALL = {"run": 0, "members": [1, 2], "days": [0]}
MOVE = [
    r.EnsembleChange(start=1, end=2, kind="save", site="orca", messages=MESSAGES, **ALL),
    r.EnsembleChange(start=3, end=4, kind="copy", site="lynx", source="orca", **ALL),
    r.EnsembleChange(start=5, end=6, kind="release", site="orca", **ALL),
]
WITHDRAWAL = r.EnsembleChange(
    start=7, end=8, run=0, kind="withdraw", site="orca", members=[2], days=[0]
)


def rules(*entries):
    return {finding.rule for finding in judge_ensembles(History([RUN, *MOVE, *entries]))}


def read(delivered, reason=None, site=None, **key):
    digests = [r.digest(MESSAGES[at][1]) for at in delivered]
    missing = [Missing(key, reason, None, site)] if reason else []
    said = {"digests": digests, "missing": missing}
    return r.EnsembleRead(start=10, end=11, run=0, entry="orca", keys=[], pieces=PIECES, **said)


def follow(*events):
    told = [r.Told(10, 1, kind, 0, "lynx", False, None, "", key) for kind, key in events]
    who = {"run": 0, "entry": "orca", "after": None, "subscriber": "late"}
    return r.EnsembleFollow(start=10, end=11, final=True, events=told, **who)


def test_right_answers_and_events_pass():
    assert not rules(read([0, 1, 2, 3]), read([], "unreachable", "lynx"), follow(("step", {})))
    heard = follow(("step", {}), ("withdrawn", {"number": "2"}))
    assert not rules(WITHDRAWAL, read([0, 1], "withdrawn", number="2"), heard)


@pytest.mark.parametrize(
    ("entries", "rule"),
    [
        ([read([0, 0, 1, 2, 3])], "is delivered twice"),
        ([WITHDRAWAL, read([0, 1, 2, 3])], "though it is hidden"),
        ([read([0, 1], "withdrawn", number="2")], "is left out"),
        ([read([], "unreachable", "orca")], "is left out"),
        ([read([0, 1], "unreachable", "lynx", number="1")], "neither delivered nor listed"),
        ([read([0, 2], "unreachable", "lynx", param="151")], "half a step"),
        ([follow(("step", {}), ("backfill", {"number": "1"}))], "announced again"),
        ([follow(("step", {"number": "1"}))], "field is never announced"),
        ([WITHDRAWAL, follow(("step", {}))], "withdrawal is never announced"),
        ([WITHDRAWAL, follow(("step", {}), ("withdrawn", {}))], "names fields that stand"),
    ],
)
def test_a_breach_is_found(entries, rule):
    assert any(rule in found for found in rules(*entries))
