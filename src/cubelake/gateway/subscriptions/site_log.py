"""One site's log of a simulation, as far as a subscriber has heard it. No I/O."""

import functools
import itertools
from collections import defaultdict, deque
from collections.abc import Collection, Container, Iterator
from typing import NamedTuple

import numpy as np

from cubelake.catalog.runs.same_bytes import is_named
from cubelake.catalog.runs.stamps import Stamps
from cubelake.catalog.runs.whole_log import CAUSE, Act
from cubelake.gateway.subscriptions.calls import Acts, Entry, SiteSource
from cubelake.gateway.subscriptions.key_table import Key
from cubelake.gateway.subscriptions.naming import unpack_keys
from cubelake.gateway.subscriptions.sources import forecast_start
from cubelake.model.caching import cached_property
from cubelake.model.moments import Moment, Moments

Variables = frozenset[int]  # by their hashes
VersionName = tuple[str, str, int, int]  # the site, log, number and era of its first saving
NONE = Variables()
HIDES = Act.WITHDRAW, Act.SUPERSEDE
AT_ONCE = 1e-3  # seconds between the stamps of one call's changes at several sites, at most


class Effect(NamedTuple):
    """What one change does to the followed fields of its step."""

    number: int
    act: Act
    variables: Variables
    at: float  # by its site's clock, or as near to that as is known
    version: VersionName | None  # that it saves or copies
    cause: complex  # as in WholeLog.causes
    round: complex  # likewise

    @property
    def hides(self) -> bool:
        return self.act in HIDES

    @property
    def is_ordered(self) -> bool:
        """Whether an order for the whole lake made it."""
        return self.cause.real > 0


class Log:
    def __init__(self, site: str, source: SiteSource, mark: str, settled: int) -> None:
        self.site, self.source, self.mark = site, source, mark
        self.place = site, source.name
        self.settled = settled  # Changes up to it were there before the other sites were asked.
        self.entries, self.heard = deque(source.entries), source.heard
        self.is_short = False  # whether the merge needs a change beyond `entries`
        self.is_awaited = False  # whether it needs one that the site will log after its maintenance
        # The changes whose bytes have been compared with other sites'. None stands for all.
        self.compared: Container[int] | None = None
        self.to_compare = set[tuple[Log, Log]]()  # before the merge can tell its next change
        # These two have only the steps that were unpacked.
        self.effects = defaultdict[Moment, list[Effect]](list)  # heard or not, in order
        self._live = defaultdict[Moment, Variables](Variables)

    @property
    def is_heard(self) -> bool:
        return self.heard.after >= self.source.last

    @property
    def last_before_rescue(self) -> int:
        return self.source.last - self.source.since_rescue

    @property
    def is_settled(self) -> bool:
        return bool(self.entries) and self.entries[0].number <= self.settled

    @cached_property
    def forecast_start(self) -> int | None:
        return forecast_start(self.source.name, self.source.default_names)

    @cached_property
    def variables(self) -> dict[str, Variables]:
        hashes = self.source.variables.items()
        return {name: frozenset(np.frombuffer(own, "<u8").tolist()) for name, own in hashes}

    @cached_property
    def keys(self) -> dict[int, Key]:
        return {code: key for own in self.source.keys for code, key in unpack_keys(own).items()}

    @cached_property
    def sent(self) -> dict[int, Entry]:
        return {entry.number: entry for entry in self.source.entries}

    def entry(self, number: int) -> Entry | None:
        """It returns None, and asks for more, if that change has not been sent."""
        self.is_short |= number not in self.sent
        return self.sent.get(number)

    def next_of(self, moment: Moment) -> Entry | None:
        """The step's next change, if it has been sent."""
        numbers = (effect.number for effect in self.effects[moment])
        return self.entry(next(itertools.filterfalse(self.heard.has, numbers)))

    def next_step(self) -> Moment | None:
        """Returns the time of its next plain step, among the changes that have been sent."""
        while self._steps and self.heard.has(self._steps[0].number):
            self._steps.popleft()
        return self._steps[0].moment if self._steps else None

    @cached_property
    def _steps(self) -> deque[Entry]:
        saves = (entry for entry in self.entries if entry.moment and not entry.ordered_at)
        return deque(entry for entry in saves if entry.is_plain_step)

    def asks_for_rest(self) -> bool:
        """Asks for more changes, unless all the unheard ones have been sent."""
        self.is_short |= self._is_cut_short
        return self._is_cut_short

    @cached_property
    def _is_cut_short(self) -> bool:
        return len(self.source.entries) < len(self.source.heard.unheard(self.source.last))

    def saved_too(self, other: "Log") -> set[Moment]:
        """Returns the moments of its entries at which both logs have saved some variable."""
        found, wanted = set[Moment](), {entry.moment for entry in self.entries if entry.moment}
        for own, theirs in itertools.product(self._saves, other._saves):
            if not self.variables[own.variables].isdisjoint(other.variables[theirs.variables]):
                times = [_times([own.moments]), _times([theirs.moments])]
                both = functools.reduce(np.intersect1d, times, Moments.of(wanted).sortable())
                found.update((int(time.real), int(time.imag)) for time in both)
        return found

    @property
    def _saves(self) -> list[Acts]:
        return [acts for acts in self.source.history or () if acts.act == Act.SAVE]

    def reinstates_before(self, entry: Entry) -> bool:
        """Whether the call that reinstated another log's step has an earlier one unheard here."""
        if entry.kind == "withdrawn" or not (entry.ordered_at and entry.moment):
            return False
        return any(
            not self.heard.has(number)
            for numbers, times, stamps in self._reinstatements
            for number in numbers[
                (numbers > self.heard.after)
                & (times < complex(*entry.moment))
                & (abs(stamps - entry.ordered_at) < AT_ONCE)
            ]
        )

    @cached_property
    def _reinstatements(self) -> list[tuple[np.ndarray, np.ndarray, np.ndarray]]:
        """Their numbers, the times of their steps, and the stamps of their orders."""
        found = []
        for acts in (one for one in self.source.history or () if one.act == Act.REINSTATE):
            causes = self._causes_of(numbers := _numbers(acts))["cause"]
            made = Stamps(self.source.stamps).nearest(numbers, early=False)
            found.append((numbers, _times([acts.moments]), np.where(causes, causes.imag, made)))
        return found

    def latest_beside(self, wanted: Collection[Moment], logs: list["Log"]) -> list[Moment]:
        """Of the other steps that this log leaves standing, those that may be the latest one.

        A site logs no withdrawal of what it has released or has let expire, so another's counts.
        """
        times = _times(self.source.standing.values())
        times = times[~np.isin(times, Moments.of(wanted).sortable())]
        hidden = np.concatenate([times[:0], *(k.heard_hidden for k in logs if k is not self)])
        if len(hidden):
            hidden = hidden[~np.isin(hidden, _times(self.source.live.values()))]
        ends = (own.max() for own in (times, times[~np.isin(times, hidden)]) if len(own))
        return [(int(end.real), int(end.imag)) for end in ends]

    @cached_property
    def heard_hidden(self) -> np.ndarray:
        """The times of the withdrawals that have been heard."""
        own = (acts for acts in self.source.history or () if acts.act in HIDES)
        each = (_times([one.moments])[_numbers(one) <= self.heard.after] for one in own)
        return np.concatenate([_times([]), *each])

    def unpack(self, wanted: Collection[Moment]) -> None:
        """Takes in all that the log has of these steps. The source is `in_full`."""
        source, times = self.source, Moments.of(wanted).sortable()
        for name, packed in source.live.items():
            moments = Moments.unpack(packed)
            for moment in moments[np.isin(moments.sortable(), times)].pairs():
                self._live[moment] |= self.variables[name]
        found = defaultdict[Moment, dict[object, Effect]](dict)
        for acts in source.history or ():
            for moment, effect in self._effects_of(acts, times):
                if part := found[moment].get(key := (effect.number, effect.act, effect.version)):
                    effect = effect._replace(variables=effect.variables | part.variables)
                found[moment][key] = effect
        for moment, own in found.items():
            self.effects[moment] = sorted(own.values(), key=lambda effect: effect.number)

    def _effects_of(self, acts: Acts, times: np.ndarray) -> Iterator[tuple[Moment, Effect]]:
        moments, variables = Moments.unpack(acts.moments), self.variables[acts.variables]
        taken = np.isin(moments.sortable(), times)
        numbers = Moments.unpack(acts.numbers)[taken]
        made = Stamps(self.source.stamps).nearest(numbers.base, early=acts.act in _EARLY).tolist()
        caused = self._causes_of(numbers.base).tolist()
        for moment, (number, original), at, (_, cause, round_) in zip(
            moments[taken].pairs(), numbers.pairs(), made, caused, strict=True
        ):
            version = (*acts.origin, original) if acts.origin else (*self.place, number)
            saved = (*version, acts.era) if acts.act in (Act.SAVE, Act.COPY) else None
            yield moment, Effect(number, acts.act, variables, at, saved, cause, round_)

    def _causes_of(self, numbers: np.ndarray) -> np.ndarray:
        return self._causes[self._causes["first"].searchsorted(numbers, "right") - 1]

    @cached_property
    def _causes(self) -> np.ndarray:
        return np.frombuffer(bytes(CAUSE.itemsize) + self.source.causes, CAUSE)

    def readable(self, moment: Moment) -> Variables:
        return self._live.get(moment, NONE)

    def sets_at(self, moment: Moment) -> Iterator[Variables]:
        """Yields the sets of variables that may have fared differently from others at that step."""
        yield self.readable(moment)
        yield from (effect.variables for effect in self.effects.get(moment, ()))
        yield from (one.variables for one in self.source.same_bytes)

    def equal_to(
        self, version: VersionName, field: int, among: Collection[VersionName]
    ) -> Iterator[list[VersionName]]:
        """Yields those that each note of the site may mean to have that version's bytes."""
        for one, numbers in zip(self.source.same_bytes, self._equal_numbers, strict=True):
            if _is_of(version, one.own) and field in one.variables and version[2] in numbers:
                yield [k for k in among if k[2] == numbers[version[2]] and _is_of(k, one.other)]

    @cached_property
    def _equal_numbers(self) -> list[dict[int, int]]:
        return [dict(Moments.unpack(one.numbers).pairs()) for one in self.source.same_bytes]

    def has_earlier_step(self, than: Entry) -> bool:
        """Whether the change would overtake an earlier step, if it were brought forward."""
        before = itertools.takewhile(lambda entry: entry is not than, self.entries)
        steps = (one.moment for one in before if one.selected and one.kind != "withdrawn")
        return any(at and than.moment and at < than.moment for at in steps)

    def bring_forward(self, entry: Entry) -> None:
        self.entries.remove(entry)
        self.entries.appendleft(entry)

    def hear(self, number: int) -> None:
        self.heard = self.heard.adding(number)
        while self.entries and self.heard.has(self.entries[0].number):
            self.entries.popleft()


_EARLY = Act.SAVE, Act.SUPERSEDE  # With no stamp, these take the time of the change before.


def _numbers(acts: Acts) -> np.ndarray:
    return Moments.unpack(acts.numbers).base


def _times(packed: Collection[bytes]) -> np.ndarray:
    return Moments.unpack(b"".join(packed)).sortable()


def _is_of(version: VersionName, noted: tuple[str | int, ...]) -> bool:
    site, log, _, era = version
    return is_named((site, log, era), noted if era else noted[:2])
