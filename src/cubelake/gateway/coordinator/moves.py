"""Finds results that were read before a step came to their site, though it has left another since.

A move is a copy, and then a release or an expiry at the source. If the target is read before
both and the source after both, neither delivers the step. So a result is in question unless it was
asked for after this gateway knew of every entry that took fields from the other results.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from cubelake.catalog.eras import Mark
from cubelake.gateway.reading.calls import ResultHistory
from cubelake.model.moments import Moments
from cubelake.protocol.answer import SiteResult
from cubelake.query.match.timelines import Timelines, among, united

Known = dict[str, Mark]  # for each site, how far its log is known to have come
Held = tuple[tuple[bytes, ...], tuple[bytes, ...]]  # a variable's timelines: delivered, and gone


def learn(known: Known, site: str, history: ResultHistory) -> None:
    if history.mark and not _has_passed(known, site, mark := Mark.parse(history.mark)):
        known[site] = mark


def in_question(
    histories: Mapping[str, ResultHistory], known_then: Mapping[str, Known]
) -> list[str]:
    """`known_then` is what this gateway knew as it last asked each site."""
    losses = {
        site: Mark(own.last_gone, Mark.parse(own.mark).era)
        for site, own in histories.items()
        if own.last_gone
    }
    return [
        site
        for site in histories
        if any(
            source != site and not _has_passed(known_then[site], source, loss)
            for source, loss in losses.items()
        )
    ]


def _has_passed(known: Known, site: str, mark: Mark) -> bool:
    """A log that was restored uses its numbers again, but in another era."""
    return site in known and known[site].era == mark.era and known[site].entry >= mark.entry


def has_gained(later: SiteResult, results: list[SiteResult]) -> bool:
    """Whether a site has got fields since its result, at times that the results list as gone.

    Such a field may have moved on again by now.
    """
    timelines = Timelines()

    def without(some: tuple[bytes, ...], others: tuple[bytes, ...]) -> Moments:
        moments = timelines.union(some)
        return moments[~among(moments, timelines.union(others))]

    first = _by_variable(own for own in results if own.site == later.site)
    changes = {(first.get(name, ((), ())), now) for name, now in _by_variable([later]).items()}
    gains = []
    for (was_live, was_gone), (live, gone) in changes:
        gains += [without(live, was_live), without(gone, was_live + was_gone)]
    if not any(map(len, gains)):
        return False
    lacking = [without(gone, live) for live, gone in set(_by_variable(results).values())]
    return bool(among(united(gains), united(lacking)).any())


def _by_variable(results: Iterable[SiteResult]) -> dict[object, Held]:
    found: defaultdict[object, tuple[list[bytes], list[bytes]]] = defaultdict(lambda: ([], []))
    for result in results:
        for series in result.series:
            live, gone = found[series.variable.identity, *sorted((series.own_keys or {}).items())]
            live.append(result.timelines[series.timeline])
            gone.append(result.timelines[series.expired])
    return {name: (tuple(live), tuple(gone)) for name, (live, gone) in found.items()}
