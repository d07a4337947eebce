"""What the target of a copy asks of a site that holds the run."""

from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.records import NoteRivals
from cubelake.gateway.runs.calls import Place, StepCounts, StepQuery
from cubelake.model.arrays import Flags
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import Moment, Moments
from cubelake.runs.orders import Origin
from cubelake.runs.record import RunRecord
from cubelake.transport import Call

CHUNK_BYTES = 512 << 10
FIELDS_AN_OFFER = 50_000


class Offered(NamedTuple):
    """Steps of one stream that all have these variables, by the site's own numbers."""

    stream: str
    variables: list[int]
    sequences: list[int]
    moments: bytes
    origin: Origin
    numbers: list[int]  # of their versions

    def only(self, variables: list[int], steps: Flags) -> "Offered":
        sequences, numbers = (
            np.array(own)[steps].tolist() for own in (self.sequences, self.numbers)
        )
        moments = Moments.unpack(self.moments)[steps].pack()
        return Offered(self.stream, variables, sequences, moments, self.origin, numbers)


class Offer(msgspec.Struct):
    """The next readable steps, of the first simulation that has any. They are whole."""

    simulation: str
    project: str
    steps: list[Offered]
    until: Moment | None  # None if the simulation has no later ones
    left: int  # fields, with those of later steps. A mirror's later offers count one simulation.
    field_bytes: int  # about the most that one has
    is_sealed: bool  # whether its first steps are
    variables: dict[int, Variable]
    schedules: dict[int, bytes]
    grids: dict[str, GridSpec]
    grid_files: list[str]  # the names of those that its fields are placed by
    counts: StepCounts
    records: list[RunRecord]  # of its runs, without their orders
    # Only of a site in maintenance: the packed moments at which it knows of rival versions.
    rivalled: bytes | None = None
    rivals: list[NoteRivals] = []  # that the site has noted of its runs


class Listed(msgspec.Struct):
    offer: Offer | None
    mark: str  # of the site's catalog
    left_out: str | None = None  # why a mirror is not offered some steps
    # For a mirror: the grids whose files may be new to it, each with a project that it places.
    grid_files: list[tuple[GridSpec, str]] = []
    released: bool = False  # In a pass's last answer: whether fields may have left for other sites.


class ListSteps(Call[Listed]):
    steps: StepQuery
    after: tuple[str, Moment] | None  # a simulation, and its last step that is done
    since: str | None = None  # a mark. Steps that were there by then may be passed over.
    is_mirror: bool = False  # It is offered what can be copied, where a copy would be refused.
    again: dict[str, Moment] = {}  # By default name: from that step on, none is passed over.
    reinstated: bool = False  # whether it wants only the steps that have had a field brought back


class ReadMessages(Call[list[int]]):
    """Has the gateway read these fields and keep them ready. Replies with their lengths.

    One that has expired since it was listed has the length 0. One that is hidden raises NotFound.
    """

    ticket: str
    places: list[Place]
    analyst: str


class ReadChunk(Call[None]):
    """The body is a part of those messages, laid end to end."""

    ticket: str
    start: int


class Echo(Call[None]):
    """Shows how long an analyst's call would wait on the link."""
