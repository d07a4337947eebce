"""Makes one order of the logs that several sites keep of a simulation. No I/O.

The invariant: a subscriber has been told of a field, and not of its withdrawal, just when the
changes that its position has heard leave that field standing in some log. That holds in whatever
order the logs are read, so a wrong clock can cost only order. A field that can be read is left
untold only as the copy of one that stands.
"""

import functools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from cubelake.gateway.following.calls import Entry, Epoch, SiteSource
from cubelake.gateway.following.position import Position
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Event, EventKind
from cubelake.simulations.record import RunName, Versions

Variables = frozenset[int]
NONE = Variables()


@dataclass(frozen=True)
class Silence:
    """The sites that did not answer, and that the subscriber waits for."""

    sites: Sequence[str] = ()
    holder: bool = False  # whether any is known to hold what is followed
    lacked_until: float = 0.0  # when they were all last heard to hold none of it

    def spares(self, saved_at: float | None) -> bool:
        """Whether they are known to have nothing from before that time."""
        return not self.sites or (not self.holder and (saved_at or math.inf) < self.lacked_until)


class Log:
    """The unheard part of one source."""

    def __init__(self, site: str, source: SiteSource, mark: str, settled: int) -> None:
        self.site, self.source, self.mark = site, source, mark
        self.settled = settled  # Changes up to it were there before the other sites were asked.
        self.entries, self.heard = deque(source.entries), source.heard
        self.is_short = False  # whether the merge needs a change beyond `entries`
        self.withdrawing = Counter[Moment | None](Moments.unpack(source.withdrawing).pairs())
        self._saves_heard = Counter[tuple[bool, Moment | None]]()  # by whether they are copies
        self._losing = defaultdict[Moment | None, list[str]](list)  # the partial ones among those
        for name, packed in source.losing.items():
            for moment in Moments.unpack(packed).pairs():
                self._losing[moment].append(name)

    @property
    def is_heard(self) -> bool:
        return self.heard.after >= self.source.last

    @property
    def is_settled(self) -> bool:
        return bool(self.entries) and self.entries[0].number <= self.settled

    @functools.cached_property
    def variables(self) -> dict[str, Variables]:
        hashes = self.source.variables.items()
        return {name: frozenset(np.frombuffer(own, "<u8").tolist()) for name, own in hashes}

    @functools.cached_property
    def readable(self) -> set[Moment]:
        return {moment for own in self.source.readable for moment in Moments.unpack(own).pairs()}

    @functools.cached_property
    def _saves(self) -> Counter[tuple[bool, Moment | None]]:
        packed = {False: self.source.saving, True: self.source.copying}
        return Counter((k, at) for k, own in packed.items() for at in Moments.unpack(own).pairs())

    def will_save(self, moment: Moment | None, *, copied: bool) -> bool:
        """Whether an unheard change saves that step, as a copy that stands or as an original."""
        if not (self.source.copying if copied else self.source.saving):
            return False
        return self._saves[copied, moment] > self._saves_heard[copied, moment]

    def may_write(self, moment: Moment | None, variables: Variables) -> bool:
        """Whether an unheard original may have any of these variables of the step."""
        if not self.will_save(moment, copied=False):
            return False
        sent = [e for e in self._changes_of(moment) if e.kind != "withdrawn" and not e.copied]
        if len(sent) < self._saves[False, moment] - self._saves_heard[False, moment]:
            return True
        return any(variables & self.variables[entry.stream] for entry in sent)

    def next_change_of(self, moment: Moment | None) -> Entry | None:
        return next(self._changes_of(moment), None)

    def _changes_of(self, moment: Moment | None) -> Iterator[Entry]:
        return (e for e in self.entries if e.moment == moment and not self.heard.has(e.number))

    def staying(self, moment: Moment | None, held: Variables) -> Variables | None:
        """Returns the step's variables that no unheard change withdraws. None if it all goes."""
        partial = self._losing.get(moment, ())
        if self.withdrawing[moment] > len(partial):
            return None
        return held.difference(*(self.variables[name] for name in partial))

    def unexpired(self, moment: Moment, held: Variables) -> Variables:
        """Of a step's variables, any that is saved again with no withdrawal before had expired."""
        source = self.source
        if self.withdrawing[moment] > 0 or not (source.seen and source.written_at[1:]):
            return held
        again = (self.variables[e.stream] for e in self.entries if e.moment == moment)
        return held.difference(*again) if moment in self.readable else NONE

    def lasting(self, entry: Entry) -> Variables:
        """Returns the variables that a change saves, and that no partial withdrawal takes later."""
        return self.variables[entry.stream] - self.variables.get(entry.lost, NONE)

    def bring_forward(self, moment: Moment | None) -> bool:
        """Puts the next change of that step first. Returns False if the site has not sent it."""
        if change := self.next_change_of(moment):
            self.entries.remove(change)
            self.entries.appendleft(change)
        self.is_short = change is None
        return not self.is_short

    def hear(self, entry: Entry, *, with_withdrawal: bool) -> None:
        self.heard = self.heard.adding(entry.number)
        if entry.kind == "withdrawn":
            self.withdrawing[entry.moment] -= 1
            if entry.lost:
                self._losing[entry.moment].remove(entry.lost)
        elif not (entry.copied and entry.undone_by):
            self._saves_heard[entry.copied, entry.moment] += 1
        if with_withdrawal and entry.undone_by and not self.heard.has(entry.undone_by):
            self.heard = self.heard.adding(entry.undone_by)
            self.withdrawing[entry.moment] -= 1
        while self.entries and self.heard.has(self.entries[0].number):
            self.entries.popleft()


class Told:
    """The steps that the subscriber has been told of, and from which logs.

    The logs must have been looked at `in_full`.
    """

    def __init__(self, logs: list[Log]) -> None:
        self._logs = logs
        # A site of format 2 has no records, and does not say what it will save.
        self._is_sure = not any(k.source.default_names and not k.source.seen for k in logs)
        self.has_copies = any(log.source.copied for log in logs)
        self._steps: defaultdict[Moment, dict[Log, Variables]] = defaultdict(dict)
        ahead = [entry.moment for log in logs for entry in log.entries if entry.moment]
        for log in logs if ahead else ():
            for stream, packed in log.source.standing.items():
                moments = Moments.unpack(packed)
                touched = np.isin(moments.sortable(), Moments.of(ahead).sortable())
                # Of the others, only the last can become the head.
                if len(others := np.flatnonzero(~touched)):
                    touched[others[moments[others].sortable().argmax()]] = True
                for moment in moments[touched].pairs():
                    self._add(log, stream, moment)
        self.head = max(self._steps, default=None)

    def has(self, log: Log, moment: Moment) -> bool:
        return log in self._steps.get(moment, ())

    def others_with(self, log: Log) -> dict[Log, Variables]:
        """Returns the other logs from which the step of this one's next change has been told."""
        holders = self._steps.get(moment, {}) if (moment := log.entries[0].moment) else {}
        return {other: own for other, own in holders.items() if other is not log}

    def holder_of(self, moment: Moment) -> Log:
        return next(iter(self._steps[moment]))

    def in_the_way_of(self, log: Log) -> Log | None:
        """Returns a log with a change of the same step that must be told before this one's next.

        That is the withdrawal of what it replaces, or a copy that makes its withdrawal no news.
        """
        entry = log.entries[0]
        if entry.kind == "withdrawn":
            copies = (k for k in self._logs if k is not log and self._copies_next(k, entry.moment))
            return next(copies, None) if entry.moment and self.has(log, entry.moment) else None
        is_correction = self.has_copies and entry.moment and self.has(log, entry.moment)
        if entry.is_undone and (entry.copied or not is_correction):
            return None
        for other, held in self.others_with(log).items():
            if self.has_copies and not held & log.variables[entry.stream]:
                continue  # Its withdrawal may be a move, which a later copy makes no news.
            stays = other.staying(entry.moment, held)
            if stays is None or (held - stays) & log.lasting(entry):
                return None if self._is_old_news(log, entry) else other
        return None

    def _copies_next(self, log: Log, moment: Moment | None) -> bool:
        """Whether the log is about to copy fields of the step that the subscriber knows."""
        if not log.will_save(moment, copied=True):
            return False
        if self._has_every_original(moment):
            return True
        change = log.next_change_of(moment)
        return bool(change and self._is_old_news(log, change))

    def _is_old_news(self, log: Log, entry: Entry) -> bool:
        """Whether it is a copy, and no original of the fields that it keeps is still to come."""
        if not (entry.copied and self._is_sure):
            return False
        return not any(k.may_write(entry.moment, log.lasting(entry)) for k in self._logs)

    def _has_every_original(self, moment: Moment | None) -> bool:
        """If so, any copy of the step is of bytes that the subscriber has been told of."""
        return self._is_sure and not any(k.will_save(moment, copied=False) for k in self._logs)

    def take(self, log: Log, entry: Entry, moment: Moment) -> EventKind | None:
        """Notes a change. Returns its kind of event, or None if the subscriber needs none."""
        others = self.others_with(log)
        if entry.kind == "withdrawn":
            return self._withdraw(log, entry, moment, others)
        if entry.undone_by and log.heard.has(entry.undone_by):
            return None  # Its withdrawal was passed over, with an earlier version of the step.
        live = (other.unexpired(moment, own) for other, own in others.items())
        is_held = any(own & log.variables[entry.stream] for own in live)
        if is_held and entry.undone_by and not self.has(log, moment):
            return None  # The subscriber has another version, which this one would only disturb.
        is_late = entry.copied and len(self._logs) > 1 and not (others or self.has(log, moment))
        if is_late and entry.undone_by and self._has_every_original(moment):
            return None  # It was on its way when its original was withdrawn.
        self._add(log, entry.stream, moment)
        if self.head is None or moment > self.head:
            self.head = moment
            return "step"
        if not _covers(others.values(), log.variables[entry.stream]):
            return "backfill"
        stays = log.lasting(entry) <= NONE.union(*_staying(others, moment))
        return None if stays or self._is_old_news(log, entry) else "backfill"

    def _withdraw(
        self, log: Log, entry: Entry, moment: Moment, others: dict[Log, Variables]
    ) -> EventKind | None:
        if not self.has(log, moment):
            return None
        holders = self._steps[moment]
        if entry.partial:  # A site of format 2 does not say which variables.
            gone = holders[log] & log.variables.get(entry.lost, holders[log])
            holders[log] -= gone
            if not entry.lost:
                return "withdrawn"
        else:
            gone = holders.pop(log)
        if not holders:
            del self._steps[moment]
            self.head = max(self._steps, default=None) if moment == self.head else self.head
        if not _covers([other.unexpired(moment, own) for other, own in others.items()], gone):
            return "withdrawn"
        stays = _covers(_staying(others, moment), gone)
        return "backfill" if entry.rivalled and stays else None  # These bytes may have been read.

    def _add(self, log: Log, stream: str, moment: Moment) -> None:
        holders = self._steps[moment]
        own = log.variables.get(stream, frozenset())
        holders[log] = holders[log] | own if log in holders else own


def _covers(held: Collection[Variables], variables: Variables) -> bool:
    return bool(held) and variables <= NONE.union(*held)


def _staying(holders: dict[Log, Variables], moment: Moment) -> list[Variables]:
    left = (log.staying(moment, held) for log, held in holders.items())
    return [own for own in left if own is not None]


def merge(
    logs: list[Log], position: Position, silence: Silence, *, exchanged: bool = False
) -> Iterator[Event | None]:
    """Moves `position` over the changes of one simulation that can be told now, one at a time.

    It yields None for one that is not told. `exchanged` says that the sites have given each other
    their records since the settled changes were made.
    """
    if _differing(pair for log in logs for pair in log.source.heeded.items()):
        return  # One site has applied an attempt that may still hide steps at another.
    told = Told(logs) if any(log.source.variables for log in logs) else None
    agreed = exchanged or not differing_records(logs)
    while log := _next_log(logs, told):
        entry = log.entries[0]
        if entry.selected and not (log.is_settled and silence.spares(entry.saved_by)):
            return  # A site that has not answered since may have a change that belongs before it.
        if told and (entry.copied or told.others_with(log)) and not agreed:
            return  # What looks like a copy may be another attempt's, and either may have to go.
        if entry.expired and any(
            entry.moment in other.readable for other in logs if other is not log
        ):
            entry.expired = False  # A copy has outlasted it.
        # A forgotten step has no date left. Its copy is told in its place.
        is_copied = not entry.moment and entry.number <= sum(k.source.copied for k in logs)
        yield _tell(log, told, position, quietly=is_copied)


def differing_records(logs: list[Log]) -> list[RunName]:
    """Returns the records of which the logs' sites have different copies."""
    copies = [pair for log in logs for pair in log.source.seen]
    names = _differing((run.name, seen) for run, seen in copies)
    return sorted({run for run, _ in copies if run.name in names})


def _differing(pairs: Iterable[tuple[str, Versions]]) -> set[str]:
    first: dict[str, Versions] = {}
    return {name for name, versions in pairs if first.setdefault(name, versions) != versions}


def _tell(log: Log, told: Told | None, position: Position, *, quietly: bool) -> Event | None:
    """Moves the position over the log's next change. Returns its event, if it has one."""
    entry = log.entries[0]
    moment = entry.moment if entry.selected else None
    kind: EventKind | None = None if quietly else entry.kind
    if moment and told:
        kind = told.take(log, entry, moment)
    log.hear(entry, with_withdrawal=bool(moment and told and not told.has(log, moment)))
    position.bookmarks.setdefault(log.site, {})[log.source.name] = log.heard
    position.marks[log.site] = log.mark
    position.sequence += kind is not None
    if moment and told and (entry.kind, kind) == ("withdrawn", "backfill"):
        log, entry = told.holder_of(moment), replace(entry, hidden=False, expired=False)
    return _event(log, entry, kind, position.sequence) if kind and entry.selected else None


def _next_log(logs: list[Log], told: Told | None) -> Log | None:
    """Returns the log whose change is next, or None if a site must first send more of its own."""
    if not told and len(logs) == 1:
        return logs[0] if logs[0].entries else None
    unread = [log for log in logs if not log.is_heard]
    if not (unread and all(log.entries for log in unread)):
        return None
    log = _next_of(unread)
    # Jobs side by side can each replace a step of the other before their sites hear of it.
    passed: list[Log] = []
    while told and (other := told.in_the_way_of(log)) and other not in passed:
        if not other.bring_forward(log.entries[0].moment):
            return None
        if not told.has_copies:  # Only with copies can a third log be in the way of that one.
            return other
        passed.append(log)
        log = other
    return log


def _next_of(unread: list[Log]) -> Log:
    """The log whose change is told next. Each rule narrows the choice for the following one."""
    if len(unread) == 1:
        return unread[0]
    earliest = min(_turn(log.entries[0]) for log in unread)
    free = [log for log in unread if _turn(log.entries[0]) == earliest]
    for log in free:
        if not (log.entries[0].selected and log.entries[0].moment):
            return log
    if all(log.entries[0].saved_at for log in free):
        oldest = min(free, key=lambda log: log.entries[0].saved_at or 0.0)
        if not _is_plain_step(oldest.entries[0]):
            return oldest
        free = [log for log in free if _is_plain_step(log.entries[0])]
    return min(free, key=lambda log: _without_clocks(log.entries[0]))


def _without_clocks(entry: Entry) -> tuple[bool, Moment | None, bool, float]:
    """Only between copies of one step does the time decide, so that the original is told."""
    lasts = not (entry.is_undone or entry.lost)
    return entry.kind == "step", entry.moment, lasts, entry.saved_at or 0.0


def _turn(entry: Entry) -> tuple[Epoch, bool]:
    return entry.epoch, not entry.opens


def _is_plain_step(entry: Entry) -> bool:
    """Plain steps are told in the order of their moments, whenever they were saved."""
    return entry.kind == "step" and not (entry.behind or entry.is_undone or entry.lost)


def _event(log: Log, entry: Entry, kind: EventKind, sequence: int) -> Event:
    gone = entry.expired or entry.hidden
    key = entry.own_key if entry.own_key and kind == "backfill" else entry.key
    return Event(sequence, key, log.source.name, log.site, gone, kind, entry.reason)
