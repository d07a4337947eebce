"""The benchmark's archive, in which any value can be worked out from its series, day and cell."""

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cache, lru_cache
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.bench.workload.places import Order, count_cells, grid_keys, rows_and_columns
from cubelake.demo.archive import Archive, Year
from cubelake.errors import CubelakeError
from cubelake.grib import decode
from cubelake.grib.synthetic.fields import GridKeys, Packed, labelled, pack
from cubelake.model.arrays import Floats, Ints

Texture = Literal["smooth", "rain", "noisy"]
SIDE = 1024
BITS = 24
SPAN = 3 << (BITS - 2)  # No value of a picture is larger, and a field's least is 0.
LONGEST_WAVE = 256  # cells
Packing = Literal["mixed", "smooth-16", "noisy-16", "smooth-24"]


@cache
def picture(texture: Texture) -> NDArray[np.int32]:
    """Pictures that are as rough as real fields at 5 km, from which the benchmark cuts its own.

    journal/true-size-benchmark.md compares them with real ones. Only arithmetic that IEEE 754
    defines exactly is used besides the Fourier transform, so that every machine draws the same
    pictures.

    A square that repeats at its edges, laid out two by two so that no window has to wrap.
    """
    rng = np.random.default_rng(0)
    # Real fields are calm in some places and rough in others, such as over sea and mountains.
    roughness = 1 + _waves(rng, steeper=True) / 8
    for _ in range(3):
        roughness *= roughness
    weather = _waves(rng, steeper=False) * roughness
    if texture == "rain":
        share = 0.05 * weather
    elif texture == "noisy":
        share = 0.1 + 0.004 * weather + 0.8 * rng.random(weather.shape)
    else:
        share = 0.5 + 0.03 * weather
    return np.tile((share.clip(0, 1) * SPAN).astype(np.int32), (2, 2))


@cache
def land() -> NDArray[np.bool_]:
    """Three cells in ten, in continents and islands."""
    height = _waves(np.random.default_rng(1), steeper=True)
    return np.asarray(height > np.quantile(height, 0.7))


def _waves(rng: np.random.Generator, *, steeper: bool) -> Floats:
    """Noise of unit variance whose amplitude falls with the wavenumber to the power 1.75 or 2.5."""
    squared = np.square(np.fft.fftfreq(SIDE))[:, None] + np.square(np.fft.rfftfreq(SIDE))
    wavenumber = np.sqrt(squared + 1 / LONGEST_WAVE**2)
    root = np.sqrt(wavenumber)
    falling = wavenumber * root * (wavenumber if steeper else np.sqrt(root))
    damped = falling * (1 + 3 * squared)  # A model smooths the shortest waves.
    waves = np.fft.irfft2(np.fft.rfft2(rng.random((SIDE, SIDE)) - 0.5) / damped)
    waves -= waves.mean()
    return waves / waves.std()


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

    order: Order = "nested"
    packing: Packing = "mixed"
    variables: int = 0  # that a step has in all. Those beyond `params` are never asked for.
    most_days: int | None = None

    @property
    def grid(self) -> GridKeys:
        return grid_keys(self.order, self.nside)

    @property
    def cells(self) -> int:
        return count_cells(self.order, self.nside)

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
    def of(cls, order: Order, nside: int, cells: Ints) -> "_Places":
        row, column = (along % SIDE for along in rows_and_columns(order, nside, cells))
        on_land = np.flatnonzero(land()[row, column] & (cells >= 2))
        extremes = np.flatnonzero(cells < 2)
        return cls(row * 2 * SIDE + column, on_land, extremes, cells[extremes])


@lru_cache(maxsize=1)
def _whole_grid(order: Order, nside: int) -> _Places:
    return _Places.of(order, nside, np.arange(count_cells(order, nside)))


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
    integers = picture(style.texture).take(shifts[:, None] + places.offsets)
    integers[:, places.extremes] = SPAN * places.extreme_cells
    integers >>= BITS - style.bits
    values = integers * (style.span / 2**style.bits)
    if style.least:
        values += (style.least + draws // SIDE**2 * (style.span / 2**16))[:, None]
    if style.bitmap:
        values[:, places.on_land] = np.nan
    return values


@lru_cache(maxsize=64)
def _filler(order: Order, nside: int, style: Style, window: int) -> Packed:
    (values,) = _windows(style, _scrambled(np.array([window]), ""), _whole_grid(order, nside))
    return pack(values, grid_keys(order, nside), style.bits)
