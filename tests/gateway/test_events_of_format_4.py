"""Events for random histories in format 4, whose copies and orders name no version."""

import copy
import functools
import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from cubelake.catalog.applying import apply
from cubelake.catalog.records import Expire
from cubelake.catalog.runs import stamps
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.merging import Silence, merge
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import Log
from cubelake.gateway.subscriptions.sources import SourceReader, names_of
from cubelake.query import parse_request
from tests.gateway.test_events_against_a_model import (
    DAYS,
    FIELDS,
    KEYS,
    SELECTORS,
    VARIABLES,
    named_by,
)
from tests.simulations.older_readers import read_copies_as_format_4
from tests.simulations.paper import NAME, Site


@pytest.fixture(autouse=True)
def older_reader(monkeypatch):
    read_copies_as_format_4(monkeypatch)


class Lake:
    """Three real catalogs, and beside them each site's version and state of each field."""

    def __init__(self, version=4):
        names = "kestrel", "orca", "lynx"
        self.sites = [Site(name, variables=VARIABLES, version=version) for name in names]
        self.shown, self.withdrawn = ({site: {} for site in self.sites} for _ in range(2))
        self.now, self.lapsed, self.ever = 100, set(), set()

    def readable(self):
        return {field: v for own in self.shown.values() for field, v in own.items()}

    def save(self, site, fields, versions=None):
        for day in sorted({day for _, day in fields}):
            lasts = {name: one.last for name, one in site.state.tables.streams.items()}
            members = sorted(n for n, own in fields if own == day)
            site.save(day, self.now, members=members, attempt=1)
            for name, stream in site.state.tables.streams.items() if versions else ():
                if stream.last > lasts.get(name, 0):
                    stream.note_copied(stream.last)
        for field in fields:
            self.shown[site][field] = versions[field] if versions else self.now
            self.withdrawn[site].pop(field, None)
        self.ever |= fields

    def order(self, site, kind, days, keys):
        added = site.order(
            "reinstate" if kind == "reinstated" else "withdraw", days, self.now, **keys
        )
        orders = tuple(replace(one, kind=kind) for one in added.facts.withdrawals[site.name])
        site.apply(replace(added, facts=replace(added.facts, withdrawals={site.name: orders})))

    def change(self, dice, acts):
        self.now += 1
        act, site = dice.choice(acts), dice.choice(self.sites)
        days = dice.choice([DAYS, [dice.choice(DAYS)]])
        keys = {
            "number": dice.choice(["1", "2", "1/2", "1/2"]),
            "param": dice.choice(["167", "165", "167/151", "167/165/151", "167/165/151"]),
        }
        fields, readable = {f for f in named_by(keys) if f[1] in days}, self.readable()
        self.said = act, site.name, days, keys
        if act == "save":
            self.save(site, fields - readable.keys())
        elif act == "copy":
            self.save(site, (fields & readable.keys()) - self.shown[site].keys(), readable)
        elif act == "correct":
            for one in self.sites:
                self.order(one, "superseded", days, keys)
                self.shown[one] = {f: v for f, v in self.shown[one].items() if f not in fields}
            self.save(site, fields)
        elif act in ("withdraw", "withdraw there"):
            for one in self.sites if act == "withdraw" else [site]:
                self.order(one, "withdrawn", days, keys)
                for field in fields & self.shown[one].keys():
                    self.withdrawn[one][field] = self.shown[one].pop(field)
        elif act == "reinstate":
            for one in dice.choice([self.sites, [site]]):
                own, now = self.withdrawn[one], self.readable()
                if all(now.get(f, own[f]) == own[f] for f in fields & own.keys()):
                    self.order(one, "reinstated", days, keys)
                    self.shown[one] |= {field: own.pop(field) for field in fields & own.keys()}
        elif act == "expire":
            site.apply(Expire(2e9))
            self.lapsed |= self.shown[site].keys()
            self.shown[site], self.withdrawn[site] = {}, {}
        for one, other in itertools.product(self.sites, self.sites):
            one.hear(other)
        for one in self.sites:
            assert {(n, day) for n, day in FIELDS if one.holds(day, n)} == self.shown[one].keys()


class Subscriber:
    """It keeps the text of its position, and the version of each field that it last read."""

    def __init__(self, lake, selector):
        self.lake, self.position, self.mirror = lake, Position().text(), {}
        self.missed = set()
        self.fields, self.followed = named_by(selector or {}), Followed(NAME)
        if selector is not None:
            self.followed = Followed(request=parse_request({"expver": NAME} | selector))

    def poll(self, limit, most):
        position, logs = Position.parse(self.position), []
        for site in (one for one in self.lake.sites if names_of(one.view, self.followed)):
            heard = position.bookmarks.get(site.name, {}).get(NAME, Bookmark())
            source = SourceReader(site.view, self.followed, in_full=True).read(NAME, heard, limit)
            logs.append(Log(site.name, source, "", source.last))
        events = list(itertools.islice(filter(None, merge(logs, position, Silence())), most))
        if position.text() == self.position and any(log.is_short for log in logs):
            return self.poll(2 * limit, most)
        is_done = not events and all(log.is_heard for log in logs)
        assert is_done or position.text() != self.position
        self.position = position.text()
        return None if is_done else events

    def catch_up(self, dice):
        """Returns how often each field was told, and how often it was withdrawn."""
        told, withdrawn, limit = Counter(), Counter(), dice.choice([3, 1000, 1000])
        while (events := self.poll(limit, dice.choice([1, 1000, 1000]))) is not None:
            for event in events:
                fields = named_by(event.key)
                assert fields <= self.fields
                (site,) = (one for one in self.lake.sites if one.name == event.site)
                if event.kind == "withdrawn":
                    assert fields & (self.mirror.keys() | self.missed)
                    withdrawn.update(fields & self.mirror.keys())
                    self.mirror = {f: v for f, v in self.mirror.items() if f not in fields}
                    continue
                readable = self.lake.readable()
                self.missed |= fields if event.expired else fields - readable.keys()
                fields &= self.lake.ever if event.expired else readable.keys()
                assert fields & self.mirror.keys() <= self.lake.lapsed, "told twice"
                if not event.expired:
                    assert fields & self.lake.shown[site].keys()
                    told.update(fields)
                    self.mirror |= {field: readable[field] for field in fields}
        readable = {f: v for f, v in self.lake.readable().items() if f in self.fields}
        assert readable.items() <= self.mirror.items()
        assert self.mirror.keys() - readable.keys() <= self.lake.lapsed
        return told, withdrawn


ACTS = 3 * ["save", "copy"] + 2 * ["reinstate", "withdraw there"] + ["correct", "withdraw"]


def follow(seed, acts, say=None):
    dice, lake = random.Random(seed), Lake()
    selector = dice.choice(SELECTORS)
    live, lagging, late = (Subscriber(lake, selector) for _ in range(3))
    for _ in range(dice.choice([6, 12, 20])):
        before = lake.readable().items()
        lake.change(dice, acts)
        say and say(lake.said)
        now, (told, withdrawn) = lake.readable().items(), live.catch_up(dice)
        assert told == Counter({field for field, _ in now - before} & live.fields)
        gone = {field for field, _ in before - now} & live.fields
        assert withdrawn == Counter(gone if lake.said[0] != "expire" else ())
        if dice.random() < 0.2:
            lagging.catch_up(dice)
    resumed = copy.deepcopy(lagging, {id(lake): lake, id(lagging.followed): lagging.followed})
    lagging.catch_up(dice)
    late.catch_up(dice)
    for site in lake.sites:
        site.upgrade()
    assert live.catch_up(dice) == ({}, {})
    resumed.catch_up(dice)
    Subscriber(lake, selector).catch_up(dice)


HEARD_COPIES = 651, 1584, 2139  # A copy was heard before the next version was saved.


@pytest.mark.parametrize("seed", [*range(40), 974, 2343, 5897, 6779, 10024, *HEARD_COPIES])
def test_each_field_is_told_as_it_comes_and_goes(seed, monkeypatch):
    monkeypatch.setattr(stamps, "STAMPS_KEPT", 2 if seed % 2 else 32)
    follow(seed, ACTS + ["expire"] * (seed % 4 > 1))


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize("seed", range(8))
def test_several_orders_in_one_entry_are_told_in_turn(seed, version):
    dice, lake = random.Random(seed), Lake(version)
    site, fields = lake.sites[0], {(n, 1) for n in range(len(KEYS))}
    for part in {(0, 1), (1, 1)}, fields - {(0, 1), (1, 1)}:
        lake.save(site, part)
    (subscriber := Subscriber(lake, None)).catch_up(dice)
    site.apply, withdrawals = functools.partial(apply, site.state), Counter()
    site.state.index += 1
    for _ in range(6):
        lake.now += 1
        keys = {
            "number": dice.choice(["1", "1/2"]),
            "param": dice.choice(["167", "165/151", "all"]),
        }
        named = named_by(keys if keys["param"] != "all" else {"number": keys["number"]}) & fields
        is_withdrawal = dice.random() < 0.6
        lake.order(site, "withdrawn" if is_withdrawal else "reinstated", [1], keys)
        held = {field for field in fields if site.holds(1, field[0])}
        withdrawals.update((lake.shown[site].keys() - held) & named)
        lake.shown[site] = dict.fromkeys(held, 100)
    assert subscriber.catch_up(dice)[1].keys() == withdrawals.keys()


def test_a_late_subscriber_hears_once_of_a_field_that_several_sites_corrected(monkeypatch):
    monkeypatch.setattr(stamps, "STAMPS_KEPT", 2)
    follow(6092, ACTS)


def test_a_version_comes_back_only_after_the_later_one_that_was_withdrawn(monkeypatch):
    monkeypatch.setattr(stamps, "STAMPS_KEPT", 2)
    follow(3909, ACTS)


def test_each_of_many_withdrawals_of_parts_of_one_step_is_told():
    dice, lake = random.Random(0), Lake()
    site, live, late = lake.sites[0], Subscriber(lake, None), Subscriber(lake, None)
    lake.save(site, {(n, 1) for n in range(len(KEYS))})
    late.catch_up(dice), live.catch_up(dice)
    for turn in range(41):
        lake.now += 1
        lake.order(site, "reinstated" if turn % 2 else "withdrawn", [1], KEYS[0])
        lake.shown[site] = {(n, 1): 100 for n in range(len(KEYS)) if site.holds(1, n)}
        assert live.catch_up(dice)[1 - turn % 2] == {(0, 1): 1}
    assert late.catch_up(dice)[1] and (0, 1) not in late.mirror
