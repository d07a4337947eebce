"""The changes that a catalog's log holds.

A record is proposed against some state and applied to a later one, so each carries
its preconditions. One whose preconditions fail changes nothing, on every gateway alike.
"""

from typing import Literal, NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.eras import Era
from cubelake.membership.clocks import ClockNote
from cubelake.membership.editions import Edition
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import Moment
from cubelake.model.slices import Address
from cubelake.node.calls import ShardInfo
from cubelake.runs.orders import Version
from cubelake.runs.record import FieldSelection, RunName, RunRecord, SentFields
from cubelake.security.tokens import Identity

# Rows of `StagePart.fields` and of `Append.extents`. See state/extents.py.
STAGED_FIELD = np.dtype([(n, "<i8") for n in ("variable", "volume", "column", "position", "size")])
APPENDED_EXTENT = np.dtype([("variable", "<i8"), ("extent", "<i8", 6)])


class Record(msgspec.Struct, tag=True, array_like=True, forbid_unknown_fields=True):
    """A new field goes last, with a default that means what its absence meant."""


class Upgrade(Record):
    """Migrates the catalog to this format. See migrations/upgrading.py."""

    format: int
    keeps_last_spacings: bool = False  # Releases before format 7 did not.


class NoteEras(Record):
    """Since the migration, every disk with fields has noted an era."""


class BeginEra(Record):
    """Names the history from this entry on. See eras.py."""

    name: int


class Anchor(Record):
    """The checkpoint that began this generation is synced on nodes."""

    generation: int


class Identify(Record):
    """Says whose catalog this is. Only the first such record has any effect."""

    lake: str  # random, and on the label of each of the site's disks
    site: str


class ListGateways(Record):
    """The gateways that may acknowledge changes, as a rescue needs to know."""

    identities: list[str]
    known: int = 0  # only until format 7


class NoteEdition(Record):
    """Which config a gateway runs on, for a sibling that starts with an older one."""

    gateway: str
    edition: Edition


class EndNewness(Record):
    """This site has heard from every other, and none knew of a project."""

    running: list[int] = []  # the incarnations of its nodes. While one runs, nothing was restored.


class Retire(Record):
    """Until format 5: from the next entry on, all nodes but these hold the log."""

    nodes: list[str]


class NameHolders(Record):
    """From the next entry on, these nodes and no others hold the log. See log/holders.py."""

    nodes: list[str]


class WriteOff(Record):
    """From the next entry on, these nodes get no spare copy, so a start need not wait for them."""

    nodes: list[str]


class NoteClock(Record):
    """Gateways count on from this time, and so notice a jump. See membership/clocks.py."""

    note: ClockNote


class Enrol(Record):
    """Gives a new disk a name that no other has had, or moves a known disk to another node."""

    serial: str
    name: str
    node: str
    copy: int | None = None  # notes that a copy of the disk was found, whose journal ends there


class Define(Record):
    variables: list[Variable]
    grids: list[GridSpec]


class Open(Record):
    """Number a new volume, which only its writer appends to."""

    disks: list[str]
    writer: str
    incarnation: int


class Close(Record):
    """No upload may refer to these volumes from now on."""

    volumes: list[int]


class Place(Record):
    volume: int
    before: int  # the volume's `placed`, as the proposer saw it
    disks: list[str]
    moved: bool = False  # A shard went to even out the disks, so its old copy need not be kept.


class BeginStripe(Record):
    """Number a stripe. Until it is sealed no volume is in it, and it may be dropped."""

    disks: list[str]  # by shard
    data_shards: int
    family: int


class Seal(Record):
    """Every shard is synced, so these volumes are read from the stripe, and lose their copies."""

    stripe: int
    volumes: list[int]  # by slot
    cuts: list[int]
    shard_bytes: int
    mark: int
    fields: int
    bytes: int
    cubes: bool = False
    depth: int = 0
    ends: list[int] = []

    @classmethod
    def of(cls, info: ShardInfo) -> "Seal":
        contents = info.fields, info.bytes, info.cubes, info.depth
        return cls(info.stripe, info.volumes, info.cuts, info.length, info.mark, *contents)


class NoteZones(Record):
    """These stripes' shards have their aprons."""

    zones: dict[int, tuple[list[int], list[int]]]  # the `cuts` and `ends` of each


class Drop(Record):
    """Forget a closed volume that holds nothing readable."""

    volume: int


class CopiedFields(NamedTuple):
    """Fields of a new step that keep the version which they have at another site."""

    sequence: int
    variables: frozenset[int] | None  # None for all
    version: Version | None  # None if that site is still in format 4


class Append(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """New steps for one stream."""

    stream: str
    after: int  # the stream's last sequence, as the proposer saw it
    moments: bytes
    expires: list[float]
    extents: bytes  # rows of APPENDED_EXTENT, by variable and sequence
    checksums: list[int] = []  # of each step's fields. See gateway/runs/checksums.py.
    sizes: list[int] = []  # each step's bytes of GRIB
    # The fields whose very bytes another site served: a step, and its variables unless it is all.
    mirrored: list[tuple[int, frozenset[int] | None]] = []
    parts: list[tuple[int, int]] = []  # a sequence, and the checksum of one writer's part of it
    copies: list[CopiedFields] = []


class Lengthen(Record):
    stream: str
    first: int
    last: int
    expires: float


class StagePart(Record, tag="Stage"):
    """One writer's part of a step, saved and not yet visible."""

    step: str  # names the stream and moment
    part: int
    of: int
    digest: bytes
    fields: bytes  # rows of STAGED_FIELD
    expires: float
    at: float
    upload: int = 0  # as in Commit
    supersedes: bool = False
    attempt: int = 0  # its number
    named: bool = False  # whether the writer gave that number
    job: int = 0  # a hash that is the same in all that one connection sends
    unless: list[str] = []  # other names for the step. It does not begin while one of them waits.
    digests: list[bytes | None] = []  # of its fields

    def replaces(self, other: "StagePart") -> bool:
        """Whether another part of the same step must have been left by an earlier job."""
        if self.attempt != other.attempt:
            return self.attempt > other.attempt
        again = other.part == self.part and other.digest != self.digest
        return self._opens_attempt and (again or not other.supersedes)

    def fits(self, other: "StagePart") -> bool:
        """Whether the two can be parts of one step."""
        own, theirs = ((one.of, one.attempt, one._opens_attempt) for one in (self, other))
        return own == theirs

    @property
    def stored_bytes(self) -> int:
        fields = np.frombuffer(self.fields, STAGED_FIELD)
        return int(fields["size"][fields["volume"] > 0].sum())

    @property
    def _opens_attempt(self) -> bool:
        return self.supersedes and not self.named


class NoteRepeat(Record):
    """A part of some saved steps came again with nothing new. Their other parts may have more."""

    stream: str
    attempt: int
    part: int
    of: int
    moments: bytes
    at: float
    variables: tuple[tuple[int, int], ...] = ()  # its first and last numbers, ascending


class Restart(Record):
    """A simulation begins again at `start`, and what any site held from there on is superseded.

    Its site commits it with the first new steps. Other sites take it as a record of its own.
    Only format 2 has it: see migrations/upgrading.py.
    """

    name: str  # the default name
    run: int | None  # the base time of an operational forecast
    members: tuple[str, ...] | None  # of an ensemble, if not all
    start: Moment
    site: str
    issued: float  # later than any other of the simulation that its site had heard of
    entry: int = 0  # in its own site's log, once it has been applied there
    project: str = ""  # Another project's fields are left alone.
    only_elsewhere: bool = False  # Its own site had nothing to supersede, but could not ask all.


class Owner(NamedTuple):
    project: str  # empty for data that is open to all
    published: bool = False


OPEN = Owner("")


class Ownership(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Whose the steps of a commit are."""

    streams: dict[str, Owner] = {}  # all but the open ones
    by_keys: dict[str, str] = {}  # the project of each default name
    charges: dict[str, int] = {}  # new bytes by project

    def of_stream(self, name: str) -> Owner:
        return self.streams.get(name, OPEN)


class AddFacts(Record):
    """Facts for a simulation's record that were stated at this site. It stamps them."""

    facts: RunRecord
    site: str
    at: float
    urgent: bool = False  # whether they may hide fields at another site
    spared: tuple[FieldSelection, ...] = ()  # by their claims, since the attempt repeats them
    # Only format 5 has these two: see migrations/findings.py.
    same: tuple[FieldSelection, ...] | None = None
    digests: bytes = b""


class NoteSent(Record):
    """A job has sent these fields with `supersede`, but opened no attempt for them.

    If it opens one later, they are part of it. With no fields, the job has begun anew.
    """

    job: int  # a hash of it, its simulation and any number of its attempt
    fields: tuple[FieldSelection, ...]


class Reach(NamedTuple):
    """The times that an upload has of a simulation."""

    name: str  # the default name
    first: Moment
    last: Moment


class NoteInquiry(Record):
    """Another site has asked what this one holds of some steps, since it is about to save them."""

    site: str
    reaches: list[Reach]
    until: float = 0.0  # by the wall clock. If it keeps being turned down, others wait so long.


class NoteFormat(Record):
    """Another site's catalog was in this format when it last answered."""

    site: str
    format: int


class Resaved(NamedTuple):
    """A new attempt has saved fields of the `old` step again, unchanged, in the `new` one."""

    old: tuple[str, int]  # stream and sequence
    new: tuple[str, int]


class MirrorBasis(NamedTuple):
    """A mirror chose the fields of a commit by the catalog as it stood after this entry."""

    id: str
    simulation: str
    entry: int


class Correction(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Fields that have replaced others, and must outlast them. See rules/commits.py."""

    id: int
    fields: tuple[FieldSelection, ...]
    sites: tuple[str, ...]  # that held any of their runs
    expires: float  # that the writer asked for, or 0
    of_attempts: bool = False  # whether it must also outlast what higher attempts have hidden


class ConfirmCorrection(Record):
    """Every site has hidden the old fields, and the correction has taken up their expiries."""

    id: int


class NoteRivals(Record):
    """At which moments another site holds other bytes for keys of this default name, or may."""

    name: str
    site: str
    found: bytes  # packed moments
    gone: bytes = b""


class Commit(Record):
    appends: list[Append]
    lengthen: list[Lengthen]
    sizes: dict[int, int]  # bytes of GRIB by volume
    completes: tuple[str, float] | None = None  # a staged step, and when it was begun
    also_completes: list[tuple[str, float]] = []
    restarts: list[Restart] = []  # only in format 2
    restarts_seen: int | None = None  # how many the site knew of, as the proposer saw it
    at: float = 0.0  # the site's time
    ownership: Ownership | None = None
    behind: bool = False  # whether another site was known to have later steps
    upload: int = 0  # a hash of the idempotency key, if it had one
    facts: list[AddFacts] = []  # They are added first, and may hide fields with the same keys.
    records_seen: list[tuple[RunName, int]] = []  # each one's last change, as the proposer saw it
    copied: bool = False  # whether the steps are copies of another site's
    given_up: tuple[FieldSelection, ...] = ()  # lost fields, whose keys it saves anew
    # The entry at which the proposer began to ask other sites about its steps. See elsewhere.py.
    asked: tuple[int, list[Reach]] | None = None
    unchecked: bool = False  # whether a site could not be asked what it has withdrawn of its keys
    resaved: list[Resaved] = []
    unneeded: list[Address] = []  # of staged fields whose very bytes were saved already
    replayed: tuple[FieldSelection, ...] = ()  # which it found saved. They must still be readable.
    repeated: tuple[FieldSelection, ...] = ()  # as in Repeats, with its copies of other sites'
    mirror: MirrorBasis | None = None  # It must still hold. See rules/mirroring.py.
    mirrors_seen: int | None = None  # Its steps have the expiry of every order up to this entry.
    correction: Correction | None = None
    senders: tuple[SentFields, ...] = ()  # of its copies. See runs/field_attempts.py.
    uncompared: tuple[NoteRivals, ...] = ()  # steps in which silent sites hold its keys
    unasked: tuple[str, ...] = ()  # the sites that were silent


class Withdraw(Record):
    """Only format 2 has it. Since then a withdrawal is a fact in a simulation's record."""

    selections: list[FieldSelection]
    reason: str
    at: float = 0.0


class Keep(Record):
    """Another site is about to release these fields, and relies on this site's copies."""

    fields: tuple[FieldSelection, ...]  # They must still be readable.
    mark: str  # of the history whose streams those are
    lengthen: list[Lengthen]
    correction: Correction | None = None  # those of them that are still unconfirmed there


class Release(Record):
    """Frees this site's copies of fields that others keep. See rules/releasing.py."""

    fields: tuple[FieldSelection, ...]
    mark: str  # from before any other site was asked to keep them
    at: float
    steps: list[Lengthen]  # of those fields, with the expiries that they had at the mark


class OrderMirror(Record):
    """This site is to keep copying what the selector fits at the others."""

    id: str
    selector: bytes  # as JSON
    expires: str | None
    owner: Identity
    at: float


class EndMirror(Record):
    id: str
    changed: int | None = None  # as in its MirrorRow, if the order must not have been given again


class NoteMirrored(Record):
    mirrors: list[tuple[str, int, float]]  # each one's id, `changed` and `caught_up`


class KeepMirrored(Record):
    """Extends the steps that a mirror fits, and that something else had saved by an entry."""

    id: str
    changed: int  # as in its MirrorRow
    entry: int
    lengthen: list[Lengthen]


class Learn(Record):
    """Facts for a simulation's record that another site has stamped."""

    news: RunRecord
    same: tuple[FieldSelection, ...] = ()  # whose bytes its attempts only repeat
    uncompared: tuple[FieldSelection, ...] = ()  # Only older facts have it, and `at`.
    # If this is given, the news is not taken while it contests a field that is in none of these.
    different: tuple[FieldSelection, ...] | None = None
    at: float = 0.0  # for the stamps of what this site has found


class LearnOlder(Learn):
    """Facts that were stated before format 6. They have the effect that they had then."""


class Publish(Record):
    """Only format 2 has it, like Withdraw."""

    simulations: list[str]


class SetQuota(Record):
    project: str
    bytes: int | None  # of GRIB that has not expired. None for no limit


class AcceptGridFile(Record):
    """These projects' fields may be placed by one version of a grid file."""

    version: str
    projects: list[str] | None  # None for all
    anew: bool = False  # in place of those that accepted it so far


class NoteWriter(Record):
    """Another site writes under this default name, so steps are compared with it before saving."""

    name: str
    site: str


class SameBytes(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Versions from two logs that have the same bytes for some variables."""

    variables: frozenset[int]  # by their hashes
    # The site and log that saved the versions which this site has, and from format 6 on the era.
    own: tuple[str | int, ...]
    other: tuple[str | int, ...]
    numbers: bytes  # each version's in both logs, packed like the base and lead of a moment


class NoteSameBytes(Record):
    name: str  # of a simulation
    found: tuple[SameBytes, ...]


class NoteSenders(Record):
    """Other sites have these fields' bytes too, from these attempts."""

    name: str  # the default name
    equal: tuple[SentFields, ...]


class EndMixed(Record):
    """These fields were found not to be mixed. It ends the marks made up to the entry `seen`."""

    fields: tuple[FieldSelection, ...]
    seen: int


class Declare(Record):
    """A writer has said at which times, members and levels these variables are to be written."""

    variables: list[int]
    schedule: bytes


class CopySpacing(Record):
    """These variables have copies from a site whose steps showed this Schedule."""

    variables: list[int]
    original: bytes


class Relabelling(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """From each step of `firsts` on, a variable's fields belong to the one in `becomes`."""

    variable: int
    firsts: list[int]
    becomes: list[int]


class Relabel(Record):
    """Some of a stream's variables have been read again from their messages."""

    stream: str
    unread: tuple[int, int]  # the stream's row of Tables.unread, as the proposer saw it
    next: int | None  # the first variable that is still to be read
    changes: list[Relabelling]


class Abandon(Record):
    step: str
    begun: float
    part: int | None = None  # if the step's other parts go on waiting


class Expire(Record):
    """Expire every step that is due by a time which most of the site's clocks have passed."""

    now: float


class FindOverdue(Record):
    """These volumes have bytes, or are about to get some. See rules/releasing.py.

    It fails if the search has ended.
    """

    volumes: list[int]
    is_all: bool = False  # Every node was asked, so the search ends.


class KeepSnapshot(Record):
    """A running request may read what was live after `entry`. See reading/kept_snapshots.py.

    `ticket` is `name` at first. Another one takes the snapshot over, and fails if that has gone.
    """

    name: str
    ticket: str
    entry: int = 0


class DropSnapshot(Record):
    """It does nothing if another ticket has taken the snapshot over."""

    name: str
    ticket: str


class EndSnapshots(Record):
    """By name, the site's time at which each kept snapshot's request must be over."""

    ends: dict[str, float]


class Forget(Record):
    """Forget those of these streams that have wholly expired, and have no volume left."""

    streams: list[str]


class MoveCursor(Record):
    stream: str
    name: str
    sequence: int
    subject: str = ""  # whose it is. Format 1 knows only cursors that everyone shares.
    ahead: tuple[tuple[int, int], ...] = ()  # as in a Bookmark
    events: int = 0  # heard from all logs together, if that is not `sequence`
    begun: tuple[tuple[int, int], ...] = ()  # as in a CursorPart
    mark: str = ""  # likewise


class DropCursor(Record):
    stream: str
    name: str
    subject: str


class Drain(Record):
    node: str
    drain: bool
    serial: str = ""  # of the disk that serves under that name, if that is known
    with_node: bool = False  # whether the order named the disk's node
    like: str = ""  # It holds only while this name, or the disk with this serial, is drained.


class NoteRemoval(Record):
    """Whether a drained disk or node has left the config. See upkeep/catalog/drains.py."""

    node: str
    is_removed: bool


class Revoke(Record):
    """Tokens by id or subject, as `revocation_name` spells them, and when each was revoked."""

    tokens: dict[str, float]


class NoteToken(Record):
    """A token was issued here. Those that have expired by `now` are forgotten."""

    token: Identity
    now: float


# It takes no writes; serves nothing either; applies what the others changed; does so while it
# serves reads, since it may have lost the record of a period; is back in service.
MaintenanceStage = Literal["stopping", "closed", "ending", "rescued", "over"]
Deferrable = Lengthen | MoveCursor | DropCursor | NoteWriter | NoteRivals


class AdvanceMaintenance(Record):
    """This site's own maintenance has come to that stage. See rules/maintenance.py."""

    period: int
    stage: MaintenanceStage
    keepers: tuple[str, ...] = ()  # further sites that have been given its account


class AccountPiece(Record):
    """A part of the account of another site, which is going into maintenance."""

    site: str
    period: int
    digest: bytes  # of the whole
    number: int
    piece: bytes


class RelyOnAccount(Record):
    """That site has closed, so its account answers for it."""

    site: str
    period: int
    digest: bytes
    pieces: int
    closed_at: int  # in its log
    eras: list[Era]


class Defer(Record):
    """Notes that the site is to log when it returns. Until format 6, users' changes too."""

    site: str
    period: int
    records: list[Deferrable]


class EndAccount(Record):
    site: str
    period: int


class Deferral(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """An extension, or a change of one cursor, that a site in maintenance is to log."""

    place: tuple[float, int]  # a time after that of all earlier ones, and a random number
    records: list[Deferrable]
    follows: list[tuple[RunName, dict[str, float]]]  # how far its runs' records had come


class BeginBacklog(Record):
    """That site is going into maintenance. See rules/backlogs.py."""

    site: str
    period: int
    awaited: list[int]  # the earlier periods whose backlogs it still needs
    is_empty: bool  # The site has yet to close, so nothing has been acknowledged for it.


class AddToBacklog(Record):
    """It fails once the period has ended here."""

    site: str
    period: int
    changes: list[Deferral]


class MergeBacklog(Record):
    """Changes that were fetched from other sites."""

    site: str
    period: int
    changes: list[Deferral]
    whole_after: int | None = None  # It is now whole, if this is still this site's own last period.


class ApplyDeferred(Record):
    """What other sites kept for this one. See rules/backlogs.py."""

    period: int
    records: list[Deferrable]


class HoldSteps(Record):
    """No step that is here by now expires, since these sites may know of an extension."""

    period: int
    sites: list[str]


class NoteHeard(Record):
    """These sites have given their backlogs, of which none was whole."""

    period: int
    sites: list[str]


class EndHold(Record):
    """The period's whole backlog has been applied."""

    period: int


BacklogRecord = BeginBacklog | AddToBacklog | MergeBacklog
AccountRecord = AccountPiece | RelyOnAccount | Defer | EndAccount
AnyRecord = (
    Upgrade
    | BeginEra
    | Anchor
    | Identify
    | ListGateways
    | NoteEdition
    | EndNewness
    | Retire
    | NameHolders
    | WriteOff
    | NoteClock
    | Enrol
    | Define
    | Open
    | Close
    | Place
    | BeginStripe
    | Seal
    | NoteZones
    | Drop
    | Lengthen
    | StagePart
    | Commit
    | Restart
    | Withdraw
    | AddFacts
    | Learn
    | Keep
    | Release
    | OrderMirror
    | EndMirror
    | NoteMirrored
    | KeepMirrored
    | ConfirmCorrection
    | Publish
    | SetQuota
    | AcceptGridFile
    | NoteWriter
    | NoteRivals
    | NoteSameBytes
    | NoteSenders
    | EndMixed
    | Declare
    | CopySpacing
    | Relabel
    | Abandon
    | Expire
    | FindOverdue
    | KeepSnapshot
    | DropSnapshot
    | EndSnapshots
    | Forget
    | MoveCursor
    | DropCursor
    | Drain
    | NoteRemoval
    | Revoke
    | NoteToken
    | NoteSent
    | NoteInquiry
    | NoteFormat
    | NoteRepeat
    | AdvanceMaintenance
    | AccountRecord
    | BacklogRecord
    | ApplyDeferred
    | HoldSteps
    | NoteHeard
    | EndHold
    | NoteEras
    | LearnOlder
)
