"""A gateway's counts of requests: their days, their limits and their files."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake import grib
from cubelake.gateway.usage import counting
from cubelake.gateway.usage.counting import DAY, Tally
from cubelake.protocol.answer import SeriesRows
from tests.lake import Simulation


class Counter:
    def __init__(self, folder):
        self.folder, self.day = folder, 20_000
        self.tally = Tally(folder, lambda: self.day * DAY)
        self._variable = grib.describe(Simulation().field(0)).variable

    def ask(self, *streams):
        series = [SeriesRows(self._variable, stream, 0, 0, 0, 0) for stream in streams]
        self.tally.count("ana", [SimpleNamespace(series=series)], 600, 0)

    def save(self):
        asyncio.run(self.tally.save())

    def counted(self, days=90):
        counts = asyncio.run(self.tally.counts(days))
        names = ("".join(run.name for run in row.runs) for row in counts.rows)
        return dict(zip(names, (row[2:4] for row in counts.rows), strict=True)), counts.is_whole


@pytest.fixture
def counter(tmp_path):
    return Counter(tmp_path)


def test_days_are_added_up_and_only_ninety_are_kept(counter):
    for _ in range(95):
        counter.day += 1
        counter.ask("a", "a", "b")
        counter.save()
    counter.ask("a", "b")
    assert counter.counted(2) == ({"ab": (3, (1100, 700))}, True)
    assert counter.counted()[0]["ab"][0] == 91 and len([*counter.folder.iterdir()]) == 90


def test_a_full_day_goes_on_with_its_rows_and_says_that_it_lacks_others(counter, monkeypatch):
    monkeypatch.setattr(counting, "ROOM_A_DAY", 3)
    for streams in "ab", "c", "d", "c":
        counter.ask(*streams)
        counter.save()
    assert counter.counted() == ({"ab": (1, (300, 300)), "c": (2, (1200,))}, False)
    counter.day += 1
    counter.ask("d")
    assert counter.counted(1) == ({"d": (1, (600,))}, True)


def test_a_damaged_file_costs_its_own_counts_and_says_so(counter):
    counter.ask("a")
    counter.save()
    (path,) = counter.folder.iterdir()
    path.write_bytes(path.read_bytes()[:-3])
    counter.ask("b")
    counter.save()
    assert counter.counted() == ({"b": (1, (600,))}, False)


def test_counts_wait_in_memory_while_the_disk_is_full(counter, monkeypatch):
    def refuse(path, contents):
        raise OSError("No space left on device")

    counter.ask("a")
    with monkeypatch.context() as patch:
        patch.setattr(counting, "write_private", refuse)
        counter.save()
    counter.ask("a")
    counter.save()
    assert Counter(counter.folder).counted() == ({"a": (2, (1200,))}, True)
