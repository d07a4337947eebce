"""What clients sent and got back, and what was done to the lake, as files in one folder.

Times are `time.monotonic()` on the machine that runs the workload and the sweep.
"""

import struct
import threading
import time
from collections.abc import Container, Iterator, Sequence
from datetime import date, timedelta
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.errors import Missing

FIRST_DATE = date(2000, 1, 1)
LARGE_GENERATION = 254  # holds the fields of several megabytes, and no others
DISK_DEADLINE = 15.0  # seconds that a hung or failing disk may cost a call, or go unmarked
SECOND_RUN = -1  # in place of an attempt, for the run that another is joined with
Workload = Literal["plain", "mirrored"]
_LENGTH = struct.Struct("<I")


class Key(NamedTuple):
    """The keys that tell this check's fields apart. `day` counts from FIRST_DATE."""

    generation: int
    realization: int
    param: int
    day: int
    version: int = 0  # 1 for a second field with the same MARS keys, on another grid or site

    def rival(self) -> "Key":
        return self._replace(version=1 - self.version)

    def is_within(self, axes: Sequence[Container[int] | None]) -> bool:
        """One axis for each MARS key, in order. None is any value."""
        return all(a is None or value in a for a, value in zip(axes, self[:4], strict=True))


class Entry(msgspec.Struct, tag=True, kw_only=True, omit_defaults=True):
    pass


class Run(Entry):
    seed: int
    expver: str
    sites: list[str]
    start: float
    seconds: float
    wall_offset: float  # added to a time of this record, gives seconds since 1970
    workload: Workload = "plain"


class Stream(Entry):
    """A plan: step n holds each of `params` for the day `first_day + n - 1`."""

    id: int
    site: str
    generation: int
    realization: int
    params: list[int]
    first_day: int
    version: int = 0
    gridspec: str | None = None  # of all its fields, if it is one of a pair of versions

    @property
    def is_large(self) -> bool:
        return self.generation == LARGE_GENERATION

    @property
    def is_ordinary(self) -> bool:
        """The others have readers of their own."""
        return not self.gridspec and not self.is_large

    def day(self, sequence: int) -> int:
        return self.first_day + sequence - 1

    def keys(self, sequence: int) -> list[Key]:
        day = self.day(sequence)
        return [
            Key(self.generation, self.realization, param, day, self.version)
            for param in self.params
        ]


class Message(Entry):
    """Bytes about to be sent. A decoy is never to be saved: its step is aborted, or conflicts."""

    stream: int
    key: Key
    decoy: bool
    grib: bytes


class Call(Entry, kw_only=True):
    start: float = 0.0
    end: float = 0.0
    error: str | None = None  # the code of a CubelakeError, or the type of any other
    message: str = ""
    final: bool = False  # made by the sweep, when nothing is broken any more


class Try(NamedTuple):
    start: float
    end: float
    error: str


class Repeated(Call, kw_only=True):
    """The workload makes it again whenever the client gives up, until it is answered."""

    refusals: list[Try] = []


class Saved(msgspec.Struct, array_like=True):
    """One step of a receipt."""

    name: str
    day: int
    status: str
    sequence: int | None
    expires: float | None


class Write(Call, kw_only=True):
    stream: int
    intent: Literal["save", "abort", "conflict"]
    sequences: list[int]
    lifetime: float
    part: int = 0
    parts: int = 1
    upload: str | None = None  # an idempotency key. The Python client makes one for each call.
    receipt: list[Saved] = []
    refused_at: list[float] = []  # when a gateway turned down one of the client's tries


class Extend(Call, kw_only=True):
    stream: int
    sequences: list[int]
    lifetime: float
    expired: int = 0
    expires: float = 0.0


class Selection(msgspec.Struct, omit_defaults=True):
    """A request's meaning. None is `all`."""

    generation: int
    realizations: list[int] | None
    params: list[int] | None
    days: list[int] | None
    site: str | None = None
    gridspec: str | None = None

    def axes(self) -> list[list[int] | None]:
        return [[self.generation], self.realizations, self.params, self.days]


class Read(Call, kw_only=True):
    verb: Literal["extract", "download", "keys"]
    entry: str
    selection: Selection
    request: dict[str, Any]
    allow_partial: bool
    as_json: bool = False
    front_end: Literal["EDR", "Polytope"] | None = None
    spells_every_key: bool = False
    first_values: float | None = None  # when they reached a slow reader
    marked_partial: bool = False
    missing: list[Missing] = []
    fields: list[tuple[Key, int]] = []  # with the digest of its values or its message
    gridspecs: list[str] = []  # with which an extraction labels them
    blanks: list[Key] = []  # null in CoverageJSON: a missing cell, or no field at all
    unheard: list[str] = []
    filled_in: list[str] = []


class Collections(Call, kw_only=True):
    """EDR's list of them."""

    entry: str
    simulations: list[tuple[int, int]] = []  # generation and realization
    marked_partial: bool = False


class Period(NamedTuple):
    param: int
    first_day: int
    steps: int
    whole: bool
    digest: int


class Summary(Read, kw_only=True):
    """A reduction over time, of steps that were all saved before it began and are kept."""

    periods: list[Period] = []
    knew_two_steps: bool = False  # by the sites' results and summaries that the answer carried


class Heard(msgspec.Struct, array_like=True):
    at: float
    sequence: int
    day: int
    expired: bool


class Listen(Call, kw_only=True):
    """One life of a subscriber, from a sequence of its own or from a named cursor."""

    stream: int
    entry: str
    after: int | None = None
    cursor: str | None = None
    subject: str | None = None  # None is the admin
    server_sent: bool = False
    events: list[Heard] = []


class Ack(Call, kw_only=True):
    stream: int
    cursor: str
    sequence: int
    subject: str | None = None


class Simulation(Entry):
    """One that moves, restarts, and is backfilled and withdrawn. It has an `expver` of its own."""

    id: int
    expver: str
    generation: int
    realization: int
    name: str | None  # None is the default name
    project: str | None
    moves: bool
    restarts: bool
    roams: bool  # It also moves on after a restart, so several sites may issue one.

    def selector(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in ("expver", "generation", "realization")}


class Change(Entry):
    """What a simulation's one writer sends next, once the change before is acknowledged."""

    simulation: int
    number: int
    kind: Literal["step", "backfill", "restart", "withdrawal", "reinstatement", "publication"]
    site: str
    days: list[int]  # one, unless it is a withdrawal or a publication
    at: float
    messages: dict[int, bytes] = {}  # by parameter. A reinstatement has those that it brings back.
    restarts_from: int | None = None  # The writer first calls `restart`, from this day on.
    attempt: int | None = None
    names_project: bool = True  # The first step must.
    added: dict[int, bytes] = {}  # A variable that was added to the step comes back with it.
    added_at: str | None = None  # its site, which may be another

    @property
    def reason(self) -> str:
        return f"mistake {self.number}"


class Send(Repeated, kw_only=True):
    """A change is sent until it is acknowledged."""

    simulation: int
    change: int
    name: str | None = None  # as the receipt gives it
    conflicts: list[tuple[float, str]] = []


class Fetch(Call, kw_only=True):
    """An extraction or a download of a `Simulation`, which may be partial. None is `all`."""

    simulation: int
    entry: str
    params: list[int] | None
    days: list[int] | None
    request: dict[str, Any]
    by_outsider: bool = False  # of the project of a simulation that is published
    as_of: str | None = None
    snapshot: str | None = None
    marked_partial: bool = False
    missing: list[Missing] = []
    fields: list[tuple[Key, int]] = []  # as in a Read
    unheard: list[str] = []
    filled_in: list[str] = []


class Told(msgspec.Struct, array_like=True):
    at: float
    sequence: int
    kind: str
    day: int
    site: str
    expired: bool
    reason: str | None
    position: str
    key: dict[str, str] = {}


class Follow(Call, kw_only=True):
    """One life of a subscriber to a `Simulation`. The next resumes from its last position."""

    simulation: int
    subscriber: str
    entry: str
    name: str | None  # None if it follows a selector
    after: str | None
    events: list[Told] = []


class JobStep(Call, kw_only=True):
    """One of several attempts at a run sends a step, until it is saved or refused."""

    run: int
    attempt: int
    site: str
    day: int
    messages: dict[int, bytes]  # by parameter. A job that dies sends only its first part.
    saved: bool = False


class JobRead(Call, kw_only=True):
    """A download of such a run, which may be partial, and may be joined with a second run."""

    run: int
    entry: str
    keys: list[Key]
    joined: bool
    answered_by: str = ""  # the entry site, or the one that the client went to when that failed
    digests: list[int] = []
    missing: list[Missing] = []


class JobFollow(Call, kw_only=True):
    """One life of such a run's one subscriber. The next resumes from its last position."""

    run: int
    entry: str
    after: str | None
    events: list[Told] = []


MendKind = Literal[
    "save",
    "try replace",
    "try restart",
    "try withdraw",
    "replace",
    "free",
    "reinstate",
    "dead part",
    "other part",
    "same part",
]


class Mend(Repeated, kw_only=True):
    """A mistake in one step is made or mended."""

    run: int
    kind: MendKind
    day: int
    site: str
    messages: dict[int, bytes] = {}  # by parameter
    hidden: int = 0  # fields, as the receipt says
    unasked: list[str] = []
    free_at: float | None = None


class MendedRead(JobRead, kw_only=True):
    """A download of such a run."""

    joined: bool = False


class Piece(NamedTuple):
    """One field of an ensemble."""

    member: int
    param: int
    day: int


class EnsembleChange(Repeated, kw_only=True):
    """Of some members and days."""

    run: int
    kind: Literal["save", "correct", "copy", "release", "withdraw"]
    site: str
    members: list[int]
    days: list[int]
    source: str | None = None  # of a copy
    messages: list[tuple[Piece, bytes]] = []

    def again(self) -> "EnsembleChange":
        return msgspec.structs.replace(self, error=None, message="", refusals=[])


class EnsembleRead(JobRead, kw_only=True):
    pieces: list[Piece]  # in place of `keys`
    joined: bool = False


class EnsembleFollow(JobFollow, kw_only=True):
    subscriber: str


MirroredKind = Literal["save", "correct", "withdraw", "release"]


class MirroredChange(Call, kw_only=True):
    """One try, at one step of a mirrored run."""

    run: int
    kind: MirroredKind
    site: str
    day: int
    unasked: list[str] = []
    messages: dict[int, bytes] = {}  # by parameter


class MirroredRead(Call, kw_only=True):
    """A download of such a run, which may be partial. None is `all`."""

    run: int
    entry: str
    site: str | None
    missing: list[Missing] = []
    days: list[int] | None
    digests: list[int] = []


class MirroredFollow(Call, kw_only=True):
    """One poll by a subscriber to such a run. The next resumes from its `position`."""

    run: int
    entry: str
    subscriber: str
    position: str
    events: list[tuple[str, int, list[int]]] = []  # kind, day and parameters


class MirrorOrder(Call, kw_only=True):
    run: int
    site: str  # the target


class MirrorLook(MirrorOrder, kw_only=True):
    lag: float | None = None  # None until it has first caught up
    trouble: str | None = None


class Maintenance(Call, kw_only=True):
    site: str
    ends: bool


class Pry(Call, kw_only=True):
    """Someone outside a simulation's project asks about it."""

    simulation: int
    entry: str
    question: str
    answer: str = ""
    found: int = 0  # fields or events, where the question fits nothing else


class TokenChange(Call, kw_only=True):
    subject: str
    site: str  # whose catalog must take it. No other is needed.


class Grant(TokenChange, kw_only=True):
    """A reader's token is issued."""


class Revoke(TokenChange, kw_only=True):
    token: str = ""  # kept only once it is revoked, for the sweep to try


class Knock(Call, kw_only=True):
    """The subject's token is shown to one gateway."""

    subject: str
    gateway: str
    site: str = ""  # the gateway's


class Look(Call, kw_only=True):
    """An operator reads a site's status."""

    ailing: str | None = None  # a node whose disk has hung or failed for over DISK_DEADLINE
    after_loss_in: int | None = None  # a stream of which lost fields have been asked for
    lost_fields: int = 0
    nodes_in_use: list[str] = []  # that are called up, and hold volumes

    def note(self, status: dict[str, Any]) -> None:
        self.lost_fields = status.get("lost_fields", 0)
        self.nodes_in_use = [n["name"] for n in status["nodes"] if n["up"] and n["volumes"]]


class Inspection(Entry, kw_only=False):
    """The files of another lake's disk that changed while it was under a node of this one."""

    at: float
    node: str
    changed: list[str]


class Loss(Entry, kw_only=False):
    """Every copy of these fields is destroyed."""

    at: float
    keys: list[Key]


class Rollback(Entry, kw_only=False):
    """A stream's whole site is back at a time when its last step was `head`."""

    at: float
    stream: int
    head: int


class Fault(Entry):
    kind: str
    targets: list[str]  # a site, then its victims. Empty if they are unknown.
    start: float
    end: float
    outage: bool = False  # It cuts a link, or stops more of a site than the site can do without.
    destroys: bool = False  # what its victims had stored. All was repaired before it began.
    leaves_calls: bool = False  # It stops no process, and fails none of their calls.

    @property
    def nodes(self) -> set[str]:
        return {name for name in self.targets[1:] if "-node-" in name}

    def may_be_inside(self, site: str) -> bool:
        return "link" not in self.kind.split("-") and self.targets[:1] in ([], [site])

    def may_silence(self, site: str) -> bool:
        """Its gateways answer without a few nodes, but not without each other or the catalog."""
        only_nodes = self.nodes and self.nodes.issuperset(self.targets[1:])
        return self.may_be_inside(site) and (self.outage or not (only_nodes or self.leaves_calls))

    def may_part(self, one: str, other: str) -> bool:
        """By silencing either site, or striking the link between them."""
        if self.may_silence(one) or self.may_silence(other):
            return True
        links = [{self.targets[0], far} for far in self.targets[1:]]
        return not self.targets or {one, other} in links


class Healed(Entry):
    """Every site reported all nodes up and nothing to repair."""

    at: float


class Counters(Entry):
    """Those of a site's nodes, each since its last start. They show which paths a run reached."""

    sums: dict[str, int]


class Found(NamedTuple):
    """A whole GRIB message, and where it lies in its file."""

    digest: int
    start: int
    stop: int


class StoredFile(NamedTuple):
    path: str
    disk_bytes: int
    messages: list[Found]
    shard: bytes | None = None  # all of the file, if it is one: it can be judged only with others


class Census(Entry):
    """What one node's disk holds at the end."""

    node: str
    files: list[StoredFile] = []
    after_cleanup: bool = True  # whether the lake's timers have let it free what is dead

    def digests(self) -> set[int]:
        return {found.digest for file in self.files for found in file.messages}


class Unnamed(Entry):
    """An upload was refused since it named no project. Its call goes on, and names one."""

    site: str
    start: float
    was_saved: bool  # whether that site had acknowledged a step of the run before
    end: float = 0.0


class Trouble(Entry):
    """A call that hung, a process that died unasked, or a site that did not recover."""

    at: float
    what: str


AnyEntry = (
    Run
    | Stream
    | Message
    | Write
    | Unnamed
    | Extend
    | Read
    | Summary
    | Collections
    | Listen
    | Ack
    | Simulation
    | Change
    | Send
    | Fetch
    | Follow
    | JobStep
    | JobRead
    | JobFollow
    | Mend
    | MendedRead
    | EnsembleChange
    | EnsembleRead
    | EnsembleFollow
    | MirroredChange
    | MirroredRead
    | MirroredFollow
    | MirrorOrder
    | MirrorLook
    | Maintenance
    | Pry
    | Grant
    | Revoke
    | Knock
    | Look
    | Inspection
    | Loss
    | Rollback
    | Fault
    | Healed
    | Counters
    | Census
    | Trouble
)


class Recorder:
    """Appends to one file of a record. Threads may share it."""

    def __init__(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._path = folder / f"{name}.record"
        self._path.touch(exist_ok=False)
        self._lock = threading.Lock()

    def add(self, entry: Entry) -> None:
        encoded = msgspec.msgpack.encode(entry)
        with self._lock, self._path.open("ab") as file:
            file.write(_LENGTH.pack(len(encoded)) + encoded)

    def trouble(self, what: str) -> None:
        self.add(Trouble(at=time.monotonic(), what=what))


def load(folder: Path) -> Iterator[AnyEntry]:
    decode = msgspec.msgpack.Decoder(AnyEntry).decode
    for path in sorted(folder.glob("*.record")):
        with path.open("rb") as file:
            while prefix := file.read(_LENGTH.size):
                yield decode(file.read(*_LENGTH.unpack(prefix)))


def digest(content: bytes | memoryview) -> int:
    return xxhash.xxh3_64_intdigest(content)


def digest_values(values: NDArray[np.float64]) -> int:
    """Of the very bits, except that any NaN is as good as another."""
    return digest(np.where(np.isnan(values), np.nan, values).tobytes())


def date_text(day: int) -> str:
    return f"{FIRST_DATE + timedelta(day):%Y%m%d}"


def day_of(text: str) -> int:
    return (date.fromisoformat(text) - FIRST_DATE).days
