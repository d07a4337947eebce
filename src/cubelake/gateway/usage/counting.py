"""This gateway's counts, with a file for each day. They never go through the catalog."""

import asyncio
import functools
import logging
from collections import Counter
from collections.abc import Callable, Collection
from operator import add, attrgetter
from pathlib import Path
from typing import NamedTuple

import msgspec

from cubelake.host.files import write_private
from cubelake.model.field import Variable
from cubelake.model.run_names import EACH_START, is_operational_forecast, simulation_name
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.delivery import sources_of
from cubelake.protocol.usage import DAYS_KEPT

log = logging.getLogger(__name__)
DAY, SAVE_EVERY = 86400, 30.0  # seconds
ROOM_A_DAY, ROOM_A_REPORT = 20_000, 50_000  # as in Sums
PUBLISHED_STARTS = "_"  # after a forecast's default name, it stands for those starts alone
Published = Callable[[str], Collection[str]]  # gives the published names of a default name
FEW_STREAMS = 4  # are quicker to count one by one
_STREAM = attrgetter("stream")


class Run(NamedTuple):
    name: str  # as users know it
    default_name: str  # whose record has its project


class Row(NamedTuple):
    """One analyst's requests for the same runs. The bytes are each run's share."""

    analyst: str
    runs: tuple[Run, ...]
    requests: int
    bytes: tuple[int, ...]
    site_bytes: tuple[int, ...]


class Counts(msgspec.Struct):
    rows: list[Row]
    is_whole: bool = True


class Sums:
    """Rows that have at most `room` runs in all. Further ones are left out, which it notes."""

    def __init__(self, room: int) -> None:
        self._rows: dict[tuple[str, tuple[Run, ...]], Row] = {}
        self._room, self._is_whole = room, True

    def add(self, row: Row) -> None:
        if known := self._rows.get(key := row[:2]):
            sent = tuple(map(add, known.bytes, row.bytes))
            crossed = tuple(map(add, known.site_bytes, row.site_bytes))
            self._rows[key] = Row(*known[:2], known.requests + row.requests, sent, crossed)
        elif len(row.runs) <= self._room:
            self._rows[key], self._room = row, self._room - len(row.runs)
        else:
            self._is_whole = False

    def add_all(self, counts: Counts) -> None:
        self._is_whole &= counts.is_whole
        for row in counts.rows:
            self.add(row)

    def counts(self) -> Counts:
        return Counts([*self._rows.values()], self._is_whole)


class Tally:
    """Its memory has only the requests since it last saved."""

    def __init__(
        self, folder: Path, now: Callable[[], float], published: Published = lambda name: ()
    ) -> None:
        self._folder, self._now, self._published = folder, now, published
        self._unsaved, self._using_files = Sums(ROOM_A_DAY), asyncio.Lock()

    def count(self, analyst: str, results: list[SiteResult], sent: int, crossed: int) -> None:
        """Divides an answer's bytes among its runs, by how many series each has in it."""
        if series := _series_by_run(results, self._published):
            runs, counts = zip(*sorted(series.items()), strict=True)
            total = sum(counts)
            shares = zip(*[(sent * n // total, crossed * n // total) for n in counts], strict=True)
            self._unsaved.add(Row(analyst, runs, 1, *shares))

    async def counts(self, days: int) -> Counts:
        """Returns the sums over so many days, of which today is the last."""
        async with self._using_files:
            paths = [self._path(self._today() - ago) for ago in range(days)]
            return await asyncio.to_thread(_sum_of, paths, self._unsaved.counts(), ROOM_A_REPORT)

    async def save(self) -> None:
        """What cannot be written stays in memory for the next try."""
        async with self._using_files:
            new, self._unsaved = self._unsaved.counts(), Sums(ROOM_A_DAY)
            try:
                if new != Counts([]):
                    await asyncio.to_thread(self._add_to_file, self._today(), new)
            except OSError as error:
                log.warning("the counts of requests cannot be saved: %s", error)
                self._unsaved.add_all(new)

    def _add_to_file(self, day: int, new: Counts) -> None:
        """Old days go by their number, so that a wrong clock cannot delete them all."""
        others = set(self._folder.glob("usage-of-day-*[0-9]")) - {path := self._path(day)}
        for old in sorted(others)[: 1 - DAYS_KEPT]:
            old.unlink()
        write_private(path, msgspec.msgpack.encode(_sum_of([path], new, ROOM_A_DAY)))

    def _today(self) -> int:
        return int(self._now() // DAY)

    def _path(self, day: int) -> Path:
        return self._folder / f"usage-of-day-{day:06}"


def _sum_of(paths: list[Path], new: Counts, room: int) -> Counts:
    sums = Sums(room)
    for path in paths:
        sums.add_all(_read(path))
    sums.add_all(new)
    return sums.counts()


def _read(path: Path) -> Counts:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=Counts)
    except FileNotFoundError:
        return Counts([])
    except (OSError, ValueError, msgspec.DecodeError) as error:
        log.warning("the counts in %s cannot be read: %s", path, error)
        return Counts([], is_whole=False)


def _series_by_run(results: list[SiteResult], published: Published) -> dict[Run, int]:
    """It runs Python for each stream, and none for each series."""
    counts: dict[Run, int] = {}
    for result in results:
        streams = list(map(_STREAM, result.series))
        samples = dict(zip(streams, result.series, strict=True))
        among = Counter(streams).__getitem__ if len(samples) > FEW_STREAMS else streams.count
        for stream, sample in samples.items():
            for run, count in _runs_of(result, sample, among(stream), published):
                counts[run] = counts.get(run, 0) + count
    return counts


def _runs_of(
    result: SiteResult, series: SeriesRows, count: int, published: Published
) -> list[tuple[Run, int]]:
    """An operational forecast counts as one run, but its published starts are kept apart."""
    variable, names = series.variable, {series.stream: count}
    key = variable.key | series.own_keys if series.own_keys else variable.key
    name, is_forecast = _named((*key.items(),), variable.axes, variable.step_type)
    is_start = is_forecast and series.stream.startswith(name + "_")
    shown = published(name) if is_start else ()
    if series.stream.endswith(EACH_START) and (shown or not is_start):
        names = Counter()
        lines = (
            own.timeline or own.expired for own in result.series if own.stream == series.stream
        )
        for line, alike in Counter(lines).items():
            names.update(dict.fromkeys(sources_of(series.stream, result.timelines[line]), alike))
    if not is_start:
        return [(Run(own, name), count) for own, count in names.items()]
    apart = sum(count for own, count in names.items() if own in shown)
    parts = (name + PUBLISHED_STARTS, apart), (name, sum(names.values()) - apart)
    return [(Run(own, name), count) for own, count in parts if count]


@functools.lru_cache(1024)
def _named(
    key: tuple[tuple[str, str], ...], axes: tuple[str, ...], step_type: str
) -> tuple[str, bool]:
    """A variable's default name, and whether it is of an operational forecast."""
    variable = Variable(dict(key), axes, step_type=step_type)
    return simulation_name(variable), is_operational_forecast(variable)
