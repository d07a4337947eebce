"""A node holds only the places of its own shard's chunks, and reads any others from its file."""

import itertools
import tracemalloc

import numpy as np
import pytest

from cubelake import sealed
from cubelake.kernel import layers, sheets
from cubelake.kernel.chunk_table import SECTION_CHUNKS
from cubelake.model.slices import expand, rows_of
from cubelake.node.calls import Read
from cubelake.sealed.head import NOTE, Head, pieces_in
from cubelake.sealed.write import planning, tiles
from tests.sealed import test_cubes
from tests.sealed.test_windows import read
from tests.sealed.volumes import NUMBER, Site

pytestmark = pytest.mark.parametrize("form", ["cubes"], indirect=True)
CELLS = 12 * 2048**2


def true_size_head(field_bytes, rows=1024):
    """Of a grid in rings. Neighbouring chunks differ by about a twentieth, as on real fields."""
    own = tiles.of_rows(tiles._ring_lengths(CELLS))
    shapes = planning.cube_shapes(CELLS, own, 0, range(rows), rows * field_bytes, 1)
    shapes = np.array(list(shapes), sheets.SHEET)
    pieces = pieces_in(shapes)
    shapes["first_chunk"] = pieces.cumsum() - pieces
    usual = rows * field_bytes / pieces[0] / layers.CHUNK_GRAIN
    grains = usual * np.random.default_rng(0).lognormal(0, 0.035, pieces.sum())
    notes = [np.zeros(count, NOTE) for count in (2, 8, len(shapes) * rows // 32)]
    stretches = np.array([(0, 0, rows, 0, 0)], sheets.STRETCH)
    lengths = grains.astype(np.uint32) * np.uint32(layers.CHUNK_GRAIN)
    return Head(1, stretches, shapes, np.zeros(rows, sheets.ROW), lengths, *notes, own.table)


@pytest.mark.parametrize("field_bytes", [51_000_000, 100_000_000])
def test_the_tables_of_deep_shards_take_under_40_mb_a_tb(field_bytes):
    head = true_size_head(field_bytes)
    stored = head.encode()
    assert np.array_equal(Head.decode(stored).chunk_lengths, head.chunk_lengths)
    whole = sealed.Sealed(stored)
    length = sealed.Code(10, 3).shard_length(whole.length)
    spans = [(n * length, (n + (n < 10)) * length, len(stored), length) for n in range(13)]
    tracemalloc.start()
    shards = [sealed.Sealed(stored, -1, *span, follows_head=True) for span in spans]
    taken = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert taken <= sum(shard.memory for shard in shards) <= 40e-6 * 13 * length


@pytest.fixture(scope="module")
def fields():
    with pytest.MonkeyPatch.context() as patch:
        wide = "GRIB2", {"Ni": 512, "Nj": 400}, layers.TILES_OF_ROWS
        patch.setitem(test_cubes.GRIDS, "wide", wide)
        return test_cubes.series_on("wide", 9, np.random.default_rng(0))[0]


@pytest.fixture
def site(tmp_path, monkeypatch, fields):
    monkeypatch.setattr(planning, "CHUNK_BYTES", 1)
    monkeypatch.setattr(planning, "CUBE_RUN_BYTES", 1)
    site = Site(tmp_path, fields, sealed.Code(4, 1), own=1)
    assert pieces_in(site.volumes[NUMBER].head.sheets[0]) > 6 * SECTION_CHUNKS
    return site


def test_every_shard_reads_every_cell(site):
    for own in range(5):
        site.hold(own)
        site.check_values(list(site.fields), [0, 512 * 400])
        site.check_messages([(0, 3)])


@pytest.mark.parametrize("in_windows", [False, True])
def test_with_a_damaged_head_each_field_is_served_or_handed_back(site, monkeypatch, in_windows):
    if in_windows:
        monkeypatch.setattr("cubelake.sealed.read.layers.LARGE_AREA_TILES", 4)
        monkeypatch.setattr("cubelake.sealed.read.layers.LARGE_LAYER_BYTES", 1)
    areas = [0, 512 * 400], [512 * 390, 512 * 391]
    calls = [Read("values", b"", np.array(area).tobytes()) for area in areas]
    calls += [Read(want, b"", verify=True) for want in ("messages", "digests", "headers")]
    size, handed_back = site.volumes[NUMBER].offset, 0
    for own, at in itertools.product((1, 4), range(5, size - 200, size // 12)):
        site.hold(own)
        site.file.seek(at)
        site.file.write(bytes(200))
        site.file.flush()
        for call in calls:
            served = read(site, list(site.fields), call)
            rows = [row for part in served.parts for row in rows_of(part.spans)]
            lacking = expand(np.concatenate([served.absent, served.damaged])).row
            assert sorted([*rows, *lacking]) == list(range(len(site.fields)))
            handed_back += len(lacking)
    assert handed_back


def test_only_a_read_of_other_shards_needs_the_head_in_the_file(site):
    site.file.seek(0)
    site.file.write(bytes(site.volumes[NUMBER].offset))
    own, other, addresses = [512 * 150, 512 * 151], [512 * 390, 512 * 391], list(site.fields)
    site.check_values(addresses, own)
    assert not site.asked

    both = np.array([own, other])
    assert not site.cut(addresses, both).spans
    assert site.values(addresses, both) == {}
    assert site.served.absent[:, 3].sum() == len(addresses)
    left_to_others = sheets.Cutting(skipped_shards=0b1101)
    assert site.serve(sealed.values, addresses, both, left_to_others).parts
