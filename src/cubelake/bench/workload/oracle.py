"""What to ask of a loaded archive, and the check of every value of an answer."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.bench.workload.archive import BenchArchive
from cubelake.bench.workload.places import Atlas
from cubelake.client import Series
from cubelake.errors import BadRequest
from cubelake.grib.codes import library, opened
from cubelake.model.arrays import Ints
from cubelake.model.calendars import DAY

SUFFIX = ".archive"
CHUNK_VALUES = 1 << 16  # worked out at a time, so that they stay in the processor's cache
FEWEST_STARTS = 365


class Dates(NamedTuple):
    """Those of one request. Days are counted from the archive's first."""

    first: int = 0
    to_the_newest: bool = False  # or else to the last that was loaded


AS_LOADED = Dates()


class Digests(NamedTuple):
    """Of every bit of one series. They take a tenth of the time of a check, which can then wait."""

    name: tuple[str, str]
    steps: int
    times: bytes
    cells: bytes
    values: bytes


def digests_of(answer: list[Series]) -> list[Digests]:
    found = []
    for series in answer:
        arrays = series.times, series.index.astype(np.int64), series.values
        digests = (_digest([array]) for array in arrays)
        found.append(Digests((series.key["model"], series.name), len(series.values), *digests))
    return found


def _digest(parts: Iterable[NDArray]) -> bytes:
    """Of an array's type, the shape of its rows and its bytes, given in parts along its rows."""
    digest, kind = xxhash.xxh3_128(), None
    for part in parts:
        digest.update(np.ascontiguousarray(part).reshape(-1).view(np.uint8).data)
        kind = part.dtype.str, part.shape[1:]
    return digest.digest() + repr(kind).encode()


class Oracle:
    def __init__(self, archive: BenchArchive) -> None:
        self.archive, self.fields = archive, archive.fields
        self.request = archive.request()  # for all that was loaded
        self._steps = archive.steps
        self._series = sorted((m, p) for m in archive.models for p in archive.params)

    def save(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        path = folder / f"{self.archive.keys['expver']}{SUFFIX}"
        path.write_bytes(msgspec.json.encode(self.archive))

    def prepare(self) -> None:
        """Draws the pictures now, which the first check would otherwise stop to do."""
        for name in self._series:
            self.archive.values(*name, np.arange(1), np.arange(1))

    def atlas(self) -> Atlas:
        archive = self.archive
        sample = archive.message(archive.models[0], archive.params[0], archive.date(0))
        with opened(sample) as handle:
            coordinates = library().codes_get_array
            return Atlas(
                coordinates(handle.raw, "latitudes"), coordinates(handle.raw, "longitudes")
            )

    def draw_dates(self, turn: int, gained: int | None) -> Dates:
        """Each turn starts on another day, so that no plan of an earlier request fits.

        `gained` is the steps that running simulations have added, if any runs. Requests leave out
        about as many, and so keep their size.
        """
        starts = min(max(FEWEST_STARTS, gained or 0), self._steps // 4 + 1)
        return Dates(turn * 7919 % starts, gained is not None)

    def request_for(self, dates: Dates) -> dict[str, str]:
        first, keys = self.archive.date(dates.first), dict(self.request)
        last = keys.pop("date").split("/")[-1]
        if dates.to_the_newest:
            return keys | {"valid": f"{first:%Y-%m-%d}/to/.."}
        return keys | {"date": f"{first:%Y%m%d}/to/{last}"}

    def flaw(self, answer: list[Series], cells: Ints, dates: Dates = AS_LOADED) -> str:
        """The first thing wrong with an answer that should hold `cells`; empty if nothing is."""
        return self.flaw_in(digests_of(answer), cells, dates)

    def flaw_in(self, answer: list[Digests], cells: Ints, dates: Dates) -> str:
        if sorted(names := [series.name for series in answer]) != self._series:
            return f"it holds the series {names}"
        newest: dict[str, int] = {}
        for name, steps, times, index, values in answer:
            reached = dates.first + steps if dates.to_the_newest else 0
            days = np.arange(dates.first, newest.setdefault(name[0], max(reached, self._steps)))
            if times != _digest([np.datetime64(self.archive.date(0), "s") + days * DAY]):
                return f"the times of {name} are not the archive's"
            if index != _digest([cells.astype(np.int64)]):
                return f"{name} holds other cells than the feature does"
            parts = np.array_split(days, 1 + len(days) * len(cells) // CHUNK_VALUES)
            if values != _digest(self.archive.values(*name, own, cells) for own in parts):
                return f"values of {name} differ from ecCodes'"
        return ""


def read_oracles(folder: Path) -> list[Oracle]:
    """One for each archive that the folder describes."""
    oracles = []
    for path in sorted(folder.glob(f"*{SUFFIX}")):
        try:
            oracles.append(Oracle(msgspec.json.decode(path.read_bytes(), type=BenchArchive)))
        except msgspec.DecodeError as error:
            raise BadRequest(f"{path} does not describe an archive: {error}") from error
    if not oracles:
        raise BadRequest(f"{folder} describes no archive; `cubelake bench load` writes that")
    return oracles
