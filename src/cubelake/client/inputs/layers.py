"""Shapes with a table of attributes, as shapefiles, GeoPackages and GeoDataFrames hold them."""

import contextlib
import sqlite3
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import shapely

from cubelake.errors import BadRequest
from cubelake.geometry.parsing.names import name_column, point_labels
from cubelake.geometry.parsing.reference import to_wgs84

_HEADER_BYTES = 8
_ENVELOPE_BYTES = (0, 32, 48, 48, 64)  # by bits 1 to 3 of the header's flags
_UNDEFINED = ("undefined", "undefined srs")
_UNDEFINED_CARTESIAN = -1  # The standard reserves this id, and 0 for undefined degrees.
_LAYERS = """
    SELECT table_name, column_name, layers.srs_id AS layer_srs, systems.*
    FROM gpkg_geometry_columns AS layers LEFT JOIN gpkg_spatial_ref_sys AS systems USING (srs_id)
    ORDER BY table_name
"""


class Layer(NamedTuple):
    geometries: list[Any]  # as GeoJSON, or None
    system: Any  # whatever pyproj takes. Without one, coordinates are taken for degrees
    titles: list[str]
    column: Callable[[str], Sequence[Any]]  # read only if needed, so an unused one harms nothing

    @staticmethod
    def choose(names: list[str], wanted: str | None, path: Path) -> str:
        if wanted is None and len(names) == 1:
            return names[0]
        if wanted is not None and wanted in names:
            return wanted
        if not names:
            raise BadRequest(f"{path} holds no layer of shapes")
        raise BadRequest(
            f"{path} holds the layers {', '.join(names)}; name one, as in {path.name}:{names[0]}"
        )

    @classmethod
    def of_frame(cls, frame: Any) -> "Layer":
        """From a GeoDataFrame or a GeoSeries. An index with a name counts as a column."""
        shapes = [each.__geo_interface__ if each else None for each in frame.geometry]
        columns = {str(title): frame[title] for title in getattr(frame, "columns", ())}
        for title in filter(None, frame.index.names):
            columns.setdefault(str(title), frame.index.get_level_values(title))
        return cls(shapes, frame.crs, list(columns), lambda title: columns[title].tolist())

    def geojson(self, source: str, wanted: Sequence[str] = ()) -> dict[str, Any]:
        """In WGS 84. Of the attributes, only those `wanted` and points' names and ids are kept."""
        has_points = any("Point" in each["type"] for each in self.geometries if each)
        columns: dict[str, list[Any]] = {title: self._plain(title, source) for title in wanted}
        if has_points:
            labels = point_labels(self.titles, lambda at: self._texts(self.titles[at], source))
            columns |= {
                title: own for title, own in zip(("name", "id"), labels, strict=True) if own
            }
        rows = range(len(self.geometries))
        properties = [{title: own[row] for title, own in columns.items()} for row in rows]
        features = [
            {"type": "Feature", "geometry": geometry, "properties": own}
            for geometry, own in zip(self.geometries, properties, strict=True)
        ]
        collection = {"type": "FeatureCollection", "features": features}
        return collection if self.system is None else to_wgs84(collection, self.system, source)

    def _texts(self, title: str, source: str) -> list[str]:
        """A column that cannot be read holds no ids. Only the names must be readable."""
        try:
            values = self._plain(title, source)
        except BadRequest:
            if self.titles.index(title) == name_column(self.titles):
                raise
            values = [None] * len(self.geometries)
        return ["" if value is None else str(value) for value in values]

    def _plain(self, title: str, source: str) -> list[Any]:
        alike = [each for each in self.titles if each.lower() == title.lower()]
        if not alike:
            raise BadRequest(f"{source} has no column {title}; it has {', '.join(self.titles)}")
        values = self.column(title if title in alike else alike[0])
        if len(values) != len(self.geometries):
            raise BadRequest(
                f"{source} has {len(self.geometries)} shapes and {len(values)} records"
            )
        return list(map(_scalar, values))


def _scalar(value: Any) -> str | int | float | None:
    if isinstance(value, float):  # a .dbf holds whole numbers so too
        return None if value != value else int(value) if value.is_integer() else value
    if value is None or isinstance(value, str | int):
        return value
    return None if str(value) in ("<NA>", "NaT") else str(value)


def read_geopackage(path: Path, layer: str | None) -> Layer:
    """Reads a GeoPackage's layer: an SQLite table whose shapes are WKB behind a short header."""
    # To read a file in WAL mode, SQLite writes beside it. Only an open editor's log needs that.
    mode = "mode=ro" if Path(f"{path.resolve()}-wal").exists() else "immutable=1"
    try:
        with contextlib.closing(
            sqlite3.connect(f"{path.resolve().as_uri()}?{mode}", uri=True)
        ) as db:
            db.row_factory = sqlite3.Row
            layers = {row["table_name"]: row for row in db.execute(_LAYERS)}
            chosen = layers[Layer.choose(list(layers), layer, path)]
            table = chosen["table_name"].replace('"', '""')
            records = [dict(row) for row in db.execute(f'SELECT * FROM "{table}"')]
        shapes = [_geometry(record.pop(chosen["column_name"])) for record in records]
    except NotImplementedError as error:
        raise BadRequest(f"{path} holds curves; export them as straight segments") from error
    except (sqlite3.Error, shapely.GEOSException, LookupError, TypeError) as error:
        raise BadRequest(f"{path} is not a readable GeoPackage: {error}") from error
    system = _system(dict(chosen), path)
    titles = list(records[0]) if records else []
    return Layer(shapes, system, titles, lambda title: [r[title] for r in records])


def _geometry(blob: bytes | None) -> Any:
    if blob is None:
        return None
    shape = shapely.from_wkb(blob[_HEADER_BYTES + _ENVELOPE_BYTES[blob[3] >> 1 & 7] :])
    return None if shape.is_empty else shapely.force_2d(shape).__geo_interface__


def _system(row: dict[str, Any], path: Path) -> str | None:
    if row["layer_srs"] == _UNDEFINED_CARTESIAN:
        raise BadRequest(
            f"{path} is in an undefined Cartesian system, so its coordinates are not degrees and"
            " have no place on the Earth; assign the layer its reference system"
        )
    if row["srs_name"] is None and row["layer_srs"]:
        raise BadRequest(f"{path} does not define its reference system {row['layer_srs']}")
    if str(row["organization"]).upper() == "EPSG":
        return f"EPSG:{row['organization_coordsys_id']}"
    if str(row["srs_name"]).lower() in _UNDEFINED:
        return None
    definitions = row.get("definition_12_063"), row["definition"]  # WKT 2 says more, if it is there
    return next((text for text in definitions if text and text.lower() not in _UNDEFINED), None)
