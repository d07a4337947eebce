"""How soon a gateway hears that the provider has withdrawn a key."""

from cubelake.security.provider import FETCH_EVERY, FETCH_WAIT, LEAST_PAUSE


def test_a_whole_round_of_fetching_fits_in_the_minute_that_the_manual_states():
    assert FETCH_EVERY + LEAST_PAUSE + FETCH_WAIT <= 60
