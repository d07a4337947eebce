"""Finds whole GRIB messages on a node's disk, knowing nothing of how the node arranges them."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from checks.promises.record import Census, digest


def take_census(node: str, folder: Path) -> Census:
    digests: set[int] = set()
    disk_bytes = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):  # the node is running
            disk_bytes += path.stat().st_blocks * 512
            digests.update(map(digest, _messages(path.read_bytes())))
    return Census(node=node, digests=sorted(digests), disk_bytes=disk_bytes)


def _messages(content: bytes) -> Iterator[bytes]:
    start = content.find(b"GRIB")
    while start >= 0:
        stop = start + int.from_bytes(content[start + 8 : start + 16])
        if start < stop <= len(content) and content.endswith(b"7777", start, stop):
            yield content[start:stop]
        start = content.find(b"GRIB", start + 4)
