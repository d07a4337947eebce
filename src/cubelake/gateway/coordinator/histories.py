"""The sites' histories side by side: whether they agree, and what they add to a ruling."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from cubelake.catalog.records import Restart
from cubelake.catalog.simulations.hiding import is_among
from cubelake.errors import Missing
from cubelake.gateway.reading.calls import Opened, ResultHistory
from cubelake.gateway.reading.packing import unpack
from cubelake.grib.naming.streams import simulation_keys
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.protocol.answer import SiteResult
from cubelake.protocol.snapshot import NOT_HEARD, snapshot_text

_MAY_BE_MIXED = "it may have restarted this run: if not, name the other sites in `site`"


def unheard_restarts(opened: Mapping[str, Opened]) -> dict[str, list[Restart]]:
    """By site, the restarts that another result has seen and its own has not, though they matter.

    Such a result may hold the old run, or lack the new one.
    """
    known = {(r.site, r.issued): r for one in opened.values() for r in one.history.restarts}
    behind = {}
    for name, one in opened.items() if known else ():
        seen = {(restart.site, restart.issued) for restart in one.history.restarts}
        unseen = [restart for which, restart in known.items() if which not in seen]
        if lacking := [restart for restart in unseen if _concerns(restart, name, one)]:
            behind[name] = lacking
    return behind


def _concerns(restart: Restart, site: str, opened: Opened) -> bool:
    if restart.site == site:
        return int(opened.history.mark.partition(".")[0] or 0) < restart.entry
    delivered = (series for series in unpack(opened.site_result).series if series.timeline)
    return any(is_among(restart, series.variable) for series in delivered)


def doubts(
    histories: Sequence[ResultHistory], silent: Sequence[str], missing: Sequence[Missing]
) -> list[Missing]:
    """What else keeps the answer from being whole: a rival that cannot be asked, and expiry."""
    rivals = [entry for one in histories for entry in one.rivals if entry.site in silent]
    if any(entry.reason == "expired" for entry in missing):
        return rivals
    return rivals + [entry for one in histories for entry in one.lapsed]


def seams(
    results: Sequence[SiteResult], restarts: Sequence[Restart], site: str, last_heard: float
) -> list[Missing]:
    """Where an answer spans a restart that was made since a site fell silent.

    The job may have come back from a restart there, and the steps before would be the old run's.
    """
    unchecked = defaultdict[object, list[Restart]](list)
    for one in restarts:
        if one.issued > last_heard and one.site != site:
            unchecked[one.name, one.run, one.members].append(one)
    found = []
    for alike in unchecked.values():
        timelines = {
            result.timelines[series.timeline]: series.variable
            for result in results
            for series in result.series
            if is_among(alike[0], series.variable)
        }
        ends = sorted(end for own in timelines for end in _ends(Moments.unpack(own), alike[0].run))
        if ends and any(ends[0] < one.start <= ends[-1] for one in alike):
            variable = next(iter(timelines.values()))
            key = simulation_keys(variable) | time_key(variable.axes, *ends[0])
            found.append(Missing(key, "unreachable", None, site, _MAY_BE_MIXED))
    return found


def _ends(moments: Moments, run: int | None) -> list[Moment]:
    own = moments if run is None else moments[moments.base == run]
    return own[:1].pairs() + own[-1:].pairs()


def snapshot_of(sites: Sequence[str], histories: Mapping[str, ResultHistory]) -> str | None:
    marks = {name: histories[name].mark if name in histories else NOT_HEARD for name in sites}
    return snapshot_text(marks) if all(marks.values()) else None
