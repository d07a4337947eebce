"""Which fields a subscriber has been told of, and which changes are therefore news. No I/O.

A field is told when its first holder appears, and withdrawn when its last holder goes. So a
withdrawal must be heard before the original that replaces it, and after the copy that outlasts it.
The catalogs do not say which version a copy is of. In doubt, a field is told again.
"""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

from cubelake.catalog.simulations.whole_log import Act
from cubelake.gateway.following.calls import Entry
from cubelake.gateway.following.site_log import HIDES, NONE, Deed, Log, Variables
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

    def in_the_way_of(self, log: Log) -> Log | None:
        """Returns a log with a change of the same step that must be told before this one's next."""
        entry = log.entries[0]
        if len(self._logs) < 2 or not (moment := entry.moment) or not entry.selected:
            return None
        deed = _deed_of(log, entry, moment)
        if deed.act in HIDES:
            return next(self._taking_over(log, entry, moment, deed), None)
        fleeting = log.hidden_next(moment, deed.variables, deed.number)
        if deed.act == Act.COPY:
            gone = deed.variables if entry.expired else fleeting
            sources = self._with_original(log, moment, deed, gone)
            return min(sources, key=lambda k: k.time_of(next(k.coming(moment))), default=None)
        if earlier := next(self._ending_sooner(log, moment, deed), None):
            return earlier
        if self._is_in_passing(log, moment, deed):
            return None
        new = self._of_new_version(moment, deed)
        for other in self._others(log):
            ends = other.next_deeds(moment, new & other.holding(moment))
            leaving = [one for one in ends if one.act in HIDES]
            end = other.entry_of(leaving[0]) if leaving and entry.expired else None
            if end and self._had_lapsed(log, moment, deed, end):
                continue
            if leaving or other.will(Act.SUPERSEDE, moment) & (new - fleeting):
                return other
        return self._outlasting(log, moment, deed) if entry.expired else None

    def _with_original(
        self, log: Log, moment: Moment, copy: Deed, gone: Variables
    ) -> Iterator[Log]:
        """Yields the logs in which the original of a copy may still be unheard.

        Fields that have gone again pass for copies of any version, and others of the last.
        """
        due = copy.variables - (gone & self.held(moment))
        replaced = _superseded_next(log, moment, copy)
        for other in self._others(log):
            hidden = other.will(Act.WITHDRAW, moment) | other.will(Act.SUPERSEDE, moment)
            if other.will(Act.SAVE, moment) & due - (replaced - hidden):
                yield other

    def _ending_sooner(self, log: Log, moment: Moment, deed: Deed) -> Iterator[Log]:
        """Yields the logs with an unheard version that was superseded before this one was hidden.

        The time of an order is kept for good, and that of a save only for a while.
        """
        ends = log.next_deeds(moment, deed.variables, deed.number) if deed.act == Act.SAVE else ()
        for end in (one for one in ends if one.act in HIDES):
            for other in self._others(log):
                for rival_end in _ends_of_originals(other, moment, end.variables):
                    ours, theirs = log.entry_of(end), other.entry_of(rival_end)
                    if ours and theirs and 0 < theirs.made_at < ours.made_at:
                        yield other

    def _of_new_version(self, moment: Moment, deed: Deed) -> Variables:
        """The fields of an original, or those of a reinstatement that others may hold otherwise."""
        if deed.act == Act.REINSTATE and self._was_copied(moment):
            return deed.variables & self._in_several_versions(moment)
        return deed.variables

    def _is_in_passing(self, log: Log, moment: Moment, deed: Deed) -> bool:
        """Whether the fields go again together, so that they can be passed over as a lost rival."""
        if log.standing[moment] or self._was_copied(moment):
            return False
        ends = [one for one in log.coming(moment) if one.number > deed.number][:1]
        return any(one.act in HIDES and one.variables >= deed.variables for one in ends)

    def _outlasting(self, log: Log, moment: Moment, deed: Deed) -> Log | None:
        """Returns a log that saves the fields of an expired original, to be told in its place."""
        lapsed = deed.variables - log.hidden_next(moment, deed.variables, deed.number)
        for other in self._others(log) if not self._was_copied(moment) else ():
            if any(deed.act == one.act == Act.SAVE for one in other.next_deeds(moment, lapsed)):
                return other
        return None

    def _taking_over(self, log: Log, entry: Entry, moment: Moment, deed: Deed) -> Iterator[Log]:
        """Yields the logs that came to hold the fields of a withdrawal before it was made."""
        held = (other.holding(moment) for other in self._others(log))
        lost = (deed.variables & log.standing[moment]).difference(*held)
        rewritten = NONE.union(*(k.will(Act.SAVE, moment) for k in self._logs)) if lost else NONE
        for other in self._others(log):
            for rise in other.next_deeds(moment, lost):
                own = rise.variables
                if rise.act == Act.COPY:
                    ends = other.next_deeds(moment, own, rise.number)
                    alike = [one for one in ends if one.act in (Act.SUPERSEDE, deed.act)]
                    is_first = bool(own - rewritten or alike)
                    returns = log.next_deeds(moment, own, deed.number)
                    if any(one.act == Act.REINSTATE for one in returns):
                        is_first &= other.time_of(rise) <= entry.made_at
                elif rise.act == Act.REINSTATE and own - self._in_several_versions(moment):
                    is_first = (
                        bool(other.entry_of(rise)) and 0 < other.time_of(rise) < entry.made_at
                    )
                else:
                    is_first = self._had_lapsed(other, moment, rise, entry)
                if is_first:
                    yield other

    def _had_lapsed(self, log: Log, moment: Moment, deed: Deed, before: Entry) -> bool:
        """Whether it saved fields before that change which have expired, unhidden and uncopied."""
        if deed.act != Act.SAVE or log.hidden_next(moment, deed.variables, deed.number):
            return False
        entry = None if self._was_copied(moment) else log.entry_of(deed)
        if not (entry and entry.expired):
            return False
        return entry.epoch < before.epoch or (entry.saved_by or math.inf) < before.made_at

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

    def _saved_once(self, moment: Moment) -> Variables:
        """The fields that have had one original, so that every site has the same bytes."""
        if any(log.source.history is None for log in self._logs):
            return NONE
        saves = (d.variables for k in self._logs for d in k.deeds[moment] if d.act == Act.SAVE)
        return frozenset(one for one, count in Counter(chain(*saves)).items() if count == 1)

    def take(self, log: Log, entry: Entry, moment: Moment) -> list[News]:
        """Notes a change. Returns what the subscriber must be told of it."""
        deed = _deed_of(log, entry, moment)
        if deed.act in HIDES:
            return self._withdraw(log, entry, moment, deed)
        later = (one for one in log.deeds[moment] if one.number > deed.number)
        passed = (one.variables for one in later if log.heard.has(one.number))
        own = deed.variables.difference(*passed)  # Their withdrawal was heard ahead.
        if deed.act == Act.COPY:
            new = own.difference(*(self._told_by(other, moment) for other in self._logs))
            if new == own and self._came_too_late(log, moment, deed):
                new = own = self._pass_over(log, moment, deed._replace(variables=own))
        else:
            new = own - self._covered(log, moment, deed)
            if entry.expired and not self._readers(log, entry, new):
                new = new.difference(*(other.holding(moment) for other in self._others(log)))
            if not new and own <= self._of_new_version(moment, deed):
                own = self._pass_over(log, moment, deed._replace(variables=own))
        log.standing[moment] |= own
        if not new:
            return []
        is_latest = self._head is None or moment > self._head
        self._head = moment if is_latest else self._head
        return [News("step" if is_latest else "backfill", new, self._readers(log, entry, new))]

    def _told_by(self, log: Log, moment: Moment) -> Variables:
        """The fields that stand in a log, but for expired ones that another has withdrawn."""
        heard = (d for k in self._others(log) for d in k.deeds[moment] if k.heard.has(d.number))
        withdrawn = (deed.variables for deed in heard if deed.act == Act.WITHDRAW)
        return log.holding(moment) | log.standing[moment].difference(*withdrawn)

    def _covered(self, log: Log, moment: Moment, deed: Deed) -> Variables:
        """The fields that others hold, but for a version that is about to give way to this one.

        A copy covers no original, since it may have been heard too early.
        """
        new = NONE if self._is_in_passing(log, moment, deed) else self._of_new_version(moment, deed)
        doubted = deed.variables if deed.act == Act.SAVE else NONE
        held = ((k, k.holding(moment) - (doubted & k.copies(moment))) for k in self._others(log))
        return NONE.union(*(own - other.hidden_next(moment, own & new) for other, own in held))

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
        news = [News("withdrawn", gone.difference(*holding.values()), {})]
        if entry.rivalled:  # The subscriber may have read the bytes that have now gone.
            alike = self._saved_once(moment)
            staying = {k: own - alike - k.hidden_next(moment, own) for k, own in holding.items()}
            news.append(News("backfill", NONE.union(*staying.values()), staying))
        return [one for one in news if one.variables]

    def _readers(self, log: Log, entry: Entry, variables: Variables) -> Readers:
        """Another site's field counts unless it may be a later version, which is told in turn."""
        moment, shown = entry.moment, log.variables.get(entry.shown, variables)
        assert moment
        readers = {log: NONE if entry.expired or entry.hidden else variables & shown}
        lacking = variables - readers[log]
        if lacking:
            lacking -= log.will(Act.SUPERSEDE, moment)
            lacking = lacking.difference(*self._saved_later(log, entry, moment))
        for other in self._logs:
            readers[other] = readers.get(other, NONE) | (lacking & other.readable(moment))
            lacking -= readers[other]
        return {one: own for one, own in readers.items() if own}

    def _saved_later(self, log: Log, entry: Entry, moment: Moment) -> Iterator[Variables]:
        """Yields the fields of the other unheard originals that are not superseded next."""
        for other in self._logs:
            for deed in other.coming(moment):
                if deed.act == Act.SAVE and (other, deed.number) != (log, entry.number):
                    yield deed.variables - _superseded_next(other, moment, deed)

    def _others(self, log: Log) -> Iterator[Log]:
        return (other for other in self._logs if other is not log)

    def _latest(self) -> Moment | None:
        return max((at for k in self._logs for at, own in k.standing.items() if own), default=None)


def _deed_of(log: Log, entry: Entry, moment: Moment) -> Deed:
    return next(one for one in log.deeds[moment] if one.number == entry.number)


def _ends_of_originals(log: Log, moment: Moment, variables: Variables) -> Iterator[Deed]:
    """Yields the changes that supersede any of these fields after an unheard save of it."""
    saved = NONE
    for deed in log.coming(moment):
        if deed.act == Act.SAVE:
            saved |= deed.variables & variables
        elif deed.act == Act.SUPERSEDE and deed.variables & saved:
            saved -= deed.variables
            yield deed


def _superseded_next(log: Log, moment: Moment, deed: Deed) -> Variables:
    ends = log.next_deeds(moment, deed.variables, deed.number)
    return NONE.union(*(one.variables for one in ends if one.act == Act.SUPERSEDE))
