"""A mirror brings back what was released before it was ordered."""

from tests.simulations.test_model_histories import python


def test_it_does_so_even_if_the_released_step_has_yet_to_expire():
    options = "--seeds=162680:162681", "--mirrors", "--maintenance"
    done = python("-m", "checks.histories", "--shrink=0", *options)
    assert done.stdout.endswith("\n0 of 1 histories disagree\n"), done.stdout + done.stderr
