"""What a site holds, as of one entry of its log. No I/O and no clock."""

from collections import defaultdict
from dataclasses import dataclass

import msgspec
import numpy as np

from cubelake.catalog.records import Stage
from cubelake.catalog.stream import (
    AT,
    EXPIRED,
    IN_COLUMN,
    IN_VOLUME,
    LENGTH,
    Moment,
    Stream,
    sequences_of,
)
from cubelake.model.field import GridSpec, Identity, Variable
from cubelake.model.moments import Ints, ramps
from cubelake.model.pieces import Address, gather, table_of
from cubelake.query import VariableIndex


class Volume(msgspec.Struct, array_like=True, gc=False):
    """Fields that one gateway appended to the same few nodes. Any of them may lack some."""

    nodes: list[str]
    placed: int  # the index of the entry that last changed `nodes`
    writer: tuple[str, int] | None  # gateway and incarnation; None once closed
    streams: list[str] = []
    variables: list[int] = []
    fields: int = 0
    bytes: int = 0


class Known(msgspec.Struct, array_like=True, gc=False):
    """A variable, with a summary of every moment at which the site has held it."""

    variable: Variable
    streams: list[str] = []
    latest: Moment | None = None
    cadence: bytes = b""


class Staged(msgspec.Struct, array_like=True):
    begun: float
    parts: dict[int, Stage]


class Tables(msgspec.Struct):
    """All that a checkpoint stores."""

    anchored: int = 0  # the generation last anchored
    variables: list[Known] = []
    grids: dict[str, GridSpec] = {}
    streams: dict[str, Stream] = {}
    volumes: dict[int, Volume] = {}
    next_volume: int = 1
    staged: dict[str, Staged] = {}
    cursors: dict[str, dict[str, int]] = {}  # by stream, then name
    draining: set[str] = set()
    revoked: dict[str, float] = {}


@dataclass(frozen=True, slots=True)
class Saved:
    """Where a key was committed. `address` is None once it has expired."""

    stream: Stream
    sequence: int
    address: Address | None


class State:
    """The tables, and the indexes over them."""

    def __init__(self, generation: int = 0, index: int = 0, packed: bytes | None = None) -> None:
        self.generation, self.index = generation, index
        self.tables = tables = msgspec.msgpack.decode(packed, type=Tables) if packed else Tables()
        self.numbers: dict[Identity, int] = {}
        self.searchable = VariableIndex()
        for number, known in enumerate(tables.variables):
            self.numbers[known.variable.identity] = number
            if known.streams:
                self.searchable.add(number, known.variable)
        self.live_streams = {name for name, stream in tables.streams.items() if stream.expiries}
        self.open_volumes = {number for number, volume in tables.volumes.items() if volume.writer}
        self.volumes_on: defaultdict[str, set[int]] = defaultdict(set)
        for number, volume in tables.volumes.items():
            for node in volume.nodes:
                self.volumes_on[node].add(number)
        self.appended = 0  # the index of the last entry that added steps
        self.shrunk: set[int] = set()  # volumes that may have space to free; upkeep empties it

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self.tables)

    def locate(self, variable: int, moment: Moment) -> Saved | None:
        """A readable copy of a key if there is one, else an expired one."""
        known = self.tables.variables[variable]
        if known.latest is None or moment > known.latest:
            return None
        expired = None
        for name in known.streams:
            stream = self.tables.streams[name]
            sequence = stream.find(moment)
            address = stream.address(variable, sequence) if sequence else None
            if sequence and address:
                if stream.expiry(sequence) != EXPIRED:
                    return Saved(stream, sequence, address)
                expired = Saved(stream, sequence, None)
        return expired

    def estimate_bytes(self, volumes: Ints, counts: Ints) -> int:
        """The GRIB in so many fields of each volume, taking each at its volume's mean size."""
        numbers, which = np.unique(volumes, return_inverse=True)
        records = [self.tables.volumes[number] for number in numbers.tolist()]
        return round(np.array([one.bytes / one.fields for one in records])[which] @ counts)

    def missing_copies(self, up: set[str], copies: int) -> int:
        held = sum(len(self.volumes_on[name]) for name in up)
        return max(0, len(self.tables.volumes) * copies - held)

    def contents(self, number: int) -> tuple[Ints, Ints]:
        """The pieces of a volume that must be kept, and those that have expired."""
        volume = self.tables.volumes[number]
        kept, expired = [np.zeros((2, 0), np.int64)], [np.zeros((2, 0), np.int64)]
        for name in volume.streams:
            stream = self.tables.streams[name]
            runs = table_of(b"".join(stream.runs.get(v, b"") for v in volume.variables))
            runs = runs[runs[:, IN_VOLUME] == number]
            places = np.repeat(runs.T[[IN_COLUMN, AT]], runs[:, LENGTH], axis=1)
            places[1] += ramps(runs[:, LENGTH])
            live = stream.are_live(sequences_of(runs))
            kept.append(places[:, live])
            expired.append(places[:, ~live])
        for staged in self.tables.staged.values():
            for part in staged.parts.values():
                fields = table_of(part.fields, 5)
                kept.append(fields[fields[:, 1] == number, 2:4].T)
        return _pieces(number, kept), _pieces(number, expired)


def _pieces(volume: int, places: list[Ints]) -> Ints:
    columns, positions = np.concatenate(places, axis=1)
    return gather(
        np.stack([np.full(len(columns), volume), columns, positions, np.arange(len(columns))])
    )
