"""GeoJSON, and anything with `__geo_interface__`, as a feature."""

from collections.abc import Iterator, Mapping
from itertools import accumulate, chain
from typing import Any

import msgspec
import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.features import Feature, Points, Polygons, Trajectory
from cubelake.geometry.limits import MAX_POINTS, check_limit
from cubelake.geometry.parsing.coordinates import (
    LAT_LON,
    LON_LAT,
    is_list,
    read_polygons,
    read_rows,
    shown,
)
from cubelake.geometry.parsing.names import Labels, point_labels
from cubelake.geometry.parsing.reference import MAX_NESTING, by_code, stated_system, to_wgs84
from cubelake.geometry.parsing.seam import across_seam

_SHAPES = ("point", "linestring", "polygon")
_MAX_PROPERTIES = 1000  # that are searched for the name
_MEMBERS = {"featurecollection": "features", "geometrycollection": "geometries"}


def as_mapping(value: Any) -> Any:
    return getattr(value, "__geo_interface__", value)


def is_geojson(raw: Mapping[str, Any]) -> bool:
    kind = str(raw.get("type")).lower()
    if kind == "polygon":  # Polytope has the same word
        return "coordinates" in raw
    return kind.removeprefix("multi") in _SHAPES or kind in _MEMBERS or kind == "feature"


def read_geojson(raw: Any) -> Feature:
    """Points give `Points`, polygons `Polygons` and lines a `Trajectory` without inflation."""
    found = list(_shapes(raw, {}, 0))
    kinds = sorted({kind for kind, _, _ in found})
    if not kinds:
        raise BadRequest("the GeoJSON holds no geometry")
    if len(kinds) > 1:
        raise BadRequest(f"the GeoJSON mixes {' and '.join(kinds)} geometries; send one kind")
    shapes = [shape for _, shape, _ in found]
    if kinds == ["polygon"]:
        return _polygons(shapes)
    positions = shapes if kinds == ["point"] else list(chain.from_iterable(shapes))
    check_limit(len(positions), MAX_POINTS, "points")
    table = read_rows(positions, LON_LAT, "the GeoJSON", heights=True)
    if kinds == ["point"]:
        return Points("position", table.tobytes(), *_labels([own for _, _, own in found]))
    if min(map(len, shapes)) < 2:
        raise BadRequest("a GeoJSON line needs at least 2 points")
    breaks = tuple(accumulate(map(len, shapes[:-1])))
    across_seam(table, np.array(list(map(len, shapes))), False, "a leg of the GeoJSON")
    return Trajectory("trajectory", table.tobytes(), LAT_LON, None, breaks=breaks)


def read_regions(raw: Any, by: str) -> Polygons:
    """Polygons with the same value of the property `by` are one region."""
    found = list(_shapes(raw, {}, 0))
    if {kind for kind, _, _ in found} != {"polygon"}:
        raise BadRequest("reduce: `by` needs a file or GeoJSON of polygons, and nothing else")
    titles = list(dict.fromkeys(chain.from_iterable(own for _, _, own in found)))
    title = property_named(by, titles[:_MAX_PROPERTIES])
    names = [property_text(own.get(title)) for _, _, own in found]
    if None in names:
        raise BadRequest(f"reduce: polygon {names.index(None) + 1} has no {shown(title)}")
    numbers = {str(name): at for at, name in enumerate(dict.fromkeys(names))}
    check_limit(len(numbers), MAX_POINTS, "regions")
    owners = np.array([numbers[str(name)] for name in names], np.int32).tobytes()
    polygons = _polygons([shape for _, shape, _ in found])
    return msgspec.structs.replace(polygons, regions=list(numbers), part_regions=owners)


def property_named(wanted: str, titles: list[Any]) -> Any:
    """As it is spelled, or else in any case."""
    for title in [wanted] * (wanted in titles) + titles:
        if str(title).lower() == wanted.lower():
            return title
    known = ", ".join(shown(title) for title in titles[:40]) or "none"
    raise BadRequest(f"reduce: the polygons have no property {shown(wanted)}; they have {known}")


def property_text(value: Any) -> str | None:
    """Tables often hold whole numbers as floats, and nothing as NaN."""
    if isinstance(value, float):
        return None if value != value else f"{value:.15g}"
    return None if value is None or str(value) == "<NA>" else str(value)


def _polygons(shapes: list[Any]) -> Polygons:
    return read_polygons("polygon", shapes, LON_LAT, "the GeoJSON", heights=True)


def _labels(properties: list[Mapping[Any, Any]]) -> Labels:
    """Properties that differ only in case are one column."""
    spellings: dict[str, list[Any]] = {}
    for title in list(dict.fromkeys(chain.from_iterable(properties)))[:_MAX_PROPERTIES]:
        spellings.setdefault(str(title).lower(), []).append(title)
    columns = list(spellings.values())

    def column(at: int) -> list[str]:
        texts = ((property_text(own.get(title)) for title in columns[at]) for own in properties)
        return [next(filter(None, own), "") for own in texts]

    return point_labels([str(own[0])[:100] for own in columns], column)


def _properties_of(feature: Mapping, inherited: Mapping) -> Mapping:
    """Returns a feature's properties, with its id among them."""
    own = feature["properties"] if isinstance(feature.get("properties"), Mapping) else inherited
    has_id_apart = feature.get("id") is not None and "id" not in own
    return {**own, "id": feature["id"]} if has_id_apart else own


def _coordinates_of(geometry: Mapping, kind: str) -> Iterator[Any]:
    """Yields the coordinates of each shape that is not empty."""
    coordinates = _listed(geometry, "coordinates")
    for shape in coordinates if kind.startswith("multi") else [coordinates]:
        if not is_list(shape):
            raise BadRequest(f"a GeoJSON {geometry['type']} cannot hold {shown(shape)}")
        if len(shape):
            yield shape


def _shapes(raw: Any, properties: Mapping, nesting: int) -> Iterator[tuple[str, Any, Any]]:
    """Each single shape's kind, coordinates and properties."""
    raw = as_mapping(raw)
    if not isinstance(raw, Mapping):
        raise BadRequest(f"expected a GeoJSON object, not {shown(raw)}")
    if nesting > MAX_NESTING:
        raise BadRequest(f"the GeoJSON nests collections more than {MAX_NESTING} deep")
    if raw.get("crs"):
        raw = to_wgs84(raw, by_code(stated_system(raw["crs"])), "the GeoJSON")
    kind = str(raw.get("type")).lower()
    if kind == "feature":
        if raw.get("geometry") is not None:
            yield from _shapes(raw["geometry"], _properties_of(raw, properties), nesting + 1)
    elif kind in _MEMBERS:
        members = _listed(raw, _MEMBERS[kind])
        shapes = [list(_shapes(each, properties, nesting + 1)) for each in members]
        if kind == "featurecollection" and any(shapes) and not all(shapes):
            raise _without_geometry(members, shapes.index([]))
        found = list(chain.from_iterable(shapes))
        if kind == "geometrycollection" and any(single == "polygon" for single, _, _ in found):
            # Mending or clipping a polygon leaves its spikes as lines, which enclose nothing.
            found = [shape for shape in found if shape[0] != "linestring"]
        yield from found
    elif (single := kind.removeprefix("multi").replace("linearring", "linestring")) in _SHAPES:
        yield from ((single, shape, properties) for shape in _coordinates_of(raw, kind))
    else:
        raise BadRequest(f"unknown GeoJSON type {shown(raw.get('type'))}")


def _without_geometry(features: Any, at: int) -> BadRequest:
    """Left out, it would be missing from the answer with no mark."""
    names = _labels([_properties_of(as_mapping(features[at]), {})]).names
    called = f" ({shown(names[0])})" if names else ""
    return BadRequest(f"feature {at + 1}{called} has no geometry: give it one, or remove it")


def _listed(raw: Mapping[str, Any], member: str) -> Any:
    if not is_list(raw.get(member)):
        raise BadRequest(f"a GeoJSON {raw['type']} needs a list of `{member}`")
    return raw[member]
