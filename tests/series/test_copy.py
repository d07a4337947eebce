import contextlib
import shutil
from pathlib import Path

import eccodes
import numpy as np
import pytest

from cubelake import kernel
from cubelake.errors import CubelakeError, StorageFull
from cubelake.grib import decode, describe
from cubelake.grib.values import repacking
from cubelake.kernel import segments
from cubelake.model.pieces import PLAIN_COLUMN
from cubelake.node.series.segment import DamagedSegment, Segment, Slot
from tests import gribs
from tests.kernel.fields import Field, encode, random_ranges, read
from tests.lake import Simulation
from tests.series.nodes import CELLS, VOLUME, Bench, varied_fields

POINT, AREA, ALL = [[500, 501]], [[3, 90], [95, 96], [990, CELLS]], [[0, CELLS]]


@pytest.fixture(scope="module")
def pool():
    return varied_fields(np.random.default_rng(1), 150)


@pytest.fixture
def bench(tmp_path):
    return Bench(tmp_path)


def drawn(pool, count, seed=0):
    return [pool[at] for at in np.random.default_rng(seed).integers(len(pool), size=count)]


def test_any_cells_and_steps_have_eccodes_bytes(bench, pool, monkeypatch):
    monkeypatch.setattr(segments, "BAND_VALUES", 1 << 18)  # several bands
    bench.append(drawn(pool, 2400))
    assert bench.build() == 3
    assert bench.build() == 0
    for ranges in (POINT, AREA, ALL, [[CELLS - 1, CELLS]], [[14, 19]]):
        assert bench.check(ranges, 0, 2400) == 2400
    rng, served = np.random.default_rng(2), 0
    for _ in range(60):
        ranges = random_ranges(rng, CELLS)
        first, stride = int(rng.integers(2400)), int(rng.choice([1, 1, 2, 7, 24]))
        served += bench.check(ranges, first, int(rng.integers(1, 2500 // stride)), stride)
    assert served > 10_000


def test_few_steps_go_through_the_byte_index(bench, pool):
    bench.append(drawn(pool, 1024))
    bench.build()
    assert bench.check(ALL, 100, 3) == 0
    assert bench.check(ALL, 0, 4, 300) == 0
    assert bench.check(POINT, 0, 42, 24) == 42


def test_new_absent_and_released_steps_in_one_read(bench, pool):
    bench.append(drawn(pool, 200), first=50)
    bench.append(drawn(pool, 200, seed=1), first=300)
    bench.build()
    bench.append(drawn(pool, 30, seed=2), first=500)
    bench.release(100, 20)
    assert bench.check(POINT, 0, 600) == 380
    assert bench.build() == 1
    assert bench.check(POINT, 0, 600) == 410


def test_a_replaced_field_is_not_served_from_the_copy(bench, pool):
    bench.append(pool[:100])
    bench.build()
    bench.check(POINT, 0, 100)
    bench.append(pool[100:101], first=50)
    assert bench.check(AREA, 0, 100) == 99


def test_floats_stay_on_the_byte_index(bench, pool):
    eccodes = pytest.importorskip("eccodes")
    handle = eccodes.codes_new_from_message(encode(np.arange(CELLS) / 7.0).message)
    eccodes.codes_set(handle, "packingType", "grid_ieee")
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    opaque = read(message)
    opaque = opaque._replace(packing=type(opaque.packing)("other", CELLS))
    bench.append([*pool[:40], opaque, *pool[40:80]])
    assert (bench.build(), bench.build()) == (1, 0)
    assert bench.check(POINT, 0, 81) == 80


def test_release_and_delete_free_it(bench, pool):
    bench.append(drawn(pool, 1300))
    bench.build()
    whole = bench.disk.series.bytes
    assert whole == sum(path.stat().st_size for path in bench.files())
    bench.release(0, 1200)
    bench.build()
    assert len(bench.files()) == 1
    assert bench.disk.series.bytes < whole / 10
    assert bench.check(POINT, 0, 1300) == 100
    bench.disk.detach(VOLUME, Path.unlink)
    assert (bench.files(), bench.disk.used) == ([], 0)


def test_damage_anywhere_is_found_and_never_believed(bench, pool):
    bench.append(drawn(pool, 300))
    rng, slot = np.random.default_rng(3), Slot(VOLUME, 0, 0)
    for trial in range(40):
        assert bench.build() == 1
        (path,) = bench.files()
        stored = bytearray(path.read_bytes())
        at = int(rng.integers([64, 10_000, 12_000, len(stored)][trial % 4]))
        stored[at] ^= 1 << int(rng.integers(8))
        path.write_bytes(stored[:at] if trial % 5 == 0 else stored)
        with pytest.raises(DamagedSegment):
            list(Segment(path, slot).verify())
        assert bench.check(ALL, 0, 300) == 0
        assert bench.disk.counters["series_damaged"] == trial + 1


def test_a_foreign_segment_is_never_believed(tmp_path, pool):
    ours, theirs = Bench(tmp_path / "ours"), Bench(tmp_path / "theirs")
    ours.append(pool[:60])
    theirs.append(pool[60:120])
    ours.build(), theirs.build()
    shutil.copy(theirs.files()[0], ours.files()[0])
    assert ours.check(AREA, 0, 60) == 0
    assert ours.build() == 1
    assert ours.check(AREA, 0, 60) == 60
    shutil.copy(theirs.files()[0], ours.files()[0])  # now under a header that is held in memory
    assert ours.check(AREA, 0, 60) == 0


def test_a_damaged_field_is_left_out_and_reported(bench, pool):
    fields = [encode(np.random.default_rng(seed).random(CELLS)) for seed in range(60)]
    bench.append(fields)
    data = bench.disk.folder / f"{VOLUME}.data"
    stored = bytearray(data.read_bytes())
    stored[stored.index(fields[30].message) + 1500] ^= 1
    data.write_bytes(stored)
    assert (bench.build(), bench.build()) == (1, 0)
    assert bench.disk.damage == {VOLUME: {30}}
    del bench.held[0, 30]
    assert bench.check(ALL, 0, 60) == 59


def test_it_gives_way_to_fields(tmp_path, pool):
    def fill(bench, *, building):
        with contextlib.suppress(StorageFull):
            for first in range(0, 4000, 50):
                bench.append(pool[:50], first)
                if building:
                    bench.build()
        return first

    bench = Bench(tmp_path / "with", 3 << 20)
    assert fill(bench, building=True) == fill(Bench(tmp_path / "without", 3 << 20), building=False)
    assert bench.disk.counters["series_given_up"]
    assert bench.disk.used <= 3 << 20


def test_a_plain_column_gets_none(bench, pool):
    bench.append(pool, column=PLAIN_COLUMN)
    assert bench.build() == 0
    assert bench.check(POINT, 0, len(pool), column=PLAIN_COLUMN) == 0


def test_tiles_are_small(bench):
    messages = [Simulation(nside=32).field(day) for day in range(40)]
    bench.append([Field(one, describe(one).packing, decode(one)) for one in messages])
    bench.build()
    assert bench.check(POINT, 0, 40) == 40
    assert len(bench.tiles[0]) <= 1.1 * 8 * 40
    assert bench.check([[5, 1005]], 0, 40) == 40
    assert len(bench.tiles[0]) <= 2 * 1000 * 40


def test_a_damaged_tile_stays_within_its_rows(bench, pool):
    bench.append(pool)
    bench.build()
    bench.check(AREA, 0, len(pool))
    tile, rng = bytes(bench.tiles[0]), np.random.default_rng(4)
    out = np.zeros((len(pool) + 2, 101))
    for trial in range(2000):
        bad = np.frombuffer(tile, np.uint8).copy()
        bad[rng.integers([80, len(bad)][trial % 2], size=2)] = rng.integers(256, size=2)
        with contextlib.suppress(CubelakeError):
            kernel.decode_tile(bad, out, [[1, len(pool)]])
        with pytest.raises(CubelakeError):
            kernel.decode_tile(tile[: rng.integers(len(tile))], out, [[1, len(pool)]])
    assert not out[[0, -1]].any()


@pytest.mark.parametrize(
    ("edition", "packing"),
    [
        (1, "grid_second_order"),
        (2, "grid_complex"),
        (2, "grid_complex_spatial_differencing"),
        (2, "grid_jpeg"),
        (2, "grid_png"),
    ],
)
def test_compressed_packings_are_restated_for_the_copy(bench, edition, packing):
    messages = [
        gribs.message(
            {"decimalScaleFactor": seed % 3},
            edition=edition,
            packing=packing,
            bits=(12, 16, 20)[seed % 4 % 3],
            missing=0.2 * (seed % 2),
            values=None if packing != "grid_png" else np.arange(496) // 8 + seed,
            seed=seed,
        )
        for seed in range(24)
    ]
    messages.append(gribs.message(edition=edition, packing=packing, values=np.full(496, 3.5)))
    fields = [Field(one, describe(one).packing, decode(one)) for one in messages]
    assert fields[0].packing.kind == "other"
    bench.append(fields)
    assert (bench.build(), bench.build()) == (1, 0)
    assert len(bench.files()) == 1
    assert bench.check([[0, 496]], 0, 25) == 25
    assert bench.check([[7, 8]], 1, 5, 5) == 5


def test_a_field_that_is_restated_wrongly_stays_out(bench, monkeypatch):
    messages = [gribs.message(packing="grid_complex", seed=seed) for seed in range(20)]
    bench.append([Field(one, describe(one).packing, decode(one)) for one in messages])
    monkeypatch.setattr(repacking, "read_scaling", lambda field: (0.1, 0, 0))
    bench.build()
    assert bench.check([[0, 496]], 0, 20) == 0


def test_a_segment_that_is_rebuilt_under_a_reader_is_not_damaged(bench, pool):
    bench.append(pool[:20])
    bench.build()
    shelf, slot = bench.disk.series, Slot(VOLUME, 0, 0)
    old = shelf.segment(slot)
    bench.append(pool[20:40], 20)
    assert bench.build() == 1
    shelf.report_damage(slot, old)  # Its file was cut short when it was replaced.
    assert len(shelf.segment(slot).steps) == 40
    assert not bench.disk.counters["series_damaged"]


def test_constant_fields_in_complex_packing_get_a_copy(bench):
    message = gribs.message(packing="grid_complex_spatial_differencing")
    handle = eccodes.codes_new_from_message(message)
    eccodes.codes_set_values(handle, np.full(len(decode(message)), 7.0))
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    bench.append([Field(message, describe(message).packing, decode(message))] * 20)
    assert bench.build() == 1
    assert bench.check([[3, 9]], 0, 20) == 20
