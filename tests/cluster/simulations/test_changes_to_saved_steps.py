"""Calls that meet a step which was saved, corrected or copied before they arrived."""

import pytest

from tests.lake import Simulation


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="one part is saved alone, and one never",
)
def test_parts_that_add_variables_appear_together_though_one_repeats_a_field(lake):
    run = Simulation("s001")
    lake.ingest(run.field(0), attempt=1)
    parts = [run.steps([0], ["2t", "msl"]), run.field(0, "10u")]
    receipts = [lake.ingest(own, part=at, of=2, attempt=1) for at, own in enumerate(parts)]
    assert [one.steps[0].status for one in receipts] == ["pending", "saved"]
    run.check_readable(lake, [0], ["2t", "msl", "10u"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy is withdrawn and freed")
def test_freeing_as_of_a_dry_run_spares_the_copy_of_a_later_correction(lake):
    old, new, selector = Simulation("s002"), Simulation("s002", seed=1), {"expver": "s002"}
    lake.ingest(old.steps([0]))
    seen = lake.withdraw(selector, "wrong", free=True, dry_run=True)
    lake.ingest(new.steps([0]), replace=True)
    lake.copy(selector, "lynx", "1y")
    order = {"selector": selector, "reason": "wrong", "free": True, "as_of": seen.snapshot}
    lake.call("POST", "/v1/withdrawals", order)
    assert not lake.download(new.request([0], site="lynx"), partial=True).missing
