"""The catalog's rows for simulations, their cursors and their mirrors."""

import msgspec

from cubelake.catalog.records import OrderMirror, Restart, SameBytes
from cubelake.catalog.runs.bookmarks import CursorPart
from cubelake.model.moments import Moment

Cursors = dict[tuple[str, str], int | CursorPart]  # by stream and name


class SimulationRow(
    msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True
):
    """All that the site has saved under one name. See runs/numbering.py."""

    name: str
    streams: tuple[str, ...] = ()  # a forgotten one leaves an empty name
    last: int = 0  # the number of its last change
    head: Moment | None = None  # its latest step that is not hidden
    log: bytes = b""
    project: str = ""  # whose members alone may change it; empty if it is open
    published: bool = False  # Until then, only they may see it.
    stamps: bytes = b""  # see stamps.py
    epochs: bytes = b""  # see epochs.py, from format 3 on
    late: bytes = b""  # likewise
    same_bytes: tuple[SameBytes, ...] = ()  # see same_bytes.py, from format 5 on
    ended_after: int = 0  # its last change before a rescue, once there are later ones
    first_of_format_6: int = 0  # of its changes, if it has any


class Restarted(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A restart of format 2, as this site applied it."""

    restart: Restart
    entry: int
    replaced: Moment | None  # the latest step that it superseded here
    logged: dict[str, int] = {}  # by simulation: its last change before, unless it had none


class Lapsed(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What is kept of a simulation's forgotten streams, to tell which snapshots had them."""

    key: dict[str, str]  # what all their variables shared
    other_keys: frozenset[str]  # the names of the rest
    axes: tuple[str, ...]
    bases: tuple[int, int]  # the first and the last
    entries: tuple[int, int]  # that began the first, and that expired the last step


class MirrorRow(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    order: OrderMirror
    began: int  # the entry that first gave the order
    changed: int  # the entry that last gave it
    ordered_at: float
    caught_up: float | None = None  # as last noted
    kept: int = -1  # It has extended the steps that were there after this entry.
    saved: tuple[int, ...] = ()  # in format 5, the later entries in which it saved steps itself
