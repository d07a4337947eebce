"""What gateways and other nodes can ask of a storage node. `slices` are packed int64 rows."""

import functools
import math
import operator
from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

import msgspec
import xxhash

from cubelake.model.arrays import Buffer, Ints
from cubelake.model.slices import table_of
from cubelake.node.table import FieldSummary
from cubelake.protocol.answer import FIRST_TILES
from cubelake.protocol.formats import FIRST_FORMAT
from cubelake.protocol.job import Job
from cubelake.scheduling.spent import Spent
from cubelake.transport import Call

# Heartbeats

HistoryMark = tuple[int, int]  # the index of a committed entry of the catalog, and its era
NO_HISTORY: HistoryMark = (0, 0)


def digest_volumes(numbers: Iterable[int]) -> int:
    """A digest of a set of volumes. Exclusive or adds a volume's digest, or takes it away."""
    marks = (xxhash.xxh3_64_intdigest(b"", number) for number in numbers)
    return functools.reduce(operator.xor, marks, 0)


def addressee(name: str, serial: str) -> str:
    """Reaches only that very disk. Its name in the config reaches whichever is in its folder."""
    return f"{name} {serial}" if serial else name


def all_disks_of(node: str) -> str:
    """The addressee of connections to a node with `disks`. Each call on them names its disk."""
    return f"{node} disks"


class StoreClaim(NamedTuple):
    """Which store a site's catalog is in. See catalog/log/fencing.py."""

    term: int  # It begins at 1, and rises whenever another store takes over.
    store: str
    revision: int  # of the config that named it

    def outranks(self, other: "StoreClaim | None") -> bool:
        return other is None or (self.term, self.store) > (other.term, other.store)


class Vitals(msgspec.Struct):
    incarnation: int  # new at each start, since the disk may have been swapped
    clock: float
    free: int  # bytes that fields may still take
    used: int
    logged: int = msgspec.field(name="witnessed")  # the highest catalog index in the journal
    damaged: list[int]  # volumes with fields that failed a checksum
    counters: dict[str, int]
    holdings: int | None = None  # the digest of its volumes
    told: int = 0  # the highest catalog index that a heartbeat has brought, since it started
    restored: bool = False  # its journal is a copy, which no checkpoint has yet brought up to date
    era: int = 0  # of the catalog, at the entry before `logged`
    era_seen: int = 0  # the first index that it knows to be in that era
    failures: dict[str, str] = {}  # the last error of each background job that is failing
    serial: str = ""  # of its disk
    lake: str = ""  # on its disk's label, once it has one
    aside: int = 0  # bytes, which count as used
    held: int = 0  # volumes at which its clean-up has stopped
    # Free bytes besides `free`, which ingest leaves.
    for_repair: int = 0
    for_sealing: int = 0
    stripe_bytes: int = 0  # the size of the stripes for which it keeps that room
    unfit: str | None = None  # why its file system cannot be trusted to keep data
    claim: StoreClaim | None = None  # the highest that it has seen
    seconds_a_read: float = 0.0  # These two are as its DiskQueue has measured them.
    longest_wait: float = 0.0
    expiry_limit: float | None = None  # the last heartbeat's, counted on by the monotonic clock
    damaged_strays: list[int] = []  # as the last heartbeat said
    history: HistoryMark = NO_HISTORY  # of the latest era in which its disk has served
    cached: int = 0  # the digest of the volumes of which it has cached copies
    followed: list[int] = []  # unsealed volumes that analysts keep asking for, if the disk seeks

    @property
    def is_blank(self) -> bool:
        """Whether the disk holds nothing that could be another lake's."""
        return not (self.lake or self.logged) and self.holdings == 0


class Pulse(Call[Vitals]):
    """The heartbeat."""

    format: int = FIRST_FORMAT  # that the site uses
    index: int = 0  # that the catalog had reached a moment ago, if the caller can tell
    # The serial of the disk that the caller accepts. A node with another ignores the call.
    accepted: str = ""
    lake: str = ""  # A disk with another label tells only that. One with none takes this.
    now: float | None = None  # a time that most of the site's clocks have passed
    expiry_limit: float | None = None  # The node keeps it for a gateway that starts.
    damaged_strays: list[int] | None = None  # They need no repair, which only the catalog can tell.
    # A disk takes `history` only if the caller has seen and accepts its own.
    history: HistoryMark = NO_HISTORY
    accepted_history: HistoryMark = NO_HISTORY
    claim: StoreClaim | None = None


class DisksReport(msgspec.Struct, array_like=True):
    clock: float
    digest: int  # of the answers, but for what changes with time alone
    # Each disk answers as to a Pulse, or with why it cannot, or with None if it must be asked by
    # itself. There is no list if the caller knows this digest.
    answers: list[Vitals | str | None] | None


class PulseDisks(Call[DisksReport]):
    """One heartbeat for a node's disks, which waits for none of them."""

    pulse: Pulse
    # By the disk's name in the config, the Pulse's `accepted` and `accepted_history` for it.
    # With None, the disk is only asked whether it can answer.
    disks: dict[str, tuple[str, HistoryMark] | None]
    known: int | None = None  # the digest of a report that the caller still has


# Writing and reading fields


class AppendFields(Call[None], tag="Append"):
    """Save and sync fields. The body is each message followed by its index."""

    volume: int
    entries: bytes  # rows of table.ENTRY_WIDTH
    history: HistoryMark = NO_HISTORY  # which the disk notes first


class Restore(Call[None]):
    """As AppendFields, for a lost field at its old address, though the volume may have closed."""

    volume: int
    entries: bytes


class Tile(msgspec.Struct, array_like=True):
    spans: bytes
    length: int
    lengths: bytes = b""  # of each message, where whole messages were asked for


class Leftover(NamedTuple):
    """Slices of a part of a ReadDisks, for which its disk is to be sent a Read."""

    part: int
    slices: bytes
    ticket: int  # for `Read.resumes`, if the disk is still at work on them


class Tiles(msgspec.Struct, array_like=True):
    """The body is the tiles, end to end."""

    tiles: list[Tile]
    lacking: bytes = b""  # slices that another copy must serve
    read_bytes: int = 0
    unsure: bool = False  # Another node did not answer, so what is lacking need not be lost.
    short: list[int] = []  # stripes whose shards that are up were all checked, and fell short
    spent: Spent = msgspec.field(default_factory=Spent)
    left: list[Leftover] = []


class Read(Call[Tiles]):
    want: Literal["values", "messages", "digests", "headers"]
    slices: bytes = msgspec.field(name="pieces")
    ranges: bytes = b""  # int64 [start, stop) of cells
    request: str = ""
    bulk: bool = False  # part of a large answer, which small reads must not wait behind
    reduce: Job | None = None  # Each tile is then partial results, which `spans` describes.
    verify: bool = False  # give a digest only of a message that has just been read and matches it
    holders: bytes = b""  # a list of Holders, for the volumes that are stripes
    grid_cells: int = 0  # of the whole grid. With `ranges`, it tells a gateway which shard to ask.
    shards: tuple[int, ...] = ()  # Only the first's chunks are cut. Other calls have the others'.
    newest_tiles: int = FIRST_TILES  # the newest encoding that the client reads
    analyst: str = ""  # whose share of the disk it uses.
    screened: bool = False  # The site has no field from before format 5: see reads/screening.py.
    resumes: int = 0  # the ticket of a Leftover with just these slices

    @property
    def is_bulk(self) -> bool:
        return self.bulk or bool(self.reduce) or self.want == "messages"

    def skipped_shards(self) -> int:
        """A bit for each shard that is left to another call. The lowest takes the unnamed."""
        if not self.shards:
            return 0
        own, *others = self.shards
        return sum(1 << n for n in others) if own == min(self.shards) else ~(1 << own) % 2**64


class Awaited(msgspec.Struct, array_like=True):
    """What a user's read at one disk has asked of another. Both are named as addressees."""

    disk: str
    helper: str
    is_bulk: bool
    seconds: float  # since then
    late: float  # of those, beyond what a healthy disk might take


class ListWaits(Call[list[Awaited]]):
    """Of all the node's disks. Its reply needs no disk, and so shows that the node is running."""


class Part(NamedTuple):
    disk: str  # its addressee
    slices: bytes


class ReadDisks(Call[Tiles]):
    """Values from several of a node's disks, as far as each holds them whole and sound.

    The rest is `left`. Only with `holders` are other machines asked, for the shards of which the
    disks stand in. Nothing is `lacking` unless one of those machines did not answer.
    """

    read: Read  # without slices
    parts: list[Part]
    hold: float  # seconds for which the reply waits for a disk, or twice that if it is a quick one

    @property
    def suits_a_crew(self) -> bool:
        return not self.read.holders


class Fetch(Call[bytes]):
    """Verified fields for a node, as the entries and body of an AppendFields. May stop short."""

    slices: bytes = msgspec.field(name="pieces")
    holders: bytes = b""  # as in Read


class SourceNode(msgspec.Struct, array_like=True):
    """How one node reaches a disk of another."""

    name: str  # its addressee
    host: str
    port: int
    node: str = ""  # its node's name, if that has `disks`


# Deposits: large fields that a writer sends straight to a node


class ExpectDeposit(Call[bytes]):
    """Once it has room in memory, replies with a ticket by which a writer may send one field."""

    size: int


class ReadDepositHeader(Call[bytes]):
    """Replies with the message, less its values."""

    ticket: bytes


class IndexDeposit(Call[FieldSummary | None]):
    """Some packings need a trial decode by ecCodes, which takes a node seconds to start."""

    ticket: bytes
    cells: int  # of its grid
    may_decline: bool = False  # with None, rather than wait for that start
    is_decoded: bool = False  # The caller has made the trial.


class CopyDeposit(Call[None]):
    """Fetch it, with its index, and hold it under the same ticket."""

    ticket: bytes
    source: SourceNode
    incarnation: int = 0  # of the source
    size: int = 0  # of the message


class FetchDeposit(Call[int]):
    """The body is the message and its index. Replies with the message's length."""

    ticket: bytes


class AppendDeposit(Call[None]):
    """Save and sync it. It stays in memory until DropDeposit, since another volume may need it."""

    ticket: bytes
    volume: int
    entries: bytes  # one row
    history: HistoryMark = NO_HISTORY  # as in AppendFields


class DropDeposit(Call[None]):
    ticket: bytes


# Repair of copies


class Holders(msgspec.Struct, array_like=True):
    """Where the shards of some stripes are."""

    stripes: list[int]
    sources: list[SourceNode | None]  # by shard; None if its node is down
    slow: list[int]  # shards that are quicker to rebuild than to ask for
    busy: list[int] = []  # those that a rebuild should do without, the busiest last


class Origin(msgspec.Struct, array_like=True):
    """A node from which a volume's fields can be fetched: from a copy, or from their stripe."""

    source: SourceNode
    volume: int
    shift: int = 0  # of their positions there
    holders: bytes = b""
    shard_bytes: int = 0  # all of which one field may need


class Fill(Call[int]):
    """Fetch whichever of the slices are absent or damaged. Replies how many still are."""

    volume: int
    index: int  # of the catalog state that made this node a holder
    slices: bytes = msgspec.field(name="pieces")
    sources: list[SourceNode]
    closed: bool = False  # and with no unfinished step, so only expiry will change these slices
    sealed: list[Origin] = []  # for what no copy has


# Stripes

SEALING_ROOM = 4  # bytes of disk to seal one: the fields fetched, the body, and a shard
SHARD_ROOM = 3.5  # of those, that the shard of a deep stripe may take
SPARE_FROM = 7  # failure domains, from which one is left out of each stripe, to repair onto


class ShardInfo(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """In each shard's header: enough to put its stripe back into a rescued catalog."""

    stripe: int
    index: int
    data_shards: int
    parity_shards: int
    length: int  # of each shard
    mark: int  # the digest of the stripe's head, which tells it from one of another history
    cuts: list[int]  # where on a grid each data shard but the first begins
    volumes: list[int]  # by slot
    family: int
    fields: int
    bytes: int  # of GRIB
    cubes: bool = False  # It was sealed as cubes wherever its fields allowed.
    depth: int = 0  # the steps of its longest column, if it can be merged by copying its layers

    @property
    def sealing_bytes(self) -> int:
        """The size of the largest job that sealing it again takes, as SEALING_ROOM counts it.

        Layers are copied straight into new shards, and other volumes are sealed one by one.
        """
        if not self.depth:
            return self.bytes
        return max(int(self.length / SHARD_ROOM), self.bytes // len(self.volumes))

    @property
    def room_in_parts(self) -> int:
        """The disk that the last volume of a deep stripe needs, with the others' new shards."""
        if not self.depth:
            return 0
        volumes = len(self.volumes)
        return self.length - self.length // volumes + SEALING_ROOM * (self.bytes // volumes)


class StripeMember(msgspec.Struct, array_like=True):
    volume: int
    slices: bytes
    origins: list[Origin]


NOT_WHOLE_LAYERS = "the fields are not whole layers of cubes"  # which only a stripe's head tells


class BuildStripe(Call[ShardInfo]):
    """Seal these fields, and have each target sync its shard."""

    stripe: int
    family: int
    data_shards: int
    targets: list[SourceNode]
    members: list[StripeMember]  # by slot
    bytes: int
    same_as: tuple[Holders, int] | None = None  # a stripe of just these fields, and its mark
    cubes: bool = False  # where the fields allow, in place of records
    # Stripes and their marks, whose layers of cubes are copied. Each member's origins are there.
    copy_from: list[tuple[Holders, int]] = []
    is_followed: bool = False  # Some disk reports that of a member, so requests must let it by.


class PutShard(Call[None]):
    """The body is blocks of a draft, from `first` on."""

    info: ShardInfo
    body_at: int  # in the file
    first: int
    checksums: bytes
    padding: int = 0  # before them, so that they lie in pages of memory as they will in the file
    is_followed: bool = False  # as in BuildStripe


class FinishShard(Call[None]):
    """The body is the stripe's head. The draft becomes a shard, if all of it reads back."""

    info: ShardInfo
    is_followed: bool = False


STRIPE, OFFSET, LENGTH = range(3)  # the columns of a table of ranges of shards


class ReadShards(Call[bytes]):
    """The body is the ranges end to end. The reply has a byte for each: 1 if it is sound.

    With `with_digest`, the result of `digest` follows those bytes.
    """

    index: int  # of the shard that the caller expects here
    ranges: bytes  # int64 rows of (stripe, offset, length)
    verify: bool  # Each range then lies in one block. Otherwise the caller has its own checksums.
    haste: int = 0  # if it is for upkeep: 1, or how many shards the stripe has lost
    bulk: bool = False  # These two are as in Read.
    analyst: str = ""
    with_digest: bool = False
    other_indexes: dict[int, int] = {}  # by stripe, where it is not `index`

    @property
    def table(self) -> Ints:
        return table_of(self.ranges, LENGTH + 1)

    def index_of(self, stripe: int) -> int:
        return self.other_indexes.get(stripe, self.index)

    def digest(self, sound: bytes, body: Sequence[Buffer]) -> bytes:
        """Covers checked bytes on their way to the caller, and what they were asked as."""
        digest = xxhash.xxh3_64(self.ranges + sound, self.index)
        for part in body:
            digest.update(part)
        return digest.digest()


class ShardPart(NamedTuple):
    disk: str  # its addressee
    shard: int  # that the caller expects there
    ranges: bytes  # as in ReadShards


class ReadRanges(Call[list[int]]):
    """Unchecked ranges of shards from several of a node's disks, as far as those are quick.

    Replies with the parts that are left for a ReadShards. The body has the others end to end.
    """

    parts: list[ShardPart]
    hold: float  # as in ReadDisks
    bulk: bool  # These two are as in Read.
    analyst: str

    @property
    def suits_a_crew(self) -> bool:
        return True


MOST_RANGES, MOST_RANGE_BYTES = 128, 3 << 20  # of a ReadRanges


class DecodedWindow(msgspec.Struct):
    lengths: list[int]  # of each step's plain row in the body. Empty if the cubes are lost.
    read_bytes: int = 0
    unsure: bool = False  # as in Tiles


class DecodeWindow(Call[DecodedWindow]):
    """Some cells of a layer of cubes, for a node that makes whole fields of them."""

    layer: tuple[int, int, int]  # as in sealed/read/layers.py
    mark: int
    window: tuple[int, int]
    steps: tuple[int, ...]
    holders: Holders
    verify: bool = False  # as in Read
    analyst: str = ""  # likewise. Without one, it is for upkeep.


class FetchHead(Call[ShardInfo]):
    """The body is the stripe's head."""

    stripe: int


class ShardReport(msgspec.Struct):
    info: ShardInfo | None  # None without a shard that can be opened
    damaged: int  # blocks

    def shard(self, mark: int) -> int:
        """Which shard of the stripe with that mark the node has, or else -1."""
        return self.info.index if self.info and self.info.mark == mark else -1

    def is_sound(self, mark: int, index: int) -> bool:
        return self.shard(mark) == index and not self.damaged


class InspectShard(Call[ShardReport]):
    stripe: int
    reread: bool  # every byte, now. Otherwise only the header.
    entry: int = 0  # as in FillShard, if another disk is to give up its shard on this one's word


class FillShard(Call[int]):
    """Copy or rebuild the shard, or its damaged blocks. Replies how many still are."""

    stripe: int
    entry: int  # of the catalog. An older Delete is ignored from now on.
    index: int
    mark: int
    holders: Holders


Zones = tuple[list[int], list[int]]  # the starts and ends of sealed/zones.py


class FitApron(Call[Zones]):
    """Give the shard its apron, unless it has it or needs none."""

    stripe: int
    mark: int
    holders: Holders


# Cached copies


SECOND_COPIES = 1 << 62  # Numbers from here on are those of second copies of shards.
_STRIPE_SHIFT, _INDEX_SHIFT = 30, 26


def second_copy(stripe: int, index: int, mark: int) -> int:
    """The number by which a disk keeps a copy of that shard, and by which slices ask for it.

    It includes some of the mark, so that a stripe of another history has other numbers.
    """
    return (
        SECOND_COPIES | stripe << _STRIPE_SHIFT | index << _INDEX_SHIFT | mark % (1 << _INDEX_SHIFT)
    )


def original_of(number: int) -> int:
    """The stripe of a second copy. Any other number is a volume's own."""
    return number - SECOND_COPIES >> _STRIPE_SHIFT if number >= SECOND_COPIES else number


def cache_limit(share: float, disk_size: int, room: int) -> int:
    """The bytes that a disk's cached copies may take. It would have `room` free without them."""
    return min(int(share * disk_size), room // 2)


class ListCached(Call[list[int]]):
    """Lists the volumes, and the second copies."""


class CopyShard(Call[None]):
    """Keep a second copy of a data shard, with its apron, until it is trimmed or displaced."""

    stripe: int
    index: int
    mark: int
    holders: Holders


class ReadCached(Call[list[int]]):
    """Replies with each message's length in the body, or 0 unless it has just that digest."""

    volume: int
    slices: bytes
    digests: list[bytes]
    analyst: str = ""  # as in Read


class TrimCached(Call[None]):
    wanted: dict[int, bytes]  # by volume, the only slices that stay. A second copy goes whole.


# Freeing space, and checking what is left


class Release(Call[None]):
    """Free the slices, which have expired. With `others`, keep only them, and take no more."""

    volume: int
    slices: bytes = msgspec.field(name="pieces")
    others: bool
    expired: bytes = b""  # those of the others that are freed at once. The rest are kept aside.


class Unfollow(Call[None]):
    """The volume has been sealed, and its copy stays only for older requests."""

    volume: int


class Delete(Call[None]):
    """Ignored for a volume that a later catalog state than `index` has given to this node."""

    volumes: list[int]
    index: int
    reason: Literal["expired", "replaced", "surplus", "drained", "unnamed", "unstated"] = "unstated"
    expired: bytes = b""  # slices that are freed at once. Whatever else it holds is kept aside.
    until: int | None = None  # when a spare copy's first field expires, and it is kept no longer
    cached: bytes = b""  # slices of a replaced volume that stay as a cached copy


class Verify(Call[int]):
    """Replies how many of the slices are absent or damaged."""

    volume: int
    slices: bytes = msgspec.field(name="pieces")
    reread: bool  # every byte, now. Otherwise only the volume's table is looked at.


class KeptAside(msgspec.Struct, frozen=True):
    volume: int
    reason: str
    since: int  # by the site's clocks
    bytes: int
    until: int | None = None  # as in Delete
    folder: str = ""  # its name

    def due(self, keep_aside: float) -> float:
        """When it is deleted."""
        return min(self.since + keep_aside, math.inf if self.until is None else self.until)


class CleanupReport(msgspec.Struct):
    kept: list[KeptAside]
    keep_aside: float
    held: int


class Cleanup(Call[CleanupReport]):
    """An operator's orders, if any."""

    go_on: bool = False
    restore: bool = False
    free: bool = False
    only: list[str] | None = None  # the folders to free, if not all


class Inventory(Call[list[int]]):
    """Lists the node's volumes. One is settled if it was filled and trimmed since the start."""

    unsettled: bool = False  # only those


class Contents(Call[bytes]):
    """The entry of every field that the node has of a volume."""

    volume: int


# The catalog's log

KEEPING_THE_LOG = "keeping the log"  # a job in `Vitals.failures`
JOURNAL_FAILED = "the node's journal failed"  # begins the error of a disk that is full or failing


class SaveLog(Call[None], tag="Witness"):
    """Sync a catalog entry or checkpoint, which is the body. Conflict if the index is taken."""

    generation: int
    index: int
    checkpoint: bool = False
    era: int = 0  # of the entry before it
    claim: StoreClaim | None = None


class Trim(Call[None]):
    """Forget what the checkpoint at `index` covers: it is safe on other nodes."""

    index: int
    era: int = 0  # of the entry before it
    claim: StoreClaim | None = None


class LogDump(msgspec.Struct):
    floor: int  # the last Trim; 0 on a disk that has never been part of the site
    volumes: int
    checkpoints: list[tuple[int, int]]  # generation, index
    entries: list[tuple[int, int, bytes]]

    @property
    def is_blank(self) -> bool:
        """Whether the disk is new, so that the node may have logged more on an earlier one."""
        return not (self.floor or self.checkpoints)


class DumpLog(Call[LogDump], tag="Testify"):
    pass


class Recall(Call[None]):
    """Asks for a checkpoint, which comes as the reply's body."""

    generation: int
    index: int
