"""Applies the weights of interpolation, in the way that suits the quantity."""

from dataclasses import dataclass

import numpy as np

from cubelake.model.arrays import Floats, Ints
from cubelake.model.field import Variable
from cubelake.model.meaning import Quantity
from cubelake.protocol.answer import Blend

_NO_DIRECTION = 1e-9  # the length of a sum of unit vectors that cancel


@dataclass(frozen=True, slots=True, eq=False)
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
        total, weight = np.zeros((2, *nearest.shape))
        for columns, weights in zip(self.corners.T, self.weights.T, strict=True):
            part = values.take(columns, axis=1) - nearest
            present = ~np.isnan(part)
            np.add(total, part * weights, total, where=present)
            np.add(weight, weights, weight, where=present)
        return nearest + np.divide(total, weight, total, where=weight > 0)
