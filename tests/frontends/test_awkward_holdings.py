"""Holdings that the front ends' simpler picture of a simulation could misrepresent."""

import numpy as np
import pytest

from tests import gribs
from tests.frontends.holdings import assert_exact, values_at

COARSE, FINE = "global_ll", "regular_ll"  # 10° and 2°, which share cells
SHARED_CELL = [50, 10]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1, settings={"silence": 10})


def field(expver, grid=COARSE, seed=0, **keys):
    return gribs.message({"expver": expver} | keys, grid=grid, seed=seed)


def on_level(expver, grid, level, param):
    keys = {"typeOfLevel": "isobaricInhPa", "level": level, "paramId": param}
    return field(expver, grid, seed=level, **keys)


def reanalysis(expver, day, step):
    return field(expver, **{"class": "ea", "dataDate": 20200100 + day, "step": step})


def valid_times(http, collection, query):
    got = http.get(f"/edr/collections/{collection}/position?coords=POINT(10 50)&{query}")
    assert got.ok, got.text
    held = [
        time[5:13]
        for coverage in got.json()["coverages"]
        for own in coverage["ranges"].values()
        for time, value in zip(
            coverage["domain"]["axes"]["t"]["values"], own["values"], strict=True
        )
        if value is not None
    ]
    return sorted(held)


def collections(http, expver):
    listed = http.get("/edr/collections").json()["collections"]
    return [each["id"] for each in listed if expver in each["keywords"]]


def test_grids_that_share_a_cell_do_not_blank_each_other(cluster, earthkit):
    warm, windy = field("0010", COARSE, paramId=167), field("0010", FINE, paramId=165)
    cluster.connect().ingest([warm, windy])
    feature = {"type": "position", "points": [SHARED_CELL]}
    got = earthkit({"expver": "0010", "param": "2t/10u", "feature": feature}).to_xarray()
    assert_exact(got["2t"], values_at([warm], *SHARED_CELL))
    assert_exact(got["10u"], values_at([windy], *SHARED_CELL))


def test_a_series_that_changes_grid_is_whole(cluster, earthkit):
    fields = [field("0011", COARSE, step=0), field("0011", FINE, step=6)]
    cluster.connect().ingest(fields)
    feature = {"type": "position", "points": [SHARED_CELL]}
    got = earthkit({"expver": "0011", "step": "0/6", "feature": feature}).to_xarray()
    [values] = got.data_vars.values()
    assert_exact(values, [values_at([each], *SHARED_CELL) for each in fields])


def test_one_field_on_two_grids_is_two_variables(cluster, earthkit):
    fields = [field("0012", grid, paramId=167) for grid in (COARSE, FINE)]
    cluster.connect().ingest(fields)
    feature = {"type": "position", "points": [SHARED_CELL]}
    got = earthkit({"expver": "0012", "gridspec": "all", "feature": feature}).to_xarray()
    assert_exact(
        sorted(each.item() for each in got.data_vars.values()),
        sorted(values_at([each], *SHARED_CELL).item() for each in fields),
    )


def test_profiles_on_two_grids_keep_their_levels(cluster, earthkit):
    warm, windy = on_level("0013", COARSE, 500, 130), on_level("0013", FINE, 850, 131)
    cluster.connect().ingest([warm, windy])
    request = {"expver": "0013", "param": "t/u", "levelist": "all"}
    feature = {"type": "verticalprofile", "points": [SHARED_CELL]}
    got = earthkit(request | {"feature": feature}).to_xarray()
    assert got.levelist.values.tolist() == [500, 850]
    assert_exact(got["t"], [values_at([warm], *SHARED_CELL).item(), np.nan])
    assert_exact(got["u"], [np.nan, values_at([windy], *SHARED_CELL).item()])


def test_member_zero_does_not_blank_a_field_without_members(cluster, earthkit):
    member = {"stream": "enfo", "type": "pf", "productDefinitionTemplateNumber": 1, "number": 0}
    fields = {"oper": field("0014", paramId=167), "enfo": field("0014", seed=1, **member)}
    fields["enfo"] = gribs.changed(fields["enfo"], {"paramId": 165})
    cluster.connect().ingest(list(fields.values()))
    request = {"expver": "0014", "stream": "all", "type": "all", "param": "all", "number": "all"}
    feature = {"type": "position", "points": [SHARED_CELL]}
    got = earthkit(request | {"feature": feature}).to_xarray()
    assert_exact(got["2t"], values_at([fields["oper"]], *SHARED_CELL))
    assert_exact(got["10u"], values_at([fields["enfo"]], *SHARED_CELL))


def test_an_earlier_run_reaches_past_one_that_has_just_begun(cluster, http):
    steps = [(1, 0), (1, 24), (1, 48), (2, 0), (2, 24), (2, 48), (3, 0)]
    cluster.connect().ingest([reanalysis("0020", *each) for each in steps])
    [collection] = collections(http, "0020")
    assert valid_times(http, collection, "datetime=2020-01-03") == ["01-03T00"] * 3
    assert valid_times(http, collection, "datetime=2020-01-04/..") == ["01-04T00"]


def test_a_later_run_begins_before_what_is_left_of_the_first(cluster, http):
    steps = [(1, 48), (2, 0), (2, 48)]
    cluster.connect().ingest([reanalysis("0021", *each) for each in steps], schedule="step=0/48")
    [collection] = collections(http, "0021")
    assert valid_times(http, collection, "datetime=../2020-01-03") == ["01-02T00", "01-03T00"]


@pytest.mark.parametrize("query", ["position?coords=POINT(10 50)", "cube?bbox=0,0,20,20"])
def test_no_run_gets_the_steps_of_another(cluster, http, query):
    steps = [(1, 0), (1, 24), (1, 48), (2, 0), (2, 24), (2, 48)]
    cluster.connect().ingest([reanalysis("0028", *each) for each in steps])
    [collection] = collections(http, "0028")
    got = http.get(f"/edr/collections/{collection}/{query}&datetime=2020-01-02").json()
    for coverage in got["coverages"]:
        assert coverage["domain"]["axes"]["t"]["values"] == ["2020-01-02T00:00:00Z"]
        assert all(None not in own["values"] for own in coverage["ranges"].values())
    assert len(got["coverages"]) == 2


def test_a_run_is_seen_as_soon_as_it_is_acknowledged(cluster, http):
    lake = cluster.connect()
    lake.ingest([reanalysis("0022", 1, step) for step in (0, 24)])
    [collection] = collections(http, "0022")
    lake.ingest(reanalysis("0022", 2, 0))
    assert valid_times(http, collection, "datetime=2020-01-02T00:00Z") == ["01-02T00"] * 2


def test_an_open_interval_ends_at_the_newest_step_however_it_is_spelled(cluster, http):
    lake = cluster.connect()
    lake.ingest([field("0023", step=step) for step in (0, 6)])
    [collection] = collections(http, "0023")
    lake.ingest(field("0023", step=12))
    assert valid_times(http, collection, "DATETIME=2020-01-01T06:00Z/..")[-1] == "01-01T12"


def test_every_run_of_a_named_stream_is_served(cluster, http):
    runs = [field("0024", dataDate=date, step=0) for date in (20200101, 20200102)]
    cluster.connect().ingest(runs, stream="all-runs")
    served = [time for each in collections(http, "0024") for time in valid_times(http, each, "")]
    assert served == ["01-01T00", "01-02T00"]


def test_a_path_through_a_time_that_no_run_has_is_refused(cluster, http):
    cluster.connect().ingest([reanalysis("0025", day, step) for day in (1, 2) for step in (0, 6)])
    [collection] = collections(http, "0025")
    line = "LINESTRINGM(0 0 1577836800,10 10 1577847600)"  # 00:00 and 03:00
    got = http.get(f"/edr/collections/{collection}/trajectory", params={"coords": line})
    assert got.status_code == 409 and "03:00" in got.json()["description"]


def test_a_repeated_parameter_is_not_dropped(cluster, http):
    cluster.connect().ingest([field("0026", paramId=param) for param in (165, 167)])
    [collection] = collections(http, "0026")
    path = f"/edr/collections/{collection}/position?coords=POINT(10 50)"
    got = http.get(path + "&parameter-name=2t&parameter-name=10u")
    assert got.status_code == 400 and "twice" in got.json()["description"]


def test_gaps_among_analyses_that_have_a_step_key_are_refused(cluster, http):
    hours = [hour for hour in range(0, 72, 6) if hour not in (30, 36, 42)]
    keys = [{"dataDate": 20200101 + hour // 24, "dataTime": hour % 24 * 100} for hour in hours]
    cluster.connect().ingest([field("0027", step=0, **own, **{"class": "rd"}) for own in keys])
    [collection] = collections(http, "0027")
    path = f"/edr/collections/{collection}/position?coords=POINT(10 50)&datetime="
    for asked, lacking in (("2020-01-01/2020-01-03", 3), ("2020-01-03/2020-01-04T06:00Z", 2)):
        got = http.get(path + asked)
        assert got.status_code == 409 and got.json()["missing"][0]["count"] == lacking
    assert len(valid_times(http, collection, "datetime=2020-01-03/..")) == 4


def test_totals_of_different_lengths_have_names_of_their_own(cluster, http):
    keys = {"expver": "0029", "paramId": 228228, "productDefinitionTemplateNumber": 8}
    periods = [(6, 9), (6, 12), (12, 15), (12, 18)]
    cluster.connect().ingest(
        gribs.message(keys | {"stepRange": f"{start}-{end}"}, values=[end - start] * 496)
        for start, end in periods
    )
    [collection] = collections(http, "0029")
    got = http.get(f"/edr/collections/{collection}/position?coords=POINT(10 50)").json()
    [coverage] = got["coverages"]
    assert {name: own["values"] for name, own in coverage["ranges"].items()} == {
        "tp_3h": [3, None, 3, None],
        "tp_6h": [None, 6, None, 6],
    }


def test_totals_of_one_length_share_a_name_with_their_step_0(cluster, http):
    keys = {"expver": "0031", "paramId": 228228, "productDefinitionTemplateNumber": 8}
    cluster.connect().ingest(
        gribs.message(keys | {"stepRange": f"{start}-{end}"}, values=[end - start] * 496)
        for start, end in [(0, 0), (0, 6), (6, 12), (12, 18)]
    )
    [collection] = collections(http, "0031")
    got = http.get(f"/edr/collections/{collection}/position?coords=POINT(10 50)").json()
    [coverage] = got["coverages"]
    assert {name: own["values"] for name, own in coverage["ranges"].items()} == {"tp": [0, 6, 6, 6]}
