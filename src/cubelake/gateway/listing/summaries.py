"""A simulation's parts, put together as the listing shows it. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from operator import attrgetter
from typing import Any, TypeVar

import numpy as np
import xxhash
from numpy.lib.stride_tricks import sliding_window_view

from cubelake.errors import CubelakeError
from cubelake.gateway.listing.parts import GroupSteps, RunFacts, VariableGroup
from cubelake.gateway.listing.rhythm import describe_rhythm, frequency_of, time_keys, timetable_of
from cubelake.gateway.listing.search import variables_found
from cubelake.model.arrays import Flags, Ints, distinct
from cubelake.model.calendars import CALENDAR_KEY, calendar_at
from cubelake.model.dating import RUN_KEYS
from cubelake.model.field import Variable, key_for
from cubelake.model.measures import offered_statistics, shared_units
from cubelake.model.moments import DAY, iso_time
from cubelake.protocol.api import Access
from cubelake.protocol.simulations import Holding, Parameter, Simulation, SiteState
from cubelake.query.completeness.timetable import ANY, days_between
from cubelake.query.parse.spelling import parse_number
from cubelake.query.schedules.wording import describe

K = TypeVar("K", bound=Hashable)
T = TypeVar("T")
AccessBySite = dict[str, dict[str, Access]]  # and then by stream, for those that have a project
UNNAMED = ("", "unknown", "~")
_TOTALS: dict[str, Any] = {"first": min, "last": max, "fields": sum, "bytes": sum}
_TOTALS |= {"first_expiry": min, "last_expiry": max}
NEIGHBOURS = 3  # spacings on each side that show what is usual there


def grouped(items: Iterable[T], key: Callable[[T], K]) -> dict[K, list[T]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return dict(groups)


def natural(value: str) -> tuple[float, str]:
    return float(parse_number(value) or 0), value


def names_of(params: dict[str, Variable]) -> dict[str, str]:
    """For each param's id, a name by which a request gets that parameter alone."""
    names = {id: own.short_name for id, own in params.items()}
    unfit = set(UNNAMED)
    if len(set(names.values())) < len(names):
        unfit.update(name for name, uses in Counter(names.values()).items() if uses > 1)
    return {id: id if name in unfit else name for id, name in names.items()}


def _shared_keys(keys: list[dict[str, str]]) -> dict[str, str]:
    """Returns the values of each name that all of the keys have, joined by slashes."""
    if len(keys) == 1:
        return keys[0]
    shared = [name for name in keys[0] if all(name in key for key in keys)]
    return {name: "/".join(sorted({key[name] for key in keys})) for name in shared}


def _totals(parts: list[GroupSteps]) -> dict[str, Any]:
    """The members that a Simulation and a Holding have in common."""
    columns = zip(*map(attrgetter(*_TOTALS), parts), strict=True)
    return {name: join(own) for (name, join), own in zip(_TOTALS.items(), columns, strict=True)}


def summarize(
    parts: list[GroupSteps],
    sites: list[SiteState],
    access: AccessBySite,
    facts: RunFacts,
    search: str = "",
    *,
    in_detail: bool = False,
) -> Simulation:
    groups = list(dict.fromkeys(part.group for part in parts))
    keys = [key for group in groups for key in group.keys]
    names = names_of({id: own for group in groups for id, own in group.params.items()})
    holdings = [_holding(own, sites) for own in grouped(parts, lambda part: part.site).values()]
    first, last = (totals := _totals(parts))["first"], totals["last"]
    calendar = key_for(calendar_at(last)).get(CALENDAR_KEY, "")
    saved = [own.last_saved for own in groups if not (own.by_run or own.schedule.empty)]
    saved += [time for part in parts for time in part.furthest]
    return Simulation(
        name=parts[0].simulation,
        keys=_shared_keys(keys) | parts[0].run,
        dated=any({"date", "year"} & set(group.variables[0].axes) for group in groups),
        sites=sorted(holdings, key=attrgetter("first")),
        params=sorted(names.values()),
        parameters=_parameters(parts, names, keys, sites) if in_detail else [],
        found=variables_found(parts, facts, search),
        access=list(dict.fromkeys(access[one.site].get(one.stream, Access()) for one in parts)),
        schedules=describe(parts[0].simulation, (own for one in groups for own in one.records)),
        version=_version(parts) if in_detail else "",
        calendar=calendar,
        dates=(iso_time(first), iso_time(last)) if calendar else None,
        by_month=all(group.dating.calendar_month for group in groups),
        last_saved=max((time for time in saved if time > last), default=None),
        credits=facts.credits,
        frequencies=sorted(set(map(frequency_of, groups)) - {""}),
        extents=facts.extents,
        **totals,
    )


def _version(parts: list[GroupSteps]) -> str:
    changes = sorted({(part.site, part.stream, part.sequence) for part in parts})
    return xxhash.xxh3_64_hexdigest(repr(changes).encode())


def _holding(parts: list[GroupSteps], sites: list[SiteState]) -> Holding:
    state = next(one for one in sites if one.site == parts[0].site)
    return Holding(
        site=parts[0].site,
        reachable=state.reachable,
        in_maintenance=state.in_maintenance,
        streams=sorted({part.stream for part in parts}),
        steps=count_steps(parts),
        gaps=find_gaps(parts),
        **_totals(parts),
    )


def _parameters(
    parts: list[GroupSteps],
    names: dict[str, str],
    of_run: list[dict[str, str]],
    sites: list[SiteState],
) -> list[Parameter]:
    fixed = [name for name, own in of_run[0].items() if all(k.get(name) == own for k in of_run)]
    spell = not all(one.reachable for one in sites)
    by_group = grouped(parts, lambda part: part.group)
    held = defaultdict(list)
    for group in by_group:
        for variable in group.variables:
            held[variable.key["param"], variable.axes].append((variable, group))
    parameters = []
    for (param, axes), own in held.items():
        variables, groups = zip(*own, strict=True)
        within = [part for group in dict.fromkeys(groups) for part in by_group[group]]
        keys = [{k: v for k, v in x.key.items() if k not in ("param", *fixed)} for x in variables]
        about = names[param], variables[0].long_name, shared_units(variables)
        ends = min(part.first for part in within), max(part.last for part in within)
        parameter = Parameter(param, *about, axes, *ends, cross_products(keys))
        if spell or not variables[0].key.keys().isdisjoint(RUN_KEYS):
            # A copy at another site has the same steps, which count once.
            stretches = {(v.identity, p.corners, p.steps) for v, g in own for p in by_group[g]}
            steps = sum(count for *_, count in stretches) / len({v.identity for v in variables})
            parameter.times = time_keys(within, axes, steps)
        describe_rhythm(parameter, set(groups))
        parameter.statistics = offered_statistics(variables)
        parameters.append(parameter)
    return sorted(parameters, key=lambda each: (each.long_name.lower(), each.name))


def cross_products(keys: list[dict[str, str]]) -> list[dict[str, list[str]]]:
    """A few cross products of values that together hold exactly these keys."""
    products = []
    for names, alike in grouped(keys, lambda key: tuple(sorted(key))).items():
        rows = list(dict.fromkeys(tuple((key[name],) for name in names) for key in alike))
        for at in range(len(names)):
            rows = _joined_along(rows, at)
        products += [dict(zip(names, map(list, row), strict=True)) for row in rows]
    return products


def _joined_along(rows: list[tuple], at: int) -> list[tuple]:
    """Rows that differ only in one column become one."""
    return [
        (*rest[:at], tuple(sorted((v for row in own for v in row[at]), key=natural)), *rest[at:])
        for rest, own in grouped(rows, lambda row: row[:at] + row[at + 1 :]).items()
    ]


def count_steps(parts: list[GroupSteps]) -> int:
    """Counts the times at which any variable has a field. Each counts once in each forecast."""
    if len({part.group for part in parts}) == 1:
        return sum(part.steps for part in parts)
    own = [(part.group.dating, part.moments()) for part in _unlike(parts)]
    times = [moments.base + 1j * dating.valid_times(moments) for dating, moments in own]
    return len(distinct(np.concatenate(times)))


def find_gaps(parts: list[GroupSteps]) -> list[tuple[int, int]]:
    """Returns the valid times around each stretch in which no variable has a step.

    A stretch counts if its steps were hidden or declared. So does one that is much longer than
    the spacing on both sides, if it is over a day or a step is due in it.
    """
    first, *others = unlike = _unlike(parts)
    if not (others or first.packed) and first.group.dating.is_plain and _are_untold(parts):
        return []  # They are evenly spaced.
    own = [part.group.dating.valid_times(part.moments()) for part in unlike]
    if len(times := distinct(np.concatenate(own))) < 2:
        return []
    leaps = np.diff(times).astype(float)
    padded = np.pad(leaps, NEIGHBOURS, constant_values=np.inf)
    least = np.nan_to_num(sliding_window_view(padded, NEIGHBOURS).min(axis=1), posinf=0)
    usual = np.maximum(least[: len(leaps)], least[NEIGHBOURS + 1 :])
    is_unusual = (usual > 0) & (leaps > 1.5 * usual)
    is_gap = is_unusual & (leaps > DAY)
    # However often a leap repeats, it is unusual if the run has shorter ones before and after.
    earlier, later = np.minimum.accumulate(leaps), np.minimum.accumulate(leaps[::-1])[::-1]
    is_unusual |= leaps > 1.5 * np.maximum(earlier, later)
    for group in {part.group for part in parts}:
        if group.schedule.declared:
            is_gap |= _skip_due_steps(times, group, parts, declared=True)
        if (is_unusual & ~is_gap).any():
            is_gap |= is_unusual & _skip_due_steps(times, group, parts, declared=False)
    at = np.flatnonzero(is_gap)
    gaps = set(zip(times[at].tolist(), times[at + 1].tolist(), strict=True))
    hidden = {pair for part in parts for pair in part.breaks}
    return sorted(gaps.union(pair for pair in hidden if np.diff(times.searchsorted(pair)) == 1))


def _are_untold(parts: list[GroupSteps]) -> bool:
    """Whether no step was hidden, and none is declared."""
    return not any(part.breaks or part.group.schedule.declared for part in parts)


def _unlike(parts: list[GroupSteps]) -> list[GroupSteps]:
    """One of all that have the same times."""
    kinds = {(one.group.dating, one.corners, one.steps, one.packed): one for one in parts}
    return list(kinds.values())


def _skip_due_steps(
    times: Ints, group: VariableGroup, parts: list[GroupSteps], *, declared: bool
) -> Flags:
    """Whether each leap between the times passes a step of the group's schedule."""
    own = [part for part in parts if part.group is group]
    bases = [base for part in own for base, _ in part.corners]
    first, last = min(bases), max(bases)
    timetable = timetable_of(own, group.variables[0].axes)
    try:
        due = timetable.scheduled(days_between(first, last), ANY, ANY, declared=declared)
    except CubelakeError:  # A schedule with more steps than can be counted must not stop a listing.
        return np.zeros(len(times) - 1, bool)
    valid = distinct(group.dating.valid_times(due[(first <= due.base) & (due.base <= last)]))
    skips: Flags = valid.searchsorted(times[1:]) > valid.searchsorted(times[:-1], "right")
    return skips
