"""Which fields some files hold and where, found from their headers. It takes 40 bytes a field."""

import contextlib
import os
from array import array
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake import grib
from cubelake.client.imports.sources import SourceFile
from cubelake.client.write.spool import FileRange, Readable, read_at
from cubelake.errors import BadGrib
from cubelake.grib.messages.skimming import hollow_chunks
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.field import Identity, Variable
from cubelake.model.moments import Moments

ROW = np.dtype(
    [("run", "i4"), ("variable", "i4"), ("file", "i4"), ("length", "u4")]
    + [(name, "i8") for name in ("base", "lead", "offset")]
)


class Holder(NamedTuple):
    name: str  # as the user knows it
    file: Path | Readable
    status: os.stat_result | None = None  # of a file that must not change


class Listing:
    def __init__(self, overrides: Mapping[str, str], stream: str | None) -> None:
        self.has_rescued = False
        self.variables: list[Variable] = []
        self.runs: dict[str, int] = {}
        self.holders: list[Holder] = []
        self._overrides, self._stream = overrides, stream
        self._numbers: dict[Identity, int] = {}
        self._values = array("q")
        self._joined: list[NDArray] = []

    def add(self, field: Buffer, offset: int) -> None:
        """Notes a field of the last holder. Its values need not be there."""
        variable, run, base, lead = grib.place(field, self._overrides)
        run_number = self.runs.setdefault(self._stream or run, len(self.runs))
        file = len(self.holders) - 1
        self._values.extend((run_number, self._number(variable), file, len(field)))
        self._values.extend((base, lead, offset))

    def join(self, other: "Listing") -> None:
        rows = other.rows()
        runs = [self.runs.setdefault(name, len(self.runs)) for name in other.runs]
        rows["run"] = np.take(runs, rows["run"])
        rows["variable"] = np.take(list(map(self._number, other.variables)), rows["variable"])
        rows["file"] += len(self.holders)
        self._joined.append(rows)
        self.holders += other.holders

    def rows(self) -> NDArray:
        """Ordered by run and time, so that each step's fields lie together."""
        values = np.frombuffer(self._values, np.int64).reshape(-1, len(ROW.descr))
        rows = np.concatenate([np.rec.fromarrays(values.T, ROW), *self._joined])
        ranks = np.argsort(np.argsort(list(self.runs)))
        return rows[np.lexsort((rows["lead"], rows["base"], ranks[rows["run"]]))]

    def ranges(self, rows: NDArray) -> list[FileRange]:
        places = rows[["file", "offset", "length"]].tolist()
        return [
            FileRange(self.holders[at].file, offset, length, self.holders[at].status)
            for at, offset, length in places
        ]

    def _number(self, variable: Variable) -> int:
        number = self._numbers.setdefault(variable.identity, len(self.variables))
        if number == len(self.variables):
            self.variables.append(variable)
        return number


def by_variable(rows: NDArray) -> Iterator[tuple[int, Ints, Moments]]:
    """Each variable's number, the places of its rows, and their moments."""
    order = np.argsort(rows["variable"], kind="stable")
    for own in np.split(order, np.flatnonzero(np.diff(rows["variable"][order])) + 1):
        if len(own):
            yield int(rows["variable"][own[0]]), own, Moments(rows["base"][own], rows["lead"][own])


def step_starts(rows: NDArray) -> Ints:
    steps = rows[["run", "base", "lead"]]
    return np.flatnonzero(np.r_[len(rows) > 0, steps[1:] != steps[:-1]])


def skim_into(listing: Listing, source: SourceFile) -> None:
    """Raises BadGrib unless it is plain GRIB, with one field in each message."""
    file = source.file
    with contextlib.ExitStack() as stack:
        read: Callable[[int, int], bytes]
        if isinstance(file, Path):
            opened = stack.enter_context(file.open("rb", 0))
            read, status = partial(read_at, opened), os.fstat(opened.fileno())
            size = status.st_size
        else:
            read, status, size = lambda *span: b"".join(file.pieces(*span)), None, file.size
        # An FDB goes on appending to its files, and never changes what it has listed.
        listing.holders.append(Holder(str(file), file, None if source.extents else status))
        for start, length in source.extents or [(0, size)]:
            splitter = grib.Splitter()
            for chunk in hollow_chunks(read, start, length):
                for offset, _, (field, *others) in splitter.messages(chunk):
                    if others or splitter.has_rescue_label:
                        raise BadGrib("it must be read whole")
                    listing.add(field, start + offset)
            splitter.finish()
