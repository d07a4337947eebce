"""An event's key must be a request that can be met, also where a step's fields differ in grid."""

import pytest

from cubelake.catalog.records import Expire
from cubelake.catalog.simulations.bookmarks import Bookmark
from cubelake.gateway.following.calls import Followed
from cubelake.gateway.following.merging import Silence, merge
from cubelake.gateway.following.position import Position
from cubelake.gateway.following.site_log import Log
from cubelake.gateway.following.sources import SourceReader
from cubelake.model.field import Variable
from tests.query.lake import Lake, every
from tests.simulations.paper import NAME, Site, date

VARIABLES = [
    Variable({"expver": NAME, "param": param, "gridspec": grid}, ("date",))
    for param, grid in [("167", "nested"), ("151", "ring"), ("167", "regular")]
]
THE_DAY = every(date(1), 1)


def keys_of_events(site):
    source = SourceReader(site.view, Followed(NAME), in_full=True).read(NAME, Bookmark(), 100)
    logs = [Log(site.name, source, "", source.last)]
    return [event.key for event in merge(logs, Position(), Silence()) if event]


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a key lists no levels unless it must"
)
def test_a_key_names_no_level_that_came_later():
    keys = ({"expver": NAME, "param": "130", "levelist": n, "gridspec": "g"} for n in "123")
    variables, lake = [Variable(key, ("date",)) for key in keys], Lake()
    (site := Site("kestrel", variables=variables)).save(1, 100, members=[0, 1], attempt=1)
    (key,) = keys_of_events(site)
    for variable in variables:
        lake.add(variable, THE_DAY)
    assert len(lake.ask({"levelist": "all"} | key)[0]) == 2
