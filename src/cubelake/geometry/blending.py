"""Applies the weights of interpolation, in the way that suits the quantity."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from cubelake.model.arrays import Floats, Ints
from cubelake.model.field import Variable
from cubelake.model.meaning import Quantity
from cubelake.protocol.answer import Blend

_NO_DIRECTION = 1e-9  # the length of a sum of unit vectors that cancel
BLENDED_AT_ONCE = 1 << 15  # values, which stay in the cache


@dataclass(frozen=True, eq=False)
class Blender:
    """A place is missing where its nearest cell is. Other missing cells pass their weight on."""

    nearest: Ints  # a column for each place, or -1
    corners: Ints  # [place, corner]
    weights: Floats
    quantity: Quantity

    @classmethod
    def of(cls, blend: Blend, variable: Variable, quantity: Quantity) -> "Blender":
        from cubelake.geometry.interpolation import blend_for

        blend = blend_for(variable, blend)
        nearest = np.frombuffer(blend.nearest, "<i4")
        corners = np.frombuffer(blend.corners, "<i4").reshape(len(nearest), -1)
        weights = np.frombuffer(blend.weights).reshape(corners.shape)
        return cls(nearest, corners, weights, quantity)

    @property
    def method(self) -> str:
        """Between two codes there is no code."""
        return "linear" if self.corners.size and self.quantity != "category" else "nearest"

    def __call__(self, values: Floats) -> Floats:
        """From [time, column] to [time, place]."""
        out = np.empty((len(values), len(self.nearest)))
        step = 1 + BLENDED_AT_ONCE // max(1, len(self.nearest))
        for first in range(0, len(values), step):
            out[first : first + step] = self._blend(values[first : first + step])
        return out

    @cached_property
    def _by_corner(self) -> list[tuple[Ints, Floats]]:
        columns = self.corners.T.astype(np.int64, "C")
        return list(zip(columns, self.weights.T.copy(), strict=True))

    def _blend(self, values: Floats) -> Floats:
        nearest = values.take(self.nearest, axis=1)
        nearest[:, self.nearest < 0] = np.nan
        if self.method == "nearest":
            return nearest
        if self.quantity != "direction":
            return self._linear(values, nearest)
        east, north = (
            self._linear(part(np.radians(values)), part(np.radians(nearest)))
            for part in (np.sin, np.cos)
        )
        # As a turn from the nearest cell's, which a place on that cell then keeps exactly.
        turn = (np.degrees(np.arctan2(east, north)) - nearest + 180) % 360 - 180
        still = (np.abs(turn) < 1e-9) | (np.hypot(east, north) < _NO_DIRECTION)
        return np.where(still, nearest, (nearest + turn) % 360)

    def _linear(self, values: Floats, nearest: Floats) -> Floats:
        """By differences from the nearest cell, so that equal cells give their very value."""
        total, is_whole = np.zeros(nearest.shape), np.isfinite(values).all()
        weight = np.zeros(nearest.shape[1:] if is_whole else nearest.shape)
        for columns, weights in self._by_corner:
            part = values.take(columns, axis=1)
            part -= nearest
            if not is_whole:
                absent = np.isnan(part)
                part, weights = np.where(absent, 0, part), np.where(absent, 0, weights)
            part *= weights
            total += part
            weight += weights
        total /= np.where(weight > 0, weight, 1)
        return nearest + total
