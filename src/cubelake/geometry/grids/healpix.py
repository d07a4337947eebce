"""HEALPix, in ring or nested order (Gorski and others, 2005)."""

import numpy as np

from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.grids.scanning import Scan
from cubelake.model.arrays import Ints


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
    storage = _Nested(nside, ring, quarter, shifted) if order == "nested" else Scan(0, 4 * quarter)
    weight = np.full(len(ring), np.pi / (3 * nside**2))
    return RowGrid(latitude, 4 * quarter, shifted * step / 2, step, storage, weight, None)


class _Nested:
    """Nested indices, through the two diagonal axes of the HEALPix projection.

    The high part of the diagonal coordinates names one of the twelve faces. Their
    low parts, with bits interleaved, give the place within it.
    """

    def __init__(self, nside: int, ring: Ints, quarter: Ints, shifted: Ints) -> None:
        if nside & (nside - 1):
            raise ValueError(f"nested order needs Nside to be a power of 2, not {nside}")
        self._quarter = quarter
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
        along = column + column // self._quarter[row] * self._gap[row]
        falling, rising = along + self._falling[row], along + self._rising[row]
        start = self._face_start[self._band[falling], self._band[rising]]
        return start + self._x_bits[rising] + self._y_bits[falling]
