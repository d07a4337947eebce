"""Fields in complex packing are kept once: their values predict the rest of the message."""

import eccodes
import numpy as np
import pytest

from cubelake import grib, sealed
from cubelake.grib.messages.sections import only_field
from cubelake.grib.values import hollowing
from tests import gribs
from tests.sealed.volumes import Site, field_of

NI, NJ = 240, 120


def message(order, seed=0, missing=0.0):
    rng = np.random.default_rng(seed)
    values = 280 + rng.normal(0, 0.3, NI * NJ).cumsum()
    values[rng.random(len(values)) < missing] = np.nan
    keys = {"Ni": NI, "Nj": NJ, "numberOfDataPoints": NI * NJ}
    name = "grid_complex_spatial_differencing" if order else "grid_complex"
    handle = eccodes.codes_new_from_message(gribs.message(keys, values=values, packing=name))
    if order:
        eccodes.codes_set(handle, "orderOfSpatialDifferencing", order)
    absent = eccodes.codes_get(handle, "missingValue", float)
    eccodes.codes_set_values(handle, np.nan_to_num(values, nan=absent))
    return eccodes.codes_get_message(handle)


@pytest.mark.parametrize("missing", [0, 0.3])
@pytest.mark.parametrize("order", [0, 1, 2])
def test_the_prediction_is_exact(order, missing):
    whole = message(order, missing=missing)
    hollow = hollowing.hollowed(whole, values := grib.decode(whole))
    assert hollowing.cells_of(hollow) == NI * NJ
    packed = only_field(hollow).data
    assert not any(packed[len(packed) // 2 :])
    hollowing.fill(hollow, values)
    assert hollow == whole


def test_a_wrong_prediction_or_a_spoilt_table_loses_nothing():
    whole, rng = message(2), np.random.default_rng(1)
    values, start, kept = grib.decode(whole), only_field(whole).data_offset, 0
    for at in [*range(start - 50, start - 6), *rng.integers(start + 5, len(whole) - 4, 100)]:
        spoilt = bytearray(whole)
        spoilt[at] ^= 1 << rng.integers(8)
        if hollow := hollowing.hollowed(spoilt, values):
            hollowing.fill(hollow, values)
            assert hollow == spoilt
            kept += 1
    assert kept > 50


def test_they_take_little_more_than_their_size(tmp_path):
    fields = {(0, at): field_of(message(2, seed=at)) for at in range(20)}
    site = Site(tmp_path, fields, sealed.Code(4, 2))
    assert 4 * site.length < 1.3 * sum(len(field.message) for field in fields.values())
    site.lost = {1, 2}
    site.check_messages(list(fields))
    site.check_values(list(fields), [[3, 9], [20_000, 20_100]])
