import contextlib
import gc
import multiprocessing
import os
import random
import time

import numpy as np
import pytest

from cubelake.errors import BadGrib, Unavailable
from cubelake.grib import decode, describe, validate
from cubelake.grib.isolation import Children
from cubelake.grib.messages.sections import only_field
from cubelake.grib.values.packing import check_reference
from tests import gribs

KINDS = [(edition, packing) for edition, all_of in gribs.PACKINGS.items() for packing in all_of]


def unpack_simple(message, packing):
    def bits(offset, count):
        return np.unpackbits(np.frombuffer(message, np.uint8, offset=offset))[:count]

    digits = bits(packing.data_offset, packing.count * packing.bits).reshape(packing.count, -1)
    integers = digits @ (2.0 ** np.arange(packing.bits)[::-1])
    values = np.full(packing.cells, np.nan)
    present = ... if packing.bitmap_offset < 0 else bits(packing.bitmap_offset, packing.cells) > 0
    scaled = integers * 2.0**packing.binary_scale + packing.reference
    values[present] = scaled * 10.0**-packing.decimal_scale
    return values


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize(("bits", "scale", "missing"), [(16, 0, 0), (7, 2, 0.3), (24, -1, 0.9)])
def test_the_packing_is_enough_to_decode(edition, bits, scale, missing):
    message = bytearray(gribs.message(edition=edition, bits=bits, missing=missing))
    field = only_field(message)  # ecCodes would repack if it set the scale itself
    scale_octets = field.product[26:28] if edition == 1 else field.representation[17:19]
    scale_octets[:] = bytes([0x80 if scale < 0 else 0, abs(scale)])
    packing = describe(message).packing
    assert (packing.kind, packing.bits, packing.decimal_scale) == ("simple", bits, scale)
    np.testing.assert_array_equal(unpack_simple(message, packing), decode(message))


@pytest.mark.parametrize("edition", [1, 2])
def test_reference_values_are_read_as_eccodes_reads_them(edition):
    message = bytearray(gribs.message(edition=edition))
    at = describe(message).packing.data_offset - (5 if edition == 1 else 21)
    draw = random.Random(0)
    edges = [0, 1, 2, 0x400000, 0x7F7FFFFF, 0x7F800000, 0x7FC00000, 0x41000000]
    for word in [
        *edges,
        *(edge | 1 << 31 for edge in edges),
        *(draw.getrandbits(32) for _ in range(99)),
    ]:
        message[at : at + 4] = word.to_bytes(4, "big")
        if edition == 2 and not np.isfinite(np.uint32(word).view(np.float32)):
            with pytest.raises(BadGrib, match="NaN or infinite"):
                check_reference(only_field(message))
            continue
        check_reference(only_field(message))
        assert (
            describe(message).packing.reference.hex() == gribs.get(message, "referenceValue").hex()
        )


def test_ccsds_options():
    packing = describe(gribs.message(packing="grid_ccsds", missing=0.5)).packing
    options = packing.kind, packing.ccsds_flags, packing.ccsds_block_size, packing.ccsds_rsi
    assert options == ("ccsds", 14, 32, 128)
    assert 0 < packing.count < packing.cells == 496


@pytest.mark.parametrize(("edition", "packing"), KINDS)
def test_every_packing_validates_and_decodes(edition, packing):
    values = np.linspace(9000, 9999, 496).round()
    values[3] = np.nan
    message = gribs.message(edition=edition, packing=packing, values=values)
    validate(memoryview(message))
    np.testing.assert_array_equal(decode(message), values)  # the real 9999 included
    kind = {"grid_simple": "simple", "grid_ccsds": "ccsds"}.get(packing, "other")
    kind = "floats" if (edition, packing) == (2, "grid_ieee") else kind
    assert describe(message).packing.kind == kind


@pytest.mark.parametrize("edition", [1, 2])
def test_spectral_fields_pass_and_have_no_cells(edition):
    header = describe(gribs.spectral(edition))
    assert (header.grid.kind, header.grid.size, header.packing.kind) == ("sh", 0, "other")
    validate(gribs.spectral(edition))


def with_short_data(message):
    parts = gribs.sections(message)
    parts[7] = (40).to_bytes(4, "big") + parts[7][4:40]
    return gribs.assemble(message, parts.values())


def test_short_data_and_wrong_bitmaps_are_refused():
    with pytest.raises(BadGrib, match="cannot hold 496 values"):
        describe(with_short_data(gribs.message()))
    message = bytearray(gribs.message(missing=0.5))
    message[describe(message).packing.bitmap_offset] ^= 1
    with pytest.raises(BadGrib, match="cells that are present"):
        describe(message)


@pytest.mark.parametrize("packing", ["grid_complex", "grid_jpeg", "grid_png", "grid_ieee"])
def test_a_trial_decode_refuses_short_data_quietly(packing, capfd):
    message = gribs.message(packing=packing)
    with pytest.raises(BadGrib):
        validate(with_short_data(message))
    validate(message)
    assert capfd.readouterr().err == ""


def test_damaged_headers_are_described_or_refused_quietly(capfd):
    draw = random.Random(0)
    originals = [
        gribs.message(edition=e, grid=g) for e in (1, 2) for g in ("global_ll", "reduced_gg")
    ]
    refused = 0
    for _ in range(400):
        message = bytearray(draw.choice(originals))
        for _ in range(2):
            message[draw.randrange(200)] = draw.choice([0, 1, 255, draw.randrange(256)])
        try:
            describe(message)
        except BadGrib:
            refused += 1
    assert 0 < refused < 400
    assert capfd.readouterr().err == ""


def test_a_refused_field_can_be_collected():
    message = bytearray(gribs.message(packing="grid_jpeg"))
    values = only_field(message).data[5:]
    values[:] = bytes(len(values))

    def refuse_and_collect():
        with contextlib.suppress(BadGrib):
            validate(memoryview(message))
            os._exit(1)
        gc.collect()

    fork = multiprocessing.get_context("fork").Process(target=refuse_and_collect)
    fork.start()
    fork.join()
    assert fork.exitcode == 0


def test_a_child_that_crashes_or_hangs_is_replaced():
    children = Children(size=1, time_limit=60)
    first = children.call(os.getpid)
    with pytest.raises(BadGrib, match="crashed"):
        children.call(os.abort)
    with pytest.raises(Unavailable):
        children.call(os._exit, 1)
    assert children.call(os.getpid) not in (first, os.getpid())
    children.close()
    with pytest.raises(BadGrib, match="still on it"):
        Children(size=1, time_limit=0.1).call(time.sleep, 60)


def test_a_forked_process_starts_children_of_its_own():
    children = Children(size=1, time_limit=60)
    ours = children.call(os.getpid)

    def in_fork():
        os._exit(children.call(os.getpid) == ours)

    fork = multiprocessing.get_context("fork").Process(target=in_fork)
    fork.start()
    fork.join()
    assert (fork.exitcode, children.call(os.getpid)) == (0, ours)
    children.close()
