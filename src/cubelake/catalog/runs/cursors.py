"""Named positions of subscribers. Each belongs to the subject of the token that moved it."""

import functools
from collections.abc import Iterator
from operator import attrgetter

from msgspec.structs import replace

from cubelake.catalog.records import DropCursor, MoveCursor
from cubelake.catalog.runs.bookmarks import Bookmark, CursorPart
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.tables import Tables

MOST_CURSORS = 1000  # of one subject, at one site
MOST_BEGUN = 1000  # events of unfinished changes in one log. Earlier ones would be told again.


def at_site(site: str, stream: str) -> str:
    """Returns the name under which a part in another site's log is kept."""
    return f"{site}\n{stream}"


def log_of(stream: str) -> tuple[str, str]:
    """Undoes `at_site`. The site is empty for a part in one of this site's logs."""
    site, _, name = stream.rpartition("\n")
    return site, name


def parts(tables: Tables) -> Iterator[tuple[str, str, str, CursorPart]]:
    """Yields each part with its subject, stream and name."""
    for subject, own in tables.own_cursors.items():
        for stream, name in own:
            yield subject, stream, name, position(tables, subject, stream, name)


def position(tables: Tables, subject: str, stream: str, name: str) -> CursorPart:
    """Until its subject moves it, a cursor is where format 1's shared one of that name is."""
    shared = tables.cursors.get(stream, {}).get(name, 0)
    kept = tables.own_cursors.get(subject, {}).get((stream, name), shared)
    return CursorPart(Bookmark(kept), kept) if isinstance(kept, int) else kept


def joined(parts: list[CursorPart]) -> CursorPart:
    """Returns how far any of one cursor's parts in one log has come."""
    if len(parts) == 1:
        return parts[0]
    bookmark = functools.reduce(Bookmark.union, (part.bookmark for part in parts))
    begun = bookmark.unfinished(tuple(event for part in parts for event in part.begun))
    return replace(max(parts, key=attrgetter("sequence")), bookmark=bookmark, begun=begun)


def has_room(tables: Tables, record: MoveCursor) -> bool:
    own = tables.own_cursors.get(record.subject, {})
    if (record.stream, record.name) in own or len(own) < MOST_CURSORS:
        return True
    # A selector's cursor, whose name has a second line, counts once for all its simulations.
    counted = {("" if "\n" in name else log_of(stream)[1], name) for stream, name in own}
    same = {("", record.name), (log_of(record.stream)[1], record.name)}
    return bool(same & counted) or len(counted) < MOST_CURSORS


def move(tables: Tables, record: MoveCursor) -> bool:
    before = position(tables, record.subject, record.stream, record.name)
    bookmark = before.bookmark.union(Bookmark(record.sequence, record.ahead))
    begun = bookmark.unfinished(before.begun + record.begun)[-MOST_BEGUN:]
    # A site that has lost a move must not vouch for it by sending an earlier one again.
    mark = (record.mark if bookmark != before.bookmark else "") or before.mark or record.mark
    sequence = max(before.sequence, record.events or record.sequence)
    reached = CursorPart(bookmark, sequence, begun, mark)
    if not record.subject:  # in a stored log of format 1
        tables.cursors.setdefault(record.stream, {})[record.name] = bookmark.after
    elif has_room(tables, record):
        own = tables.own_cursors.get(record.subject, {})
        tables.own_cursors[record.subject] = own | {(record.stream, record.name): reached}
    else:
        return False
    return True


def lagging(tables: Tables) -> set[str]:
    """The simulations with changes that one of their cursors has yet to pass."""
    return {
        stream
        for subject, own in tables.own_cursors.items()
        for stream, name in own
        if (simulation := tables.simulations.get(stream))
        and position(tables, subject, stream, name).bookmark.after < simulation.last
    }


@revised
def forget(state: State, forgotten: set[str]) -> None:
    """Drops the parts that selectors' cursors have in these simulations, which they cannot find."""
    tables = state.tables
    for subject, own in list(tables.own_cursors.items()):
        if gone := {key for key in own if log_of(key[0])[1] in forgotten and "\n" in key[1]}:
            tables.own_cursors[subject] = {key: own[key] for key in own if key not in gone}


def drop(tables: Tables, record: DropCursor) -> bool:
    own = dict(tables.own_cursors.pop(record.subject, {}))
    found = own.pop((record.stream, record.name), None) is not None
    if own:
        tables.own_cursors[record.subject] = own
    return found
