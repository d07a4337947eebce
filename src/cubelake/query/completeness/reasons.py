"""Tells withdrawn and superseded fields from expired ones, which the judge takes them all for."""

from collections.abc import Callable, Mapping

import msgspec
from msgspec.structs import replace

from cubelake.errors import Missing
from cubelake.model.moments import Moments
from cubelake.protocol.answer import SiteResult

MOST_NOTES = 8  # beyond which fields are grouped by their reason alone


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
    expired = [entry for entry in missing if entry.reason == "expired"]
    kinds = sorted({(one.reason, one.note) for own in gone.values() for one in own})
    if not (expired and kinds):
        return missing
    if len(kinds) > MOST_NOTES:
        kinds = sorted({(reason, "") for reason, _ in kinds})
    named = []
    for reason, note in dict.fromkeys([*kinds, ("expired", "")]):
        own = [_only(result, gone.get(result.site, []), reason, note) for result in results]
        found = (entry for entry in judge(own) if entry.reason == "expired")
        named += [replace(entry, reason=reason, note=note or None) for entry in found]
    return [*(named or expired), *(entry for entry in missing if entry.reason != "expired")]


def _only(result: SiteResult, gone: list[Gone], reason: str, note: str) -> SiteResult:
    if not gone and reason == "expired":
        return result
    kept = [one for one in gone if one.reason == reason and note in ("", one.note)]
    places = {packed: place for place, packed in enumerate(result.timelines)}
    timelines, series = list(result.timelines), []
    for place, each in enumerate(result.series):
        parts = [one.series[place] for one in kept if place in one.series]
        packed = b"".join(parts)
        if len(parts) > 1:
            packed = Moments.of(sorted(Moments.unpack(packed).pairs())).pack()
        if places.setdefault(packed, len(timelines)) == len(timelines):
            timelines.append(packed)
        series.append(replace(each, expired=places[packed]))
    return replace(result, series=series, timelines=timelines)
