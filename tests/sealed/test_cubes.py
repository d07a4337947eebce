"""Sheets of cubes: their tiles on every kind of grid, their block sums, and what stays records."""

import eccodes
import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.grib.messages.sections import only_field
from cubelake.kernel import blocks, layers
from cubelake.kernel.sheets import Cutting
from cubelake.model.slices import rows_of
from cubelake.sealed.write import planning, tiles
from cubelake.sealed.write import sheets as writing
from tests.kernel.fields import patchwork, random_ranges, with_holes
from tests.sealed.volumes import NUMBER, Site, field_of

pytestmark = pytest.mark.parametrize("form", ["cubes"], indirect=True)
HEALPIX = {"gridType": "healpix", "Nside": 16, "numberOfDataPoints": 3072}
GRIDS = {
    "regular": ("GRIB2", {"Ni": 101, "Nj": 37}, layers.TILES_OF_ROWS),
    "regular in GRIB1": ("regular_ll_sfc_grib1", {"Ni": 70, "Nj": 41}, layers.TILES_OF_ROWS),
    "reduced": ("reduced_gg_pl_32_grib2", {}, layers.TILES_OF_ROWS),
    "reduced in GRIB1": ("reduced_gg_pl_32_grib1", {}, layers.TILES_OF_ROWS),
    "projected": ("polar_stereographic_sfc_grib2", {"Nx": 53, "Ny": 66}, layers.TILES_OF_ROWS),
    "ring": ("GRIB2", HEALPIX | {"orderingConvention": "ring"}, layers.TILES_OF_ROWS),
    "nested": ("GRIB2", HEALPIX | {"orderingConvention": "nested"}, layers.TILES_NESTED),
    "one row": ("GRIB2", {"Ni": 3001, "Nj": 1}, layers.TILES_IN_LINE),
}


def series_on(grid, steps, rng, holes=False):
    sample, keys, _ = GRIDS[grid]
    handle, fields = eccodes.codes_grib_new_from_samples(sample), {}
    for key, value in keys.items():
        eccodes.codes_set(handle, key, value)
    sides = [keys[key] for key in ("Ni", "Nj", "Nx", "Ny") if key in keys]
    cells = int(np.prod(sides)) if sides else eccodes.codes_get(handle, "numberOfDataPoints")
    eccodes.codes_set(handle, "bitmapPresent", int(holes))
    for step in range(steps):
        values = patchwork(rng, cells, 12)
        values = np.nan_to_num(with_holes(rng, values), nan=9999) if holes else values
        eccodes.codes_set(handle, "bitsPerValue", 24 if step % 2 else 13)
        eccodes.codes_set_values(handle, values)
        if "grib1" not in sample:
            eccodes.codes_set(handle, "packingType", "grid_ccsds")
        fields[0, step] = field_of(eccodes.codes_get_message(handle))
    eccodes.codes_release(handle)
    return fields, cells


@pytest.mark.parametrize("holes", [False, True])
@pytest.mark.parametrize("grid", GRIDS)
def test_every_grid_is_tiled_and_gives_its_values_and_messages(tmp_path, monkeypatch, grid, holes):
    monkeypatch.setattr(writing, "SLAB_BYTES", 40_000)
    rng = np.random.default_rng(len(grid))
    fields, cells = series_on(grid, 41, rng, holes)
    site = Site(tmp_path, fields, sealed.Code(3, 1), own=1)
    assert site.volumes[NUMBER].head.sheets["tile_order"].tolist() == [GRIDS[grid][2]]
    for addresses in [list(fields), [(0, 40), (0, 3), (0, 33), (0, 3)]]:
        site.check_messages(addresses)
        for ranges in [[0, cells], [cells - 1, cells], *(random_ranges(rng, cells) for _ in "abc")]:
            site.check_values(addresses, ranges)


@pytest.mark.parametrize("grid", ["regular", "ring", "nested"])
def test_shards_that_cut_their_own_strips_give_the_whole_between_them(tmp_path, grid):
    fields, cells = series_on(grid, 40, np.random.default_rng(1), holes=True)
    site, ranges, parts = Site(tmp_path, fields, sealed.Code(3, 0)), np.array([[5, cells - 9]]), []
    for shard in range(3):
        site.hold(shard)
        how = Cutting(skipped_shards=0b111 ^ 1 << shard)
        (part,) = site.serve(sealed.values, list(fields), ranges, how).parts
        parts.append((part.buffers[0], part.spans))
    [(pieces, spans)] = kernel.join_tiles(parts)
    found = np.empty((len(fields), cells - 14))
    kernel.decode_tile(b"".join(pieces), found, [0, len(fields)])
    wide = np.zeros((len(fields), found.shape[1] + 20))
    kernel.decode_tile(b"".join(pieces), wide, [0, len(fields)], (1, 1 + found.shape[1]))
    assert wide.tobytes() == np.pad(found, [(0, 0), (1, 19)]).tobytes()
    assert site.wrong_values(list(fields), ranges, dict(zip(rows_of(spans), found))) == []  # noqa: B905


def test_a_belt_of_a_grid_in_rows_has_eight_of_them():
    cells, _ = tiles.of_rows(np.full(20, 100)).belts(2000)
    assert cells.tolist() == [0, 800, 1600, 2000]


def test_a_square_of_a_grid_in_rows_lies_in_a_few_tiles(tmp_path, monkeypatch):
    monkeypatch.setattr(planning, "CHUNK_BYTES", 1)
    fields, cells = series_on("regular", 64, np.random.default_rng(2))
    site = Site(tmp_path, fields)
    site.check_values(list(fields), [[101 * row + 40, 101 * row + 48] for row in range(8, 16)])
    assert site.served.read_bytes < 4 * 64 / cells * site.length


@pytest.mark.parametrize("grid", ["regular", "reduced", "nested"])
def test_block_sums_are_right_wherever_slabs_end(tmp_path, monkeypatch, grid):
    monkeypatch.setattr(blocks, "FEWEST_CELLS", 1000)
    monkeypatch.setattr(writing, "SLAB_BYTES", 30_000)
    fields, cells = series_on(grid, 35, np.random.default_rng(3), holes=True)
    site = Site(tmp_path, fields)
    planes = {}
    for plane in planning.PLANES:
        count = -(-cells // (blocks.SMALL if plane <= planning.MISSING else blocks.LARGE))
        planes[plane] = site.values(list(fields), [0, count], plane)
    for row, field in enumerate(fields.values()):
        unit = 2.0**field.packing.binary_scale
        integers = np.nan_to_num(np.rint((field.values - field.packing.reference) / unit))
        both = np.stack([integers, np.isnan(field.values)])
        small, large = (np.add.reduceat(both, range(0, cells, n), axis=1) for n in (64, 4096))
        got = {plane: rows[row] for plane, rows in planes.items()}
        assert np.array_equal([got[planning.SUMS], got[planning.MISSING]], small)
        whole = got[planning.HIGHS] * 2**blocks.LOW_BITS + got[planning.LOWS]
        assert np.array_equal([whole, got[planning.LARGE_MISSING]], large)


def test_a_column_with_bytes_that_our_encoder_would_not_write_stays_records(tmp_path):
    fields, cells = series_on("regular", 20, np.random.default_rng(4))
    fields |= {(1, step): field for (_, step), field in fields.items()}
    padded = bytearray(fields[1, 7].message[:-4] + b"\0\0" + b"7777")
    start = only_field(fields[1, 7].message).data_offset
    padded[8:16] = len(padded).to_bytes(8, "big")
    padded[start : start + 4] = (len(padded) - 4 - start).to_bytes(4, "big")
    fields[1, 7] = field_of(bytes(padded))
    site = Site(tmp_path, fields)
    head = site.volumes[NUMBER].head
    assert head.sheets["tile_order"][head.stretches["sheet"]].tolist() == [layers.TILES_OF_ROWS, 0]
    site.check_messages(list(fields))
    site.check_values(list(fields), [0, cells])


def test_a_header_that_does_not_fit_its_cells_makes_a_line():
    fields, cells = series_on("regular", 1, np.random.default_rng(5))
    grid = bytes(only_field(fields[0, 0].message).grid)
    assert tiles.tiles_of(2, grid, cells).order == layers.TILES_OF_ROWS
    assert tiles.tiles_of(2, grid, cells + 1).order == layers.TILES_IN_LINE
    assert tiles.tiles_of(2, grid[:20], cells).order == layers.TILES_IN_LINE
