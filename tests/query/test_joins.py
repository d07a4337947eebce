"""Which run a join over several keys takes for each time."""

import pytest

from cubelake.errors import BadRequest, Unavailable
from tests.query.lake import Lake, every, variable

DATES = {"date": "20000101/to/20000106"}


def generations():
    lake = Lake().add(variable(experiment="hist", generation=1), every("2000-01-01", 3))
    for generation in (1, 2):
        own = variable(experiment="ssp", generation=generation)
        lake.add(own, every("2000-01-04", 2 + generation % 2))
    return lake


@pytest.mark.parametrize(("listed", "streams"), [("2/1", [0, 2, 1]), ("1/2", [0, 1])])
def test_every_joined_key_has_its_preferred_value_first(listed, streams):
    request = {"experiment": "hist/ssp", "generation": listed, "join": "experiment/generation"}
    keys, verdict = generations().ask(request | DATES)
    assert len(keys) == 6 and not verdict.missing
    dropped = {omission.series: omission.rows for omission in verdict.omitted}
    assert {at for at in range(3) if dropped.get(at, b"") is not None} == set(streams)
    assert streams[1] not in dropped


def test_runs_that_the_request_does_not_put_in_order_are_refused():
    with pytest.raises(BadRequest, match=r"cannot choose between .*generation=1 and .*=2"):
        generations().ask({"experiment": "hist/ssp", "join": "experiment/generation"} | DATES)


def test_a_site_that_sends_a_run_which_was_not_named_is_refused():
    runs = [{"experiment": "hist", "generation": 1}, {"experiment": "ssp", "generation": 2}]
    with pytest.raises(Unavailable, match="must be upgraded"):
        generations().ask({"experiment": "hist/ssp", "generation": "1/2", "join": runs} | DATES)
