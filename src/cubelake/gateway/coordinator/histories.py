"""The sites' histories side by side: whether they agree, and what they add to a ruling."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.errors import Conflict, Missing
from cubelake.gateway.reading.calls import Opened, ResultHistory, RunHistory
from cubelake.gateway.reading.packing import unpack
from cubelake.model.field import Identity, Variable
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.model.run_names import is_operational_forecast, simulation_keys, simulation_name
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.snapshot import silent_since
from cubelake.query import Request
from cubelake.runs import attempts, doubt
from cubelake.runs.record import RunName
from cubelake.runs.scopes import RestartRange, Scope

_MAY_BE_MIXED = "it may have restarted this run. To go on without it, list the others in `site`"
_MAY_BE_HIGHER = "it may hold other versions of these steps, and they cannot be compared yet"


class Lag(NamedTuple):
    """A site's result lacks news of a simulation that another site's has."""

    run: RunName
    ahead: str  # that other site


def lagging(opened: Mapping[str, Opened]) -> dict[str, list[Lag]]:
    """Returns the sites whose results may hold a replaced attempt, or lack the one after it."""
    runs = {site: {one.run: one for one in own.history.runs} for site, own in opened.items()}
    lags = defaultdict(list)
    for (site, own), (ahead, theirs) in itertools.permutations(runs.items(), 2):
        for news in *theirs.values(), *opened[ahead].history.restarted:
            if _lacks(own, news, site, opened[site]):
                lags[site].append(Lag(news.run, ahead))
    return dict(lags)


def _lacks(own: dict[RunName, RunHistory], news: RunHistory, site: str, opened: Opened) -> bool:
    """A project's simulation is always among a result's runs, and no part of any other's."""
    run = news.run
    if run not in own and (run.project or any(other.name == run.name for other in own)):
        return False
    facts_applied = own[run].facts_applied if run in own else {}
    unapplied = [
        author
        for author, stamp in news.facts_applied.items()
        if facts_applied.get(author, 0.0) < stamp
    ]
    if site in unapplied and (run in own or opened.history.stamp < news.facts_applied[site]):
        return True  # It was read just before it saved what has hidden the other's steps.
    return bool(unapplied) and _delivers(opened, run.name)


def uncompared(site: str, opened: Opened) -> list[Missing]:
    """Returns what keeps an answer from being whole once that site's result is left out."""
    names = [one.run.name for one in opened.history.runs if one.facts_applied]
    return [
        Missing({"source": name}, "unreachable", None, site, _MAY_BE_HIGHER)
        for name in names
        if _delivers(opened, name)
    ]


def refuse_two_owners(opened: Mapping[str, Opened], request: Request) -> None:
    """Runs that began behind a cut may have the same keys, and one is then no part of the other."""
    for site, own in opened.items():
        for run in (one.run for one in own.history.runs if one.run.project):
            for other, theirs in opened.items():
                told = [one.run.project for one in theirs.history.runs if one.run.name == run.name]
                if (owner := next(iter(told), "")) == run.project:
                    continue
                if told or _delivers(theirs, run.name):
                    doubt.require_apart(owner, run.project)
                is_meant = request.streams is None or _delivers(own, run.name)
                if is_meant and _delivers(theirs, run.name):
                    raise Conflict(
                        f"{site} has these keys for {run.project}, and {other} for another run:"
                        " add `site` or `source` to the request"
                    )


def _delivers(opened: Opened, name: str) -> bool:
    delivered = (series for series in unpack(opened.site_result).series if series.timeline)
    return any(_name_of(series) == name for series in delivered)


def _name_of(series: SeriesRows) -> str:
    return simulation_name(_variable_of(series))


def _variable_of(series: SeriesRows) -> Variable:
    """A joined series has its own run's keys apart."""
    return replace(series.variable, key=series.variable.key | (series.own_keys or {}))


def without_lapsed_copies(
    results: Sequence[SiteResult], histories: Mapping[str, ResultHistory]
) -> list[ResultHistory]:
    """A snapshot has lost nothing at a site if its other copies of those fields can be read."""
    delivered, whole = defaultdict[Identity, list[bytes]](list), dict(histories)
    for result in results if any(one.lapsed_at for one in histories.values()) else ():
        for series in result.series:
            delivered[_variable_of(series).identity].append(result.timelines[series.timeline])

    @functools.cache
    def are_among(lapsed: bytes, timelines: bytes) -> bool:
        return bool(
            np.isin(Moments.unpack(lapsed).sortable(), Moments.unpack(timelines).sortable()).all()
        )

    for result in results if delivered else ():
        history = histories.get(result.site, ResultHistory())
        lapsed = ((result.series[place], packed) for place, packed in history.lapsed_at.items())
        if history.lapsed_at and all(
            are_among(packed, b"".join(delivered[_variable_of(series).identity]))
            for series, packed in lapsed
        ):
            whole[result.site] = replace(history, lapsed=[])
    return list(whole.values())


def doubts(histories: Sequence[ResultHistory], silent: Sequence[str]) -> list[Missing]:
    """What else keeps the answer from being whole: a rival that cannot be asked, and expiry."""
    rivals = [entry for one in histories for entry in one.rivals if entry.site in silent]
    return rivals + [entry for one in histories for entry in one.lapsed]


def seams(
    results: Sequence[SiteResult], histories: Sequence[ResultHistory], site: str, last_heard: float
) -> list[Missing]:
    """Returns where an answer spans a restart that was made since a site fell silent.

    The job may have come back from a restart there, and the steps before would be the old run's.
    """
    found, scopes = {}, {code: one for own in histories for code, one in own.scopes.items()}
    for run, _, packed in (one for history in histories for one in history.runs):
        claims = attempts.claims_in(packed)
        unchecked = (claims["born"] > last_heard) & (claims["site"] != attempts.code_of(site))
        for claim in attempts.chosen(claims, unchecked):
            restart = scopes.get(int(claim["scope"]), Scope()).restart
            if run not in found and (key := _first_outside(results, run.name, claim, restart)):
                found[run] = Missing(key, "unreachable", None, site, _MAY_BE_MIXED)
    return list(found.values())


def _first_outside(
    results: Sequence[SiteResult], name: str, claim: np.void, restart: RestartRange | None
) -> dict[str, str]:
    """Returns the key of the answer's first step outside the restart, if it also has any inside.

    Before format 5, a restart had no range, and took all steps from its first one on.
    """
    timelines = {
        result.timelines[series.timeline]: _variable_of(series)
        for result in results
        for series in result.series
        if _name_of(series) == name
        and claim["member"] in (attempts.EVERY_MEMBER, attempts.member_of(series.variable))
    }
    has_inside, outside = False, list[tuple[Moment, Variable]]()
    for packed, variable in timelines.items():
        moments = Moments.unpack(packed)
        inside = (
            restart.covers(variable, moments)
            if restart
            else attempts.covers(claim, moments.sortable())
        )
        has_inside |= bool(inside.any())
        is_same_run = not is_operational_forecast(variable) or np.isin(
            moments.base, moments.base[inside]
        )
        outside += [(at, variable) for at in moments[~inside & is_same_run][:1].pairs()]
    if not (has_inside and outside):
        return {}
    first, variable = min(outside, key=lambda pair: pair[0])
    return simulation_keys(variable) | time_key(variable.axes, *first)


def marks_of(
    sites: Sequence[str], histories: Mapping[str, ResultHistory], heard: Mapping[str, float]
) -> dict[str, str]:
    """`heard` is by silent site. A snapshot keeps it wherever `seams` would ask for it."""
    has_restarts = any(run.restarts for own in histories.values() for run in own.runs)
    rivals = {entry.site for own in histories.values() for entry in own.rivals}
    unheard = {
        name: silent_since(heard.get(name, 0.0) * has_restarts, has_rival=name in rivals)
        for name in sites
    }
    return unheard | {name: own.mark for name, own in histories.items()}
