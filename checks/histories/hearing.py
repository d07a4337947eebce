"""What a subscriber must hear, by docs/subscriptions.md. It imports nothing of the product."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import permutations
from typing import Any, NamedTuple

from checks.histories.calls import EVERY_KEY, SITES, Key
from checks.histories.findings import Disagreement
from checks.histories.model import Run


class News(NamedTuple):
    call: int
    withdrawn: bool
    edition: int
    is_named: bool = False  # An upload may save one stream's steps before another's.
    by_attempt: bool = False  # Of a withdrawal: whether a restart or a takeover made it.

    @property
    def change(self) -> tuple[int, bool, bool]:
        return self.call, self.withdrawn, self.is_named


class Progress(NamedTuple):
    """One way to read the events that a subscriber has had for a key."""

    told: frozenset[News] = frozenset()
    owed: frozenset[int] = frozenset()  # editions that come again, since a rival was withdrawn


@dataclass
class Chronicle:
    """Each time that a version became readable, or was hidden. Each is announced exactly once.

    A key is contested once it has had two versions at a time. Changes that knew nothing of each
    other may then come in either order.
    """

    news: defaultdict[Key, list[News]] = field(default_factory=lambda: defaultdict(list))
    contested: set[Key] = field(default_factory=set)
    rivals: set[tuple[Key, int, int]] = field(default_factory=set)  # two editions
    unheard_at: dict[tuple[Key, News], set[str]] = field(default_factory=dict)  # during this cut
    unordered: set[tuple[Key, News, News]] = field(default_factory=set)
    may_skip: bool = (
        True  # a rival that a higher attempt has hidden, by "Two versions of one field"
    )
    run: Run = field(default_factory=Run)
    may_wait: bool = False  # for news of a version that only a closed site has
    delayed: set[tuple[Key, News]] = field(default_factory=set)  # until that site's return

    def add(self, run: Run) -> None:
        before, self.run = self.run, run
        self.may_wait &= bool(run.closed)
        for key in {one.key for one in run.held}:
            self._add_withdrawals(key, before)
            self._add_saves(key, before)
            for pair in permutations(_editions(run, key), 2):
                self.rivals.add((key, *pair))
                self.contested.add(key)
        if not run.is_cut:
            self.unheard_at.clear()

    def _add_withdrawals(self, key: Key, before: Run) -> None:
        run, old, new = self.run, _editions(before, key), _editions(self.run, key)
        held = [one for one in run.held if one.key == key]
        editions = {one.edition for one in held}  # Two become one once their bytes are compared.
        news = self.news[key] = [each for each in self.news[key] if each.edition in editions]
        for edition, last in {each.edition: each for each in news}.items():
            left = old.get(edition, set()) - new.get(edition, set())
            latest = {one.site: one.state for one in held if one.edition == edition}
            hidden = [site for site in left if latest.get(site) in ("withdrawn", "superseded")]
            if last.withdrawn and edition in old and edition in new and not run.is_cut:
                news.remove(last)  # A higher attempt has kept its copy behind the cut.
            elif hidden and not last.withdrawn and (run.is_cut or edition not in new):
                restart = max(one.restarted_by for one in held if one.edition == edition)
                is_taken = any(one.is_taken_over for one in held if one.edition == edition)
                by_attempt = bool(restart) or is_taken
                news.append(News(restart or run.calls, True, edition, by_attempt=by_attempt))
                self.unheard_at[key, news[-1]] = set(SITES).difference(*map(run.side_of, hidden))
                self.may_wait |= old[edition].issubset(before.closed)

    def _add_saves(self, key: Key, before: Run) -> None:
        old = _editions(before, key)
        for edition, sites in _editions(self.run, key).items():
            if edition in old:
                continue
            new = (one for one in self.run.held if (one.key, one.edition) == (key, self.run.calls))
            saved = News(self.run.calls, False, edition, any(one.is_named for one in new))
            for earlier in self.news[key]:
                if sites & self.unheard_at.get((key, earlier), set()):
                    self.unordered.add((key, earlier, saved))
                    self.rivals.add((key, earlier.edition, edition))
                    self.contested.add(key)
            self.news[key].append(saved)
            if sites.issubset(self.run.closed):
                self.may_wait = True
                self.delayed.add((key, saved))

    def readings(self, key: Key, heard: tuple[bool, ...]) -> set[Progress]:
        """An event does not say which version it means, so there may be several."""
        readings = {Progress()}
        for withdrawn in heard:
            readings = {new for old in readings for new in self._advance(key, old, withdrawn)}
            for pair in self._outdone_rivals(key) if self.may_skip else ():
                spared = (each for each in readings if self._has_another(key, each, *pair))
                readings |= {Progress(each.told.union(pair), each.owed) for each in spared}
        return readings

    def _outdone_rivals(self, key: Key) -> Iterator[tuple[News, News]]:
        """The saving and the withdrawal of each that a higher attempt has hidden."""
        saves: dict[int, News] = {}
        for news in self.news[key]:
            if not news.withdrawn:
                saves[news.edition] = news
            elif news.by_attempt and any((key, news.edition) == each[:2] for each in self.rivals):
                yield saves.pop(news.edition), news

    def _has_another(self, key: Key, at: Progress, saved: News, hidden: News) -> bool:
        """Whether the subscriber lacks this version, and has one that was not hidden with it."""
        together = {e.edition for e in self.news[key] if e.withdrawn and e.call == hidden.call}
        return saved not in at.told and bool(self._standing(key, at) - together)

    def _standing(self, key: Key, at: Progress) -> set[int]:
        last = {each.edition: each for each in self.news[key] if each in at.told}
        return {edition for edition, each in last.items() if not each.withdrawn}

    def _advance(self, key: Key, at: Progress, withdrawn: bool) -> Iterator[Progress]:
        news = self.news[key]
        untold = [each for each in news if each not in at.told]
        for edition in () if withdrawn else at.owed:
            yield Progress(at.told, at.owed - {edition})
        for place, due in enumerate(untold):
            if due.withdrawn != withdrawn or any(
                self._precedes(key, e, due) for e in untold[:place]
            ):
                continue
            # One call's withdrawal of a key is one event, however many versions it hides.
            standing = self._standing(key, at)
            alike = (each for each in untold if withdrawn and each.change == due.change)
            told = {due, *(each for each in alike if each.edition in standing)}
            again = {
                one for one in standing if withdrawn and (key, one, due.edition) in self.rivals
            }
            yield Progress(at.told | told, (at.owed | again) - {each.edition for each in told})

    def _precedes(self, key: Key, earlier: News, later: News) -> bool:
        if key not in self.contested or earlier.edition == later.edition:
            return True
        is_replaced = earlier.withdrawn and not later.withdrawn
        return is_replaced and (key, earlier, later) not in self.unordered


def _editions(run: Run, key: Key) -> dict[int, set[str]]:
    """The readable ones, with their sites."""
    editions: dict[int, set[str]] = {}
    for one in run.held:
        if one.key == key and one.state == "live":
            editions.setdefault(one.edition, set()).add(one.site)
    return editions


@dataclass
class Listener:
    name: str
    keys: frozenset[Key]
    heard: dict[Key, tuple[bool, ...]] = field(default_factory=dict)  # True for a withdrawal
    latest: int = 0  # the last day that it has heard of

    def fork(self, name: str) -> "Listener":
        return Listener(name, self.keys, dict(self.heard), self.latest)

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
        for key in sorted(self.keys):
            news, staying = chronicle.news[key], _editions(chronicle.run, key)
            readings = chronicle.readings(key, self.heard.get(key, ()))
            whole = [each for each in readings if len(each.told) == len(news)]
            if not whole:
                told = max((each.told for each in readings), key=len, default=frozenset())
                unheard = next(each for each in news if each not in told)
                what = "a withdrawal" if unheard.withdrawn else "a field"
                raise self._wrong(f"{what} is never announced", f"{key} of call {unheard.call}")
            if all(each.owed & staying.keys() for each in whole):
                raise self._wrong("the version that stays is not the last heard of", str(key))

    def _next(self, key: Key, chronicle: Chronicle) -> News | None:
        return next(iter(chronicle.news[key][len(self.heard.get(key, ())) :]), None)

    def _may_hear(self, key: Key, withdrawn: bool, chronicle: Chronicle) -> bool:
        return bool(chronicle.readings(key, (*self.heard.get(key, ()), withdrawn)))

    def _check_order(self, event: Any, named: set[Key], said: str, chronicle: Chronicle) -> None:
        day = min(named).day
        if day > self.latest and event.kind != "step" and self.keys == EVERY_KEY:
            raise self._wrong("a new latest step comes as a backfill", said)
        self.latest = max(day, self.latest)
        sure = named - chronicle.contested
        told = {chronicle.news[key][len(self.heard[key]) - 1].change for key in sure}
        for other in sorted(self.keys - chronicle.contested):
            due = self._next(other, chronicle)
            is_owed = due and due.change in told and (other, due) not in chronicle.delayed
            if other.day < day and is_owed:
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
