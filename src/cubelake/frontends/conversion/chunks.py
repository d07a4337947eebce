"""An answer may lie on the gateway's disk for an hour, so each chunk of it has a checksum."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO

import xxhash

from cubelake.errors import Unavailable

CHUNK = 1 << 20


def checksums_of(path: Path) -> list[int]:
    with path.open("rb") as file:
        return list(map(xxhash.xxh3_64_intdigest, iter(partial(file.read, CHUNK), b"")))


def checked_chunks(
    file: BinaryIO, checksums: list[int], span: range | None = None
) -> Iterator[bytes]:
    """The whole file, or that span of its bytes."""
    start, stop = (0, len(checksums) * CHUNK) if span is None else (span.start, span.stop)
    for at in range(file.seek(start - start % CHUNK), stop, CHUNK):
        if xxhash.xxh3_64_intdigest(chunk := file.read(CHUNK)) != checksums[at // CHUNK]:
            raise Unavailable("the answer's file was damaged on the gateway's disk: ask again")
        yield chunk[max(start - at, 0) : stop - at]
