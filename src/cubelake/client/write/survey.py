"""Finds each field's step before anything is sent. New variables are named side by side."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

from cubelake import grib
from cubelake.client.resources.threads import THREADS
from cubelake.client.write.spool import FileRange, Kept, Spool
from cubelake.errors import BadGrib, BadRequest
from cubelake.grib.naming.stated import holds_stated
from cubelake.model.arrays import Buffer

T = TypeVar("T")
StepName = tuple[str, int, int]  # the default stream, base and lead

NAMED_AT_ONCE = 16  # A few new variables are best learned first: all later fields are of them.
LARGE_BYTES = 4 << 20  # Copying such a field takes about as long as naming it.
PUT_OFF_BYTES = 64 << 20
RUN_FIELDS = 32  # Neighbours go to one thread, since an ensemble's members teach each other.


class _Found(NamedTuple):
    source: Path | None
    offset: int
    field: Buffer

    def name(self, look: Callable[[Buffer, Mapping[str, str]], T], keys: Mapping[str, str]) -> T:
        try:
            return look(self.field, keys)
        except BadGrib as error:
            file = f"{self.source}: " if self.source else ""
            raise BadGrib(f"{file}at byte {self.offset}: {error}") from error


def survey(
    sources: Iterable[Path | Buffer],
    overrides: Mapping[str, str],
    spool: Spool,
    see: Callable[[Buffer], None] = lambda field: None,
    on_rescue_label: Callable[[], None] = lambda: None,
) -> Iterator[tuple[StepName, Kept]]:
    """Each field's step, and where to find its bytes again, in the order given."""
    queue: list[tuple[StepName | _Found, Kept]] = []
    unknown = put_off_bytes = 0
    for source in sources:
        for found, kept in _fields(source, spool, on_rescue_label):
            see(found.field)
            step = found.name(grib.glance, overrides)
            if step is None:
                unknown += 1
                gains_nothing = len(found.field) >= LARGE_BYTES or holds_stated(found.field)
                if unknown <= NAMED_AT_ONCE or gains_nothing:
                    step = found.name(grib.peek, overrides)
            if step is None:
                # The caller may reuse its buffer meanwhile.
                queue.append((found._replace(field=bytes(found.field)), kept))
                put_off_bytes += len(found.field)
            elif queue:
                queue.append((step, kept))
            else:
                yield step, kept
            if put_off_bytes >= PUT_OFF_BYTES:
                yield from _named(queue, overrides)
                queue, put_off_bytes = [], 0
    yield from _named(queue, overrides)


def _named(
    queue: list[tuple[StepName | _Found, Kept]], overrides: Mapping[str, str]
) -> Iterator[tuple[StepName, Kept]]:
    def name_run(start: int) -> list[tuple[StepName, Kept]]:
        return [
            (step.name(grib.peek, overrides) if isinstance(step, _Found) else step, kept)
            for step, kept in queue[start : start + RUN_FIELDS]
        ]

    with ThreadPoolExecutor(THREADS, "cubelake-survey") as threads:
        for run in threads.map(name_run, range(0, len(queue), RUN_FIELDS)):
            yield from run


def _fields(
    source: Path | Buffer, spool: Spool, on_rescue_label: Callable[[], None]
) -> Iterator[tuple[_Found, Kept]]:
    path = source if isinstance(source, Path) else None
    try:
        on_disk = path and path.is_file() and not grib.is_compressed(path)  # a pipe is no file
        status = path.stat() if path and on_disk else None
        for offset, length, fields in grib.locate(source, on_rescue_label):
            for field in fields:
                found = _Found(path, offset, field)
                if path and status and len(field) == length:
                    yield found, FileRange(path, offset, length, status)
                else:
                    yield found, spool.keep(field)
    except OSError as error:
        raise BadRequest(f"cannot read {error.filename}: {error.strerror}") from error
