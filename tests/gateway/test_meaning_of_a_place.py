"""Sequences, cursors and notes keep their meaning through an upgrade or the loss of a site."""

import pytest

from cubelake.catalog.records import BeginEra, Upgrade
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.catalog.runs.same_bytes import Notes
from cubelake.errors import BadRequest
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.counting import Count
from cubelake.gateway.subscriptions.merging import Silence, merge
from cubelake.gateway.subscriptions.naming import hash_of
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import Log
from cubelake.gateway.subscriptions.sources import SourceReader
from cubelake.query import parse_request
from cubelake.query.events import split_selector
from tests.gateway.holders import Holder, agree
from tests.simulations.paper import NAME, VARIABLES

FIRST_MEMBER = Followed(None, parse_request({"expver": NAME, "number": "1"}))


def logs_of(sites):
    readers = {site.name: SourceReader(site.view, FIRST_MEMBER, in_full=True) for site in sites}
    sources = {name: reader.read(NAME, Bookmark(), 100) for name, reader in readers.items()}
    return [Log(name, source, "", source.last) for name, source in sources.items()]


def sequences(sites):
    return [event.sequence for event in merge(logs_of(sites), Position(), Silence()) if event]


def heard_at_kestrel(sites, sequence):
    count = Count(sequence)
    assert count.go_on(logs_of(sites))
    return count.found.bookmarks["kestrel"][NAME].after


def test_copies_of_other_fields_count_only_if_they_were_made_in_format_5():
    sites = kestrel, lynx = [Holder(name, version=5) for name in ("kestrel", "lynx")]

    def save_and_copy(day):
        kestrel.save(day, 10 * day)
        for member in 0, 1:
            lynx.save_copy(day, 10 * day + 1 + member, {member: kestrel.version(day, member)})
        agree(sites)

    for day in 1, 2:
        save_and_copy(day)
    assert sequences(sites) == [1, 3]
    for site in sites:
        site.apply(Upgrade(6))
    for day in 3, 4:
        save_and_copy(day)
    assert sequences(sites) == [1, 3, 5, 6]
    assert [heard_at_kestrel(sites, sequence) for sequence in (1, 3, 5, 6)] == [1, 2, 3, 4]


def test_a_sequence_from_before_the_selector_fitted_a_log_is_refused():
    sites = kestrel, lynx = [Holder(name, version=5) for name in ("kestrel", "lynx")]
    kestrel.save(1, 10)
    lynx.save_copy(1, 11, {1: kestrel.version(1, 1)})
    for day in 2, 3:
        kestrel.save(day, 10 * day)
    assert sequences([kestrel]) == [1, 2, 3]
    lynx.save_copy(1, 40, {0: kestrel.version(1, 0)})
    kestrel.save(4, 50)
    agree(sites)
    with pytest.raises(BadRequest, match="resume with the `position`"):
        heard_at_kestrel(sites, 3)
    assert sequences(sites)[-1] == 5
    assert heard_at_kestrel(sites, 5) == 4


def test_a_note_of_equal_bytes_does_not_hold_for_a_site_that_was_created_again():
    lost, lynx, orca = Holder("orca"), Holder("lynx"), Holder("orca")
    lost.save(1, 10)
    lynx.save(1, 11)
    lynx.find_equal(lost, 1)
    orca.apply(BeginEra(2))
    orca.save(1, 20)
    agree([lynx, orca])
    assert sequences([lynx, orca]) == [1, 2]
    known, field = lynx.view.simulation(NAME).same_bytes, hash_of(VARIABLES[0])
    assert Notes().are_equal(known, field, lynx.version(1, 0), lost.version(1, 0))
    assert not Notes().are_equal(known, field, lynx.version(1, 0), orca.version(1, 0))


def test_a_cursor_whose_selector_has_a_grid_keeps_its_name():
    taken = {"area": "60/0/40/20", "grid": "5/5"}
    keys, extraction = split_selector({"expver": "0001"} | taken)
    assert extraction == taken
    assert split_selector(keys) == (keys, {})
    assert Followed(None, parse_request(keys)).cursor_name("maps") == "maps\n5323362d64739744"
