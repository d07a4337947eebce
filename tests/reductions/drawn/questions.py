"""Draws a request: days, months and hours, a place, and a chain of statistics."""

from dataclasses import dataclass

import numpy as np
import pandas as pd

from tests.reductions.drawn.archives import ONE_RUN

PERIODS = ["day", "month", "season", "year", "all"]
OVER_TIME = ["mean", "sum", "min", "max", "total", "std", "p90", "p25", "trend"]
COUNTS = ["count", "fraction", "spell"]
# Statistics that usually suit a first stage, so that most draws have an answer.
USUAL = {"direction": ["mean"], "code": ["max", *COUNTS], "daily amount": ["total", "mean", "p90"]}
WORDS = {"day": "daily", "month": "monthly", "season": "seasonal", "year": "yearly"}
WORDS |= {"all": "overall", "calendar_month": "calendar-month"}


@dataclass
class Question:
    days: tuple[pd.Timestamp, pd.Timestamp] | None  # the first and last; None for `all`
    months: list[int]
    hours: list[int]
    utc_offset: float
    points: np.ndarray | None  # [point, latitude and longitude]
    box: tuple[float, float, float, float] | None  # south, west, north, east
    linear: bool
    stages: list[dict]
    request: dict


def draw_question(archive, random):
    stages = _over_time(archive, random)
    offset = _utc_offset(archive, random)
    stages[0] |= {"utc_offset": offset} if offset else {}
    days = _days(archive, stages[-1], random) if random.random() < 0.8 else None
    months, hours = _months(archive, days, random), _hours(archive, random)
    if days and stages[-1]["period"] in ("day", "month") and random.random() < 0.15:
        stages.append({"time": "anomaly", "baseline": _text(days), "period": "all"})
    points, box, linear = _place(archive, random)
    if box and random.random() < 0.6:
        weighable = archive.grid != "rotated_ll"
        area = {"area": _one(random, ["min", "max", *["mean"] * 3 * weighable])}
        stages.insert(random.integers(len(stages) + 1), area)
    if archive.members > 1:
        ensemble = {"number": _one(random, ["mean", "mean", "max", "std", "p90"])}
        stages.insert(random.integers(len(stages) + 1), ensemble)
    question = Question(days, months, hours, offset, points, box, linear, stages, {})
    question.request = _request(archive, question, random)
    return question


def selector(archive):
    every = {"date": "all"} | (
        {} if archive.kind == "monthly rain" else {"time": "all", "step": "all"}
    )
    return {"expver": archive.name} | every | ({"number": "all"} if archive.members > 1 else {})


def _text(days):
    return "{:%Y%m%d}/to/{:%Y%m%d}".format(*days)


def _one(random, choices):
    return choices[random.integers(len(choices))]


def _over_time(archive, random):
    stored = archive.rows[archive.first : archive.stop]
    days = (stored.end.iloc[-1] - stored.begin.iloc[0]).days
    fitting = [p for p, least in zip(PERIODS, [0, 60, 180, 700, 0], strict=True) if days > least]
    fitting = fitting[archive.kind == "monthly rain" :] if random.random() < 0.9 else PERIODS
    periods = sorted(
        {_one(random, fitting) for _ in range(random.integers(1, 4))}, key=PERIODS.index
    )
    if periods[-1] == "all" and days > 700 and "year" not in periods and "season" not in periods:
        periods[-1] = _one(random, ["all", "calendar_month"])
    stages = []
    for period in periods:
        usual = USUAL.get(archive.holds) if random.random() < 0.85 else None
        stage = {"time": _one(random, usual or OVER_TIME + COUNTS), "period": period}
        if stage["time"] in COUNTS:
            size = {"state": 280, "rate": 1e-4}.get(archive.holds, 2) * random.uniform(0.98, 1.02)
            stage[_one(random, ["above", "at_most"])] = size
        if period == "year" and random.random() < 0.5:
            stage["year_starts"] = 12 if "season" in periods else _one(random, [4, 7, 10])
        stages.append(stage)
    return stages


def _utc_offset(archive, random):
    if random.random() < (0.95 if archive.kind == "monthly rain" else 0.6):
        return 0
    # Where a local day ends between uneven steps, their weights are a matter of convention.
    uneven = archive.kind == "thinning forecast"
    return _one(random, [-6, 6, 12] if uneven else [-12, -6, -5, 1, 3, 5.5, 6, -3.5, 12])


def _days(archive, last_stage, random):
    """Mostly whole periods of the last stage, within what is stored."""
    first, last = archive.rows.begin[archive.first], archive.rows.end[archive.stop - 1]
    slack = pd.Timedelta(days=3 * (random.random() < 0.1))
    edges = pd.date_range(first.floor("D") - slack, last.ceil("D") + slack)
    period, monthly = last_stage["period"], archive.kind == "monthly rain"
    opening = {"season": [3, 6, 9, 12], "year": [last_stage.get("year_starts", 1)]}
    if monthly or (period != "day" and random.random() < (0.5 if period == "all" else 0.9)):
        aligned = edges[(edges.day == 1) & edges.month.isin(opening.get(period, range(1, 13)))]
        edges = aligned if len(aligned) > 1 else edges[edges.day == 1] if monthly else edges
    start, stop = sorted(random.choice(len(edges), 2, replace=False))
    return edges[start], edges[stop] - pd.Timedelta(days=1)


def _months(archive, days, random):
    if random.random() < 0.75:
        return []
    stored = archive.rows.begin[archive.first : archive.stop]
    month = _one(random, list(pd.date_range(*days).month if days else stored.dt.month))
    return sorted(
        {(month + later - 1) % 12 + 1 for later in _one(random, [[0], [0, 1, 2], [0, 2]])}
    )


def _hours(archive, random):
    if archive.kind not in ("analyses", "directions", "codes") or random.random() < 0.7:
        return []
    stored = archive.rows.begin.dt.hour.unique()
    return sorted({int(_one(random, stored)) for _ in range(random.integers(1, 4))})


def _place(archive, random):
    latitude, longitude = archive.latitude, archive.longitude
    if archive.grid.startswith(("global", "healpix")):
        inner = np.flatnonzero((np.abs(latitude) < 65) & (longitude > 20) & (longitude < 330))
    else:
        inner = np.arange(len(latitude)).reshape(31, 16)[3:-3, 3:-3].ravel()
    cells = random.choice(inner, random.integers(1, 4))
    points = np.stack([latitude[cells], longitude[cells]], axis=1)
    points += random.uniform(-0.4, 0.4, points.shape)
    if random.random() < 0.4:
        reach = 3 if archive.grid in ("regular_ll", "rotated_ll") else 12
        return None, tuple(map(float, [*points[0] - reach, *points[0] + reach])), False
    plain = archive.grid in ("regular_ll", "global_ll") and not np.isnan(archive.added).any()
    return (
        points,
        None,
        plain and archive.holds not in ("direction", "code") and random.random() < 0.5,
    )


def _request(archive, question, random):
    request = selector(archive)
    if question.days:
        first, last = question.days
        by_years = first.is_year_start and last.is_year_end and random.random() < 0.7
        by_valid_time = not by_years and (archive.kind in ONE_RUN or random.random() < 0.3)
        if by_valid_time:
            request = {
                key: own for key, own in request.items() if key not in ("date", "time", "step")
            }
        if by_years:
            request["year"] = f"{first.year}/to/{last.year}"
        else:
            request["valid" if by_valid_time else "date"] = _text(question.days)
    request |= {"month": question.months} if question.months else {}
    request |= {"time": question.hours} if question.hours else {}
    request |= {"interpolation": "linear"} if question.linear else {}
    if question.box:
        corners = [list(question.box[:2]), list(question.box[2:])]
        request["feature"] = {"type": "boundingbox", "points": corners}
    else:
        request["feature"] = {"type": "timeseries", "points": question.points.tolist()}
    stages = [_as_word(stage) or stage for stage in question.stages]
    are_words = all(isinstance(stage, str) for stage in stages)
    spellings = [question.stages, stages, *["/".join(stages)] * 2] if are_words else [stages]
    return request | {"reduce": _one(random, spellings)}


def _as_word(stage):
    if stage.keys() == {"time", "period"}:
        return f"{WORDS[stage['period']]}-{stage['time']}"
    over, statistic = next(iter(stage.items()))
    return f"{over.replace('number', 'ensemble')}-{statistic}" if len(stage) == 1 else None
