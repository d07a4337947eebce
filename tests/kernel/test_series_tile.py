"""Points travel in about 3 bytes a value, with the same bits."""

from contextlib import suppress
from datetime import datetime, timedelta

import numpy as np
import pytest

from cubelake import grib, kernel
from cubelake.errors import CubelakeError
from cubelake.grib.synthetic import climate_field
from cubelake.kernel import portable
from cubelake.protocol.answer import FIRST_TILES, NEWEST_TILES
from tests.kernel.fields import decode_by_both, encode


def round_trip(values):
    """Returns the bytes a value."""
    tile = kernel.compact_tile(kernel.float_tile(values), NEWEST_TILES)
    out = np.zeros((len(values) + 3, values.shape[1]))
    decode_by_both(tile, out, [[8, len(values) - 5], [0, 0], [0, 5]])
    assert np.concatenate([out[8:], out[:5]]).tobytes() == values.tobytes()
    assert not out[5:8].any()
    return len(tile) / values.size


@pytest.mark.parametrize("param", ["2t", "avg_tprate", "msl", "10u", "tcc"])
def test_a_series_takes_at_most_three_and_a_half_bytes_a_value(param):
    days = [datetime(2020, 1, 1) + timedelta(day) for day in range(300)]
    values = np.array([grib.decode(climate_field("icon", param, day, nside=32)) for day in days])
    assert round_trip(values[:, ::1800]) <= 3.5


@pytest.mark.parametrize("decimal", [-2, 1, 2, 6])
def test_a_decimal_scale_and_missing_values_cost_nothing(decimal):
    rng = np.random.default_rng(0)
    fields = rng.normal(28_000, 800, (200, 9)) / 10.0**decimal
    fields[rng.random(200) < 0.2, 4] = np.nan
    values = np.array([encode(own, decimal=decimal).values for own in fields])
    assert round_trip(values[:, 3:5]) <= 3.5


@pytest.mark.parametrize("seed", range(40))
def test_any_floats_keep_their_bits(seed):
    rng = np.random.default_rng(seed)
    shape = int(rng.integers(8, 700)), int(rng.integers(1, 5))
    top = 1 << int(rng.integers(1, 56))
    values = np.ldexp(rng.integers(-top, top, shape).astype(float), rng.integers(-1080, 960))
    if seed % 2:
        values = rng.integers(-top, top, shape) * 2.0 ** rng.integers(-40, 9) * 0.1 ** (seed % 3)
    odd_nan = np.array([0xFFF8000000000123], np.uint64).view(float)[0]
    for odd in rng.choice([np.nan, np.nan, np.inf, -np.inf, -0.0, 0.0, 5e-324, odd_nan], seed % 4):
        values[rng.integers(shape[0]) :][: rng.choice([1, 300]), 0] = odd
    assert round_trip(values) <= 8 + 9 / values.size


def test_a_client_of_the_first_release_gets_floats():
    tile = kernel.float_tile(np.ones((99, 1)))
    assert kernel.compact_tile(tile, FIRST_TILES) is tile
    assert len(kernel.compact_tile(tile, NEWEST_TILES)) < 40


def test_a_damaged_tile_stays_within_its_rows():
    rng = np.random.default_rng(1)
    values = np.column_stack([rng.integers(0, 999, 300) / 8, rng.random(300) * 1e-9, np.zeros(300)])
    sound = kernel.compact_tile(kernel.float_tile(values), NEWEST_TILES)
    for trial in range(1500):
        tile = bytearray(sound[: rng.integers(len(sound))] if trial % 5 == 0 else sound)
        for at in rng.integers(max(1, min(len(tile), 30 if trial % 2 else 9999)), size=2):
            tile[at : at + 1] = rng.bytes(1)
        out = np.full((302, 3), 7.0)
        with suppress(CubelakeError):
            kernel.decode_tile(bytes(tile), out, [1, 300])
        with suppress(ValueError):
            portable.decode_tile(tile, out, np.array([[1, 300]]))
        assert (out[[0, -1]] == 7).all()
