from datetime import datetime

import eccodes
import numpy as np
import pytest

from cubelake.errors import BadRequest
from cubelake.grib import decode, describe
from cubelake.grib.synthetic import MODELS, PARAMS, climate_field

WHEN = datetime(2000, 1, 15, 12)


def test_equal_arguments_give_equal_bytes_and_others_new_data():
    first = climate_field("icon", "2t", WHEN, nside=8)
    others = [
        climate_field("icon", "2t", WHEN, nside=8, seed=1),
        climate_field("icon", "2t", WHEN, nside=8, keys={"realization": 2}),
        climate_field("ifs-nemo", "2t", WHEN, nside=8),
        climate_field("icon", "avg_tprate", WHEN, nside=8),
    ]
    assert climate_field("ICON", 167, WHEN, nside=8) == first
    assert len({decode(message).tobytes() for message in [first, *others]}) == 5


@pytest.mark.parametrize("param", PARAMS)
def test_fields_carry_their_keys_and_compress_like_real_ones(param):
    message = climate_field("ifs-fesom", param, WHEN, keys={"experiment": "hist"})
    header = describe(message)
    key = header.variable.key_at(header.base, header.lead)
    assert (header.variable.short_name, header.packing.kind) == (param, "ccsds")
    assert (key["model"], key["experiment"], key["gridspec"]) == ("ifs-fesom", "hist", "h64-nested")
    assert (key["date"], key["time"]) == ("20000115", "1200")
    assert 8 < 8 * len(message) / header.grid.size < 14.5


@pytest.mark.parametrize("model", MODELS)
def test_the_climate_is_plausible(model):
    def kelvin(year, month, param="2t", **keys):
        return decode(climate_field(model, param, datetime(year, month, 15), nside=16, keys=keys))

    handle = eccodes.codes_new_from_message(climate_field(model, "2t", WHEN, nside=16))
    north = eccodes.codes_get_array(handle, "latitudes") > 45
    assert kelvin(2000, 7)[north].mean() > kelvin(2000, 1)[north].mean() + 10
    assert 2 < kelvin(2090, 1).mean() - kelvin(1990, 1).mean() < 4
    assert kelvin(2000, 1, "t", levelist=500).mean() < kelvin(2000, 1, "t").mean() - 15
    assert 0.2 < np.mean(kelvin(2000, 1, "avg_tprate") == 0) < 0.8


def test_fine_grids():
    values = decode(climate_field("icon", "2t", WHEN, nside=512))
    assert len(values) == 12 * 512**2 and 230 < values.min() < values.max() < 330


@pytest.mark.parametrize(
    "change", [{"model": "x"}, {"param": "x"}, {"nside": 48}, {"keys": {"experiment": "x"}}]
)
def test_bad_arguments(change):
    with pytest.raises(BadRequest):
        climate_field(**{"model": "icon", "param": "2t", "when": WHEN} | change)
