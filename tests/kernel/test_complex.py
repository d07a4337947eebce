"""The kernel cuts fields in complex packing before they are sealed, with ecCodes' bits."""

import numpy as np
import pytest

from cubelake import grib, kernel
from cubelake.grib.messages.sections import only_field
from cubelake.model.field import Packing
from tests import gribs
from tests.kernel.complex_messages import random_message
from tests.kernel.fields import Field, random_ranges
from tests.sealed.test_complex_packing import NI, NJ, message

CELLS = NI * NJ


def field_of(whole):
    return Field(bytes(whole), Packing("other", CELLS), grib.decode(whole))


def with_section_5(whole, octet, new):
    changed = bytearray(whole)
    only_field(changed).representation[octet - 1 : octet - 1 + len(new)] = new
    return changed


def check(shelf, whole):
    field, rng = field_of(whole), np.random.default_rng(0)
    place = shelf.add(field)
    for ranges in ([[0, CELLS]], [[0, 1]], [[1, 2]], [[CELLS - 1, CELLS]]):
        shelf.check(field, place, ranges)
    for _ in range(10):
        shelf.check(field, place, random_ranges(rng, CELLS))
    return field.values


@pytest.mark.parametrize("missing", [0, 0.3, 0.98])
@pytest.mark.parametrize("order", [0, 1, 2])
def test_any_order_of_differences(shelf, order, missing):
    check(shelf, message(order, missing=missing))


@pytest.mark.parametrize("order", [0, 1, 2])
def test_missing_cells_that_are_marked_among_the_values(shelf, order):
    """Declaring them afterwards upsets any differences, so those are followed only a little way."""
    marked = with_section_5(message(order), 23, b"\1")
    values = grib.decode(marked)
    assert np.isnan(values).any()
    field = field_of(marked)
    shelf.check(field, shelf.add(field), [[0, np.isnan(values).argmax() + 2]])
    if not order:
        check(shelf, marked)


def test_a_bitmap(shelf):
    keys = {"Ni": NI, "Nj": NJ, "numberOfDataPoints": CELLS}
    whole = gribs.message(keys, packing="grid_complex_spatial_differencing", missing=0.4)
    assert only_field(whole).bitmap[5] == 0
    assert np.isnan(check(shelf, whole)).any()


@pytest.mark.parametrize("scaling", ["80000000 8003 0002", "c3480001 0002 8003"])
def test_scales_and_references_of_either_sign(shelf, scaling):
    check(shelf, with_section_5(message(2), 12, bytes.fromhex(scaling)))


def test_any_choice_that_the_format_allows(shelf):
    rng, cut = np.random.default_rng(0), 0
    for cells in [2, 9, 64, 700] * 75:
        whole = random_message(rng, cells)
        place = shelf.add(field := Field(whole, Packing("other", cells), grib.decode(whole)))
        if shelf.extract([[0, cells]], [place]).status[0] != kernel.OPAQUE:  # below 0, or too large
            shelf.check(field, place, [[0, cells]])
            shelf.check(field, place, [[0, 1], *random_ranges(rng, cells - 1) + 1])
            cut += 1
    assert cut > 250


@pytest.mark.parametrize(("octet", "new"), [(12, b"\0\0\0\1"), (20, b"\0"), (23, b"\2")])
def test_what_is_unusual_is_left_to_eccodes(shelf, octet, new):
    shelf.add(Field(bytes(with_section_5(message(2), octet, new)), Packing("other", CELLS), None))
    assert shelf.extract([[5, 9]]).status.tolist() == [kernel.OPAQUE]


def test_damage_anywhere_is_found(shelf):
    shelf.add(field := field_of(message(2)))
    shelf.overwrite(len(field.message) - 100, bytes([field.message[-100] ^ 1]))
    assert shelf.extract([[0, 1]]).status.tolist() == [kernel.DAMAGED]


def test_tables_that_make_no_sense_read_nothing_beyond_the_message(shelf):
    whole, rng = message(2), np.random.default_rng(1)
    for _ in range(200):
        spoilt = with_section_5(whole, rng.integers(6, 50), rng.bytes(1))
        shelf.add(Field(bytes(spoilt), Packing("other", CELLS), None))
    assert set(shelf.extract([[0, CELLS]]).status.tolist()) == {kernel.OK, kernel.OPAQUE}
