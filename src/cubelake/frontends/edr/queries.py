"""An EDR query as an order: MARS keys, a feature, and what to crop."""

import math
import re
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np
import shapely

from cubelake.errors import BadRequest
from cubelake.frontends.conversion.orders import Crop, Format, Order
from cubelake.frontends.edr.collections import Collection
from cubelake.protocol.api import Query
from cubelake.query.window import EARLIEST, LATEST, OPEN, time_text

Given = dict[str, str]
Json = dict[str, Any]
OUTPUT_FORMATS: dict[str, Format] = {
    "CoverageJSON": "covjson",
    "CSV": "csv",
    "NetCDF": "netcdf",
    "Parquet": "parquet",
}
KILOMETRES = {"km": 1.0, "m": 0.001, "mi": 1.609344}
EXTRA_KEYS = ("number", "gridspec", "timespan", "site")
_TIME = re.compile(r"|\.\.|[0-9]{4}-?[0-9]{2}-?[0-9]{2}([Tt+].+)?")
_SPELLINGS = {"parameter-names": "parameter-name", "cube-z": "z"}  # OWSLib's


def read_parameters(pairs: Iterable[tuple[str, str]]) -> Given:
    """By the standard's names. An empty one counts as left out."""
    given: Given = {}
    for spelled, text in pairs:
        name, value = spelled.lower().replace("_", "-"), text.strip()
        if value and given.setdefault(_SPELLINGS.get(name, name), value) != value:
            raise BadRequest(f"{spelled[:40]!r} is given twice: a list takes commas")
    return given


def read_order(kind: str, given: Given, within: Collection, token: str) -> Order:
    _check_crs(given.pop("crs", "CRS84"))
    form, crop = _format(given.pop("f", "CoverageJSON")), Crop()
    partial = given.pop("partial", "false").lower()
    if partial not in ("true", "false"):
        raise BadRequest("`partial` must be true or false")
    request: Json = within.keys | {"match": "exact", "feature": FEATURES[kind](given, crop)}
    request["param"] = given.pop("parameter-name", "all").replace(",", "/")
    request |= _levels(given, crop, within) | _times(given, crop, within)
    request |= {key: given.pop(key, "all").replace(",", "/") for key in EXTRA_KEYS}
    given.pop("limit", None)  # Answers are not paged.
    if any(name.startswith("resolution-") for name in given):
        raise BadRequest("values come on their own grid and levels: leave the resolution out")
    if given:
        raise BadRequest(f"a {kind} query has no parameter {next(iter(given))[:40]!r}")
    if form != "covjson" and (crop.times or crop.levels):
        raise BadRequest("a trajectory with Z or M comes only as CoverageJSON")
    return Order(token, form, msgspec.json.encode(Query(request, partial == "true")), crop)


def joined(first: Collection, others: list[Collection]) -> Collection:
    """One whose keys ask for them all as one series. The first has precedence."""
    if any(other.keys.keys() != first.keys.keys() or other.axes != first.axes for other in others):
        raise BadRequest("`join` takes collections that have the same keys, such as a scenario's")
    values = {k: dict.fromkeys(each.keys[k] for each in [first, *others]) for k in first.keys}
    differing = sorted((k for k in values if len(values[k]) > 1), key=lambda k: -len(values[k]))
    differing.sort(key=lambda name: name != "experiment")
    keys: Json = {name: "/".join(own) for name, own in values.items()}
    runs = [{name: each.keys[name] for name in differing} for each in [first, *others]]
    return replace(first, keys=keys | ({"join": runs} if differing else {}))


def _position(given: Given, crop: Crop) -> Json:
    return {"type": "position", "points": _points(given)}


def _radius(given: Given, crop: Crop) -> Json:
    [within] = _numbers(_take(given, "within"), "within", 1)
    units = given.pop("within-units", "km").lower()  # OWSLib cannot send it.
    if units not in KILOMETRES:
        raise BadRequest(f"`within-units` must be one of {', '.join(KILOMETRES)}")
    return {"type": "circle", "center": _points(given), "radius_km": within * KILOMETRES[units]}


def _area(given: Given, crop: Crop) -> Json:
    return shapely.force_2d(_geometry(given, "Polygon", "MultiPolygon")).__geo_interface__


def _cube(given: Given, crop: Crop) -> Json:
    edges = read_box(_take(given, "bbox"))
    if len(edges) == 6:
        top, bottom = edges.pop(5), edges.pop(2)
        given.setdefault("z", f"{_level(bottom)}/{_level(top)}")
    west, south, east, north = edges
    east += 360 * (east < west)  # across the date line
    return {"type": "boundingbox", "points": [[south, west], [north, east]]}


def read_box(text: str) -> list[float]:
    edges = _numbers(text, "bbox", 4, 6)
    if edges[1] > edges[len(edges) // 2 + 1]:
        raise BadRequest("`bbox` is west, south, east, north, and its south is past its north")
    return edges


def _trajectory(given: Given, crop: Crop) -> Json:
    line = _geometry(given, "LineString", "MultiLineString")
    x, y, z, m = shapely.get_coordinates(line, include_z=True, include_m=True).T
    crop.lines = list(filter(None, shapely.get_num_coordinates(shapely.get_parts(line)).tolist()))
    if shapely.has_z(line):
        crop.levels = list(map(_level, z))
    if shapely.has_m(line):
        if not ((m > EARLIEST) & (m < LATEST)).all():
            raise BadRequest("a trajectory's M values are seconds since 1970")
        crop.times = m.astype(np.int64).tolist()
    return {"type": "position", "points": np.column_stack([y, x]).tolist()}


FEATURES: dict[str, Callable[[Given, Crop], Json]] = {
    "position": _position,
    "radius": _radius,
    "area": _area,
    "cube": _cube,
    "trajectory": _trajectory,
}


def _points(given: Given) -> list[list[float]]:
    points = _geometry(given, "Point", "MultiPoint")
    x, y, z = shapely.get_coordinates(points, include_z=True).T
    if shapely.has_z(points):
        given.setdefault("z", ",".join(map(_level, z)))
    return np.column_stack([y, x]).tolist()


def _geometry(given: Given, *kinds: str) -> shapely.Geometry:
    text = _take(given, "coords")
    # Collections nest, and the reader recurses into them without a limit.
    if not text.upper().startswith(tuple(kind.upper() for kind in kinds)):
        raise BadRequest(f"`coords` of this query must be WKT of a {' or '.join(kinds).upper()}")
    try:
        geometry = shapely.from_wkt(text)
    except (shapely.errors.ShapelyError, ValueError) as error:
        raise BadRequest(f"`coords` is not valid WKT: {str(error)[:200]}") from None
    if geometry.is_empty or not np.isfinite(shapely.get_coordinates(geometry)).all():
        raise BadRequest("`coords` must hold finite longitudes and latitudes")
    _, latitudes = shapely.get_coordinates(geometry).T
    if (worst := np.abs(latitudes).max()) > 90:
        raise BadRequest(f"`coords` has a latitude of {worst:g}; in WKT the longitude comes first")
    return geometry


def _levels(given: Given, crop: Crop, within: Collection) -> Given:
    asked = given.pop("z", None)
    if asked and crop.levels:
        raise BadRequest("give levels in `coords` or in `z`, not both")
    if not within.levels:
        if crop.levels or (asked or "all").lower() not in ("all", "0"):
            raise BadRequest("this collection has no levels: leave `z` out")
        return {}
    if crop.levels:
        return {"levelist": "/".join(dict.fromkeys(crop.levels))}
    if asked is None or asked.lower() == "all":
        return {"levelist": "all"}
    if asked[0] in "Rr":  # R count/first/spacing
        count, first, spacing = _numbers(asked[1:].replace("/", ","), "z", 3)
        last = first + (count - 1) * spacing
        return {"levelist": f"{_level(first)}/to/{_level(last)}/by/{_level(spacing)}"}
    if "/" in asked:
        ends = sorted(_numbers(asked.replace("/", ","), "z", 2))
        return {"levelist": "/to/".join(map(_level, ends))}
    return {"levelist": "/".join(map(_level, _numbers(asked, "z")))}


def _times(given: Given, crop: Crop, within: Collection) -> Given:
    asked = given.pop("datetime", None)
    if crop.times:
        if asked:
            raise BadRequest("give times in `coords` or in `datetime`, not both")
        return {"valid": "/".join(map(time_text, dict.fromkeys(crop.times)))}
    if asked is None or not within.dated:  # The standard has any time match what has none.
        return {axis: "all" for axis in within.axes if axis not in within.keys}
    return {"valid": valid_times(asked)}


def valid_times(text: str) -> str:
    """`datetime`, as the key `valid` has it."""
    terms = [term.split("/") for term in text.replace(" ", "+").split(",")]  # A URL's + is a space.
    if any(len(ends) > 2 or not all(map(_TIME.fullmatch, ends)) for ends in terms):
        raise BadRequest(
            f"`datetime` takes ISO 8601 times, as TIME or START/END, not {text[:80]!r}"
        )
    return "/".join("/to/".join(end or OPEN for end in ends) for ends in terms)


def _format(name: str) -> Format:
    known = {offered.lower(): form for offered, form in OUTPUT_FORMATS.items()}
    known["json"] = known["covjson"] = "covjson"
    if form := known.get(name.lower()):
        return form
    raise BadRequest(f"`f` must be one of {', '.join(OUTPUT_FORMATS)}")


def _check_crs(name: str) -> None:
    if not name.upper().endswith("CRS84"):
        raise BadRequest(
            "`crs` can only be CRS84: longitude, then latitude, in degrees."
            " EPSG:4326 is not offered, since it has latitude first"
        )


def _take(given: Given, name: str) -> str:
    if name not in given:
        raise BadRequest(f"this query needs `{name}`")
    return given.pop(name)


def _numbers(text: str, name: str, *counts: int) -> list[float]:
    try:
        numbers = list(map(float, text.split(",")))
    except ValueError:
        raise BadRequest(f"`{name}` must hold numbers, not {text[:40]!r}") from None
    if not all(map(math.isfinite, numbers)) or (counts and len(numbers) not in counts):
        wanted = " or ".join(map(str, counts)) or "only"
        raise BadRequest(f"`{name}` must hold {wanted} finite numbers")
    return numbers


def _level(value: float) -> str:
    return np.format_float_positional(value, trim="-")
