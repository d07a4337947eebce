"""An event's key must be a request that can be met, also where a step's fields differ in grid."""

import cProfile
import itertools
import pstats
import random

import pytest

from cubelake.catalog.records import Expire, Upgrade
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.errors import BadRequest
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.merging import Silence, merge
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import Log
from cubelake.gateway.subscriptions.sources import SourceReader
from cubelake.model.field import Variable
from cubelake.query import parse_request
from tests.query.lake import Lake, every
from tests.simulations.paper import NAME, Site, date

VARIABLES = [
    Variable({"expver": NAME, "param": param, "gridspec": grid}, ("date",))
    for param, grid in [("167", "nested"), ("151", "ring"), ("167", "regular")]
]
THE_DAY = every(date(1), 1)


def keys_of_events(site, after=None):
    position = Position.parse(after) if after else Position()
    heard = position.bookmarks.get(site.name, {}).get(NAME, Bookmark())
    source = SourceReader(site.view, Followed(NAME), in_full=True).read(NAME, heard, 100)
    logs = [Log(site.name, source, "", source.last)]
    return [event.key for event in merge(logs, position, Silence()) if event]


def test_a_step_that_was_saved_again_on_another_grid_lacks_nothing_by_its_key():
    site = Site("kestrel", variables=VARIABLES)
    site.save(1, 100, members=[0, 1], attempt=1)
    site.apply(Expire(2e9))
    site.save(1, 200, members=[1, 2], attempt=1)
    lake = Lake().add(VARIABLES[0], [], THE_DAY).add(VARIABLES[1], THE_DAY, THE_DAY)
    lake.add(VARIABLES[2], THE_DAY)
    keys = keys_of_events(site)
    assert len(keys) == 2
    for key in keys:
        found, verdict = lake.ask(key | {"param": "167/151"})
        assert not verdict.missing
        assert {(one["param"], one["gridspec"]) for one in found} == {
            ("167", "regular"),
            ("151", "ring"),
        }


def test_fields_on_two_grids_are_told_apart_from_a_readable_one_on_a_third():
    site, lake = Site("kestrel", variables=VARIABLES), Lake()
    site.save(1, 100, members=[2], attempt=1)
    site.save(1, 200, members=[0, 1], attempt=1)
    for variable in VARIABLES:
        lake.add(variable, THE_DAY)
    told = []
    for key in keys_of_events(site):
        found, verdict = lake.ask({"param": "all"} | key)
        assert not verdict.missing
        told += [(one["param"], one["gridspec"]) for one in found]
    assert sorted(told) == [("151", "ring"), ("167", "nested"), ("167", "regular")]


def test_a_key_names_no_level_that_came_later():
    keys = ({"expver": NAME, "param": "130", "levelist": n, "gridspec": "g"} for n in "123")
    variables, lake = [Variable(key, ("date",)) for key in keys], Lake()
    (site := Site("kestrel", variables=variables)).save(1, 100, members=[0, 1], attempt=1)
    (key,) = keys_of_events(site)
    for variable in variables:
        lake.add(variable, THE_DAY)
    assert len(lake.ask({"levelist": "all"} | key)[0]) == 2


@pytest.mark.parametrize("seed", range(20))
def test_a_key_gives_just_its_fields_and_stays_the_same_whatever_its_step_gains(seed):
    levels = [{"levtype": "pl", "levelist": n, "param": p} for n in "58" for p in ("130", "131")]
    kinds = itertools.product([*levels, {"levtype": "sfc", "param": "167"}], "12")
    keys = [{"expver": NAME, "gridspec": "g", "number": number} | own for own, number in kinds]
    variables, lake = [Variable(key, ("date",)) for key in keys], Lake()
    for variable in variables:
        lake.add(variable, THE_DAY)
    dice, site, told = random.Random(seed), Site("kestrel", variables=variables), []
    order = dice.sample(range(len(keys)), len(keys))
    for first, stop in itertools.pairwise([0, *sorted(dice.sample(range(1, 10), 2)), 10]):
        site.save(1, 100 + first, members=(members := sorted(order[first:stop])))
        before, told = told, keys_of_events(site)
        assert told[: len(before)] == before and (before or len(told) == 1)
        answers = [lake.ask(key) for key in told[len(before) :]]
        assert not any(verdict.missing for _, verdict in answers)
        found = [one for own, _ in answers for one in own]
        named = [n for one in found for n, key in enumerate(keys) if key.items() <= one.items()]
        assert sorted(named) == members


@pytest.mark.parametrize("only", ["", "param", "param:", "param:1+param:2", "date:19900101", [1]])
def test_an_only_that_is_no_list_of_alternatives_is_refused(only):
    with pytest.raises(BadRequest, match="write alternatives"):
        parse_request({"only": only})


def test_a_position_that_format_4_gave_within_a_change_resumes_with_its_next_event():
    kinds = [{"param": "167"}, *({"param": "130", "levelist": level} for level in "578")]
    variables = [Variable({"expver": NAME, "gridspec": "g"} | own, ("date",)) for own in kinds]
    site = Site("kestrel", variables=variables, version=4)
    site.save(1, 100, members=[3])
    site.save(1, 200, members=[0, 1, 2])
    site.apply(Upgrade(5))
    _, _, third = keys_of_events(site)
    assert keys_of_events(
        site, "plAGBp2tlc3RyZWyBpDAwMDGSAZCBp2tlc3RyZWyggadrZXN0cmVsgaQwMDAxkZICzkyHvauJrBuh"
    ) == [third]


def test_another_part_of_an_ensemble_s_step_is_named_without_python_for_each_field():
    """A subscriber is served on the event loop, where every other request waits for it."""
    members = itertools.product(("130", "131", "132"), range(1, 21), range(1, 101))
    variables = [
        Variable(
            {"expver": NAME, "param": param, "number": str(number), "gridspec": "g"}
            | {"levtype": "pl", "levelist": str(level)},
            ("date",),
        )
        for param, level, number in members
    ]
    site = Site("kestrel", variables=variables)
    site.save(1, 100, members=range(len(variables)), attempt=1)

    def first_entry(lowest):
        request = parse_request({"expver": NAME, "levelist": f"{lowest}/to/20/by/1"})
        reader = SourceReader(site.view, Followed(request=request), in_full=True)
        return reader.read(NAME, Bookmark(), 100).entries[0]

    assert first_entry(1).fields == len(variables)
    with cProfile.Profile(builtins=False) as profile:
        entry = first_entry(2)
    assert entry.fields == 3 * 19 * 100
    assert entry.varying == ("levelist", "number", "param")
    assert pstats.Stats(profile).total_calls < entry.fields / 2
