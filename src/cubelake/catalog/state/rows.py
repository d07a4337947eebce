"""The rows of the catalog's tables, but for those of streams."""

from typing import NamedTuple

import msgspec

from cubelake.catalog.records import (
    Deferrable,
    Deferral,
    MaintenanceStage,
    OrderMirror,
    RelyOnAccount,
    Restart,
    SameBytes,
    StagePart,
)
from cubelake.catalog.runs.bookmarks import CursorPart
from cubelake.model.field import Variable
from cubelake.model.moments import Moment

Cursors = dict[tuple[str, str], int | CursorPart]  # by stream and name
VARIABLES_A_PAGE = 256
Writer = tuple[str, int]  # gateway and incarnation
Span = tuple[str, int, int]  # a stream, and the first and last of its steps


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
    epochs: bytes = b""  # see stamps.py, from format 3 on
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


class Staged(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    begun: float
    parts: dict[int, StagePart]


class JobSeen(NamedTuple):
    """The entries that staged a job's first and last parts, and that saved its first step."""

    first: int
    last: int
    first_step: int = 0


class Known(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """A variable, with a summary of every moment at which the site has held it."""

    variable: Variable
    latest: Moment | None = None
    cadence: bytes = b""
    rescheduled: int = 0  # the last entry that changed what was due until then; from format 3 on


class Redeclared(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What was declared for some variables until an entry, which earlier snapshots still need."""

    entry: int
    variables: bytes  # a packed set
    before: bytes  # the packed Declarations that it ended
    added: bytes = b""  # and those that it began. Without them, `before` is all that there were.


class Rescheduled(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The schedule that some variables had between two entries, which snapshots still need."""

    since: int
    until: int
    variables: bytes  # a packed set
    cadence: bytes


class Stripe(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What makes a volume a stripe: see stripes.py."""

    data_shards: int
    family: int  # the lowest variable of its volumes. Those of one family merge, and share disks.
    volumes: tuple[int, ...] = ()  # by slot; 0 for one that has left
    cuts: tuple[int, ...] = ()  # where on a grid each data shard but the first begins
    shard_bytes: int = 0  # 0 until it is sealed
    mark: int = 0  # in the header of each of its shards
    successors: tuple[int, ...] = ()  # the stripes that volumes have left it for
    cubes: bool = False  # These two are as in its shards' ShardInfo.
    depth: int = 0
    # For each cut, where the shards before it end: see sealed/zones.py. Empty until that is known.
    ends: tuple[int, ...] = ()


class Volume(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Fields that one gateway appended to the same few disks. Any of them may lack some."""

    disks: tuple[str, ...]
    placed: int  # the index of the entry that last changed `disks`
    writer: Writer | None  # None once closed
    spans: tuple[Span, ...] = ()  # the steps that have fields in it
    fields: int = 0
    bytes: int = 0
    sealed_in: int = 0  # a stripe. It then has disks only after a lost field was restored.
    slot: int = 0  # in that stripe
    stripe: Stripe | None = None  # if it is one
    replaced: tuple[str, ...] = ()  # the disks of its copies when sealed, or of a moved shard


class Maintenance(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The site's latest period of maintenance."""

    period: int = 0  # Each has a higher number than the last.
    stage: MaintenanceStage = "over"
    closed_at: int = 0  # the entry from which the site served nothing
    keepers: tuple[str, ...] = ()  # the sites that were given its account

    @property
    def serves(self) -> bool:
        return self.stage in ("over", "stopping", "rescued")


class Account(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Of another site's latest period of maintenance."""

    period: int = 0
    digest: bytes = b""  # of the whole, of which the pieces have arrived
    pieces: tuple[bytes, ...] = ()
    in_force: RelyOnAccount | None = None
    has_ended: bool = False
    deferred: tuple[Deferrable, ...] = ()  # as in Defer


class Backlog(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What users have changed of a site in one period of maintenance. See rules/backlogs.py."""

    changes: tuple[Deferral, ...] = ()  # in order
    is_whole: bool = False  # whether it is sure to have all that were acknowledged


class Hold(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The site has ended a period without its whole backlog. See rules/backlogs.py."""

    entry: int  # that began the hold
    awaited: tuple[str, ...]  # the sites that may have the rest
