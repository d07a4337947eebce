"""Messages that are kept to be sent, or sent again: in memory up to a limit, then on disk."""

import os
import tempfile
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import IO, NamedTuple, Protocol, cast

from cubelake.client.resources.scratch import scratch_folder
from cubelake.errors import BadGrib, TooLarge
from cubelake.grib.messages.files import require_unchanged
from cubelake.host import buffers
from cubelake.model.arrays import Buffer

IN_MEMORY = 256 << 20
READ_BYTES = 1 << 20


class Readable(Protocol):
    """A file that has no path."""

    def pieces(self, offset: int, length: int) -> Iterator[bytes]: ...


class FileRange(NamedTuple):
    file: Path | Readable
    offset: int
    length: int
    status: os.stat_result | None = None  # of a user's file, from before it was surveyed

    def follows(self, other: "FileRange") -> bool:
        return self.offset == other.offset + other.length and self.file == other.file


Kept = Buffer | FileRange


def size_of(message: Kept) -> int:
    return message.length if isinstance(message, FileRange) else len(message)


class Spool:
    def __init__(self, room: int | None = None) -> None:
        self._room = IN_MEMORY if room is None else room
        self._file: IO[bytes] | None = None
        self._seeking = threading.Lock()  # Windows has no pread.

    def limit(self, room: int) -> None:
        """At most so many more bytes stay in memory."""
        self._room = min(self._room, room)

    def keep(self, message: Buffer) -> Kept:
        """The caller may reuse its buffer afterwards."""
        if isinstance(message, memoryview) and message.obj.__class__ is bytes:
            whole = cast(bytes, message.obj)
            message = whole if len(whole) == len(message) else message  # needs no copy
        if len(message) <= self._room:
            self._room -= len(message)
            if isinstance(message, bytes) or len(message) < buffers.GRAIN:
                return bytes(message)
            copy = buffers.take(len(message))
            copy[:] = message
            return copy
        try:
            if self._file is None:
                self._file = tempfile.TemporaryFile(dir=scratch_folder())  # noqa: SIM115
            with self._seeking:
                offset = self._file.seek(0, os.SEEK_END)
                self._file.write(message)
                self._file.flush()
        except OSError as error:
            raise TooLarge(
                f"cannot keep messages in {scratch_folder()}: {error.strerror}"
            ) from error
        return FileRange(self, offset, len(message))

    def pieces(self, offset: int, length: int) -> Iterator[bytes]:
        assert self._file
        for at in range(offset, offset + length, READ_BYTES):
            with self._seeking:
                piece = read_at(self._file, at, min(READ_BYTES, offset + length - at))
            yield piece

    def close(self) -> None:
        if self._file:
            self._file.close()


def chunks(messages: Iterable[Kept]) -> Iterator[Buffer]:
    """The messages' bytes. Neighbours in a file are read together, a megabyte at a time."""
    run: FileRange | None = None
    for message in messages:
        if run and isinstance(message, FileRange) and message.follows(run):
            run = run._replace(length=run.length + message.length)
            continue
        if run:
            yield from _read(run)
        if isinstance(message, FileRange):
            run = message
        else:
            run = None
            yield message
    if run:
        yield from _read(run)


def whole(message: Kept) -> Buffer:
    if not isinstance(message, FileRange):
        return message
    room, filled = buffers.take(message.length), 0
    for chunk in _read(message):
        room[filled : filled + len(chunk)], filled = chunk, filled + len(chunk)
    return room


def read_at(file: IO[bytes], offset: int, size: int) -> bytes:
    file.seek(offset)
    return file.read(size)


def _read(extent: FileRange) -> Iterator[bytes]:
    file, offset, stop = extent.file, extent.offset, extent.offset + extent.length
    try:
        if not isinstance(file, Path):
            yield from file.pieces(offset, extent.length)
            return
        with file.open("rb", 0) as opened:
            while offset < stop:
                data = read_at(opened, offset, min(READ_BYTES, stop - offset))
                if not data:
                    raise BadGrib(f"{file} was cut while it was being sent")
                offset += len(data)
                yield data
            if extent.status:
                require_unchanged(file, extent.status, file.stat())
    except OSError as error:
        raise BadGrib(f"cannot read {file} again: {error.strerror}") from error
