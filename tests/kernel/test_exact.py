"""The kernel gives the bytes that ecCodes gives, and reads little to do so."""

import eccodes
import numpy as np
import pytest
from msgspec.structs import replace

from cubelake import kernel
from cubelake.model.field import Packing
from tests.kernel.fields import decoded, encode, random_field, random_ranges, read, with_holes

USUAL_CCSDS = (14, 32, 128)


@pytest.mark.parametrize("bits", range(1, 33))
def test_random_fields_match_eccodes(shelf, bits):
    rng = np.random.default_rng(bits)
    for _ in range(25):
        field = random_field(rng, bits=bits)
        cells = field.packing.cells
        place = shelf.add(field, spacing=rng.choice([None, None, 8, 100, 4096]))
        point = rng.integers(cells)
        for ranges in ([[0, cells]], [[point, point + 1]], [[cells - 1, cells]]):
            shelf.check(field, place, ranges)
        for _ in range(4):
            shelf.check(field, place, random_ranges(rng, cells))


@pytest.mark.parametrize("ccsds", [None, USUAL_CCSDS])
@pytest.mark.parametrize("missing", [0, 300, 1000])
def test_constant_fields_skip_the_decimal_scale(shelf, ccsds, missing):
    values = np.full(1000, 273.5)
    values[:missing] = np.nan
    handle = eccodes.codes_new_from_message(encode(values, ccsds=ccsds).message)
    eccodes.codes_set(handle, "decimalScaleFactor", 2)
    field = read(eccodes.codes_get_message(handle))
    eccodes.codes_release(handle)
    assert field.packing.decimal_scale == 2
    place = shelf.add(field)
    for ranges in ([[0, 1000]], [[299, 301]]):
        shelf.check(field, place, ranges)


@pytest.mark.parametrize("ccsds", [None, USUAL_CCSDS])
@pytest.mark.parametrize("bitmap", [False, True])
def test_a_large_field_is_read_in_small_pieces(shelf, ccsds, bitmap):
    rng = np.random.default_rng(1)
    values = rng.normal(280, 5, 3_000_000)
    field = encode(with_holes(rng, values) if bitmap else values, ccsds=ccsds)
    place = shelf.add(field)
    assert place[3] < 0.04 * len(field.message)
    for point in rng.integers(len(values), size=50):
        assert shelf.check(field, place, [[point, point + 1]]).read_bytes < 2000
    shelf.check(field, place, [[0, len(values)]])
    starts = np.arange(0, len(values), 1500)
    shelf.check(field, place, np.stack([starts, starts + 2], axis=1))


def test_a_batch_holds_the_ok_rows_in_order(shelf):
    rng = np.random.default_rng(2)
    fields = [encode(rng.random(900), ccsds=ccsds) for ccsds in (USUAL_CCSDS, None, None, None)]
    fields[1] = fields[1]._replace(packing=Packing("other", 900))
    for field in fields:
        shelf.add(field)
    shelf.places[2][0] = -1
    tile, status, _ = shelf.extract([[10, 30]])
    assert status.tolist() == [kernel.OK, kernel.OPAQUE, kernel.DAMAGED, kernel.OK]
    assert np.array_equal(decoded(tile, 2, 20), [fields[0].values[10:30], fields[3].values[10:30]])


def test_nothing_asked_gives_an_empty_tile(shelf):
    shelf.add(encode(np.arange(100.0)))
    assert decoded(shelf.extract([]).tile, 1, 0).size == 0
    assert decoded(kernel.extract([], [], [], [], [], [[0, 5]]).tile, 0, 5).size == 0


def test_what_the_kernel_cannot_decode_is_opaque(shelf):
    values = np.random.default_rng(3).random(500)
    shelf.add(encode(values, bits=40))
    usual = encode(values, bits=8, ccsds=USUAL_CCSDS)
    for flags in (15, 46, 30, 142):  # signed, padded, restricted past 4 bits, unknown
        shelf.add(usual._replace(packing=replace(usual.packing, ccsds_flags=flags)))
    assert (shelf.extract([[0, 1]]).status == kernel.OPAQUE).all()


@pytest.mark.parametrize("ranges", [[[-1, 2]], [[5, 3]], [[0, 5], [4, 8]], [[99, 101]]])
def test_bad_ranges_are_refused(shelf, ranges):
    shelf.add(encode(np.arange(100.0)))
    with pytest.raises(ValueError, match="range"):
        shelf.extract(ranges)
