import re
from datetime import UTC, datetime

import pytest

from cubelake.errors import BadRequest
from cubelake.grib import describe, peek
from cubelake.grib.synthetic import climate_field
from tests import gribs

TEMPLATE = "productDefinitionTemplateNumber"
TEMPERATURE = {"discipline": 0, "parameterCategory": 0, "parameterNumber": 0}


def key_of(message, **overrides):
    header = describe(message, overrides)
    return header.variable.key_at(header.base, header.lead)


def surface(kind, value=0, scale=0, which="First"):
    return {
        f"typeOf{which}FixedSurface": kind,
        f"scaleFactorOf{which}FixedSurface": scale,
        f"scaledValueOf{which}FixedSurface": value,
    }


def limit(name, value):
    return {f"scaleFactorOf{name}": 1, f"scaledValueOf{name}": value}


def period(process, start, length, unit=1):
    return {
        TEMPLATE: 8,
        "typeOfStatisticalProcessing": process,
        "typeOfTimeIncrement": 2,
        "indicatorOfUnitForForecastTime": unit,
        "forecastTime": start,
        "indicatorOfUnitForTimeRange": unit,
        "lengthOfTimeRange": length,
    }


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("param", [167, 165, 151, 134, 39, 140229])
def test_ordinary_mars_data_keeps_just_its_mars_keys(edition, param):
    key = key_of(gribs.message({"paramId": param, "step": 6}, edition=edition, grid="global_ll"))
    assert re.fullmatch(r"ll-10-[0-9a-f]{8}", key.pop("gridspec"))
    assert key == {
        **{"class": "od", "type": "fc", "stream": "oper", "expver": "0001", "domain": "g"},
        **{"levtype": "sfc", "param": str(param), "date": "20200101", "time": "0000", "step": "6"},
    }


@pytest.mark.parametrize("grid", ["global_ll", "regular_gg", "reduced_gg"])
def test_editions_agree(grid):
    keys = {"paramId": 130, "typeOfLevel": "isobaricInhPa", "level": 850}
    first = gribs.message(keys, edition=1, grid=grid)
    one, two = describe(first), describe(gribs.changed(first, {"edition": 2}))
    assert (one.variable, one.grid, one.stream) == (two.variable, two.grid, two.stream)
    names = one.variable.short_name, one.variable.units, one.variable.standard_name
    assert names == ("t", "K", "air_temperature")


PRODUCTS = [
    *(surface(kind) for kind in (1, 2, 3, 4, 6, 7, 8, 101, 200, 214, 224, 199, 198)),
    *(surface(kind, value) for kind in (100, 102, 103, 104, 105, 106) for value in (1, 2, 100)),
    surface(103, 15, 1),
    surface(109, 2, 6),
    surface(109, 2**31 + 2, 6),
    *(
        surface(kind, 1) | surface(kind, bottom, which="Second")
        for kind in (100, 104, 105, 106, 108)
        for bottom in (2, 3)
    ),
    *({TEMPLATE: 1, "perturbationNumber": number} for number in (1, 2)),
    *({TEMPLATE: 2, "derivedForecast": kind} for kind in (0, 2, 4)),
    *(
        {TEMPLATE: 5, "probabilityType": kind} | limit("LowerLimit", at) | limit("UpperLimit", 99)
        for kind in (0, 2, 3)
        for at in (5, -5, 10)
    ),
    *({TEMPLATE: 6, "percentileValue": value} for value in (10, 90)),
    *({TEMPLATE: 86, "totalNumberOfQuantiles": of, "quantileValue": 1} for of in (3, 5)),
    *({TEMPLATE: 40, "constituentType": kind} for kind in (0, 1, 62001)),
    *(
        {TEMPLATE: 48, "constituentType": 62001, f"typeOf{what}Interval": 0}
        | limit(f"First{what}", value)
        for what in ("Size", "Wavelength")
        for value in (25, 100)
    ),
    *(
        {TEMPLATE: 32, "NB": 1, "satelliteNumber": satellite} | limit("CentralWaveNumber", band)
        for satellite in (56, 57)
        for band in (9300, 16100)
    ),
    *({TEMPLATE: 15, "statisticalProcess": kind} for kind in (0, 2)),
    *({TEMPLATE: 3, "clusterIdentifier": cluster} for cluster in (1, 2)),
    *({TEMPLATE: 70, "typeOfPostProcessing": kind} for kind in (1, 2)),
    *(period(process, 24 - hours, hours) for process in (0, 1, 2, 3, 6) for hours in (6, 24)),
    *({"parameterCategory": 190, "parameterNumber": number} for number in (7, 8)),
]


@pytest.mark.parametrize("mars", [True, False])
def test_distinct_fields_never_share_a_key(mars):
    at_ground = gribs.message(TEMPERATURE | surface(1) | {"step": 24}, mars=mars)
    seen = {}
    for product in PRODUCTS:
        message = gribs.changed(at_ground, product)
        key = key_of(message)
        assert seen.setdefault(frozenset(key.items()), product) is product, key
        assert all(re.fullmatch(r"[a-z0-9._+:-]+", value) for value in key.values()), key
        next_day = describe(gribs.changed(message, {"dataDate": 20200102}))
        assert next_day.variable is describe(message).variable


@pytest.mark.parametrize("mars", [True, False])
def test_distinct_grib1_fields_never_share_a_key(mars):
    products = [
        *({"indicatorOfTypeOfLevel": kind, "level": 0} for kind in (1, 2, 3, 7, 102, 200, 214)),
        *({"indicatorOfTypeOfLevel": k, "level": at} for k in (100, 103, 105) for at in (2, 50)),
        *({"indicatorOfTypeOfLevel": 112, "topLevel": 0, "bottomLevel": at} for at in (10, 40)),
        *({"timeRangeIndicator": kind, "P1": at, "P2": 24} for kind in (3, 4) for at in (0, 18)),
        *({"table2Version": table, "indicatorOfParameter": 254} for table in (250, 251)),
    ]
    base = {"table2Version": 128 if mars else 2, "indicatorOfParameter": 130 if mars else 11}
    messages = [gribs.message(base | {"P1": 24} | p, edition=1, mars=mars) for p in products]
    keys = [key_of(message) for message in messages]
    assert [key for key in keys if keys.count(key) > 1] == []


def test_centres_and_models_are_told_apart_without_mars_keys():
    keys = [{}, {"centre": 78}, {"subCentre": 4}, {"generatingProcessIdentifier": 11}]
    headers = [describe(gribs.message(key, mars=False)) for key in keys]
    assert len({h.variable.identity for h in headers}) == len({h.stream for h in headers}) == 4


def test_step_zero_of_the_gfs_belongs_to_its_run():
    start = {"generatingProcessIdentifier": 81, "typeOfGeneratingProcess": 0}
    later = {"typeOfGeneratingProcess": 2, "step": 3}
    assert (
        len({describe(gribs.message(k, mars=False)).variable.identity for k in (start, later)}) == 1
    )


def test_grids_have_names_of_their_own():
    names = {grid: key_of(gribs.message(grid=grid))["gridspec"] for grid in gribs.GRIDS}
    names["flipped"] = key_of(gribs.message({"jPointsAreConsecutive": 1}))["gridspec"]
    assert len(set(names.values())) == len(names)
    assert (names["healpix_nested"], names["healpix_ring"]) == ("h8-nested", "h8-ring")


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        (surface(100, 1), {"levtype": "pl", "levelist": "0.01"}),
        (surface(100, 100), {"levtype": "pl", "levelist": "1"}),
        (surface(109, 2**31 + 2, 6), {"levtype": "pv", "levelist": "-2000"}),
        (surface(7), {"levtype": "sfc", "levelkind": "tropopause"}),
        ({"parameterCategory": 190, "parameterNumber": 7}, {"param": "d0c190n7"}),
        ({"indicatorOfUnitForForecastTime": 0, "forecastTime": 15}, {"step": "15m"}),
        ({"indicatorOfUnitForForecastTime": 0, "forecastTime": 120}, {"step": "2"}),
        ({"indicatorOfUnitForForecastTime": 13, "forecastTime": 90}, {"step": "90s"}),
        ({"forecastTime": -6}, {"step": "-6"}),
        ({"hour": 6, "minute": 5, "second": 30}, {"time": "060530"}),
        (period(1, 0, 24), {"step": "24", "timespan": "fs"}),
        (period(1, 18, 6), {"step": "24", "timespan": "6h"}),
        (period(1, 60, 30, unit=0), {"step": "90m", "timespan": "30m"}),
    ],
)
def test_spellings(keys, expected):
    key = key_of(gribs.message(TEMPERATURE | keys, mars=False))
    assert {name: key.get(name) for name in expected} == expected


def test_climate_dt_axes():
    months = [datetime(2021, month, 1) for month in (1, 2, 4)]
    daily = describe(climate_field("icon", "avg_tprate", months[0], nside=2))
    assert (daily.variable.axes, daily.variable.key["timespan"]) == (("date", "time"), "24h")
    assert daily.stream == "d1_climate-dt_scenariomip_ssp3-7.0_g2_icon_r1_clte_0001"
    for month in months:
        mean = describe(climate_field("icon", "avg_2t", month, nside=2, keys={"stream": "clmn"}))
        assert (mean.variable.axes, mean.variable.key["timespan"]) == (("year", "month"), "1mo")
        assert (mean.base, mean.lead) == (month.replace(tzinfo=UTC).timestamp(), 0)


def test_hindcasts_are_filed_under_their_reference_date():
    keys = {"localDefinitionNumber": 30, "stream": "enfh", "type": "cf", "referenceDate": 20200101}
    for hdate in 20200101, 20100101, 20110101:
        key = key_of(gribs.message(keys | {"dataDate": hdate}, edition=1))
        assert (key["date"], key["hdate"]) == ("20200101", str(hdate))


def test_a_climatology_has_no_date_axis():
    for day in 1, 15:
        header = describe(gribs.message({"yearOfCentury": 255, "month": 3, "day": day}, edition=1))
        assert header.variable.axes == ("time", "step")
        assert header.variable.key["climdate"] == f"03{day:02}"


@pytest.mark.parametrize("edition", [1, 2])
def test_a_time_off_the_calendar_is_spelled_in_the_key(edition):
    unit = "unitOfTimeRange" if edition == 1 else "indicatorOfUnitForForecastTime"
    step = "P1" if edition == 1 else "forecastTime"
    odd = [{"dataDate": year * 10000 + 201, "day": d} for year in (2021, 2022) for d in (29, 30)]
    odd += [{"hour": 25}, {step: 6, unit: 9}, {step: 7, unit: 9}, {step: 7, unit: 200}]
    spelled = set()
    for keys in odd:
        plain = describe(gribs.message(edition=edition)).variable
        assert "date" in plain.axes and "undated" not in plain.key
        variable = describe(gribs.message(keys, edition=edition)).variable
        assert "date" not in variable.axes
        spelled.add(variable.key["undated"])
    assert len(spelled) == len(odd)


def test_only_operational_forecasts_are_named_by_their_run():
    def stream(**keys):
        return peek(gribs.message({"dataTime": 1200} | keys))[0]

    assert stream() == stream(step=6) == "od_oper_0001_20200101-1200"
    assert stream(type="an") == stream(type="an", dataDate=20210101) == "od_oper_an_0001"
    assert stream(**{"class": "ea"}) == "ea_oper_fc_0001"


def test_overrides_change_the_key_and_the_stream():
    message = gribs.message({"paramId": 167})
    overrides = {"Expver": "7", "model": "My Model", "date": "2001-02-03", "step": "30m"}
    changed = {"expver": "0007", "model": "my model", "date": "20010203", "step": "30m"}
    for _ in "miss", "hit":
        assert key_of(message, **overrides) == key_of(message) | changed
        assert peek(message, overrides) == ("od_my-model_oper_0007_20010203-0000", 981158400, 1800)


@pytest.mark.parametrize("param", ["151", "msl", "151.128"])
def test_overriding_the_param_renames_it(param):
    variable = describe(gribs.message({"paramId": 167}), {"param": param}).variable
    assert (variable.key["param"], variable.short_name, variable.units) == ("151", "msl", "Pa")


def test_overrides_on_monthly_axes():
    message = climate_field("icon", "2t", datetime(2000, 5, 1), nside=2, keys={"stream": "clmn"})
    assert key_of(message, year="1999") == key_of(message) | {"year": "1999"}
    assert describe(message, {"date": "20000507"}).variable.axes == ("date",)


@pytest.mark.parametrize(
    "overrides",
    [
        *({key: "x"} for key in ("site", "source", "feature", "reduce", "format", "gridspec", "")),
        *({"model": value} for value in ("a/b", "a,b", "a=b", "", "all")),
        {"date": "20200230"},
    ],
)
def test_bad_overrides(overrides):
    with pytest.raises(BadRequest):
        describe(gribs.message(), overrides)
