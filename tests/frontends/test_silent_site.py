"""No front end, and no listing, passes off what it could reach as all that there is."""

import pytest

from tests.frontends.conftest import SHAPE
from tests.frontends.holdings import CLIMATE, PARIS, load
from tests.frontends.test_edr import DAILY, FORECAST

FEATURE = {"type": "timeseries", "points": [PARIS]}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    """Kestrel's gateway has never heard of orca, where the daily series go on."""
    cluster = make_module_cluster(**SHAPE)
    load(cluster.connect())
    cluster.kill(*cluster.names(site="orca"), "kestrel-gateway-1")
    (cluster.data("kestrel-gateway-1") / "summary-of-orca").unlink(missing_ok=True)
    cluster.start("kestrel-gateway-1")
    return cluster


@pytest.mark.parametrize("times", ["", "1990-01-01/..", "../..", "1990-01-01/1990-01-12"])
def test_edr_refuses_or_marks(http, times):
    path = f"/edr/collections/{DAILY}/position?coords=POINT(2 48)&parameter-name=2t"
    refused = http.get(f"{path}&datetime={times}")
    assert refused.status_code == 409 and "orca" in refused.json()["description"]
    got = http.get(f"{path}&datetime={times}&partial=true").json()
    assert got["cubelake:partial"] and len(got["coverages"][0]["ranges"]["2t"]["values"]) == 6


def test_edr_listings_name_the_site(http):
    for path in ("/edr/collections", f"/edr/collections/{DAILY}"):
        got = http.get(path)
        assert got.headers["X-Partial"] == "true" and got.json()["cubelake:partial"]
        assert [entry["site"] for entry in got.json()["cubelake:missing"]] == ["orca"]
    assert all("orca unreachable" in got.json()[shown] for shown in ("title", "description"))


def test_what_only_the_silent_site_holds_is_not_called_absent(http):
    paths = [f"/edr/collections/{FORECAST}{query}" for query in ("", "/position?coords=POINT(0 0)")]
    for path in [*paths, "/v1/simulations?name=od_enfo_0001_20200101-0000"]:
        got = http.get(path)
        assert got.status_code == 409 and got.json()["missing"][0]["site"] == "orca"
    got = http.get(paths[1] + "&z=500&datetime=2020-01-01&partial=true").json()
    assert got["cubelake:partial"] and not got["coverages"]
    assert {entry["site"] for entry in got["cubelake:missing"]} == {"orca"}
    assert http.get("/v1/simulations").json()["partial"]


@pytest.mark.parametrize("form", ["json", "csv", "netcdf", "parquet", "covjson", "grib"])
def test_plain_formats_refuse_or_mark(http, form):
    path = f"/v1/{'download' if form == 'grib' else 'extract'}?format={form}"
    request = CLIMATE | {"date": "all"} | ({} if form == "grib" else {"feature": FEATURE})
    assert http.post(path, json={"request": request}).status_code == 409
    got = http.post(path, json={"request": request, "partial": True})
    assert got.headers["X-Partial"] == "true" and "orca" in got.headers["X-Missing"]
    assert "partial" in got.headers["Content-Disposition"]


def test_polytope_refuses_or_marks(earthkit):
    request = CLIMATE | {"date": "all", "feature": FEATURE}
    with pytest.raises(Exception, match=r"unreachable \(orca\)"):
        earthkit(request)
    assert earthkit(request | {"partial": True}).to_xarray().attrs["partial"] == "true"
