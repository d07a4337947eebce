"""Named positions of subscribers. Each belongs to the subject of the token that moved it."""

from cubelake.catalog.records import DropCursor, MoveCursor
from cubelake.catalog.simulations.bookmarks import Bookmark, CursorPart
from cubelake.catalog.state.tables import Tables

MOST_CURSORS = 1000  # of one subject, at one site


def position(tables: Tables, subject: str, stream: str, name: str) -> CursorPart:
    """Until its subject moves it, a cursor is where format 1's shared one of that name is."""
    shared = tables.cursors.get(stream, {}).get(name, 0)
    kept = tables.own_cursors.get(subject, {}).get((stream, name), shared)
    return CursorPart(Bookmark(kept), kept) if isinstance(kept, int) else kept


def has_room(tables: Tables, record: MoveCursor) -> bool:
    if not record.subject:
        shared = tables.cursors.get(record.stream, {})
        return record.name in shared or len(shared) < MOST_CURSORS
    own = tables.own_cursors.get(record.subject, {})
    if (record.stream, record.name) in own or len(own) < MOST_CURSORS:
        return True
    # A selector's cursor, whose name has a second line, counts once for all its simulations.
    counted = {("" if "\n" in name else stream, name) for stream, name in own}
    return ("", record.name) in counted or len(counted) < MOST_CURSORS


def move(tables: Tables, record: MoveCursor) -> bool:
    before = position(tables, record.subject, record.stream, record.name)
    bookmark = before.bookmark.union(Bookmark(record.sequence, record.ahead))
    reached = CursorPart(bookmark, max(before.sequence, record.events or record.sequence))
    if not record.subject:
        tables.cursors.setdefault(record.stream, {})[record.name] = bookmark.after
    elif has_room(tables, record):
        own = tables.own_cursors.get(record.subject, {})
        tables.own_cursors[record.subject] = own | {(record.stream, record.name): reached}
    else:
        return False
    return True


def drop(tables: Tables, record: DropCursor) -> bool:
    own = dict(tables.own_cursors.pop(record.subject, {}))
    found = own.pop((record.stream, record.name), None) is not None
    if own:
        tables.own_cursors[record.subject] = own
    return found


def drop_useless(tables: Tables) -> None:
    """Drops format 1's cursors that stand at 0, which mean the same as having none."""
    moved = {s: {n: at for n, at in named.items() if at} for s, named in tables.cursors.items()}
    tables.cursors = {stream: named for stream, named in moved.items() if named}
