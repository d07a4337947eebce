"""What a subscriber must hear, by docs/subscriptions.md. It imports nothing of the product."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from checks.histories.calls import EVERY_KEY, Key
from checks.histories.findings import Disagreement
from checks.histories.model import Run


class News(NamedTuple):
    call: int
    withdrawn: bool


@dataclass
class Chronicle:
    """Each time that a version became readable at some site, or was hidden at the last.

    A key is contested once the two sides of a cut have disagreed about it. Its changes then have
    no one order, and some may be left out, so they are only counted.
    """

    news: defaultdict[Key, list[News]] = field(default_factory=lambda: defaultdict(list))
    contested: set[Key] = field(default_factory=set)
    most_told: Counter[Key] = field(default_factory=Counter)
    changed_at: dict[Key, tuple[str, ...]] = field(default_factory=dict)  # during this cut
    run: Run = field(default_factory=Run)
    may_wait: bool = False  # for news of a version that only the closed site has
    delayed: set[tuple[Key, News]] = field(default_factory=set)  # until that site's return

    def add(self, run: Run, *, expiry: bool) -> None:
        before, self.run = self.run, run
        self.may_wait &= bool(run.closed)
        if expiry:
            return
        old, new = before.versions(), run.versions()
        was_served, served = before.versions(before.serving), run.versions(run.serving)
        for key in EVERY_KEY:
            self.may_wait |= bool(old[key] - new[key] - was_served[key])
            if new[key] - old[key] - served[key]:
                self.may_wait = True
                self.delayed.add((key, News(run.calls, False)))
            self.news[key] += [News(run.calls, True)] * len(old[key] - new[key])
            self.news[key] += [News(run.calls, False)] * len(new[key] - old[key])
        self.contested |= run.rivals()
        if before.silent and not run.silent:
            self.contested |= {key for _, key in before.shown().keys() - run.shown().keys()}
            self.contested |= run.copied_back
        if not (before.silent and run.silent):
            self.changed_at.clear()
        for side in run.sides():
            was, now = before.versions(side), run.versions(side)
            for key in EVERY_KEY:
                self.most_told[key] += len(now[key] - was[key])
                if was[key] - now[key] or now[key] - old[key]:
                    is_first = self.changed_at.setdefault(key, side) == side
                    self.contested.update([] if is_first else [key])
                if was[key] - now[key] and (old[key] & new[key] or len(old[key]) > 1):
                    self.most_told[key] += 1  # The other version comes again.
                    self.contested.add(key)

    def has_one_source(self, key: Key) -> bool:
        """If both sides of a cut have saved it, an event may be of either call."""
        saves = sum(not news.withdrawn for news in self.news[key])
        return key not in self.contested and self.most_told[key] == saves


@dataclass
class Listener:
    name: str
    keys: frozenset[Key]
    heard: dict[Key, tuple[bool, ...]] = field(default_factory=dict)  # True for a withdrawal
    settled: dict[Key, tuple[set[int], int, int]] = field(default_factory=dict)
    latest: int = 0  # the last day that it has heard of

    def fork(self, name: str) -> "Listener":
        return Listener(name, self.keys, dict(self.heard), dict(self.settled), self.latest)

    def hear(self, event: Any, named: set[Key], chronicle: Chronicle) -> None:
        withdrawn, said = event.kind == "withdrawn", f"{event.kind} {sorted(named)}"
        if len({key.day for key in named}) != 1:
            raise self._wrong("an event has not one time", str(event.key))
        if named - self.keys:
            raise self._wrong("an event's key names fields that are not followed", said)
        if stray := {key for key in named if not self._may_hear(key, withdrawn, chronicle)}:
            if stray == named:
                raise self._wrong("an event repeats, or tells of nothing", said)
            raise self._wrong("an event's key names other fields too", f"{said}: {sorted(stray)}")
        for key in named:
            self.heard[key] = (*self.heard.get(key, ()), withdrawn)
        if not withdrawn:
            self._check_order(event, named, said, chronicle)
            self._check_lookups(event, named, said, chronicle)

    def finish(self, chronicle: Chronicle) -> None:
        """The subscription has no more events."""
        versions = chronicle.run.versions()
        for key in sorted(self.keys):
            if key in chronicle.contested:
                self._finish_contested(key, versions[key], chronicle)
            elif unheard := self._next(key, chronicle):
                what = "a withdrawal" if unheard.withdrawn else "a field"
                raise self._wrong(f"{what} is never announced", f"{key} of call {unheard.call}")
            told = len(self.heard.get(key, ()))
            self.settled[key] = versions[key], len(chronicle.news[key]), told

    def _finish_contested(self, key: Key, versions: set[int], chronicle: Chronicle) -> None:
        """The last that it hears is the version that stays."""
        heard = self.heard.get(key, ())
        earlier, changes, told = self.settled.get(key, (set(), 0, 0))
        is_behind = versions != earlier and changes < len(chronicle.news[key]) and not heard[told:]
        if versions and (heard.count(False) < len(versions) or heard[-1] or is_behind):
            raise self._wrong("the version that stays is not the last heard of", str(key))
        ran_out = any(one.ran_out for one in chronicle.run.held if one.key == key)
        if not versions and heard and not heard[-1] and not ran_out:
            raise self._wrong("a withdrawal is never announced", str(key))

    def _next(self, key: Key, chronicle: Chronicle) -> News | None:
        return next(iter(chronicle.news[key][len(self.heard.get(key, ())) :]), None)

    def _may_hear(self, key: Key, withdrawn: bool, chronicle: Chronicle) -> bool:
        if key not in chronicle.contested:
            due = self._next(key, chronicle)
            return due is not None and due.withdrawn == withdrawn
        heard = self.heard.get(key, ())
        most = heard.count(False) if withdrawn else chronicle.most_told[key]
        return heard.count(withdrawn) < most

    def _check_order(self, event: Any, named: set[Key], said: str, chronicle: Chronicle) -> None:
        day = min(named).day
        if day > self.latest and event.kind != "step" and self.keys == EVERY_KEY:
            raise self._wrong("a new latest step comes as a backfill", said)
        self.latest = max(day, self.latest)
        sure = [key for key in named if chronicle.has_one_source(key)]
        told = {chronicle.news[key][len(self.heard[key]) - 1] for key in sure}
        for other in sorted(self.keys - chronicle.contested):
            due = self._next(other, chronicle)
            if other.day < day and due in told and (other, due) not in chronicle.delayed:
                raise self._wrong("steps come out of order", f"{said} before {other}")

    def _check_lookups(self, event: Any, named: set[Key], said: str, chronicle: Chronicle) -> None:
        readable, shown = named & chronicle.run.readable().keys(), chronicle.run.shown()
        standing = {key for key in readable - chronicle.contested if not self._next(key, chronicle)}
        if event.expired and standing:
            raise self._wrong("a readable field is called expired", said)
        there = any((event.site, key) in shown for key in readable)
        if not event.expired and standing == named and not there:
            raise self._wrong("an event names a site without its fields", f"{said}: {event.site}")
        if not event.expired and not readable:
            raise self._wrong("fields that are gone are not called expired", said)

    def _wrong(self, rule: str, detail: str) -> Disagreement:
        return Disagreement(f"subscriber: {rule}", f"the {self.name} subscriber: {detail}")
