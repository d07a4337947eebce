"""Whole fields, and statistics of many cells or places."""

import functools
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np
import scipy.sparse

from benchmarks.hard_traffic.rig import DAY, Checked, Pool, Trial, checked, dates, measure, random
from cubelake.bench.load import true_size_settings
from cubelake.client.lake import Lake
from cubelake.client.results.series import Series

GLOBE = {"param": "2t", "date": "all", "area": "global"}


def frames(trial: Trial) -> None:
    """A viewer's map of 1° boxes, one day after another, and then all 32 days whole."""
    pool = Pool(1 << round(np.log2(512 * trial.scale**0.5)), trial.seed, 8)
    days = iter(range(32))

    def frame(lake: Lake, day: int) -> Checked:
        request = GLOBE | {"date": dates(day, day)}
        result = lake.extract(request, grid="1/1", interpolation="conservative")
        (series,) = result.series()

        def check() -> None:  # Boxes keep the global mean.
            edges = np.radians((series.latitude + np.array([[0.5], [-0.5]])).clip(-90, 90))
            mean = np.average(series.values[0], weights=np.subtract(*np.sin(edges)))
            assert abs(mean / pool.values(day).mean() - 1) < 1e-6

        return result, check

    def whole(lake: Lake) -> Checked:
        return checked(lake.extract(GLOBE), lambda _: pool.values(np.arange(32)))

    shape = {"nodes": 6, "settings": true_size_settings(pool.cells)}
    with trial.lake("frames", lambda lake: pool.load(lake, np.arange(32), DAY), **shape) as cluster:
        lake = cluster.connect()
        for label, count in ("First", 1), ("Next", 8):
            label += f" frame of {pool.cells} cells"
            measure(cluster, label, lambda: frame(lake, next(days)), count)
        measure(cluster, "32 whole steps", lambda: whole(lake))


def _means(values: np.ndarray, groups: np.ndarray) -> np.ndarray:
    return np.array([values[groups == own].mean(0) for own in np.unique(groups)])


def _days(trial: Trial) -> tuple[np.ndarray, np.ndarray]:
    """The numbers and the dates of 30 years' days."""
    stamps = np.arange("1990", str(1990 + round(30 * trial.scale)), dtype="M8[D]")
    return np.arange(len(stamps)), stamps


def climate(trial: Trial) -> None:
    """Daily anomalies, percentiles and the days of the year, of a run that lies at three sites."""
    pool, (days, stamps), sites = Pool(32, trial.seed), _days(trial), ("orca", "lynx", "kestrel")
    months = stamps.astype("M8[M]").astype(int) % 12
    years = f"1990/to/{stamps[-1].astype('M8[Y]')}"
    anomaly = {"time": "anomaly", "baseline": years, "period": "calendar_month"}

    def load(lake: Lake) -> None:
        for site, own in zip(sites, np.array_split(days, 3), strict=True):
            pool.load(lake, own, DAY, site)

    def anomalies(_: Series) -> np.ndarray:
        means = pool.decoded.mean(1, keepdims=True)[pool.picks[days]]
        return means - _means(means, months)[months]

    def by(groups: np.ndarray) -> Callable[[Series], np.ndarray]:
        return lambda _: np.array(
            [pool.values(days[groups == n]).mean(0) for n in np.unique(groups)]
        )

    def p99(_: Series) -> np.ndarray:
        bands = np.array_split(np.arange(pool.cells), 12)
        return np.hstack([np.quantile(pool.values(days, own), [0.99], 0) for own in bands])

    with trial.lake("climate", load, sites, settings=true_size_settings(pool.cells)) as cluster:
        lake = cluster.connect()
        for label, reduce, expected in [
            ("yearly-mean", "yearly-mean", by(stamps.astype("M8[Y]"))),
            ("Mean anomaly", [anomaly, "area-mean"], anomalies),
            ("overall-p99", "overall-p99", p99),
            ("day-of-year-mean", "day-of-year-mean", by(stamps - stamps.astype("M8[Y]"))),
        ]:

            def ask(reduce: Any = reduce, expected: Any = expected) -> Checked:
                return checked(lake.extract(GLOBE, reduce=reduce), expected, 1e-9)

            measure(cluster, label, ask)


def _polygon(number: int) -> dict[str, Any]:
    angle = np.linspace(0, 2 * np.pi, 150, endpoint=False)
    radius = 2 + 0.6 * np.sin(5 * angle + random.uniform(0, 6)) + random.uniform(-0.04, 0.04, 150)
    ring = random.uniform([-170, -60], [170, 60]) + (radius * [np.cos(angle), np.sin(angle)]).T
    shape = {"type": "Polygon", "coordinates": [np.vstack([ring, ring[:1]]).round(4).tolist()]}
    return {"type": "Feature", "properties": {"id": number}, "geometry": shape}


def places(trial: Trial) -> None:
    """Yearly means at 10,000 interpolated stations, and monthly means of 5,000 polygons."""
    pool, (days, stamps) = Pool(32, trial.seed), _days(replace(trial, scale=1))
    request = {"param": "2t", "date": "all"}

    def stations(lake: Lake, count: int) -> Checked:
        points = np.c_[
            np.degrees(np.arcsin(random.uniform(-0.95, 0.95, count))), random.uniform(0, 360, count)
        ]
        asked = request | {"interpolation": "linear"}
        asked["feature"] = {"type": "timeseries", "points": points.tolist()}

        def expected(_: Series) -> np.ndarray:  # The client interpolates each kind of field.
            _, first, kinds = np.unique(pool.picks[days], True, True)
            once = lake.extract(asked | {"date": [dates(n, n)[:8] for n in first.tolist()]})
            values, years = (
                once.series()[0].values[first.argsort().argsort()],
                stamps.astype("M8[Y]"),
            )
            return np.array([values[kinds[years == own]].mean(0) for own in np.unique(years)])

        return checked(lake.extract(asked, reduce="yearly-mean"), expected, 1e-9)

    def polygons(lake: Lake, feature: dict[str, Any]) -> Checked:
        def expected(series: Series) -> np.ndarray:
            own, shape = series.region, (len(feature["features"]), pool.cells)
            weights = scipy.sparse.csr_array(
                (own.weights.astype(float), (own.number, own.index)), shape
            )
            means = (weights @ pool.decoded.T).T / weights.sum(1)
            return _means(means[pool.picks[days]], stamps.astype("M8[M]"))

        reduce = [{"area": "mean", "by": "id"}, "monthly-mean"]
        return checked(lake.extract(request, feature=feature, reduce=reduce), expected, 1e-9)

    def load(lake: Lake) -> None:
        pool.load(lake, days, DAY)

    with trial.lake("places", load, settings=true_size_settings(pool.cells)) as cluster:
        lake = cluster.connect()
        for count in round(500 * trial.scale), round(5000 * trial.scale):
            measure(cluster, f"{2 * count} stations", functools.partial(stations, lake, 2 * count))
            feature = {"type": "FeatureCollection", "features": list(map(_polygon, range(count)))}
            for label in f"{count} polygons", "The same again":
                measure(cluster, label, functools.partial(polygons, lake, feature))
