"""Drawn selections and statistics of lazy views, against the same after loading.

VIEW_DRAWS=5000 draws more than the usual few.
"""

import os
from datetime import datetime, timedelta

import numpy as np
import pytest
import xarray as xr

import cubelake
from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.frontends.conftest import PATIENT, SHAPE

DRAWS = int(os.environ.get("VIEW_DRAWS", "160"))
HOURLY_MAXIMUM = {"shortName": "mx2t", "stepType": "max"}


def field(expver, hours, step=0, keys=None, **options):
    run = datetime(2000, 1, 1) + timedelta(hours=hours)
    dated = {"expver": expver, "dataDate": int(f"{run:%Y%m%d}"), "dataTime": 100 * run.hour}
    lead = {"stepRange": f"{step - 1}-{step}"} if keys else {"step": step}
    return gribs.message(dated | (keys or {}) | lead, seed=[int(expver), hours, step], **options)


def analyses(expver, first, stop, but=(), **options):
    return [field(expver, 6 * n, **options) for n in range(first, stop) if n not in but]


def forecasts(expver, runs, steps, keys=None):
    return [field(expver, 6 + 12 * run, step, keys) for run in runs for step in steps]


def months(first, stop):
    keys = {"stream": "clmn", "expver": "0008"}
    return [
        climate_field("icon", "avg_2t", datetime(2001, month, 1), nside=2, keys=keys)
        for month in range(first, stop)
    ]


def stored():
    """What each of the two sites has."""
    hours = range(1, 13)
    yield analyses("0001", 4, 40), analyses("0001", 0, 4)
    yield analyses("0002", 0, 20, [5], missing=0.02), analyses("0002", 20, 40, [30, 31, 32, 33])
    yield forecasts("0003", range(6), hours), forecasts("0003", range(6, 9), hours)
    yield forecasts("0004", range(4, 20), [12]), forecasts("0004", range(4), [12])
    yield forecasts("0005", range(5), hours, HOURLY_MAXIMUM), []
    yield analyses("0007", 0, 40), analyses("0006", 0, 24, [9])
    yield months(3, 13), months(1, 3)


SELECTORS = [
    {"expver": "0001"},
    {"expver": "0002"},
    {"expver": "0003", "valid": "../.."},
    {"expver": "0004", "valid": "../.."},
    {"expver": "0005", "valid": "../.."},
    {"expver": "0006/0007", "join": "expver"},
    {"expver": "0008"},
]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(**SHAPE, settings=PATIENT)
    for both in stored():
        for site, fields in zip(SHAPE["sites"], both, strict=True):
            if fields:
                cluster.connect().ingest(fields, site)
    return cluster


@pytest.fixture(scope="module")
def views(cluster):
    """Each view's variable, and all its values."""
    lake, found = cluster.connect("kestrel"), []
    for selector in SELECTORS:
        for chunks in (None, {"time": 7}):
            options = {"chunks": chunks, "partial": selector["expver"] == "0002"}
            (view,) = lake.open_dataset(selector, **options).data_vars.values()
            found.append((view, view.copy(deep=True).compute()))
    return found


def drawn_selection(random, view):
    count = view.sizes["time"]
    start = int(random.integers(count - 1))
    length = int(random.choice([2, 4, 8, 12, 24, 36, random.integers(1, count)]))
    times = [
        slice(start, start + length),
        slice(start, start + length),
        slice(start, None, int(random.choice([2, 3, 4, 12, 24]))),
        slice(start, None, -1),
        random.choice(count, min(length, count), replace=False),
        np.sort(random.choice(count, 2)),
    ]
    size = view.shape[-1]
    places = [slice(None), slice(1, 9, 2), random.choice(size, 3), int(random.integers(size))]
    return {"time": times[random.integers(len(times))], view.dims[-1]: places[random.integers(4)]}


def outcome(compute):
    try:
        return compute().variable.to_base_variable()
    except cubelake.Incomplete:
        return None


def check_draw(views, seed):
    """Returns whether it was answered."""
    random = np.random.default_rng(seed)
    view, whole = views[random.integers(len(views))]
    taken, name = drawn_selection(random, view), random.choice(["mean", "min", "max"])
    lazily = outcome(lambda: getattr(view.isel(taken), name)("time").compute())
    loaded = outcome(lambda: view.isel(taken).compute())
    assert (lazily is None) == (loaded is None), (seed, taken)
    if loaded is not None:
        right = whole.isel(taken).variable.to_base_variable()
        xr.testing.assert_equal(loaded, right)
        xr.testing.assert_allclose(lazily, getattr(right, name)("time"), rtol=1e-13)
    return loaded is not None


def test_a_statistic_is_that_of_the_selected_values(views):
    assert all(check_draw(views, seed) for seed in range(DRAWS * 3 // 4))


def test_a_day_of_short_forecasts_is_still_reduced_by_the_lake(views, monkeypatch):
    view, whole = views[4]
    monkeypatch.delattr("cubelake.client.lazy.fields.Fields.values_at")
    day = {"time": slice("2000-01-02T07", "2000-01-03T06")}
    assert np.allclose(view.sel(day).mean("time"), whole.sel(day).mean("time"), rtol=1e-13, atol=0)


def test_without_a_site_it_is_the_same_or_both_are_refused(cluster, views):
    cluster.kill("orca-gateway-1")
    try:
        answered = {check_draw(views, seed) for seed in range(DRAWS * 3 // 4, DRAWS)}
        nine_days = views[0][0].isel(time=slice(1, 37))
        with pytest.raises(cubelake.Incomplete, match="orca"):
            nine_days.mean("time")
        with pytest.raises(cubelake.Incomplete, match="orca"):
            views[10][0].compute()  # The other run has all those times too.
    finally:
        cluster.start("orca-gateway-1")
    assert answered == {True, False}
