"""A part that waits is dropped only if it repeats saved bytes, or a higher attempt replaces it."""

from tests.simulations.test_model_histories import assert_agree


def test_a_refused_part_does_not_drop_one_that_waits_with_other_bytes():
    step = "days=2 site=orca attempt=2"
    assert_agree(
        f"part members=1 params=165 {step} part=0; ingest members=1 params=165 {step};"
        f"part members=1 params=167 {step} part=1; part members=2 params=165 {step} part=1",
        seed=105282,
    )
