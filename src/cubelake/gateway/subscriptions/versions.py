"""The versions of one field at all sites, and which of them a subscriber has. No I/O."""

import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from cubelake.catalog.runs.whole_log import Act
from cubelake.gateway.subscriptions.calls import Checksum
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import AT_ONCE, Effect, Log, VersionName
from cubelake.model.moments import Moment

Stage = tuple[float, ...]  # in the life of a version. They sort in the order in which they apply.
SAVED, SUPERSEDED = (-math.inf,), (math.inf,)


@dataclass(eq=False, slots=True)
class Turn:
    """One change of the field in one log."""

    log: Log
    effect: Effect
    version: VersionName
    stage: Stage
    alike: VersionName  # the same for all versions that a subscriber need not tell apart
    then: "Turn | None" = None  # the log's next

    @property
    def is_heard(self) -> bool:
        return self.log.heard.has(self.effect.number)

    @property
    def checksum(self) -> Checksum | None:
        """Of the step that it saves or copies, if two logs have saved the field."""
        return self.log.source.checksums.get(self.effect.number)

    @property
    def is_to_come(self) -> bool:
        """Whether its site is in maintenance, and will log it only on its return."""
        return self.effect.number > self.log.source.last

    @property
    def withdrawal(self) -> Effect | None:
        """The log's next change, if it hides the field. After an expiry, it is a new version."""
        return self.then.effect if self.then and self.then.effect.hides else None

    @property
    def last(self) -> "Turn":
        return [self, *self.later()][-1]

    def later(self) -> Iterator["Turn"]:
        """Yields the log's further changes of this version."""
        turn = self
        while turn.then and not turn.then.effect.version:
            yield (turn := turn.then)


class Versions:
    def __init__(self, logs: list[Log], position: Position, moment: Moment, field: int) -> None:
        self._position, self._places = position, {log.place for log in logs}
        self._by_log = {log: own for log in logs if (own := _turns_in(log, moment, field))}
        self._turns = [turn for own in self._by_log.values() for turn in own]
        self._readable = [own[-1] for k, own in self._by_log.items() if field in k.readable(moment)]
        # The same for versions that are known to have equal bytes.
        self._bytes = {turn: turn.version for turn in self._turns}
        if len(self._by_log) > 1:
            self._join_equal_versions(logs, field)

    def next_in(self, log: Log) -> Turn | None:
        return next((turn for turn in self._by_log.get(log, ()) if not turn.is_heard), None)

    def ahead_of(self, log: Log, *, by_clocks: bool) -> Turn | None:
        """Returns another log's change of the field that comes before this log's next."""
        if len(self._by_log) < 2 or not (own := self.next_in(log)):
            return None
        turns = {other: self.next_in(other) for other in self._by_log}
        for other, turn in turns.items() if (cause := own.effect.cause) else ():
            while turn and turn.effect.act == Act.COPY and turn.version == own.version:
                if not own.effect.is_ordered and turn.last.effect.cause != cause:
                    break
                turns[other] = turn = turn.then  # The change holds for this copy, whenever heard.
        logged = (one for one in turns.values() if one and not one.is_to_come)
        ahead = [one for one in logged if self._precedes(one, own, by_clocks)]
        return min(ahead, key=self._place, default=None)

    def awaited_by(self, turn: Turn) -> Log | None:
        """Returns a log in maintenance that alone can tell of a change which precedes this one."""
        to_come = [one for one in self._turns if one.is_to_come and one.log is not turn.log]
        if not to_come or turn.effect.version in {one.version for one in to_come}:
            return None
        logged = {self._as_told(one, turn) for one in self._turns if not one.is_to_come}
        for one in to_come:
            if not one.effect.cause or self._as_told(one, turn) not in logged:
                return one.log
        return None

    def is_news(self, turn: Turn) -> bool:
        """Whether hearing it gives the subscriber its version, or takes that away.

        Each version comes by itself, but those that it has and that go together share one event.
        """
        had = self._has(turn.alike, None)
        if turn.effect.hides and self._goes_with_held(turn):
            return False
        if had and turn.effect.version:
            return self._is_unknown(turn)
        return had == turn.effect.hides != self._has(turn.alike, turn)

    def hides_unknown(self, turn: Turn) -> bool:
        """Whether its order also hid a version of which the subscriber has yet to hear."""
        alike = (one for one in self._turns if one.alike == turn.alike and one.effect.version)
        return turn.effect.hides and any(map(self._is_unknown, alike))

    def rival_of(self, turn: Turn) -> Turn | None:
        """Returns another version that the subscriber has, and that had not expired by then.

        It may live on only in a copy that is unheard, and will be no news.
        """
        copies = (
            one
            for one in self._turns
            if one.effect.version and one.alike != turn.alike and not one.is_heard
            if self._is_live(one) and self._has(one.alike, None)
        )
        held = (one for one in self._held(None) if one.alike != turn.alike)
        return next(held, None) or next(copies, None)

    def readers(self, turn: Turn) -> list[Log]:
        """Returns the logs that can read its version now, its own first."""
        logs = [one.log for one in self._readable if one.alike == turn.alike]
        return sorted(logs, key=lambda log: log is not turn.log)

    def is_shared(self, turn: Turn) -> bool:
        """Whether another log has had the same version."""
        return any(one.alike == turn.alike and one.log is not turn.log for one in self._turns)

    def expired_beside(self, turn: Turn) -> list[Log]:
        """Returns other sites' logs in which another version was heard of, and has expired."""
        lasts = (own[-1] for log, own in self._by_log.items() if log.site != turn.log.site)
        heard = (one for one in lasts if one.is_heard and one.alike != turn.alike)
        return [one.log for one in heard if not (one.effect.hides or self.readers(one))]

    def rival_readers(self, turn: Turn) -> list[Log]:
        return [one.log for one in self._readable if one.alike != turn.alike]

    def first_holder(self, turn: Turn) -> Log:
        saves = [one for one in self._turns if one.alike == turn.alike and one.is_heard]
        if not turn.effect.is_ordered:
            saves = [one for one in saves if self._bytes[one] == self._bytes[turn]]
        return min(saves, key=lambda one: (one.effect.act, one.effect.at), default=turn).log

    def is_outdated(self, turn: Turn) -> bool:
        """Whether it brings a hidden version to one who has heard what came of that.

        That is its withdrawal, or the higher attempt's version, which would have to come again.
        """
        if self.readers(turn) or not turn.then:
            return False
        rival = self.rival_of(turn) if turn.then.effect.act == Act.SUPERSEDE else None
        if rival and not (rival.withdrawal and rival.withdrawal.round == turn.then.effect.round):
            return True
        ended = (one.effect.hides for one in self._heard(turn.alike, None))
        return turn.effect.act == Act.COPY and any(ended)

    def standing_for(self, turn: Turn) -> Turn:
        """No withdrawal follows an expired rival, so its event leads to the version that stays."""
        if self.readers(turn) or turn.last.effect.hides:
            return turn
        return next((one for one in self._readable if self._has(one.alike, None)), turn)

    def is_contested(self) -> bool:
        return len({turn.alike for turn in self._readable}) > 1

    def were_side_by_side(self) -> bool:
        """Whether a site saved a version while another site had one that then stayed in use.

        Two that have expired count too, since the checksums that tell them apart do not last.
        """
        saves = [turn for turn in self._turns if turn.effect.act == Act.SAVE]
        return any(
            first.effect.at <= second.effect.at < self._used_until(first) - AT_ONCE
            or (
                self._lived_unseen(first, second)
                and not (self.readers(first) or self.readers(second))
            )
            for first in saves
            for second in saves
            if first.log is not second.log and not self._are_equal(first, second)
        )

    def is_had(self) -> bool:
        return any(self._has(alike, None) for alike in {turn.alike for turn in self._turns})

    def _has(self, alike: VersionName, also: Turn | None) -> bool:
        """Whether the subscriber has that version, once it has `also` heard one more change."""
        if not (heard := self._heard(alike, also)):
            return self._was_heard_elsewhere(turn for turn in self._turns if turn.alike == alike)
        last = max(heard, key=lambda turn: turn.stage)
        if not last.effect.hides or any(one.alike == alike for one in self._held(also)):
            return True
        return self._has_moved_past(last)

    def _has_moved_past(self, hiding: Turn) -> bool:
        """Whether a restart spared the version at a site that has since left it to a new copy."""
        cause, own = hiding.effect.cause, [t for t in self._turns if t.alike == hiding.alike]
        is_spared = any(one.is_heard and not (one.then or one.effect.hides) for one in own)
        copies = (one for one in own if one.effect.act == Act.COPY and not one.is_heard)
        staying = (one for one in copies if one.last.effect.cause != cause and self._is_live(one))
        return cause.real < 0 and is_spared and any(staying)

    def _is_unknown(self, turn: Turn) -> bool:
        same = [one for one in self._turns if self._bytes[one] == self._bytes[turn]]
        return not (any(one.is_heard for one in same) or self._was_heard_elsewhere(same))

    def _goes_with_held(self, turn: Turn) -> bool:
        """Whether the attempt that hid its version also hid another that the subscriber has."""
        staying = {one.alike for one in self._readable}
        ends = (one.then for one in self._held(turn) if one.alike not in (turn.alike, *staying))
        own = turn.effect.round
        return own.real < 0 and any(end and end.effect.round == own for end in ends)

    def _was_heard_elsewhere(self, turns: Iterable[Turn]) -> bool:
        """Whether any of their originals was heard in a log that is no longer followed."""
        names = (turn.version for turn in turns if turn.version[:2] not in self._places)
        return any(self._position.has(*name[:3]) for name in names)

    def _heard(self, alike: VersionName, also: Turn | None) -> list[Turn]:
        return [one for one in self._turns if one.alike == alike and (one is also or one.is_heard)]

    def _held(self, also: Turn | None) -> Iterator[Turn]:
        """Yields what each site was last heard to hold, unless it has expired there.

        An order holds for all sites once it is heard at one. So does an attempt, for the same
        bytes wherever it has hidden them. Other bytes may yet turn out to be the attempt's own.
        """
        heard = [turn for turn in self._turns if turn is also or turn.is_heard]
        orders = {t.version: t for t in sorted(heard, key=lambda t: t.stage) if t.effect.is_ordered}
        overtaken = {(self._bytes[t], t.effect.cause) for t in heard if t.effect.cause.real < 0}
        causes = {one.effect.cause for one in orders.values() if one.effect.hides}
        for turn in {turn.log: turn for turn in heard}.values():
            is_hidden = turn.effect.hides or orders.get(turn.version, turn).effect.hides
            for cause in (one.effect.cause for one in turn.later()):
                is_hidden |= cause in causes or (self._bytes[turn], cause) in overtaken
            if self._is_live(turn) and not is_hidden:
                yield turn

    def _as_told(self, turn: Turn, asking: Turn) -> tuple[VersionName, complex]:
        """It is equal for changes of which one stands for the other. See `_held`.

        A withdrawal need not wait for that of its rival.
        """
        with_rivals = turn.effect.is_ordered or asking.effect.hides
        return turn.alike if with_rivals else self._bytes[turn], turn.effect.cause

    def _is_live(self, turn: Turn) -> bool:
        """Whether its site kept the version until it was hidden. Only live fields ever are."""
        return turn.then.effect.hides if turn.then else turn in self._readable

    def _precedes(self, one: Turn, other: Turn, by_clocks: bool) -> bool:
        """A version is hidden before the next is saved, so their first orders say which is older.

        An order's stamp is above all that its site had heard, whatever its clock says.
        """
        if one.alike != other.alike and (_makes_way(one, other) or _makes_way(other, one)):
            return _makes_way(one, other)
        if one.version != other.version and self._stays(one) and self._stays(other):
            return False  # Neither replaced the other, so each keeps its place among the steps.
        first, second = self._place(one), self._place(other)
        if first[0] and first[:2] == second[:2] and one.alike != other.alike:
            if (own := self._first_order(one)) and (theirs := self._first_order(other)):
                return own < theirs
            return by_clocks and first < second
        return first < second

    def _stays(self, turn: Turn) -> bool:
        own = (one for one in self._turns if one.alike == turn.alike)
        return bool(self.readers(turn)) and not any(one.effect.hides for one in own)

    def _first_order(self, turn: Turn) -> float | None:
        own = (one.effect for one in self._turns if one.alike == turn.alike)
        return min((effect.cause.imag for effect in own if effect.is_ordered), default=None)

    def _place(self, turn: Turn) -> tuple[float, ...]:
        """What is done to known versions comes first, and a version that can be read comes last."""
        own = [one for one in self._turns if one.alike == turn.alike]
        stage = _stage_at_saving(turn, own) if turn.effect.version else turn.stage
        if any(one.is_heard for one in own):
            return 0, *stage
        saved_at = min((one.effect.act != Act.SAVE, one.effect.at) for one in own)[1]
        return 1, bool(self.readers(turn)), saved_at, turn.effect.act != Act.SAVE, *stage

    def _used_until(self, save: Turn) -> float:
        if save.then:
            return save.then.effect.at if save.then.effect.is_ordered else 0.0
        return math.inf if save in self._readable else 0.0

    def _are_equal(self, one: Turn, other: Turn) -> bool:
        return frozenset((one.version, other.version)) in self._equal

    def _join_equal_versions(self, logs: list[Log], field: int) -> None:
        """Those have the same bytes, or were hidden by one order, so they go with one event."""
        names = {turn.version for turn in self._turns}
        self._equal = {
            frozenset((name, other))
            for name in names
            for log in logs
            for fitting in log.equal_to(name, field, names)
            for other in _meant_among(set(fitting), self._turns)
        }
        for pair in self._equal:
            self._join(pair)
        for copy in filter(_is_untraced, self._turns):
            self._join({copy.version, self._original_of(copy).version})
        for saves in itertools.permutations(self._turns, 2):
            if self._went_uncompared(saves, field):
                self._join({turn.version for turn in saves})
        self._bytes = {turn: turn.alike for turn in self._turns}
        by_round: dict[complex, set[VersionName]] = {}
        staying = {self._bytes[turn] for turn in self._readable}  # These stand for no other bytes.
        for turn in (one for one in self._turns if one.effect.hides and one.effect.round.real > 0):
            if self._bytes[turn] not in staying:
                by_round.setdefault(turn.effect.round, set()).add(turn.version)
        for group in by_round.values():
            self._join(group)

    def _went_uncompared(self, pair: tuple[Turn, ...], field: int) -> bool:
        """Whether two saves have the same bytes, and one was gone before their sites could compare.

        Either one call hid both, or one expired and a site had not been able to ask the other.
        """
        own, other = (turn.checksum for turn in pair)
        if not (own and other) or pair[0].log is pair[1].log:
            return False
        if not (0 != own.value == other.value or field in own.shares(other)):
            return False
        first, second = (turn.last.effect for turn in pair)
        together = first.hides and second.hides and first.round == second.round != 0
        return together or self._lived_unseen(*pair)

    def _lived_unseen(self, one: Turn, other: Turn) -> bool:
        """Whether both lived until one expired, and the other's site was silent at first."""
        own, theirs = one.checksum, other.checksum
        if not (own and theirs and other.log.site in own.unasked):
            return False
        pairs = (one.last, own), (other.last, theirs)
        end = min(math.inf if last in self._readable else step.ended_at for last, step in pairs)
        is_hidden = any(last.effect.hides for last, _ in pairs)
        return max(own.saved_by, theirs.saved_by) < end < math.inf and not is_hidden

    def _join(self, versions: Iterable[VersionName]) -> None:
        names = {turn.alike for turn in self._turns if turn.version in versions}
        for turn in (one for one in self._turns if one.alike in names):
            turn.alike = min(names)

    def _original_of(self, copy: Turn) -> Turn:
        """A copy from before format 5 names none. It is of the version that was in use then."""

        def likelihood(turn: Turn) -> tuple[float, ...]:
            (number, act, _, at, *_), end = turn.effect, turn.last
            # What supersedes a version hides it at every site.
            first, last = sorted((end, copy.last), key=lambda one: one.stage)
            fits = last.stage != SUPERSEDED or first not in self._readable
            until = end.effect.at if end.effect.hides else math.inf
            was_in_use = at <= copy.effect.at, copy.effect.at <= until
            return fits, act == Act.SAVE, *was_in_use, at, until, end in self._readable, number

        saves = (turn for turn in self._turns if turn.effect.version)
        others = (t for t in saves if t.log != copy.log or t.effect.number <= copy.effect.number)
        return max(others, key=likelihood)


def _turns_in(log: Log, moment: Moment, field: int) -> list[Turn]:
    """A site has one version of a field at a time, so each order is for the one it saved last."""
    turns = list[Turn]()
    for effect in (one for one in log.effects.get(moment, ()) if field in one.variables):
        last, stage = turns[-1] if turns else None, Stage(SAVED)
        version = effect.version or (last.version if last else (*log.place, effect.number, 0))
        if effect.act == Act.SUPERSEDE:
            stage = SUPERSEDED
        elif effect.is_ordered:
            stage = effect.cause.real, effect.cause.imag
        elif not effect.version:  # Before format 5, an order had no name.
            stage = 0, max(turn.at for turn in (effect, *(t.effect for t in turns))), effect.number
        turns.append(Turn(log, effect, version, stage, version))
        if last:
            last.then = turns[-1]
    return turns


def _meant_among(fitting: set[VersionName], turns: list[Turn]) -> set[VersionName]:
    """A note of format 5 has no era. If a number was used again, it means the older version."""
    saved = {turn.version for turn in turns if turn.effect.act == Act.SAVE}
    return fitting - saved or fitting


def _makes_way(turn: Turn, other: Turn) -> bool:
    """Whether its version was hidden before the other was reinstated.

    Before format 5, a version could come back after a later one had been withdrawn.
    """
    end = turn if turn.effect.hides else turn.then
    if other.effect.act != Act.REINSTATE or not (end and end.effect.hides):
        return False
    is_earlier = not other.effect.is_ordered and end.effect.at < other.effect.at
    return turn.effect.act == Act.SUPERSEDE or is_earlier


def _stage_at_saving(save: Turn, alike: list[Turn]) -> Stage:
    """Equal bytes that were saved after the others had been reinstated come after that."""
    own = [turn for turn in alike if turn.version == save.version]
    until = min((turn.stage for turn in own if not turn.effect.version), default=SUPERSEDED)
    at = min(turn.effect.at for turn in own if turn.effect.version)
    earlier = (t for t in alike if t.effect.act == Act.REINSTATE and t.effect.at <= at)
    return max(((*turn.stage, 1) for turn in earlier if turn.stage < until), default=SAVED)


def _is_untraced(turn: Turn) -> bool:
    return turn.effect.act == Act.COPY and turn.version[:3] == (*turn.log.place, turn.effect.number)
