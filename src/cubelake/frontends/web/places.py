"""A feature or a table of stations as the lake reads it, so that the page shows what is cut."""

from typing import Any, Literal

import msgspec
import numpy as np
import shapely
from aiohttp import web

from cubelake.client.inputs.columns import Named
from cubelake.client.inputs.stations import read_csv
from cubelake.errors import BadRequest
from cubelake.gateway.http.bodies import decode_json
from cubelake.gateway.http.common import GATEWAY, MOST_JSON_BYTES, authorize, read_bytes
from cubelake.gateway.http.reads import body_turn
from cubelake.geometry import Points, Polygons, Trajectory
from cubelake.geometry.features import LAT, LON
from cubelake.geometry.parsing.geojson import property_text, read_geojson
from cubelake.geometry.parsing.names import name_column
from cubelake.geometry.regions.shapes import integers
from cubelake.model.arrays import Floats
from cubelake.scheduling.effort import charge, charge_at_worst

MOST_PROPERTIES = 200  # that are searched for one that tells areas apart
routes = web.RouteTableDef()
MOST_BYTES = 1 << 20
EFFORT_A_BYTE = 50


class PlaceQuery(msgspec.Struct):
    feature: dict[str, Any]  # GeoJSON


class Place(msgspec.Struct):
    """A GeoJSON geometry in degrees. A longitude may pass 180, so that no edge jumps."""

    type: Literal["MultiPoint", "MultiLineString", "MultiPolygon"]
    coordinates: list[Any]
    features: int = 1  # how many of the GeoJSON's features it was made from
    by: str | None = None  # a property that tells several areas apart, for `reduce`


@routes.post("/v1/place")
async def place(request: web.Request) -> web.Response:
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    async with gateway.admission.opening(reader.subject), body_turn(request, reader.subject):
        body = await read_bytes(request, MOST_JSON_BYTES)
        text = await gateway.threads.run_anywhere(_place_as_json, body)
        return web.Response(body=text, content_type="application/json")


def _place_as_json(body: bytearray) -> bytes:
    return msgspec.json.encode(read_place(decode_json(body, PlaceQuery).feature))


def read_place(geojson: dict[str, Any]) -> Place:
    if "type" not in geojson:
        raise BadRequest("it holds no geometry")
    feature = read_geojson(geojson)
    positions = feature.coordinates[:, [LON, LAT]]
    match feature:
        case Points():
            return Place("MultiPoint", positions.tolist())
        case Trajectory():
            lines = np.split(positions, feature.breaks)
            return Place("MultiLineString", [line.tolist() for line in lines])
        case Polygons():
            areas = _properties(geojson)
            return Place(
                "MultiPolygon", _filled(feature, positions), len(areas) or 1, _telling(areas)
            )
    raise BadRequest("GeoJSON holds points, lines or polygons")


def _filled(feature: Polygons, positions: Floats) -> list[Any]:
    """Rings that cross are redrawn, since a map does not fill them by the lake's even-odd rule."""
    charge_at_worst(len(positions) ** 2)
    parts: dict[int, list[Floats]] = {}
    rings = np.split(positions, integers(feature.ring_lengths).cumsum()[:-1])
    for part, ring in zip(integers(feature.ring_parts).tolist(), rings, strict=True):
        parts.setdefault(part, []).append(ring)
    valid = shapely.make_valid([shapely.Polygon(own[0], own[1:]) for own in parts.values()])
    pieces = shapely.get_parts(shapely.get_parts(valid))
    return [piece.__geo_interface__["coordinates"] for piece in pieces if piece.area]


def _properties(geojson: dict[str, Any]) -> list[dict[str, Any]]:
    """Those of each feature of a collection, which `read_geojson` has found sound."""
    if str(geojson["type"]).lower() != "featurecollection":
        return []
    features = [each for each in geojson["features"] if each.get("geometry")]
    return [own if isinstance(own := each.get("properties"), dict) else {} for each in features]


def _telling(areas: list[dict[str, Any]]) -> str | None:
    """Of the properties that all areas have, their name, or else one with a value for each."""
    titles = list(filter(None, areas[0]))[:MOST_PROPERTIES] if areas else []
    shared = [title for title in titles if all(property_text(own.get(title)) for own in areas)]
    counts = {title: len({property_text(own[title]) for own in areas}) for title in shared}
    telling = [title for title in shared if counts[title] > 1]
    if (at := name_column(telling)) is not None:
        return telling[at]
    distinct = [title for title in telling if counts[title] == len(areas)]
    return min(
        distinct, key=lambda title: _unlike_names([own[title] for own in areas]), default=None
    )


def _unlike_names(values: list[Any]) -> tuple[bool, bool]:
    """Words come first, then whole numbers, and measures last."""
    texts = [property_text(value) or "" for value in values]
    return not all(any(map(str.isalpha, own)) for own in texts), not all(map(str.isdecimal, texts))


class StationTable(msgspec.Struct, forbid_unknown_fields=True):
    csv: str
    name: str | None = None  # This and the next two are titles of its columns.
    latitude: str | None = None
    longitude: str | None = None


class Stations(msgspec.Struct):
    """A feature, as a request takes it."""

    type: str
    points: list[Any]
    names: list[str] | msgspec.UnsetType = msgspec.UNSET
    ids: list[str] | msgspec.UnsetType = msgspec.UNSET


@routes.post("/v1/stations")
async def stations(request: web.Request) -> web.Response:
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    async with gateway.admission.opening(reader.subject), body_turn(request, reader.subject):
        body = await read_bytes(request, MOST_BYTES)
        text = await gateway.threads.run_anywhere(_stations_as_json, body)
        return web.Response(body=text, content_type="application/json")


def _stations_as_json(body: bytearray) -> bytes:
    charge(EFFORT_A_BYTE * len(body))
    table = decode_json(body, StationTable)
    named = Named(table.name, table.latitude, table.longitude)
    return msgspec.json.encode(Stations(**read_csv(table.csv, "the table", named)))
