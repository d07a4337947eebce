"""Which fields a subscriber has been told of, and which changes are therefore news. No I/O.

A field is told when its first holder appears, and withdrawn when its last holder goes. The order of
its changes is in versions.py. In doubt, a field is told again.
"""

from collections.abc import Iterator
from typing import NamedTuple

from cubelake.catalog.simulations.whole_log import Act
from cubelake.gateway.following.calls import Entry
from cubelake.gateway.following.site_log import HIDES, NONE, Deed, Log, Variables
from cubelake.gateway.following.twins import find_twins
from cubelake.gateway.following.versions import versions_of
from cubelake.model.moments import Moment
from cubelake.protocol.api import EventKind

Readers = dict[Log, Variables]  # the fields that each site can read now


class News(NamedTuple):
    kind: EventKind
    variables: Variables
    readers: Readers


class Told:
    def __init__(self, logs: list[Log]) -> None:
        """The logs must have been looked at `in_full`."""
        self._logs = logs
        wanted = {entry.moment for log in logs for entry in log.entries if entry.moment}
        for log in logs if wanted else ():
            log.unpack(wanted)
        for moment in wanted if sum(bool(log.source.checksums) for log in logs) > 1 else ():
            find_twins(logs, moment)
        self._head = self._latest()

    def is_held_elsewhere(self, log: Log, moment: Moment | None) -> bool:
        return bool(moment and any(k.standing.get(moment) for k in self._others(log)))

    def held(self, moment: Moment) -> Variables:
        return NONE.union(*(log.standing.get(moment, NONE) for log in self._logs))

    def spared(self, moment: Moment, news: News) -> Variables:
        """The fields that the key of an event must not name, unless it is about them."""
        if news.kind == "withdrawn":
            return self.held(moment)
        untold = (log.readable(moment) for log in self._logs if news.readers)
        return NONE.union(*(log.holding(moment) for log in self._logs), *untold)

    def known(self, moment: Moment) -> Variables:
        """Every field that the step has had."""
        deeds = (deed for log in self._logs for deed in log.deeds.get(moment, ()))
        return self.held(moment).union(*(deed.variables for deed in deeds))

    def in_the_way_of(self, log: Log, entry: Entry) -> Log | None:
        """Returns a log that must go first. The change is the next of its step in its own."""
        if not ((moment := entry.moment) and entry.selected):
            return None
        coming = (deed.variables for other in self._others(log) for deed in other.coming(moment))
        own = NONE.union(*(deed.variables for deed in _deeds_of(log, entry, moment)))
        shared = versions_of(self._logs, moment, own & NONE.union(*coming))
        return next(filter(None, (versions.ahead_of(log) for _, versions in shared)), None)

    def _of_new_version(self, moment: Moment, deed: Deed) -> Variables:
        """The fields of an original, or those of a reinstatement that others may hold otherwise."""
        if deed.act == Act.REINSTATE and self._was_copied(moment):
            return deed.variables & self._in_several_versions(moment)
        return deed.variables

    def _was_copied(self, moment: Moment) -> bool:
        return any(one.act == Act.COPY for k in self._logs for one in k.deeds.get(moment, ()))

    def _in_several_versions(self, moment: Moment) -> Variables:
        """The fields with more than one original that was not superseded."""
        once = twice = NONE
        for log in self._logs:
            standing = NONE
            for deed in log.deeds.get(moment, ()):
                if deed.act == Act.SUPERSEDE:
                    standing -= deed.variables
                elif deed.act == Act.SAVE:
                    twice, standing = twice | (standing & deed.variables), standing | deed.variables
            once, twice = once | standing, twice | (once & standing)
        return twice

    def _with_rivals(self, moment: Moment, variables: Variables) -> Variables:
        """Those of the fields for which several sites have saved originals that may still stand."""
        if any(log.source.history is None for log in self._logs):
            return variables
        once = twice = NONE
        for log in self._logs:
            own = NONE
            for deed in log.deeds.get(moment, ()):
                if deed.act == Act.SAVE:
                    own |= deed.variables
                elif deed.act == Act.SUPERSEDE and log.heard.has(deed.number):
                    own -= deed.variables
            once, twice = once | own, twice | (once & own)
        return variables & twice

    def take(self, log: Log, entry: Entry, moment: Moment) -> list[News]:
        """Notes a change. Returns what the subscriber must be told of it."""
        deeds = _deeds_of(log, entry, moment)
        if deeds[0].act in HIDES:
            return self._withdraw(log, entry, moment, deeds[0])
        if not (new := NONE.union(*(self._hold(log, entry, moment, deed) for deed in deeds))):
            return []
        is_latest = self._head is None or moment > self._head
        self._head = moment if is_latest else self._head
        return [News("step" if is_latest else "backfill", new, self._readers(log, entry, new))]

    def _hold(self, log: Log, entry: Entry, moment: Moment, deed: Deed) -> Variables:
        """Notes that the log has come to hold some fields. Returns those that are news."""
        later = (one for one in log.deeds[moment] if one.number > deed.number)
        passed = (one.variables for one in later if log.heard.has(one.number))
        own = deed.variables.difference(*passed)  # Their withdrawal was heard ahead.
        if deed.act == Act.COPY:
            new = own.difference(*(self._told_by(other, moment) for other in self._logs))
            if new == own and self._came_too_late(log, moment, deed):
                new = own = self._pass_over(log, moment, deed._replace(variables=own))
        else:
            new = own - self._covered(log, moment, deed) - self._came_back(log, entry, moment, deed)
            if entry.expired and not self._readers(log, entry, new):
                new = new.difference(*(other.holding(moment) for other in self._others(log)))
            if not new and own <= self._of_new_version(moment, deed):
                own = self._pass_over(log, moment, deed._replace(variables=own))
        log.standing[moment] |= own
        return new

    def _told_by(self, log: Log, moment: Moment) -> Variables:
        """The fields that stand in a log, but for expired ones that another has withdrawn."""
        heard = (d for k in self._others(log) for d in k.deeds[moment] if k.heard.has(d.number))
        withdrawn = (deed.variables for deed in heard if deed.act == Act.WITHDRAW)
        return log.holding(moment) | log.standing[moment].difference(*withdrawn)

    def _covered(self, log: Log, moment: Moment, deed: Deed) -> Variables:
        """The fields that others hold, but for a version that is about to give way to this one.

        A copy covers no original, since it may have been heard too early.
        """
        new = self._of_new_version(moment, deed)
        if deed.act == Act.REINSTATE:  # Its version does not matter if it goes again.
            new -= log.hidden_next(moment, new, deed.number)
        doubted = deed.variables if deed.act == Act.SAVE else NONE
        held = ((k, k.holding(moment) - (doubted & k.copies(moment))) for k in self._others(log))
        return NONE.union(*(own - other.hidden_next(moment, own & new) for other, own in held))

    def _came_back(self, log: Log, entry: Entry, moment: Moment, deed: Deed) -> Variables:
        """The fields that one call reinstated here and elsewhere. Those may have expired since."""
        if deed.act != Act.REINSTATE or not entry.saved_at:
            return NONE
        told = (other.reinstated_at(moment, entry.saved_at) for other in self._others(log))
        return NONE.union(*told) - self._of_new_version(moment, deed)

    def _came_too_late(self, log: Log, moment: Moment, copy: Deed) -> bool:
        """Whether the copy was on its way when its original was withdrawn, and followed that."""
        deeds = (one for k in self._others(log) for one in k.deeds.get(moment, ()))
        hidden = NONE.union(*(one.variables for one in deeds if one.act in HIDES))
        return copy.variables <= hidden & log.hidden_next(moment, copy.variables, copy.number)

    def _pass_over(self, log: Log, moment: Moment, deed: Deed) -> Variables:
        """Hears the withdrawals of fields that were not told. Returns the fields that are left."""
        left = deed.variables
        for later in list(log.coming(moment)):
            if later.number > deed.number and later.variables & left:
                if later.act not in HIDES or later.number > log.source.last:
                    break
                if not later.variables <= left and log.source.history is not None:
                    break
                log.heard, left = log.heard.adding(later.number), left - later.variables
        return left

    def _withdraw(self, log: Log, entry: Entry, moment: Moment, deed: Deed) -> list[News]:
        if entry.partial and not entry.lost:  # A site of format 2 does not say which variables.
            return [News("withdrawn", deed.variables, {})]
        gone = deed.variables & log.standing[moment]
        log.standing[moment] -= gone
        if moment == self._head and not self.held(moment):
            self._head = self._latest()
        holding = {other: other.holding(moment) & gone for other in self._others(log)}
        staying: Readers = {}
        if entry.rivalled:  # The subscriber may have read the bytes that have now gone.
            rivals = self._with_rivals(moment, gone)
            staying = {k: own & rivals - k.hidden_next(moment, own) for k, own in holding.items()}
        replaced = NONE.union(*staying.values())
        news = [News("withdrawn", gone.difference(*holding.values()) | replaced, {})]
        return [one for one in (*news, News("backfill", replaced, staying)) if one.variables]

    def _readers(self, log: Log, entry: Entry, variables: Variables) -> Readers:
        """A later version of a field does not count, since that is told in its turn."""
        moment, shown = entry.moment, log.variables.get(entry.shown, variables)
        assert moment
        readers = {log: NONE if entry.expired or entry.hidden else variables & shown}
        lacking = variables - readers[log]
        for deed in log.next_deeds(moment, lacking, entry.number) if lacking else ():
            lacking -= deed.variables if deed.act == Act.SUPERSEDE else NONE
        for own, versions in versions_of(self._logs, moment, lacking):
            for other in versions.readers(log)[:1]:
                readers[other] = readers.get(other, NONE) | own
        return {one: own for one, own in readers.items() if own}

    def _others(self, log: Log) -> Iterator[Log]:
        return (other for other in self._logs if other is not log)

    def _latest(self) -> Moment | None:
        return max((at for k in self._logs for at, own in k.standing.items() if own), default=None)


def _deeds_of(log: Log, entry: Entry, moment: Moment) -> list[Deed]:
    """An upload has two if only some of its fields are copies."""
    return [one for one in log.deeds[moment] if one.number == entry.number]
