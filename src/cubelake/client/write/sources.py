"""Whatever `ingest` is given, as files and bytes."""

import logging
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from cubelake.errors import BadRequest
from cubelake.model.arrays import Buffer

_log = logging.getLogger(__name__)

SIDECARS = (".idx", ".index")  # what GRIB readers leave beside the files of a folder
# By name, since a failed download that is called t2m.grib must be refused, not left out.
_NOTES = re.compile(
    r"(?i)(read_?me|licen[cs]e|copying|notice|changelog|citation|manifest|(md5|sha\d+|check)sums?)"
    r"(\.html?)?|thumbs\.db|desktop\.ini"
    r"|.*\.(md|rst|txt|pdf|log|md5|sha\d+|json|geojson|ya?ml|csv|ctl|sh|py|ipynb|png|jpg)"
)
_MESSAGE = re.compile(rb"GRIB...[\x01\x02]", re.S)
_HEAD_BYTES = 1 << 16


def rereadable(sources: Any) -> list[Path | Buffer]:
    """The same sources, with what can be read only once taken into memory."""
    try:
        return [
            source.read_bytes() if isinstance(source, Path) and not source.is_file() else source
            for source in flatten(sources)
        ]
    except OSError as error:
        raise BadRequest(f"cannot read {error.filename}: {error.strerror}") from error


def flatten(sources: Any) -> Iterator[Path | Buffer]:
    if isinstance(sources, bytes | bytearray | memoryview):
        yield sources
    elif isinstance(sources, str | os.PathLike):
        path = Path(sources).expanduser()
        yield from _files_in(path) if path.is_dir() else [path]
    elif hasattr(sources, "read"):
        yield _binary(sources.read())
    elif isinstance(sources, Iterable):
        for source in sources:
            yield from flatten(source)
    else:
        raise BadRequest(f"ingest takes paths or GRIB bytes, not {type(sources).__name__}")


def _binary(content: Any) -> bytes:
    if not isinstance(content, bytes):
        raise BadRequest("open the GRIB file in binary mode, or give its path")
    return content


def _files_in(folder: Path) -> Iterator[Path]:
    for path in sorted(folder.iterdir()):
        if path.name.startswith(".") or path.suffix in SIDECARS:
            continue
        if path.is_dir():
            yield from _files_in(path)
        elif _is_a_note(path):
            _log.warning("left out %s, which is not GRIB", path)
        else:
            yield path


def _is_a_note(path: Path) -> bool:
    if not (_NOTES.fullmatch(path.name) and path.is_file() and os.access(path, os.R_OK)):
        return False
    with path.open("rb") as file:
        return not _MESSAGE.search(file.read(_HEAD_BYTES))
