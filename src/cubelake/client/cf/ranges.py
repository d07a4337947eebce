"""A variable's valid range, which netCDF4 applies and xarray does not."""

from collections import Counter

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike, NDArray

from cubelake.errors import BadRequest

_MOST_CODES = 16  # different values outside a range, which may stand for land, cloud and the like
_NOISE = 0.01  # of a range's width, by which sound values may stray beyond it
_MOST_JUNK = 0.05  # of all values, which may lie further out and be no codes


class ValidRange:
    """Of a decoded variable. It counts in packed values, and is ignored unless it fits those.

    With `only_flags` it masks no more than the flags, if all of them lie outside.
    """

    def __init__(self, name: str, variable: xr.Variable, *, only_flags: bool) -> None:
        self._packing, about, self._only_flags = variable.encoding, variable.attrs, only_flags
        self._name, self._type = name, np.dtype(self._packing.get("dtype", variable.dtype))
        ends = self._as_stored(about.get("valid_range", ()))
        if len(ends) != 2:
            low, high = (self._as_stored(about.get(own, ())) for own in ("valid_min", "valid_max"))
            ends = np.array([low.max(initial=-np.inf), high.min(initial=np.inf)])
        if self._type.kind in "iu":
            ends += (-0.5, 0.5)  # Unpacking rounds.
        self._ends = self._unpacked(ends)[:: -1 if self._packing.get("scale_factor", 1) < 0 else 1]
        flags = np.ravel(about.get("flag_values", ()))
        # Whole flags of a float show that xarray has unpacked it, and forgotten how.
        is_unpacked = only_flags and flags.dtype.kind != "f" and self._type.kind == "f"
        self._flags = self._unpacked(self._as_stored(() if is_unpacked else flags))
        self._outlier: float | None = None
        self._extremes = self._ends[np.isfinite(self._ends)]  # of the ends and the valid values
        self._present = self._valid = 0
        self._junk = Counter[int]()  # outliers, by the power of two that their distance reaches

    @property
    def masks_all_flags(self) -> bool:
        is_sound = self._ends[0] <= self._ends[1]
        return bool(is_sound and len(self._flags) and self._excludes(self._flags).all())

    def mask(self, values: NDArray, absent: NDArray) -> NDArray | np.bool_:
        """Which values lie outside. `absent` are those that are missing in any case."""
        if self._only_flags:
            return self._are_flags(values) if self.masks_all_flags else np.False_
        if np.isinf(self._ends).all():
            return np.False_
        present, outside = ~(absent | np.isnan(values)), self._excludes(values)
        self._count(values[present & ~outside], values[present & outside])
        return outside

    def check(self) -> None:
        """Once all values are read. A range outlives a change of units, or ignores the packing."""
        if self._outlier is None:
            return
        noise = _NOISE * np.ptp(self._extremes)
        junk = sum(count for power, count in self._junk.items() if 2.0**power >= noise)
        if not self._valid or junk > _MOST_JUNK * self._present:
            many = f"{self._present - self._valid} of the {self._present} values"
            raise BadRequest(
                f"{many} of {self._name} lie outside its `valid_range`, `valid_min` or"
                f" `valid_max`, such as {self._outlier:g}: correct or delete that attribute."
                " If it is right, make those values missing"
            )

    def _count(self, valid: NDArray, outliers: NDArray) -> None:
        self._valid += valid.size
        self._present += valid.size + outliers.size
        if valid.size:
            seen = np.r_[self._extremes, valid.min(), valid.max()]
            self._extremes = np.array([seen.min(), seen.max()])
        if outliers.size:
            self._outlier = float(outliers[0])
            distinct, counts = np.unique(outliers, return_counts=True)
            rare = counts.argsort(kind="stable")[:-_MOST_CODES]
            junk = np.repeat(distinct[rare], counts[rare])
            powers = np.frexp(np.abs(junk - junk.clip(*self._ends)))[1] - 1
            found = (own.tolist() for own in np.unique(powers, return_counts=True))
            self._junk.update(dict(zip(*found, strict=True)))

    def _are_flags(self, values: NDArray) -> NDArray:
        rounding = abs(self._packing.get("scale_factor", 1)) / 2 * (self._type.kind in "iu")
        found = np.zeros(values.shape, bool)
        for flag in self._flags:
            found |= np.abs(values - flag) <= rounding
        return found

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
