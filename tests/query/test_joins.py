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


def absent(lake, request, *names):
    missing = lake.ask(request | {"date": "all"})[1].missing
    return [(gap.reason, *map(gap.key.get, names)) for gap in missing]


def test_a_value_of_any_joined_key_that_nothing_has_is_missing():
    request = {"experiment": "hist/ssp", "generation": "2/1", "join": "experiment/generation"}
    assert absent(generations(), request) == []
    assert absent(generations(), request | {"generation": "3/1"}, "generation") == [("absent", "3")]


def test_a_listed_run_is_missing_though_others_have_each_of_its_values():
    runs = [{"experiment": e, "generation": g} for e in ("hist", "ssp") for g in (1, 2)]
    request = {"experiment": "hist/ssp", "generation": "1/2", "join": runs}
    assert absent(generations(), request, "experiment", "generation") == [("absent", "hist", "2")]


def test_a_joined_run_is_missing_for_one_model_though_another_has_it():
    lake, days = Lake(), every("2000-01-01", 6)
    for model in "ab":
        lake.add(variable(experiment="hist", model=model), days[:3])
    lake.add(variable(experiment="ssp", model="a"), days[3:])
    request = {"model": "a/b", "experiment": "hist/ssp", "join": "experiment"}
    assert absent(lake, request, "model", "experiment") == [("absent", "b", "ssp")]


@pytest.mark.parametrize("gone", ["hist", "ssp"])
def test_a_joined_run_that_has_wholly_gone_is_missing(gone):
    lake, days = Lake(), every("2000-01-01", 6)
    for name, own in ("hist", days[:3]), ("ssp", days[3:]):
        lake.add(variable(experiment=name), *(([], own) if name == gone else (own,)))
    missing = lake.ask({"experiment": "hist/ssp", "join": "experiment", "date": "all"})[1].missing
    assert [(gap.reason, gap.count) for gap in missing] == [("expired", 3)]


def test_a_join_is_whole_if_only_a_runs_first_steps_or_what_another_has_are_gone():
    days, request = every("2000-01-01", 6), {"expver": "1/5", "join": "expver"}
    rolling = Lake().add(variable(expver="0001"), days[1:3], days[:1])
    assert absent(rolling.add(variable(expver="0005"), days[3:]), request) == []
    final = Lake().add(variable(expver="0001"), days)
    assert absent(final.add(variable(expver="0005"), [], days[3:]), request) == []
