"""Judges an upload's steps by the rules for attempts, and finds its claims. No I/O."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Set
from typing import NamedTuple

import numpy as np

from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.ingest.fields import Terms, UploadedField, key_of
from cubelake.gateway.runs.calls import Key, Occupants, Run, Span
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.gateway.runs.occupants import occupants_of
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.runs import attempts
from cubelake.runs.attempts import (
    Attempt,
    Claims,
    Rank,
    Ranks,
    Senders,
    claims_in,
    has_no_number,
    rank_from,
)
from cubelake.runs.ranking import Ranking
from cubelake.runs.scopes import Scope, Scopes, variable_code

MemberStep = tuple[int, Moment]
SCOPES_TRIED = 16  # of a job's latest claims, to find those that its next step lengthens


class HalfStep(Conflict):
    """The fields would be accepted together with the rest of their step."""


class Likeness(NamedTuple):
    """The upload's keys that the lake has."""

    changed: Set[Key]
    unchanged: Set[Key]
    unknown: Set[Key] = frozenset()  # Those of the unchanged that are lost, and may have differed.
    matched: Set[Key] = frozenset()  # Those of the changed of which one rival has the same bytes.


class _Kind(NamedTuple):
    """All of a claim but its keys. See Scope."""

    attempt: Attempt
    repeats: Rank | None = None
    counted: tuple[str, ...] = ()

    def scope(self, variables: frozenset[int]) -> Scope:
        return Scope(variables, self.repeats, counted=self.counted)


class RunUpload:
    """The fields that one upload has of one run."""

    def __init__(self, view: View, run: Run, fields: list[UploadedField], terms: Terms) -> None:
        self._view, self.run, self.fields, self._terms = view, run, fields, terms
        record = view.record(run.of_record)
        self._claims, self._scopes = claims_in(record.claims), record.scopes
        numbers = {one.variable for one in fields}
        members = {number: attempts.member_of(view.variable(number)) for number in numbers}
        self.members = set(members.values())
        self._steps = defaultdict[MemberStep, list[UploadedField]](list)
        for one in fields:
            self._steps[members[one.variable], one.moment].append(one)
        moments = sorted({one.moment for one in fields})
        self._span = Span(run, moments[0], moments[-1])
        self._places = {moment: at for at, moment in enumerate(moments)}
        self._ranking = Ranking(self._claims, self._scopes, Moments.of(moments))
        self._ranks = self._by_key(self._ranking.of)
        self._step_ranks = {member: self._ranking.of_steps(member) for member in self.members}
        self._highest = attempts.highest_of_run(self._claims, run.base)
        self.attempt = attempts.numbered(self._claims, run.base, terms.attempt or 0)
        self._own = rank_from(self.attempt.rank)
        self._there = dict[MemberStep, list[Occupants]]()
        self._counted: tuple[str, ...] = ()  # as in Scope
        self.replaced = set[Key]()  # whose saved fields give way to this attempt
        self.taken_over = set[Key]()  # those, and the others that pass to it with new bytes
        self.repeated = set[Key]()  # whose saved bytes pass to it
        self.joining = set[Key]()  # with new bytes, in steps that another attempt has a field in
        self.fresh = set[Key]()  # that no site which answered can read
        self.may_repeat = set[Key]()  # those of the fresh that no attempt as high has had
        self.saved_before = set[Key]()  # those of them that a lower attempt has had
        self.first_of_attempt = set[Key]()  # in steps where the attempt has no field yet
        self.unnumbered = dict[Key, Senders]()  # new bytes with no number, for an attempt's keys
        self.takes_saved_keys = False  # whether any pass to this attempt, changed or not
        self._claimed = defaultdict[tuple[_Kind, int], list[Key]](list)  # by kind and member

    def occupants(self, others: Elsewhere | None = None) -> dict[MemberStep, list[Occupants]]:
        """Returns what each of the steps has already, here and at the other sites."""
        found = defaultdict[MemberStep, list[Occupants]](list)
        here = occupants_of(self._view, self._span, self.members, (one.key for one in self.fields))
        for one in here + (others.occupants.get(self.run, []) if others else []):
            for moment in Moments.unpack(one.moments).pairs():
                if (step := (one.member, moment)) in self._steps:
                    found[step].append(one._replace(rank=one.rank or self._rank_of_step(step)))
        return found

    def rank_of(self, key: Key) -> Rank:
        """Returns the highest claim on one of its keys, before the upload."""
        return self._ranks[key]

    def in_steps_of_its_attempt(self) -> Iterator[UploadedField]:
        """Yields the fields of the steps that this site serves from the upload's attempt."""
        # Before format 5, attempt 0 made no claims.
        unclaimed = rank_from(attempts.NO_NUMBER) if self._terms.attempt == 0 else None
        for step, there in self.occupants().items():
            shown = (one for one in there if one.is_readable)
            if any(
                one.rank == self._own or (one.is_sent and one.rank == unclaimed) for one in shown
            ):
                yield from self._steps[step]

    def in_steps_of_higher_attempts(self) -> Iterator[UploadedField]:
        for step, fields in self._steps.items():
            yield from fields if self._own < self._top(step, fields) else ()

    def in_numbered_steps(self) -> Iterator[UploadedField]:
        """Yields the fields of the steps that the site serves from this attempt or a higher."""
        for step, there in self.occupants().items():
            ranks = (one.rank for one in there if one.is_readable and one.rank)
            if any(rank >= self._own and not has_no_number(rank) for rank in ranks):
                yield from self._steps[step]

    def judge(self, keys: Likeness, others: Elsewhere) -> None:
        """Raises Conflict if any step breaks a rule. Other bytes may still need `replace`."""
        self._counted = tuple(sorted(others.holders.difference(others.silent)))
        self.fresh = {one.key for one in self.fields}.difference(keys.changed, keys.unchanged)
        if self._terms.attempt is not None:
            self._there = self.occupants(others)
            self.may_repeat = {key for key in self.fresh if self._ranks[key] < self._own}
            self.saved_before = {key for key in self.may_repeat if self._ranks[key] >= (0, 0)}
            repeats = keys.unchanged or keys.matched
            last_changes = self._by_key(self._ranking.by_last_change().of) if repeats else {}
            for step, fields in self._steps.items():
                self._judge_numbered(step, fields, keys, last_changes)
            return
        if not self._terms.replace:
            self._refuse_if_restarted([one for one in self.fields if one.key not in keys.unchanged])
        for (member, _), fields in self._steps.items():
            self._claim_without_number(member, [f for f in fields if f.key not in keys.unchanged])

    def _judge_numbered(
        self,
        step: MemberStep,
        fields: list[UploadedField],
        keys: Likeness,
        last_changes: dict[Key, Rank],
    ) -> None:
        own, ranks, there, member = self._own, self._ranks, self._there.get(step, []), step[0]
        doubted = {one.key for one in fields if one.key in keys.unknown and ranks[one.key] < own}
        fresh = [one for one in fields if one.key not in keys.unchanged or one.key in doubted]
        changed = [one for one in fresh if one.key in keys.changed or one.key in doubted]
        if own < self._top(step, fields) and not fresh:
            return
        self._refuse_if_lower(step, fresh, changed)
        lacking = any(one.is_readable and not one.is_sent and one.rank != own for one in there)
        is_whole = not lacking and (not there or any(one.is_sent for one in there))
        has_begun = any(one.rank == own for one in there)
        staying = (one.rank for one in there if one.is_readable or not (one.is_sent or has_begun))
        if any(one.is_readable and self._is_of_another(one.rank) for one in there):
            self.joining.update(one.key for one in fresh)
        if is_whole and all(self._outranks(ranks[one.key]) for one in changed):
            self.replaced.update(one.key for one in changed)
            self.taken_over.update(one.key for one in fresh if self._outranks(ranks[one.key]))
            new = [one for one in fresh if one.key not in keys.matched]
            self._claim(_Kind(self.attempt), member, new)
            is_ahead = any(one.rank and one.is_readable and one.rank < own for one in there)
            for one in set(fields).difference(new):
                if self._outranks(ranks[one.key]) or (is_ahead and ranks[one.key] == own > (0, 0)):
                    self.repeated.add(one.key)
                    kind = _Kind(self.attempt, last_changes[one.key], self._counted)
                    self._claim(kind, member, [one])
            self.takes_saved_keys |= any(one.rank and self._outranks(one.rank) for one in there)
        elif not changed and not any(map(self._is_of_another, staying)):
            self._claim(_Kind(self.attempt), member, fresh)
        elif self._terms.replace:
            self._claim_without_number(member, fresh)
        elif fresh and all(self._outranks(ranks[one.key]) for one in changed):
            raise HalfStep(
                f"{key_of(self._view, (changed or fresh)[0])} is of a step with other fields, which"
                f" attempt {self.attempt.number} does not bring. Nothing was saved: send the whole"
                f" step in one upload, or first call `restart` with attempt={self.attempt.number}."
                " To correct only these fields, pass `replace`. To add a variable, give the step's"
                " attempt or none"
            )
        if not any(one.is_readable and one.rank == own for one in there):
            self.first_of_attempt.update(one.key for one in fields)

    def _is_of_another(self, rank: Rank | None) -> bool:
        return rank is not None and rank != self._own and not has_no_number(rank)

    def _outranks(self, rank: Rank) -> bool:
        if has_no_number(rank) and self._own < rank_from(self._highest.rank):
            return False
        return self._own > max(rank, (0, 0))

    def _top(self, step: MemberStep, fields: list[UploadedField]) -> Rank:
        """Returns the highest attempt that has written the step, or restarted these fields."""
        numbered = (rank for one in fields if not has_no_number(rank := self._ranks[one.key]))
        return max([self._rank_of_step(step), *numbered])

    def _refuse_if_lower(
        self, step: MemberStep, fresh: list[UploadedField], changed: list[UploadedField]
    ) -> None:
        number, highest = self.attempt.number, self._highest
        if fresh and self._own < (top := self._top(step, self._steps[step])):
            raise Conflict(
                f"{key_of(self._view, fresh[0])} belongs to attempt {self._number_of(top)}, which"
                f" has replaced this job's attempt {number}. If this job is the later one, give it"
                f" attempt={highest.number + 1}"
            )
        barred = [one for one in changed if has_no_number(self._ranks[one.key])]
        barred += [one for one in fresh if self._own < self._ranks[one.key]]
        if barred and self._own < rank_from(highest.rank):
            raise Conflict(
                f"{key_of(self._view, barred[0])} was saved with no number, and attempt {number} is"
                f" below the run's highest. To replace it, give at least attempt={highest.number}"
            )

    def _refuse_if_restarted(self, fresh: list[UploadedField]) -> None:
        restarts = self._by_key(self._ranking.of_restarts)
        for one in fresh:
            if not has_no_number(rank := restarts[one.key]):
                raise Conflict(
                    f"{key_of(self._view, one)} is in a range that attempt {self._number_of(rank)}"
                    " has restarted. If this upload belongs to that restart, give"
                    f" attempt={self._number_of(rank)}. If it is a correction, pass `replace`"
                )

    def _claim_without_number(self, member: int, fields: list[UploadedField]) -> None:
        """Keeps the attempts below the run's highest from hiding them."""
        self._claim(_Kind(below := attempts.just_below(self._highest)), member, fields)
        for one in fields:
            if (rank := self._ranks[one.key]) > rank_from(below.rank):
                self.unnumbered[one.key] = Senders(rank_from(below.rank), rank)

    def _claim(self, kind: _Kind, member: int, fields: list[UploadedField]) -> None:
        """It claims a key again, to tell that this site holds it."""
        if fields:
            self._claimed[kind, member] += [one.key for one in fields]

    # The claims that follow from `judge`

    def claims(self) -> tuple[Claims, Scopes]:
        rows, scopes = [], Scopes()
        for (kind, member), keys in self._claimed.items():
            for variables, moments in self._by_moments(keys):
                for some in self._as_claimed_before(variables, kind, member):
                    scope = kind.scope(some)
                    scopes[code := scope.code] = scope
                    rows.append(attempts.claim_steps(kind.attempt, member, moments, code))
        return attempts.joined(rows), {c: one for c, one in scopes.items() if c not in self._scopes}

    @property
    def is_new(self) -> bool:
        """Whether no site has heard of its attempt."""
        return not (self._claims["rank"] == self.attempt.rank).any()

    def _by_moments(self, keys: list[Key]) -> Iterator[tuple[frozenset[int], Moments]]:
        moments, alike = defaultdict[int, list[Moment]](list), defaultdict(list)
        for number, moment in sorted(set(keys)):
            moments[number].append(moment)
        for number, own in moments.items():
            alike[tuple(own)].append(variable_code(self._view.variable(number)))
        return ((frozenset(codes), Moments.of(own)) for own, codes in alike.items())

    def _as_claimed_before(
        self, variables: frozenset[int], kind: _Kind, member: int
    ) -> Iterator[frozenset[int]]:
        """Parts the variables, so that hourly and daily ones each lengthen a claim of their own."""
        claims = self._claims
        is_own = (claims["member"] == member) & (claims["rank"] == kind.attempt.rank)
        latest = claims["scope"][is_own][np.argsort(claims["stamp"][is_own])][::-1]
        for code in latest[:SCOPES_TRIED].tolist():
            known = self._scopes.get(code, Scope())
            is_alike = known == kind.scope(known.variables)
            if is_alike and known.variables and known.variables <= variables:
                variables -= known.variables
                yield known.variables
        if variables:
            yield variables

    def _by_key(self, ranks_of: Callable[[Variable], Ranks]) -> dict[Key, Rank]:
        numbers = {one.variable for one in self.fields}
        ranks = {number: ranks_of(self._view.variable(number)) for number in numbers}
        places = self._places
        return {f.key: rank_from(ranks[f.variable].item(places[f.moment])) for f in self.fields}

    def _rank_of_step(self, step: MemberStep) -> Rank:
        return rank_from(self._step_ranks[step[0]].item(self._places[step[1]]))

    def _number_of(self, rank: Rank) -> int:
        return attempts.highest(self._claims, self._claims["rank"] == complex(*rank)).number
