"""Events, field by field, for random saves, copies, releases, orders and expiries."""

import functools
import itertools
import random
from collections import Counter

import pytest

from cubelake.catalog.applying import apply
from cubelake.catalog.records import Expire
from cubelake.catalog.runs import stamps
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.merging import Silence, merge
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import Log
from cubelake.gateway.subscriptions.sources import SourceReader, names_of
from cubelake.model.field import Variable
from cubelake.query import VariableIndex, parse_request
from tests.gateway.holders import Holder, agree
from tests.simulations.paper import NAME, date

KEYS = [{"number": m, "param": p} for m in "12" for p in ("167", "165", "151")]
VARIABLES = [Variable({"expver": NAME, "gridspec": "g"} | key, ("date",)) for key in KEYS]
DAYS = 1, 2, 3
FIELDS = [(n, day) for n in range(len(KEYS)) for day in DAYS]
SELECTORS = None, {}, {"param": "167"}, {"number": "1", "param": "165/151"}


@functools.cache
def _matching(key):
    (index := VariableIndex()).add_all(dict(enumerate(VARIABLES)))
    return index.match(parse_request(dict(key)))


def named_by(key):
    """Returns the fields that a selector names."""
    days = [day for day in DAYS if key.get("date", date(day)) == date(day)]
    return set(itertools.product(_matching(tuple(key.items())), days))


class Lake:
    """Three real catalogs, and beside them each site's bytes and state of each field."""

    def __init__(self, skews=(0, 0, 0)):
        names = "kestrel", "orca", "lynx"
        self.sites = [Holder(*own, VARIABLES) for own in zip(names, skews, strict=True)]
        self.shown, self.withdrawn, self.versions = ({s: {} for s in self.sites} for _ in range(3))
        self.now, self.lapsed, self.amended = 100, set(), set()

    def readable(self):
        return {field: v for own in self.shown.values() for field, v in own.items()}

    def holder_of(self, field, but=None):
        return next((s for s in self.sites if field in self.shown[s] and s is not but), None)

    def save(self, site, fields, how="save"):
        for day in sorted({day for _, day in fields}):
            sources = {n: self.holder_of((n, day)) for n, own in sorted(fields) if own == day}
            if how == "copy":
                versions = {n: source.version(day, n) for n, source in sources.items()}
                site.save_copy(day, self.now, versions)
            else:
                site.save(day, self.now, members=list(sources))
            for n, source in sources.items():
                if how == "save unseen":
                    site.find_equal(source, day, [n])
                self.shown[site][n, day] = self.shown[source][n, day] if source else self.now
                self.versions[site][n, day] = site.version(day, n)
                for withdrawn in self.withdrawn.values():
                    withdrawn.pop((n, day), None)

    def order(self, site, kind, fields):
        before, after = self.shown, self.withdrawn
        before, after = (after, before) if kind == "reinstated" else (before, after)
        named = [(one, field) for one in self.sites for field in sorted(fields & {*before[one]})]
        self.amended |= fields if kind == "reinstated" else set()
        site.give(kind, [(field, self.versions[one][field]) for one, field in named], self.now)
        for one, field in named:
            content = before[one].pop(field)
            if kind != "superseded":
                after[one][field] = content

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
        self.amended |= fields if act == "save unseen" else set()
        if act == "save":
            self.save(site, fields - readable.keys())
        elif act in ("copy", "save unseen"):
            self.save(site, (fields & readable.keys()) - self.shown[site].keys(), act)
        elif act == "correct":
            self.order(site, "superseded", fields)
            self.save(site, fields)
        elif act in ("withdrawn", "reinstated"):
            self.order(site, act, fields)
        elif act == "release":
            for n, day in sorted(fields & self.shown[site].keys()):
                if self.holder_of((n, day), but=site):
                    site.release(day, self.now, [n])
                    del self.shown[site][n, day]
        elif act == "expire":
            site.apply(Expire(2e9))
            self.shown[site], self.withdrawn[site] = {}, {}
            self.lapsed |= readable.keys() - self.readable().keys()
        agree(self.sites)
        for one in self.sites:
            assert {(n, day) for n, day in FIELDS if one.holds(day, n)} == self.shown[one].keys()


class Subscriber:
    """It keeps the text of its position, and what it has heard of each field."""

    def __init__(self, lake, selector):
        self.lake, self.position, self.mirror = lake, Position().text(), {}
        self.heard, self.turns = {field: [] for field in FIELDS}, {}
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

    def check_order(self, readable):
        """Versions that were never hidden came in the order of the log that saved them."""
        reached = {}
        for field in sorted(readable - self.lake.amended, key=self.turns.get):
            origin, number = self.lake.versions[self.lake.holder_of(field)][field]
            assert number >= reached.get(origin, 0)
            reached[origin] = number

    def catch_up(self, dice):
        """Returns how often each field was told, and how often it was withdrawn."""
        told, withdrawn, limit = Counter(), Counter(), dice.choice([3, 1000, 1000])
        while (events := self.poll(limit, dice.choice([1, 1000, 1000]))) is not None:
            for event in events:
                fields = named_by(event.key)
                assert fields <= self.fields
                for field in fields:
                    self.heard[field].append(event.kind == "withdrawn")
                if event.kind == "withdrawn":
                    assert fields <= self.mirror.keys()
                    withdrawn.update(fields)
                    self.mirror = {f: v for f, v in self.mirror.items() if f not in fields}
                    continue
                assert fields & self.mirror.keys() <= self.lake.lapsed, "told twice"
                (site,) = (one for one in self.lake.sites if one.name == event.site)
                assert event.expired or fields & self.lake.shown[site].keys()
                told.update(fields)
                self.turns |= dict.fromkeys(fields, 1 + max(self.turns.values(), default=0))
                readable = {} if event.expired else self.lake.readable()
                self.mirror |= {field: readable.get(field) for field in fields}
        readable = {f: v for f, v in self.lake.readable().items() if f in self.fields}
        assert readable.items() <= self.mirror.items()
        assert self.mirror.keys() - readable.keys() <= self.lake.lapsed
        self.check_order(readable.keys())
        return told, withdrawn


ACTS = (
    3 * ["save", "copy"] + 2 * ["reinstated", "release", "withdrawn"] + ["correct", "save unseen"]
)


def follow(seed, acts, say=None):
    dice, lake = random.Random(seed), Lake((0, 7, -7) if seed % 3 == 2 else (0, 0, 0))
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
    lagging.catch_up(dice)
    late.catch_up(dice)
    if not (lake.lapsed or seed % 3 == 2):
        assert late.heard == lagging.heard == live.heard


MISLED_BY_CLOCKS = 695, 1526, 1733, 1814, 2294  # They put a correction before what it corrects.


@pytest.mark.parametrize("seed", [*range(48), *MISLED_BY_CLOCKS])
def test_each_field_is_told_as_it_comes_and_goes(seed, monkeypatch):
    monkeypatch.setattr(stamps, "STAMPS_KEPT", 2 if seed % 2 else 32)
    follow(seed, ACTS + ["expire"] * (seed % 4 > 1))


@pytest.mark.parametrize("seed", range(8))
def test_several_orders_in_one_entry_are_told_in_turn(seed):
    dice, lake = random.Random(seed), Lake()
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
        before = set(lake.shown[site])
        lake.order(site, "withdrawn" if dice.random() < 0.6 else "reinstated", named)
        withdrawals.update(before - lake.shown[site].keys())
    assert subscriber.catch_up(dice)[1] == withdrawals


def test_a_late_subscriber_hears_once_of_a_field_that_several_sites_corrected(monkeypatch):
    monkeypatch.setattr(stamps, "STAMPS_KEPT", 2)
    follow(6092, ACTS)


def test_a_released_version_that_another_site_serves_keeps_its_turn():
    follow(4580, ACTS)


def test_each_of_many_withdrawals_of_parts_of_one_step_is_told():
    dice, lake = random.Random(0), Lake()
    site, live, late = lake.sites[0], Subscriber(lake, None), Subscriber(lake, None)
    lake.save(site, {(n, 1) for n in range(len(KEYS))})
    late.catch_up(dice), live.catch_up(dice)
    for turn in range(41):
        lake.now += 1
        lake.order(site, "reinstated" if turn % 2 else "withdrawn", {(0, 1)})
        assert live.catch_up(dice)[1 - turn % 2] == {(0, 1): 1}
    assert late.catch_up(dice)[1] and (0, 1) not in late.mirror
