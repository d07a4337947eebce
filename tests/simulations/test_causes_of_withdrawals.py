"""What a subscriber has heard keeps its meaning, whatever attempts come later."""

from tests.simulations.test_model_histories import assert_agree


def test_a_lower_attempts_restart_does_not_repeat_a_withdrawal():
    step = "members=1 days=1"
    assert_agree(
        *(
            f"ingest {step} site=orca; copy {step} site=lynx;"
            f"restart {step} site={site} attempt=2; restart {step} site={site} attempt=1"
            for site in ("orca", "lynx")
        ),
        seed=91070,
    )
