"""The benchmark's archive, in which any value can be worked out from its series, day and cell."""

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import lru_cache
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
import xxhash

from cubelake.bench.workload import grids, texture
from cubelake.bench.workload.texture import SIDE, SPAN, Texture
from cubelake.demo.archive import Archive, Year
from cubelake.errors import CubelakeError
from cubelake.grib import decode
from cubelake.grib.synthetic.fields import GridKeys, Packed, labelled, pack
from cubelake.model.arrays import Floats, Ints

Packing = Literal["mixed", "smooth-16", "noisy-16", "smooth-24"]


class Style(NamedTuple):
    """How a parameter's fields look. Their values lie between `least` and about `span` more."""

    texture: Texture
    bits: int
    least: float
    span: float  # a power of two, so that packing loses nothing
    bitmap: bool = False


MIXED = {
    "2t": Style("smooth", 24, 232, 2**7),
    "avg_tprate": Style("rain", 16, 0, 2**-8),
    "msl": Style("smooth", 16, 94_208, 2**14),
    "10u": Style("smooth", 16, -24, 2**6, bitmap=True),
}
UNIFORM: dict[Packing, tuple[Texture, int]] = {
    "smooth-16": ("smooth", 16),
    "noisy-16": ("noisy", 16),
    "smooth-24": ("smooth", 24),
}


@dataclass(frozen=True, kw_only=True)
class BenchArchive(Archive):
    """Each field is another window of one picture, above another least value."""

    order: grids.Order = "nested"
    packing: Packing = "mixed"
    variables: int = 0  # that a step has in all. Those beyond `params` are never asked for.
    most_days: int | None = None

    @property
    def grid(self) -> GridKeys:
        return grids.grid_keys(self.order, self.nside)

    @property
    def cells(self) -> int:
        return grids.count_cells(self.order, self.nside)

    @property
    def steps(self) -> int:
        """Of each simulation, as loaded."""
        return self.fields // (len(self.models) * len(self.params))

    def date(self, day: int) -> datetime:
        return datetime(self.first_year, 1, 1) + timedelta(day)

    def days(self, year: int) -> list[datetime]:
        days = super().days(year)
        return [day for day in days if not self.most_days or day < self.date(self.most_days)]

    def files(self) -> list[Year]:
        return [file for file in super().files() if self.days(file.year)]

    def values(self, model: str, param: str, days: Ints, cells: Ints) -> Floats:
        """[day, cell], with days counted from the archive's first."""
        return self._values(model, param, days, _Places.of(self.order, self.nside, cells))

    def message(self, model: str, param: str, day: datetime) -> bytes:
        """Fails unless ecCodes decodes it to the values that answers are compared with."""
        number, style = np.array([(day - self.date(0)).days]), self._style(param)
        (values,) = self._values(model, param, number, _whole_grid(self.order, self.nside))
        packed = pack(values, self.grid, style.bits, bitmap=style.bitmap)
        message = labelled(packed, model, param, day, self.grid, self.keys)
        if not same_bits(decode(message), values):
            raise CubelakeError(f"ecCodes does not give back the values of {param} on {day}")
        return message

    def step(self, model: str, day: datetime) -> Iterator[bytes]:
        yield from (self.message(model, param, day) for param in self.params)
        for level in range(1, 1 + self.variables - len(self.params)):
            window = (day.toordinal() * 7 + level) % 61
            filler = _filler(self.order, self.nside, self._style("msl"), window)
            yield labelled(filler, model, "t", day, self.grid, {**self.keys, "levelist": level})

    def write(self, file: Year, folder: Path) -> Path:
        path = folder / f"{file.model}-{file.year}.grib2"
        with path.open("wb") as out:
            for day in self.days(file.year):
                out.writelines(self.step(file.model, day))
        return path

    def _style(self, param: str) -> Style:
        if self.packing == "mixed":
            return MIXED[param]
        return Style(*UNIFORM[self.packing], MIXED[param].least, MIXED[param].span)

    def _values(self, model: str, param: str, days: Ints, places: "_Places") -> Floats:
        series = repr((self.seed, sorted(self.keys.items()), model, param))
        return _windows(self._style(param), _scrambled(days, series), places)


def same_bits(one: Floats, other: Floats) -> bool:
    return np.array_equal(one.view(np.int64), other.view(np.int64))


class _Places(NamedTuple):
    """Of some cells."""

    offsets: Ints  # in a picture
    on_land: Ints  # which of the cells
    extremes: Ints  # which of them are the grid's first two, whose values fix a field's scale
    extreme_cells: Ints

    @classmethod
    def of(cls, order: grids.Order, nside: int, cells: Ints) -> "_Places":
        row, column = (along % SIDE for along in grids.rows_and_columns(order, nside, cells))
        on_land = np.flatnonzero(texture.land()[row, column] & (cells >= 2))
        extremes = np.flatnonzero(cells < 2)
        return cls(row * 2 * SIDE + column, on_land, extremes, cells[extremes])


@lru_cache(maxsize=1)
def _whole_grid(order: grids.Order, nside: int) -> _Places:
    return _Places.of(order, nside, np.arange(grids.count_cells(order, nside)))


def _scrambled(days: Ints, series: str) -> Ints:
    """Thirty random bits for each day."""
    mixed = (days + (xxhash.xxh32_intdigest(series.encode()) << 20)).astype(np.uint64)
    for _ in range(2):
        mixed *= np.uint64(0x9E3779B97F4A7C15)
        mixed ^= mixed >> np.uint64(29)
    return (mixed >> np.uint64(34)).astype(np.int64)


def _windows(style: Style, draws: Ints, places: _Places) -> Floats:
    """A field for each draw, which chooses its window of the picture and its least value."""
    shifts = draws % SIDE * 2 * SIDE + draws // SIDE % SIDE
    integers = texture.picture(style.texture).take(shifts[:, None] + places.offsets)
    integers[:, places.extremes] = SPAN * places.extreme_cells
    integers >>= texture.BITS - style.bits
    values = integers * (style.span / 2**style.bits)
    if style.least:
        values += (style.least + draws // SIDE**2 * (style.span / 2**16))[:, None]
    if style.bitmap:
        values[:, places.on_land] = np.nan
    return values


@lru_cache(maxsize=64)
def _filler(order: grids.Order, nside: int, style: Style, window: int) -> Packed:
    (values,) = _windows(style, _scrambled(np.array([window]), ""), _whole_grid(order, nside))
    return pack(values, grids.grid_keys(order, nside), style.bits)
