"""GeoJSON, and anything with `__geo_interface__`, as a feature."""

from collections.abc import Iterator, Mapping
from itertools import accumulate, chain
from typing import Any

from cubelake.errors import BadRequest
from cubelake.geometry.features import Feature, Points, Trajectory
from cubelake.geometry.limits import MAX_POINTS, check_limit
from cubelake.geometry.parsing.coordinates import (
    LAT_LON,
    LON_LAT,
    is_list,
    read_polygons,
    read_rows,
    shown,
)

_SHAPES = ("point", "linestring", "polygon")
_MEMBERS = {"featurecollection": "features", "geometrycollection": "geometries"}
_MAX_NESTING = 8


def as_mapping(value: Any) -> Any:
    return getattr(value, "__geo_interface__", value)


def is_geojson(raw: Mapping[str, Any]) -> bool:
    kind = str(raw.get("type")).lower()
    if kind == "polygon":  # Polytope has the same word
        return "coordinates" in raw
    return kind.removeprefix("multi") in _SHAPES or kind in _MEMBERS or kind == "feature"


def read_geojson(raw: Any) -> Feature:
    """Points give `Points`, polygons `Polygons` and lines a `Trajectory` without inflation."""
    found = list(_shapes(raw, None, 0))
    kinds = sorted({kind for kind, _, _ in found})
    if not kinds:
        raise BadRequest("the GeoJSON holds no geometry")
    if len(kinds) > 1:
        raise BadRequest(f"the GeoJSON mixes {' and '.join(kinds)} geometries; send one kind")
    shapes = [shape for _, shape, _ in found]
    if kinds == ["polygon"]:
        parts = [[_flattened(ring) for ring in rings] for rings in shapes]
        return read_polygons("polygon", parts, LON_LAT, "the GeoJSON")
    positions = shapes if kinds == ["point"] else list(chain.from_iterable(shapes))
    check_limit(len(positions), MAX_POINTS, "points")
    packed = read_rows(_flattened(positions), LON_LAT, "the GeoJSON").tobytes()
    if kinds == ["point"]:
        names = [str(name) for _, _, name in found if name is not None]
        return Points("position", packed, names if len(names) == len(found) else None)
    if min(map(len, shapes)) < 2:
        raise BadRequest("a GeoJSON line needs at least 2 points")
    breaks = tuple(accumulate(map(len, shapes[:-1])))
    return Trajectory("trajectory", packed, LAT_LON, None, breaks=breaks)


def _flattened(positions: Any) -> Any:
    """Drops the heights that GeoJSON allows."""
    if not is_list(positions) or not set(map(type, positions)) <= {list, tuple}:
        return positions
    if max(map(len, positions), default=0) <= 2:
        return positions
    return [position[:2] for position in positions]


def _shapes(raw: Any, name: Any, nesting: int) -> Iterator[tuple[str, Any, Any]]:
    """Each single shape's kind, coordinates and name."""
    raw = as_mapping(raw)
    if not isinstance(raw, Mapping):
        raise BadRequest(f"expected a GeoJSON object, not {shown(raw)}")
    if nesting > _MAX_NESTING:
        raise BadRequest(f"the GeoJSON nests collections more than {_MAX_NESTING} deep")
    kind = str(raw.get("type")).lower()
    if kind == "feature":
        properties = raw.get("properties")
        if isinstance(properties, Mapping):
            name = next((v for k, v in properties.items() if str(k).lower() == "name"), None)
        if raw.get("geometry") is not None:
            yield from _shapes(raw["geometry"], name, nesting + 1)
    elif kind in _MEMBERS:
        for member in _listed(raw, _MEMBERS[kind]):
            yield from _shapes(member, name, nesting + 1)
    elif (single := kind.removeprefix("multi").replace("linearring", "linestring")) in _SHAPES:
        coordinates = _listed(raw, "coordinates")
        for shape in coordinates if kind.startswith("multi") else [coordinates]:
            if not is_list(shape):
                raise BadRequest(f"a GeoJSON {raw['type']} cannot hold {shown(shape)}")
            if len(shape):
                yield single, shape, name
    else:
        raise BadRequest(f"unknown GeoJSON type {shown(raw.get('type'))}")


def _listed(raw: Mapping[str, Any], member: str) -> Any:
    if not is_list(raw.get(member)):
        raise BadRequest(f"a GeoJSON {raw['type']} needs a list of `{member}`")
    return raw[member]
