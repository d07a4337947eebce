"""What sites ask each other about simulations. A name here is a default name, without any run."""

from typing import NamedTuple

import msgspec

from cubelake.catalog.records import NoteRivals
from cubelake.model.field import Variable
from cubelake.model.moments import Moment
from cubelake.protocol.api import Changed
from cubelake.query import Request
from cubelake.runs.attempts import Senders
from cubelake.runs.orders import Version
from cubelake.runs.record import FieldSelection, RunName, RunRecord, Versions
from cubelake.security.tokens import Projects
from cubelake.transport import Call

Key = tuple[int, Moment]  # a variable's number here, and a moment


class Run(NamedTuple):
    """A simulation, by its keys."""

    name: str
    base: int | None  # of an operational forecast, each of whose runs is a simulation
    project: str = ""  # Another project's fields under the same keys are no part of it.

    @property
    def of_record(self) -> RunName:
        return RunName(self.name, self.project)


class Span(NamedTuple):
    run: Run
    first: Moment
    last: Moment


class Held(NamedTuple):
    """What a site has of a span's simulation."""

    anything: bool  # that is live, under the name
    in_span: bool
    head: Moment | None  # the latest step that is not hidden
    is_occupied: bool = False  # whether a step of the span has a field, even a withdrawn one


class Surveyed(msgspec.Struct):
    held: list[Held]
    writers: list[str] = []  # the sites that it knows to have written any of the simulations
    taken: dict[str, str] = {}  # the project that has each open run's keys there, by default name
    is_unnoted: bool = False  # Its catalog was too slow to hold back its own uploads of the steps.


class Survey(Call[Surveyed]):
    """Asks what the site holds of some spans.

    It also tells the site that the caller writes these simulations, unless it is `rehearsing`.
    """

    caller: str
    spans: list[Span]
    saving: bool = False  # whether the caller is about to save those steps
    rehearsing: bool = False  # whether it asks for a dry run
    turn: float = 0.0  # seconds for which the site's own uploads of them should wait, if `saving`
    ticket: str = ""  # the same in each try


class Place(NamedTuple):
    """Where a site has a field, by its own numbers."""

    stream: str
    sequence: int
    variable: int

    def is_in(self, fields: FieldSelection) -> bool:
        return fields.stream == self.stream and fields.has(self.variable, self.sequence)


class Occupants(NamedTuple):
    """Some fields that one member has in steps of an upload."""

    member: int
    moments: bytes
    rank: tuple[float, float] | None  # of their attempt. None if it is that of their whole steps.
    is_sent: bool = False  # whether the upload has their keys
    is_readable: bool = True  # or else withdrawn


class Compared(msgspec.Struct):
    digests: dict[int, bytes]  # by place among the fields asked, of those that the site can read
    latest: list[Moment | None]  # each variable's last readable field, from the span's first on
    seen: Versions | None = None  # of the site's record. None if it lacks the run
    places: dict[int, Place] = {}  # of its lost fields, and of the others if asked for
    mark: str = ""
    expiries: dict[int, float] = {}  # as `places`
    occupants: list[Occupants] = []
    versions: dict[int, Version] = {}  # of the fields that it can read or has lost
    mixed: dict[int, int] = {}  # for each left-over field, the attempt that left it
    twins: list[tuple[Variable, list[int]]] = []  # each with the fields whose periods it has
    senders: dict[int, Senders] = {}  # as `versions`
    unconfirmed: list[int] = []  # the fields that have yet to learn their whole expiry
    withdrawn_in: dict[int, str] = {}  # the name under which it has each withdrawn field
    runs_by_name: dict[str, list[str]] = {}  # the default names of the runs under its fields' names


class Compare(Call[Compared]):
    span: Span
    variables: list[Variable]
    which: bytes  # int64 for each field: its place among the variables
    moments: bytes
    places: bool = False


class Preview(Call[list[Changed]]):
    """Asks what these facts would hide at the site."""

    facts: list[RunRecord]


class Tell(Call[None]):
    rivals: list[NoteRivals] = []


class StepQuery(msgspec.Struct):
    """Some steps, by a name or a selector."""

    name: str | None = None
    request: Request | None = None
    first: int = 1  # sequences, with a name
    last: int | None = None
    projects: Projects = ()  # that the caller is a member of


class StepCounts(msgspec.Struct):
    """Counts of steps."""

    live: int = 0
    expired: int = 0
    first_expiry: float | None = None
    sources: list[str] = []
    keys: dict[str, dict[str, str]] = {}  # of each simulation, by its default name
    foreign: bool = False  # whether any is of a project that the caller is not in
    live_at: bytes = b""  # the packed moments of the live steps, and of the expired ones
    expired_at: bytes = b""


class Amend(Call[StepCounts]):
    """Extends the steps, or else only tells what the site has of them."""

    steps: StepQuery
    expires: float | None = None
