"""Reads a shapefile, plain or zipped, as GeoJSON."""

import io
import re
import struct
import zipfile
from collections.abc import Callable
from pathlib import Path, PurePosixPath
from typing import Any

import shapefile

from cubelake.errors import BadRequest

_MAGIC = (9994).to_bytes(4)

Part = Callable[[str], bytes | None]  # the content of the file with this suffix, if there is one


def read_shapefile(path: Path) -> dict[str, Any]:
    try:
        if path.suffix.lower() != ".zip":
            return _read(lambda suffix: _beside(path, suffix), path)
        with zipfile.ZipFile(path) as archive:
            return _read(_parts_of(archive, path), path)
    except (shapefile.ShapefileException, struct.error, zipfile.BadZipFile, LookupError) as error:
        raise BadRequest(f"{path} is not a readable shapefile: {error}") from error


def _beside(path: Path, suffix: str) -> bytes | None:
    spellings = path.with_suffix(suffix), path.with_suffix(suffix.upper())
    return next((each.read_bytes() for each in spellings if each.is_file()), None)


def _parts_of(archive: zipfile.ZipFile, path: Path) -> Part:
    names = {n.lower(): n for n in archive.namelist() if not PurePosixPath(n).name.startswith(".")}
    layers = [name for name in names if name.endswith(".shp")]
    if len(layers) != 1:
        found = ", ".join(names[layer] for layer in layers) or "none"
        raise BadRequest(f"{path} must hold one .shp file, and holds {found}")

    def part(suffix: str) -> bytes | None:
        name = names.get(layers[0].removesuffix(".shp") + suffix)
        return archive.read(name) if name else None

    return part


def _read(part: Part, path: Path) -> dict[str, Any]:
    _check_projection((part(".prj") or b"").decode("latin-1"), path)
    content = part(".shp") or b""
    # The header counts 16-bit words. pyshp would only warn, and read a basin without its end.
    if content[:4] != _MAGIC or 2 * int.from_bytes(content[24:28]) > len(content):
        raise BadRequest(f"{path} is cut short, or is no shapefile")
    shapes = shapefile.Reader(shp=io.BytesIO(content)).shapes()
    geometries = [shape.__geo_interface__ if len(shape.points) else None for shape in shapes]
    has_points = any("Point" in geometry["type"] for geometry in geometries if geometry)
    names = _names(part) if has_points else []
    properties = [{"name": name} for name in names] if names else [{}] * len(geometries)
    if len(properties) != len(geometries):
        raise BadRequest(f"{path} has {len(geometries)} shapes and {len(properties)} records")
    features = [
        {"type": "Feature", "geometry": geometry, "properties": own}
        for geometry, own in zip(geometries, properties, strict=True)
    ]
    return {"type": "FeatureCollection", "features": features}


def _names(part: Part) -> list[str]:
    if not (table := part(".dbf")):
        return []
    page = (part(".cpg") or b"utf-8").decode("latin-1").strip().removeprefix("ANSI ")
    reader = shapefile.Reader(dbf=io.BytesIO(table), encoding=page, encodingErrors="replace")
    titles = [field[0] for field in reader.fields[1:]]
    named = sorted((title for title in titles if "name" in title.lower()), key=len)
    return [str(record[named[0]]) for record in reader.iterRecords()] if named else []


def _check_projection(wkt: str, path: Path) -> None:
    """Without a .prj, coordinates that are not degrees are still caught by their size."""
    unit = re.findall(r'(?i)\b(?:ANGLE)?UNIT\s*\[\s*"([^"]*)"', wkt)
    meridian = re.search(r'(?i)PRIMEM\s*\[\s*"[^"]*"\s*,\s*([-+.\d]+)', wkt)
    if wkt.strip() and (
        re.search(r"(?i)\b(PROJCS|PROJCRS|GEOCCS)\b", wkt)
        or not any(name.lower().startswith("deg") for name in unit)
        or (meridian and meridian[1].strip("-+.0"))
    ):
        name = re.search(r'"([^"]*)"', wkt)
        raise BadRequest(
            f"{path} is in {name[1] if name else 'an unknown system'}, not in degrees from "
            "Greenwich; reproject it to WGS 84 (EPSG:4326)"
        )
