"""What ecCodes says a file holds. Nothing here uses the lake's own GRIB or geometry code."""

from collections.abc import Iterator
from contextlib import contextmanager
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
    """ecCodes gives no coordinates for this grid, or is known to give wrong ones."""


def messages(path: Path) -> list[bytes]:
    """One message for each field."""
    found = []
    with path.open("rb") as file:
        eccodes.codes_grib_multi_support_on()
        try:
            while (handle := eccodes.codes_grib_new_from_file(file)) is not None:
                found.append(eccodes.codes_get_message(handle))
                eccodes.codes_release(handle)
        finally:
            eccodes.codes_grib_multi_support_reset_file(file)
            eccodes.codes_grib_multi_support_off()
    return found


def values(message: bytes) -> Floats:
    with _opened(message) as handle:
        eccodes.codes_set(handle, "missingValue", float("nan"))
        return eccodes.codes_get_double_array(handle, "values")


def text(message: bytes, key: str) -> str:
    with _opened(message) as handle:
        return eccodes.codes_get_string(handle, key)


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
