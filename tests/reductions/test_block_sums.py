"""Block sums give the bits that reading every cell gives, or are not used."""

import math
from datetime import datetime, timedelta
from types import SimpleNamespace

import eccodes
import numpy as np
import pytest

import cubelake
from cubelake import sealed
from cubelake.grib.synthetic import climate_field
from cubelake.kernel import blocks
from cubelake.model.arrays import aranges
from cubelake.model.ranges import segments_of
from cubelake.node.shards.summing import Summer
from cubelake.reductions.blocks import split_segments
from tests.kernel.fields import encode, with_holes
from tests.node.bench import varied_fields
from tests.reductions.definition import DEFINED, check
from tests.sealed.volumes import NUMBER, Site

CELLS = 5 * 4096 + 77


@pytest.fixture(scope="module")
def fields():
    random = np.random.default_rng(5)
    usual = []
    for n in range(24):
        values = random.normal([280, 0, 3e-3][n % 3], [15, 9, 1e-3][n % 3], CELLS).clip(-30)
        values = np.maximum(values, 0) if n % 3 == 2 else values
        usual.append(
            encode(with_holes(random, values) if n % 2 else values, bits=[16, 24, 12][n % 3])
        )
    return usual + varied_fields(random, 40, CELLS)


def random_runs(random):
    several = []
    for region in range(3):
        edges = np.unique(random.integers(0, CELLS + 1, 2 * random.choice([1, 3, 30])))
        starts, stops = edges[: len(edges) // 2 * 2].reshape(-1, 2).T
        weights = random.uniform(1e7, 1e8, 2).astype(np.float32)[random.integers(0, 2, len(starts))]
        several.append(segments_of(region, starts, stops, weights))
    return np.concatenate([*several, segments_of(3, np.array([0]), np.array([CELLS]), 40535856.0)])


def test_a_continent_reads_only_its_outline(make_cluster):
    cluster = make_cluster(
        sites=("orca",), nodes=1, copies=1, settings={"most_values": 3_000_000, "seal_after": 3600}
    )
    lake, days = cluster.connect(), [datetime(2001, 1, 1) + timedelta(n) for n in range(16)]
    lake.ingest(climate_field("icon", "2t", day, nside=256) for day in days)
    shape = {
        "type": "polygon",
        "shape": [[-35, 20], [5, 8], [15, -17], [37, 0], [30, 32], [11, 51]],
    }
    request = {"param": "2t", "date": "all", "feature": shape}
    turned = eccodes.codes_new_from_message(climate_field("icon", "2t", days[0], nside=256))
    eccodes.codes_set(turned, "paramId", 3031)
    lake.ingest(eccodes.codes_get_message(turned), stream="wind")
    lake.seal()
    # Block sums are no use for the mean of a direction.
    [plain] = lake.extract(request | {"param": 3031}).series()
    [mean] = lake.extract(request | {"param": 3031}, reduce="area-mean").series()
    assert mean.values[0, 0] == DEFINED.mean_direction(plain.values[0], mean.region.weights)
    summed = check(lake, request, "area-mean/area-sum")
    assert summed.read_bytes < lake.extract(request, reduce="area-max").read_bytes / 2
    globe = lake.extract(request | {"feature": None, "area": "90/0/-90/360"}, reduce="area-mean")
    assert globe.bytes_moved < 3000 and globe.read_bytes < 20_000
    # A field without sums is read cell by cell, which the limit counts.
    lake.ingest((climate_field("icon", "msl", day, nside=256) for day in days[:4]), stream="few")
    check(lake, request | {"param": "msl", "date": "20010101/to/20010104"}, "area-mean")
    with pytest.raises(cubelake.TooLarge):
        lake.extract({"param": "msl", "date": "all", "area": "90/0/-90/360"}, reduce="area-mean")


@pytest.mark.parametrize("by_blocks", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_sealed_sums_have_the_defined_bits(tmp_path, fields, monkeypatch, seed, by_blocks):
    monkeypatch.setattr(blocks, "FEWEST_CELLS", 4096)
    site = Site(tmp_path, {(0, at): field for at, field in enumerate(fields)}, sealed.Code(3, 1))
    summer = Summer({NUMBER: SimpleNamespace(sealed=site.volumes[NUMBER], info=None)}, 5)
    segments = random_runs(np.random.default_rng(seed))
    part, got = np.array([[NUMBER, 0, seed, 30, 2, 100]]), None
    if by_blocks:
        steps = summer.by_blocks(part, split_segments(segments))
    else:
        steps = summer.by_cells(part, segments)
    with pytest.raises(StopIteration) as stop:
        while True:
            got = site.fetch(steps.send(got)[0])
    rows, states = stop.value.value
    assert 8 < len(rows) < 30 if by_blocks else len(rows) > 20
    for at, row in enumerate(rows):
        for region in range(5):
            own = segments[segments["region"] == region]
            counts = own["stop"] - own["start"]
            values = fields[seed + 2 * (row - 100)].values[aranges(own["start"], counts)]
            weights = own["weight"].repeat(counts) * ~np.isnan(values)
            for name, terms in (("weighted", np.nan_to_num(values) * weights), ("weight", weights)):
                assert math.fsum([*states[name][:, at, 0, region], *-terms]) == 0
