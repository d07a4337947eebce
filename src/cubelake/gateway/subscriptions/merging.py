"""Makes one order of the logs that several sites keep of a simulation. No I/O.

What a subscriber has follows from the set of changes that its position has heard: see versions.py.
That holds in whatever order the logs are read, so a wrong clock can cost only order.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import compress
from typing import NamedTuple

import msgspec
import xxhash

from cubelake.catalog.runs.whole_log import LogName
from cubelake.gateway.subscriptions.calls import Entry, Epoch
from cubelake.gateway.subscriptions.key_table import Key, KeyTable
from cubelake.gateway.subscriptions.naming import listing, narrowed, split
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import AT_ONCE, Log, Variables
from cubelake.gateway.subscriptions.told import News, Told
from cubelake.gateway.subscriptions.versions import Turn
from cubelake.model.moments import Moment
from cubelake.protocol.api import Event, EventKind
from cubelake.runs.record import RunName, Versions, is_behind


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
    codes: Sequence[tuple[int, int]] = ()  # of each event, if there are several: see `_codes`
    told: Told | None = None


def merge(
    logs: list[Log],
    position: Position,
    silence: Silence,
    *,
    exchanged: bool = False,
    moved: set[LogName] | None = None,
) -> Iterator[Event | None]:
    """Moves `position` over the changes of one simulation that can be told now, one at a time.

    It yields None for one that is not told. The logs that it moves in are added to `moved`.
    """
    for change in changes(logs, position, silence, exchanged=exchanged):
        for event in move(position, change):
            if moved is not None:
                moved.add(change.log.place)
            yield event


def changes(
    logs: list[Log], position: Position, silence: Silence, *, exchanged: bool
) -> Iterator[Change]:
    """Yields those that can be told now. The caller must `move` over each before the next.

    `exchanged` says that the sites have given each other their records since the settled changes
    were made.
    """
    if _differing(pair for log in logs for pair in log.source.facts_applied.items()):
        return  # One site has applied an attempt that may still hide steps at another.
    told = Told(logs, position) if any(log.source.variables for log in logs) else None
    agreed = exchanged or not differing_records(logs)
    behind = [] if agreed else [log for log in logs if _lacks_news(log, logs)]
    while log := _next_log(logs, position, told):
        entry = log.entries[0]
        if entry.selected and not (log.is_settled and silence.spares(entry.saved_by)):
            return  # A site that has not answered since may have a change that belongs before it.
        if told and not agreed and told.meets_another_site(log, entry):
            return  # An attempt or an order that one of the sites has yet to hear may hide either.
        if told and log in behind and told.is_contested(log, entry):
            return  # Its version may have lost to the other already.
        if told and entry.selected and entry.moment:
            if awaited := told.awaited_by(log, entry):
                awaited.is_awaited = True
                return
            if log.compared is not None and entry.number not in log.compared:
                log.to_compare = told.to_compare(log, entry)
                if log.to_compare:
                    return
            each = told.take(log, entry, entry.moment)
            coded = [one for news in each for one in _events(logs, log, told, news)]
            events, codes = [one[0] for one in coded], [_codes(*one) for one in coded]
            yield Change(log, events, bool(events) or len(logs) == 1, codes, told)
        else:
            # A forgotten step has no date left. Its copy is told in its place.
            counts = bool(entry.moment) or entry.number > sum(k.source.copied for k in logs)
            # Subscribers have sequences that count the copies of other fields from before format 6.
            if entry.copied and not entry.selected and len(logs) > 1:
                counts &= not 0 < log.source.first_of_format_6 <= entry.number
            readers = {} if entry.expired or entry.hidden else {log: entry.fields}
            is_told, key = counts and entry.selected, _whole_key(log, entry)
            yield Change(log, [_event(log, entry, entry.kind, key, readers)] * is_told, counts)


def move(position: Position, change: Change) -> Iterator[Event | None]:
    """Yields the change's unheard events, and moves the position over it with the last of them."""
    log, events, counts, codes, _ = change
    place, number = log.place, log.entries[0].number
    for event in events:
        event.sequence = position.sequence + 1
    if (begun := position.begun_in(*place)) and codes:
        unheard = [all((number, code) not in begun for code in own) for own in codes]
        events, codes = [*compress(events, unheard)], [*compress(codes, unheard)]
    for event, (code, _) in zip(events[:-1], codes, strict=False):
        position.begin(*place, begun := (*begun, (number, code)))
        position.marks[log.site] = log.mark
        yield event
    log.hear(number)
    position.bookmarks.setdefault(log.site, {})[log.source.name] = log.heard
    position.marks[log.site] = log.mark
    position.sequence += counts
    if begun:
        position.begin(*place, log.heard.unfinished(begun))
    yield events[-1] if events else None


def _codes(event: Event, variables: Variables, short_key: Key) -> tuple[int, int]:
    """Returns how a position names an event of an unfinished change, and how format 4 did."""
    facts = (event.kind, sum(variables) % (1 << 64)), (event.kind, short_key)
    own, older = (xxhash.xxh32_intdigest(msgspec.msgpack.encode(f, order="sorted")) for f in facts)
    return own, older


def _whole_key(log: Log, entry: Entry) -> Key:
    return entry.key | log.source.listings.get(entry.stream, {})


def _events(
    logs: list[Log], log: Log, told: Told, news: News
) -> Iterator[tuple[Event, Variables, Key]]:
    """It takes several if one key's lists would also fit other fields that the subscriber has."""
    entry, kind, holder = log.entries[0], news.kind, news.holder or log
    assert entry.moment
    others = told.known(entry.moment) - news.variables
    if not others and news.variables == log.variables[entry.stream]:
        readers = {one: len(own) for one, own in news.readers.items()}
        event = _event(holder, entry, kind, _whole_key(log, entry), readers, news.copies)
        yield event, news.variables, entry.key
        return
    keys = {code: key for one in logs for code, key in one.keys.items()}
    own = {code: key for code, key in log.keys.items() if code in news.variables}
    # A field that is saved while the subscriber still has it had expired, and so had its step.
    had = told.had(entry.moment)
    spared = others & had if entry.kind == "withdrawn" or had.isdisjoint(own) else ()
    for part in split(own, [keys[code] for code in spared if code in keys]):
        rest = (keys[code] for code in (others | news.variables) - part.keys() if code in keys)
        key = short_key = narrowed(entry.key, table := KeyTable([*part.values()]), rest)
        if log.source.listings:
            key = short_key | listing(table)
        readers = {k: n for k, held in news.readers.items() if (n := len(held & part.keys()))}
        yield _event(holder, entry, kind, key, readers, news.copies), frozenset(part), short_key
        kind = "backfill" if kind == "step" else kind


def _event(
    log: Log,
    entry: Entry,
    kind: EventKind,
    key: Key,
    readers: dict[Log, int],
    copies: Sequence[Log] = (),
) -> Event:
    """`readers` can read its fields, so many each. Its result may come from the `copies` too."""
    first, reason = next(iter(readers), log), entry.reason if kind == "withdrawn" else None
    event = Event(0, key, first.source.name, first.site, not readers, kind, reason)
    if readers:
        event.scope = {name: "all" for name in entry.varying if name not in key}
        event.fields = sum(readers.values())
    if len(holders := [*readers, *copies]) > 1 and readers:
        event.scope["site"] = "/".join(dict.fromkeys(one.site for one in holders))
        event.scope["source"] = "/".join(dict.fromkeys(one.source.name for one in holders))
    return event


def differing_records(logs: list[Log]) -> list[RunName]:
    """Returns the records of which the logs' sites have different copies."""
    copies = [pair for log in logs for pair in log.source.seen]
    names = _differing((run.name, seen) for run, seen in copies)
    return sorted({run for run, _ in copies if run.name in names})


def _lacks_news(log: Log, logs: list[Log]) -> bool:
    own = dict(log.source.seen)
    return any(is_behind(own.get(run, {}), seen) for k in logs for run, seen in k.source.seen)


def _differing(pairs: Iterable[tuple[str, Versions]]) -> set[str]:
    first: dict[str, Versions] = {}
    return {name for name, versions in pairs if first.setdefault(name, versions) != versions}


def _next_log(logs: list[Log], position: Position, told: Told | None) -> Log | None:
    """Returns the log whose change is next, or None if a site must first send more of its own."""
    if not told and len(logs) == 1:
        return logs[0] if logs[0].entries else None
    unread = [log for log in logs if not log.is_heard]
    if not (unread and all(log.entries for log in unread)):
        return None
    if not told:
        return _next_of(unread)
    if not (first := _next_change(unread, position, told)):
        return None
    if not (first := _in_time_order(first, unread, position, told)):
        return None
    log, entry = first
    log.bring_forward(entry)
    return log


def _in_time_order(
    first: tuple[Log, Entry], unread: list[Log], position: Position, told: Told
) -> tuple[Log, Entry] | None:
    """No step goes before an earlier one that another log has next, whatever their attempts."""
    log, entry = first
    if not (entry.moment and entry.is_standing_step) or position.begun_in(*log.place):
        return first
    others = [other for other in unread if other is not log]
    steps = {other: moment for other in others if (moment := other.next_step())}
    if any(other.asks_for_rest() for other in others if other not in steps):
        return None
    earlier = [other for other in steps if steps[other] < entry.moment]
    return _first_for(told, min(earlier, key=steps.__getitem__)) if earlier else first


def _next_change(unread: list[Log], position: Position, told: Told) -> tuple[Log, Entry] | None:
    for log in unread:  # A change's events hold only while no other comes between them.
        for number, _ in log.heard.unfinished(position.begun_in(*log.place)):
            if number <= log.source.last:
                return (log, entry) if (entry := log.entry(number)) else None
    # One call's reinstatements come in time order, so each is barred while an earlier is unheard.
    free, barred, earlier = list(unread), list[tuple[Log, Entry]](), list[Log]()
    while free:
        if not (first := _first_for(told, log := _next_of(free))):
            return None
        earlier = [k for k in unread if k is not first[0] and k.reinstates_before(first[1])]
        if not earlier:
            return first
        free.remove(log)
        barred.append(first)
    return _first_for(told, _next_of(earlier), barred)


def _first_for(
    told: Told, log: Log, barred: Sequence[tuple[Log, Entry]] = (), *, by_clocks: bool = True
) -> tuple[Log, Entry] | None:
    """Follows what the log's next change waits for, to a change that waits for nothing.

    A log that is waited for goes on in its own order. If that would let a later step go first, or
    if it waits itself, a withdrawal, a copy or a version that is gone is brought forward instead.
    If logs wait for each other, a withdrawal also passes its own step's changes of other fields.
    Nothing waits behind a `barred` change, which itself waits for this log.
    """
    path, causes = [(log, log.entries[0])], list[Turn]()
    while cause := told.in_the_way_of(*path[-1], by_clocks=by_clocks):
        other, entry, moment = cause.log, cause.log.entries[0], path[-1][1].moment
        assert moment
        causes.append(cause)
        is_later = entry.kind != "withdrawn" and (entry.moment or moment) > moment
        if is_later or (other, entry) in (*path, *barred):
            if not (awaited := other.next_of(moment)):
                return None
            is_gone = told.is_gone(other, awaited) and not other.has_earlier_step(awaited)
            is_no_step = awaited.kind == "withdrawn" or told.is_known_copy(other, awaited)
            entry = awaited if is_gone or is_no_step else entry
        if (other, entry) in (*path, *barred):
            since = path.index((other, entry)) if (other, entry) in path else 0
            for turn in (one for one in causes[since:] if one.effect.hides):
                if not (withdrawal := turn.log.entry(turn.effect.number)):
                    return None
                if (turn.log, withdrawal) not in path and told.is_next(turn.log, withdrawal):
                    other, entry = turn.log, withdrawal
                    break
        if (other, entry) in barred:
            break
        if (other, entry) in path:
            circle = path[path.index((other, entry)) :]
            if not by_clocks:  # Jobs side by side can each replace fields of the other.
                return max(circle, key=lambda change: _haste(told, *change))
            # The clocks may contradict what the logs prove.
            return _expired_first(told, circle) or _first_for(told, log, barred, by_clocks=False)
        path.append((other, entry))
    return path[-1]


def _expired_first(told: Told, circle: list[tuple[Log, Entry]]) -> tuple[Log, Entry] | None:
    """Returns the earliest of changes that wait for each other, if it is a step that has expired.

    Nobody can read that, so no withdrawal has to make way for it. Nor need the earliest wait for
    later versions that have expired, since those can be passed over.
    """
    log, entry = min(circle, key=lambda change: change[1].saved_by or math.inf)
    has_run_out = entry.expired and not (entry.undone_by or entry.copied)
    is_first = has_run_out and entry.kind != "withdrawn" and told.is_gone(log, entry)
    return (log, entry) if is_first or told.waits_only_for_expired(log, entry) else None


def _haste(told: Told, log: Log, entry: Entry) -> tuple[bool, ...]:
    """Of changes that wait for each other, originals go first, and those that do not last.

    An order never goes before a version that it hid.
    """
    is_due, is_gone = not told.hides_unknown(log, entry), entry.is_undone or entry.expired
    return is_due, entry.kind == "withdrawn", not entry.copied, is_gone, bool(entry.shown)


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
        if not oldest.entries[0].is_plain_step:
            return oldest
        free = [log for log in free if log.entries[0].is_plain_step]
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
