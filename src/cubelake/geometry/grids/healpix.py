"""HEALPix, in ring or nested order (Gorski and others, 2005)."""

from typing import NamedTuple

import numpy as np

from cubelake.geometry.areas import Box
from cubelake.geometry.arrays import merge, owners
from cubelake.geometry.grids.base import Lattice
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.grids.scanning import Scan
from cubelake.model.arrays import Floats, Ints, aranges

# For each set of four children, a flag for each in the bytes of one number.
_CHILDREN = (np.arange(16)[:, None] >> np.arange(4) & 1).astype(bool).view(np.uint32).ravel()


def healpix_grid(nside: int, order: str) -> RowGrid:
    if order not in ("nested", "ring"):
        raise ValueError(f"its order is {order}, and neither ring nor nested")
    ring = np.arange(4 * nside - 1, 0, -1)  # counted from the north pole
    quarter = np.minimum(np.minimum(ring, 4 * nside - ring), nside)  # cells in 90 degrees
    in_cap = 90 - 2 * np.degrees(np.arcsin(quarter / (nside * np.sqrt(6))))
    in_belt = np.degrees(np.arcsin(np.clip((2 * nside - ring) * 2 / (3 * nside), -1, 1)))
    latitude = np.where(quarter < nside, np.copysign(in_cap, 2 * nside - ring), in_belt)
    shifted = ((quarter < nside) | ((ring - nside) % 2 == 0)).astype(np.int64)
    step = 90 / quarter
    storage = Nested(nside, ring, quarter, shifted) if order == "nested" else Scan(0, 4 * quarter)
    weight = np.full(len(ring), np.pi / (3 * nside**2))
    west = shifted * step / 2
    return RowGrid(latitude, 4 * quarter, west, step, storage, weight, None, _Diamonds(nside))


class _Diamonds(Lattice):
    """The HEALPix projection, which keeps areas, turned by 45 degrees."""

    def __init__(self, nside: int) -> None:
        self._nside = nside

    def sheets(self) -> list[Box]:
        return [Box(-90, 90, west, west + 90) for west in range(0, 360, 90)]

    def place(self, latitude: Floats, longitude: Floats, sheet: Ints) -> tuple[Floats, Floats]:
        narrowing = np.minimum(np.sqrt(6) * np.sin(np.radians(90 - np.abs(latitude)) / 2), 1)
        x = sheet + 0.5 + (longitude / 90 - sheet - 0.5) * narrowing
        in_belt = 0.75 * np.sin(np.radians(latitude))
        y = np.where(narrowing < 1, np.copysign(1 - narrowing / 2, latitude), in_belt)
        return self._nside * (0.5 + x - y), self._nside * (0.5 + x + y)

    def outlines(self, latitude: Floats, longitude: Floats) -> tuple[Floats, Floats]:
        sheet = (longitude // 90).astype(np.int64)
        u, v = self.place(latitude, longitude, sheet)
        row, column = (np.floor(own)[:, None] for own in (v, u))
        row, column = row + [-0.5, 0.5, 0.5, -0.5], column + [0.5, 0.5, -0.5, -0.5]  # noqa: RUF005
        return self.centres(row, column, sheet[:, None])

    def centres(self, row: Ints, column: Ints, sheet: Ints) -> tuple[Floats, Floats]:
        x, y = (row + column + 1) / (2 * self._nside) - 0.5, (row - column) / (2 * self._nside)
        narrowing = np.clip(2 - 2 * np.abs(y), 1e-9, 1)
        height = np.where(narrowing < 1, np.copysign(1 - narrowing**2 / 3, y), y / 0.75)
        longitude = 90 * (sheet + 0.5 + (x - sheet - 0.5) / narrowing)
        return np.degrees(np.arcsin(height)), longitude


class Nested:
    """HEALPix's nested order, and the ranges of it that hold spans of its rings.

    Nested indices, through the two diagonal axes of the HEALPix projection. The high part of the
    diagonal coordinates names one of the twelve faces. Their low parts, with bits interleaved, give
    the place within it.
    """

    def __init__(self, nside: int, ring: Ints, quarter: Ints, shifted: Ints) -> None:
        if nside & (nside - 1):
            raise ValueError(f"nested order needs Nside to be a power of 2, not {nside}")
        self._nside, self._quarter = nside, quarter
        self._gap = nside - quarter  # between two faces of a polar cap
        self._falling = (self._gap + shifted - nside + ring) // 2
        self._rising = (self._gap + shifted + 3 * nside - ring) // 2

        within = np.arange(nside)
        spread = np.zeros(nside, dtype=np.int64)
        for bit in range(nside.bit_length()):
            spread |= ((within >> bit) & 1) << (2 * bit)
        self._x_bits, self._y_bits = np.tile(spread, 5), np.tile(2 * spread[::-1], 5)

        falling, rising = np.indices((5, 5))
        polar = np.where(falling < rising, falling, rising + 8)
        self._face_start = np.where(falling == rising, falling % 4 + 4, polar) * nside**2
        self._band = np.arange(5).repeat(nside)

    def __call__(self, row: Ints, column: Ints) -> Ints:
        along = self._along(row, column)
        return self._index(along + self._falling[row], along + self._rising[row])

    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        nside = self._nside
        face, within = np.divmod(index, nside**2)
        spread, even_bits = self._x_bits[:nside], self._x_bits[-1]
        x, y = spread.searchsorted(within & even_bits), spread.searchsorted(within >> 1 & even_bits)
        falling = (face % 4 + (face >= 8)) * nside + nside - 1 - y
        rising = (face % 4 + (face < 4)) * nside + x
        row = rising - falling + 2 * nside - 1
        along = (falling - self._falling[row]) % (4 * nside)
        return row, along - along // nside * self._gap[row]

    def ranges(self, region: Ints, row: Ints, first: Ints, stop: Ints) -> tuple[Ints, Ints, Ints]:
        """Each region's indices as [start, stop), from disjoint spans of columns.

        Four cells that are all there make one of twice the size, and so on. Only those left
        over at each size are listed, so the work follows the outline.
        """
        quarter = self._quarter[row]
        counts = (stop - 1) // quarter - first // quarter + 1
        span, part = owners(counts), aranges(first // quarter, counts)
        region, row, quarter = region[span], row[span], quarter[span]
        first = np.maximum(first[span], part * quarter)
        stop = np.minimum(stop[span], (part + 1) * quarter)
        ring = self._rising[row] - self._falling[row]
        falling = self._along(row, first) + self._falling[row]
        spans = _Spans(region, ring, falling, falling + stop - first)
        size, level, found = 12 * self._nside**2 + 1, 0, [np.zeros((2, 0), np.int64)]
        while len(spans.region):
            lone, spans = _halved(spans, self._nside, at_top=self._nside >> level == 1)
            region, ring, falling, _ = lone
            index = self._index(falling << level, (falling + ring) << level)
            start = region * size + (index >> 2 * level << 2 * level)
            found.append(np.stack([start, start + 4**level]))
            level += 1
        starts, stops = merge(*np.concatenate(found, axis=1))
        region = starts // size
        return region, starts - region * size, stops - region * size

    def _along(self, row: Ints, column: Ints) -> Ints:
        return column + column // self._quarter[row] * self._gap[row]

    def _index(self, falling: Ints, rising: Ints) -> Ints:
        start = self._face_start[self._band[falling], self._band[rising]]
        return start + self._x_bits[rising] + self._y_bits[falling]


class _Spans(NamedTuple):
    """Of cells of one size. A ring is a cell's rising coordinate minus its falling one."""

    region: Ints
    ring: Ints
    first: Ints  # falling
    stop: Ints


def _halved(spans: _Spans, nside: int, *, at_top: bool) -> tuple[_Spans, _Spans]:
    """Each cell that lacks a sibling, as a span of one, and the others' parents."""
    bits, edges, steps = (16 * nside).bit_length() - 1, [], []
    middle, regions = 1 << bits - 1, spans.region << bits
    for odd in (0, 1):  # The children at even and at odd places of a span have different parents.
        ring = spans.ring + odd
        line, child = regions + (ring >> 1) + middle << bits, 1 + (ring & 1) << 2 * odd
        edges += [line + (spans.first + 1 - odd >> 1), line + (spans.stop + 1 - odd >> 1)]
        steps += [child, -child]
    # Each step goes in the low bits of its edge, since sorting is far quicker than `argsort`.
    keys = (np.concatenate(edges) << 5) + np.concatenate(steps) + 16
    keys.sort()
    keys, present = keys >> 5, ((keys[:-1] & 31) - 16).cumsum()
    lengths = (keys[1:] - keys[:-1]) * (present > 0)
    whole = (present == 15) & (not at_top)

    def parts(keys: Ints) -> tuple[Ints, Ints, Ints]:
        return keys >> 2 * bits, (keys >> bits & 2 * middle - 1) - middle, keys & 2 * middle - 1

    at = (lengths * whole).nonzero()[0]
    region, ring, first = parts(keys[at])
    parents = _Spans(region, ring, first, first + lengths[at])
    at = (lengths * ~whole).nonzero()[0]
    cells = _CHILDREN[present[at].repeat(lengths[at])].view(bool).nonzero()[0]
    region, ring, falling = parts(aranges(keys[at], lengths[at])[cells >> 2])
    falling = 2 * falling + (odd_place := cells >> 1 & 1)
    return _Spans(region, 2 * ring + (cells & 1) - odd_place, falling, falling + 1), parents
