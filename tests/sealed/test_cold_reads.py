"""An area's cold chunks are read past the page cache, until they are asked for a second time."""

import asyncio
import os
from collections import Counter

import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.bench.driving import page_cache
from cubelake.flow.disk_queue import DiskQueue
from cubelake.kernel import layers, sheets, tasks
from cubelake.kernel.sheets import direct_counts
from cubelake.model.slices import slices_at
from cubelake.node.reads.native import Mailbox, NativeReads
from cubelake.sealed.write import planning
from tests.sealed import test_cubes
from tests.sealed.test_damage import Repairing
from tests.sealed.volumes import NUMBER

pytestmark = pytest.mark.parametrize("form", ["cubes"], indirect=True)
SIDE = 256


@pytest.fixture(scope="module")
def fields():
    with pytest.MonkeyPatch.context() as patch:
        square = "GRIB2", {"Ni": SIDE, "Nj": SIDE}, layers.TILES_OF_ROWS
        patch.setitem(test_cubes.GRIDS, "square", square)
        patch.setattr(test_cubes, "patchwork", lambda rng, cells, _: rng.random(cells))
        return test_cubes.series_on("square", 32, np.random.default_rng(0))[0]


@pytest.fixture
def site(tmp_path, monkeypatch, fields):
    monkeypatch.setattr(planning, "CHUNK_BYTES", 32 << 10)
    site = Repairing(tmp_path, fields, sealed.Code(1, 1))
    empty_cache(site)
    if cached_bytes(site):
        pytest.skip("this file system keeps its files in memory")
    return site


def empty_cache(site):
    os.fsync(site.file.fileno())
    os.posix_fadvise(site.file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def cached_bytes(site):
    return int(page_cache._cached_pages(site.file.fileno()).sum())


def direct_reads(site, pieces):
    """For a cell of each of these pieces, of which a belt of eight rows has four."""
    assert site.volumes[NUMBER].head.sheets["piece_cells"][0] == 2 * SIDE
    cells = np.array([piece // 4 * 8 * SIDE + piece % 4 * SIDE // 4 for piece in pieces])
    before = direct_counts()["direct_reads"]
    site.check_values(list(site.fields), cells[:, None] + [0, 1])
    return direct_counts()["direct_reads"] - before


def test_only_a_second_read_of_the_same_cells_fills_the_page_cache(site):
    assert direct_reads(site, [3, 4, 20]) == 2 and not cached_bytes(site)
    assert direct_reads(site, [3, 4, 20]) == 0 and cached_bytes(site)


def test_a_point_goes_through_the_page_cache_the_second_time(site):
    assert direct_reads(site, [2]) == 1 and not cached_bytes(site)
    assert direct_reads(site, [2]) == 0 and cached_bytes(site)


def test_what_has_left_the_page_cache_must_be_asked_for_twice_again(site):
    assert [direct_reads(site, [8]) for _ in range(3)] == [1, 0, 0]
    empty_cache(site)
    assert [direct_reads(site, [8]) for _ in range(2)] == [1, 0]


def test_a_read_that_spares_the_page_cache_never_fills_it(site):
    slices = slices_at([(NUMBER, *address) for address in site.fields]).tobytes()
    ranges = np.array([20_000, 20_001]).tobytes()
    for spares in (True, True, True, False):
        cut = sheets.cut_at_once(site.volumes, slices, ranges, 0, sheets.Reach(spares_cache=spares))
        assert cut.is_cold and not cut.others
        assert cut.has_filled == bool(cached_bytes(site)) == (not spares)


def test_a_read_at_once_can_leave_out_the_fields_of_other_volumes(site):
    slices = slices_at([*((NUMBER, *address) for address in site.fields), (NUMBER + 1, 0, 0)])
    for _ in range(2):
        site.check_values(list(site.fields), [25_000, 25_001])
    asked = site.volumes, slices.tobytes(), np.array([25_000, 25_001]).tobytes(), 0
    reach = sheets.Reach(1 << 22, all_or_none=True, only_cached=True)
    assert sheets.cut_at_once(*asked, reach).gave_up
    cut = sheets.cut_at_once(*asked, reach._replace(partly=True))
    expected = np.array([field.values[25_000] for field in site.fields.values()])
    assert not cut.gave_up and kernel.values_of(cut.tile).tobytes() == expected.tobytes()
    assert cut.others.startswith(slices[-1].tobytes()) and len(cut.others) == 8 * sheets.PART_WIDTH


def cut_as_tasks(site, cells, **reach):
    slices = slices_at([(NUMBER, *address) for address in site.fields]).tobytes()
    mailbox, cuts = tasks.new_mailbox(bell := os.eventfd(0)), {}
    for cell in cells:
        ranges, own = np.array([cell, cell + 1]).tobytes(), sheets.Reach(spares_cache=True, **reach)
        sheets.begin_cut(site.volumes, slices, ranges, 0, own, b"", (mailbox, cell))
    while len(cuts) < len(cells):
        os.eventfd_read(bell)
        cuts |= {cell: sheets.Cut(*cut) for (_, cell), cut, *_ in tasks.empty_mailbox(mailbox)}
    return cuts


def test_tasks_cut_cold_cells_unless_they_may_not_wait_or_read_so_much(site):
    for reach in {"only_cached": True}, {"most_bytes": 100}:
        assert cut_as_tasks(site, [50_000], **reach)[50_000].gave_up
    for cell, cut in cut_as_tasks(site, range(30_000, 60_000, 301)).items():
        expected = np.array([field.values[cell] for field in site.fields.values()])
        assert cut.is_cold and kernel.values_of(cut.tile).tobytes() == expected.tobytes()
    assert not cached_bytes(site)


def test_reads_that_were_not_waited_for_spoil_no_later_ones(site):
    """Nothing but the task keeps an abandoned read's arguments alive."""
    native = NativeReads(Mailbox(), DiskQueue(), Counter())

    def begin(cell):
        slices = slices_at([(NUMBER, *address) for address in site.fields]).tobytes()
        asked = site.volumes, slices, np.array([cell, cell + 1]).tobytes(), 0
        return native.run(sheets.begin_cut, *asked, sheets.Reach(spares_cache=True), b"")

    async def scene():
        for cell in range(30_000, 60_000, 500):
            empty_cache(site)
            for abandoned in cell, cell - 30_000:
                begin(abandoned).cancel()
            cut = sheets.Cut(*await begin(cell - 30_000))
            expected = np.array([field.values[cell - 30_000] for field in site.fields.values()])
            assert kernel.values_of(cut.tile).tobytes() == expected.tobytes()
            begin(cell + 250).cancel()
            site.check_values(list(site.fields), [cell - 30_000, cell - 29_990])
        while not np.isnan(native.oldest()):
            await asyncio.sleep(0.01)

    asyncio.run(scene())


def test_a_task_wants_the_bytes_that_the_disk_does_not_give(site):
    site.file.truncate(site.volumes[NUMBER].offset + site.length // 2)
    empty_cache(site)
    cut = cut_as_tasks(site, [60_000])[60_000]
    assert cut.wanted and cut.others and not cut.spans


def test_what_the_page_cache_has_is_taken_from_it(site):
    os.pread(site.file.fileno(), 1 << 30, 0)
    assert direct_reads(site, [5, 6, 21]) == 0


def test_a_shallow_sheets_short_gaps_are_read_too(site):
    assert direct_reads(site, [7, 9, 12, 30]) == 2


def test_a_deep_sheets_are_until_they_add_a_twelfth(site, tmp_path, monkeypatch):
    monkeypatch.setattr(planning, "CHUNK_BYTES", 96 << 10)
    monkeypatch.setattr(planning, "LARGEST_CHUNK_BYTES", 96 << 10)
    (folder := tmp_path / "deep").mkdir()
    fields = {(0, at): field for at, field in enumerate(3 * list(site.fields.values()))}
    empty_cache(deep := Repairing(folder, fields, sealed.Code(1, 1)))
    assert direct_reads(deep, [7, 9]) == 2
    assert direct_reads(deep, [*range(10, 15), *range(16, 21), *range(22, 27)]) == 2


def test_a_read_of_more_than_fits_at_once_is_whole(site):
    assert site.length > 4 << 20
    assert direct_reads(site, range(SIDE // 2)) == 2


def test_what_a_direct_read_cannot_give_comes_from_another_shard(site):
    site.file.truncate(site.volumes[NUMBER].offset + site.length // 2)
    empty_cache(site)
    assert direct_reads(site, [11, 100]) and site.asked
