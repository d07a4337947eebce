"""An answer whose keys were filled in while a site is silent says so, or is refused."""

import csv
import io
import json
import pickle

import pyarrow.parquet
import pytest
import requests
import xarray as xr

from cubelake.errors import Incomplete
from cubelake.local import LocalCluster
from tests.lake import BOX, Simulation, eventually

RUN = Simulation("fill")
POINT = {"type": "timeseries", "points": [[50, 10]], "time_axis": "date"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("lake")) as cluster:
        cluster.up(sites=["orca", "kestrel"], gateways=1, nodes=1, copies=1)
        cluster.connect("orca").ingest(RUN.steps(range(3)))
        cluster.connect("orca").ls()  # which hears every site
        cluster.kill(*cluster.names("kestrel"))
        yield cluster


@pytest.fixture(scope="module")
def asked(cluster):
    key = next(cluster.connect("orca").keys({"param": "2t"}, partial=True))
    return {name: own for name, own in key.items() if name not in ("model", "time")}


def post(cluster, path, body):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    answer = requests.post(cluster.url("orca") + path, json=body, headers=headers)
    if answer.status_code != 202:
        return answer
    url = requests.compat.urljoin(answer.url, answer.headers["Location"])
    eventually(lambda: requests.get(url, headers=headers).status_code != 202)
    return requests.get(url, headers=headers)


def test_every_format_names_the_keys_and_the_site(cluster, asked, run_cli, tmp_path):
    lake = cluster.connect("orca")
    result, grib = lake.extract(asked, feature=BOX, partial=True), tmp_path / "a.grib"
    for answer in (
        result,
        lake.extract(asked, feature=BOX, partial=True),  # The gateway remembers this ruling.
        lake.extract(asked, feature=BOX, reduce="area-mean", partial=True),
        lake.download(asked, partial=True),
        lake.download(asked, grib, partial=True),
    ):
        assert (answer.filled_in, answer.unheard, answer.partial) == (
            ["model", "time"],
            ["kestrel"],
            True,
        )
    body = {"request": asked | {"feature": POINT}, "partial": True}
    for prefix, form in ("", "json"), ("cubelake:", "covjson"):
        document = post(cluster, f"/v1/extract?format={form}", body).json()
        assert document[prefix + "filled_in"] == ["model", "time"]
        assert document[prefix + "unheard"] == ["kestrel"]
    headers = post(cluster, "/v1/download?format=grib", {"request": asked, "partial": True}).headers
    order = {"request": body["request"] | {"partial": True}, "verb": "retrieve"}
    polytope = post(cluster, "/api/v1/requests/any", order).json()
    parquet = pyarrow.parquet.read_schema(result.save(tmp_path / "a.parquet")).metadata
    for marks in (
        xr.load_dataset(result.save(tmp_path / "a.nc")).attrs,
        {name.decode(): own.decode() for name, own in parquet.items()},
        next(csv.DictReader(io.StringIO(post(cluster, "/v1/extract?format=csv", body).text))),
        {"filled_in": headers["X-Filled-In"], "unheard": headers["X-Unheard"]},
        polytope["coverages"][0]["mars:metadata"],
    ):
        assert (marks["filled_in"], marks["unheard"]) == ("model,time", "kestrel")

    note = "Not heard: kestrel. Keys filled in from the other sites: model, time\n"
    assert note in run_cli("download", cluster, json.dumps(asked), "-o", grib, "--partial").stderr
    assert (beside := tmp_path / "a.grib.filled-in.txt").read_text() == note
    assert lake.download(asked | {"model": "icon", "time": 0}, grib).filled_in == []
    assert not beside.exists()


def test_a_lake_that_fills_nothing_in_stays_so_in_a_worker(cluster, asked):
    strict = cluster.connect("orca").without_filling_in()
    for lake in strict, pickle.loads(pickle.dumps(strict)):
        with pytest.raises(Incomplete, match="kestrel"):
            lake.extract(asked, feature=BOX)
        answer = lake.extract(asked, feature=BOX, partial=True)
        assert answer.partial and not answer.filled_in


def test_only_a_request_with_every_key_is_served_whole(cluster, asked):
    for request, is_served in (asked, False), (asked | {"model": "icon", "time": 0}, True):
        older = post(cluster, "/v1/download", {"request": request})
        polytope = post(cluster, "/api/v1/requests/any", {"request": request, "verb": "retrieve"})
        for answer in older, polytope:
            assert answer.ok == is_served
            assert is_served or "kestrel" in answer.text
