"""GeoJSON in any reference system, redrawn in degrees of WGS 84.

Coordinates are x then y, as GIS files hold them, whatever order the system's definition gives.
"""

import functools
import math
import re
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.features import X
from cubelake.geometry.limits import A_POINT, MAX_VERTICES, check_limit
from cubelake.geometry.parsing.coordinates import is_list, read_numbers, shown
from cubelake.geometry.parsing.seam import around_a_pole
from cubelake.geometry.sphere import EARTH_RADIUS
from cubelake.model.arrays import Floats, aranges
from cubelake.scheduling.effort import charge

if TYPE_CHECKING:
    import pyproj

# An edge is straight in its own system. Pieces this long follow it to within a few metres.
PIECE_METRES = 10_000
MAX_NESTING = 8

_CODE = re.compile(r"(?i)(urn:ogc:def:crs:|https?://www\.opengis\.net/def/crs/)?\w+([:/][\w.]*)+")
_WGS_84 = re.compile(r"(?i).*\b(CRS:?84|EPSG\W[\d.]*\W?4326)")


def stated_system(member: Any) -> Any:
    """What the `crs` member of GeoJSON names. It dates from before 2016, and GDAL writes it."""
    if not isinstance(member, Mapping) or not isinstance(member.get("properties"), Mapping):
        return member
    about = member["properties"]
    return f"{member.get('type')}:{about['code']}" if "code" in about else about.get("name", member)


def by_code(system: Any) -> str:
    """For a server: a full definition can name files, which PROJ would open."""
    text = f"EPSG:{system}" if isinstance(system, int) else system
    if not isinstance(text, str) or len(text) > 100 or not _CODE.fullmatch(text):
        raise BadRequest(
            f"a server takes `crs` as a code such as EPSG:25832, not {shown(system)}; "
            "the Python client and the command line take any definition"
        )
    return text


def to_wgs84(geojson: Mapping[str, Any], system: Any, what: str) -> dict[str, Any]:
    """A copy without `crs`. What is not valid GeoJSON is left for the parser to name."""
    plain = {name: value for name, value in geojson.items() if name not in ("crs", "bbox")}
    if isinstance(system, str) and len(system) <= 100 and _WGS_84.fullmatch(system):
        return plain
    from pyproj import CRS
    from pyproj.exceptions import ProjError

    try:
        source = CRS.from_user_input(system)
        transformer = _transformer(source)
    except ProjError as error:
        raise BadRequest(
            f"{what} is in a reference system that PROJ cannot place on the Earth: "
            f"{shown(system if isinstance(system, str) else str(system))}"
        ) from error
    if not (source.is_geographic or source.is_projected):
        raise BadRequest(f"{what} is in {source.name}, which has no east and north")
    return _Redrawing(source, transformer, what).of(plain, 0)


@functools.lru_cache(16)
def _transformer(source: "pyproj.CRS") -> "pyproj.Transformer":
    from pyproj import Transformer

    return Transformer.from_crs(source, "OGC:CRS84", always_xy=True)


class _Redrawing:
    def __init__(self, source: "pyproj.CRS", transformer: "pyproj.Transformer", what: str) -> None:
        self._transform, self._what, self._name = transformer.transform, what, source.name
        while source.is_compound or source.is_bound:
            source = source.sub_crs_list[0] if source.is_compound else source.source_crs or source
        unit = source.axis_info[0].unit_conversion_factor  # in metres or radians
        self._bends = source.is_projected or source.is_derived
        self._piece = PIECE_METRES / (unit if source.is_projected else unit * EARTH_RADIUS)
        self._degrees_a_unit = math.degrees(unit)
        self._vertices = 0

    def of(self, raw: Any, nesting: int) -> Any:
        raw = getattr(raw, "__geo_interface__", raw)
        if not isinstance(raw, Mapping) or raw.get("crs") or nesting > 2 * MAX_NESTING:
            return raw
        own = dict(raw)
        for member in ("features", "geometries"):
            if is_list(raw.get(member)):
                own[member] = [self.of(each, nesting + 1) for each in raw[member]]
        if "geometry" in raw:
            own["geometry"] = self.of(raw["geometry"], nesting + 1)
        given: Any = raw.get("coordinates")
        if is_list(given) and len(given):
            own |= self._redrawn(str(raw.get("type")).lower(), given)
        return own

    def _redrawn(self, kind: str, given: Any) -> dict[str, Any]:
        """The members of a geometry that change."""
        match kind:
            case "point":
                return {"coordinates": self._placed(self._table([given]))[0].tolist()}
            case "multipoint":
                return {"coordinates": self._placed(self._table(given)).tolist()}
            case "linestring" | "linearring":
                return {"coordinates": self._line(self._table(given)).tolist()}
            case "multilinestring":
                return {"coordinates": [self._line(self._table(line)).tolist() for line in given]}
            case "polygon" | "multipolygon":
                parts = [given] if kind == "polygon" else given
                drawn = [polygon for part in parts for polygon in self._polygons(part)]
                return {"type": "MultiPolygon", "coordinates": drawn}
        return {}

    def _table(self, positions: Any) -> Floats:
        if is_list(positions):
            positions = [each[:2] if is_list(each) else each for each in positions]
        table = read_numbers(positions, ("x", "y"), self._what)
        if not (np.abs(table) < 1e12).all():
            raise BadRequest(f"{self._what} holds NaN or an infinite coordinate")
        return table

    def _placed(self, table: Floats) -> Floats:
        placed = np.array(self._transform(*table.T.tolist())).T
        if (lost := ~(np.abs(placed) <= (720, 90)).all(axis=1)).any():
            x, y = table[lost][0]
            raise BadRequest(
                f"{self._what}: x {x:.12g}, y {y:.12g} is no place on the Earth in {self._name}; "
                "is that its reference system, and is x first?"
            )
        if not self._bends:  # PROJ folds longitudes, which would turn an edge the other way round
            placed[:, X] += 360 * np.round(
                (table[:, X] * self._degrees_a_unit - placed[:, X]) / 360
            )
        return placed

    def _line(self, table: Floats) -> Floats:
        if not self._bends:
            return self._placed(table)
        edges = np.diff(table, axis=0)
        self._placed(table)  # so that an error names a vertex of the user's
        pieces = np.maximum(np.ceil(np.hypot(*edges.T) / self._piece), 1).astype(np.int64)
        self._vertices += int(pieces.sum())
        check_limit(self._vertices, MAX_VERTICES, "vertices once its edges are bent into degrees")
        charge(A_POINT * int(pieces.sum()))
        shares = aranges(np.zeros_like(pieces), pieces) / pieces.repeat(pieces)
        fine = table[:-1].repeat(pieces, axis=0) + edges.repeat(pieces, axis=0) * shares[:, None]
        line = self._placed(np.vstack([fine, table[-1:]]))
        line[:, X] = np.unwrap(line[:, X], period=360)
        return line

    def _polygons(self, part: Any) -> list[Any]:
        if not is_list(part) or not len(part):
            return [part]
        tables = [self._table(ring) for ring in part]
        rings = [self._line(np.vstack([table, table[:1]])) for table in tables]
        if any(abs(ring[-1, 0] - ring[0, 0]) > 180 for ring in rings):
            return around_a_pole(rings)
        if self._bends:
            for hole in rings[1:]:
                hole[:, X] += 360 * round((rings[0][:, X].mean() - hole[:, X].mean()) / 360)
        return [[ring[:-1].tolist() for ring in rings]]
