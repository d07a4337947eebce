"""Features as users hold them: objects and files become what a gateway reads."""

import codecs
import io
import json
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from cubelake.client.inputs import tables
from cubelake.client.inputs.columns import Named
from cubelake.client.inputs.stations import read_csv, read_stations
from cubelake.errors import BadRequest
from cubelake.host.extras import naming_extras
from cubelake.query.parse.spelling import A_POINT

_WITH_LAYER = re.compile(r"(?is)(.*\.(?:gpkg|zip|xlsx))(?::|\|layername=)(.+)")
_TABLES = (".csv", ".tsv", ".txt", ".xlsx", ".parquet")
_UNNAMED = Named()


@naming_extras("geo")
def load_feature(feature: Any, columns: Sequence[str] = (), named: Named = _UNNAMED) -> Any:
    """A mapping in Polytope's vocabulary or GeoJSON, from that, a geometry or a file's path.

    `columns` are the attributes that the gateway will need, if the shapes come with a table.
    `named` are the columns that the caller has chosen in a table of points.
    """
    if _is_table(feature):
        return _read_table(feature, named)
    if given := [key for key, title in named._asdict().items() if title is not None]:
        raise BadRequest(
            f"`{given[0]}` goes with points in a DataFrame, or a .csv, .parquet or .xlsx file"
        )
    if hasattr(feature, "crs") and hasattr(feature, "geometry") and hasattr(feature, "index"):
        from cubelake.client.inputs.layers import Layer

        return Layer.of_frame(feature).geojson(f"the {type(feature).__name__}", columns)
    if (geojson := getattr(feature, "__geo_interface__", None)) is not None:
        return _in_degrees(geojson, "the geometry", getattr(feature, "crs", None))
    if isinstance(feature, str) and feature.lstrip().startswith("{"):
        return _document(feature, "the feature")
    if isinstance(feature, str | os.PathLike):
        return _read_file(os.fspath(feature), columns)
    return _load_mapping(feature, columns) if isinstance(feature, Mapping) else feature


def _load_mapping(feature: Mapping[Any, Any], columns: Sequence[str]) -> Any:
    """Loads any file, table or geometry that a feature has in place of its coordinates."""
    given = {str(name).lower(): value for name, value in feature.items()}
    if str(given.get("type")).lower() == "shapefile":
        if not isinstance(given.get("file"), str | os.PathLike):
            raise BadRequest("a shapefile feature needs `file`, a path on this machine")
        return load_feature(given["file"], columns)
    for key in ("points", "center", "shape", "geojson"):
        held = given.get(key)
        is_given_apart = isinstance(held, str | os.PathLike | Mapping) or tables.is_frame(held)
        if is_given_apart or hasattr(held, "__geo_interface__"):
            titles = (given.pop(own, None) for own in Named._fields)
            named = Named(*(None if title is None else str(title) for title in titles))
            inner = load_feature(held, columns, named)
            if inner.get("type") == "timeseries":  # stations, for another kind of feature
                kind = str(given.get("type")).lower()
                has_names = kind in ("timeseries", "position", "verticalprofile")
                return (inner if has_names else {}) | given | {key: inner["points"]}
            return given | {key: inner}
    return _in_degrees(feature, "the feature")


def read_text(path: Path) -> str:
    """UTF-8, or the UTF-16 that Excel and PowerShell begin with a mark."""
    try:
        content = path.read_bytes()
        is_wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        is_wide &= not content.startswith(codecs.BOM_UTF32_LE)
        return io.TextIOWrapper(io.BytesIO(content), "utf-16" if is_wide else "utf-8-sig").read()
    except UnicodeDecodeError as error:
        advice = 'save it as UTF-8, which Excel calls "CSV UTF-8"'
        if content.startswith(b"PK"):
            advice = "if it is a workbook, its name must end in .xlsx"
        raise BadRequest(f"{path} is not UTF-8 text (byte {error.start}); {advice}") from error
    except OSError as error:
        raise BadRequest(f"cannot read {path}: {error.strerror}") from error


def _path_and_layer(name: str) -> tuple[Path, str | None]:
    parts = None if os.path.exists(name) else _WITH_LAYER.fullmatch(name)
    return Path(parts[1] if parts else name).expanduser(), parts[2] if parts else None


def _is_table(feature: Any) -> bool:
    if isinstance(feature, str | os.PathLike) and not str(feature).lstrip().startswith("{"):
        return _path_and_layer(os.fspath(feature))[0].suffix.lower() in _TABLES
    return tables.is_frame(feature) and not hasattr(feature, "__geo_interface__")


def _read_table(table: Any, named: Named) -> dict[str, Any]:
    if tables.is_frame(table):
        return read_stations(tables.rows_of_frame(table), "the DataFrame", named)
    path, sheet = _path_and_layer(os.fspath(table))
    suffix, source = path.suffix.lower(), str(path)
    if suffix not in (".xlsx", ".parquet"):
        return read_csv(read_text(path), source, named)
    if not os.access(path, os.R_OK):
        raise BadRequest(f"cannot read {path}: no such file, or no permission")
    is_workbook = suffix == ".xlsx"
    rows = (
        tables.rows_of_workbook(path, sheet, named) if is_workbook else tables.rows_of_parquet(path)
    )
    return read_stations(rows, source, named)


def _read_file(name: str, columns: Sequence[str]) -> Any:
    path, layer = _path_and_layer(name)
    suffix = path.suffix.lower()
    if suffix in (".shp", ".zip", ".gpkg") and not os.access(path, os.R_OK):
        raise BadRequest(f"cannot read {path}: no such file, or no permission")
    if suffix in (".shp", ".zip"):
        from cubelake.client.inputs.shapefiles import read_shapefile

        return read_shapefile(path, layer).geojson(str(path), columns)
    if suffix == ".gpkg":
        from cubelake.client.inputs.layers import read_geopackage

        return read_geopackage(path, layer).geojson(str(path), columns)
    if suffix in (".geojson", ".json"):
        return _document(read_text(path), str(path))
    raise BadRequest(
        f"cannot read a feature from {str(path)[:200]!r}: "
        f"give a .geojson, .csv, .xlsx, .parquet, .gpkg, .shp or .zip, or JSON such as {A_POINT}"
    )


def _document(text: str, source: str) -> dict[str, Any]:
    try:
        document = _from_json(text)
    except (ValueError, RecursionError) as error:
        raise BadRequest(f"{source} is not GeoJSON: {error}") from error
    if not isinstance(document, dict):
        raise BadRequest(f"{source} is not GeoJSON: it must hold one object, with a `type`")
    return _in_degrees(document, source)


def _from_json(text: str) -> Any:
    """A collection's many vertices are passed on unread, unless they must be transformed."""
    try:
        members = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        return {
            name: msgspec.Raw(msgspec.json.format(own, indent=-1))
            if name == "features" and "crs" not in members
            else msgspec.json.decode(own)
            for name, own in members.items()
        }
    except msgspec.DecodeError:
        return json.loads(text)  # It takes far longer, and the NaN that Python writes.


def _in_degrees(geojson: Any, source: str, system: Any = None) -> Any:
    if system is None and not geojson.get("crs"):
        return geojson
    from cubelake.geometry.parsing.geojson import is_geojson
    from cubelake.geometry.parsing.reference import stated_system, to_wgs84

    if not is_geojson(geojson):
        raise BadRequest(f"{source}: `crs` goes with GeoJSON; Polytope's forms are in degrees")
    return to_wgs84(geojson, stated_system(geojson["crs"]) if system is None else system, source)
