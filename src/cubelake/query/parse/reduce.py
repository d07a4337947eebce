"""The `reduce` key: a mapping, words such as `area-mean/monthly-sum`, or a list of stages."""

import contextlib
import math
import re
from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from typing import Any, cast, get_args

import msgspec
import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry import Feature, Polygons, Trajectory, is_points
from cubelake.geometry.selection import is_line
from cubelake.model.calendars import GREGORIAN, date_of
from cubelake.model.ensembles import ROLE_KEY
from cubelake.model.reduction import (
    ANOMALIES,
    COUNTS,
    EXCESSES,
    MEMBER_KEYS,
    POOLED,
    WIND_SPEED,
    Comparison,
    Mask,
    Reduction,
    Stage,
    Threshold,
    joins_steps,
    quantile_of,
)
from cubelake.query.limits import MAX_STAGES, MAX_STATISTICS, MAX_WINDOW, check_limit
from cubelake.query.parse.lists import read_axis, read_terms, split_items
from cubelake.query.parse.native import plain_value
from cubelake.query.parse.spelling import DAY, in_some_calendar, parse_date, shorten
from cubelake.query.parse.text import read_structure
from cubelake.query.request import Request, StepPart
from cubelake.query.selection import Axis, KeyValues, days_of_years, joined_spans

_SYNONYMS = {"average": "mean", "avg": "mean", "minimum": "min", "maximum": "max", "median": "p50"}
_SYNONYMS |= {"stdev": "std", "sd": "std", "spread": "std", "probability": "fraction"}
_SYNONYMS |= {"longest_spell": "spell", "daily": "day", "monthly": "month", "yearly": "year"}
_SYNONYMS |= {"seasonal": "season", "annual": "year", "overall": "all", "whole": "all"}
_SYNONYMS |= {"month_of_year": "calendar_month", "center": "centre", "ensemble": "number"}
_SYNONYMS |= {"hour": "1h", "hourly": "1h", "dayofyear": "day_of_year"}
_BASIC = ("mean", "sum", "min", "max")
_OVER_MEMBERS = (*_BASIC, "std", "p90", "count", "fraction")
_INDICES = ("spell", "spells", "spell_steps", "excess", "degree_days")
_STATISTICS = {
    "area": _BASIC,
    "zonal": _BASIC,
    "time": (*_OVER_MEMBERS, "total", "trend", *ANOMALIES, *_INDICES),
}
_STATISTICS |= dict.fromkeys(MEMBER_KEYS, _OVER_MEMBERS)
_PERIODS = ("day", "month", "season", "year", "all", *POOLED)
# About how many days long the periods are that a stage first sorts its steps into.
_DAYS = {"hour_of_day": 1 / 24, "day": 1, "day_of_year": 1, "month": 30, "season": 90, "year": 365}
_LENGTH = re.compile(r"([0-9]{1,5})_?(h|hours?|hourly|d|days?|daily)")
_RUNNING = re.compile(r"(running|centred)_([0-9]{1,9})")
_PERCENTILE = re.compile(r"p(100|[0-9]{1,2}(\.[0-9]{1,6})?)")
_QUANTITY = re.compile(r"\s*([-+]?[0-9.]{1,30}+(?:[eE][-+]?[0-9]{1,3})?+)\s*([^\s,].{0,60}?)\s*")
_THRESHOLDS = (*get_args(Comparison), "equals")
_OPTIONS = {
    "area": ("by", "weights", "mask"),
    "time": (
        *("period", "utc_offset", "year_starts", "origin", "whole_only"),
        *("window", "centred", "baseline", "min_length"),
    ),
}
_KEYS = ("derive", *_STATISTICS, *_OPTIONS["area"], *_OPTIONS["time"], *_THRESHOLDS)


def read_stages(raw: Any) -> tuple[Stage, ...] | None:
    raw = plain_value(raw)
    if raw is None:
        return None
    if isinstance(raw, str) and raw.lstrip().startswith(("{", "[")):
        raw = read_structure("reduce", raw)
    items = raw if isinstance(raw, list) else [raw]
    if any(isinstance(item, dict) for item in items):
        check_limit(len(items), MAX_STAGES, "stages in `reduce`")
        given = [d for i in items for d in ([i] if isinstance(i, dict) else _from_words(i))]
    else:
        given = _from_words(items)
    stages = tuple(stage for mapping in given for stage in _from_mapping(mapping))
    check_limit(len(stages), MAX_STAGES, "stages in `reduce`")
    ways = math.prod(len(stage.statistics) for stage in stages)
    check_limit(ways, MAX_STATISTICS, "combinations of statistics")
    return _chained(stages)


def regions_by(stages: tuple[Stage, ...] | None) -> str | None:
    """The property that names the feature's polygons, if each is to have its own result."""
    return next((stage.by for stage in stages or () if stage.by), None)


def with_boxes(stages: tuple[Stage, ...], request: Request) -> tuple[Stage, ...]:
    """Box means are a stage over an area. A zonal stage takes the rows of the request's `grid`."""
    how = request.interpolation
    if any(stage.zonal for stage in stages) and how:
        if how.method != "conservative":
            raise BadRequest("reduce: the bands of a zonal statistic are always conservative")
        request.interpolation = None
        return tuple(msgspec.structs.replace(s, onto=how.grid) if s.zonal else s for s in stages)
    if how and any(stage.over in ("area", "model") for stage in stages):
        raise BadRequest("reduce: a statistic over an area or models takes no interpolation")
    if not (how and how.method == "conservative"):
        return stages
    if not how.grid or (request.feature and is_points(request.feature)):
        raise BadRequest("interpolation=conservative needs a `grid` and an area, and no points")
    return Stage("area", ("mean",), onto=how.grid), *stages


def reduction_of(stages: tuple[Stage, ...], request: Request) -> Reduction:
    """Checks the stages against the rest of the request, and completes it."""
    _check_suits(request.feature, stages)
    listed = {key: request.keys[key].listed for key in MEMBER_KEYS if key in request.keys}
    stages = tuple(msgspec.structs.replace(s, members=listed.get(s.over, ())) for s in stages)
    dated = any(not request.axes.get(axis, Axis()).every for axis in ("date", "year"))
    reduction = Reduction(
        stages,
        dates_given=dated or request.valid is not None,
        months=_months_selected(request.axes.get("month", Axis())),
        hours=_hours_selected(request.axes.get("time", Axis())),
        blended=bool(request.interpolation and request.interpolation.method == "linear"),
    )
    # GFS gives its rain both since the start and since the last reset. Their sums are the same.
    first = reduction.first_period
    if first and {*first.statistics} <= {"sum", "total"} and request.parts == (StepPart(),):
        request.keys.setdefault("timespan", KeyValues())
    pooled = {s.over: request.keys[s.over] for s in stages if s.over in listed}
    request.pooled = tuple(name for name, asked in pooled.items() if asked.every)
    if "number" in pooled and not (pooled["number"].listed or request.exact):
        request.keys.setdefault(ROLE_KEY, KeyValues())
    return reduction


def _check_suits(feature: Feature | None, stages: tuple[Stage, ...]) -> None:
    if feature is None:
        raise BadRequest("reduce needs a feature to extract; whole fields cannot be reduced")
    if isinstance(feature, Trajectory) and len(feature.axes) > 2:
        raise BadRequest("reduce: a trajectory through levels or steps cannot be reduced")
    for stage in stages:
        if stage.over == "area" and is_points(feature):
            raise BadRequest(f"reduce: a {feature.kind} is points, and has no area to reduce over")
        if (stage.zonal or stage.onto) and is_line(feature):
            raise BadRequest(
                "a line has no bands or boxes to take the mean of: ask for an area, or give a"
                " trajectory an `inflation`"
            )
        if stage.fractions and not isinstance(feature, Polygons):
            raise BadRequest(f"reduce: weights by fraction need polygons, not a {feature.kind}")


def _months_selected(axis: Axis) -> tuple[int, ...]:
    months = np.arange(1, 13)
    selected = axis.contains(months)
    return () if selected.all() else tuple(months[selected].tolist())


def _hours_selected(axis: Axis) -> tuple[tuple[int, int], ...]:
    listed = axis.listed.tolist() if axis.progressions else []
    spans = [*axis.spans, *zip(listed, listed, strict=True)]
    return joined_spans([(first, last + 1) for first, last in spans])


def _from_words(raw: Any) -> list[dict[str, Any]]:
    """In the order written. Neighbours over the same thing are the statistics of one stage.

    A running statistic that is repeated is a further stage, which smooths again.
    """
    stages: list[tuple[str, list[str]]] = []
    for word in split_items("reduce", raw):
        over, _, statistic = _spelled(word).rpartition("_")
        over = _SYNONYMS.get(over, over)
        if not _as_mapping(over, [statistic]):
            raise BadRequest(
                f"reduce={shorten(word)}: write area-, zonal-, 6h-, daily-, monthly-, seasonal-,"
                " yearly-, overall-, running-5- or ensemble- before a statistic, as in"
                " area-mean/monthly-sum. One with a threshold needs a mapping"
            )
        taken = [_SYNONYMS.get(name, name) for _, names in stages[-1:] for name in names]
        is_repeated = _RUNNING.fullmatch(over) and _SYNONYMS.get(statistic, statistic) in taken
        if not stages or stages[-1][0] != over or is_repeated:
            stages.append((over, []))
        stages[-1][1].append(statistic)
    return [_as_mapping(over, names) for over, names in stages]


def _as_mapping(over: str, names: list[str]) -> dict[str, Any]:
    """Empty if no statistic is taken over such a thing."""
    if over == "wind":
        return {"derive": f"wind_{names[0]}"}
    if running := _RUNNING.fullmatch(over):
        return {"time": names, "window": running[2], "centred": running[1] == "centred"}
    if over in _PERIODS or _LENGTH.fullmatch(over):
        return {"time": names, "period": over}
    return {over: names} if over in ("area", "zonal", *MEMBER_KEYS) else {}


def _from_mapping(raw: dict[str, Any]) -> Iterator[Stage]:
    given = {_spelled(name): value for name, value in raw.items() if value is not None}
    for name in given.keys() - {*_KEYS}:
        raise BadRequest(f"reduce has no key {shorten(name)!r}: it takes {', '.join(_KEYS)}")
    if not given.keys() & {"derive", *_STATISTICS}:
        raise BadRequest("reduce needs a statistic over `area`, `time`, `number` or `model`")
    for over, options in _OPTIONS.items():
        for name in given.keys() & options if over not in given else ():
            if name == "mask" and "zonal" in given:
                continue
            raise BadRequest(f"reduce: `{name}` goes with a statistic over `{over}`")
    if "derive" in given:
        _choose(given["derive"], ("wind_speed",), "thing to derive")
        yield WIND_SPEED
    overs = [over for over in _STATISTICS if over in given]
    stages = [_for_each_param(over, given) for over in overs]
    counting = [over for over, own in zip(overs, stages, strict=True) if _compares(own)]
    if len(counting) != any(name in given for name in _THRESHOLDS):
        raise BadRequest(_THRESHOLD_RULE)
    if "min_length" in given and not any(
        {"spells", "spell_steps"} & {*s.statistics} for s in stages
    ):
        raise BadRequest("reduce: `min_length` goes with `spells` or `spell_steps`")
    if "baseline" in given and not any(own.baseline or own.percentiles for own in stages):
        raise BadRequest(_BASELINE_RULE)
    yield from stages


_THRESHOLD_RULE = (
    "reduce: a threshold (above, below, at_least, at_most or equals) and one count, fraction,"
    ' probability, spell or excess go together, as in {"time": "count", "above": "20 degC",'
    ' "period": "year"}'
)
_BASELINE_RULE = (
    'reduce: an anomaly is a stage of its own, with a baseline, as in {"time": "anomaly",'
    ' "baseline": "1991/to/2020", "period": "calendar_month"}. Otherwise a baseline, a period and'
    ' a threshold such as "above": "p90" go together'
)


def _compares(stage: Stage) -> bool:
    return not (COUNTS | EXCESSES).isdisjoint(stage.statistics)


def _for_each_param(over: str, given: dict[str, Any]) -> Stage:
    """Its statistics may be a mapping from parameters, and so may its thresholds then."""
    if not isinstance(given[over], dict):
        return _stage(over, given)
    varying = {
        key: {str(name).strip().lower(): own for name, own in given[key].items()}
        for key in (over, *_THRESHOLDS)
        if isinstance(given.get(key), dict)
    }
    if not varying[over] or any(own.keys() - varying[over].keys() for own in varying.values()):
        raise BadRequest('reduce: give each parameter a statistic, as in {"time": {"2t": "mean"}}')
    shared, stages = {key: own for key, own in given.items() if key not in varying}, {}
    for name in varying[over]:
        values = {key: own[name] for key, own in varying.items() if name in own}
        stages[name] = _stage(over, shared | values)
        if len(values) > 1 and not _compares(stages[name]):
            raise BadRequest(_THRESHOLD_RULE)
    if len({own.baseline for own in stages.values()}) > 1:
        raise BadRequest(_BASELINE_RULE)
    return msgspec.structs.replace(
        max(stages.values(), key=lambda own: len(own.percentiles)),
        statistics=tuple(dict.fromkeys(n for own in stages.values() for n in own.statistics)),
        by_param=tuple(stages.items()),
    )


def _stage(over: str, given: dict[str, Any]) -> Stage:
    stage = Stage(over, _statistics(over, given[over]))
    if _compares(stage):
        percentiles = _percentiles(given) if over == "time" else ()
        fixed, units = _thresholds(
            {key: given[key] for key in given.keys() - dict(percentiles).keys()}
        )
        if not (fixed or percentiles):
            raise BadRequest(_THRESHOLD_RULE)
        if EXCESSES.intersection(stage.statistics) and len(fixed + percentiles) > 1:
            raise BadRequest("reduce: an excess and degree days take one of `above` and `below`")
        stage = msgspec.structs.replace(
            stage, thresholds=fixed, units=units, percentiles=percentiles
        )
    complete = {"area": _area, "zonal": _zonal, "time": _time}.get(over)
    return complete(stage, given) if complete else stage


def _area(stage: Stage, given: dict[str, Any]) -> Stage:
    by = given.get("by")
    if by is not None and not (isinstance(by, str) and by):
        raise BadRequest("reduce: `by` is the name of one property of the polygons")
    weights = given.get("weights", "fraction" if by else "centre")
    fractions = _choose(weights, ("centre", "fraction"), "kind of weights") == "fraction"
    mask = _mask(given["mask"]) if "mask" in given else None
    return msgspec.structs.replace(stage, by=by, fractions=fractions, mask=mask)


def _zonal(stage: Stage, given: dict[str, Any]) -> Stage:
    return msgspec.structs.replace(_area(stage, given), over="area", zonal=True)


def _mask(raw: Any) -> Mask:
    given = {str(name).lower(): own for name, own in raw.items()} if isinstance(raw, dict) else {}
    keys = {name: "/".join(split_items(name, own)) for name, own in given.items()}
    keys = {name: own for name, own in keys.items() if name not in _THRESHOLDS}
    thresholds, units = _thresholds(given)
    if "param" not in keys or not thresholds or keys.keys() & _NOT_KEYS:
        raise BadRequest(
            "reduce: a mask is the keys of one stored field and a threshold, as in"
            ' {"param": "lsm", "above": 0.5}'
        )
    return Mask(keys, thresholds, units)


_NOT_KEYS = {"feature", "area", "reduce", "format"}


def _time(stage: Stage, given: dict[str, Any]) -> Stage:
    anomaly = not {*ANOMALIES}.isdisjoint(stage.statistics)
    if (anomaly or stage.percentiles) and ("baseline" not in given or "window" in given):
        raise BadRequest(_BASELINE_RULE)
    if ("period" in given) == ("window" in given) and not anomaly:
        raise BadRequest(
            f"reduce: `time` and one `period` ({', '.join(_PERIODS)}, or a length such as 6h or"
            " 10d) go together, or else `time` and a `window`"
        )
    if "window" in given:
        stage = msgspec.structs.replace(stage, window=_steps("window", given["window"]))
        check_limit(stage.window, MAX_WINDOW, "steps in a window")
    else:
        stage = _with_period(stage, given.get("period", "all"))
    for name, applies, what in (
        ("year_starts", stage.period == "year", "the period `year`"),
        ("origin", stage.length or stage.period == "day", "a period of hours or days"),
        ("centred", stage.window, "a `window`"),
        ("whole_only", not (anomaly or stage.period in ("all", *POOLED)), "successive periods"),
    ):
        if name in given and not applies:
            raise BadRequest(f"reduce: `{name}` goes with {what}")
    if anomaly:
        return _anomaly(stage, given)
    hours = _number("utc_offset", given.get("utc_offset", 0))
    if not -14 <= hours <= 14:
        raise BadRequest(f"reduce: utc_offset is in hours, from -14 to 14, not {hours:g}")
    return msgspec.structs.replace(
        stage,
        utc_offset=round(hours * 60) * 60,
        year_starts=_first_month(given.get("year_starts", 1)),
        origin=_origin(given["origin"]) if "origin" in given else None,
        centred=_flag("centred", given.get("centred", False)),
        whole_only=_flag("whole_only", given.get("whole_only", False)),
        min_length=_steps("min_length", given.get("min_length", 1)),
        base_period=_baseline(given["baseline"]) if stage.percentiles else None,
    )


def _with_period(stage: Stage, raw: Any) -> Stage:
    word = _spelled("/".join(split_items("reduce", raw)))
    if not (found := _LENGTH.fullmatch(_SYNONYMS.get(word, word))) or not int(found[1]):
        period = _choose(raw, (*_PERIODS, "6h", "10d"), "period")
        return msgspec.structs.replace(stage, period=period)
    if (length := int(found[1]) * (DAY if found[2][0] == "d" else 3600)) == DAY:
        return msgspec.structs.replace(stage, period="day")
    return msgspec.structs.replace(stage, period="fixed", length=length)


def _anomaly(stage: Stage, given: dict[str, Any]) -> Stage:
    if len(stage.statistics) > 1:
        raise BadRequest(_BASELINE_RULE)
    period = f"calendar_{stage.period}" if stage.period in ("month", "season") else stage.period
    if period not in ("all", *POOLED) or "utc_offset" in given:
        raise BadRequest(
            "reduce: an anomaly is from the mean of all, of a month or of a season, or of a"
            " day_of_year or an hour_of_day"
        )
    return msgspec.structs.replace(stage, period=period, baseline=_baseline(given["baseline"]))


def _origin(raw: Any) -> int:
    return in_some_calendar(partial(parse_date, "/".join(split_items("origin", raw)), None))


def _steps(name: str, raw: Any) -> int:
    if not re.fullmatch(r"[1-9][0-9]{0,8}(\.0)?", text := str(raw).strip()):
        raise BadRequest(f"reduce: `{name}` is a number of steps, such as 5, not {shorten(text)!r}")
    return int(float(text))


def _flag(name: str, raw: Any) -> bool:
    if (text := str(raw).strip().lower()) not in ("true", "false"):
        raise BadRequest(f"reduce: `{name}` is true or false, not {shorten(text)!r}")
    return text == "true"


def _first_month(raw: Any) -> int:
    with contextlib.suppress(BadRequest):
        months = read_axis("month", read_terms("month", raw))
        if not months.every and months.bounds[0] == months.bounds[1]:
            return months.bounds[0]
    raise BadRequest(f"reduce: `year_starts` is a month, from 1 to 12, not {shorten(str(raw))!r}")


def _baseline(raw: Any) -> tuple[int, int]:
    items = [item for item in split_items("baseline", raw) if item.lower() != "to"]
    if len(items) == 1 and re.fullmatch("[0-9]{1,4}-[0-9]{1,4}", items[0]):
        items = items[0].split("-")
    if len(items) in (1, 2):
        if all(re.fullmatch("[0-9]{1,4}", item) for item in items):
            first, last = days_of_years(Axis(spans=((int(items[0]), int(items[-1])),)), GREGORIAN)
        else:
            first, last = (in_some_calendar(partial(parse_date, items[at], None)) for at in (0, -1))
        if date_of(first) <= date_of(last):
            return first * DAY, (last + 1) * DAY
    raise BadRequest("reduce: a baseline is a range of years or dates, as in 1991/to/2020")


def _check_periods(periods: list[Stage], *, is_followed: bool) -> None:
    """`is_followed` says that another stage over time comes after the last of these."""
    followed = periods if is_followed else periods[:-1]
    if any(stage.period in ("all", *POOLED) for stage in followed):
        raise BadRequest("reduce: no stage over time can follow one that joins the years")
    ranks = [
        stage.length / DAY or _DAYS.get(stage.period.removeprefix("calendar_"), math.inf)
        for stage in periods
        if stage.period
    ]
    if ranks != sorted(ranks):
        raise BadRequest("reduce: a period cannot be shorter than that of an earlier stage")
    if any(stage.utc_offset not in (0, periods[0].utc_offset) for stage in periods):
        raise BadRequest("reduce: give `utc_offset` in the first stage over time")
    if len({stage.year_starts for stage in periods if stage.period == "year"}) > 1:
        raise BadRequest("reduce: all stages over years need the same `year_starts`")


def _chained(stages: tuple[Stage, ...]) -> tuple[Stage, ...]:
    """Later periods keep the first one's local time."""
    overs = [stage.over for stage in stages]
    for over in ("area", "fields", *MEMBER_KEYS):
        if overs.count(over) > 1:
            raise BadRequest(f"reduce: only one stage can be over `{over}`")
    if "fields" in overs[1:]:
        raise BadRequest("reduce: `derive` must be the first stage")
    timed = [stage for stage in stages if stage.over == "time"]
    periods = [stage for stage in timed if joins_steps(stage)]
    if any(early.window and late.baseline for early, late in pairwise(timed)):
        raise BadRequest("reduce: take the anomaly first, and then its running window")
    if periods:
        _check_periods(periods, is_followed=timed[-1] is not periods[-1])
    offset = periods[0].utc_offset if periods else 0
    return tuple(
        msgspec.structs.replace(stage, utc_offset=offset) if joins_steps(stage) else stage
        for stage in stages
    )


def _statistics(over: str, raw: Any) -> tuple[str, ...]:
    found = []
    for word in split_items("reduce", raw):
        name = _SYNONYMS.get(_spelled(word), _spelled(word))
        name = "sum" if name == "total" and over != "time" else name
        percentile = (
            over not in ("area", "zonal")
            and _PERCENTILE.fullmatch(name)
            and quantile_of(name) is not None
        )
        if not percentile and name not in _STATISTICS[over]:
            raise BadRequest(
                f"reduce: unknown statistic {shorten(word)!r} over {over};"
                f" choose from {', '.join(_STATISTICS[over])}"
            )
        found.append(name)
    return tuple(dict.fromkeys(found))


def _thresholds(given: dict[str, Any]) -> tuple[tuple[Threshold, ...], tuple[str, ...]]:
    """Also returns their units, unless none has any."""
    found, units = list[Threshold](), list[str]()
    for name in filter(given.__contains__, _THRESHOLDS):
        written = _QUANTITY.fullmatch(given[name]) if isinstance(given[name], str) else None
        number, own = written.groups() if written else (given[name], "")
        for how in ("at_least", "at_most") if name == "equals" else (name,):
            found.append((cast(Comparison, how), _number(name, number)))
            units.append(own)
    return tuple(found), tuple(units) if any(units) else ()


def _percentiles(given: dict[str, Any]) -> tuple[Threshold, ...]:
    """The thresholds that are written as `p90`, with their quantiles."""
    words = {name: _spelled(str(given[name])) for name in get_args(Comparison) if name in given}
    found = {name: quantile_of(word) for name, word in words.items() if _PERCENTILE.fullmatch(word)}
    return tuple((name, share) for name, share in found.items() if share is not None)


def _number(name: str, raw: Any) -> float:
    try:
        if not isinstance(raw, bool) and math.isfinite(number := float(raw)):
            return number
    except (TypeError, ValueError, OverflowError):
        pass
    raise BadRequest(f"reduce: `{name}` must be a number, not {shorten(str(raw))!r}")


def _choose(raw: Any, choices: tuple[str, ...], what: str) -> Any:
    word = _spelled("/".join(split_items("reduce", raw)))
    if (word := _SYNONYMS.get(word, word) if word not in choices else word) not in choices:
        raise BadRequest(
            f"reduce: unknown {what} {shorten(word)!r}; choose from {', '.join(choices)}"
        )
    return word


def _spelled(word: str) -> str:
    return word.strip().lower().replace("-", "_").replace(" ", "_")
