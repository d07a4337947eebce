"""Which of a variable's values are missing, besides those that xarray has masked."""

import contextlib

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike, NDArray

from cubelake.errors import BadRequest

MASK, IGNORE = "mask", "ignore"  # what a writer may choose for values outside a range
USUAL_FILLS = -999, -999.9, -9999, -9999.9, -99999, -1e20, 1e20, -1e30, 1e30, 1e36, 9.96921e36
LAST_CODES = 8  # of an integer type, which satellites' products keep for "cloud", "sea" and so on


class ValidRange:
    """Of a decoded variable. It counts in packed values, and is ignored unless it fits those.

    A range may be stale, so it masks only its flags and markers, unless the `choice` is MASK.
    Without a choice, any other value outside it is refused.
    """

    def __init__(self, name: str, variable: xr.Variable, choice: str | None) -> None:
        self._packing, about, self._choice = variable.encoding, variable.attrs, choice
        self._name, self._type = name, np.dtype(self._packing.get("dtype", variable.dtype))
        self._types = [self._type]  # The last is the one that is meant.
        if self._type.kind == "i" and str(self._packing.get("_Unsigned")).lower() == "true":
            self._types.append(np.dtype(f"u{self._type.itemsize}"))
        ends = self._as_stored(about.get("valid_range", ()))
        if len(ends) != 2:
            low, high = (self._as_stored(about.get(own, ())) for own in ("valid_min", "valid_max"))
            ends = np.array([low.max(initial=-np.inf), high.min(initial=np.inf)])
        if ends[0] > ends[1]:  # That is no range.
            ends = np.array([-np.inf, np.inf])
        if self._type.kind in "iu":
            ends += (-0.5, 0.5)  # Unpacking rounds.
        self._ends = np.sort(self._unpacked(ends))
        self._markers = self._markers_beyond(ends[1])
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
        if self._choice != MASK and len(measured := self._unmarked(values[outside], rounding)):
            raise BadRequest(
                f"values of {self._name} lie outside its `valid_range`, `valid_min` or"
                f" `valid_max`, such as {measured[0]:g}. Keep them by `--set"
                " valid_range=ignore`, or make them missing by `--set valid_range=mask`"
            )
        return np.asarray(absent | outside)

    def _markers_beyond(self, most: float) -> NDArray:
        """Returns stored numbers that a quantity would not reach without passing through others.

        Packing anew stretches values to a type's ends, so those must lie far from the range.
        """
        markers = [fill for fill in USUAL_FILLS if self._type.kind == "f" or fill % 1 == 0]
        if self._type.kind in "iu" and self._packing.get("scale_factor", 1) > 0:
            codes = np.iinfo(self._types[-1])
            if codes.max - most > (codes.max - codes.min) / 8:
                markers += range(codes.max + 1 - LAST_CODES, codes.max + 1)
        return self._unpacked(np.array(markers))

    def _unmarked(self, outside: NDArray, rounding: float) -> NDArray:
        for marker in self._markers if len(outside) else ():
            outside = outside[np.abs(outside - marker) > (rounding or abs(marker) * 1e-6)]
        return outside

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
        given, types = np.ravel(attribute), self._types
        fits = given.dtype.kind in "iuf" and any((given.astype(t) == given).all() for t in types)
        return given.astype(types[-1]).astype(np.float64) if fits else np.empty(0)

    def _unpacked(self, stored: NDArray) -> NDArray:
        scale, offset = self._packing.get("scale_factor", 1), self._packing.get("add_offset", 0)
        return np.asarray(stored * scale + offset)
