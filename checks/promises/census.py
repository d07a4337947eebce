"""Lists a node's files, and the whole GRIB messages in each, without asking the node."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from checks.promises import stripes
from checks.promises.record import Census, Found, StoredFile, digest


def take_census(node: str, folder: Path, *, after_cleanup: bool = True) -> Census:
    files = []
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # the node is running
            disk_bytes = path.stat().st_blocks * 512
            name, content = (
                path.relative_to(folder).as_posix(),
                b"" if path.is_dir() else path.read_bytes(),
            )
            if path.suffix == stripes.SUFFIX:
                files.append(StoredFile(name, disk_bytes, [], content))
            else:
                files.append(StoredFile(name, disk_bytes, list(messages_in(content))))
    return Census(node=node, files=files, after_cleanup=after_cleanup)


def contents(folder: Path) -> set[tuple[str, int]]:
    """Each file's path and digest."""
    files = (path for path in folder.rglob("*") if path.is_file())
    return {(path.relative_to(folder).as_posix(), digest(path.read_bytes())) for path in files}


def messages_in(content: bytes) -> Iterator[Found]:
    start = content.find(b"GRIB")
    while start >= 0:
        stop = start + int.from_bytes(content[start + 8 : start + 16])
        if start < stop <= len(content) and content.endswith(b"7777", start, stop):
            yield Found(digest(content[start:stop]), start, stop)
        start = content.find(b"GRIB", start + 4)
