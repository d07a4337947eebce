"""Reads a GeoPackage's layer: an SQLite table whose shapes are WKB behind a short header."""

import contextlib
import sqlite3
from pathlib import Path
from typing import Any

import shapely

from cubelake.client.inputs.layers import Layer
from cubelake.errors import BadRequest

_HEADER_BYTES = 8
_ENVELOPE_BYTES = (0, 32, 48, 48, 64)  # by bits 1 to 3 of the header's flags
_UNDEFINED = ("undefined", "undefined srs")
_UNDEFINED_CARTESIAN = -1  # The standard reserves this id, and 0 for undefined degrees.
_LAYERS = """
    SELECT table_name, column_name, layers.srs_id AS layer_srs, systems.*
    FROM gpkg_geometry_columns AS layers LEFT JOIN gpkg_spatial_ref_sys AS systems USING (srs_id)
    ORDER BY table_name
"""


def read_geopackage(path: Path, layer: str | None) -> Layer:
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
