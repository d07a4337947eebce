"""ecCodes' second opinion on the cells of a reduced Gaussian grid that is not the usual globe.

Its header gives whole circles and two longitudes, and producers differ on the cells between them.
Every other kind of grid follows from its header in one way.
"""

import numpy as np

from cubelake.geometry.grids.cache import described
from cubelake.geometry.grids.parallels import is_cut_exactly, spans_its_sub_area
from cubelake.geometry.grids.rotated import RotatedGrid
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.sphere import haversine, separation
from cubelake.grib.codes import Handle, library
from cubelake.model.arrays import Buffer
from cubelake.model.field import GridSpec

MOST_COMPARED = 2**23  # cells, at about 100 bytes and 0.2 µs each
_SAME_PLACE = haversine(np.array(1e-4))  # in degrees; ecCodes rounds rotated coordinates
_MOST_REMEMBERED = 256

_verdicts: dict[tuple[int, bytes], str] = {}  # since every new variable brings its grid here


def dispute(handle: Handle, grid: GridSpec, encoding: Buffer) -> str:
    """A key of DISPUTES, or empty if the cells' places are not in doubt."""
    if not _is_open_to_doubt(grid):
        return ""
    key = grid.size, bytes(encoding)
    if key not in _verdicts:
        if len(_verdicts) >= _MOST_REMEMBERED:
            _verdicts.clear()
        _verdicts[key] = _compare(handle, grid)
    return _verdicts[key]


def _is_open_to_doubt(grid: GridSpec) -> bool:
    given = grid.parameters
    if "n" not in given or "ni" in given:
        return False
    if (given["nj"], given["west"], given["width"]) == (2 * given["n"], 0, 360):
        return False
    # ecCodes reads neither another scanning mode nor rows that count only their own cells.
    return not given["scan"] and not spans_its_sub_area(given, grid.size)


def _compare(handle: Handle, grid: GridSpec) -> str:
    if grid.size > MOST_COMPARED:
        return "" if is_cut_exactly(grid.parameters, grid.size) else "size"
    try:
        placed = described(grid)
    except ValueError:
        return ""  # Extraction is refused with this cause.
    assert isinstance(placed, RowGrid | RotatedGrid)
    ours, codes = placed.everything(), library()
    try:
        theirs = [codes.codes_get_double_array(handle.raw, k) for k in ("latitudes", "longitudes")]
    except codes.CodesInternalError:
        return "places"
    if len(theirs[0]) != grid.size:
        return "places"
    apart = separation(ours.latitude, ours.longitude, *(own[ours.index] for own in theirs))
    return "" if (apart < _SAME_PLACE).all() else "places"
