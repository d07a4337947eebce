"""`withdraw(site=)` chooses between the versions that two sides of a cut have saved."""

from tests.simulations.test_model_histories import assert_agree


def test_a_step_whose_rivals_are_both_withdrawn_does_not_stop_the_choice():
    fields = "members=2 params=165"
    assert_agree(
        f"cut site=orca; ingest {fields} days=2/4 site=orca attempt=1;"
        f"ingest {fields} days=2/4 site=kestrel attempt=1; heal;"
        f"withdraw {fields} days=4; withdraw {fields} days=2/4 site=orca",
        seed=100219,
    )
