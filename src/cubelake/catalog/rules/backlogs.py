"""How a site keeps extensions and cursors for one in maintenance, and how that one applies them.

A change is acknowledged once every site in service has logged it. So the backlog of a site that was
in service throughout is whole, and so are those of all sites together.
"""

from collections import defaultdict
from collections.abc import Iterable
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.rules import commits
from cubelake.catalog.runs import apply_orders, cursors, elsewhere
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Account, Backlog, Hold
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Ints

CursorName = tuple[str, str, str]  # its subject, stream and name


def change(tables: Tables, record: r.BacklogRecord) -> bool:
    key, own = (record.site, record.period), tables.maintenance
    backlog = tables.backlogs.get(key, Backlog())
    if _has_ended(tables, *key) and not isinstance(record, r.MergeBacklog):
        return False
    if isinstance(record, r.BeginBacklog):
        for site, period in list(tables.backlogs):
            if site == record.site and period < record.period and period not in record.awaited:
                del tables.backlogs[site, period]
        changes, is_whole = backlog.changes, record.is_empty and own.stage in ("over", "stopping")
    else:
        changes = merged([*backlog.changes, *record.changes])
        is_whole = isinstance(record, r.MergeBacklog) and (
            record.whole_after == own.period and own.stage != "closed"
        )
    tables.backlogs[key] = Backlog(changes, backlog.is_whole or is_whole)
    return True


def leave_service(tables: Tables) -> None:
    """From now on, changes for other sites may be acknowledged without this one."""
    in_force = [(site, one.period) for site, one in tables.accounts.items() if one.in_force]
    for key in [*tables.backlogs, *in_force]:
        if tables.maintenance.stage == "rescued" or not _has_ended(tables, *key):
            tables.backlogs[key] = replace(tables.backlogs.get(key, Backlog()), is_whole=False)


def _has_ended(tables: Tables, site: str, period: int) -> bool:
    account = tables.accounts.get(site, Account())
    return (account.period, account.has_ended) > (period, False)


def merged(changes: Iterable[r.Deferral]) -> tuple[r.Deferral, ...]:
    """Puts them in order. A subscriber that acknowledges each event leaves only its last move."""
    kept, later = [], defaultdict[CursorName, list[r.Deferrable]](list)
    distinct = {one.place: one for one in changes}.values()
    for one in sorted(distinct, key=attrgetter("place"), reverse=True):
        if cursor := cursor_of(record := one.records[0]):
            is_dropped = any(isinstance(new, r.DropCursor) for new in later[cursor])
            if is_dropped or is_outdated(record, later[cursor]):
                continue
            later[cursor].append(record)
        kept.append(one)
    return tuple(reversed(kept))


def cursor_of(record: r.Deferrable) -> CursorName | None:
    if isinstance(record, r.MoveCursor | r.DropCursor):
        return record.subject, record.stream, record.name
    return None


def is_outdated(old: r.Deferrable, later: list[r.Deferrable]) -> bool:
    if not isinstance(old, r.MoveCursor):
        return old in later
    return old in later or any(
        isinstance(new, r.MoveCursor)
        and cursor_of(new) == cursor_of(old)
        and new.events >= old.events
        and new.sequence > max([old.sequence, *(last for _, last in old.ahead)])
        and all(new.sequence >= number for number, _ in old.begun)
        for new in later
    )


def apply_deferred(state: State, record: r.ApplyDeferred) -> None:
    """Does nothing once users may have changed the same steps or cursors again."""
    if _is_returning(state.tables, record.period) or record.period in state.tables.holds:
        carry_out(state, record.records)


def carry_out(state: State, records: list[r.Deferrable]) -> None:
    extensions = []
    for record in records:
        match record:
            case r.Lengthen():
                extensions += _apart_from_freed(state, record)
            case r.MoveCursor():
                cursors.move(state.tables, record)
            case r.DropCursor():
                cursors.drop(state.tables, record)
            case r.NoteWriter():
                elsewhere.note_writer(state.tables, record)
            case r.NoteRivals():
                elsewhere.note_rivals(state.tables, record)
    commits.lengthen(state, *extensions)


def _apart_from_freed(state: State, record: r.Lengthen) -> list[r.Lengthen]:
    """Extends the freed steps, and returns the extension of the rest."""
    if not ((stream := state.tables.streams.get(record.stream)) and stream.freed):
        return [record]
    steps = np.arange(record.first, record.last + 1)
    are_freed = np.isin(steps, list(stream.freed))
    _lengthen_freed(state, stream, steps[are_freed], record.expires)
    return [replace(record, first=first, last=last) for first, last in ranges_of(steps[~are_freed])]


def _lengthen_freed(state: State, stream: Stream, steps: Ints, expires: float) -> None:
    """They were readable when they were extended, so `free` came later, and still counts."""
    names = stream.default_names or [stream.source]
    records = (one for name in names for one in state.tables.runs.get(name, {}).values())
    free_at = max((order.free_at for order in apply_orders.orders_in(records)), default=0.0)
    stream.lengthen(steps, min(expires, free_at))
    stream.freed = stream.freed | {at: max(stream.freed[at], expires) for at in steps.tolist()}
    state.note_change(stream)


def hold(state: State, record: r.HoldSteps) -> None:
    tables, own = state.tables, state.tables.maintenance
    if own.stage == "over" and record.period > own.period:  # It was restored from before that.
        tables.maintenance = replace(own, period=record.period)
    elif not _is_returning(tables, record.period):
        return
    tables.holds[record.period] = Hold(state.index, tuple(record.sites))
    for name in sorted(state.live_streams):
        stream = tables.streams[name]
        stream.hold(((stream.first_kept, stream.last),))
        state.note_change(stream)


def note_heard(tables: Tables, record: r.NoteHeard) -> None:
    if own := tables.holds.get(record.period):
        awaited = tuple(site for site in own.awaited if site not in record.sites)
        tables.holds[record.period] = replace(own, awaited=awaited)


def end_hold(state: State, record: r.EndHold) -> None:
    tables = state.tables
    tables.backlogs.pop((tables.site, record.period), None)
    if tables.holds.pop(record.period, None) and not tables.holds:
        for stream in tables.streams.values():
            if stream.held:
                stream.hold(())
                state.note_change(stream)


def _is_returning(tables: Tables, period: int) -> bool:
    """A rescue may have lost the period, so that the site knows only an earlier one."""
    return tables.maintenance.stage in ("ending", "rescued") and period >= tables.maintenance.period
