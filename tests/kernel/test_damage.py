"""Damage is reported. It never crashes the kernel or changes a value."""

import numpy as np
import pytest
from msgspec.structs import replace

from cubelake import kernel
from cubelake.errors import BadGrib
from tests.kernel.fields import cut, decoded, encode, random_field, random_ranges, read

USUAL_CCSDS = (14, 32, 128)


@pytest.mark.parametrize("seed", range(8))
def test_damaged_disks_give_right_values_or_none(shelf, seed):
    rng = np.random.default_rng(seed)
    statuses = set()
    for _ in range(15):
        field = random_field(rng)
        spacing = rng.choice([None, 8])  # 8 makes an index that is read in parts
        place = shelf.add(field, spacing=spacing)
        intact = field.message + kernel.build_index(field.message, field.packing, spacing=spacing)
        for _ in range(60):
            at = rng.integers(rng.choice([0, len(field.message)]), len(intact))
            junk = rng.choice([0, 255, rng.integers(256)], rng.choice([1, 3, 100]))
            shelf.overwrite(place[1] + at, junk.astype(np.uint8).tobytes())
            ranges = random_ranges(rng, field.packing.cells)
            tile, status, _ = shelf.extract(ranges, [place])
            expected = cut(field.values, ranges)
            statuses.add(status[0])
            if status[0] == kernel.OK:
                assert decoded(tile, 1, len(expected)).tobytes() == expected.tobytes()
            shelf.overwrite(place[1], intact)
    assert statuses == {kernel.OK, kernel.DAMAGED}


@pytest.mark.parametrize("ccsds", [None, USUAL_CCSDS])
def test_every_bit_of_bitmap_and_data_is_verified(shelf, ccsds):
    values = np.random.default_rng(1).random(640)
    values[::5] = np.nan
    field = encode(values, bits=12, ccsds=ccsds)
    packing = field.packing
    shelf.add(field)
    bitmap = range(packing.bitmap_offset, packing.bitmap_offset + 80)
    for at in [*bitmap, *range(packing.data_offset, packing.data_offset + packing.data_length)]:
        for bit in range(8):
            shelf.overwrite(at, bytes([field.message[at] ^ 1 << bit]))
            assert shelf.extract([[0, 640]]).status[0] == kernel.DAMAGED
        shelf.overwrite(at, field.message[at : at + 1])


def test_another_fields_valid_bytes_are_not_accepted(shelf):
    values = np.arange(1000.0)
    first, second = shelf.add(encode(values)), shelf.add(encode(values[::-1]))
    assert first[2:4] == second[2:4]
    assert shelf.extract([[5, 6]], [[*second[:4], first[4]]]).status[0] == kernel.DAMAGED
    shelf.overwrite(first[1], encode(values[::-1]).message)
    assert shelf.extract([[5, 6]], [first]).status[0] == kernel.DAMAGED


def test_cut_files_and_wrong_table_rows_are_damaged(shelf):
    place = shelf.add(encode(np.arange(1000.0), ccsds=USUAL_CCSDS))
    wrong = [
        [*place[:column], value, *place[column + 1 :]]
        for column in (1, 2, 3)
        for value in (-1, 1, place[column] + 1, 2**62)
    ]
    assert (shelf.extract([[0, 9]], wrong).status == kernel.DAMAGED).all()
    for length in (place[2] + place[3] - 1, place[2], 10, 0):
        shelf.file.truncate(length)
        assert shelf.extract([[0, 9]]).status[0] == kernel.DAMAGED


@pytest.mark.parametrize("ccsds", [None, USUAL_CCSDS])
def test_short_data_and_wrong_counts_are_bad_grib(ccsds):
    values = np.random.default_rng(2).random(5000)
    message, packing, _ = encode(values, ccsds=ccsds)
    for change, cause in [
        ({"data_length": packing.data_length - 1}, "cut short"),
        ({"data_length": 0}, "cut short"),
        ({"data_length": len(message)}, "past the end"),
        ({"count": 4999}, "no bitmap"),
        ({"count": -1}, "negative"),
        ({"bitmap_offset": len(message) - 10}, "bitmap is too short"),
    ]:
        with pytest.raises(BadGrib, match=cause):
            kernel.build_index(message, replace(packing, **change))
    values[::3] = np.nan
    message, packing, _ = encode(values, ccsds=ccsds)
    with pytest.raises(BadGrib, match="bitmap disagrees"):
        kernel.build_index(message, replace(packing, count=packing.count - 1))


@pytest.mark.parametrize("seed", range(4))
def test_corrupt_ccsds_is_refused_or_decoded_as_eccodes_does(shelf, seed):
    rng = np.random.default_rng(seed)
    outcomes = set()
    for _ in range(30):
        field = random_field(rng, kind="ccsds", most_cells=3000)
        start, length = field.packing.data_offset, field.packing.data_length
        for _ in range(20 if length else 0):
            message = np.frombuffer(field.message, np.uint8).copy()
            at = start + rng.integers(length)
            junk = message[at : min(at + rng.choice([1, 1, 50]), start + length)]
            junk[:] = rng.choice([0, 255, rng.integers(256)], len(junk))
            try:
                # Without the end section, a sanitizer sees any read past the data.
                kernel.build_index(message[: start + length].copy(), field.packing)
            except BadGrib:
                outcomes.add("refused")
                continue
            outcomes.add("accepted")
            changed = read(message.tobytes())
            shelf.check(changed, shelf.add(changed), [[0, changed.packing.cells]])
    assert outcomes == {"refused", "accepted"}
