"""An area's cold chunks are read past the page cache, until they are asked for a second time."""

import os
import weakref

import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.bench.driving import page_cache
from cubelake.kernel import layers, sheets
from cubelake.kernel.sheets import direct_counts
from cubelake.model.slices import slices_at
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
    for spares in (True, True, True, False):
        cut = site.cut(site.fields, [20_000, 20_001], spares_cache=spares)
        assert cut.is_cold and not cut.disks[0][0]
        assert cut.has_filled == bool(cached_bytes(site)) == (not spares)


def test_one_call_reads_several_disks_and_tells_what_each_has_left_and_done(site, tmp_path):
    (folder := tmp_path / "other").mkdir()
    empty_cache(other := Repairing(folder, site.fields, sealed.Code(1, 1)))
    slices = slices_at([(volume, *at) for volume in (1, 2) for at in site.fields] + [(3, 0, 0)])
    disks = [({1: site.volumes[NUMBER]}, slices[:1]), ({2: other.volumes[NUMBER]}, slices[1:])]
    asked = tuple((volumes, own.tobytes()) for volumes, own in disks)
    cells = np.array([25_000, 25_001]).tobytes()
    cut = sheets.cut_disks(asked, cells, 0, spares_cache=True, in_turns=False)
    expected = np.array([field.values[25_000] for field in site.fields.values()] * 2)
    assert kernel.values_of(cut.tile).tobytes() == expected.tobytes()
    assert [(left, fields, reads) for left, fields, _, reads in cut.disks] == [
        (b"", 32, 1),
        (slices[2].tobytes(), 32, 1),
    ]
    assert cut.disk_seconds > 0 and not cached_bytes(site) and not cached_bytes(other)


def test_a_shard_that_is_deleted_during_the_call_stays_open_until_its_end(site, monkeypatch):
    held, fd = site.volumes.pop(NUMBER), os.dup(site.file.fileno())
    site.volumes[NUMBER] = sealed.Sealed(site.head, fd, 0, held.stop, held.offset)
    close = weakref.finalize(site.volumes[NUMBER], os.close, fd)

    def delete_and_take(size):
        site.volumes.clear()
        os.unlink(site.file.name)
        site.file.close()
        return memoryview(bytearray(size))

    monkeypatch.setattr(sheets.buffers, "take", delete_and_take)
    cut = site.cut(site.fields, [40_000, 40_001])
    expected = np.array([field.values[40_000] for field in site.fields.values()])
    assert kernel.values_of(cut.tile).tobytes() == expected.tobytes() and not close.alive


def test_one_call_leaves_the_fields_that_the_disk_does_not_give(site):
    site.file.truncate(site.volumes[NUMBER].offset + site.length // 2)
    empty_cache(site)
    cut = site.cut(site.fields, [60_000, 60_001])
    assert cut.disks[0][0] and not cut.spans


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
