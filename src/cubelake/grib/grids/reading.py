"""A field's grid, under a short name that only grids with the same cells share."""

from hashlib import sha256
from typing import Any

import msgspec
import numpy as np

from cubelake.errors import BadGrib
from cubelake.geometry.grids.cache import described
from cubelake.geometry.grids.parallels import is_cut_exactly, parallels_grid, spans_its_sub_area
from cubelake.geometry.grids.rotated import RotatedGrid
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.sphere import haversine, separation
from cubelake.grib.codes import Handle, library
from cubelake.grib.messages.sections import Sections, cells_told_by_data
from cubelake.model.arrays import Buffer
from cubelake.model.field import GridSpec

_PADDING = 16  # values that the spare bits of a data section may seem to hold
MOST_COMPARED = 2**23  # cells, at about 100 bytes and 0.2 µs each
_SAME_PLACE = haversine(np.array(1e-4))  # in degrees; ecCodes rounds rotated coordinates
_MOST_REMEMBERED = 256

_verdicts: dict[tuple[int, bytes], str] = {}  # since every new variable brings its grid here


def short_hash(content: Buffer) -> str:
    return sha256(content).hexdigest()[:8]


def read_grid(handle: Handle, field: Sections) -> GridSpec:
    from cubelake.geometry.header import grid_parameters  # it loads ecCodes

    kind = handle.text("gridType") or "unknown"
    if handle.has("J") or "bifourier" in kind or kind.endswith("_bf"):  # J is the truncation
        kind = "sh" if kind == "unknown" else kind  # GRIB1 tells it by the data that we left out
        return GridSpec(f"sh{handle.integer('J') or ''}-{short_hash(_encoding(field))}", kind, 0)
    size = handle.integer("numberOfDataPoints")
    told = 0 if field.grid else cells_told_by_data(field)
    if told and not (size and 0 <= told - size < _PADDING):
        # A centre's numbered grid that ecCodes lacks, or whose pole is one point and not a row.
        digest = short_hash(bytes(_encoding(field)) + b"%d" % told)
        return GridSpec(f"predefined{field.product[6]}-{digest}", "predefined", told)
    if not size or size < 0:
        raise BadGrib(f"the {kind} grid has no cells, or the message does not describe it")
    parameters = grid_parameters(kind, handle.raw)
    if parameters and cells_told_by_data(field):
        _check_enough_data(handle, parameters, size)
    if cause := dispute(handle, GridSpec("", kind, size, parameters), _encoding(field)):
        parameters["disputed"] = cause
    name = _whole_globe(kind, size, parameters)
    if name is None:
        content = msgspec.msgpack.encode([kind, size, parameters], order="sorted")
        name = (
            f"{_family(kind, parameters)}-{short_hash(content if parameters else _encoding(field))}"
        )
    return GridSpec(name, kind, size, parameters)


def _check_enough_data(handle: Handle, parameters: dict[str, Any], size: int) -> None:
    """ecCodes takes data that are cut short for a smaller grid."""
    expected = handle.integer("numberOfDataPointsExpected") or 0
    if size < expected:
        try:
            parallels_grid(parameters, size)
        except ValueError:
            raise BadGrib(f"the field has {size} values for its {expected} cells") from None


def _encoding(field: Sections) -> Buffer:
    if field.edition == 2:
        return field.grid
    if not field.grid:
        return field.product[4:7:2].tobytes()  # the centre, and its number for the grid
    coordinates_start = field.grid[4] - 1 if field.grid[3] else None
    return field.grid[5:coordinates_start]


def _whole_globe(kind: str, size: int, grid: dict[str, Any]) -> str | None:
    """The usual name, where it leaves nothing about the grid unsaid."""
    if kind == "healpix" and grid:
        if size != 12 * grid["nside"] ** 2:
            raise BadGrib(f"a HEALPix grid of nside {grid['nside']} cannot have {size} cells")
        return f"h{grid['nside']}-{grid['order']}"
    n = grid.get("n", 0)
    if not n or grid["nj"] != 2 * n or grid["scan"] or grid["west"] or "contrary" in grid:
        return None
    if kind == "reduced_gg" and grid.get("octahedral") and grid["width"] == 360:
        return f"o{n}" if size == 4 * n * (n + 9) else None
    if kind == "regular_gg" and size == 8 * n * n and grid["width"] == 360 - 360 / (4 * n):
        return f"f{n}"
    return None


def _family(kind: str, grid: dict[str, Any]) -> str:
    rotated = "rotated-" if "rotated" in kind else ""
    if kind.endswith("_gg") and grid:
        return rotated + ("f" if "ni" in grid else "n" if "pl" in grid else "o") + str(grid["n"])
    if kind in ("regular_ll", "rotated_ll") and grid.get("ni", 0) > 1:
        spacing = f"{grid['width'] / (grid['ni'] - 1):.4f}".rstrip("0").rstrip(".")
        return f"{rotated}ll-{spacing.replace('.', 'p')}"
    return kind.removesuffix("_grid").replace("_", "-").lower()


def dispute(handle: Handle, grid: GridSpec, encoding: Buffer) -> str:
    """ecCodes' second opinion on the cells of a reduced Gaussian grid that is not the usual globe.

    Its header gives whole circles and two longitudes, and producers differ on the cells between
    them. Every other kind of grid follows from its header in one way.

    A key of DISPUTES, or empty if the cells' places are not in doubt.
    """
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
