"""The `reduce` key: a mapping, or words such as `area-mean/monthly-sum`."""

from typing import Any

from cubelake.errors import BadRequest
from cubelake.geometry import Feature, Trajectory, is_points
from cubelake.model.reduction import Period, Reduction, Statistic
from cubelake.query.parse.lists import split_items
from cubelake.query.parse.native import plain_value
from cubelake.query.parse.text import read_structure
from cubelake.query.spelling import shorten

_STATISTICS: dict[str, Statistic] = {
    **{"mean": "mean", "average": "mean", "avg": "mean", "sum": "sum", "total": "sum"},
    **{"min": "min", "minimum": "min", "max": "max", "maximum": "max"},
}
_PERIODS: dict[str, Period] = {
    **{"day": "day", "daily": "day", "month": "month", "monthly": "month"},
    **{"year": "year", "yearly": "year", "annual": "year"},
}


def read_reduction(raw: Any, feature: Feature | None) -> Reduction | None:
    raw = plain_value(raw)
    if raw is None:
        return None
    if isinstance(raw, str) and raw.lstrip().startswith("{"):
        raw = read_structure("reduce", raw)
    given = _from_mapping(raw) if isinstance(raw, dict) else _from_words(_words(raw))
    area, time = (_look_up(given[name], _STATISTICS, "statistic") for name in ("area", "time"))
    periods = _look_up(given["period"], _PERIODS, "period")
    if not (area or time):
        raise BadRequest("reduce needs a statistic over `area`, over `time`, or both")
    if len(periods) != bool(time):
        raise BadRequest("reduce: `time` and one `period` (day, month or year) go together")
    if feature is None:
        raise BadRequest("reduce needs a feature to extract; whole fields cannot be reduced")
    if area and is_points(feature):
        raise BadRequest(f"reduce: a {feature.kind} is points, and has no area to reduce over")
    if isinstance(feature, Trajectory) and len(feature.axes) > 2:
        raise BadRequest("reduce: a trajectory through levels or steps cannot be reduced")
    return Reduction(area, time, periods[0] if periods else None)


def _words(raw: Any) -> list[str]:
    return [] if raw is None else [word.lower() for word in split_items("reduce", raw)]


def _from_mapping(raw: dict[str, Any]) -> dict[str, list[str]]:
    given: dict[str, list[str]] = {"area": [], "time": [], "period": []}
    for name, value in raw.items():
        if name.lower() not in given:
            raise BadRequest(f"reduce has no key {shorten(name)!r}: it takes area, time and period")
        given[name.lower()] += _words(value)
    return given


def _from_words(words: list[str]) -> dict[str, list[str]]:
    given: dict[str, list[str]] = {"area": [], "time": [], "period": []}
    for word in words:
        over, _, statistic = word.replace("_", "-").replace(" ", "-").partition("-")
        if not statistic or over not in ("area", *_PERIODS):
            raise BadRequest(
                f"reduce={shorten(word)}: write area-, daily-, monthly- or yearly- before"
                " mean, sum, min or max, as in area-mean/monthly-sum"
            )
        given["area" if over == "area" else "time"].append(statistic)
        given["period"] += [over] * (over != "area")
    return given


def _look_up(words: list[str], meanings: dict[str, Any], what: str) -> tuple[Any, ...]:
    for word in words:
        if word not in meanings:
            choices = ", ".join(dict.fromkeys(meanings.values()))
            raise BadRequest(f"reduce: unknown {what} {shorten(word)!r}; choose from {choices}")
    return tuple(dict.fromkeys(meanings[word] for word in words))
