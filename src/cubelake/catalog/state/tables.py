"""All that a checkpoint stores.

The numerous things are frozen, and replaced when they change, so that a snapshot is quick.
"""

import copy
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from cubelake.catalog.eras import Era
from cubelake.catalog.records import (
    NoteInquiry,
    NoteRepeat,
    OrderMirror,
    Restart,
    SameBytes,
    StagePart,
)
from cubelake.catalog.simulations.bookmarks import CursorPart
from cubelake.catalog.state.maintenance import Account, Maintenance
from cubelake.catalog.state.stream import Stream
from cubelake.membership.clocks import ClockNote
from cubelake.membership.editions import Edition
from cubelake.membership.register import Enrolled
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import Moment
from cubelake.protocol.formats import FIRST_FORMAT
from cubelake.security.tokens import Identity
from cubelake.simulations.record import FieldSelection, RunName, RunRecord, Versions

Writer = tuple[str, int]  # gateway and incarnation
Span = tuple[str, int, int]  # a stream, and the first and last of its steps
Cursors = dict[tuple[str, str], int | CursorPart]  # by stream and name
VARIABLES_A_PAGE = 256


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


class Staged(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    begun: float
    parts: dict[int, StagePart]


class SimulationRow(
    msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True
):
    """All that the site has saved under one name. See simulations/numbering.py."""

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


class Restarted(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A restart of format 2, as this site applied it."""

    restart: Restart
    entry: int
    replaced: Moment | None  # the latest step that it superseded here
    logged: dict[str, int] = {}  # by simulation: its last change before, unless it had none


class JobSeen(NamedTuple):
    """The entries that staged a job's first and last parts, and that saved its first step."""

    first: int
    last: int
    first_step: int = 0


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
    saved: tuple[int, ...] = ()  # the later entries in which it saved steps itself


class Tables(msgspec.Struct, forbid_unknown_fields=True):
    format: int = FIRST_FORMAT  # that the site uses
    lake: str = ""
    site: str = ""
    disks: dict[str, Enrolled] = {}  # by serial; replaced as a whole when it changes
    gateways: dict[str, int] = {}  # the entry that listed each; 0 for those of the first list
    retired: frozenset[str] = frozenset()  # nodes without the log, until holders are named
    log_holders: tuple[str, ...] = ()  # nodes: see log/holders.py
    editions: dict[str, Edition] = {}  # of each gateway's config
    is_new: bool = False  # so that the lake may have projects of which it has not been told
    may_lack_runs: bool = False  # since a rescue, so that a run which looks new may be a project's
    found: bytes = b""  # the fields that rescues have saved as files: see rescued.py
    clock: ClockNote | None = None
    anchored: int = 0  # the generation last anchored
    eras: list[Era] = []  # the latest
    rescued: int = 0  # the index at which the last rescue began anew
    packed_at: int = 0  # the index that a checkpoint is of, to hold a store to
    variables: list[Known] = []
    reshaped: dict[int, int] = {}  # by page of variables: the last entry worth telling other sites
    grids: dict[str, GridSpec] = {}
    streams: dict[str, Stream] = {}
    simulations: dict[str, SimulationRow] = {}
    restarts: list[Restarted] = []  # of every site, until format 3
    writers: dict[tuple[str, str], None] = {}  # the latest default names and sites of NoteWriter
    rivals: dict[tuple[str, str], bytes] = {}  # packed moments, by default name and site
    quotas: dict[str, int] = {}  # bytes of GRIB, by project
    intake: dict[tuple[int, int], int] = {}  # see filling.py
    intake_since: float = 0.0
    forgotten: bytes = b""  # what is left of other streams: see forgetting.py
    volumes: dict[int, Volume] = {}
    next_volume: int = 1
    staged: dict[str, Staged] = {}
    uploads: dict[int, tuple[Span, ...]] = {}  # what the latest saved, oldest first
    mixable: dict[str, None] = {}  # the latest steps made of several parts with `supersede`
    cursors: dict[str, dict[str, int]] = {}  # of format 1, and so nobody's: by stream, then name
    own_cursors: dict[str, Cursors] = {}  # by subject; each is replaced when it changes
    # What an older release named, until it has been read again.
    unread: dict[str, tuple[int, int]] = {}  # by stream: from which variable, and up to which step
    outdated: set[int] = set()  # variables
    staged_by_older: set[str] = set()
    draining: set[str] = set()  # nodes
    revoked: dict[str, float] = {}
    tokens: dict[str, Identity] = {}  # that were issued here, by id
    runs: dict[str, dict[str, RunRecord]] = {}  # by default name and project. Each is replaced.
    runs_changed: dict[RunName, int] = {}  # the entry that last changed each record, oldest first
    # The projects that accept each version of a grid file. All accept one that is not listed.
    grid_files: dict[str, tuple[str, ...]] = {}
    # The urgent facts of each record that had been applied, from each of some entries on.
    facts_applied: dict[RunName, tuple[tuple[int, Versions], ...]] = msgspec.field(
        default_factory=dict, name="heeded"
    )
    last_stamp: float = 0.0  # of the urgent facts that were stated here
    jobs: dict[int, JobSeen] = {}  # the latest that sent parts
    makers: dict[str, dict[int, int]] = {}  # the latest steps of several jobs: each part's job
    lapsed: dict[RunName, Lapsed] = {}  # The project is empty for those that all could read.
    sent: dict[int, tuple[FieldSelection, ...]] = {}  # by the latest jobs of NoteSent
    given_up: dict[int, frozenset[tuple[int, int]]] = {}  # places of lost fields, by volume
    inquiries: list[tuple[int, NoteInquiry]] = []  # the latest, each with its entry
    redeclared: list[Redeclared] = []  # oldest first
    repeats: list[NoteRepeat] = []  # the latest
    formats: dict[str, int] = {}  # of other sites, as in NoteFormat
    format_before: int = 0  # in which it had runs before format 4. Other sites may still be in it.
    rescheduled: list[Rescheduled] = []  # oldest first
    # By volume, the places of parts that were dropped. Some may have been staged again.
    discarded: dict[int, frozenset[tuple[int, int]]] = {}
    spaced: set[int] = set()  # the variables that have taken their originals' spacing
    # The last order of each site that had been applied to a run, from each of some entries on.
    orders_applied: dict[RunName, tuple[tuple[int, Versions], ...]] = {}
    kept_digests: dict[str, bytes] = {}  # by default name: see kept_digests.py
    # By a run that fields in doubt may turn out to be of, those that its claims must then not hide.
    spared_in_doubt: dict[RunName, tuple[FieldSelection, ...]] = {}
    kept_snapshots: dict[str, tuple[str, int]] = {}  # by name, as in KeepSnapshot
    mirrors: dict[str, MirrorRow] = {}  # by id
    maintenance: Maintenance = Maintenance()
    accounts: dict[str, Account] = {}  # of other sites

    def snapshot(self) -> "Tables":
        """A copy that later entries leave alone."""
        tables = Tables(*map(copy.copy, msgspec.structs.astuple(self)))
        tables.streams = {name: copy.copy(stream) for name, stream in self.streams.items()}
        tables.staged = {step: replace(s, parts=dict(s.parts)) for step, s in self.staged.items()}
        tables.cursors = {stream: dict(cursors) for stream, cursors in self.cursors.items()}
        return tables
