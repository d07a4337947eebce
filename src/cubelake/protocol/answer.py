"""The frames of an answer, as they travel from gateway to client.

An answer is a SiteResult from each site, then Values or Messages in any order,
then End or Failure. A later SiteResult from the same site replaces the earlier one and all
that was sent under it. A site that End does not list is withdrawn whole.

A reduced answer has a Basis, and Partials for values. A later Basis replaces all before it.
"""

import functools
import struct
from collections.abc import Callable

import msgspec

from cubelake.errors import Missing, Problem
from cubelake.model.arrays import Buffer
from cubelake.model.field import GridSpec, Variable
from cubelake.model.reduction import Reduction
from cubelake.protocol.api import LastKnownVariable
from cubelake.protocol.job import JobGround, PartialHead
from cubelake.protocol.timings import Timings

CONTENT_TYPE = "application/vnd.cubelake.frames.v1"
PREFIX = struct.Struct("<II")  # bytes of MessagePack header, bytes of body
# By these, a client tells the gateways what it reads.
TILES_HEADER = "Cubelake-Tiles"  # its newest encoding of tiles
STRAYS_HEADER = "Cubelake-Strays"  # It reads the columns of points that are off a grid.
FILLED_IN_HEADER = "Cubelake-Filled-In"  # It shows its user the keys that were.
CALENDARS_HEADER = "Cubelake-Calendars"  # It reads the times of every calendar.
CALL_HEADER = "Cubelake-Call"  # a random name, which all tries and requests of one call share
MAY_MOVE_HEADER = "Cubelake-May-Move"  # It would try another gateway, if this one is slow.
CHAINED_HEADER = "Cubelake-Chained"  # The call may go on with further requests, by `as_of`.
FIRST_TILES = 3  # Every client reads those up to this.
BANDED_TILES = NEWEST_TILES = 6  # 5 stands for encodings 10 and 11, and 6 for bands of cells.


class Cells(msgspec.Struct, array_like=True):
    """The cells cut from one grid. Columns of values are distinct cells in storage order."""

    count: int
    index: bytes  # int64 for each column: the cell's place in the field
    latitude: bytes  # float64 for each column
    longitude: bytes
    order: bytes | None = None  # int64 columns in the order asked, duplicates kept
    areas: bytes | None = None  # on an unstructured grid, float64 m² for each column
    grid: GridSpec | None = None  # for an area, and in a listing of keys
    rim: bytes | None = None  # there, float64 latitudes and then longitudes of the cells around
    blend: "Blend | None" = None
    # In a partial answer, the points that are off the grid, with their numbers as `order`.
    # Their values are NaN. This one's `order` counts them as further columns.
    strays: "Cells | None" = None
    share: float = 1.0  # of a shape's area that is on the grid


class Blend(msgspec.Struct, array_like=True):
    """How a client interpolates the columns to the places that were asked for."""

    method: str
    places: Cells  # their `index` is on the grid asked for, or -1
    nearest: bytes  # int32 column for each place; -1 if it is off the grid
    corners: bytes  # int32 [place, corner] columns; none for the method `nearest`
    weights: bytes  # float64, alike
    # What a quantity without a direction takes near a pole. Its `places.order` says where.
    caps: "Blend | None" = None


class SeriesRows(msgspec.Struct, array_like=True, omit_defaults=True):
    """One variable of a stream, or of several in a row. It fills consecutive rows of its grid."""

    variable: Variable
    stream: str  # `delivery.sources_of` spells out the starts of a forecast
    timeline: int  # in SiteResult.timelines: the moments delivered, ascending
    expired: int  # in SiteResult.timelines: the moments asked for that have expired
    cadence: int  # in SiteResult.cadences
    row: int  # the first
    context: int = -1  # -1 less the place of `ends`. From 0 up, it is in SiteResult.contexts.
    precedence: int = 0  # under `join`: of two series that hold a time, the lower is taken
    own_keys: dict[str, str] | None = None  # under `join`: the stored values that it replaced

    @property
    def ends(self) -> int:
        """In SiteResult.timelines: its first and last live step at the site. 0 if not known.

        It has no field of its own, since gateways of format 2 must relay results byte for byte.
        """
        return max(-1 - self.context, 0)


class Reach(msgspec.Struct, array_like=True):
    """What a reduction takes of each field of one grid."""

    columns: int  # the cells
    seconds: float  # of a node's work
    regions: int = 0  # if it is over an area
    shares: bytes = b""  # float64 share of each region that is on the grid, unless all are 1
    grid: GridSpec | None = None  # from which the client can list a region's cells
    grid_file: tuple[int, str] | None = None  # the step and the digest of the version that was used
    is_sealed: bool = False  # most of the fields


class SiteResult(msgspec.Struct, tag="share"):
    """What one site holds of a request, in one snapshot."""

    site: str
    series: list[SeriesRows] = []
    timelines: list[bytes] = []  # Moments.pack()
    cadences: list[bytes] = []  # Schedule.pack()
    # How far its runs are live: see query/completeness/runs.py. Format 2 relays no newer field.
    contexts: list[tuple[bytes, bytes]] = []
    holes: list[
        LastKnownVariable
    ] = []  # members or levels that are not stored, though siblings are
    rows: dict[str, int] = {}  # of each grid's matrix, by gridspec
    cells: dict[str, Cells] = {}  # by gridspec; empty unless values follow
    whole_bytes: int = 0  # about the size of these fields as GRIB
    # For each key of the request that matched nothing here, values that the site does hold.
    alternatives: dict[str, list[str]] = {}
    reach: dict[str, Reach] = {}  # by gridspec, for a reduction
    off_grid: dict[str, str] = {}  # why the feature takes nothing from a grid


class PackedResult(SiteResult, tag="share"):
    """The same on the wire, but its series are left encoded, since they are often known."""

    series: msgspec.Raw = msgspec.Raw(b"\x90")  # type: ignore[assignment]

    def unpacked(self, decode: Callable[[bytes], list[SeriesRows]]) -> SiteResult:
        site, series, *rest = msgspec.structs.astuple(self)
        return SiteResult(site, decode(bytes(series)), *rest)


class Values(msgspec.Struct, tag="values", omit_defaults=True):
    """The body is a tile, whose rows belong at `spans` of one grid's matrix."""

    site: str
    grid: str
    spans: bytes  # int64 (first row, count) pairs
    columns: tuple[int, int] | None = None  # [start, stop), if it has only a band of them


class Partials(msgspec.Struct, tag="partials"):
    """Results of a reduction, and states of the groups that one site could not finish."""

    flow: int
    heads: list[PartialHead]
    fields: int  # that went into them
    ground: JobGround | None = None  # if some states are yet to be reduced over an area
    means: bytes = b""  # if some are yet to become anomalies


class Messages(msgspec.Struct, tag="messages"):
    """The body is whole GRIB messages, end to end, one for each row of `spans`."""

    site: str
    grid: str
    spans: bytes
    lengths: bytes  # int64 for each row


class Omission(msgspec.Struct, array_like=True):
    """Rows that were announced and are left out of the answer, such as duplicates."""

    site: str
    series: int
    rows: bytes | None = None  # int64, counted within the series; None for all of it


class Basis(msgspec.Struct, tag="basis", omit_defaults=True):
    """All that the plan of a reduction follows from."""

    reduction: Reduction
    points: bool  # whether the feature is
    site_results: list[SiteResult] = msgspec.field(name="shares")  # without their cells
    omitted: list[Omission] = []
    # Those of the sites that are silent.
    last_known: list[LastKnownVariable] = msgspec.field(default_factory=list, name="sightings")
    lacking: bool = False  # some key that was asked for is not delivered
    twins: dict[str, str] = {}  # grids that differ from others only by rounding, and those others
    bands: int = 0  # of cells, in which the sites take an anomaly. With none, the client does.


class End(msgspec.Struct, tag="end"):
    sites: list[str]
    missing: list[Missing] = []
    omitted: list[Omission] = []
    site_bytes: int = 0  # received from other sites
    read_bytes: int = 0  # read by storage nodes
    snapshot: str | None = None  # for `as_of`
    inferred: list[str] = []  # the keys whose due values no declaration gave
    unheard: list[str] = []  # the sites that the answer went without
    filled_in: list[str] = []  # left-out keys, whose one value rests on what those last held
    credits: dict[str, dict[str, str]] = {}  # by run: its title, licence and so on
    request_id: str = ""
    timings: Timings = msgspec.field(default_factory=Timings)


class Failure(msgspec.Struct, tag="failure"):
    problem: Problem


Frame = SiteResult | Basis | Values | Partials | Messages | End | Failure
decode_series = msgspec.msgpack.Decoder(list[SeriesRows]).decode
_decode = msgspec.msgpack.Decoder(
    PackedResult | Basis | Values | Partials | Messages | End | Failure
).decode
_decode_known = functools.lru_cache(16)(decode_series)
KNOWN_BYTES = 1 << 19


def decode_header(header: Buffer) -> Frame:
    """A client asks for the same series at one place after another, so results share them."""
    frame: Frame = _decode(header)
    if isinstance(frame, PackedResult):
        return frame.unpacked(_decode_known if len(header) < KNOWN_BYTES else decode_series)
    return frame


def frame_head(frame: Frame, body_length: int = 0) -> bytes:
    """All of a frame but its body."""
    header = msgspec.msgpack.encode(frame)
    return PREFIX.pack(len(header), body_length) + header
