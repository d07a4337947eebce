"""Live, late and resumed subscribers."""

import random
import warnings
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from checks.histories.calls import EVERY_KEY, MEMBERS, Call
from checks.histories.findings import Disagreement
from checks.histories.hearing import Chronicle, Listener
from checks.histories.model import Run
from checks.histories.naming import Names
from cubelake.errors import NotFound, Unavailable


@dataclass
class Subscriber:
    followed: Any
    listener: Listener
    position: str | None = None
    failed: bool = False


class Subscribers:
    def __init__(
        self, lakes: dict[str, Any], names: Names, dice: random.Random, *, by_name: bool
    ) -> None:
        self._lakes, self._names, self._dice, self._by_name = lakes, names, dice, by_name
        self._chronicle = Chronicle()
        self._live = self._subscriber("live", dice)
        self._places: list[Subscriber] = []  # from which one could resume

    def note(self, run: Run) -> None:
        self._chronicle.add(run)

    def demand_every_event(self) -> None:
        self._chronicle.may_skip = False

    def checks(self) -> list[Callable[[Run, random.Random], None]]:
        return [self.check_late, self.check_resumed]

    def check_live(self, run: Run) -> None:
        if not run.is_cut and not self._live.failed:
            self._catch_up(self._live, self._dice)

    def check_late(self, run: Run, dice: random.Random) -> None:
        if not run.is_cut:
            self._catch_up(self._subscriber("late", dice), dice)

    def check_resumed(self, run: Run, dice: random.Random) -> None:
        for place in [] if run.is_cut else dice.sample(self._places, min(2, len(self._places))):
            listener = place.listener.fork("resumed")
            self._catch_up(Subscriber(place.followed, listener, place.position), dice)

    def _subscriber(self, name: str, dice: random.Random) -> Subscriber:
        if dice.random() < 0.25 and self._by_name:
            return Subscriber(self._names.stream, Listener(f"{name} (by name)", EVERY_KEY))
        members = dice.choice([MEMBERS, MEMBERS, MEMBERS[:1], MEMBERS[1:]])
        every = self._names.params
        params = dice.choice([every, every, every[:1], every[1:]])
        call = Call("subscribe", members, params)
        selector = self._names.selector(call)
        keys = EVERY_KEY if selector == self._names.run else frozenset(call.keys)
        return Subscriber(selector, Listener(f"{name} ({selector})", keys))

    def _catch_up(self, subscriber: Subscriber, dice: random.Random) -> None:
        listener = subscriber.listener
        events = list(
            self._events(subscriber, self._lakes[dice.choice(self._chronicle.run.serving)])
        )
        try:
            for event in events:
                listener.hear(event, self._names.keys_in(event.key), self._chronicle)
                subscriber.position = event.position
                place = Subscriber(subscriber.followed, listener.fork(""), event.position)
                self._places.append(place)
            if not self._chronicle.may_wait:
                listener.finish(self._chronicle)
        except Disagreement as found:
            subscriber.failed = True
            found.detail += f". It got: {', '.join(map(self._spelled, events)) or 'nothing'}"
            raise

    def _events(self, subscriber: Subscriber, lake: Any) -> Iterator[Any]:
        with warnings.catch_warnings(action="ignore"):
            try:
                yield from lake.subscribe(subscriber.followed, after=subscriber.position, timeout=0)
            except NotFound:  # Nothing matches yet.
                return
            except Unavailable:
                if not self._chronicle.may_wait:
                    raise

    def _spelled(self, event: Any) -> str:
        keys = " ".join(map(str, sorted(self._names.keys_in(event.key))))
        return f"{event.kind}({keys} at {event.site}{' expired' * event.expired})"
