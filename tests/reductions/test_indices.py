"""Climate indices against xclim's, and bit for bit against the manual's definition."""

from functools import partial

import numpy as np
import pytest
import xarray as xr

from cubelake.errors import BadRequest, Incomplete
from tests.calendars.runs import drawn, fields, texts
from tests.reductions.definition import DEFINED, statistic
from tests.reductions.drawn.interfaces import Interfaces

xclim = pytest.importorskip("xclim")
pytestmark = pytest.mark.filterwarnings("ignore")  # xclim's, about masked cells and attributes

LONGEST_YEAR = {"proleptic_gregorian": 366, "noleap": 365, "360_day": 360}
CELLS = {"type": "timeseries", "points": [[y, x] for y in (50, 48) for x in (0, 2, 4)]}
YEARLY, BASE = {"period": "year"}, {"baseline": "2019/to/2021"}
each_calendar = pytest.mark.parametrize("calendar", LONGEST_YEAR)


def weather(calendar):
    """2019 to 2023. Cell 0 is always masked and cell 1 on some days. Two days of 2021 are gaps."""
    run = drawn(calendar, "2019-01-01", 1830).sel(time=slice("2023"))
    noise = np.random.default_rng(LONGEST_YEAR[calendar]).normal(size=run.shape)
    slow = sum(np.roll(noise, days, axis=0) for days in range(9))
    season = 8 * np.cos(run.time.dt.dayofyear.values / 58)[:, None]
    run = run.copy(data=(288 - season + slow).astype(np.float32).astype(float))
    run[:, 0] = run[[100, 1200], 1] = run[[900, 901]] = np.nan
    return run.assign_attrs(units="K", standard_name="air_temperature")


TAS = {calendar: weather(calendar) for calendar in LONGEST_YEAR}
RAIN = {"units": "kg m-2 s-1", "standard_name": "precipitation_flux"}
PR = {name: ((290 - run).clip(0) / 2**16).assign_attrs(RAIN) for name, run in TAS.items()}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    """Each run changes its site in the summer of 2020, and one site's part is sealed."""
    lake = shared_cluster.connect()
    for site, days in ("kestrel", slice(560)), ("orca", slice(560, None)):
        for name, runs in ("tas", TAS), ("pr", PR):
            for model, run in runs.items():
                stored = run[days].dropna("time", how="all")
                lake.ingest(fields(stored, name, run.units, model=model), site)
    lake.seal("orca")
    return lake


def ask(calendar, param="tas", **more):
    return {"model": calendar, "param": param, "year": "2019/to/2023", "feature": CELLS} | more


def by_year(run, define):
    """`define` gets each cell's values of each year."""
    years = [own.values.T for _, own in run.groupby("time.year")]
    return np.array([list(map(define, year)) for year in years], float) + 0.0


def values_of(indicator):
    [variable] = indicator.data_vars.values()
    return variable.transpose("time", ...).values


def compare(lake, request, theirs, defined, whole=(True, True, False, True, True)):
    [series] = lake.extract(request, partial=True).series()
    assert texts(series.times) == texts(theirs.time.values) and tuple(series.whole) == whole
    ours = series.values[series.whole]
    assert np.nanmax(ours) > 0
    np.testing.assert_allclose(ours, values_of(theirs)[series.whole], rtol=1e-12)
    np.testing.assert_array_equal(ours, defined[series.whole])
    return series


@each_calendar
def test_degree_days(lake, calendar):
    tas, atmos = TAS[calendar], xclim.atmos
    for index, side in (atmos.heating_degree_days, "below"), (atmos.cooling_degree_days, "above"):
        defined = by_year(tas, lambda v, side=side: DEFINED.excess(v, **{side: 290.15}))
        for name, units in ("degree_days", "K day"), ("excess", "K"):
            request = ask(calendar, reduce={"time": name, side: 290.15} | YEARLY)
            assert compare(lake, request, index(tas, thresh="290.15 K"), defined).units == units


@each_calendar
@pytest.mark.parametrize("length", [1, 5])
def test_spells_of_a_least_length(lake, calendar, length):
    tas, atmos, mild = TAS[calendar], xclim.atmos, [("above", 279.0)]
    indices = {"spells": atmos.hot_spell_frequency, "spell_steps": atmos.hot_spell_total_length}
    for name, index in indices.items():
        theirs = partial(index, thresh="279 K", window=length, freq="YS")
        each_year = xr.concat([theirs(own) for _, own in tas.groupby("time.year")], "time")
        defined = by_year(tas, partial(statistic, name, thresholds=mild, min_length=length))
        spells = {"time": name, "above": 279} | YEARLY
        compare(lake, ask(calendar, reduce=spells | {"min_length": length}), each_year, defined)
        # Given several years, these two indices measure a spell across New Year.
        in_spell = [{"time": how, "window": length, "centred": True} for how in ("min", "max")]
        [series] = lake.extract(ask(calendar), True, reduce=[*in_spell, spells]).series()
        np.testing.assert_array_equal(series.values[[1, 3]], values_of(theirs(tas))[[1, 3]])


@each_calendar
def test_rx5day(lake, calendar):
    pr = PR[calendar]
    sums = [[0, 0, *DEFINED.running(v * 86400, 5, "sum"), 0, 0] for v in pr.values.T]
    request = ask(calendar, "pr", reduce="centred-5-total/yearly-max")
    theirs = xclim.atmos.max_n_day_precipitation_amount(pr, window=5, freq="YS")
    defined = by_year(pr.copy(data=np.transpose(sums)), np.max)
    series = compare(lake, request, theirs, defined, (False, True, False, True, False))
    np.testing.assert_allclose(series.values[::4], values_of(theirs)[::4], rtol=1e-12)
    assert series.units == "kg m-2"


def thresholds(tas, quantile):
    """xclim's by day of the year, and the manual's for each day of the run."""
    base, days = tas.sel(time=slice("2021")), LONGEST_YEAR[tas.time.dt.calendar]
    kinds = base.time.dt.dayofyear.values
    defined = [DEFINED.daily_thresholds(v, kinds, quantile, days) for v in base.values.T]
    theirs = xclim.core.calendar.percentile_doy(base.drop_vars("end"), per=round(100 * quantile))
    return theirs.squeeze(drop=True), np.transpose(defined)[tas.time.dt.dayofyear.values - 1]


@each_calendar
def test_thresholds_from_a_base_period(lake, calendar):
    tas, atmos, years = TAS[calendar], xclim.atmos, [0, 1, 3, 4]
    (high, hot), (low, cold) = thresholds(tas, 0.9), thresholds(tas, 0.1)
    for keys, expected in [
        ({"time": "count", "above": "p90"}, atmos.tx90p(tas, high)),
        ({"time": "count", "below": "p10"}, atmos.tn10p(tas, low)),
        (
            {"time": "spell_steps", "above": "p90", "min_length": 6},
            atmos.warm_spell_duration_index(tas, high),
        ),
        ({"time": "excess", "above": "p90"}, by_year(tas - hot, lambda v: DEFINED.excess(v, 0))),
        ({"time": "excess", "below": "p10"}, by_year(cold - tas, lambda v: DEFINED.excess(v, 0))),
    ]:
        [series] = lake.extract(ask(calendar), True, reduce=keys | BASE | YEARLY).series()
        assert np.nanmax(series.values) > 0 and not series.whole.any()  # The baseline has a gap.
        if isinstance(expected, xr.Dataset):
            expected = values_of(expected)
        np.testing.assert_array_equal(series.values[years], expected[years])


def test_a_base_period_is_whole_or_refused(lake):
    hot = {"time": "count", "above": "p90", "period": "season", "baseline": 2019}
    request = ask("noleap", year="2019/2020")
    [every] = lake.extract(request, True, reduce=hot).series()
    [whole] = lake.extract(request, reduce=hot | {"whole_only": True}).series()
    assert len(every) == 9 and whole.whole.all()
    np.testing.assert_array_equal(whole.values, every.values[1:-1])
    with pytest.raises(Incomplete, match="the baseline lacks days"):
        lake.extract(request, reduce=hot | YEARLY | {"baseline": "2018/to/2020"})
    with pytest.raises(Incomplete, match="select no `month`"):
        lake.extract(request | {"month": "6/7/8"}, reduce=hot)
    with pytest.raises(BadRequest, match="must be among the dates"):
        lake.extract(request, reduce=hot | {"baseline": 2022})


def test_stages_before_and_after_a_base_period(lake):
    hot = {"time": "count", "above": "p90", "baseline": "2019/to/2020"} | YEARLY
    request = ask("noleap/360_day", "tas/pr", year="2019/2020/2023")
    box = {"feature": {"type": "boundingbox", "points": [[47, -1], [51, 5]]}}
    cells = lake.extract(request, reduce=hot).series()
    most = lake.extract(request | box, reduce=["daily-max", hot, "area-max"]).series()
    assert len(cells) == 4
    for each, peak in zip(cells, most, strict=True):
        one = {"model": each.key["model"], "param": each.name}
        [alone] = lake.extract(request | one, reduce=hot).series()
        np.testing.assert_array_equal(each.values, alone.values)
        assert np.array_equal(peak.values[:, 0], np.nanmax(each.values, axis=1))


@pytest.mark.parametrize(
    "reduce",
    [
        {"time": "degree_days", "below": 290} | YEARLY,
        {"time": "spells", "above": "p90", "min_length": 2, "baseline": 2019} | YEARLY,
        "running-5-mean",
        {"time": "max", "period": "10d", "whole_only": True},
        "day-of-year-mean",
    ],
)
def test_every_interface_gives_the_same_bits(shared_cluster, lake, tmp_path, reduce):
    request = ask("proleptic_gregorian", year="2019/2020", reduce=reduce)
    [series] = lake.extract(request).series()
    interfaces = Interfaces(shared_cluster, lake, tmp_path)
    for way in "json", "csv", "netcdf", "covjson", "command_line":
        np.testing.assert_array_equal(getattr(interfaces, way)(request), series.values, way)
