"""Features as users hold them: objects and files become what a gateway reads."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from cubelake.client.inputs.stations import read_stations
from cubelake.errors import BadRequest

_DEGREES = ("crs84", "4326", "4258", "4269", "4283", "4979")  # WGS 84, or within metres of it


def load_feature(feature: Any) -> Any:
    """A mapping in Polytope's vocabulary or GeoJSON, from that, a geometry or a file's path."""
    if (geojson := getattr(feature, "__geo_interface__", None)) is not None:
        crs = getattr(feature, "crs", None)  # GeoPandas
        if not getattr(crs, "is_geographic", True):
            raise BadRequest(f"the geometry is in {crs}; reproject it to WGS 84 (EPSG:4326)")
        return geojson
    if isinstance(feature, str) and feature.lstrip().startswith("{"):
        return _document(feature, "the feature")
    if isinstance(feature, str | os.PathLike):
        return _read_file(Path(feature).expanduser())
    if not isinstance(feature, Mapping):
        return feature
    given = {str(name).lower(): value for name, value in feature.items()}
    if str(given.get("type")).lower() == "shapefile":
        if not isinstance(given.get("file"), str | os.PathLike):
            raise BadRequest("a shapefile feature needs `file`, a path on this machine")
        return load_feature(given["file"])
    for name in ("points", "center", "shape", "geojson"):
        if isinstance(given.get(name), str | os.PathLike):
            inner = load_feature(given[name])
            if inner.get("type") == "timeseries":  # stations, for another kind of feature
                kind = str(given.get("type")).lower()
                named = kind in ("timeseries", "position", "verticalprofile")
                return (inner if named else {}) | given | {name: inner["points"]}
            return given | {name: inner}
    return feature


def read_text(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig")
    except UnicodeDecodeError as error:
        raise BadRequest(
            f"{path} is not UTF-8 text (byte {error.start}); save it as UTF-8"
        ) from error
    except OSError as error:
        raise BadRequest(f"cannot read {path}: {error.strerror}") from error


def _read_file(path: Path) -> Any:
    suffix = path.suffix.lower()
    if suffix in (".shp", ".zip"):
        from cubelake.client.inputs.shapefiles import read_shapefile

        if not os.access(path, os.R_OK):
            raise BadRequest(f"cannot read {path}: no such file, or no permission")
        return read_shapefile(path)
    if suffix in (".csv", ".tsv", ".txt"):
        return read_stations(read_text(path), str(path))
    if suffix in (".geojson", ".json"):
        return _document(read_text(path), str(path))
    raise BadRequest(
        f"cannot read a feature from {str(path)[:200]!r}: give a .geojson, .csv, .shp or .zip"
    )


def _document(text: str, source: str) -> dict[str, Any]:
    try:
        document = msgspec.json.decode(text, type=dict[str, Any])
    except msgspec.MsgspecError as error:
        raise BadRequest(f"{source} is not GeoJSON: {error}") from error
    crs = document.get("crs")  # from before 2016, and still written by GDAL
    if crs and not any(code in str(crs).lower() for code in _DEGREES):
        raise BadRequest(f"{source} is in {crs}; reproject it to WGS 84 (EPSG:4326)")
    return document
