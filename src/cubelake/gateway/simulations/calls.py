"""What sites ask each other about simulations. A name here is a default name, without any run."""

from typing import NamedTuple

import msgspec

from cubelake.catalog.records import NoteRivals, Restart
from cubelake.model.field import Variable
from cubelake.model.moments import Moment
from cubelake.query import Request
from cubelake.security.tokens import Projects
from cubelake.transport import Call


class Run(NamedTuple):
    """A simulation, by its keys."""

    name: str
    base: int | None  # of an operational forecast, each of whose runs is a simulation
    project: str = ""  # Another project's fields under the same keys are no part of it.


class Span(NamedTuple):
    run: Run
    first: Moment
    last: Moment


class Held(NamedTuple):
    """What a site has of a span's simulation."""

    anything: bool  # that is live, under the name
    in_span: bool
    head: Moment | None  # the latest step that is not hidden


class Holder(NamedTuple):
    project: str
    published: list[str]  # names


class FindOwners(Call[dict[str, Holder]]):
    """Asks for the owner of each of these default names that the site has."""

    names: list[str]


class Surveyed(msgspec.Struct):
    held: list[Held]
    restarts: list[Restart]  # of the spans' simulations


class Survey(Call[Surveyed]):
    """Asks what the site holds of some spans.

    It also tells the site that the caller writes these simulations, and of their restarts.
    """

    caller: str
    spans: list[Span]
    restarts: list[Restart]


class Compared(msgspec.Struct):
    digests: dict[int, bytes]  # by place among the fields asked, of those that the site can read
    latest: list[Moment | None]  # each variable's last readable field, from the span's first on


class Compare(Call[Compared]):
    span: Span
    variables: list[Variable]
    which: bytes  # int64 for each field: its place among the variables
    moments: bytes


class Tell(Call[None]):
    restarts: list[Restart] = []
    rivals: list[NoteRivals] = []


class ListRestarts(Call[tuple[int, list[Restart]]]):
    """Replies with the catalog's generation, and all from a place in its list on."""

    generation: int
    heard: int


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
    withdrawn: int = 0
    first_expiry: float | None = None
    sources: list[str] = []
    keys: dict[str, dict[str, str]] = {}  # of each simulation, by its default name
    foreign: bool = False  # whether any is of a project that the caller is not in
    whole: bool = True  # whether all that the simulations have is meant


class Amend(Call[StepCounts]):
    """Extends, withdraws or publishes the steps. With none of those, it only counts them."""

    steps: StepQuery
    expires: float | None = None
    withdrawal_reason: str | None = None
    publish: bool = False
