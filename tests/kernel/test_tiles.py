"""Tiles are small, land in the right rows and are safe to decode whatever they hold."""

import struct
from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from cubelake import kernel
from cubelake.errors import CubelakeError
from tests.kernel.fields import decoded, encode, random_field


@pytest.fixture(params=["C", "NumPy"])
def reader(request, monkeypatch):
    if request.param == "NumPy":
        monkeypatch.setattr(kernel.tiles, "_native", None)


def test_a_point_costs_no_more_than_its_float64(shelf):
    place = shelf.add(encode(np.arange(100.0)))
    for cells in range(1, 9):
        assert len(shelf.extract([[0, cells]], [place] * 50).tile) <= 1.1 * 50 * cells * 8


@pytest.mark.parametrize("missing", [0, 1, 7, 8, 60])
def test_a_small_basin_costs_little_more_than_its_packed_size(shelf, missing):
    rng = np.random.default_rng(missing)
    values = rng.uniform(200, 327, 125)  # noise over the whole range is the worst case
    values[rng.choice(125, missing, replace=False)] = np.nan
    field = encode(values, bits=12)
    place = shelf.add(field)
    shelf.check(field, place, [[0, 125]])
    assert len(shelf.extract([[0, 125]], [place] * 20).tile) <= 1.1 * 20 * 125 * 12 / 8


def test_smooth_cells_travel_in_fewer_bits(shelf):
    field = encode(np.arange(60_000.0))
    assert len(shelf.check(field, shelf.add(field), [[50_000, 50_250]]).tile) < 280


def test_a_reference_that_is_no_float32_is_kept(shelf):
    field = encode(np.arange(100.0))
    shelf.add(field._replace(packing=replace(field.packing, reference=0.1)))
    assert np.array_equal(decoded(shelf.extract([[0, 100]]).tile, 1, 100)[0], field.values + 0.1)


def test_a_packed_tile_written_from_the_documented_format_decodes():
    row = struct.pack("<BBhhfI", 2 | 4, 4, 1, 0, 0.5, 100) + bytes([0b1101_0000, 0x12, 0x30])
    values = decoded(struct.pack("<BII", 2, 1, 4) + row, 1, 4)
    assert values.tobytes() == np.array([202.5, 204.5, np.nan, 206.5]).tobytes()


@pytest.mark.parametrize("packed", [False, True])
def test_rows_land_at_their_spans(shelf, reader, packed):
    values = np.arange(30.0).reshape(3, 10)
    for row in values:
        shelf.add(encode(row))
    tile = shelf.extract([[0, 10]]).tile if packed else kernel.float_tile(values)
    out = np.zeros((6, 10))
    kernel.decode_tile(tile, out, [[4, 2], [1, 1]])
    assert np.array_equal(out[[4, 5, 1]], values)
    assert not out[[0, 2, 3]].any()
    kernel.decode_tile(tile, wide := np.zeros((6, 15)), [[4, 2], [1, 1]], (2, 12))
    assert np.array_equal(wide, np.pad(out, [(0, 0), (2, 3)]))
    for band in (-1, 9), (6, 16), (2, 13):
        with pytest.raises(CubelakeError):
            kernel.decode_tile(tile, wide, [[0, 3]], band)
    for spans in ([[4, 3]], [[0, 2]], [[-1, 3]], [[0, 4], [4, -1]], [[2**62, 3]]):
        with pytest.raises(CubelakeError, match="do not fit"):
            kernel.decode_tile(tile, out, spans)
    with pytest.raises(CubelakeError, match="do not fit"):
        kernel.decode_tile(tile, np.zeros((6, 9)), [[0, 3]])
    with pytest.raises(CubelakeError, match="encoding is unknown"):
        kernel.decode_tile(b"\x7f" + tile[1:], out, [[0, 3]])
    with pytest.raises(ValueError, match="contiguous"):
        kernel.decode_tile(tile, np.zeros((6, 20))[:, ::2], [[0, 3]])


@pytest.mark.parametrize("shape", [(0, 3), (2, 0), (1, 1)])
def test_float_tiles_of_edge_shapes(shape):
    assert np.array_equal(decoded(kernel.float_tile(np.ones(shape)), *shape), np.ones(shape))


@pytest.mark.parametrize("cells", [2, 37, 1500])
def test_damaged_tiles_stay_within_their_rows(shelf, reader, cells):
    rng = np.random.default_rng(cells)
    while len(shelf.places) < 6:
        field = random_field(rng)
        if field.packing.cells >= cells:
            shelf.add(field)
    tile = np.frombuffer(shelf.extract([[0, cells]]).tile, np.uint8)
    out = np.zeros((8, cells))
    for length in [*range(40), *rng.integers(len(tile), size=100), len(tile) + 1]:
        with pytest.raises(CubelakeError):
            kernel.decode_tile(np.resize(tile, length).copy(), out, [[1, 6]])
    for _ in range(3000):
        damaged = tile.copy()
        damaged[rng.integers(rng.choice([40, len(tile)]), size=2)] = rng.integers(256, size=2)
        with suppress(CubelakeError):
            kernel.decode_tile(damaged, out, [[1, 6]])
    assert not out[[0, 7]].any()
