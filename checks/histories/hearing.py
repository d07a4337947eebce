"""What a subscriber must hear, by docs/subscriptions.md. It imports nothing of the product."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from checks.histories.calls import EVERY_KEY, Key
from checks.histories.findings import Disagreement
from checks.histories.model import Run
from checks.histories.naming import keys_in


class News(NamedTuple):
    call: int
    withdrawn: bool
    version: int
    retaken: bool = False  # by a new attempt, unchanged
    expiry: bool = False

    @property
    def optional(self) -> bool:
        return self.retaken or self.expiry


@dataclass
class Chronicle:
    """Each time that a field became readable at some site, or was hidden at the last."""

    news: defaultdict[Key, list[News]] = field(default_factory=lambda: defaultdict(list))
    readable: dict[Key, int] = field(default_factory=dict)
    places: set[tuple[str, Key]] = field(default_factory=set)

    def add(self, run: Run, *, expiry: bool) -> None:
        call, readable, retaken = run.calls, run.readable(), run.retaken
        for key in self.readable.keys() | readable.keys():
            old, new = self.readable.get(key), readable.get(key)
            if old != new or key in retaken:
                if old is not None:
                    self.news[key].append(News(call, True, old, old == new, expiry))
                if new is not None:
                    self.news[key].append(News(call, False, new, old == new))
        self.readable, self.places = readable, set(run.shown())


@dataclass
class Listener:
    """Follows some keys. For each, it knows how much of the news it may have heard."""

    name: str
    keys: frozenset[Key]
    heard: dict[Key, frozenset[int]] = field(default_factory=dict)
    latest: int = 0  # the last day that it has heard of

    def fork(self, name: str) -> "Listener":
        return Listener(name, self.keys, dict(self.heard), self.latest)

    def hear(self, event: Any, chronicle: Chronicle) -> None:
        withdrawn, named = event.kind == "withdrawn", keys_in(event.key)
        said = f"{event.kind} {sorted(named)}"
        if "date" not in event.key:
            raise self._wrong("an event has no time", str(event.key))
        if named - self.keys:
            raise self._wrong("an event's key names fields that are not followed", said)
        told = {key: self._after(key, withdrawn, chronicle.news[key]) for key in named}
        if not any(told.values()):
            raise self._wrong("an event repeats, or tells of nothing", said, named)
        if not withdrawn:
            self._check_step(event, {key: at for key, at in told.items() if at}, said, chronicle)
        for key in sorted(named):
            # A key may also fit fields that the subscriber does not have.
            loose = "number" not in event.key or "param" not in event.key or not told[key]
            apart = {at for at in self._places(key) if loose and _lacks(chronicle.news[key], at)}
            if not told[key] | apart:
                raise self._wrong("an event's key names other fields too", f"{said}: {key}", [key])
            self.heard[key] = frozenset(told[key] | apart)

    def finish(self, chronicle: Chronicle) -> None:
        """The subscription has no more events."""
        for key in sorted(self.keys):
            news = chronicle.news[key]
            done = {at for at in self._places(key) if _next_due(news, at) is None}
            if not done:
                unheard = news[_next_due(news, max(self._places(key))) or 0]
                what = "a withdrawal" if unheard.withdrawn else "a field"
                raise self._wrong(
                    f"{what} is never announced", f"{key} of call {unheard.call}", [key]
                )
            self.heard[key] = frozenset(done)

    def _check_step(
        self, event: Any, told: dict[Key, set[int]], said: str, chronicle: Chronicle
    ) -> None:
        day = next(iter(told)).day
        if day > self.latest and event.kind != "step" and self.keys == EVERY_KEY:
            raise self._wrong("a new latest step comes as a backfill", said, told)
        self.latest = max(day, self.latest)
        call = min(chronicle.news[key][min(at) - 1].call for key, at in told.items())
        for other in self.keys:
            news = chronicle.news[other]
            due = _next_due(news, max(self._places(other)))
            if other.day < day and due is not None and news[due][:2] == (call, False):
                raise self._wrong(
                    "steps come out of order", f"{said} before {other}", [other, *told]
                )
        readable = told.keys() & chronicle.readable.keys()
        standing = {key for key in readable if told[key] == {len(chronicle.news[key])}}
        explicit = "number" in event.key and "param" in event.key
        if event.expired and standing and (explicit or standing == told.keys()):
            raise self._wrong("a readable field is called expired", said, keys_in(event.key))
        there = any((event.site, key) in chronicle.places for key in readable)
        if not event.expired and standing == told.keys() and not there:
            raise self._wrong(
                "an event names a site without its fields", f"{said}: {event.site}", told
            )
        if not event.expired and not readable:
            raise self._wrong(
                "fields that are gone are not called expired", said, keys_in(event.key)
            )

    def _places(self, key: Key) -> frozenset[int]:
        return self.heard.get(key, frozenset([0]))

    def _after(self, key: Key, withdrawn: bool, news: list[News]) -> set[int]:
        """Where it may be once it has heard such an event."""
        places = set()
        for start in self._places(key):
            due = _next_due(news, start)
            for at in range(start, len(news) if due is None else due + 1):
                # An unchanged field comes again only after it was withdrawn.
                repeat = at > start and news[at].optional and not news[at].withdrawn
                if news[at].withdrawn == withdrawn and not repeat:
                    places.add(at + 1)
        return places

    def _wrong(self, rule: str, detail: str, keys: Iterable[Key] = ()) -> Disagreement:
        return Disagreement(f"subscriber: {rule}", f"the {self.name} subscriber: {detail}", keys)


def _next_due(news: list[News], start: int) -> int | None:
    """A field that expired unheard of need not come, if it was saved again."""
    for at in range(start, len(news)):
        fate = next((n for n in range(at + 1, len(news)) if not news[n].retaken), len(news))
        outlived = not news[at].withdrawn and fate + 1 < len(news) and news[fate].expiry
        needed = at == start and news[at].retaken and not news[at].withdrawn
        if needed or not (news[at].optional or outlived):
            return at
    return None


def _lacks(news: list[News], at: int) -> bool:
    """Whether a subscriber that has heard so much may be without the field."""
    if not at or news[at - 1].withdrawn:
        return True
    return next((each.expiry for each in news[at:] if not each.retaken), False)
