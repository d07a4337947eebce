"""Property tests that try the same examples in every run."""

import os

from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers

# Hypothesis also draws on the literals of whichever of our modules are loaded. That depends on
# which tests a worker happened to run before, and no setting turns it off.
assert callable(providers._get_local_constants)
providers._get_local_constants = providers.Constants
ROUNDS = int(os.environ.get("CUBELAKE_FUZZ_ROUNDS", "25"))  # of the tests that damage what C reads


def seeded(examples, unchecked=(HealthCheck.too_slow,)):
    return settings(
        max_examples=examples,
        deadline=None,
        derandomize=True,
        database=None,
        suppress_health_check=unchecked,
    )
