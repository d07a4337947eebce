"""Requests that outgrow the room of a small one."""

import json
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from cubelake.errors import Outgrown, TooLarge
from cubelake.gateway.http.bodies import parse_query
from cubelake.gateway.reading.cells import select_cells
from cubelake.gateway.reading.site_flow import MOST_SEGMENTS, SiteFlow
from cubelake.geometry.regions import selection
from cubelake.geometry.regions.selection import select_regions
from cubelake.model.field import GridSpec
from cubelake.query import judge, parse_request
from cubelake.scheduling.effort import ALLOWANCE, within
from tests.client.test_grid_files import AREA, LATITUDE, LONGITUDE, SIZE, field, icon_file
from tests.lake import Simulation

FINE = GridSpec("fine", "healpix", 12 * 2048**2, {"nside": 2048, "order": "nested"})
FRACTIONS = {"area": "mean", "weights": "fraction"}
TANGLE = np.random.default_rng(1).uniform(0, 0.05, (1000, 2)).tolist()
ZIGZAG = [[10 + i / 200, 170 * (i % 2)] for i in range(1000)]


def work_out(keys):
    request, _ = parse_query(bytearray(json.dumps({"request": keys}).encode()))
    if request.reduce:
        select_regions(FINE, request.feature, None, request.reduce.area)
    elif request.feature:
        select_cells(FINE, request.feature, None, request.interpolation, False)
    else:
        judge(request, [], {"orca": []})


@pytest.mark.parametrize(
    "keys",
    [
        {"grid": "0.13/0.13"},
        {"area": "20/0/-20/360"},
        {"feature": {"type": "polygon", "shape": TANGLE}, "reduce": FRACTIONS},
        {"feature": {"type": "polygon", "shape": ZIGZAG}, "reduce": FRACTIONS},
        {"feature": {"type": "trajectory", "points": [[0, 0], [60, 170], [-60, 0]] * 5}},
        {"levelist": "1/to/100000/by/1"},
        {"levelist": "1/to/400/by/1", "number": "1/to/400/by/1"},
    ],
    ids=range(7),
)
def test_a_short_request_for_much_work_is_stopped_on_a_gateways_thread(keys):
    with pytest.raises(Outgrown):
        within(ALLOWANCE["small"], work_out, keys)


def test_a_basin_is_small():
    keys = {"feature": {"type": "polygon", "shape": [[45, 5], [46, 5], [46, 7]]}}
    within(ALLOWANCE["small"], work_out, keys)
    within(ALLOWANCE["small"], work_out, keys | {"reduce": FRACTIONS})
    assert parse_request(keys).effort == 0


def on_a_grid_file(feature, reduce, scale=1):
    request = parse_request({"feature": feature, "reduce": reduce})
    grid, columns = (
        GridSpec("file", "unstructured_grid", SIZE),
        [LATITUDE / scale, LONGITUDE / scale],
    )
    return select_regions(grid, request.feature, [*columns, AREA], request.reduce.area)


def test_a_long_outline_on_a_fine_grid_file_is_refused_before_it_is_drawn():
    with pytest.raises(TooLarge, match="steps of outline"):
        on_a_grid_file({"type": "polygon", "shape": ZIGZAG}, FRACTIONS, scale=20)


def test_the_cells_of_overlapping_regions_count_together(monkeypatch):
    monkeypatch.setattr(selection, "MAX_PLACED_CELLS", 2 * SIZE)
    square = {"type": "Polygon", "coordinates": [[[-30, 20], [30, 20], [30, 70], [-30, 70]]]}
    features = [{"type": "Feature", "geometry": square, "properties": {"n": n}} for n in range(3)]
    with pytest.raises(TooLarge, match="cells in all its regions"):
        on_a_grid_file(
            {"type": "FeatureCollection", "features": features}, {"area": "mean", "by": "n"}
        )


def test_a_tangle_on_a_grid_file_is_tried_by_a_child(make_cluster, tmp_path):
    cluster = make_cluster(gateways=1)
    (lake := cluster.connect()).ingest(field(1), grid=icon_file(tmp_path, 1))
    gateway = psutil.Process(cluster.pid("kestrel-gateway-1"))
    before = set(gateway.children())
    turn = np.linspace(0.1, 6.3, 400)  # It crosses itself once, but might do so everywhere.
    tangle = {"type": "polygon", "shape": np.c_[45 + np.sin(2 * turn), np.sin(turn)].tolist()}
    assert lake.extract({"param": "all"}, feature=tangle, reduce=FRACTIONS).series()
    assert set(gateway.children()) - before


def test_many_cells_are_selected_by_a_child_and_cross_between_sites_once(make_cluster):
    cluster, run = make_cluster(sites=("kestrel", "orca", "lynx")), Simulation(nside=256)
    lake, cells = cluster.connect("kestrel"), 12 * 256**2
    for day, site in enumerate(["orca", "lynx"]):
        lake.ingest(run.steps([day], ["2t"]), site=site)
    gateway = psutil.Process(cluster.pid("orca-gateway-1"))
    before = len(gateway.children())
    request = run.request(range(2), ["2t"], area="90/0/-90/360")
    result = lake.extract(request)
    run.check(result, range(2), ["2t"])
    assert {series.values.shape[1] for series in result.series()} == {cells}
    assert len(gateway.children()) == before + 1
    assert 24 * cells < result.site_bytes < 2 * 24 * cells
    assert lake.cost(request).total.values == 2 * cells
    (mean,) = lake.extract(request, reduce={"time": "mean", "period": "all"}).series()
    values = np.concatenate([series.values for series in result.series()])
    np.testing.assert_allclose(mean.values[0], values.mean(axis=0))


@pytest.mark.parametrize(
    ("segments", "calls"), [(1, 1), (MOST_SEGMENTS, 1), (10 * MOST_SEGMENTS, 10)]
)
def test_a_call_to_a_node_carries_a_bounded_share_of_many_regions(segments, calls):
    program = SimpleNamespace(ground=SimpleNamespace(segments=range(segments)))
    assert SiteFlow("fine", program, None, 10_000_000, None, None).widest == 10_000_000 // calls
