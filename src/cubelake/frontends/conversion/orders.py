"""What a gateway and its workers say to each other."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO, Literal

import msgspec
import xxhash

from cubelake.errors import Missing, Unavailable

Format = Literal[
    "json", "csv", "wide-csv", "netcdf", "parquet", "covjson", "polytope", "grib", "zarr"
]
MEDIA: dict[Format, tuple[str, str]] = {  # content type and suffix
    "json": ("application/json", ".json"),
    "csv": ("text/csv", ".csv"),
    "wide-csv": ("text/csv", ".csv"),
    "netcdf": ("application/x-netcdf", ".nc"),
    "parquet": ("application/vnd.apache.parquet", ".parquet"),
    "covjson": ("application/prs.coverage+json", ".covjson"),
    "polytope": ("application/prs.coverage+json", ".covjson"),
    "grib": ("application/x-grib", ".grib"),
    "zarr": ("application/octet-stream", ""),  # one key of a store
}
CHUNK = 1 << 20


class Crop(msgspec.Struct):
    """What EDR can ask for and MARS keys, being a cross product, cannot."""

    lines: list[int] = []  # for a trajectory, whose vertices the points are: how many each has
    times: list[int] | None = None  # of each vertex
    levels: list[str] | None = None


class Order(msgspec.Struct):
    """`body` is a Query as JSON. For `polytope` it is that protocol's, and may lead to `grib`.

    For `zarr` it is a KeyOrder.
    """

    token: str
    format: Format
    body: bytes
    crop: Crop = msgspec.field(default_factory=Crop)
    lacking: list[str] = []  # runs that the caller misses, and that the file is to list as absent


class Assignment(msgspec.Struct):
    order: Order
    folder: str  # to write in
    most_bytes: int
    request_id: str


class Product(msgspec.Struct):
    path: str
    format: Format
    size: int
    fields: int
    missing: list[Missing]
    whole_bytes: int = 0
    site_bytes: int = 0
    read_bytes: int = 0
    snapshot: str | None = None
    inferred: list[str] = []
    unheard: list[str] = []
    filled_in: list[str] = []
    derived: bool = False  # GRIB that was packed anew
    checksums: list[int] = []  # of each chunk of the file
    content: bytes = b""  # of a store's key, which has no file


def checksums_of(path: Path) -> list[int]:
    """An answer may lie on the gateway's disk for an hour, so each chunk of it has a checksum."""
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
