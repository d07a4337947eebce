"""Which of a variable's values are missing, besides those that xarray has masked."""

import contextlib

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike, NDArray

from cubelake.errors import BadRequest

MASK, IGNORE = "mask", "ignore"  # what a writer may choose for values outside a range


class ValidRange:
    """Of a decoded variable. It counts in packed values, and is ignored unless it fits those.

    A range may be stale, so it masks only its flags, unless the `choice` is MASK. Without a choice,
    any other value outside it is refused.
    """

    def __init__(self, name: str, variable: xr.Variable, choice: str | None) -> None:
        self._packing, about, self._choice = variable.encoding, variable.attrs, choice
        self._name, self._type = name, np.dtype(self._packing.get("dtype", variable.dtype))
        ends = self._as_stored(about.get("valid_range", ()))
        if len(ends) != 2:
            low, high = (self._as_stored(about.get(own, ())) for own in ("valid_min", "valid_max"))
            ends = np.array([low.max(initial=-np.inf), high.min(initial=np.inf)])
        if ends[0] > ends[1]:  # That is no range.
            ends = np.array([-np.inf, np.inf])
        if self._type.kind in "iu":
            ends += (-0.5, 0.5)  # Unpacking rounds.
        self._ends = np.sort(self._unpacked(ends))
        flags = np.ravel(about.get("flag_values", ()))
        # Whole flags of a float show that xarray has unpacked it, and forgotten how.
        is_unpacked = choice == IGNORE and flags.dtype.kind != "f" and self._type.kind == "f"
        flags = self._unpacked(self._as_stored(() if is_unpacked else flags))
        are_outside = self._excludes(flags)
        self.masks_all_flags = bool(len(flags) and are_outside.all())
        masked = flags[are_outside & (self.masks_all_flags or choice != IGNORE)]
        self._codes = np.r_[masked, self._unpacked(self._miswritten_codes())]

    def mask(self, values: NDArray, absent: NDArray) -> NDArray:
        """`absent` are those that are missing in any case."""
        rounding = abs(self._packing.get("scale_factor", 1)) / 2 * (self._type.kind in "iu")
        for code in self._codes:
            absent = absent | (np.abs(values - code) <= rounding)
        if self._choice == IGNORE or np.isinf(self._ends).all():
            return absent
        outside = self._excludes(values) & ~absent
        if outside.any() and self._choice != MASK:
            raise BadRequest(
                f"values of {self._name} lie outside its `valid_range`, `valid_min` or"
                f" `valid_max`, such as {values[outside][0]:g}. Keep them by `--set"
                " valid_range=ignore`, or make them missing by `--set valid_range=mask`"
            )
        return np.asarray(absent | outside)

    def _miswritten_codes(self) -> NDArray:
        """xarray passes over a code that is text, or has more or fewer digits than the values."""
        codes: list[float] = []
        for stated in map(self._packing.get, ("missing_value", "_FillValue")):
            for given in np.ravel(() if stated is None else stated):
                with contextlib.suppress(ValueError), np.errstate(over="ignore"):
                    meant = float(str(given).rstrip("fF"))
                    codes += {meant, float(np.float32(meant))} - {given.item()}
        return np.array([code for code in codes if np.isfinite(code)])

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
