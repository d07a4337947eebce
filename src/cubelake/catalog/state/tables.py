"""All that a checkpoint stores.

The numerous things are frozen, and replaced when they change, so that a snapshot is quick.
"""

import copy

import msgspec
from msgspec.structs import replace

from cubelake.catalog.eras import Era
from cubelake.catalog.records import Correction, NoteInquiry, NoteRepeat
from cubelake.catalog.state.rescued import Overdue
from cubelake.catalog.state.rows import (
    Account,
    Backlog,
    Cursors,
    Hold,
    JobSeen,
    Known,
    Lapsed,
    Maintenance,
    MirrorRow,
    Redeclared,
    Rescheduled,
    Restarted,
    SimulationRow,
    Span,
    Staged,
    Volume,
)
from cubelake.catalog.state.stream import Stream
from cubelake.membership.clocks import ClockNote
from cubelake.membership.editions import Edition
from cubelake.membership.register import Enrolled
from cubelake.model.field import GridSpec
from cubelake.protocol.formats import FIRST_FORMAT
from cubelake.runs.record import FieldSelection, RunName, RunRecord, Versions
from cubelake.security.tokens import Identity


class Tables(msgspec.Struct, forbid_unknown_fields=True):
    format: int = FIRST_FORMAT  # that the site uses
    lake: str = ""
    site: str = ""
    disks: dict[str, Enrolled] = {}  # by serial; replaced as a whole when it changes
    gateways: dict[str, int] = {}  # The values are unused since format 7.
    retired: frozenset[str] = frozenset()  # nodes without the log, until holders are named
    log_holders: tuple[str, ...] = ()  # nodes: see log/holders.py
    written_off: frozenset[str] = frozenset()  # dead or drained nodes, which get no spare copies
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
    kept_digests: dict[str, bytes] = {}  # by default name: see findings.py
    # By a run that fields in doubt may turn out to be of, those that its claims must then not hide.
    spared_in_doubt: dict[RunName, tuple[FieldSelection, ...]] = {}
    kept_snapshots: dict[str, tuple[str, int]] = {}  # by name, as in KeepSnapshot
    mirrors: dict[str, MirrorRow] = {}  # by id
    maintenance: Maintenance = Maintenance()
    accounts: dict[str, Account] = {}  # of other sites
    backlogs: dict[tuple[str, int], Backlog] = {}  # by site and period
    holds: dict[int, Hold] = {}  # by period
    digests: bytes = b""  # Only an account has any. See absent_catalog.py.
    overdue: Overdue | None = None
    corrections: dict[int, Correction] = {}  # that are not confirmed yet, by id
    removed: set[str] = set()  # those of `draining` that have left the config
    acquainted_with: frozenset[int] = frozenset()  # as `running` in the last EndNewness
    admins: frozenset[tuple[str, str]] = frozenset()  # who ever had such a token, and its site
    snapshot_ends: dict[str, float] = {}  # as in EndSnapshots
    # The time and entry of each era's first upload that repeated fields: see lost_orders.py.
    first_repeats: tuple[tuple[float, int], ...] = ()
    # How far each record with attempts had come when the site left format 5.
    seen_in_format_5: dict[RunName, Versions] = {}
    awaits_eras: bool = False  # Since a migration, some disk may never have noted one.

    def snapshot(self) -> "Tables":
        """A copy that later entries leave alone."""
        tables = Tables(*map(copy.copy, msgspec.structs.astuple(self)))
        tables.streams = {name: copy.copy(stream) for name, stream in self.streams.items()}
        tables.staged = {step: replace(s, parts=dict(s.parts)) for step, s in self.staged.items()}
        tables.cursors = {stream: dict(cursors) for stream, cursors in self.cursors.items()}
        return tables
