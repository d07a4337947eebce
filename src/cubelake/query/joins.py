"""`join`: several values of a key, such as a historical run and its scenario, as one series.

Sites give their variables all the joined values as the key's value. So the judge, reductions and
every front end see one variable. Where two hold a time, the run that was listed first wins.
"""

from collections import defaultdict
from collections.abc import Mapping
from itertools import combinations, product
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.errors import BadRequest, Missing, Unavailable
from cubelake.model.arrays import Ints, distinct
from cubelake.model.calendars import CALENDAR_KEY, Calendar
from cubelake.model.dating import RUN_KEYS, dating_of
from cubelake.model.field import SOFT_KEYS, Variable, key_text
from cubelake.model.moments import TIME_AXES
from cubelake.protocol.answer import Omission, SeriesRows, SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.protocol.delivery import Delivery, deliveries
from cubelake.query.limits import check_limit
from cubelake.query.match.timelines import Timelines
from cubelake.query.parse.lists import read_values, split_items
from cubelake.query.parse.spelling import bad_value, canonical_key, fold, shorten
from cubelake.query.request import Request
from cubelake.query.schedules.declared import MEMBER_KEYS
from cubelake.query.selection import KeyValues
from cubelake.query.window import time_text

# Keys that change with another, and so are joined with it.
FOLLOWERS = {"experiment": ("activity",)}
_NEVER_JOINED = ("param", "levelist", "levtype", CALENDAR_KEY, *TIME_AXES, *SOFT_KEYS, *RUN_KEYS)
_MOST_RUNS = 100


class Joined(NamedTuple):
    variable: Variable
    precedence: int = 0
    own_keys: dict[str, str] | None = None  # that were replaced


def read_join(join: Any, request: Request) -> None:
    """From the names of keys, or from a list of runs that gives those keys' values for each."""
    if isinstance(join, list) and join and all(isinstance(run, Mapping) for run in join):
        check_limit(len(join), _MOST_RUNS, "runs to join")
        runs = [{canonical_key(str(name)): own for name, own in run.items()} for run in join]
        request.runs = tuple({k: read_values(k, own) for k, own in run.items()} for run in runs)
        if not runs[0] or any(run.keys() != runs[0].keys() for run in runs):
            raise BadRequest("the runs under `join` must all give the same keys")
        join = list(runs[0])
    keys = list(dict.fromkeys(map(canonical_key, split_items("join", join))))
    if fixed := [key for key in keys if key in _NEVER_JOINED]:
        raise bad_value("join", fixed[0], "only runs can be joined, as by experiment or expver")
    asked = request.keys.get(keys[0])
    if not asked or asked.spans or not asked.listed:
        why = f"list the values of {shorten(keys[0])} that are to be joined, the preferred first"
        raise bad_value("join", keys[0], why)
    request.join = (*dict.fromkeys([*keys, *FOLLOWERS.get(keys[0], ())]),)


def is_named(request: Request, key: Mapping[str, str]) -> bool:
    """A request asks for every combination of its values, which may be more than its runs."""
    return not request.runs or _place_of_run(request, key) is not None


def _place_of_run(request: Request, key: Mapping[str, str]) -> int | None:
    return next((at for at, run in enumerate(request.runs) if _is_run(run, key)), None)


def _is_run(run: Mapping[str, KeyValues], key: Mapping[str, str]) -> bool:
    return all(name in key and own.terms_met(fold(name, key[name])) for name, own in run.items())


def ranked(request: Request, results: list[SiteResult]) -> list[SiteResult]:
    """With each series' precedence by all joined keys. Sites give it by the first alone."""
    if len(request.join) < 2 and not request.runs:
        return results
    ranks = [[_rank(request, result.site, own) for own in result.series] for result in results]
    places = {rank: at for at, rank in enumerate(sorted({rank for own in ranks for rank in own}))}
    found = []
    for result, own in zip(results, ranks, strict=True):
        pairs = zip(result.series, own, strict=True)
        found.append(replace(result, series=[replace(s, precedence=places[r]) for s, r in pairs]))
    _refuse_ties(found)
    return found


def _rank(request: Request, site: str, series: SeriesRows) -> tuple[int, ...]:
    key, rank = series.own_keys or {}, []
    if request.runs:
        if (place := _place_of_run(request, key)) is None:
            raise Unavailable(f"{site} must be upgraded to join these runs and no others")
        rank.append(place)
    for name in request.join:
        asked = request.keys.get(name)
        met = asked.terms_met(fold(name, key[name])) if asked and name in key else ()
        rank.append(asked.terms.index(met[0]) if asked and met else 0)
    return tuple(rank)


def _refuse_ties(results: list[SiteResult]) -> None:
    """Of two runs that the request does not put in order, neither may be taken for a time."""
    tied: dict[object, dict[str, list[bytes]]] = {}
    for result in results:
        for own in result.series:
            runs = tied.setdefault(
                (_hard_keys(own.variable), own.variable.axes, own.precedence), {}
            )
            runs.setdefault(key_text(own.own_keys or {}), []).append(result.timelines[own.timeline])
    timelines = Timelines()
    for runs in tied.values():
        for (one, first), (other, second) in combinations(runs.items(), 2):
            held = (timelines.union(tuple(own)).pack() for own in (first, second))
            if timelines.overlaps(tuple(held)):
                raise BadRequest(
                    f"`join` cannot choose between {one} and {other}, which hold the same times:"
                    " list the values of the key that tells them apart, the preferred first"
                )


def refuse_two_calendars(
    request: Request, results: list[SiteResult], silent: Mapping[str, list[LastKnownVariable]]
) -> None:
    """One series has one calendar."""
    if not request.join:
        return
    held = [(own.variable, own.own_keys) for result in results for own in result.series]
    seen = (one.variable for own in silent.values() for one in own)
    held += [joined(request, one)[::2] for one in seen if is_named(request, one.key)]
    firsts: dict[object, tuple[Calendar, dict[str, str] | None]] = {}
    for variable, run in held:
        series = frozenset(pair for pair in _hard_keys(variable) if pair[0] != CALENDAR_KEY)
        calendar, other = firsts.setdefault(series, (variable.calendar, run))
        if calendar != variable.calendar and run and other:
            raise BadRequest(
                f"`join` cannot make one series of two calendars: {key_text(other)} is in"
                f" {calendar}, and {key_text(run)} in {variable.calendar}. Without `join`, each"
                " is a series of its own"
            )


def refuse_shared_times(
    request: Request, results: list[SiteResult], omitted: list[Omission]
) -> None:
    """Runs that count their steps from different starts may both deliver one valid time.

    A statistic over time has its own check. Forecasts that overlap within a run are no single
    series in any case, so they may overlap between runs too.
    """
    if not request.join or (request.reduce and request.reduce.first_period):
        return
    series: dict[object, dict[int, list[Delivery]]] = {}
    for part in deliveries(results, omitted):
        if "step" in part.series.variable.axes:
            runs = series.setdefault(_hard_keys(part.series.variable), {})
            runs.setdefault(part.series.precedence, []).append(part)
    for runs in (runs for runs in series.values() if len(runs) > 1):
        held = [(parts[0].series.own_keys or {}, _valid_times(parts)) for parts in runs.values()]
        if any(len(distinct(times)) < len(times) for _, times in held):
            continue
        for (one, first), (other, second) in combinations(held, 2):
            if len(shared := np.intersect1d(first, second, assume_unique=True)):
                raise BadRequest(
                    f"`join` would give {time_text(int(shared[0]))} twice, since {key_text(one)}"
                    f" and {key_text(other)} count their steps from different starts:"
                    " choose steps that do not overlap, or ask each run for its own times"
                )


def _valid_times(parts: list[Delivery]) -> Ints:
    """One for each start and valid time, whatever grids and timespans those come in."""
    pairs = [
        dating_of(part.series.variable).valid_times(part.moments) + 1j * part.moments.base
        for part in parts
    ]
    return np.unique(np.concatenate(pairs)).real.astype(np.int64)


def _hard_keys(variable: Variable) -> frozenset[tuple[str, str]]:
    return frozenset(pair for pair in variable.key.items() if pair[0] not in SOFT_KEYS)


def joined(request: Request, variable: Variable) -> Joined:
    if not request.join or request.join[0] not in variable.key:
        return Joined(variable)
    name, asked = request.join[0], request.keys[request.join[0]]
    key = {k: v for k, v in variable.key.items() if k not in request.join[1:]}
    precedence = asked.listed.index(asked.terms_met(fold(name, key[name]))[0])
    own = {k: variable.key[k] for k in request.join if k in variable.key}
    return Joined(replace(variable, key=key | {name: "/".join(asked.listed)}), precedence, own)


def as_joined(
    request: Request, silent: Mapping[str, list[LastKnownVariable]]
) -> tuple[Request, Mapping[str, list[LastKnownVariable]]]:
    """For judging: the joined keys have one value, which every variable has."""
    if not request.join:
        return request, silent
    keys = {name: values for name, values in request.keys.items() if name not in request.join}
    return replace(request, keys=keys), {
        site: [
            LastKnownVariable(joined(request, seen.variable).variable, seen.cadence)
            for seen in own
            if is_named(request, seen.variable.key)
        ]
        for site, own in silent.items()
    }


def unjoined(request: Request, results: list[SiteResult], silent: list[str]) -> list[Missing]:
    """Named runs that nothing has. If the request gives dates, what those lack says it all."""
    if not request.join or request.gives_dates:
        return []
    # Parameters, levels and members share their run's span, which shows what each of them lacks.
    shared = {*request.join, *_NEVER_JOINED, *MEMBER_KEYS} - set(RUN_KEYS)
    apart = [name for name in request.keys if name not in shared]
    stored: defaultdict[tuple[str | None, ...], list[dict[str, str]]] = defaultdict(list)
    for series in (series for result in results for series in result.series):
        runs = stored[tuple(map(series.variable.key.get, apart))]
        if (own := series.own_keys or {}) not in runs:
            runs.append(own)
    named = request.runs or [
        {name: read_values(name, value)}
        for name in request.join
        for value in request.keys.get(name, KeyValues()).listed
    ]
    selector = request.selector(request.parts[0])
    reason, sites = "unreachable" if silent else "absent", "/".join(silent) or None
    missing = []
    for (values, runs), run in product(stored.items(), named):
        if not any(_is_run(run, key) for key in runs):
            key = {name: value for name, value in zip(apart, values, strict=True) if value}
            key |= {name: "/".join(own.terms) for name, own in run.items()}
            missing.append(Missing(selector | key, reason, None, sites))
    return missing
