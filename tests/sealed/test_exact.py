"""A sealed volume gives ecCodes' values and the original messages, whatever its shape."""

import bisect
from datetime import datetime, timedelta

import numpy as np
import pytest
import xxhash

from cubelake import sealed
from cubelake.grib.messages.skimming import header_of
from cubelake.grib.synthetic import climate_field
from cubelake.model.slices import expand
from cubelake.sealed.head import WHOLE_GRID
from cubelake.sealed.write import building, planning, scratch
from cubelake.sealed.write import sheets as writing
from tests import gribs
from tests.kernel.fields import encode, patchwork, random_field, random_ranges, with_holes
from tests.sealed.volumes import NUMBER, Site, field_of

USUAL = (14, 32, 128)


def days(count, param="2t", nside=16, column=0):
    first = datetime(2020, 1, 1)
    return {
        (column, day): field_of(climate_field("icon", param, first + timedelta(day), nside=nside))
        for day in range(count)
    }


@pytest.mark.parametrize("seed", range(12))
def test_packings_and_grids_that_change_along_a_column(tmp_path, monkeypatch, seed):
    rng = np.random.default_rng(seed)
    monkeypatch.setattr(writing, "SLAB_BYTES", int(rng.choice([1, 20_000, 1 << 20])))
    monkeypatch.setattr(planning, "CHUNK_BYTES", int(rng.choice([1, 2048])))
    monkeypatch.setattr(building, "UNCACHED_FROM", seed % 2 << 30)
    monkeypatch.setattr(scratch, "LEAST_DIRECT", 5000)
    if seed % 3 == 0:  # the smallest pieces, which a block may straddle
        monkeypatch.setattr(planning, "_record_bytes", lambda *_: 0)
    addresses = [(3 * int(n % 2), int(n // 2)) for n in rng.permutation(50)[:40]]
    site = Site(tmp_path, {a: random_field(rng) for a in addresses}, sealed.Code(3, 1), seed % 3)
    site.check_messages(addresses)
    for cells in {len(field.values) for field in site.fields.values()}:
        alike = sorted(a for a, field in site.fields.items() if len(field.values) == cells)
        site.check_values(alike, [0, cells])
        site.check_values(alike, [cells - 1, cells])
        for _ in range(4):
            site.check_values(alike, random_ranges(rng, cells))


@pytest.mark.parametrize("ccsds", [USUAL, None])
def test_constant_fields_and_bitmaps_that_change(tmp_path, ccsds):
    rng = np.random.default_rng(1)
    plain = [patchwork(rng, 9001, 12) for _ in range(30)] + [np.full(9001, 3.5)] * 3
    values = [*plain, *(with_holes(rng, own) for own in plain), np.full(9001, np.nan)]
    fields = {(0, at): encode(own, bits=12, ccsds=ccsds) for at, own in enumerate(values)}
    site = Site(tmp_path, fields)
    site.check_messages(list(fields))
    for ranges in [[0, 9001], [4500, 4503], [9000, 9001], random_ranges(rng, 9001)]:
        site.check_values(list(fields), ranges)


def test_long_columns_strides_and_single_steps(tmp_path):
    distinct = list(days(41).values())
    fields = {(c, at): distinct[(at + c) % 41] for c in (0, 1) for at in range(5, 1300)}
    site = Site(tmp_path, fields, sealed.Code(4, 2), own=2)
    for positions in [range(5, 1300), range(7, 1300, 24), [650], range(640, 660), [9, 9, 8]]:
        addresses = [(column, at) for column in (1, 0) for at in positions]
        for ranges in [[1700, 1701], [0, 3072], [[3, 40], [1500, 1650]]]:
            site.check_values(addresses, ranges)
        site.check_messages(addresses)


def test_one_step_reads_a_small_part_of_a_long_column(tmp_path):
    distinct = list(days(10).values())
    site = Site(tmp_path, {(0, at): distinct[at % 10] for at in range(1000)})
    site.check_messages([(0, 500)])
    assert site.served.read_bytes < site.length / 10
    assert not site.asked


def test_a_series_at_a_point_is_one_range_of_the_shard_that_the_cuts_name(tmp_path):
    site = Site(tmp_path, days(200), sealed.Code(5, 2))
    elsewhere = 0
    for cell in range(0, 3072, 31):
        site.hold(bisect.bisect_right(site.cuts, cell * WHOLE_GRID // 3072))
        site.asked.clear()
        site.check_values(list(site.fields), [cell, cell + 1])
        elsewhere += bool(site.asked)
    assert elsewhere <= 12  # pieces that a cut divides
    site.hold(6)
    site.asked.clear()
    site.check_values(list(site.fields), [9, 10])
    assert [len(wants) for wants in site.asked] == [1]


def test_short_columns_lie_side_by_side(tmp_path):
    fields = {a: f for member in range(30) for a, f in days(4, nside=8, column=member).items()}
    site = Site(tmp_path, fields, sealed.Code(2, 1), own=2)
    site.check_values(list(fields), [100, 101])
    assert [len(wants) for wants in site.asked] == [1]


@pytest.mark.parametrize("steps", [2, 17])
@pytest.mark.parametrize(
    ("edition", "packing"), [(e, name) for e, names in gribs.PACKINGS.items() for name in names]
)
def test_every_packing(tmp_path, edition, packing, steps):
    gaps = 0.2 * (packing not in ("grid_ieee", "grid_png"))  # which ecCodes cannot write
    fields = {
        (0, at): field_of(
            gribs.message(edition=edition, packing=packing, bits=10, seed=at, missing=at % 2 * gaps)
        )
        for at in range(steps)
    }
    site, addresses = Site(tmp_path, fields, sealed.Code(2, 1)), list(fields)
    site.check_messages(addresses)
    site.check_values(addresses, [[3, 9], [200, 260]])
    if steps > 16:
        assert site.volumes[NUMBER].head.sheets["cells"].all()  # so none is decoded whole
    expected = {at: header_of(field.message) for (_, at), field in fields.items()}
    assert site.messages(addresses, sealed.headers) == expected
    (part,) = site.serve(sealed.digests, addresses).parts
    assert part.buffers == [b"".join(xxhash.xxh3_128_digest(f.message) for f in fields.values())]


def test_what_is_not_there_is_handed_back(tmp_path):
    fields = {address: field for address, field in days(12).items() if address[1] not in (4, 5)}
    site, asked = Site(tmp_path, fields), [(0, at) for at in range(15)] + [(1, 0)]
    for found in (lambda: site.values(asked, [0, 1]), lambda: site.messages(asked)):
        assert sorted(found()) == [at for _, at in fields]
        assert sorted(expand(site.served.absent).row) == [4, 5, 12, 13, 14, 15]
    site.volumes = {}
    assert not site.values(asked, [0, 1])
    assert len(expand(site.served.absent).row) == len(asked)


def test_cells_beyond_the_grid_are_refused(tmp_path):
    with pytest.raises(ValueError, match="outside"):
        Site(tmp_path, days(2)).values([(0, 0)], [3072, 3073])


def test_block_sums_are_those_of_the_packed_integers(tmp_path, monkeypatch):
    monkeypatch.setattr(writing, "SLAB_BYTES", 200_000)
    rng, cells = np.random.default_rng(2), 270_001
    integers = [patchwork(rng, cells, 16) for _ in range(3)]
    integers[1] = with_holes(rng, integers[1])
    codings = [USUAL, USUAL, None]
    fields = {(0, at): encode(integers[at], ccsds=codings[at]) for at in range(3)}
    site = Site(tmp_path, fields, sealed.Code(3, 1))
    site.check_messages(list(fields))

    def plane(number, count):
        found = site.values(list(fields), [0, count], number)
        return np.array([found[row] for row in range(3)])

    def sums(terms, size):
        return np.add.reduceat(terms, np.arange(0, cells, size), axis=1, dtype=float).tolist()

    present, missing = np.nan_to_num(integers), np.isnan(integers)
    assert plane(planning.SUMS, 4219).tolist() == sums(present, 64)
    assert plane(planning.MISSING, 4219).tolist() == sums(missing, 64)
    large = plane(planning.HIGHS, 66) * 65536 + plane(planning.LOWS, 66)
    assert large.tolist() == sums(present, 4096)
    assert plane(planning.LARGE_MISSING, 66).tolist() == sums(missing, 4096)


@pytest.mark.parametrize("bits", [1, 3, 8, 9, 12, 16, 17, 24, 25, 30])
def test_many_steps_of_one_coding(tmp_path, bits):
    """Those are decoded many rows at once."""
    rng = np.random.default_rng(bits)
    ccsds = (14, 32, int(rng.choice([5, 128])))
    fields = {
        (0, at): encode(patchwork(rng, 7013, bits), bits=bits, ccsds=ccsds) for at in range(75)
    }
    site = Site(tmp_path, fields)
    for ranges in [[0, 7013], [7012, 7013], *(random_ranges(rng, 7013) for _ in range(30))]:
        site.check_values(list(fields), ranges)


def test_large_fields_come_back_though_their_source_is_read_past_the_cache(tmp_path, monkeypatch):
    monkeypatch.setattr(writing, "SLAB_BYTES", 4 << 20)
    fields = days(2, nside=1024)
    Site(tmp_path, fields).check_messages(list(fields))
