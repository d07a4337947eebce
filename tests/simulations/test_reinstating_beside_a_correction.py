"""Bytes that were first saved unnumbered make nothing `mixed`."""

from tests.simulations.test_model_histories import assert_agree

STEP = "members=1 days=1"
WITHDRAWN = f"ingest {STEP} site=orca attempt=1; withdraw {STEP} params=165"
OTHER = f"ingest {STEP} params=167 site=orca"


def test_a_field_comes_back_beside_a_correction_of_its_own_attempt():
    assert_agree(f"{WITHDRAWN}; {OTHER} replace; reinstate {STEP}")


def test_a_field_comes_back_beside_a_correction_of_a_higher_attempt():
    assert_agree(f"{WITHDRAWN}; {OTHER} attempt=2; {OTHER} replace; reinstate {STEP}")
