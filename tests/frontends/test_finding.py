"""Finding runs by words, place and dates, their credits, and the STAC and intake catalogues."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest
import requests
import xarray as xr

import cubelake
from cubelake.grib import decode
from tests.calendars.runs import POINT, drawn, fields
from tests.lake import Simulation, eventually

CLIENTS = Path(__file__).parents[2] / ".tools" / "stac"
GLOBAL, PRIVATE = Simulation("g001"), Simulation("p001")
MONTHS = drawn("360_day", "2080-01-01", 240, "MS")
OF_THE_FILE = {"title": "Pacific showers", "institution": "Météo Lab", "license": "CC-BY-4.0"}
OF_THE_FILE |= {"references": "Doe (2030), doi:10.0/x"}
CREDITS = dict(
    zip(["title", "institution", "licence", "citation"], OF_THE_FILE.values(), strict=True)
)
DAILY = "d1_climate-dt_scenariomip_ssp3-7.0_g2_icon_r1_clte_g001"


def showers(start, **attributes):
    """Hourly, across the date line."""
    axes = {
        "time": xr.date_range(start, periods=48, freq="h"),
        "lat": ("lat", [-20.0, -18.0, -16.0], {"units": "degrees_north"}),
        "lon": ("lon", [176.0, 178.0, 180.0, 182.0], {"units": "degrees_east"}),
    }
    about = {"long_name": "Precipitation", "units": "kg m-2 s-1"}
    rain = tuple(axes), np.arange(48 * 12.0).reshape(48, 3, 4) / 2**20, about
    return xr.Dataset({"pr": rain}, axes, {"source_id": "fiji"} | attributes)


@pytest.fixture(scope="module")
def lake(shared_cluster):
    lake = shared_cluster.connect("kestrel")
    lake.ingest(GLOBAL.steps(range(5)), "kestrel")
    lake.ingest(showers("2030-01-01", **OF_THE_FILE), "orca")
    lake.ingest(fields(MONTHS, model="paris"), "lynx")
    lake.ingest(fields(drawn("noleap", periods=9, freq="6h")[[0, 1, 2, 4]], model="gappy"), "lynx")
    lake.ingest(PRIVATE.steps(range(2)), "orca", project="p1")
    lake.describe({"expver": "p001"}, title="A secret")
    return lake


@pytest.fixture(scope="module")
def reader(lake):
    return lake.issue_token("ana", "read")["token"]


@pytest.mark.parametrize(
    ("words", "names"),
    [
        ("rain", {"fiji"}),
        ("hourly", {"fiji"}),
        ("6-hourly", {"gappy"}),
        ("6 hourly", {"gappy"}),
        ("daily temperature", {DAILY}),
        ("frequency=monthly", {"paris"}),
        ("2090", {"paris"}),
        ("hourly rain in 2030", {"fiji"}),
        ("1980-2020", {DAILY, "gappy"}),
        ("2025 to 2085-06", {"fiji", "paris"}),
        ("daily rain", set()),
        ("at=48.9/2.4", {DAILY, "paris", "gappy"}),
        ("at=-17/-179", {DAILY, "fiji"}),
        ("area=0/170/-30/177", {DAILY, "fiji"}),
        ("area=0/-170/-30/170", {DAILY}),
        ("pacific météo", {"fiji"}),
        ("secret", set()),
    ],
)
def test_runs_are_found_by_plain_words(lake, reader, words, names):
    assert {one.name for one in lake.with_token(reader).simulations(words).simulations} == names


def test_ls_finds_and_shows_them(lake, shared_cluster, run_cli):
    said = run_cli("ls", shared_cluster, "hourly rain at=-17/179").stdout
    assert "Pacific showers" in said and "area=-15/175/-21/-177" in said and "paris" not in said
    assert "Its licence: CC-BY-4.0" in run_cli("ls", shared_cluster, "fiji").stdout
    assert "at=LATITUDE/LONGITUDE" in run_cli("ls", shared_cluster, "at=paris", check=False).stderr


def test_credits_travel_into_results(lake, tmp_path):
    request = {"model": "fiji", "param": "pr", "date": "all", "time": "all"}
    result = lake.extract(request, feature={"type": "timeseries", "points": [[-18, 178]]})
    assert result.credits == {"fiji": CREDITS}
    assert json.loads(result.save(tmp_path / "a.json").read_text())["credits"] == result.credits
    table = pyarrow.parquet.read_schema(result.save(tmp_path / "a.parquet"))
    assert table.metadata[b"license"] == b"CC-BY-4.0"
    for found in (
        xr.load_dataset(result.save(tmp_path / "a.nc")),
        xr.open_zarr(lake.zarr_url("fiji")),
    ):
        assert (found.title, found.institution, found.license) == tuple(OF_THE_FILE.values())[:3]
        assert found.citation == CREDITS["citation"]


def test_credits_travel_from_a_running_model_and_into_text_formats(make_cluster, run_cli, tmp_path):
    cluster = make_cluster(sites=["orca"], nodes=1, copies=1)
    lake, steps = cluster.connect(), showers("2031-01-01", **OF_THE_FILE)
    for at in range(2):
        with lake.step(set={"model": "samoa"}, schedule="every=1h") as step:
            step.put(steps.isel(time=[at]))
    request = {"model": "samoa", "param": "pr", "date": "all", "time": "all"}
    assert lake.download(request).credits == {"samoa": CREDITS}
    request["feature"] = {"type": "timeseries", "points": [[-18, 178]]}
    told = run_cli("extract", cluster, json.dumps(request), "-o", tmp_path / "a.csv").stderr
    assert "samoa: licence: CC-BY-4.0" in told
    (name,) = (
        own["id"]
        for own in lake.call("GET", "/edr/collections")["collections"]
        if "samoa" in own["id"]
    )
    answer = lake.call("GET", f"/edr/collections/{name}/position?coords=POINT(178%20-18)")
    assert answer["cubelake:credits"] == {"samoa": CREDITS}


def test_an_unstructured_grid_is_found_by_its_place_unless_it_is_private(make_cluster):
    lake = make_cluster(sites=["orca"], nodes=1, copies=1).connect()
    for name, east in ("open", 10), ("closed", 100):
        north, along = np.random.default_rng(east).uniform([40, east], [50, east + 5], (200, 2)).T
        axes = {"time": xr.date_range("2030", periods=2)}
        axes["lat"] = "cell", north, {"units": "degrees_north"}
        axes["lon"] = "cell", along, {"units": "degrees_east"}
        values = ("time", "cell"), np.ones((2, 200)), {"units": "K"}
        run = xr.Dataset({"tas": values}, axes, {"source_id": name})
        lake.ingest(run, project="secret" if name == "closed" else None)
    for words, names in ("at=45/12", ["closed", "open"]), ("at=-45/12", ["closed"]):
        assert [one.name for one in lake.simulations(words).simulations] == names


def test_a_writer_outranks_the_files_and_only_the_owner_describes(make_cluster, run_cli):
    cluster = make_cluster(sites=["orca", "lynx"])
    lake = cluster.connect("orca")
    ana = lake.with_token(lake.issue_token("ana", "write", "orca")["token"])
    ben = cluster.connect("lynx").with_token(lake.issue_token("ben", "write", "lynx")["token"])
    ana.ingest(showers("2030-01-01", **OF_THE_FILE))
    ana.describe("fiji", licence="MIT", citation="")
    ana.ingest(showers("2030-01-03", **OF_THE_FILE | {"title": "Part two"}))
    with pytest.raises(cubelake.Forbidden):
        ben.describe("fiji", licence="mine")
    with pytest.raises(cubelake.BadRequest, match="2000"):
        ana.describe("fiji", title="long" * 999)

    def credits_at(site):
        return cluster.connect(site).simulations().simulations[0].credits

    stated = {"title": "Pacific showers", "institution": "Météo Lab", "licence": "MIT"}
    assert credits_at("orca") == credits_at("lynx") == stated
    cluster.kill(*cluster.names("lynx", "gateway"))
    assert (
        "lynx cannot be reached"
        in run_cli(
            "describe", cluster.url("orca"), "fiji", "--title", "New", "--token", cluster.token
        ).stdout
    )
    headers = {"Authorization": f"Bearer {cluster.token}"}
    for path in "stac/collections", "stac/collections/fiji", "intake.json":
        listed = requests.get(f"{cluster.url('orca')}/{path}", headers=headers).json()
        assert listed["cubelake:partial"] and listed["cubelake:missing"][0]["site"] == "lynx"
    cluster.start(*cluster.names("lynx", "gateway"))
    eventually(lambda: credits_at("lynx") == stated | {"title": "New"})


def test_several_runs_each_have_a_line(lake):
    for model in "one", "two":
        lake.ingest(fields(drawn("noleap", periods=2), model=model), project="p2")
        lake.describe(model, institution=f"Lab {model}", licence="CC0-1.0")
    request = {"model": "one/two", "param": "tas", "date": "all"}
    found = lake.extract(request, feature=POINT, reduce="model-mean").to_xarray()
    assert (found.institution, found.license) == ("one: Lab one\ntwo: Lab two", "CC0-1.0")


@pytest.fixture
def run_client(shared_cluster, reader, tmp_path):
    if not CLIENTS.is_dir():
        pytest.skip("scripts/test has not installed the clients of STAC and intake")
    only_here = """if True:
        import json, sys
        def check(event, arguments):
            assert event != "socket.getaddrinfo" or arguments[0] == "127.0.0.1", arguments
        sys.addaudithook(check)
        url, token = sys.argv[1:]\n"""

    def run(script):
        command = [sys.executable, "-c", only_here + script, shared_cluster.url(), reader]
        paths = filter(None, [str(CLIENTS), os.environ.get("PYTHONPATH")])
        env = os.environ | {"PYTHONPATH": os.pathsep.join(paths), "HOME": str(tmp_path)}
        done = subprocess.run(command, env=env, capture_output=True, text=True, cwd=tmp_path)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout.splitlines()[-1])

    return run


def recipe(number):
    """The page's own examples."""
    page = (Path(__file__).parents[2] / "docs" / "finding.md").read_text()
    return page.split("```python\n")[number].partition("```")[0]


def test_pystac_client_and_xpystac(lake, run_client):
    found = run_client(
        recipe(1)
        + """
import jsonschema, pathlib, pystac
from pystac.extensions.datacube import DatacubeExtension
runs = {one.id: one for one in client.collection_search(limit=3).collections()}
schemas = pathlib.Path(pystac.__file__).parent / "extensions" / "json-schema"
for one in runs.values():
    pystac.validation.validate_dict(document := one.to_dict(transform_hrefs=False), extensions=[])
    for name in one.stac_extensions:
        kind, version = name.split("/")[-3:-1]
        jsonschema.validate(document, json.loads((schemas / kind / f"{version}.json").read_text()))
def ids(**terms):
    return sorted(one.id for one in client.collection_search(**terms).collections())
try:
    refusal = str(xarray.open_dataset(runs["gappy"].assets["zarr"]))
except Exception as error:
    refusal = f"refused: {error}"
fiji = client.get_collection("fiji")
cubes = {n: DatacubeExtension.ext(one) for n, one in runs.items()}
print(json.dumps({
    "runs": sorted(runs),
    "listed": sorted(one.id for one in client.get_collections()),
    "by place": ids(bbox=[170, -30, -170, 0]),
    "by time": ids(datetime="2031/2085"),
    "rain": data["pr"].values.tolist(),
    "months": xarray.open_dataset(runs["paris"].assets["zarr-maps"])["tas"].values.ravel().tolist(),
    "dimensions": {name: list(one.dimensions) for name, one in cubes.items()},
    "step": cubes["fiji"].dimensions["time"].step,
    "fiji": fiji.to_dict(transform_hrefs=False),
    "refusal": [refusal, runs["gappy"].assets["zarr"].description],
}))"""
    )
    assert found["runs"] == found["listed"] == [DAILY, "fiji", "gappy", "paris"]
    assert (found["by place"], found["by time"]) == ([DAILY, "fiji"], ["paris"])
    assert found["rain"] == showers("2030").pr.values.tolist()
    assert found["months"] == MONTHS.values.ravel().tolist()
    assert found["dimensions"][DAILY] == ["time", "cell"] and found["step"] == "PT1H"
    assert found["dimensions"]["fiji"] == ["time", "latitude", "longitude"]
    fiji = found["fiji"]
    assert (fiji["title"], fiji["license"]) == ("Pacific showers", "CC-BY-4.0")
    assert fiji["extent"]["spatial"]["bbox"] == [[175, -21, -177, -15]]
    assert (
        requests.get(
            fiji["assets"]["edr"]["href"], auth=("", lake.issue_token("bo", "read")["token"])
        ).json()["id"]
        == "fiji"
    )
    assert found["refusal"][0].startswith("refused") and "absent" in found["refusal"][1]


def test_intake_esm(lake, run_client):
    found = run_client(
        recipe(2)
        + """
[daily] = catalogue.search(frequency="daily").to_dataset_dict(progressbar=False).values()
print(json.dumps({
    "runs": sorted(set(catalogue.df["run"])),
    "rain": datasets["fiji.native"]["pr"].values.tolist(),
    "daily": {name: daily[name].values[4].tolist() for name in daily},
}))"""
    )
    assert found["runs"] == [DAILY, "fiji", "gappy", "paris"]
    assert found["rain"] == showers("2030").pr.values.tolist()
    assert found["daily"] == {one: decode(GLOBAL.field(4, one)).tolist() for one in ("2t", "msl")}


def test_a_run_on_two_grids_has_a_store_for_each(lake, shared_cluster):
    for nside in 2, 4:
        lake.ingest(Simulation("t002", nside).steps(range(2)), project="p2")
    url = f"{shared_cluster.url()}/stac/collections"
    [run] = requests.get(url, {"q": "t002"}, auth=("", shared_cluster.token)).json()["collections"]
    stores = [own["href"] for name, own in run["assets"].items() if name.startswith("zarr-maps")]
    assert sorted(xr.open_zarr(one).sizes["cell"] for one in stores) == [48, 192]


@pytest.mark.parametrize("query", ["bbox=1,2", "datetime=soon", "limit=0", "colour=red", "q=at=1"])
def test_a_bad_search_is_refused(lake, shared_cluster, query):
    url = f"{shared_cluster.url()}/stac/collections?{query}"
    assert requests.get(url, auth=("", shared_cluster.token)).status_code == 400
