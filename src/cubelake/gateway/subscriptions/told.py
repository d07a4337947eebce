"""Which changes are news to a subscriber, and for which of their fields. No I/O."""

import bisect
from collections.abc import Iterator, Sequence
from itertools import combinations, starmap
from typing import NamedTuple

from cubelake.gateway.subscriptions.calls import Checksum, Entry
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import NONE, Log, Variables
from cubelake.gateway.subscriptions.versions import Turn, Versions
from cubelake.model.moments import Moment
from cubelake.protocol.api import EventKind

Readers = dict[Log, Variables]  # the fields that each site can read now


class News(NamedTuple):
    kind: EventKind
    variables: Variables
    readers: Readers
    holder: Log | None = None  # where withdrawn fields were saved
    copies: Sequence[Log] = ()  # that can read some of them too, and no other version of any


class Part(NamedTuple):
    """The fields of a change that have all had the same changes."""

    variables: Variables
    versions: Versions
    turn: Turn


class Told:
    def __init__(self, logs: list[Log], position: Position) -> None:
        """The logs must have been looked at `in_full`."""
        self._logs, self._position = logs, position
        self._groups: dict[Moment, list[tuple[Variables, Versions]]] = {}
        wanted = {entry.moment for log in logs for entry in log.entries if entry.moment}
        if wanted:
            wanted |= {moment for log in logs for moment in log.latest_beside(wanted, logs)}
            for log in logs:
                log.unpack(wanted)
        # The latest step that the subscriber has is among these.
        self._steps = sorted(moment for moment in wanted if self.known(moment))

    def known(self, moment: Moment) -> Variables:
        """Returns the fields of a step that the subscriber has ever heard of."""
        effects = ((log, one) for log in self._logs for one in log.effects.get(moment, ()))
        return NONE.union(*(one.variables for log, one in effects if log.heard.has(one.number)))

    def had(self, moment: Moment) -> Variables:
        """Returns those that it has been told of, and not of their withdrawal."""
        return NONE.union(*(own for own, versions in self._grouped(moment) if versions.is_had()))

    def in_the_way_of(self, log: Log, entry: Entry, *, by_clocks: bool) -> Turn | None:
        """Returns another log's change that must go first. This one `is_next`."""
        ahead = (one.versions.ahead_of(log, by_clocks=by_clocks) for one in self._parts(log, entry))
        return next(filter(None, ahead), None)

    def waits_only_for_expired(self, log: Log, entry: Entry) -> bool:
        """Whether all that is in its way are versions which were never hidden, and are gone."""
        return all(
            turn.effect.version and not (turn.then or one.versions.readers(turn))
            for one in self._parts(log, entry)
            if (turn := one.versions.ahead_of(log, by_clocks=True))
        )

    def is_next(self, log: Log, entry: Entry) -> bool:
        """Whether its log has no earlier change of any of its fields that is unheard."""
        effects = log.effects.get(entry.moment, ()) if entry.moment else ()
        own = NONE.union(*(one.variables for one in effects if one.number == entry.number))
        return own == _variables(list(self._parts(log, entry)))

    def awaited_by(self, log: Log, entry: Entry) -> Log | None:
        awaited = (one.versions.awaited_by(one.turn) for one in self._parts(log, entry))
        return next(filter(None, awaited), None)

    def is_gone(self, log: Log, entry: Entry) -> bool:
        """Whether the change was undone. What its site no longer has may be readable at another."""
        readers = (one.versions.readers(one.turn) for one in self._parts(log, entry))
        return entry.undone_by > 0 or ((entry.hidden or entry.expired) and not any(readers))

    def hides_unknown(self, log: Log, entry: Entry) -> bool:
        return any(one.versions.hides_unknown(one.turn) for one in self._parts(log, entry))

    def is_known_copy(self, log: Log, entry: Entry) -> bool:
        """Whether it only copies versions that the subscriber has."""
        parts = self._parts(log, entry)
        return entry.copied and not any(one.versions.is_news(one.turn) for one in parts)

    def meets_another_site(self, log: Log, entry: Entry) -> bool:
        return entry.copied or any(
            versions.rival_of(turn) or (not turn.effect.version and versions.is_shared(turn))
            for _, versions, turn in self._parts(log, entry)
        )

    def is_contested(self, log: Log, entry: Entry) -> bool:
        """Whether sites can read different versions of one of its fields."""
        return any(one.versions.is_contested() for one in self._parts(log, entry))

    def to_compare(self, log: Log, entry: Entry) -> set[tuple[Log, Log]]:
        """Returns where the change's versions can be read, and where others can or have expired."""
        pairs = set[tuple[Log, Log]]()
        for _, versions, turn in self._parts(log, entry):
            if not turn.effect.hides and (own := versions.readers(turn)):
                rival = versions.rival_of(turn)
                theirs = versions.readers(rival)[:1] if rival else versions.expired_beside(turn)
                pairs.update((own[0], other) for other in theirs)
        return pairs

    def is_side_by_side(self, log: Log, entry: Entry) -> bool:
        return any(part.versions.were_side_by_side() for part in self._parts(log, entry))

    def take(self, log: Log, entry: Entry, moment: Moment) -> list[News]:
        """Returns what the subscriber must be told of the log's next change."""
        parts = [part for part in self._parts(log, entry) if part.versions.is_news(part.turn)]
        if entry.kind == "withdrawn":
            # The subscriber drops the field, so a version that stays has to come again.
            rivals = ((one, one.versions.rival_of(one.turn)) for one in parts)
            staying = [one._replace(turn=rival) for one, rival in rivals if rival]
            holder = parts[0].versions.first_holder(parts[0].turn) if parts else None
            news = [News("withdrawn", _variables(parts), {}, holder), _arrival("backfill", staying)]
        else:
            outdated = [part for part in parts if part.versions.is_outdated(part.turn)]
            passed = _pass_over(log, outdated)
            parts = [part for part in parts if part not in passed]
            parts = [one._replace(turn=one.versions.standing_for(one.turn)) for one in parts]
            news = [_arrival("step" if parts and self._leads(moment) else "backfill", parts)]
            bisect.insort(self._steps, moment)
        return [one for one in news if one.variables]

    def _leads(self, moment: Moment) -> bool:
        """Whether it is later than every step that the subscriber has."""
        while self._steps and self._steps[-1] >= moment and not self.had(self._steps[-1]):
            self._steps.pop()
        return not self._steps or self._steps[-1] < moment

    def _parts(self, log: Log, entry: Entry) -> Iterator[Part]:
        for own, versions in self._grouped(entry.moment) if entry.moment else ():
            if (turn := versions.next_in(log)) and turn.effect.number == entry.number:
                yield Part(own, versions, turn)

    def _grouped(self, moment: Moment) -> list[tuple[Variables, Versions]]:
        if moment not in self._groups:
            sets = {own for log in self._logs for own in log.sets_at(moment)}
            saves = (
                log.source.checksums.get(one.number)
                for log in self._logs
                for one in log.effects.get(moment, ())
            )
            sets.update(starmap(Checksum.shares, combinations(filter(None, saves), 2)))
            changed = (one.variables for log in self._logs for one in log.effects.get(moment, ()))
            groups = [NONE.union(*changed)]
            for own in sets - {groups[0], NONE}:
                groups = [part for group in groups for part in (group & own, group - own) if part]
            self._groups[moment] = [
                (group, Versions(self._logs, self._position, moment, next(iter(group))))
                for group in groups
                if group
            ]
        return self._groups[moment]


def _pass_over(log: Log, outdated: list[Part]) -> list[Part]:
    """Passes over outdated versions with their withdrawals, unless those have other fields too."""
    passed = []
    for end in {part.turn.withdrawal for part in outdated}:
        own = [part for part in outdated if part.turn.withdrawal == end]
        if not end or end.variables <= _variables(own):
            passed += own
            if end and end.number <= log.source.last:
                log.heard = log.heard.adding(end.number)
    return passed


def _variables(parts: list[Part]) -> Variables:
    return parts[0].variables if len(parts) == 1 else NONE.union(*(one.variables for one in parts))


def _arrival(kind: EventKind, parts: list[Part]) -> News:
    readers = Readers()
    for own, versions, turn in parts:
        for log in versions.readers(turn)[:1]:
            readers[log] = readers[log] | own if log in readers else own
    copies = {log: None for _, versions, turn in parts for log in versions.readers(turn)[1:]}
    rivals = {log for _, versions, turn in parts if copies for log in versions.rival_readers(turn)}
    return News(kind, _variables(parts), readers, copies=[k for k in copies if k not in rivals])
