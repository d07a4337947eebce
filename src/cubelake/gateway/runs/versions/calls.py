"""What sites ask each other about the versions that they hold."""

from typing import Literal

import msgspec

from cubelake.catalog.records import Correction, Keep, NoteRivals, NoteSameBytes, Release
from cubelake.catalog.state.hiding_codes import Ranges
from cubelake.gateway.runs.calls import Place, StepQuery
from cubelake.model.field import GridSpec, Variable
from cubelake.runs.orders import Fields, OrderName
from cubelake.runs.record import RunName, Versions
from cubelake.transport import Call

FieldState = Literal["shown", "withdrawn", "superseded", "released"]
Keys = tuple[RunName, frozenset[int], bytes]  # the codes of variables, and packed moments
Twin = tuple[Variable, bytes]  # with the packed moments at which it can be read


class Holding(msgspec.Struct, eq=False):
    """Fields of one stream that have one origin, and are in one state."""

    site: str
    run: RunName  # with a stand-in for its project, if that is in doubt
    source: str
    stream: str
    axes: tuple[str, ...]
    fields: Fields
    variables: dict[int, int]  # the site's own number for each code
    sequences: Ranges
    expiries: list[float]  # of each step. Empty if they have expired
    field_bytes: int  # on average
    state: FieldState
    hidden_by: OrderName | None  # Its rank is 0 if that was before format 5.
    is_recent: bool  # whether the fields came into that state after the caller's snapshot
    is_grid_file: bool
    is_repeated: bool = False  # whether an upload has repeated them since that snapshot
    was_withdrawn: bool = False  # until they were superseded


class Holdings(msgspec.Struct):
    mark: str
    holdings: list[Holding]
    seen: list[tuple[RunName, Versions]] = []  # of the records of the keys that were asked for
    keys: dict[str, dict[str, str]] = {}  # of each run that has not expired, by its default name
    stated: list[Variable] = []  # the CF variables among those selected
    twins: list[Twin] = []  # of those that were asked for
    rivals: list[NoteRivals] = []  # that it has noted of the selected runs
    grids: list[tuple[str, GridSpec]] = []  # of each of those runs, if a file must place the cells
    corrections: list[Correction] = []  # that are unconfirmed there, and its held steps


class SelectHoldings(Call[Holdings]):
    """Asks for the fields that a selector names, of those that were saved by the mark."""

    steps: StepQuery
    mark: str | None


class FindHoldings(Call[Holdings]):
    """Asks for all versions of these keys."""

    keys: list[Keys]
    marks: dict[str, str | None]  # of the caller's snapshot, by site
    stated: list[Variable] = []  # as in Holdings


class DigestFields(Call[list[bytes | None]]):
    """A field that is lost or has expired has no digest. With `verify`, its bytes are read."""

    places: list[Place]
    verify: bool = False


class LogMove(Call[bool]):
    """Has the site log its part in a release. Replies with False if that was turned down."""

    record: Keep | Release | NoteSameBytes
