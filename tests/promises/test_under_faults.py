"""The short runs, on three sites, with faults that need no privilege."""

import random

import pytest

from checks.promises.faults import KINDS
from checks.promises.judge import History, judge
from checks.promises.local import Plan, check_locally
from checks.promises.record import Fault, load

CRASHES = [*KINDS[: KINDS.index("hung-disk")], "cut-link", "cut-link-one-way", "lossy-link"]
SLIPS = ["rename-nodes", "foreign-disk", "lose-wal", "lose-fields", "old-site"]


@pytest.mark.parametrize(
    ("catalog", "faults"), [("etcd", CRASHES), ("embedded", SLIPS)], ids=["crashes", "slips"]
)
def test_no_promise_is_broken(tmp_path, catalog, faults):
    plan = Plan(seed=1, seconds=40, analysts=4, faults=faults, shape={"catalog": catalog})
    verdict = check_locally(tmp_path, plan)
    assert not verdict.findings, f"{verdict}\nThe record and the logs are in {tmp_path}"
    assert len(verdict.history.all(Fault)) >= 4

    entries = list(load(tmp_path / "record"))
    random.Random(1).shuffle(entries)
    shuffled = judge(History(entries))
    assert not shuffled.findings, f"only when the record is shuffled: {shuffled}"
