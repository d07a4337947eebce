"""The kernel codes a field's integers into the very bytes that ecCodes wrote."""

import numpy as np
import pytest

from cubelake.kernel import _native
from tests.kernel.fields import encode, patchwork, random_field


def check(field, rng):
    packing = field.packing
    present = field.values[np.isfinite(field.values)]
    scaled = (present * 10.0**packing.decimal_scale - packing.reference) / 2.0**packing.binary_scale
    integers = scaled.round().astype(np.uint32).tobytes()
    options = (packing.bits, packing.ccsds_flags, packing.ccsds_block_size, packing.ccsds_rsi)
    expected = field.message[packing.data_offset :][: packing.data_length]
    for at_a_time in (packing.count, 1, int(rng.integers(2, 3000))):
        assert _native.encode_ccsds(integers, options, at_a_time) == expected, packing


@pytest.mark.parametrize("bits", range(1, 33))
def test_fields_with_any_options(bits):
    rng = np.random.default_rng(bits)
    for _ in range(20):
        check(random_field(rng, bits=bits, kind="ccsds"), rng)


@pytest.mark.parametrize("bits", [1, 3, 8, 9, 12, 16, 17, 24, 26, 27, 32])
def test_fields_with_the_usual_options(bits):
    rng = np.random.default_rng(bits)
    for _ in range(10):
        values = patchwork(rng, int(rng.integers(2, 60_000)), bits)
        check(encode(values, bits=bits, ccsds=(14, 32, 128)), rng)


@pytest.mark.parametrize("blocks", [1, 4, 5, 6, 62, 63, 64, 65, 127, 128, 129])
def test_fields_that_end_in_a_zero_run(blocks):
    rng = np.random.default_rng(blocks)
    for lacking in (0, 1, 31):
        values = np.zeros(32 * (blocks + 1) - lacking)
        values[1] = 2**16 - 1
        check(encode(values, ccsds=(14, 32, 128)), rng)
