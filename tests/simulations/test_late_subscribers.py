"""What a late subscriber hears of a run that two sites have written."""

import pytest

from tests.simulations.test_model_histories import python


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new version comes before the old")
def test_a_withdrawal_comes_before_the_version_that_another_site_saved_later():
    history = (
        "ingest members=1 params=167 days=1/3 site=orca expires=1; wait;"
        "step params=165 days=1 site=orca; withdraw params=165 days=1;"
        "ingest members=2 days=1 site=lynx; ingest members=1 days=3/4 site=lynx expires=2"
    )
    done = python("-m", "checks.histories", "--strict", "--shrink", "0", f"--calls={history}")
    if not done.stdout.endswith("histories disagree\n"):
        raise RuntimeError(done.stdout + done.stderr)
    assert done.returncode == 0, done.stdout
