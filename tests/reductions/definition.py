"""The manual's lines of NumPy, applied stage by stage to a plain extraction."""

import operator
import re
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd

MANUAL = (Path(__file__).parents[2] / "docs" / "reductions.md").read_text()
exec(re.search(r"```python\n(from fractions.*?)```", MANUAL, re.S)[1], _names := {})
DEFINED = SimpleNamespace(**_names)
COMPARE = {"above": operator.gt, "below": operator.lt}
COMPARE |= {"at_least": operator.ge, "at_most": operator.le}
PERIODS = {"day": "D", "month": "M", "season": "Q-NOV", "year": "Y"}


def statistic(name, v, seconds=1, thresholds=(), years=None, min_length=1):
    def meets(v):
        return np.all([np.isfinite(v), *(COMPARE[how](v, x) for how, x in thresholds)], axis=0)

    if name == "trend":
        return DEFINED.trend(v, years) if len(v) > 1 else np.nan
    if name[1].isdigit() and name != "p90":
        seconds = np.broadcast_to(seconds, len(v))
        return DEFINED.quantile(v, seconds // np.gcd.reduce(seconds), float(f"0.{name[1:]}"))
    return DEFINED.over_period(v, seconds, meets, min_length).get(name, np.nan)


def defined(plain, series):
    """What `series` should hold, given the series of the same request without `reduce`."""
    values, times = plain.values, pd.DatetimeIndex(plain.times)
    periods = plain.meaning.dating.periods(plain.moments)
    seconds = periods[1] - periods[0] if periods else np.ones(len(times), int)
    times, are_means, local = (
        pd.to_datetime(periods[0], unit="s") if periods else times,
        True,
        False,
    )
    for stage, name in series.reduced.stages:
        if stage.over == "area":
            values = np.array([[DEFINED.over_area(v, _weights(series))[name]] for v in values])
            continue
        times, local = times + pd.Timedelta(seconds=0 if local else stage.utc_offset), True
        unit = stage.period.removeprefix("calendar_")
        labels = times.to_period(PERIODS[unit]) if unit != "all" else np.zeros(len(times))
        kinds = labels.start_time.month if "calendar" in stage.period else labels
        groups = [np.flatnonzero(kinds == kind) for kind in pd.unique(kinds)]
        weights = seconds if are_means or name == "total" else np.ones_like(seconds)
        if name == "anomaly":
            start, stop = pd.to_datetime(stage.baseline, unit="s")
            values = values.copy()
            for own in groups:
                base = own[(start <= times[own]) & (times[own] < stop)]
                for cell in values.T:
                    cell[own] = DEFINED.anomaly(cell[own], cell[base], weights[base])
            continue
        years = np.array([_years(time) for time in times])
        values = np.array(
            [
                [
                    statistic(name, v[own], weights[own], stage.thresholds, years[own])
                    for v in values.T
                ]
                for own in groups
            ],
            float,
        )
        are_means &= name in ("mean", "fraction") or name[1].isdigit()
        if unit == "all":
            times = times[:1]
        else:
            firsts = labels[[own[0] for own in groups]]
            times = firsts.start_time
            seconds = np.array(((firsts + 1).start_time - times).total_seconds(), int)
    if series.steps is not None:
        assert np.array_equal(series.times, times)
    return np.where(np.isnan(values), np.nan, values + 0.0)


def _weights(series):
    weights = series.region.weights
    return np.ones(len(series.region.index)) if weights is None else weights


def _years(time):
    start, stop = pd.Timestamp(time.year, 1, 1), pd.Timestamp(time.year + 1, 1, 1)
    return (time - start).total_seconds() / (stop - start).total_seconds() + (time.year - 1970)


def check(lake, request, reduce, partial=False):
    [plain] = lake.extract(request, partial).series()
    result = lake.extract(request, partial, reduce=reduce)
    for series in result.series():
        expected = defined(plain, series)
        np.testing.assert_array_equal(series.values, expected, series.name)
        assert series.values.tobytes() == expected.tobytes()
    return result
