"""The order in which the unheard changes of one field are told, whichever logs have them. No I/O.

Each original begins a version, and versions come in the order of their times. All that was done to
one version, at any site, comes before the next. So a withdrawal comes before the original that
replaces it and after the copy that outlasts it, even if a clock is wrong.
"""

import bisect
import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

from cubelake.catalog.simulations.whole_log import Act
from cubelake.gateway.following.site_log import HIDES, Deed, Log, Variables
from cubelake.model.moments import Moment


class Version(NamedTuple):
    """They sort in the order in which they are told."""

    turn: float
    lasts: bool  # whether its original has stayed readable
    log: int = -1
    number: int = 0
    saved_at: float = -math.inf
    is_superseded: bool = False


Saved = dict[tuple[Log, int], Version]  # by the change that begins each


class Place(NamedTuple):
    version: Version
    at: float
    is_after: bool = False  # the other changes of that time


class Versions:
    """Those of one field."""

    def __init__(self, logs: list[Log], moment: Moment, field: int) -> None:
        self._deeds = {k: [d for d in k.coming(moment) if field in d.variables] for k in logs}
        self._moment = moment
        self._live = [log for log in logs if field in log.readable(moment)]
        ends = (own[0].act == Act.SUPERSEDE for own in self._deeds.values() if own)
        self._heard = Version(-math.inf, False, is_superseded=any(ends))  # stands for all such
        every = [(k, d) for k in logs for d in k.deeds.get(moment, ()) if field in d.variables]
        # Without copies, what one site reinstates has nothing to do with what the others hold.
        self._is_copied = any(deed.act == Act.COPY for _, deed in every)
        self._saved = self._originals()
        self._all = sorted(self._saved.values())
        if not self._all or any(log.heard.has(deed.number) for log, deed in every):
            self._all.insert(0, self._heard)
        self._places = {log: list(self._places_in(log)) for log in logs}

    def ahead_of(self, log: Log) -> Log | None:
        """Returns a log whose next change comes before this one's."""
        first = min((k for k, own in self._places.items() if own), key=lambda k: self._places[k][0])
        return first if self._places[first][0] < self._places[log][0] else None

    def readers(self, log: Log) -> list[Log]:
        """Returns the logs that can now read the version which this one's next change is of."""
        version, places = self._places[log][0].version, self._places
        return [
            k
            for k in self._live
            if version == (places[k][-1].version if places[k] else self._heard)
        ]

    def _originals(self) -> Saved:
        found = {}
        for place, (log, deeds) in enumerate(self._deeds.items()):
            at = -math.inf
            for deed in (one for one in deeds if self._begins(log, one)):
                at = max(at, deed.at)
                lasts, is_superseded = self._fate(log, deed)
                found[log, deed.number] = Version(at, lasts, place, deed.number, at, is_superseded)
        # An attempt that was cut off may have saved its field after the one that replaces it.
        last = max((one.turn for one in found.values() if one.is_superseded), default=-math.inf)
        return found | {k: v._replace(turn=max(v.turn, last)) for k, v in found.items() if v.lasts}

    def _begins(self, log: Log, deed: Deed) -> bool:
        """A reinstated field that is superseded next goes together with what the others hold."""
        if deed.act == Act.REINSTATE and not self._is_copied:
            return next(self._after(log, deed), None) != Act.SUPERSEDE
        return deed.act == Act.SAVE

    def _told_in_place_of(self, log: Log, saved: Deed) -> Version | None:
        """If an original has expired, one that another site has saved since is told in its place.

        Before format 4, nothing says whether the two had the same bytes.
        """
        own = self._saved[log, saved.number]
        if own.lasts or next(self._after(log, saved), None) in HIDES:
            return None
        rises = [
            (other, deed)
            for other in self._deeds
            for deed in other.deeds.get(self._moment, ())
            if other is not log and deed.act not in HIDES and deed.variables & saved.variables
        ]
        if len(rises) != 1:  # All the fields of a change must have one place.
            return None
        ((other, twin),) = rises
        if twin.act != Act.SAVE or twin.number in other.checksums:  # It would have been marked.
            return None
        later = (one for one in log.deeds[self._moment] if one.number > saved.number)
        if not saved.variables <= twin.variables or any(one.at < twin.at for one in later):
            return None
        ends = [one for one in self._deeds[other] if one.number > twin.number][:1]
        if not (ends[0].act in HIDES if ends else other in self._live):
            return None
        if version := self._saved.get((other, twin.number)):
            return version if version > own else None
        return self._heard if ends and ends[0].at > saved.at else None

    def _after(self, log: Log, deed: Deed) -> Iterator[Act]:
        deeds = self._deeds[log]
        return (deeds[at].act for at in range(bisect.bisect_right(deeds, deed), len(deeds)))

    def _fate(self, log: Log, saved: Deed) -> tuple[bool, bool]:
        """Whether the field has stayed readable, and whether it was superseded."""
        ends = (act for act in self._after(log, saved) if act not in (Act.WITHDRAW, Act.REINSTATE))
        lasts = saved is self._deeds[log][-1] and log in self._live
        return lasts, next(ends, None) == Act.SUPERSEDE

    def _places_in(self, log: Log) -> Iterator[Place]:
        version = self._heard
        for deed in self._deeds[log]:
            if (log, deed.number) in self._saved:
                instead = self._told_in_place_of(log, deed)
                version = instead or self._saved[log, deed.number]
                yield Place(version, -math.inf, is_after=bool(instead))
            elif deed.act == Act.COPY:
                version = max(version, self._copied_by(log, deed))
                yield Place(version, self._last_reinstated(deed.at), is_after=True)
            elif deed.act == Act.REINSTATE:
                yield Place(version := max(version, _current(self._all, deed.at)), deed.at)
            else:
                yield Place(version, deed.at if deed.act == Act.WITHDRAW else math.inf, True)

    def _copied_by(self, log: Log, copy: Deed) -> Version:
        """What supersedes a version does so at every site, which says more than the times."""
        lasts, is_superseded = self._fate(log, copy)
        if lasts:
            left = (one for one in self._all if not one.is_superseded)
            return max(left, default=Version(math.inf, True))
        fitting = [one for one in self._all if not (is_superseded and one.lasts)]
        return _current(fitting or [self._heard], copy.at)

    def _last_reinstated(self, by: float) -> float:
        """A copy was made while its version could be read, so no withdrawal since comes first."""
        deeds = itertools.chain(*self._deeds.values())
        return max(
            (d.at for d in deeds if d.act == Act.REINSTATE and d.at <= by), default=-math.inf
        )


def versions_of(
    logs: list[Log], moment: Moment, variables: Variables
) -> Iterator[tuple[Variables, Versions]]:
    """Groups the fields that have had the same changes."""
    if not variables:
        return
    groups = [variables]
    changed = {deed.variables for log in logs for deed in log.deeds.get(moment, ())}
    for own in changed | {log.readable(moment) for log in logs}:
        if not (variables <= own or variables.isdisjoint(own)):
            groups = [part for group in groups for part in (group & own, group - own) if part]
    for field, group in sorted((min(group), group) for group in groups):
        yield group, Versions(logs, moment, field)


def _current(versions: list[Version], at: float) -> Version:
    return max((one for one in versions if one.saved_at <= at), default=versions[0])
