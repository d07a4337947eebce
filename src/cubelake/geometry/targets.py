"""The grids that values can be interpolated to, by their names in MARS."""

import math
import re
from typing import Any, Literal

import msgspec

from cubelake.errors import BadRequest
from cubelake.geometry.areas import Box
from cubelake.geometry.features import Feature, Points
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.selection import area_of, grids, is_line
from cubelake.model.field import GridSpec

Method = Literal["nearest", "linear", "conservative"]
FINEST_STEP, MOST_ROWS = 0.001, 8192
_GAUSSIAN = re.compile(r"([fon])([0-9]{1,5})")
_HEALPIX = re.compile(r"h([0-9]{1,5})(?:[-_]?(n|nested|r|ring))?")
_METHODS: dict[str, Method] = {
    **dict.fromkeys(["linear", "bilinear", "structuredbilinear"], "linear"),
    **dict.fromkeys(["nearest", "nearestneighbour", "nearestneighbor", "nn"], "nearest"),
    **dict.fromkeys(["conservative", "gridboxaverage"], "conservative"),
}


class Interpolation(msgspec.Struct, frozen=True, array_like=True):
    method: Method
    grid: str | None = None  # without one, to the feature's points


def read_method(text: str) -> Method:
    if method := _METHODS.get(re.sub(r"[-_ ]", "", text.lower())):
        return method
    raise BadRequest(f"interpolation={text[:40]}: choose nearest, linear or conservative")


def read_grid(items: list[str]) -> str:
    """Its name as `target_grid` takes it."""
    text = re.sub(r"^h([nr])([0-9]+)$", r"h\2\1", "/".join(items).lower())  # ECMWF writes HN128.
    named = _GAUSSIAN.fullmatch(text) or _HEALPIX.fullmatch(text)
    if named and 1 <= (rows := int(re.sub(r"\D", "", text))) <= MOST_ROWS:
        if text.endswith(("n", "nested")) and rows & (rows - 1):
            raise BadRequest(f"grid={text}: nested order needs a power of 2")
        return text
    try:
        steps = [float(item) for item in items]
    except ValueError:
        steps = []
    if len(steps) in (1, 2) and all(FINEST_STEP <= step <= 180 for step in steps):
        return f"{steps[0]:.12g}/{steps[-1]:.12g}"
    raise BadRequest(
        f"grid={text[:40]}: give degrees west-east/south-north from {FINEST_STEP} up, as in"
        f" 0.25/0.25, or a grid such as O320, F128, N80, H64 or HN64, up to {MOST_ROWS}"
    )


def target_grid(name: str, feature: Feature | None) -> GridSpec:
    """A regular grid has a point at a box's south-western corner, or else at 0, 0."""
    if match := _HEALPIX.fullmatch(name):
        nside, order = int(match[1]), "nested" if (match[2] or "r")[0] == "n" else "ring"
        return GridSpec(f"to-{name}", "healpix", 12 * nside**2, {"nside": nside, "order": order})
    if match := _GAUSSIAN.fullmatch(name):
        return _gaussian(match[1], int(match[2]))
    across, along = map(float, name.split("/"))
    is_box = feature is not None and feature.kind == "boundingbox"
    south, north, west, east = _bounds(feature)
    # Its outer boxes are stretched to a pole only if the area reaches it.
    poles = {"to_south_pole": south <= -90, "to_north_pole": north >= 90}
    if not is_box:
        south, west = math.ceil(south / along - 1e-9) * along, math.floor(west / across) * across
    columns = min(_steps(east - west, across) + 1, math.ceil(360 / across - 1e-6))
    rows = _steps(max(north - south, 0), along) + 1
    if columns == 1 or rows == 1:  # Else the grid would not tell its step.
        columns, rows = max(columns, 2), max(rows, 2)
        south -= along * (south + (rows - 1) * along > 90 + 1e-9)
    edges = {"south": south, "north": south + (rows - 1) * along}
    edges |= {"west": west % 360, "width": (columns - 1) * across}
    parameters: dict[str, Any] = {key: round(own, 9) for key, own in edges.items()}
    parameters |= {"ni": columns, "nj": rows, "scan": 0} | poles
    return GridSpec(f"to-{name}-{south:g}-{west:g}", "regular_ll", rows * columns, parameters)


def count_about(target: GridSpec, feature: Feature) -> int:
    """The points that an area takes, without listing them."""
    grid = grids.get(target)
    assert isinstance(grid, RowGrid) and not isinstance(feature, Points)
    return 0 if is_line(feature) else grid.count_inside(area_of(feature))


def _steps(length: float, step: float) -> int:
    return math.floor(length / step + 1e-6)


def _bounds(feature: Feature | None) -> Box:
    if feature is None or isinstance(feature, Points) or is_line(feature):
        return Box(-90, 90, 0, 360)
    south, north, west, east = map(float, area_of(feature).bounds())
    return Box(max(south, -90), min(north, 90), west, east)


def _gaussian(kind: str, n: int) -> GridSpec:
    name = f"to-{kind}{n}"
    rows: dict[str, Any] = {"n": n, "nj": 2 * n, "top_row": 0, "west": 0.0, "scan": 0}
    if kind == "f":
        return GridSpec(name, "regular_gg", 8 * n * n, rows | {"ni": 4 * n, "width": 360 - 90 / n})
    rows["width"] = 360.0
    if kind == "o":
        return GridSpec(name, "reduced_gg", 4 * n * (n + 9), rows | {"octahedral": True})
    lengths = _classic_rows(n)
    return GridSpec(name, "reduced_gg", sum(lengths), rows | {"pl": lengths})


def _classic_rows(n: int) -> list[int]:
    """They follow no formula, and ecCodes has a sample of each such grid."""
    import eccodes

    try:
        handle = eccodes.codes_grib_new_from_samples(f"reduced_gg_pl_{n}_grib2")
    except eccodes.CodesInternalError:
        raise BadRequest(f"grid=N{n}: there is no such grid; O{n} and F{n} exist") from None
    try:
        return eccodes.codes_get_long_array(handle, "pl").tolist()
    finally:
        eccodes.codes_release(handle)
