"""Names, times and units, as the front ends give them."""

import json

import pytest
import shapely
import yaml

import cubelake
from cubelake.frontends.polytope.requests import read_submission
from tests.client.test_grid_file_versions import outcome
from tests.frontends.test_awkward_holdings import collections, field


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=("kestrel",), nodes=1, copies=1)


def test_polygons_without_a_name_are_refused_in_yaml_too(cluster):
    lake = cluster.connect()
    lake.ingest(field("0001"))
    areas = [
        {"type": "Feature", "properties": {"basin": name}, "geometry": shape.__geo_interface__}
        for name, shape in (("Rhine", shapely.box(0, 40, 9, 50)), (None, shapely.box(0, 0, 9, 9)))
    ]
    request = {"expver": "0001", "reduce": {"area": "mean", "by": "basin"}}
    request["feature"] = {"type": "FeatureCollection", "features": areas}
    assert isinstance(outcome(lambda: lake.extract(yaml.safe_dump(request))), cubelake.BadRequest)


def test_a_local_day_is_not_given_as_a_day_of_utc(cluster, http):
    cluster.connect().ingest([field("0002", step=step) for step in range(0, 72, 6)])
    request = {"expver": "0002", "valid": "2020-01-02"}
    request["feature"] = {"type": "position", "points": [[50, 10]]}
    request["reduce"] = {"time": "max", "period": "day", "utc_offset": 6}
    got = http.post("/v1/extract?format=covjson", json={"request": request})
    got.raise_for_status()
    [coverage] = got.json()["coverages"]
    assert coverage["mars:metadata"]["utc_offset"] == "+6"
    assert coverage["domain"]["axes"]["t"]["values"][0].startswith("2020-01-02T00:00:00")
    assert not coverage["domain"]["axes"]["t"]["values"][0].endswith("Z")


def test_polytope_refuses_local_times():
    request = {"feature": {}, "reduce": {"time": "max", "period": "day", "utc_offset": 6}}
    for form in request, yaml.safe_dump(request):
        with pytest.raises(cubelake.BadRequest, match="utc_offset"):
            read_submission(json.dumps({"verb": "retrieve", "request": form}).encode())


def test_a_probability_is_listed_in_percent(cluster, http):
    keys = {"productDefinitionTemplateNumber": 5, "paramId": 167, "probabilityType": 1}
    keys |= {"scaleFactorOfUpperLimit": 0, "scaledValueOfUpperLimit": 300}
    cluster.connect().ingest(field("0003", **keys))
    [name] = collections(http, "0003")
    [listed] = http.get(f"/edr/collections/{name}").json()["parameter_names"].values()
    assert listed["unit"]["symbol"] == "%"
    [found] = (lake := cluster.connect()).simulations("expver=0003").simulations
    [run] = lake.simulations(name=found.name).simulations
    assert [one.units for one in run.parameters] == ["%"]
