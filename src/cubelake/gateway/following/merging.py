"""Makes one order of the logs that several sites keep of a simulation. No I/O."""

import functools
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from cubelake.gateway.following.calls import Entry, SiteSource
from cubelake.gateway.following.position import LatestStep, Position
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Event, EventKind

UNEVEN = 1.15  # Months differ in length by less.
Variables = frozenset[int]


@dataclass(frozen=True)
class Doubt:
    """What is not known about the sites that did not answer."""

    silent: bool = False  # some site that the subscriber waits for
    holder: bool = False  # and it is known to hold what is followed
    lacked_until: float = 0.0  # when they were all last heard to hold none of it

    def began_here(self, source: SiteSource) -> bool:
        return not self.holder and source.began is not None and source.began < self.lacked_until


@dataclass(eq=False)
class Log:
    """The unread part of one source."""

    site: str
    source: SiteSource
    mark: str
    settled: int  # Changes up to this one were there before the other sites were last asked.
    entries: deque[Entry] = field(init=False)
    withdrawing: Counter[Moment | None] = field(init=False)
    read: int = field(init=False)

    def __post_init__(self) -> None:
        self.entries, self.read = deque(self.source.entries), self.source.after
        self.withdrawing = Counter(Moments.unpack(self.source.withdrawing).pairs())

    @functools.cached_property
    def variables(self) -> dict[str, Variables]:
        hashes = self.source.variables.items()
        return {name: frozenset(np.frombuffer(own, "<u8").tolist()) for name, own in hashes}


class Told:
    """The steps that the subscriber has, and from which logs. Those must be read in full."""

    def __init__(self, logs: list[Log]) -> None:
        self._steps: defaultdict[Moment, dict[Log, Variables]] = defaultdict(dict)
        ahead = [entry.moment for log in logs for entry in log.entries if entry.moment]
        for log in logs if ahead else ():
            for stream, packed in log.source.standing.items():
                moments = Moments.unpack(packed)
                touched = np.isin(moments.sortable(), Moments.of(ahead).sortable())
                # Of the others, only the last two can become the head and its spacing.
                touched[np.flatnonzero(~touched)[-2:]] = True
                for moment in moments[touched].pairs():
                    self._add(log, stream, moment)
        self.head = max(self._steps, default=None)

    def take(self, log: Log, entry: Entry, moment: Moment) -> EventKind | None:
        """The kind of event, or None for a copy of what the subscriber has from another log."""
        holders = self._steps[moment]
        others = frozenset().union(*(own for other, own in holders.items() if other is not log))
        is_copy = bool(others) and log.variables.get(entry.stream, frozenset()) <= others
        if entry.kind == "withdrawn":
            if not entry.partial:
                holders.pop(log, None)
            if not holders:
                del self._steps[moment]
                self.head = max(self._steps, default=None) if moment == self.head else self.head
            return None if is_copy and not entry.partial else "withdrawn"
        self._add(log, entry.stream, moment)
        if self.head is None or moment > self.head:
            self.head = moment
            return "step"
        return None if is_copy else "backfill"

    def _add(self, log: Log, stream: str, moment: Moment) -> None:
        holders = self._steps[moment]
        own = log.variables.get(stream, frozenset())
        holders[log] = holders[log] | own if log in holders else own


def merge(logs: list[Log], position: Position, doubt: Doubt) -> Iterator[Event | None]:
    """Moves `position` over the changes of one simulation that can be told now, one at a time.

    It yields None for one that is not told.
    """
    simulation = logs[0].source.simulation
    told = Told(logs) if any(log.source.variables for log in logs) else None
    while all(log.entries or log.read >= log.source.last for log in logs):
        if not (unread := [log for log in logs if log.entries]):
            return
        log = _next_of(unread)
        entry, head = log.entries[0], position.heads.get(simulation)
        if entry.selected and not _is_due(log, logs, head, doubt):
            return
        log.read = log.entries.popleft().number
        if entry.kind == "withdrawn":
            log.withdrawing[entry.moment] -= 1
        position.numbers.setdefault(log.site, {})[log.source.name] = entry.number
        position.marks[log.site] = log.mark
        kind: EventKind | None = entry.kind
        if entry.selected and entry.moment:
            if told:
                kind = told.take(log, entry, entry.moment)
            elif kind == "step" and head and entry.moment <= head.moment:
                kind = "backfill"
            if kind == "step":
                position.set_head(simulation, _moved(head, entry, entry.moment))
            elif kind == "withdrawn" and not entry.partial and head:
                last = told.head if told else head.moment if entry.moment < head.moment else None
                position.set_head(
                    simulation, last and LatestStep(last, head.spacing, entry.restart)
                )
        position.sequence += kind is not None
        yield _event(log, entry, kind, position.sequence) if kind and entry.selected else None


def count_copies(logs: list[Log]) -> int:
    """How many of the changes before these logs' entries were not told, being copies."""
    earlier: list[tuple[Variables, np.ndarray]] = []
    copies = 0
    for log in sorted(logs, key=lambda log: -sum(map(len, log.variables.values()))):
        own = [
            (log.variables.get(stream, frozenset()), Moments.unpack(packed).sortable())
            for stream, packed in log.source.standing.items()
        ]
        for variables, moments in own:
            if covering := [theirs for others, theirs in earlier if variables <= others]:
                copies += int(np.isin(moments, np.concatenate(covering)).sum())
        earlier += own
    return copies


def _next_of(unread: list[Log]) -> Log:
    """Each rule narrows the choice for the next, since together they are no order."""
    if len(unread) == 1:
        return unread[0]
    for log in unread:
        if not (log.entries[0].selected and log.entries[0].moment):
            return log
    free = [
        log
        for log in unread
        if not any(_replaces(log.entries[0], other) for other in unread if other is not log)
    ] or unread
    earliest = min(_era(log.entries[0]) for log in free)
    free = [log for log in free if _era(log.entries[0]) == earliest]
    if all(log.entries[0].saved_at for log in free):
        oldest = min(free, key=lambda log: log.entries[0].saved_at or 0.0)
        if not _is_plain_step(oldest.entries[0]):
            return oldest
        free = [log for log in free if _is_plain_step(log.entries[0])]
    return min(free, key=lambda log: (log.entries[0].kind == "step", log.entries[0].moment))


def _era(entry: Entry) -> tuple[float, bool]:
    """A restart's withdrawals come after all that was before it, and before its own steps."""
    return entry.superseded_by or entry.restart, not entry.superseded_by


def _is_plain_step(entry: Entry) -> bool:
    """Such steps are told in their own order, whenever they were saved."""
    return entry.kind == "step" and not (entry.behind or entry.hidden)


def _replaces(entry: Entry, log: Log) -> bool:
    """Whether it is the step that comes in place of one which that log has still to withdraw."""
    if entry.kind == "withdrawn" or log.withdrawing[entry.moment] < 1:
        return False
    return not entry.hidden or any(
        other.moment == entry.moment and 0 < other.superseded_by <= entry.restart
        for other in log.entries
    )


def _is_due(log: Log, logs: list[Log], head: LatestStep | None, doubt: Doubt) -> bool:
    """Whether no change that belongs before it can still be unseen."""
    entry = log.entries[0]
    if entry.restart and any(_lacks(other.source, log.source, entry.restart) for other in logs):
        return False  # That site has withdrawals to come.
    settled = entry.number <= log.settled
    if settled and not doubt.silent:
        return True
    is_step = entry.kind == "step" and entry.moment is not None
    if is_step and entry.moment and head and head.spacing and head.restart == entry.restart:
        gap = _gap(head.moment, entry.moment)
        if gap > (0, 0) and all(a <= UNEVEN * b for a, b in zip(gap, head.spacing, strict=True)):
            return settled or len(logs) == 1
    if doubt.holder:
        return False
    if entry.follows and len(logs) == 1:
        return True
    opening = entry.number <= 2 and doubt.began_here(log.source)
    return settled and (not is_step or opening)


def _lacks(source: SiteSource, other: SiteSource, until: float) -> bool:
    """Any of the other's restarts up to then. A site may issue one before it hears of the last."""
    return source is not other and any(
        issued <= until
        for name in source.restarts.keys() & other.restarts.keys()
        for issued in set(other.restarts[name]).difference(source.restarts[name])
    )


def _gap(earlier: Moment, later: Moment) -> Moment:
    return later[0] - earlier[0], later[1] - earlier[1]


def _moved(head: LatestStep | None, entry: Entry, moment: Moment) -> LatestStep:
    spacing = head and _gap(head.moment, moment)
    if head and head.spacing and spacing and not entry.follows:
        spacing = min(spacing, head.spacing)
    return LatestStep(moment, spacing, entry.restart)


def _event(log: Log, entry: Entry, kind: EventKind, sequence: int) -> Event:
    gone = entry.expired or entry.hidden
    return Event(sequence, entry.key, log.source.name, log.site, gone, kind, entry.reason)
