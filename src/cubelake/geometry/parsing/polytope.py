"""A request's `feature`, in Polytope's vocabulary or as GeoJSON."""

import datetime
import difflib
from collections.abc import Callable, Mapping
from typing import Any

import msgspec
import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.features import (
    LON,
    OFF_MAP,
    ON_MAP,
    Circles,
    Feature,
    Points,
    Polygons,
    Trajectory,
)
from cubelake.geometry.limits import MAX_POINTS, check_limit
from cubelake.geometry.parsing.coordinates import (
    LAT_LON,
    canonical_axes,
    depth,
    is_list,
    read_number,
    read_polygons,
    read_rows,
    shown,
)
from cubelake.geometry.parsing.geojson import as_mapping, is_geojson, read_geojson
from cubelake.geometry.parsing.seam import across_seam, either_way
from cubelake.geometry.sphere import KILOMETRES_PER_DEGREE
from cubelake.model.arrays import Floats

Raw = Mapping[str, Any]
Parsed = tuple[Feature, dict[str, str]]
TIME_AXES = ("step", "date", "month", "year", "hdate", "time")
_MAX_LEVEL_OR_STEP = 10_000_000
_SPELLINGS = {
    "lat": "latitude",
    "lon": "longitude",
    "long": "longitude",
    "level": "levelist",
    "levellist": "levelist",
}


def parse_feature(raw: Any) -> Parsed:
    """The feature, and the MARS keys that it implies, such as those of its `range`."""
    raw = as_mapping(raw)
    if not isinstance(raw, Mapping):
        raise BadRequest(f"`feature` must be a mapping with a `type`, not {shown(raw)}")
    raw = {str(name).lower(): value for name, value in raw.items() if value is not None}
    if is_geojson(raw):
        return read_geojson(raw), {}
    kind = str(raw.get("type", "")).lower().replace("_", "").replace(" ", "")
    kind = {"bbox": "boundingbox", "path": "trajectory"}.get(kind, kind)
    if kind == "shapefile":
        raise BadRequest(
            "a server opens no files: a shapefile is read by the client and sent as GeoJSON"
        )
    if kind not in _TYPES:
        raise BadRequest(f"unknown feature type {shown(raw.get('type'))}{_choices(kind, _TYPES)}")
    reader, fields = _TYPES[kind]
    for name in raw:
        if name not in fields and name not in ("type", "axes"):
            choices = _choices(name, (*fields, "axes"))
            raise BadRequest(f"a {kind} feature has no field {shown(name)}{choices}")
    return reader(kind, raw)


def _choices(word: str, known: Any) -> str:
    close = difflib.get_close_matches(word[:40], list(known), n=1)
    return f"; did you mean {close[0]!r}?" if close else f"; choose from {', '.join(known)}"


def _field(kind: str, raw: Raw, *spellings: str) -> Any:
    given = [name for name in spellings if name in raw]
    if not given:
        raise BadRequest(f"a {kind} feature needs `{spellings[0]}`")
    if len(given) > 1:
        raise BadRequest(f"a {kind} feature takes `{given[0]}` or `{given[1]}`, not both")
    return as_mapping(raw[given[0]])


def _from_geojson(kind: str, given: Any, wanted: type, noun: str) -> Any:
    feature = read_geojson(given)
    if not isinstance(feature, wanted):
        raise BadRequest(f"the GeoJSON of a {kind} feature must hold {noun}")
    return feature


def _table(given: Any, axes: tuple[str, ...], what: str) -> Floats:
    if is_list(given):
        check_limit(len(given), MAX_POINTS, "points")
    lone = depth(given) == 1 and len(given) == len(axes)
    return read_rows([given] if lone else given, axes, f"`{what}`")


def _path_axes(raw: Raw, rows: Any, further: tuple[str, ...]) -> tuple[str, ...]:
    """The axes of points that may also have a level and a step."""
    if "axes" in raw:
        return read_axes(raw["axes"], further)
    width = len(rows[0]) if depth(rows) > 1 else 2
    return (*LAT_LON, *further[: max(width - 2, 0)])


def _spanned_keys(
    table: Floats, axes: tuple[str, ...], margins: tuple[float, ...] = (0, 0, 0, 0)
) -> dict[str, str]:
    """The levels and steps that the points reach."""
    further = zip(canonical_axes(axes)[OFF_MAP], table.T[OFF_MAP], margins[OFF_MAP], strict=False)
    return {
        axis: span_text(axis, column.min(), column.max(), margin)
        for axis, column, margin in further
    }


def _points(kind: str, raw: Raw) -> Parsed:
    allowed = ("levelist",) if kind == "verticalprofile" else TIME_AXES
    axes = read_axes(raw.get("axes"), allowed)
    given = _field(kind, raw, "points", "geojson")
    if isinstance(given, Mapping):
        found = _from_geojson(kind, given, Points, "points")
        packed, names, ids = found.packed, found.names, found.ids
    else:
        spatial = tuple(axis for axis in axes if axis in LAT_LON)
        packed, names, ids = _table(given, spatial, "points").tobytes(), None, None
    if "names" in raw or "labels" in raw:
        names = _names(_field(kind, raw, "names", "labels"), len(packed) // 16, "names")
    if "ids" in raw:
        ids = _names(raw["ids"], len(packed) // 16, "ids")
    if "time_axis" in raw:
        axes = read_axes(raw["time_axis"], allowed, "time_axis")
    implied = {}
    if "range" in raw:
        along = allowed if kind == "verticalprofile" else canonical_axes(axes)[2:]
        if len(along) != 1:
            raise BadRequest(f"`range` needs one `time_axis`: {', '.join(TIME_AXES)}")
        implied[along[0]] = read_range(raw["range"])
    return Points(kind, packed, names, ids, *_nearest(raw.get("nearest"), len(packed))), implied


def _nearest(given: Any, size: int) -> tuple[bool, dict[str, bytes] | None]:
    """A client that has found the valid cells gives their centres on each grid."""
    if isinstance(given, Mapping):
        moved = {
            str(grid): _table(own, LAT_LON, "nearest").tobytes() for grid, own in given.items()
        }
        if all(len(own) == size for own in moved.values()):
            return True, moved
    elif given is None or str(given).lower() in ("any", "valid"):
        return str(given).lower() == "valid", None
    raise BadRequest(f"`nearest` must be any or valid, not {shown(given)}")


def _names(given: Any, points: int, what: str) -> list[str]:
    if not is_list(given) or len(given) != points:
        raise BadRequest(f"`{what}` must list one {what[:-1]} for each of the {points:,} points")
    return [str(name) for name in given]


def _corners(kind: str, raw: Raw, name: str, further: tuple[str, ...]) -> tuple[Floats, dict]:
    given = _field(kind, raw, name)
    axes = _path_axes(raw, given, further)
    table = _table(given, axes, name)
    if len(table) != 2:
        raise BadRequest(f"`{name}` of a {kind} must be 2 opposite corners, not {len(table)}")
    first, second = table[:, LON]
    seam = 180 if second < 0 else 0
    if -seam < second < first - 180 and first < 360 - seam:
        raise either_way(first, second, f"`{name}`", "give the western corner first")
    table.sort(axis=0)
    return table[:, ON_MAP], _spanned_keys(table, axes)


def _box_ring(corners: Floats) -> list[list[float]]:
    (south, west), (north, east) = corners.tolist()
    return [[south, west], [south, east], [north, east], [north, west]]


def _boundingbox(kind: str, raw: Raw) -> Parsed:
    corners, implied = _corners(kind, raw, "points", ("levelist",))
    return read_polygons(kind, [[_box_ring(corners)]], LAT_LON, "`points`"), implied


def _frame(kind: str, raw: Raw) -> Parsed:
    outer, _ = _corners(kind, raw, "outer_box", ())
    inner, _ = _corners(kind, raw, "inner_box", ())
    inner[:, LON] += 360 * round((outer[:, LON].mean() - inner[:, LON].mean()) / 360)
    if (inner[0] < outer[0] - 1e-9).any() or (inner[1] > outer[1] + 1e-9).any():
        raise BadRequest("a frame's `inner_box` must lie inside its `outer_box`")
    return read_polygons(kind, [[_box_ring(outer), _box_ring(inner)]], LAT_LON, "a frame"), {}


def _polygon(kind: str, raw: Raw) -> Parsed:
    given = _field(kind, raw, "shape", "geojson")
    if isinstance(given, Mapping):
        return _from_geojson(kind, given, Polygons, "polygons"), {}
    if depth(given) not in (2, 3):
        raise BadRequest(
            "`shape` must be a ring of [latitude, longitude], a list of rings or GeoJSON, "
            f"not {shown(given)}"
        )
    rings = [given] if depth(given) == 2 else given
    axes = read_axes(raw.get("axes"), ())
    return read_polygons(kind, [[ring] for ring in rings], axes, "`shape`"), {}


def _circle(kind: str, raw: Raw) -> Parsed:
    given = _field(kind, raw, "center", "centre")
    axes = _path_axes(raw, given, ("levelist",))
    table = _table(given, axes, "center")
    radius = read_number(_field(kind, raw, "radius", "radius_km"), "a circle's radius")
    if radius < 0:
        raise BadRequest(f"a circle's radius cannot be negative, as {radius:g} is")
    if "radius_km" in raw:
        radius /= KILOMETRES_PER_DEGREE
    return Circles(kind, table[:, ON_MAP].tobytes(), min(radius, 180.0)), _spanned_keys(table, axes)


def _trajectory(kind: str, raw: Raw) -> Parsed:
    given = _field(kind, raw, "points", "geojson")
    if isinstance(given, Mapping):
        axes = tuple(LAT_LON)
        path = _from_geojson(kind, given, Trajectory, "lines")
    else:
        axes = _path_axes(raw, given, ("levelist", "step"))
        table = _table(given, axes, "points")
        if len(table) < 2:
            raise BadRequest("a trajectory needs at least 2 points")
        across_seam(table, np.array([len(table)]), False, "a leg of `points`")
        path = Trajectory(kind, table.tobytes(), canonical_axes(axes), None)
    inflate = str(raw.get("inflate", "round")).lower()
    if inflate not in ("round", "box"):
        raise BadRequest(f"`inflate` must be round or box, not {shown(inflate)}")
    if len(axes) == 2 and "inflation" not in raw and "radius" not in raw:
        return path, {}
    inflation = _inflation(_field(kind, raw, "inflation", "radius"), axes)
    implied = _spanned_keys(path.coordinates, axes, inflation)
    return msgspec.structs.replace(path, inflation=inflation, inflate=inflate), implied


def _inflation(given: Any, axes: tuple[str, ...]) -> tuple[float, ...]:
    values = given if is_list(given) else [given] * len(axes)
    if len(values) != len(axes):
        raise BadRequest(f"`inflation` must be one number, or one for each of {', '.join(axes)}")
    widths = dict(zip(axes, (read_number(value, "`inflation`") for value in values), strict=True))
    if min(widths.values()) < 0:
        raise BadRequest("`inflation` cannot be negative")
    if max(widths[axis] for axis in LAT_LON) > 360:
        raise BadRequest("`inflation` is in degrees on the map, and cannot pass 360")
    return tuple(widths[axis] for axis in canonical_axes(axes))


_POINT_FIELDS = ("points", "geojson", "names", "labels", "ids", "nearest")
_TYPES: dict[str, tuple[Callable[[str, Raw], Parsed], tuple[str, ...]]] = {
    "timeseries": (_points, (*_POINT_FIELDS, "time_axis", "range")),
    "position": (_points, _POINT_FIELDS),
    "verticalprofile": (_points, (*_POINT_FIELDS, "range")),
    "boundingbox": (_boundingbox, ("points",)),
    "frame": (_frame, ("outer_box", "inner_box")),
    "polygon": (_polygon, ("shape", "geojson")),
    "circle": (_circle, ("center", "centre", "radius", "radius_km")),
    "trajectory": (_trajectory, ("points", "geojson", "inflation", "radius", "inflate")),
}


def read_axes(given: Any, allowed: tuple[str, ...], what: str = "axes") -> tuple[str, ...]:
    """The axes named, in order. Latitude and longitude come first unless they are named."""
    words = [] if given is None else given if is_list(given) else [given]
    names = [_SPELLINGS.get(str(word).lower(), str(word).lower()) for word in words]
    for name in names:
        if name not in LAT_LON + allowed:
            choices = ", ".join(LAT_LON + allowed)
            raise BadRequest(f"`{what}` cannot hold {shown(name)} here; choose from {choices}")
    if len(set(names)) < len(names):
        raise BadRequest(f"`{what}` names an axis twice")
    spatial = sum(name in LAT_LON for name in names)
    if spatial == 1:
        raise BadRequest(f"`{what}` must name both latitude and longitude, or neither")
    return tuple(names) if spatial else (*LAT_LON, *names)


def read_range(given: Any) -> str:
    """A `range` as a MARS value."""
    if not isinstance(given, Mapping) or not {"start", "end"} <= given.keys():
        raise BadRequest(f"`range` needs `start` and `end`, not {shown(given)}")
    if unknown := given.keys() - {"start", "end", "interval"}:
        raise BadRequest(f"`range` takes start, end and interval, not {shown(unknown.pop())}")
    text = f"{_bound(given['start'])}/to/{_bound(given['end'])}"
    return text if given.get("interval") is None else f"{text}/by/{_bound(given['interval'])}"


def span_text(axis: str, low: float, high: float, margin: float) -> str:
    """The MARS value for levels or steps from `low` to `high`, widened by `margin`."""
    if low < 0 or high + margin > _MAX_LEVEL_OR_STEP:
        raise BadRequest(f"a feature's {axis} must be within 0 to {_MAX_LEVEL_OR_STEP:,}")
    first, last = map(_step if axis == "step" else _bound, (max(low - margin, 0), high + margin))
    return first if first == last else f"{first}/to/{last}"


def _step(hours: float) -> str:
    minutes = round(hours * 60)
    return f"{minutes}m" if minutes % 60 else str(minutes // 60)


def _bound(value: Any) -> str:
    if isinstance(value, str):
        return value
    if isinstance(value, datetime.date):
        return value.isoformat()
    return np.format_float_positional(read_number(value, "a range's bound"), 9, trim="-")
