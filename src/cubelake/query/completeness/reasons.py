"""Tells withdrawn and superseded fields from expired ones, which the judge takes them all for."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping
from functools import cache
from typing import Any

import msgspec
from msgspec.structs import replace

from cubelake.errors import Missing
from cubelake.model.field import SOFT_KEYS, Identity
from cubelake.model.moments import Moments
from cubelake.protocol.answer import SiteResult
from cubelake.query.match.explain import GONE
from cubelake.query.match.timelines import Timelines, among, united

MOST_NOTES = 8  # beyond which fields are grouped by their reason alone
Cause = tuple[str, str]  # a reason and its note
Place = tuple[str, int]  # a site, and a series of its result


class Gone(msgspec.Struct, array_like=True):
    """The part of a result's `expired` timelines that has one reason."""

    reason: str
    note: str
    series: dict[int, bytes]  # packed moments, by place in the result


def with_reasons(
    missing: list[Missing],
    results: list[SiteResult],
    gone: Mapping[str, list[Gone]],
    judge: Callable[[list[SiteResult]], list[Missing]],
) -> list[Missing]:
    """`gone` is by site, and empty for one at which all have expired.

    The results are judged again for each reason, as if nothing else had gone.
    """
    own = [one for site in gone.values() for one in site]
    if not (own and any(entry.reason == "expired" for entry in missing)):
        return missing
    has_notes = len({(one.reason, one.note) for one in own}) <= MOST_NOTES
    named = [
        replace(entry, reason=reason, note=note or None)
        for (reason, note), moments in _by_cause(results, gone, has_notes).items()
        for entry in judge([_with_expired(result, moments) for result in results])
        if entry.reason == "expired"
    ]
    rest = [entry for entry in missing if entry.reason != "expired"]
    return named + rest if named else missing


def only_expired(
    results: list[SiteResult], gone: Mapping[str, list[Gone]]
) -> dict[Place, bytes] | None:
    """What has gone from each series though no writer hid it. None if none hid anything."""
    if not any(gone.values()):
        return None
    parts = [(own, one) for own in results for one in gone.get(own.site) or _all_expired(own)]
    withdrawn: defaultdict[Identity, list[bytes]] = defaultdict(list)  # at any site
    for own, one in parts:
        for number, packed in one.series.items() if one.reason == "withdrawn" else ():
            withdrawn[own.series[number].variable.identity].append(packed)

    timelines = Timelines()

    @cache
    def joined(packed: bytes, earlier: bytes, *left_out: bytes) -> bytes:
        moments = timelines.union((packed, earlier))
        return moments[~among(moments, timelines.union(left_out))].pack()

    found: dict[Place, bytes] = {}
    for own, one in parts:
        for number, packed in one.series.items() if one.reason == "expired" else ():
            place, identity = (own.site, number), own.series[number].variable.identity
            found[place] = joined(packed, found.get(place, b""), *withdrawn[identity])
    return found


def _by_cause(
    results: list[SiteResult], gone: Mapping[str, list[Gone]], has_notes: bool
) -> dict[Cause, dict[Place, Moments]]:
    """A key whose versions went for different reasons gets only that of the latest version.

    It gets it in every series from which it has gone, since what is due may rest on any of them.
    """
    causes = defaultdict[Hashable, dict[Cause, Moments]](dict)  # by variable
    parts = [(one, own) for own in results for one in gone.get(own.site) or _all_expired(own)]
    found: defaultdict[Cause, dict[Place, Moments]] = defaultdict(dict)
    for one, result in sorted(parts, key=lambda part: _precedence(part[0])):
        own = one.reason, one.note if has_notes else ""
        for number, packed in one.series.items():
            key, place = result.series[number].variable.key, (result.site, number)
            known = causes[frozenset(pair for pair in key.items() if pair[0] not in SOFT_KEYS)]
            moments = Moments.unpack(packed)
            for cause, earlier in known.items():
                if (is_known := among(moments, earlier)).any():
                    _add(found[cause], place, moments[is_known])
                    moments = moments[~is_known]
            if len(moments):
                _add(known, own, moments)
                _add(found[own], place, moments)
    return found


def _add(found: dict[Any, Moments], name: Hashable, moments: Moments) -> None:
    found[name] = united([found[name], moments]) if name in found else moments


def _precedence(gone: Gone) -> tuple[bool, int, str]:
    """A release is an expiry with a note. It says the least, since another site kept the field."""
    return gone.reason == "expired" and bool(gone.note), GONE.index(gone.reason), gone.note


def _all_expired(result: SiteResult) -> list[Gone]:
    packed = (result.timelines[series.expired] for series in result.series)
    return [Gone("expired", "", {number: own for number, own in enumerate(packed) if own})]


def _with_expired(result: SiteResult, expired: dict[Place, Moments]) -> SiteResult:
    """The result in which only these moments have gone."""
    places = {packed: place for place, packed in enumerate(result.timelines)}
    timelines, series = list(result.timelines), []
    for number, each in enumerate(result.series):
        moments = expired.get((result.site, number))
        packed = moments.pack() if moments else b""
        if places.setdefault(packed, len(timelines)) == len(timelines):
            timelines.append(packed)
        series.append(replace(each, expired=places[packed]))
    return replace(result, series=series, timelines=timelines)
