"""A capital M means months to some users and minutes to others, so no duration may have one."""

import pytest

from cubelake.errors import BadRequest
from cubelake.query import canonical_value, parse_expiry
from cubelake.query.parse.lists import Term, read_values, split_periods
from cubelake.query.parse.schedules import read_schedule
from cubelake.query.parse.valid import stride_of

READERS = {
    "expires": lambda text: parse_expiry(text, 0),
    "schedule": read_schedule,
    "step": lambda text: read_schedule(f"step={text}"),
    "by": lambda text: read_schedule(f"step=0/to/6/by/{text}"),
    "period": lambda text: split_periods([Term(f"0-{text}")]),
    "timespan": lambda text: read_values("timespan", text),
    "override": lambda text: canonical_value("step", text),
}


@pytest.mark.parametrize("place", READERS)
def test_a_capital_m_is_refused(place):
    assert READERS[place]("6m")
    with pytest.raises(BadRequest, match=r"capital M.*days.*minutes"):
        READERS[place]("6M")


@pytest.mark.parametrize("text", ["6MO", "6 Months", "30MIN", "1Y", "1D"])
def test_other_capitals_are_read(text):
    assert parse_expiry(text, 0) == parse_expiry(text.lower(), 0)


def test_a_capital_m_is_refused_between_valid_times():
    with pytest.raises(BadRequest, match="capital M"):
        stride_of(Term("20200101", "20200102", "6M"))
