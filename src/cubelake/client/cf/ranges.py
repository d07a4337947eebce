"""A variable's valid range, which netCDF4 applies and xarray does not."""

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike, NDArray

from cubelake.errors import BadRequest


class ValidRange:
    """Of a decoded variable. It counts in packed values, and is ignored unless it fits those."""

    def __init__(self, name: str, variable: xr.Variable, about: dict) -> None:
        self._packing = variable.encoding
        self._name, self._type = name, np.dtype(self._packing.get("dtype", variable.dtype))
        ends = self._as_stored(about.get("valid_range", ()))
        if len(ends) != 2:
            low, high = (self._as_stored(about.get(own, ())) for own in ("valid_min", "valid_max"))
            ends = np.array([low.max(initial=-np.inf), high.min(initial=np.inf)])
        if self._type.kind in "iu":
            ends += (-0.5, 0.5)  # Unpacking rounds.
        self._ends = np.sort(self._unpacked(ends))
        self._flags = self._unpacked(self._as_stored(about.get("flag_values", ())))
        self._outlier: float | None = None
        self._has_valid = False

    @property
    def masks_all_flags(self) -> bool:
        return bool(len(self._flags) and self._excludes(self._flags).all())

    def mask(self, values: NDArray, absent: NDArray) -> NDArray | np.bool_:
        """Which values lie outside. `absent` are those that are missing in any case."""
        if np.isinf(self._ends).all():
            return np.False_
        present, outside = ~(absent | np.isnan(values)), self._excludes(values)
        self._has_valid |= bool((present & ~outside).any())
        if (outliers := values[present & outside]).size:
            self._outlier = float(outliers[0])
        return outside

    def check(self) -> None:
        """Once all values are read. A range outlives a change of units, or ignores the packing."""
        if self._outlier is not None and not self._has_valid:
            raise BadRequest(
                f"every value of {self._name} lies outside its `valid_range`, `valid_min` or"
                f" `valid_max`, such as {self._outlier:g}: correct or delete that attribute"
            )

    def _excludes(self, values: NDArray) -> NDArray:
        low, high = self._ends.astype(values.dtype) if values.dtype.kind == "f" else self._ends
        return np.asarray((values < low) | (values > high))

    def _as_stored(self, attribute: ArrayLike) -> NDArray:
        given, types = np.ravel(attribute), [self._type]
        if self._type.kind == "i" and str(self._packing.get("_Unsigned")).lower() == "true":
            types.append(np.dtype(f"u{self._type.itemsize}"))
        fits = given.dtype.kind in "iuf" and any((given.astype(t) == given).all() for t in types)
        return given.astype(types[-1]).astype(np.float64) if fits else np.empty(0)

    def _unpacked(self, stored: NDArray) -> NDArray:
        scale, offset = self._packing.get("scale_factor", 1), self._packing.get("add_offset", 0)
        return np.asarray(stored * scale + offset)
