"""From what people type to a Request."""

from collections.abc import Mapping
from datetime import date
from math import prod
from typing import Any

from cubelake.errors import BadRequest
from cubelake.geometry import Feature, Trajectory, is_points, parse_feature
from cubelake.geometry.parsing.geojson import as_mapping, read_regions
from cubelake.geometry.targets import Interpolation, read_grid, read_method
from cubelake.model.calendars import GREGORIAN, Calendar
from cubelake.model.moments import TIME_AXES
from cubelake.protocol.snapshot import parse_snapshot
from cubelake.query import limits
from cubelake.query.joins import read_join
from cubelake.query.limits import check_limit
from cubelake.query.parse.date_times import (
    as_written,
    check_no_runs_are_meant,
    needs_keeping,
    read_date_times,
)
from cubelake.query.parse.lists import (
    Term,
    read_axis,
    read_terms,
    read_values,
    split_items,
    split_periods,
)
from cubelake.query.parse.native import plain_times, plain_value
from cubelake.query.parse.only import only_without, read_only
from cubelake.query.parse.reduce import read_stages, reduction_of, regions_by, with_boxes
from cubelake.query.parse.spelling import (
    A_POINT,
    bad_value,
    canonical_key,
    in_some_calendar,
    shorten,
    timespan_text,
)
from cubelake.query.parse.text import read_structure, read_text
from cubelake.query.parse.valid import valid_window, window_of
from cubelake.query.request import Request, StepPart
from cubelake.query.selection import ALL, KeyValues

# These speak to a MARS client.
_IGNORED_KEYS = ("target", "expect", "fieldset", "database", "optimise", "duplicates", "padding")
_VERTICES = ("points", "shape", "coordinates", "geometry", "features")  # read as whole arrays
_COMBINATIONS = "combinations of keys other than time"
_REFUSED_KEYS = ("rotation", "resol", "truncation")
_INTERPOLATING_KEYS = ("grid", "interpolation")
_PACKING_KEYS = ("accuracy", "packing")
_AS_STORED = ("av", "archived value")
_WORLD, _EUROPE = "90/0/-90/360", "73.5/-27/33/45"
_NAMED_AREAS = {"g": _WORLD, "global": _WORLD, "e": _EUROPE, "europe": _EUROPE}


def parse_request(raw: Mapping[str, Any] | str, *, today: date | None = None) -> Request:
    """`today` is what relative dates count from; by default the date in UTC."""
    given = {key: own for key, own in _read_keys(raw).items() if not _is_unset(key, own)}
    for key in _REFUSED_KEYS:
        if key in given:
            why = "values come on the stored grid, or interpolated to a `grid`"
            raise bad_value(key, given[key], why)
    for key in _IGNORED_KEYS:
        given.pop(key, None)
    stages = read_stages(given.pop("reduce", None))
    only = given.get("only")
    request = Request(
        feature=_take_feature(given, regions_by(stages)),
        sites=_take_names(given, "site"),
        streams=_take_names(given, "source"),
    )
    if given.get("only", only) != only:
        request.named = read_only(only)
    _take_interpolation(given, request, zonal=any(stage.zonal for stage in stages or ()))
    _take_options(given, request)
    _take_variable_keys(given, request)
    in_some_calendar(lambda calendar: _read_time_keys(given, request, today, calendar))
    _check_size(request)
    if stages := with_boxes(stages or (), request):
        request.reduce = reduction_of(stages, request)
    return request


def _take_options(given: dict[str, Any], request: Request) -> None:
    if request.sites:
        request.sites = list(dict.fromkeys(site.lower() for site in request.sites))
    if "as_of" in given:
        request.as_of = parse_snapshot(given.pop("as_of"))
    if "match" in given:
        if str(asked := given.pop("match")).lower() != "exact":
            raise bad_value("match", asked, "it can only be `exact`")
        request.exact = True
    if "format" in given:
        request.format = "/".join(split_items("format", given.pop("format"))).lower()


def _take_variable_keys(given: dict[str, Any], request: Request) -> None:
    """Takes `join`, `only`, and every key that is left except those of time."""
    join = given.pop("join", None)
    if "only" in given:
        request.only = read_only(given.pop("only"))
        given |= {name: ALL for keys in request.only for name in keys if name not in given}
        check_limit(len(given), limits.MAX_KEYS, "keys")
    combinations = 1
    for key in [key for key in given if key not in (*TIME_AXES, "valid")]:
        request.keys[key] = values = read_values(key, given.pop(key))
        combinations *= len(values.terms)
        # Each time, since one key can take a while to spell out.
        check_limit(combinations, limits.MAX_COMBINATIONS, _COMBINATIONS)
    if join is not None:
        read_join(join, request)


def _read_time_keys(
    given: dict[str, Any], request: Request, today: date | None, calendar: Calendar
) -> None:
    terms = {key: read_terms(key, value) for key, value in given.items()}
    request.calendar_name = calendar.name
    request.valid = valid_window(terms.get("valid", []), today, calendar)
    request.written = {
        key: as_written(terms[key], today)
        for key in ("date", "valid")
        if terms.get(key) and (calendar != GREGORIAN or needs_keeping(terms[key]))
    }
    if terms.get("date"):
        _move_times_out_of_dates(terms, request, today)
    plain_steps, periods = split_periods(terms.get("step", []))
    if "step" in terms:
        terms["step"] = plain_steps + [end for ends in periods.values() for end in ends]
    request.axes = {k: read_axis(k, terms[k], today, calendar) for k in TIME_AXES if k in terms}
    _divide_into_parts(request, plain_steps, periods)


def _move_times_out_of_dates(
    terms: dict[str, list[Term]], request: Request, today: date | None
) -> None:
    """A date with a time of day also gives `time`, and a range of such gives `valid`."""
    terms["date"], times, valid = read_date_times(terms["date"], today, request.calendar)
    if valid:
        window = window_of("date", valid, today, request.calendar)
        check_no_runs_are_meant(terms.get("step", []), request.valid)
        request.valid = window
        del terms["date"]
    if times and "time" in terms:
        raise BadRequest("date holds a time of day, and so does `time`: give it once")
    if times:
        terms["time"] = times


def jsonable(raw: Mapping[str, Any] | str) -> dict[str, Any]:
    """The same request as a mapping that JSON can carry. Values are not checked."""
    return plain_value(_read_keys(raw))


def _read_keys(raw: Mapping[str, Any] | str) -> dict[str, Any]:
    if not isinstance(raw, str | Mapping):
        raise BadRequest(f"a request is a mapping or text, not {type(raw).__name__}")
    pairs = read_text(raw) if isinstance(raw, str) else list(raw.items())
    check_limit(len(pairs), limits.MAX_KEYS, "keys")
    given = {}
    for name, value in pairs:
        key = canonical_key(str(name))
        if not key:
            raise bad_value("", value, "the key is empty")
        if key in given:
            raise BadRequest(f"the key {shorten(key)} is given twice")
        given[key] = plain_times(value) if key == "valid" or _spans_times(key, value) else value
    return given


def _spans_times(key: str, value: Any) -> bool:
    """Whether an end at midnight is a time, since the other is one, and not a whole day."""
    if key != "date" or not isinstance(value, slice):
        return False
    return any("T" in str(plain_value(end)) for end in (value.start, value.stop))


def _is_unset(key: str, value: Any) -> bool:
    """In MARS, `off` takes a key back, and `av` asks for values as they were archived."""
    word = value[0] if type(value) is list and len(value) == 1 else value
    if not isinstance(word, str) or len(word) > 20 or key in ("site", "source"):
        return False
    word = word.strip().lower()
    return word == "off" or (
        word in _AS_STORED and key in _REFUSED_KEYS + _INTERPOLATING_KEYS + _PACKING_KEYS
    )


def _take_names(given: dict[str, Any], key: str) -> list[str] | None:
    value = given.pop(key, None)
    names = [ALL] if value is None else list(dict.fromkeys(split_items(key, value)))
    return None if [name.lower() for name in names] == [ALL] else names


def _take_feature(given: dict[str, Any], by: str | None) -> Feature | None:
    raw, area = given.pop("feature", None), given.pop("area", None)
    if area is not None:
        if raw is not None:
            raise BadRequest("give `area` or `feature`, not both")
        raw = _bounding_box(split_items("area", area))
    if raw is None:
        return None
    if isinstance(raw, str):
        raw = read_structure("feature", raw)
    raw = as_mapping(raw)
    if not isinstance(raw, Mapping):
        raise bad_value("feature", raw, f"expected a mapping with a `type`, as in {A_POINT}")
    if by:  # Polytope's polygon may hold the GeoJSON.
        return read_regions(raw.get("shape") or raw.get("geojson") or raw, by)
    feature, implied = parse_feature(
        {name: own if name in _VERTICES else plain_value(own) for name, own in raw.items()}
    )
    for name, value in implied.items():
        key = canonical_key(name)
        if "only" in given and any(key in keys for keys in read_only(given["only"])):
            # An event's key lists all the levels of its step, and the feature chooses among them.
            if only := only_without(given.pop("only"), [key]):
                given["only"] = only
        elif key in given:
            raise BadRequest(f"{key} is given both in the request and in the feature: give it once")
        given[key] = value
    return feature


def _take_interpolation(given: dict[str, Any], request: Request, *, zonal: bool) -> None:
    """A grid or a zonal statistic without a feature takes the whole globe."""
    grid, method = given.pop("grid", None), given.pop("interpolation", None)
    if zonal or grid is not None:
        request.feature = request.feature or parse_feature(_bounding_box(["global"]))[0]
    if zonal and grid is not None and method is None:
        method = "conservative"
    if grid is None and method is None:
        return
    request.interpolation = Interpolation(
        read_method("linear" if method is None else " ".join(split_items("interpolation", method))),
        None if grid is None else read_grid(split_items("grid", grid)),
    )
    if grid is None and not (request.feature and is_points(request.feature)):
        raise BadRequest("`interpolation` needs points, or a `grid` such as 0.25/0.25")
    if isinstance(request.feature, Trajectory):
        raise BadRequest("a trajectory takes no `grid`")


def _bounding_box(edges: list[str]) -> dict[str, Any]:
    if named := _NAMED_AREAS.get("/".join(edges).lower()):
        edges = named.split("/")
    try:
        north, west, south, east = map(float, edges)
    except ValueError:
        raise bad_value("area", "/".join(edges), "write north/west/south/east") from None
    # An area runs eastwards from its west edge, across the date line if need be.
    if east < west:
        east = west + (east - west) % 360
    return {"type": "boundingbox", "points": [[south, west], [north, east]]}


def _divide_into_parts(request: Request, plain: list[Term], periods: dict[int, list[Term]]) -> None:
    timespans = request.keys.get("timespan")
    if timespans and timespans.spans:
        raise bad_value("timespan", "/".join(timespans.terms), "list the lengths one by one")
    if periods:
        if timespans:
            raise BadRequest("step holds a period, which sets `timespan`: give it once")
        parts = [StepPart(timespan_text(n), read_axis("step", ends)) for n, ends in periods.items()]
        if plain:
            parts.append(StepPart(None, read_axis("step", plain)))
        else:
            request.keys["timespan"] = KeyValues(tuple(map(timespan_text, periods)))
        request.parts = tuple(parts)
    elif timespans and timespans.listed:
        request.parts = tuple(StepPart(timespan) for timespan in timespans.listed)
    check_limit(len(request.parts), limits.MAX_PERIODS, "periods of different lengths")


def _check_size(request: Request) -> None:
    """A range without `by` counts once here; the judge knows its cadence, and checks again."""
    combinations = prod(len(values.terms) for values in request.keys.values())
    check_limit(combinations, limits.MAX_COMBINATIONS, _COMBINATIONS)
    counts = {k: axis.listed_count + len(axis.spans) or 1 for k, axis in request.axes.items()}
    filters = ("year", "month") if "date" in counts else ()
    moments = prod(count for name, count in counts.items() if name not in filters)
    check_limit(max([moments, *counts.values()]), limits.MAX_MOMENTS, "times for each variable")
    check_limit(combinations * moments, limits.MAX_FIELDS, "fields")
