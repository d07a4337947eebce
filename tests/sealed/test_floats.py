"""IEEE fields, against ecCodes: through the byte index, records and cubes."""

import struct

import numpy as np
import pytest

from cubelake import grib, kernel, sealed
from cubelake.grib.messages.sections import join_grib2, only_field
from cubelake.kernel import sheets
from cubelake.model.ranges import cells_in
from cubelake.node import table
from tests import gribs
from tests.kernel.fields import random_ranges
from tests.node.bench import Bench
from tests.sealed.test_merging import Merge, fresh
from tests.sealed.volumes import NUMBER, Site, field_of

# Both zeros and infinities, quiet and signalling NaNs with payloads, and the extremes.
ODD = {
    4: [1 << 31, 0, 0x7F800000, 0xFF800000, 0x7FC00001, 0x7F800001, 0xFFA00000, 1, 0x7F7FFFFF],
    8: [1 << 63, 0, 0x7FF << 52, 0xFFF << 52, 0x7FF8 << 48 | 1, 0x7FF << 52 | 1, 1, 2**64 - 1],
}
LIKE = only_field(gribs.message(edition=2, packing="grid_simple", bits=10))
CELLS = int.from_bytes(LIKE.grid[6:10])


def ieee_field(rng, size, holes=False):
    present = np.repeat(rng.random(CELLS // 5 + 1) > 0.3 * holes, 5)[:CELLS]
    values = rng.choice([0, 280]) + rng.normal(0, 0.1, CELLS).cumsum()
    words = values[present].astype(f">f{size}").view(f">u{size}")
    words[rng.choice(len(words), len(ODD[size]), replace=False)] = ODD[size]
    bitmap = b"\0" + np.packbits(present).tobytes() if holes else b"\xff"
    sections = [
        struct.pack(">IBIHB", 12, 5, len(words), 4, size // 4),
        struct.pack(">IB", 5 + len(bitmap), 6) + bitmap,
        struct.pack(">IB", 5 + words.nbytes, 7) + words.tobytes(),
    ]
    return field_of(join_grib2(*LIKE[1:6], *sections))


def series(rng, size, steps=40):
    fields = [ieee_field(rng, size, holes=size == 4 and at % 3 == 1) for at in range(steps)]
    fields[7] = field_of(gribs.message(edition=2, packing="grid_ccsds", bits=10))
    return fields


@pytest.mark.parametrize("size", [4, 8])
def test_sealed_floats_are_exact_and_none_is_decoded_whole(tmp_path, monkeypatch, form, size):
    rng = np.random.default_rng(size)
    fields = {(0, at): field for at, field in enumerate(series(rng, size))}
    site = Site(tmp_path, fields, sealed.Code(2, 1))
    assert site.volumes[NUMBER].head.sheets["tile_order"].any() == (form == "cubes")
    monkeypatch.delattr(grib, "decode")
    site.check_messages(list(fields))
    for ranges in [[0, CELLS], [5, 6], [CELLS - 3, CELLS], random_ranges(rng, CELLS)]:
        site.check_values(list(fields), ranges)


@pytest.mark.parametrize("form", ["cubes"], indirect=True)
@pytest.mark.parametrize("size", [4, 8])
def test_copies_of_floats_are_cut_through_their_index(tmp_path, monkeypatch, size):
    rng, bench = np.random.default_rng(size), Bench(tmp_path)
    bench.append(series(rng, size, 10))
    monkeypatch.delattr(grib, "decode")
    for ranges in [[[0, CELLS]], [[5, 6]], random_ranges(rng, CELLS)]:
        bench.check(ranges, 0, 10)


@pytest.mark.parametrize("form", ["cubes"], indirect=True)
def test_an_older_client_gets_float64_and_an_older_site_no_new_index(tmp_path):
    fields = {(0, at): field for at, field in enumerate(series(np.random.default_rng(1), 4))}
    site, ranges = Site(tmp_path, fields), np.array([[3, 90]])
    ((_, (tile,), _),) = site.serve(sealed.values, list(fields), ranges).parts
    assert kernel.readable_tile([tile], 5) == [tile]
    expected = np.array([field.values[cells_in(ranges)] for field in fields.values()])
    assert kernel.readable_tile([tile], 4) == [kernel.float_tile(expected)]
    message, packing, _ = fields[0, 0]
    assert table.index_field(message, packing)[0][1] == sheets.FLOATS


@pytest.mark.parametrize("form", ["cubes"], indirect=True)
@pytest.mark.parametrize("size", [4, 8])
def test_layers_of_floats_merge(tmp_path, size):
    rng, addresses = np.random.default_rng(size), [(0, at) for at in range(20)]
    olds = {
        number: Site(fresh(tmp_path), {at: ieee_field(rng, size) for at in addresses})
        for number in (1, 2)
    }
    site = Merge(tmp_path, olds, [(number, addresses) for number in olds]).site
    site.check_messages(list(site.fields))
    site.check_values(list(site.fields), [2, CELLS])
