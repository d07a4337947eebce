"""How a site keeps the extensions and cursors that were acknowledged for one in maintenance.

A change is acknowledged once every site in service has logged it. So the backlog of a site that was
in service throughout is whole, and so are those of all sites together.
"""

from collections import defaultdict
from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.state.maintenance import Account, Backlog
from cubelake.catalog.state.tables import Tables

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
