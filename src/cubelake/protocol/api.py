"""The JSON bodies of the HTTP API. Times are seconds since 1970, UTC."""

import re
import shlex
from typing import Annotated, Any, Literal

import msgspec

from cubelake.errors import BadRequest, Missing, Problem
from cubelake.model.field import Variable

JSON_LINES = "application/x-ndjson"
IDEMPOTENCY_KEY = "Idempotency-Key"  # a header that is the same in every try at an upload
HIGHEST_ATTEMPT = 10**15  # enough for a time in seconds, or a date and time as digits
NO_SUPERSEDE = (
    "nothing was saved, since `supersede` has been replaced. Call `lake.restart(selector,"
    " attempt=N)` or `cubelake restart` with the members and times to hide, such as"
    " date=20300108/to/.., and then send the fields with attempt=N"
)
DECLARE_COMMAND = "cubelake declare"
EventKind = Literal["step", "backfill", "withdrawn"]


def check_attempt(number: int) -> None:
    if not 0 <= number <= HIGHEST_ATTEMPT:
        raise BadRequest(f"`attempt` is a number from 0 to {HIGHEST_ATTEMPT:,}")


def with_address(message: str, lake: str) -> str:
    """Makes the commands that a refusal offers name the lake by that folder or URL."""
    command = rf"^(  {DECLARE_COMMAND}) ('[^']*'|\S+)"
    return re.sub(command, lambda it: f"{it[1]} {shlex.quote(lake)}", message, flags=re.MULTILINE)


class Query(msgspec.Struct, forbid_unknown_fields=True):
    request: dict[str, Any] | str
    partial: bool = False


class SiteCost(msgspec.Struct):
    """Counts are exact for the present snapshot. Bytes and seconds are estimates."""

    fields: int = 0
    values: int = 0
    answer_bytes: int = 0
    whole_bytes: int = 0  # of these fields as GRIB
    node_seconds: float = 0.0  # of processors
    # If nothing is cached. The seconds are of all disks together, at the speed they have shown.
    disk_reads: int = 0
    disk_bytes: int = 0
    disk_seconds: float = 0.0


class Cost(msgspec.Struct):
    total: SiteCost
    sites: dict[str, SiteCost]
    missing: list[Missing]


class Sites(msgspec.Struct):
    site: str  # of the gateway that answered
    sites: dict[str, list[str]]  # gateway URLs
    in_maintenance: list[str] = []  # this site if it is, or else those that it answers for


class Access(msgspec.Struct, frozen=True):
    """Who may read a simulation. Only a project's members are told its name.

    One that is not open and has no project is waiting for a silent site to say whose it is.
    """

    project: str | None = None
    open: bool = True  # to every reader


class StepReceipt(msgspec.Struct):
    """`pending`: this part is saved, and others are awaited. `replayed`: it was saved before.

    `planned`: it would be saved, but for `dry_run`.
    """

    stream: str
    key: dict[str, str]
    status: Literal["saved", "replayed", "expired", "pending", "planned"]
    fields: int
    sequence: int | None = None
    expires: float | None = None  # the expiry in force


class RunSchedule(msgspec.Struct):
    """When some parameters of a simulation are due. `schedule` is worded as `declare` takes it."""

    simulation: str
    params: list[str]
    schedule: str
    declared: bool  # by a writer, for any of its dates. Otherwise it was inferred from the steps.


class Changed(msgspec.Struct):
    """Fields of one simulation at one site that were hidden, reinstated or released."""

    site: str
    stream: str
    steps: int
    fields: int
    first: dict[str, str]  # the time keys of the first and last steps
    last: dict[str, str]


class Receipt(msgspec.Struct):
    site: str
    steps: list[StepReceipt] = []
    side_streams: list[str] = []  # begun because a rescue had terminated the stream
    fields: int = 0
    bytes: int = 0
    lighter_gateway: str | None = None  # a URL for this writer's next steps
    schedules: list[RunSchedule] = []  # as this site has recorded them
    attempt: int = 0  # that the upload gave
    hidden: list[Changed] = []  # what the upload replaced
    unasked: list[str] = []  # sites that did not answer, and may hide more once they hear of it
    access: dict[str, Access] = {}  # by stream
    opened: list[str] = []  # streams that a project's member began with no project, open to all
    skipped: list[str] = []  # The client lists the variables of NetCDF or Zarr that it left out.

    def take(self, other: "Receipt") -> None:
        """Adds the steps of another part of the same call, and what it hid."""
        self.steps += other.steps
        self.side_streams = list(dict.fromkeys(self.side_streams + other.side_streams))
        self.attempt = max(self.attempt, other.attempt)
        self.hidden += other.hidden
        self.unasked = sorted({*self.unasked, *other.unasked})
        self.access |= other.access
        self.opened = sorted({*self.opened, *other.opened})


class RestartOrder(msgspec.Struct, forbid_unknown_fields=True):
    """Hide what lower attempts have saved in a range of a run, and keep them out of it.

    The selector names the run, members and times. `..` leaves the end of a range open.
    """

    selector: dict[str, Any] | str  # or a simulation's name
    attempt: int
    dry_run: bool = False


class Restarted(msgspec.Struct):
    site: str  # that took the order
    attempt: int
    simulations: list[str]  # by their default names
    hidden: list[Changed]
    unasked: list[str]  # sites that did not answer, and may hide more once they hear of it


class Extension(msgspec.Struct, forbid_unknown_fields=True):
    """Lengthen the expiry of a simulation's steps, at every site.

    `stream` is its name or a selector. `first` and `last` are sequences at one site, both included.
    """

    stream: str | dict[str, Any]
    expires: str
    first: int = 1
    last: int | None = None


class Extended(msgspec.Struct):
    steps: int
    expired: int  # already gone, so not extended
    expires: float  # none of the steps now expires before this


class Withdrawal(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """Take the fields that a selector names out of answers.

    With the `snapshot` of a dry run as `as_of`, it takes only what that saw, however late it comes.
    """

    selector: dict[str, Any] | str  # or a simulation's name
    reason: str
    free: bool = False  # Whole steps then expire after `keep_aside`.
    dry_run: bool = False
    as_of: str | None = None


class Withdrawn(msgspec.Struct):
    steps: int  # with those that had been withdrawn already
    simulations: list[str]
    sites: list[str]
    hidden: list[Changed] = []  # what could be read until now
    snapshot: str | None = None  # of the sites concerned, just before
    free_at: float | None = None


class Reinstatement(msgspec.Struct, forbid_unknown_fields=True):
    """Put withdrawn fields back in answers, unless they have expired or been replaced."""

    selector: dict[str, Any] | str  # or a simulation's name
    dry_run: bool = False
    as_of: str | None = None  # as for a withdrawal


LeftReason = Literal["expired", "superseded", "rival", "mixed"]


class Left(Changed):
    """Withdrawn fields that a reinstatement could not bring back."""

    reason: LeftReason
    note: str


class Reinstated(msgspec.Struct):
    steps: int
    simulations: list[str]
    sites: list[str]
    shown: list[Changed]
    snapshot: str
    left: list[Left] = []


class CopyPosition(msgspec.Struct, forbid_unknown_fields=True):
    """The last step that a copy has saved, and the sites that it draws on."""

    sites: list[str]
    simulation: str
    base: Annotated[int, msgspec.Meta(ge=-(2**53), le=2**53)]
    lead: Annotated[int, msgspec.Meta(ge=-(2**53), le=2**53)]


class CopyOrder(msgspec.Struct, forbid_unknown_fields=True):
    """Copy a run to this site, from the others that hold it.

    The reply has a line each second, until one is `finished` or has an `error`. To go on after
    that, give the last line's `after`. Without it, the steps that are here are compared first.
    """

    selector: dict[str, Any] | str  # or a simulation's name
    expires: str | None = None
    after: CopyPosition | None = None


class Copied(msgspec.Struct):
    site: str
    simulations: list[str] = []
    sources: list[str] = []  # sites
    steps: int = 0
    fields: int = 0
    bytes: int = 0
    present: int = 0  # fields that the site had already
    left: int = 0  # fields. One that two sources hold counts twice.
    arrived: int = 0  # of those, and waiting for their commit
    after: CopyPosition | None = None
    finished: bool = False
    expires: float | None = None  # Once it is finished, no step at the site expires before this.
    error: Problem | None = None


class ReleaseOrder(msgspec.Struct, forbid_unknown_fields=True):
    """Free one site's copy of some fields, once other sites have verified theirs and keep them.

    The reply has a line each second, until one is `finished` or has an `error`.
    """

    selector: dict[str, Any] | str  # or a simulation's name
    dry_run: bool = False


class Released(msgspec.Struct):
    site: str = ""
    simulations: list[str] = []
    steps: int = 0  # without those that had been released already
    fields: int = 0
    released: list[Changed] = []
    kept_at: list[str] = []  # the sites that keep them
    verified: int = 0  # fields that those sites have read so far
    left: int = 0
    finished: bool = False
    error: Problem | None = None


class Declaration(msgspec.Struct, forbid_unknown_fields=True):
    """Say when a stored simulation was meant to write, in place of what was inferred."""

    simulation: str | dict[str, Any]  # its name or a selector
    schedule: str | dict[str, Any] | list[Any]


CreditName = Literal["title", "institution", "licence", "citation"]
LONGEST_CREDIT = 2000  # characters


class Description(msgspec.Struct, forbid_unknown_fields=True):
    """Say what a stored simulation is, whose, and on what terms. An empty text removes one."""

    simulation: str | dict[str, Any]  # its name or a selector
    credits: dict[CreditName, Annotated[str, msgspec.Meta(max_length=LONGEST_CREDIT)]]
    only_unstated: bool = False  # as for a file's attributes, which never replace anything


class Credited(msgspec.Struct):
    credits: dict[str, dict[str, str]]  # by run, as they now stand
    waiting: list[str]  # the sites that will learn of it later


class Declared(msgspec.Struct):
    schedules: list[RunSchedule]  # as they now stand
    waiting: list[str]  # the sites that could not be reached, and will learn of it later


class Publication(msgspec.Struct, forbid_unknown_fields=True):
    """Let every reader see a project's simulation, given by its name or a selector."""

    simulation: str | dict[str, Any]


class Published(msgspec.Struct):
    simulations: list[str]
    sites: list[str]


class Event(msgspec.Struct):
    sequence: int
    key: dict[str, str]  # a selector for the step's fields
    stream: str
    site: str
    expired: bool = False  # or otherwise no longer in answers
    kind: EventKind = "step"
    reason: str | None = None  # of a withdrawal
    position: str | None = None  # to resume from, as `after`
    result: Any = None  # with a feature: as an extraction in the format `json`
    scope: dict[str, str] = {}  # what a request needs beside `key`, to have all its fields
    fields: int = 0  # how many of them could be read when the event was made, if that is known


class Events(msgspec.Struct):
    after: int  # the sequence that this batch starts after
    events: list[Event]
    position: str | None = None  # where it ends: the next call's `after`
    notice: str | None = None  # that nothing matches yet
    start: str | None = None  # the named cursor's position, if this batch starts there
    sites: list[str] = []  # those that have had any of what is followed


class CursorMove(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """Move a subject's named cursor forward, to an event's `position` or `sequence`.

    With `since`, a position that it has reached, only the sites that have moved on are needed.
    """

    name: str
    stream: str | None = None
    selector: dict[str, Any] | str | None = None
    site: str | None = None
    sequence: Annotated[int, msgspec.Meta(ge=0)] | None = None
    position: str | None = None
    since: str | None = None


class Cursor(msgspec.Struct, forbid_unknown_fields=True):
    """The part of a named cursor that is in one site's log."""

    site: str
    stream: str
    name: str
    sequence: int


class StreamListing(msgspec.Struct):
    name: str
    keys: dict[str, list[str]]  # the stored values of every key but the time axes
    names: dict[str, str]  # short names by param id
    first: dict[str, str]  # time keys of the first and last steps that have not expired
    last: dict[str, str]
    steps: int
    expired_steps: int
    sequence: int  # the last
    fields: int
    bytes: int
    first_expiry: float | None
    last_expiry: float | None
    longest_lead: int = 0  # the greatest `step` that it has had, in seconds
    access: Access | None = None  # A gateway of release 0.2 does not say.


class SiteListing(msgspec.Struct):
    site: str
    reachable: bool  # if not, this is what was last heard
    heard: float | None
    streams: list[StreamListing] = []
    in_maintenance: bool = False  # If so, this is its account, and it serves no field.


class Listing(msgspec.Struct):
    sites: list[SiteListing]


class LastKnownVariable(msgspec.Struct, array_like=True):
    """A variable that a site held when it last answered."""

    variable: Variable
    cadence: bytes
