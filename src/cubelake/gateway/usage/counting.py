"""This gateway's counts, with a file for each day. They never go through the catalog."""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Collection
from operator import add, attrgetter
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from cubelake.host.files import write_private
from cubelake.model.run_names import EACH_START, is_operational_forecast, simulation_name
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.delivery import sources_of
from cubelake.protocol.usage import DAYS_KEPT

log = logging.getLogger(__name__)
DAY, SAVE_EVERY = 86400, 30.0  # seconds
ROOM_A_DAY, ROOM_A_REPORT = 20_000, 50_000  # as in Sums
PUBLISHED_STARTS = "_"  # after a forecast's default name, it stands for those starts alone
Published = Callable[[str], Collection[str]]  # gives the published names of a default name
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
            runs, total = tuple(sorted(series)), sum(series.values())
            shares = [tuple(n * series[run] // total for run in runs) for n in (sent, crossed)]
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


def _series_by_run(results: list[SiteResult], published: Published) -> Counter[Run]:
    """It runs Python for each stream, and none for each series."""
    counts: Counter[Run] = Counter()
    for result in results:
        series = result.series
        samples = dict(zip(map(_STREAM, series), series, strict=True))
        for stream, count in Counter(map(_STREAM, series)).items():
            counts.update(_runs_of(result, samples[stream], count, published))
    return counts


def _runs_of(
    result: SiteResult, series: SeriesRows, count: int, published: Published
) -> Counter[Run]:
    """An operational forecast counts as one run, but its published starts are kept apart."""
    variable, names = series.variable, Counter({series.stream: count})
    if series.own_keys:
        variable = replace(variable, key=variable.key | series.own_keys)
    name = simulation_name(variable)
    is_start = is_operational_forecast(variable) and series.stream.startswith(name + "_")
    shown = published(name) if is_start else ()
    if series.stream.endswith(EACH_START) and (shown or not is_start):
        names.clear()
        lines = (
            own.timeline or own.expired for own in result.series if own.stream == series.stream
        )
        for line, alike in Counter(lines).items():
            names.update(dict.fromkeys(sources_of(series.stream, result.timelines[line]), alike))
    if not is_start:
        return Counter({Run(own, name): count for own, count in names.items()})
    apart = sum(count for own, count in names.items() if own in shown)
    return +Counter(
        {Run(name + PUBLISHED_STARTS, name): apart, Run(name, name): names.total() - apart}
    )
