"""Block sums give the bits that reading every cell gives, or are not used."""

import math
from datetime import datetime, timedelta
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

import cubelake
from cubelake import sealed
from cubelake.geometry.regions.selection import in_columns
from cubelake.grib.synthetic import climate_field
from cubelake.kernel import blocks
from cubelake.model.arrays import aranges
from cubelake.model.job import PartialHead
from cubelake.model.pieces import rows_of
from cubelake.model.reduction import Stage
from cubelake.model.regions import runs_of
from cubelake.node.calls import Read
from cubelake.node.reducing import Reducing
from cubelake.node.series.segment import Slot
from cubelake.node.shards.summing import sealed_sums
from cubelake.reductions import wire
from cubelake.reductions.aggregator import VALUES
from cubelake.reductions.blocks import fold_blocks, split_runs
from cubelake.reductions.cascade import Ground, Program, Step
from tests.kernel.fields import encode, with_holes
from tests.lake import counter, eventually
from tests.reductions.definition import DEFINED, check
from tests.sealed.volumes import NUMBER, Site
from tests.series.nodes import VOLUME, Bench, varied_fields

CELLS = 5 * 4096 + 77


@pytest.fixture(scope="module")
def fields():
    random = np.random.default_rng(5)
    usual = []
    for n in range(24):
        values = random.normal([280, 0, 3e-3][n % 3], [15, 9, 1e-3][n % 3], CELLS).clip(-30)
        values = np.maximum(values, 0) if n % 3 == 2 else values
        usual.append(
            encode(with_holes(random, values) if n % 2 else values, bits=[16, 22, 12][n % 3])
        )
    return usual + varied_fields(random, 40, CELLS)


@pytest.fixture
def bench(tmp_path, fields, monkeypatch):
    monkeypatch.setattr(blocks, "FEWEST_CELLS", 4096)
    bench = Bench(tmp_path)
    bench.append(fields)
    bench.build()
    return bench


def by_blocks(bench, runs, rows):
    """The sum and mean of each region for the rows that have sums, and the rows that do not."""
    ranges, placed = in_columns(runs)
    regions, columns = runs["region"].max() + 1, int(np.diff(ranges).sum())
    step, ground = (
        Step(Stage("area", ("sum", "mean")), rows[:0]),
        Ground(columns, np.ones(regions), placed),
    )
    job = wire.job_for(Program((step,), (), False, ground), rows, rows, (0, columns))
    job.by_blocks = True
    piece = np.array([VOLUME, 0, rows[0], len(rows), 1, rows[0]])
    reply = Reducing(
        bench.disk, Read("values", piece.tobytes(), ranges.tobytes(), reduce=job)
    ).run()
    first, *others = reply.value.tiles
    heads = msgspec.msgpack.decode(first.spans, type=list[PartialHead])
    done = {}
    for each in wire.decode(heads, b"".join(reply.buffers)):
        assert each.level == 1
        done |= dict(zip(each.firsts.tolist(), each.states[VALUES][0], strict=True))
    return done, rows_of(b"".join(tile.spans for tile in others)).tolist()


def random_runs(random):
    several = []
    for region in range(3):
        edges = np.unique(random.integers(0, CELLS + 1, 2 * random.choice([1, 3, 30])))
        starts, stops = edges[: len(edges) // 2 * 2].reshape(-1, 2).T
        weights = random.uniform(1e7, 1e8, 2).astype(np.float32)[random.integers(0, 2, len(starts))]
        several.append(runs_of(region, starts, stops, weights))
    return np.concatenate([*several, runs_of(3, np.array([0]), np.array([CELLS]), 40535856.0)])


@pytest.mark.parametrize("seed", range(4))
def test_sums_have_the_defined_bits(bench, fields, seed):
    runs, rows = random_runs(np.random.default_rng(seed)), np.arange(seed, len(fields))
    done, left = by_blocks(bench, runs, rows)
    assert sorted([*done, *left]) == rows.tolist() and len(done) > 20 and left
    for row, got in done.items():
        for region, own in enumerate(np.split(runs, np.flatnonzero(np.diff(runs["region"])) + 1)):
            cells = np.concatenate([np.arange(run["start"], run["stop"]) for run in own])
            weights = own["weight"].repeat(own["stop"] - own["start"])
            expected = DEFINED.over_area(fields[row].values[cells], weights)
            np.testing.assert_array_equal(got[:, region], [expected["sum"], expected["mean"]])


def test_cells_are_read_as_before_and_damaged_sums_are_not_used(bench, fields):
    assert bench.check([[0, CELLS]], 0, len(fields)) == len(fields)
    segment = bench.disk.series.segment(Slot(VOLUME, 0, 0))
    [path] = bench.files()
    assert math.isclose(sum(segment.verify()), path.stat().st_size, rel_tol=0.01)
    with path.open("r+b") as file:
        file.seek(-3, 2)
        file.write(b"bad")
    done, left = by_blocks(bench, random_runs(np.random.default_rng(0)), np.arange(20))
    assert (done, left) == ({}, list(range(20))) and bench.disk.counters["series_damaged"] == 1


def test_an_older_segment_gets_its_sums(tmp_path, fields, monkeypatch):
    bench = Bench(tmp_path)
    bench.append(fields[:20])
    assert (bench.build(), bench.build()) == (1, 0)
    monkeypatch.setattr(blocks, "FEWEST_CELLS", 4096)
    assert (bench.build(), bench.build()) == (1, 0)


def test_a_continent_reads_only_its_outline(make_cluster):
    cluster = make_cluster(sites=("orca",), nodes=1, copies=1, settings={"most_values": 3_000_000})
    lake, days = cluster.connect(), [datetime(2001, 1, 1) + timedelta(n) for n in range(16)]
    lake.ingest(climate_field("icon", "2t", day, nside=256) for day in days)
    shape = {
        "type": "polygon",
        "shape": [[-35, 20], [5, 8], [15, -17], [37, 0], [30, 32], [11, 51]],
    }
    request = {"param": "2t", "date": "all", "feature": shape}
    eventually(lambda: counter(lake, "orca-node-1", "series_built"))
    summed = check(lake, request, "area-mean/area-sum")
    assert summed.read_bytes < lake.extract(request, reduce="area-max").read_bytes / 2
    globe = lake.extract(request | {"feature": None, "area": "90/0/-90/360"}, reduce="area-mean")
    assert globe.bytes_moved < 2000 and globe.read_bytes < 20_000
    # A field without sums is read cell by cell, which the limit counts.
    lake.ingest((climate_field("icon", "msl", day, nside=256) for day in days[:4]), stream="few")
    check(lake, request | {"param": "msl"}, "area-mean")
    with pytest.raises(cubelake.TooLarge):
        lake.extract({"param": "msl", "date": "all", "area": "90/0/-90/360"}, reduce="area-mean")


@pytest.mark.parametrize("seed", range(2))
def test_sealed_sums_have_the_defined_bits(tmp_path, fields, monkeypatch, seed):
    monkeypatch.setattr(blocks, "FEWEST_CELLS", 4096)
    site = Site(tmp_path, {(0, at): field for at, field in enumerate(fields)}, sealed.Code(3, 1))
    shards = {NUMBER: SimpleNamespace(sealed=site.volumes[NUMBER], info=None)}
    runs = random_runs(np.random.default_rng(seed))
    split, piece = split_runs(runs), np.array([[NUMBER, 0, seed, 30, 2, 100]])
    steps, got = sealed_sums(shards, piece, split), None
    with pytest.raises(StopIteration) as stop:
        while True:
            got = site.fetch(steps.send(got)[0])
    summed = stop.value.value
    states = fold_blocks(split.inner, 4, summed)
    assert 8 < len(summed.rows) < 30
    for at, row in enumerate(summed.rows):
        values = fields[seed + 2 * (row - 100)].values
        for region in set(split.inner["region"]):
            own = split.inner[split.inner["region"] == region]
            cells = aranges(own["start"], own["stop"] - own["start"])
            terms = values[cells] * own["weight"].repeat(own["stop"] - own["start"])
            assert math.fsum([*states["weighted"][:, at, 0, region], *-np.nan_to_num(terms)]) == 0
