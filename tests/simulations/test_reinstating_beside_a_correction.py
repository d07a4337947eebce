"""Bytes that were first saved unnumbered make nothing `mixed`."""

import pytest

from tests.simulations.test_model_histories import assert_agree

STEP = "members=1 days=1"
WITHDRAWN = f"ingest {STEP} site=orca attempt=1; withdraw {STEP} params=165"
OTHER = f"ingest {STEP} params=167 site=orca"


def test_a_field_comes_back_beside_a_correction_of_its_own_attempt():
    assert_agree(f"{WITHDRAWN}; {OTHER} replace; reinstate {STEP}")


@pytest.mark.xfail(strict=True, reason="journal/bugs/2899-a-correction-keeps-a-field-withdrawn.md")
def test_a_field_comes_back_beside_a_correction_of_a_higher_attempt():
    assert_agree(f"{WITHDRAWN}; {OTHER} attempt=2; {OTHER} replace; reinstate {STEP}")
