"""A selection as a Zarr store, in the process and over HTTP, read by real clients."""

import pickle
import urllib.error
import urllib.request

import numpy as np
import pytest
import xarray as xr
import zarr

import cubelake
from cubelake.grib import decode
from tests import gribs
from tests.calendars.runs import drawn, fields
from tests.lake import Simulation, eventually

RUN, DAYS = Simulation("z001"), range(40)
SELECTOR = {"expver": RUN.expver}
SMALL = {"time": 16, "cell": 500}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    lake = shared_cluster.connect()
    lake.ingest(RUN.steps(DAYS[:25]), "kestrel")
    lake.ingest(RUN.steps(DAYS[25:]), "orca")
    return lake


@pytest.fixture(params=["zarr", "zarr_url"])
def opened(request):
    return lambda lake, *given, **options: xr.open_zarr(
        getattr(lake, request.param)(*given, **options), chunks=None
    )


def expected(run, days, param="2t"):
    return np.array([decode(run.field(day, param)) for day in days])


def assert_alike(store, view):
    assert store.coords.keys() == view.coords.keys() and set(store) == set(view)
    for name, own in view.variables.items():
        assert store[name].dims == own.dims
        np.testing.assert_array_equal(store[name].values, own.values, name)


def get(url):
    try:
        with urllib.request.urlopen(url, timeout=60) as answer:
            return answer.status, answer.headers
    except urllib.error.HTTPError as error:
        return error.status, error.headers


@pytest.mark.parametrize("chunks", ["series", "maps", SMALL])
def test_a_store_has_the_views_labels_and_the_fields_bits(lake, opened, chunks):
    store = opened(lake, SELECTOR, chunks=chunks).load()
    assert store["2t"].values.tobytes() == expected(RUN, DAYS).tobytes()
    assert_alike(store, lake.open_dataset(SELECTOR))
    assert store["2t"].attrs["units"] == "K" and store.attrs["snapshot"]


def test_forecasts_with_levels_holes_and_a_region(lake, opened):
    keys = gribs.MARS | {"expver": "z002", "typeOfLevel": "isobaricInhPa", "paramId": 130}
    lake.ingest(
        gribs.message(keys | {"dataDate": date, "step": step, "level": level}, missing=0.3)
        for date in (20200101, 20200102)
        for step in (0, 6)
        for level in (500, 850)
    )
    selector = {"expver": "z002", "area": [50, 4, 20, 20]}
    store, view = opened(lake, selector).load(), lake.open_dataset(selector).load()
    assert store["t"].dims == ("reference_time", "step", "levelist", "latitude", "longitude")
    assert np.isnan(store["t"]).any()
    assert_alike(store, view)


@pytest.mark.parametrize("calendar", ["360_day", "proleptic_gregorian"])
def test_periods_of_two_models_in_any_calendar(lake, opened, calendar):
    values = drawn(calendar, "2001-02-25", 9, "D")
    for model in "a", "b":
        lake.ingest(fields(values, model=model, experiment=calendar))
    store, view = (
        opened(lake, {"experiment": calendar}),
        lake.open_dataset({"experiment": calendar}),
    )
    assert store["model"].values.tolist() == ["a", "b"]
    assert_alike(store, view)


def test_a_store_stays_as_it_was_at_every_gateway(shared_cluster, lake):
    run = Simulation("z003")
    lake.ingest(run.steps(range(4)))
    store, url = lake.zarr({"expver": run.expver}), lake.zarr_url({"expver": run.expver})
    lake.withdraw({"expver": run.expver, "date": "19900102"}, "a slip")
    lake.ingest(run.steps([4]))
    path = url[url.index("/v1/") :]
    for one in pickle.loads(pickle.dumps(store)), *(urls[0] + path for urls in lake.sites.values()):
        assert xr.open_zarr(one)["2t"].values.tobytes() == expected(run, range(4)).tobytes()
    with pytest.raises(Exception, match="read"):
        zarr.open_group(store, mode="r+")["2t"][0] = 0


def test_a_run_with_a_gap_or_a_slip_gives_no_store(lake, opened):
    lake.ingest(Simulation("z004").steps([0, 1, 2, 3, 5, 6]), schedule="1d")
    with pytest.raises(cubelake.Incomplete):
        opened(lake, {"expver": "z004"})
    with pytest.raises(cubelake.NotFound):
        opened(lake, {"expver": "none"})
    for chunks in "tiles", {"days": 1}, {"time": 0}:
        with pytest.raises(cubelake.BadRequest):
            opened(lake, SELECTOR, chunks=chunks)


def test_an_address_may_be_asked_for_in_text(lake):
    order = {"query": {"request": f"expver={RUN.expver}"}, "chunks": "maps"}
    url = lake.sites[lake.site][0] + lake.call("POST", "/v1/zarr", order)["path"]
    np.testing.assert_array_equal(xr.open_zarr(url)["2t"], expected(RUN, DAYS))


def test_an_address_reads_only_its_selection_and_ends_with_its_token(lake):
    lake.ingest(Simulation("z005").steps([0]), project="p1")
    member = lake.with_token(lake.issue_token("ana", "read", projects=["p1"])["token"])
    url = member.zarr_url({"expver": "z005", "param": "2t"})
    store = zarr.open_group(url, mode="r")
    assert store["2t"][:].tobytes() == expected(Simulation("z005"), [0]).tobytes()
    assert get(f"{url}/msl/.zarray")[0] == 404
    with pytest.raises(cubelake.Unauthorized):
        lake.with_token(url.rpartition("/")[2]).ls()
    with pytest.raises(cubelake.NotFound):
        lake.with_token(lake.issue_token("ben", "read")["token"]).zarr_url({"expver": "z005"})
    altered = url[:-30] + url[-30:].swapcase()
    assert get(f"{altered}/.zmetadata")[0] == 401

    lake.revoke(subject="ana")
    assert get(f"{url}/.zmetadata")[0] == 401
    for name in "2t", "latitude":
        with pytest.raises(RuntimeError, match="blosc"):
            store[name][:]
    for address in f"{url}/2t/0.0", f"{altered}/2t/0.0":
        status, headers = get(address)
        assert status == 200 and headers["X-Error"].startswith("unauthorized")
        assert headers["Cache-Control"] == "no-store"
    assert get(f"{lake.zarr_url(SELECTOR)}/2t/9.9")[1]["X-Error"].startswith("not_found")


@pytest.mark.parametrize("fault", ["nodes killed", "site cut off", "link cut", "expired"])
def test_a_chunk_that_cannot_be_read_is_never_fill(make_cluster, fault):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1)
    lake = cluster.connect("kestrel", timeouts=cubelake.Timeouts(retry=1))
    lake.ingest(RUN.steps(range(16)), "kestrel")
    lake.zarr(SELECTOR), lake.zarr_url(SELECTOR)  # The first of each loads its libraries.
    lake.ingest(RUN.steps(range(16, 20)), "orca", "20s" if fault == "expired" else None)
    stores = [get_store(SELECTOR, chunks=SMALL) for get_store in (lake.zarr, lake.zarr_url)]
    arrays = [zarr.open_group(one, mode="r")["2t"] for one in stores]
    if fault == "expired":
        eventually(lambda: not lake.status("orca")["catalog"]["live_steps"])
    elif fault == "link cut":
        cluster.links.cut("kestrel", "orca")
    else:
        cluster.kill(*cluster.names("orca", "node" if fault == "nodes killed" else None))
    for array, error in zip(arrays, (cubelake.CubelakeError, RuntimeError), strict=True):
        with pytest.raises(error):
            array[16:]
