"""Whatever `ingest` is given, as files and bytes."""

import os
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

from cubelake.errors import BadRequest
from cubelake.grib.messages.bundles import is_a_note, is_hidden
from cubelake.model.arrays import Buffer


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
        if is_hidden(path):
            continue
        if path.is_dir():
            yield from _files_in(path)
        elif not (_is_readable(path) and is_a_note(path, partial(_opened, path))):
            yield path


def _is_readable(path: Path) -> bool:
    return path.is_file() and os.access(path, os.R_OK)


def _opened(path: Path) -> BinaryIO:
    return path.open("rb")
