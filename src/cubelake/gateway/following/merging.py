"""Makes one order of the logs that several sites keep of a simulation. No I/O.

The invariant: a subscriber has been told of a field, and not of its withdrawal, just when the
changes that its position has heard leave that field standing in some log. That holds in whatever
order the logs are read, so a wrong clock can cost only order. A field that can be read is left
untold only as the copy of one that stands.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import xxhash

from cubelake.gateway.following.calls import Entry, Epoch
from cubelake.gateway.following.naming import Key, narrowed, split
from cubelake.gateway.following.position import Position
from cubelake.gateway.following.site_log import AT_ONCE, Log
from cubelake.gateway.following.told import News, Told
from cubelake.model.moments import Moment
from cubelake.protocol.api import Event, EventKind
from cubelake.simulations.record import RunName, Versions


@dataclass(frozen=True)
class Silence:
    """The sites that did not answer, and that the subscriber waits for."""

    sites: Sequence[str] = ()
    holder: bool = False  # whether any is known to hold what is followed
    lacked_until: float = 0.0  # when they were all last heard to hold none of it

    def spares(self, saved_at: float | None) -> bool:
        """Whether they are known to have nothing from before that time."""
        return not self.sites or (not self.holder and (saved_at or math.inf) < self.lacked_until)


class Change(NamedTuple):
    """The next one of a log, as a subscriber is told of it."""

    log: Log
    events: list[Event]
    counts: bool  # whether it has a sequence


def merge(
    logs: list[Log], position: Position, silence: Silence, *, exchanged: bool = False
) -> Iterator[Event | None]:
    """Moves `position` over the changes of one simulation that can be told now, one at a time.

    It yields None for one that is not told.
    """
    for change in changes(logs, silence, exchanged=exchanged):
        yield from move(position, change)


def changes(logs: list[Log], silence: Silence, *, exchanged: bool) -> Iterator[Change]:
    """Yields those that can be told now. The caller must `move` over each before the next.

    `exchanged` says that the sites have given each other their records since the settled changes
    were made.
    """
    if _differing(pair for log in logs for pair in log.source.heeded.items()):
        return  # One site has applied an attempt that may still hide steps at another.
    told = Told(logs) if any(log.source.variables for log in logs) else None
    agreed = exchanged or not differing_records(logs)
    while log := _next_log(logs, told):
        entry = log.entries[0]
        if entry.selected and not (log.is_settled and silence.spares(entry.saved_by)):
            return  # A site that has not answered since may have a change that belongs before it.
        if told and not agreed and (entry.copied or told.is_held_elsewhere(log, entry.moment)):
            return  # What looks like a copy may be another attempt's, and either may have to go.
        if told and entry.selected and entry.moment:
            each = told.take(log, entry, entry.moment)
            events = [one for news in each for one in _events(logs, log, told, news)]
            counts = bool(events) or len(logs) == 1
        else:
            # A forgotten step has no date left. Its copy is told in its place.
            counts = bool(entry.moment) or entry.number > sum(k.source.copied for k in logs)
            readers = {} if entry.expired or entry.hidden else {log: entry.fields}
            is_told = counts and entry.selected
            events = [_event(log, entry, entry.kind, entry.key, readers)] if is_told else []
        yield Change(log, events, counts)


def move(position: Position, change: Change) -> Iterator[Event | None]:
    """Yields the change's unheard events, and moves the position over it with the last of them."""
    log, events, counts = change
    place, number = (log.site, log.source.name), log.entries[0].number
    for event in events:
        event.sequence = position.sequence + 1
    if begun := position.begun_in(*place):
        events = [event for event in events if (number, _code(event)) not in begun]
    for event in events[:-1]:
        position.begin(*place, begun := (*begun, (number, _code(event))))
        position.marks[log.site] = log.mark
        yield event
    log.hear(number)
    position.bookmarks.setdefault(log.site, {})[log.source.name] = log.heard
    position.marks[log.site] = log.mark
    position.sequence += counts
    if begun:
        position.begin(*place, log.heard.unfinished(begun))
    yield events[-1] if events else None


def _code(event: Event) -> int:
    return xxhash.xxh32_intdigest(msgspec.msgpack.encode((event.kind, event.key), order="sorted"))


def _events(logs: list[Log], log: Log, told: Told, news: News) -> Iterator[Event]:
    """It takes several if one key would also name other fields that are in use."""
    entry = log.entries[0]
    assert entry.moment
    others = told.known(entry.moment) - news.variables
    if not (others and log.source.keys):
        key = entry.own_key if entry.own_key and news.kind == "backfill" else entry.key
        yield _event(
            log, entry, news.kind, key, {k: len(own) for k, own in news.readers.items() if own}
        )
        return
    keys = {code: key for one in logs for code, key in one.keys.items()}
    own, kind = {code: key for code, key in log.keys.items() if code in news.variables}, news.kind
    spared = others & told.spared(entry.moment, news)
    for part in split(own, [keys[code] for code in spared if code in keys]):
        rest = (keys[code] for code in (others | news.variables) - part.keys() if code in keys)
        readers = {
            k: count for k, held in news.readers.items() if (count := len(held & part.keys()))
        }
        yield _event(log, entry, kind, narrowed(entry.key, [*part.values()], rest), readers)
        kind = "backfill" if kind == "step" else kind


def _event(log: Log, entry: Entry, kind: EventKind, key: Key, readers: dict[Log, int]) -> Event:
    """`readers` are the logs that can read its fields, and how many."""
    first, reason = next(iter(readers), log), entry.reason if kind == "withdrawn" else None
    event = Event(0, key, first.source.name, first.site, not readers, kind, reason)
    if readers:
        event.scope = {name: "all" for name in entry.varying if name not in key}
        event.fields = sum(readers.values())
    if len(readers) > 1:
        event.scope["site"] = "/".join(dict.fromkeys(one.site for one in readers))
        event.scope["source"] = "/".join(dict.fromkeys(one.source.name for one in readers))
    return event


def differing_records(logs: list[Log]) -> list[RunName]:
    """Returns the records of which the logs' sites have different copies."""
    copies = [pair for log in logs for pair in log.source.seen]
    names = _differing((run.name, seen) for run, seen in copies)
    return sorted({run for run, _ in copies if run.name in names})


def _differing(pairs: Iterable[tuple[str, Versions]]) -> set[str]:
    first: dict[str, Versions] = {}
    return {name for name, versions in pairs if first.setdefault(name, versions) != versions}


def _next_log(logs: list[Log], told: Told | None) -> Log | None:
    """Returns the log whose change is next, or None if a site must first send more of its own."""
    if not told and len(logs) == 1:
        return logs[0] if logs[0].entries else None
    unread = [log for log in logs if not log.is_heard]
    if not (unread and all(log.entries for log in unread)):
        return None
    log = _next_of(unread)
    if not (first := _first_for(told, log) if told else (log, log.entries[0])):
        return None
    log, entry = first
    log.bring_forward(entry)
    return log


def _first_for(told: Told, log: Log) -> tuple[Log, Entry] | None:
    """Follows what the log's next change waits for, to a change that waits for nothing.

    On the way, it lets no change overtake an earlier step, unless that step waits for it.
    """
    path, tried = [(log, log.entries[0])], set[tuple[Log, Moment]]()
    detour = 0  # the place in the path of the last earlier step that was taken
    while other := told.in_the_way_of(*path[-1]):
        moment = path[-1][1].moment
        if not (entry := moment and other.next_of(moment)):
            return None
        if (earlier := other.earlier_step(entry)) and (other, earlier) not in tried:
            tried.add((other, earlier))
            if not (entry := other.next_of(earlier)):
                return None
            detour = len(path)
        if (other, entry) not in path:
            path.append((other, entry))
        elif (start := path.index((other, entry))) < detour:
            del path[detour:]
            detour = 0
        else:  # Jobs side by side can each replace fields of the other before they hear of it.
            return max(path[start:], key=lambda change: _haste(change[1]))
    return path[-1]


def _haste(entry: Entry) -> tuple[bool, bool, bool]:
    """Of changes that wait for each other, those go first whose fields do not last."""
    return entry.kind == "withdrawn", entry.is_undone or entry.expired, bool(entry.shown)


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
        first = min(log.entries[0].saved_at or 0.0 for log in free)
        at_once = (log for log in free if (log.entries[0].saved_at or 0.0) < first + AT_ONCE)
        oldest = min(at_once, key=lambda log: log.entries[0].moment or (0, 0))
        if not _is_plain_step(oldest.entries[0]):
            return oldest
        free = [log for log in free if _is_plain_step(log.entries[0])]
    else:  # A gap that was filled behind another site comes after what that site had saved by then.
        saved = min(log.entries[0].saved_by or math.inf for log in free)
        free = [k for k in free if not (k.entries[0].behind and saved < k.entries[0].made_at)]
    return min(free, key=lambda log: _without_clocks(log.entries[0]))


def _without_clocks(entry: Entry) -> tuple[bool, Moment | None, bool, float]:
    """Only between copies of one step does the time decide, so that the original is told."""
    lasts = not (entry.is_undone or entry.shown or entry.lost)
    return entry.kind == "step", entry.moment, lasts, entry.saved_at or 0.0


def _turn(entry: Entry) -> tuple[Epoch, bool]:
    return entry.epoch, not entry.opens


def _is_plain_step(entry: Entry) -> bool:
    """Plain steps are told in the order of their moments, whenever they were saved."""
    return entry.kind == "step" and not (entry.behind or entry.is_undone or entry.lost)
