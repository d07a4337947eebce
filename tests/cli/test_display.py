"""Times as people read them."""

import math

import pytest

from cubelake.cli.display import time_text


@pytest.mark.parametrize("moment", [253_402_300_800, 1e300, math.inf])
def test_a_time_past_the_calendar_is_named_as_such(moment):
    assert time_text(moment) == "the end of the year 9999 or later"


def test_the_last_second_of_the_calendar_is_spelled():
    assert time_text(253_402_300_799).startswith("9999-12-31 23:59:59 UTC (in ")
