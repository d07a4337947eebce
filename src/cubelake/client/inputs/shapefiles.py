"""Reads a shapefile, plain or zipped."""

import codecs
import io
import re
import struct
import zipfile
import zlib
from collections.abc import Callable
from pathlib import Path, PurePosixPath
from typing import Any

import shapefile

from cubelake.client.inputs.layers import Layer
from cubelake.errors import BadRequest

_MAGIC = (9994).to_bytes(4)
_HEADER_BYTES = 100
_DELETED = b"*"
_LANGUAGE_DRIVER_AT = 29  # the byte of a .dbf that names its code page
_LANGUAGE_DRIVERS = {
    437: "01 09 0b 0d 0f 11 15 18 19 1b",
    737: "6a 86",
    850: "02 0a 0e 10 12 14 16 1a 1d 25 37",
    852: "1f 22 23 40 64 87",
    857: "6b 88",
    860: "24",
    861: "67",
    863: "1c 6c",
    865: "08 17 66",
    866: "26 65",
    874: "50 7c",
    932: "13 7b",
    936: "4d 7a",
    949: "4e 79",
    950: "4f 78",
    1250: "c8",
    1251: "c9",
    1252: "03 57 58 59",
    1253: "cb",
    1254: "ca",
    1255: "7d",
    1256: "7e",
    1257: "cc",
}
_DAMAGE = (
    shapefile.ShapefileException,
    struct.error,
    zipfile.BadZipFile,
    zlib.error,
    LookupError,
    RuntimeError,  # a zip with a password
    ValueError,
)

Part = Callable[[str], bytes | None]  # the content of the file with this suffix, if there is one


def read_shapefile(path: Path, layer: str | None) -> Layer:
    try:
        if path.suffix.lower() != ".zip":
            return _read(lambda suffix: _beside(path, suffix), path)
        with zipfile.ZipFile(path) as archive:
            return _read(_parts_of(archive, layer, path), path)
    except _DAMAGE as error:
        raise BadRequest(f"{path} is not a readable shapefile: {error}") from error


def _beside(path: Path, suffix: str) -> bytes | None:
    spellings = path.with_suffix(suffix), path.with_suffix(suffix.upper())
    return next((each.read_bytes() for each in spellings if each.is_file()), None)


def _parts_of(archive: zipfile.ZipFile, layer: str | None, path: Path) -> Part:
    names = {n.lower(): n for n in archive.namelist() if not PurePosixPath(n).name.startswith(".")}
    layers = [names[name][: -len(".shp")] for name in names if name.endswith(".shp")]
    stem = Layer.choose(layers, layer, path).lower()

    def part(suffix: str) -> bytes | None:
        name = names.get(stem + suffix)
        return archive.read(name) if name else None

    return part


def _read(part: Part, path: Path) -> Layer:
    content = part(".shp") or b""
    # pyshp would only warn, and read a basin without its end.
    if content[:4] != _MAGIC or _stated_bytes(content) > len(content):
        raise BadRequest(f"{path} is cut short, or is no shapefile")
    table, page = part(".dbf") or b"", part(".cpg") or b""
    shapes = _live_shapes(content, part(".shx"), table)
    geometries = [shape.__geo_interface__ if len(shape.points) else None for shape in shapes]
    system = (part(".prj") or b"").decode("utf-8-sig", "replace").strip() or None

    def reader(encoding: str, errors: str) -> shapefile.Reader:
        return shapefile.Reader(dbf=io.BytesIO(table), encoding=encoding, encodingErrors=errors)

    def titles_in(encoding: str) -> list[str]:
        return [field[0] for field in reader(encoding, "surrogateescape").fields[1:]]

    titles = titles_in("ascii") if table else []
    if not "".join(titles).isascii():
        titles = titles_in(_encoding(page, table[_LANGUAGE_DRIVER_AT], path))

    def column(title: str) -> list[Any]:
        encoding = _encoding(page, table[_LANGUAGE_DRIVER_AT], path)
        try:
            rows = reader(encoding, "surrogateescape").iterRecords(fields=[title])
            values = [row[0] for row in rows]
        except _DAMAGE as error:
            raise BadRequest(f"{path} has no readable column {title}: {error}") from error
        return [_whole(value, encoding, path) for value in values]

    return Layer(geometries, system, titles, column)


def _live_shapes(content: bytes, index: bytes | None, table: bytes) -> list[Any]:
    """An editor leaves old shapes in the file: the .shx passes them by, or the .dbf marks them."""
    if index:  # pyshp wants the records in order, and end to end.
        body = b"".join(_indexed_records(content, index))
        length = ((_HEADER_BYTES + len(body)) // 2).to_bytes(4)
        content = content[:24] + length + content[28:_HEADER_BYTES] + body
    shapes = shapefile.Reader(shp=io.BytesIO(content)).shapes()
    if not table:
        return shapes
    records, first, size = struct.unpack_from("<IHH", table, 4)
    if len(shapes) < records:
        raise ValueError(f"it has {len(shapes)} shapes and {records} records")
    marks = table[first::size]
    return [shape for row, shape in enumerate(shapes) if marks[row : row + 1] != _DELETED]


def _indexed_records(content: bytes, index: bytes) -> list[bytes]:
    """Raises ValueError unless the .shx lists every shape of this .shp."""
    words = struct.iter_unpack(">II", index[_HEADER_BYTES:])
    spans = [(2 * start, 2 * (start + size) + 8) for start, size in words]
    end = max((stop for _, stop in spans), default=_HEADER_BYTES)
    # A record begins with its number, and an old shape has that of one which is listed.
    next_number = int.from_bytes(content[end : min(end + 4, _stated_bytes(content))])
    if _stated_bytes(index) > len(index) or end > len(content) or next_number > len(spans):
        raise ValueError("its .shx is cut short, or is that of another .shp; copy it again")
    return [content[start:stop] for start, stop in spans]


def _stated_bytes(content: bytes) -> int:
    return 2 * int.from_bytes(content[24:28])


def _encoding(page: bytes, language_driver: int, path: Path) -> str:
    """As the .cpg says, or else the table's header, or else UTF-8."""
    stated = page.decode("utf-8-sig", "replace").strip()
    if stated.upper().startswith("LDID/") and stated[5:].isdecimal():
        stated, language_driver = "", int(stated[5:])
    if not stated:
        pages = (
            n for n, ids in _LANGUAGE_DRIVERS.items() if f"{language_driver:02x}" in ids.split()
        )
        return next((f"cp{number}" for number in pages), "utf-8")
    name = re.sub(r"(?i)^(?:ISO)?\W*8859\W*(\d+)$", r"iso8859-\1", stated)
    name = re.sub(r"(?i)^(?:ANSI|OEM|CP|Windows)?\W*(\d+)$", r"cp\1", name)
    try:
        return codecs.lookup(name).name
    except (LookupError, ValueError):
        raise BadRequest(
            f"the .cpg of {path} says {stated[:40]!r}; write the names' encoding in it, "
            "such as UTF-8 or 1252"
        ) from None


def _whole(value: Any, encoding: str, path: Path) -> Any:
    """Refuses text with bytes that its encoding lacks, in place of showing wrong letters."""
    if isinstance(value, str) and re.search("[\udc80-\udcff]", value):
        name = re.sub("[\udc80-\udcff]", "?", value)
        raise BadRequest(
            f"{path}: the name {name!r} is not in {encoding}; "
            "write the names' encoding, such as 1252, in a .cpg file beside it"
        )
    return value
