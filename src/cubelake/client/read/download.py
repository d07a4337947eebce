"""Turns the frames of a download into original messages in key order."""

import io
import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import numpy as np

from cubelake.client.progress import Progress
from cubelake.client.read.frames import ByteSource, FrameReader
from cubelake.client.resources.files import drafting
from cubelake.client.results.ledger import Ledger
from cubelake.client.results.marks import Marked, filling_note
from cubelake.client.results.series import merge
from cubelake.errors import CubelakeError, Missing
from cubelake.model.arrays import Ints
from cubelake.model.slices import rows_of
from cubelake.protocol.answer import End, Messages, SiteResult

OFFSET, LENGTH = range(2)  # of each message in the spool
COPY_BYTES = 4 << 20
MISSING_SUFFIX, FILLED_IN_SUFFIX = ".missing.txt", ".filled-in.txt"
INFERRED_SUFFIX = ".inferred.txt"


@dataclass
class Download(Marked):
    """What was written to a file."""

    path: Path
    fields: int
    bytes: int
    missing: list[Missing]

    def __fspath__(self) -> str:
        return os.fspath(self.path)


class GribBytes(bytes, Marked):
    """Messages end to end, as bytes that also carry the partial mark."""

    lengths: list[int]

    def messages(self) -> list[bytes]:
        stream = io.BytesIO(self)
        return [stream.read(length) for length in self.lengths]


def download_bytes(source: ByteSource, progress: Progress | None) -> GribBytes:
    spool = io.BytesIO()
    places, end = _spool(source, spool, progress)
    arrived = spool.getbuffer()
    grib = GribBytes(b"".join(arrived[start:stop] for start, stop in _joined(places)))
    grib.lengths = places[:, LENGTH].tolist()
    return grib.marked(end)


def save_download(path: Path, write: Callable[[Path], Download]) -> Download:
    """`write` fills a draft. GRIB has no place for a mark, so those are files beside it.

    A download never stands without its marks, and takes away those of an earlier one.
    """
    with drafting(path) as draft:
        download = write(draft)
        marks = {
            MISSING_SUFFIX: "".join(f"{entry}\n" for entry in download.missing),
            FILLED_IN_SUFFIX: f"{filling_note(download)}\n" if download.filled_in else "",
            INFERRED_SUFFIX: "".join(f"{key}\n" for key in download.inferred),
        }
        beside = {path.with_name(path.name + suffix): text for suffix, text in marks.items()}
        for file in filter(beside.get, beside):
            with drafting(file, like=path) as mark:
                mark.write_text(beside[file], "utf-8")
    for file, text in beside.items():
        if not text and os.path.isfile(file):
            file.unlink()
    return download


def download_file(
    source: ByteSource, path: Path, draft: Path, progress: Progress | None
) -> Download:
    """Writes `draft`, for the caller to rename to `path`."""
    arrivals = draft.with_name(draft.name + ".unsorted")
    with arrivals.open("w+b") as spool:
        places, end = _spool(source, spool, progress)
        ranges = _joined(places)
        is_in_order = ranges == [[0, spool.tell()]]
        if not is_in_order:
            with draft.open("wb") as ordered:
                for start, stop in ranges:
                    spool.seek(start)
                    for at in range(start, stop, COPY_BYTES):
                        ordered.write(spool.read(min(COPY_BYTES, stop - at)))
    if is_in_order:
        arrivals.replace(draft)  # Windows renames no file that is open.
    size = int(places[:, LENGTH].sum())
    return Download(path, len(places), size, end.missing).marked(end)


def _spool(source: ByteSource, spool: BinaryIO, progress: Progress | None) -> tuple[Ints, End]:
    """Write messages as they arrive. Returns each one's offset and length, in key order."""
    reader = FrameReader(source)
    ledger = Ledger(lambda *_: 2, lambda *shape: np.zeros(shape, np.int64))
    buffer = np.empty(COPY_BYTES, np.uint8).data
    for frame, length in reader:
        if isinstance(frame, Messages):
            places, spans = ledger.receive(frame)
            lengths, rows = np.frombuffer(frame.lengths, "<i8"), rows_of(spans.tobytes())
            if len(lengths) != len(rows) or lengths.sum() != length:
                raise CubelakeError(f"the messages from {frame.site} do not fit their frame")
            places[rows] = np.stack([spool.tell() + np.cumsum(lengths) - lengths, lengths], axis=1)
            for at in range(0, length, COPY_BYTES):
                spool.write(reader.fill(buffer[: length - at]))
            if progress:
                progress(*ledger.progress(frame))
        elif isinstance(frame, SiteResult):
            ledger.announce(frame)
        elif isinstance(frame, End):
            ledger.close(frame)
    ordered = [series.read(0, len(series)) for series in merge(ledger.fragments())]
    return np.concatenate([np.empty((0, 2), np.int64), *ordered]), ledger.end


def _joined(places: Ints) -> list[list[int]]:
    """[start, stop) of the spool, joined where messages already follow each other."""
    starts, stops = places[:, OFFSET], places.sum(axis=1)
    begins = np.ones(len(places), bool)
    begins[1:] = starts[1:] != stops[:-1]
    return np.stack([starts[begins], stops[np.roll(begins, -1)]], axis=1).tolist()
