"""`withdraw(site=)` chooses between the versions that two sides of a cut have saved."""

from tests.simulation.scenes import failures_of
from tests.simulations.test_model_histories import assert_agree


def test_a_step_whose_rivals_are_both_withdrawn_does_not_stop_the_choice():
    fields = "members=2 params=165"
    assert_agree(
        f"cut site=orca; ingest {fields} days=2/4 site=orca attempt=1;"
        f"ingest {fields} days=2/4 site=kestrel attempt=1; heal;"
        f"withdraw {fields} days=4; withdraw {fields} days=2/4 site=orca",
        seed=100219,
    )


def test_bytes_that_cannot_be_read_are_not_taken_for_a_rival():
    failures = failures_of("tests.simulation.rival_scenes")
    assert failures
    assert not {name: why for name, why in failures.items() if why}
