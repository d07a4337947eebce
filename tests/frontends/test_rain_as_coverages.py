"""Rain of many runs, and of several periods, as CoverageJSON."""

import numpy as np
import pytest

from tests import gribs

DAYS = 28


def bucket(step):
    """As GFS writes 1 mm an hour: for 0-3, 0-6, 6-9, 6-12 and so on."""
    start = (step - 1) // 6 * 6
    keys = {"productDefinitionTemplateNumber": 8, "paramId": 228228, "stepRange": f"{start}-{step}"}
    return gribs.message(keys, grid="global_ll", values=np.full(684, step - start), mars=False)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=1, copies=1)
    era5 = gribs.message({"class": "ea", "paramId": 228}, edition=1, grid="global_ll")
    hourly = [
        gribs.changed(era5, {"dataDate": 20200101 + day, "dataTime": time, "step": step})
        for day in range(DAYS)
        for time in (600, 1800)
        for step in range(1, 13)
    ]
    with cluster.connect() as lake:
        lake.ingest([*hourly, *map(bucket, range(3, 25, 3))])
    return cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each run has the times of all")
def test_a_series_through_polytope_grows_only_with_its_fields(address, tmp_path):
    from polytope.api import Client

    request = {"class": "ea", "param": "tp", "date": "all", "time": "all", "step": "all"}
    request["feature"] = {"type": "timeseries", "points": [[50, 10]], "time_axis": "date"}
    Client(config_path=tmp_path, **address).retrieve("any", request, str(tmp_path / "answer"))
    assert (tmp_path / "answer").stat().st_size < 200 * 24 * DAYS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are one unmarked parameter")
def test_totals_of_three_and_six_hours_can_be_told_apart(http):
    listed = http.get("/edr/collections").json()["collections"]
    [name] = (own["id"] for own in listed if own["id"].startswith("kwbc"))
    answer = http.get(f"/edr/collections/{name}/position?coords=POINT(10 50)")
    [coverage] = answer.json()["coverages"]
    amounts = [set(own["values"]) - {None} for own in coverage["ranges"].values()]
    assert "bounds" in coverage["domain"]["axes"]["t"] or {3, 6} not in amounts
