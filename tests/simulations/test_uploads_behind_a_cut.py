"""What a returning site hides and calls mixed, in the simulator."""

import pytest

from tests.simulation.scenes import failures_of
from tests.simulations.test_model_histories import assert_agree


@pytest.mark.parametrize("scenes", ["cut_scenes", "restart_scenes"])
def test_nothing_is_hidden_that_was_neither_compared_nor_named(scenes):
    failures = failures_of(f"tests.simulation.{scenes}")
    assert failures and not any(failures.values()), failures


@pytest.mark.xfail(strict=True, reason="an expired step keeps one checksum for all its fields")
def test_part_of_an_expired_upload_is_recognized():
    """It passes, and so loses its mark, as soon as either scene does."""
    assert not all(failures_of("tests.simulation.open_cut_scenes").values())


def test_a_withdrawn_fields_bytes_mix_nothing_that_the_silent_site_adds():
    assert_agree(
        "ingest members=2 params=167 days=2 site=lynx; withdraw members=2 params=167 days=2;"
        "cut site=orca; ingest members=2 params=167 days=2 site=orca attempt=2 again;"
        "ingest members=2 params=165 days=2 site=lynx; heal"
    )
