"""What ecCodes says a file holds. Nothing here uses the lake's own GRIB or geometry code."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import eccodes
import numpy as np

from cubelake.model.arrays import Floats

PROJECTED = ("lambert", "mercator", "polar_stereographic", "albers")


class Centres(NamedTuple):
    latitude: Floats
    longitude: Floats


class NoReferee(Exception):
    """ecCodes gives no answer for this field, or is known to give a wrong one."""


class MessageKeys:
    """One message's. What ecCodes lacks or cannot work out reads as None."""

    def __init__(self, message: bytes, handle: Any) -> None:
        self._message, self._handle = message, handle

    def has(self, key: str) -> bool:
        return bool(eccodes.codes_is_defined(self._handle, key))

    def text(self, key: str) -> str | None:
        with suppress(eccodes.CodesInternalError):
            return str(eccodes.codes_get_string(self._handle, key))
        return None

    def integer(self, key: str, default: Any = None) -> Any:
        with suppress(eccodes.CodesInternalError, IndexError):
            value = int(eccodes.codes_get_long_array(self._handle, key)[0])
            return default if value == eccodes.CODES_MISSING_LONG else value
        return default

    def seconds(self, step: str) -> int | None:
        """In whole hours if it is longer than the 32 bits in which ecCodes keeps some steps."""
        hours = self._step_in(step, "h")
        if hours is not None and abs(hours) * 3600 >= 2**31:
            return hours * 3600
        return self._step_in(step, "s")

    def _step_in(self, step: str, unit: str) -> int | None:
        # Setting the unit rewrites the end of the period, so it is done to a copy.
        with _opened(self._message) as copy, suppress(eccodes.CodesInternalError):
            eccodes.codes_set(copy, "stepUnits", unit)
            return int(eccodes.codes_get_long(copy, step))
        return None


@contextmanager
def keys_of(message: bytes) -> Iterator[MessageKeys]:
    with _opened(message) as handle:
        yield MessageKeys(message, handle)


def messages(path: Path) -> list[bytes]:
    """One message for each field."""
    found = []
    with path.open("rb") as file:
        eccodes.codes_grib_multi_support_on()
        try:
            while (handle := eccodes.codes_grib_new_from_file(file)) is not None:
                found.append(eccodes.codes_get_message(handle))
                eccodes.codes_release(handle)
        except eccodes.CodesInternalError as error:
            raise NoReferee(f"ecCodes cannot read the file ({error})") from None
        finally:
            eccodes.codes_grib_multi_support_reset_file(file)
            eccodes.codes_grib_multi_support_off()
    return found


def values(message: bytes) -> Floats:
    with _opened(message) as handle:
        eccodes.codes_set(handle, "missingValue", float("nan"))
        try:
            return eccodes.codes_get_double_array(handle, "values")
        except eccodes.CodesInternalError as error:
            raise NoReferee(f"ecCodes cannot decode the values ({error})") from None


def grid_type(message: bytes) -> str:
    with keys_of(message) as keys:
        return keys.text("gridType") or "an unknown grid"


def centres(message: bytes) -> Centres:
    """Each cell's coordinates, in the order of `values`."""
    with _opened(message) as handle:
        kind = eccodes.codes_get(handle, "gridType")

        def flag(key: str) -> int:
            defined = eccodes.codes_is_defined(handle, key)
            return eccodes.codes_get_long(handle, key) if defined else 0

        if kind == "rotated_gg":
            raise NoReferee("ecCodes leaves the coordinates of rotated_gg rotated")
        if kind == "polar_stereographic" and flag("edition") == 1 and flag("projectionCentreFlag"):
            raise NoReferee("ecCodes ignores the south pole flag of GRIB1")
        if kind.startswith(PROJECTED) and flag("scanningMode") & 0xE0 != 64:
            raise NoReferee("ecCodes ignores this scanning mode on a projection")
        try:
            pair = [eccodes.codes_get_array(handle, name) for name in ("latitudes", "longitudes")]
        except eccodes.CodesInternalError:
            raise NoReferee(f"ecCodes gives no coordinates for {kind}") from None
        if len(pair[0]) != eccodes.codes_get_size(handle, "values"):
            raise NoReferee(f"ecCodes gives no coordinates for the values of this {kind}")
        if flag("alternativeRowScanning"):  # which ecCodes' coordinates ignore
            width = flag("Nj" if flag("jPointsAreConsecutive") else "Ni")
            for rows in (column.reshape(-1, width) for column in pair):
                rows[1::2] = rows[1::2, ::-1].copy()
        return Centres(pair[0], np.mod(pair[1], 360))


@contextmanager
def _opened(message: bytes) -> Iterator[Any]:
    handle = eccodes.codes_new_from_message(message)
    try:
        yield handle
    finally:
        eccodes.codes_release(handle)
