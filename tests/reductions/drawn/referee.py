"""What a question's answer must be, by xarray on ecCodes' values. It uses nothing of the lake's."""

from dataclasses import dataclass, field
from itertools import groupby

import numpy as np
import pandas as pd
import xarray as xr

from tests.reductions.drawn.questions import COUNTS

DAY = pd.Timedelta(days=1)
MONTHS = ["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"]


@dataclass
class Verdict:
    reasons: set[str] = field(default_factory=set)  # to refuse it: senseless, falls or incomplete
    excuses: set[str] = field(default_factory=set)  # that are true, but need not be given
    values: xr.DataArray | None = None  # [time, cell]
    whole: np.ndarray | None = None
    cells: np.ndarray | None = None
    scale: float = 0.0  # of the numbers on the way, by which rounding is judged


def judge(archive, question):
    verdict, rows = Verdict(), _rows(archive, question)
    if _is_senseless(archive.holds, question.stages):
        verdict.reasons.add("senseless")
    if not (rows.held[rows.asked].all() and rows.asked.any()):
        verdict.reasons.add("incomplete")
    rows["held"] |= _are_bridged(archive, question, rows)
    if (
        question.months
        and not question.days
        and rows.index.isin([archive.first - 1, archive.stop]).any()
    ):
        verdict.excuses.add("incomplete")  # A month that was asked for is stored only in part.
    *earlier, last = [stage for stage in question.stages if "time" in stage]
    monthly_anomaly = last["time"] == "anomaly" and earlier[-1]["period"] == "month"
    if monthly_anomaly and not pd.date_range(*question.days).is_month_start.any():
        verdict.reasons.add("no baseline")
    taken = rows.index[rows.asked & rows.held]
    if verdict.reasons >= {"senseless"} or not len(taken):
        verdict.excuses |= {"incomplete", "falls"}  # It may find these first.
        return verdict
    values, verdict.cells = _at_the_place(archive, question, archive.added[taken - archive.first])
    if archive.emptied in taken:
        verdict.excuses.add("falls")  # The cells that an interpolated point weighs least count too.
        if (values[taken.get_loc(archive.emptied)] < -20).any():
            verdict.reasons.add("falls")
    whole, verdict.values = _run(archive, question, rows, taken, values, verdict)
    verdict.whole = whole
    if not whole.all():
        verdict.reasons.add("incomplete")
    return verdict


def _rows(archive, question):
    """In local time. `recurs` are those in the months and hours selected, on any day."""
    rows, shift = archive.rows.copy(), pd.Timedelta(hours=question.utc_offset)
    rows["seconds"] = (rows.begin.shift(-1) - rows.begin).dt.total_seconds()
    at_the_hours = rows.begin.dt.hour.isin(question.hours or range(24))
    if not at_the_hours.all():
        rows["seconds"] = 86400 / len(question.hours)
    rows["begin"], rows["end"] = rows.begin + shift, rows.end + shift
    rows["last"] = np.maximum(rows.begin, rows.end - pd.Timedelta(seconds=1))
    ends = [rows.begin, rows["last"]]
    in_months = [end.dt.month.isin(question.months or range(1, 13)) for end in ends]
    if question.days:
        first, last = question.days
        in_range = [(end >= first) & (end < last + DAY) for end in ends]
    else:
        in_range = [(rows.index >= archive.first) & (rows.index < archive.stop)] * 2
    begins_in, ends_in = (months & days for months, days in zip(in_months, in_range, strict=True))
    rows["recurs"] = at_the_hours & (in_months[0] | in_months[1])
    rows["asked"] = at_the_hours & (begins_in | ends_in)
    rows["unsplit"] = begins_in == ends_in
    rows["held"] &= rows.unsplit
    return rows[rows.recurs]


def _are_bridged(archive, question, rows):
    """The two rows that a gap in a running total makes one, if only their sum is needed."""
    stored = archive.rows[archive.first : archive.stop]
    pair = rows[rows.index.isin(stored.index[~stored.held]) & rows.asked & rows.unsplit]
    at = next(at for at, stage in enumerate(question.stages) if "time" in stage)
    stage, earlier = question.stages[at], question.stages[:at]
    adds_up = stage["time"] in ("sum", "total") and all(
        [*own.values()] == ["mean"] for own in earlier
    )
    if not (adds_up and len(pair) == 2):
        return False
    first, last = _labels(pd.DatetimeIndex([pair.begin.iloc[0], pair["last"].iloc[1]]), stage)
    return rows.index.isin(pair.index) & (first == last)


def _is_senseless(holds, stages):
    for stage in stages:
        over, statistic = next(iter(stage.items()))
        if holds == "direction" and statistic != "mean":
            return True
        if holds == "code" and statistic not in ("min", "max", *COUNTS):
            return True
        if statistic == "total" and holds not in ("rate", "amount", "daily amount"):
            return True
        if statistic == "sum" and holds == "daily amount":
            return True
        if statistic == "anomaly":
            continue
        if statistic in ("sum", "total", "count"):
            holds = "amount"
        elif statistic in ("std", "trend", *COUNTS) or (
            over == "time" and holds != "code" and (statistic != "mean" or holds == "amount")
        ):
            holds = "state"
    return False


def _at_the_place(archive, question, values):
    """[row, member, cell], and the cells unless they are interpolated."""
    latitude, longitude = archive.latitude, archive.longitude
    if question.box:
        south, west, north, east = question.box
        inside = (
            (south <= latitude) & (latitude <= north) & ((longitude - west) % 360 <= east - west)
        )
        return values[..., inside], np.flatnonzero(inside)
    y, x = question.points.T
    if question.linear:
        axes = {"y": pd.unique(latitude), "x": pd.unique(longitude)}
        cube = values.reshape(*values.shape[:2], len(axes["y"]), -1)
        cube = xr.DataArray(cube, axes, ["row", "member", "y", "x"])
        return cube.interp(y=xr.DataArray(y), x=xr.DataArray(x)).values, None
    a, b = np.radians(y)[:, None], np.radians(latitude)
    closeness = np.sin(a) * np.sin(b) + np.cos(a) * np.cos(b) * np.cos(
        np.radians(longitude - x[:, None])
    )
    return values[..., closeness.argmax(axis=1)], closeness.argmax(axis=1)


def _run(archive, question, rows, taken, values, verdict):
    data = xr.DataArray(values, {"time": rows.begin[taken].to_numpy()}, ["time", "number", "cell"])
    seconds = rows.seconds[taken].to_numpy()
    unit = {"rate": 1, "daily amount": 86400}.get(archive.holds)  # the seconds of a rate
    equally, is_direction = archive.holds == "amount", archive.holds == "direction"
    # Differences of running totals are taken after a first mean over the area, and before all else.
    running = bool((archive.rows.since < archive.rows.begin)[taken].any())
    from_zero = int(question.stages[0] == {"area": "mean"}) if running else None
    whole, spans = np.ones(len(taken), bool), rows[["begin", "last"]].assign(label=rows.begin)
    for at, stage in enumerate(question.stages):
        verdict.scale = max(verdict.scale, float(np.nanmax(np.abs(data.values), initial=0)))
        over, name = next(iter(stage.items()))
        if name in COUNTS:
            data = _meets(data.clip(0) if at == from_zero else data, stage)
        if name == "anomaly":
            lengths = xr.DataArray(np.ones(len(seconds)) if equally else seconds, dims="time")
            data = data - _statistic(data, "mean", lengths, False)
            whole = whole & whole.all() & rows.held[rows.asked].all()
        elif over == "time":
            lengths = np.ones(len(seconds)) if equally else seconds
            factor = seconds / unit if unit and name == "total" else None
            labels = _labels(pd.DatetimeIndex(data.time.values), stage)
            data = _over_periods(data, labels, name, lengths, factor, is_direction, spans, taken)
            whole, spans, seconds = _periods(rows, spans, stage, data.time.values, question.months)
            if at == next(n for n, own in enumerate(question.stages) if "time" in own):
                equally = False
            equally |= name in ("sum", "total", "min", "max", "count", "spell", "std", "trend")
            unit = unit if name == "mean" else None
        else:
            dim = "cell" if over == "area" else "number"
            weights = _areas(archive, verdict.cells) if over == "area" else np.ones(data.sizes[dim])
            kept = _statistic(data, name, xr.DataArray(weights, dims=dim), is_direction)
            data = kept.expand_dims(dim).transpose("time", "number", "cell")
        if at == from_zero and name != "trend":
            data = data.clip(0)
    return whole, data.isel(number=0)


def _meets(data, stage):
    met = data > stage["above"] if "above" in stage else data <= stage["at_most"]
    return met.where(data.notnull())


def _areas(archive, cells):
    is_healpix = archive.grid.startswith("healpix")
    return np.ones(len(cells)) if is_healpix else np.cos(np.radians(archive.latitude[cells]))


def _frequency(stage):
    year = f"Y-{MONTHS[stage.get('year_starts', 1) - 2]}"
    return {"day": "D", "season": "Q-NOV", "year": year}.get(stage["period"], "M")


def _labels(times, stage):
    """The start of each time's period, or of the first that it is joined with."""
    if stage["period"] == "all":
        return times[:1].repeat(len(times))
    starts = times.to_period(_frequency(stage)).start_time
    if stage["period"] == "calendar_month":
        return pd.DatetimeIndex(pd.Series(starts).groupby(starts.month).transform("min"))
    return starts


def _periods(rows, spans, stage, labels, selected):
    """Whether each is whole, by the stored rows that touch it. `spans` tracks where those are."""
    taken = rows.asked & rows.held
    sound = spans.get("sound", taken)
    if stage["period"] == "all":
        whole = np.array([sound[rows.asked].all()])
        return whole, spans, None
    frequency = _frequency(stage)
    begins, ends = (spans[end].dt.to_period(frequency) for end in ("begin", "last"))
    sound = sound & (begins == ends)
    broken = pd.concat([begins[~sound], ends[~sound]]).dt.start_time
    made = pd.DataFrame({"begin": begins.dt.start_time, "last": begins.dt.end_time.dt.floor("s")})
    made = made.assign(label=made.begin, sound=~made.begin.isin(broken))
    if stage["period"] == "calendar_month":
        months = made.begin[rows.asked & ~made.sound].dt.month
        return ~pd.DatetimeIndex(labels).month.isin(months), made, None
    periods = pd.DatetimeIndex(labels).to_period(frequency)
    days = (pd.date_range(period.start_time, period.end_time) for period in periods)
    seconds = 86400.0 * np.array([own.month.isin(selected or range(1, 13)).sum() for own in days])
    made.attrs["frequency"] = frequency
    return ~pd.DatetimeIndex(labels).isin(broken), made, seconds


def _over_periods(data, labels, name, lengths, factor, is_direction, spans, taken):
    if factor is not None:
        data = data * xr.DataArray(factor, dims="time")
    times = pd.DatetimeIndex(data.time.values)
    # The place of each step in the rhythm, so that a spell ends where months are left out.
    if frequency := spans.attrs.get("frequency"):
        places = times.to_period(frequency).asi8
    else:
        places = _places_of_rows(times, taken, spans)
    groups = pd.Series(np.arange(len(times))).groupby(labels).indices
    results = []
    for own in groups.values():
        part, weights = data[own], xr.DataArray(lengths[own], dims="time")
        if name == "spell":
            results.append(_longest_spell(part, places[own]))
        elif name == "trend":
            results.append(_trend(part, times[own]))
        else:
            results.append(_statistic(part, name, weights, is_direction).values)
    return xr.DataArray(np.array(results), {"time": list(groups)}, data.dims)


def _places_of_rows(times, taken, spans):
    """With some hours selected, a step follows the one before if no longer after it than usual."""
    if spans.index[-1] - spans.index[0] + 1 == len(spans) or len(times) < 2:
        return taken.to_numpy()
    hours = spans.begin.dt.hour.nunique()
    lasts = pd.Series(times).diff() <= (DAY / hours)
    return np.cumsum(np.where(lasts | (pd.Series(taken).diff() == 1), 1, 2))


def _statistic(data, name, weights, is_direction):
    [dim] = weights.dims
    skipna = dim == "cell"  # Missing cells are left out of an area, and spoil anything else.
    if is_direction:
        east, north = (
            part(np.radians(data)).weighted(weights).mean(dim, skipna=skipna)
            for part in (np.sin, np.cos)
        )
        return np.degrees(np.arctan2(east, north)) % 360
    if name in ("min", "max"):
        return getattr(data, name)(dim, skipna=skipna)
    if name in ("sum", "total", "count"):
        return data.sum(dim, skipna=False)
    is_even = bool((weights == weights[0]).all())
    weighted = data if is_even else data.weighted(weights)
    if name[0] == "p":
        quantile = weighted.quantile(int(name[1:]) / 100, dim=dim, skipna=False)
        present = data.notnull().all(dim)
        return quantile.drop_vars("quantile").where(present).transpose(*present.dims)
    return getattr(weighted, "std" if name == "std" else "mean")(dim, skipna=skipna)


def _longest_spell(met, places):
    unbroken = places - np.arange(len(places))

    def longest(column):
        runs = groupby(zip(column, unbroken, strict=True))
        return np.max([hit * len(list(run)) for (hit, _), run in runs])

    return np.apply_along_axis(longest, 0, met.values)


def _trend(data, times):
    if len(times) < 2:
        return np.full(data.shape[1:], np.nan)
    years = times.to_period("Y")
    passed = (times - years.start_time) / ((years + 1).start_time - years.start_time)
    years = xr.DataArray((times.year - times.year[0] + passed).to_numpy(), dims="time")
    slope = xr.cov(data, years, "time") / years.var(ddof=1)
    return slope.where(data.notnull().all("time")).values
