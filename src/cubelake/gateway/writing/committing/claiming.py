"""Which attempt an upload belongs to, and what it adds to its simulation's record. No I/O."""

from collections import defaultdict
from collections.abc import Set

import numpy as np

from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.simulations.calls import Run
from cubelake.gateway.simulations.comparing import Elsewhere, Key, head_of
from cubelake.gateway.writing.fields import Terms, UploadedField, key_of
from cubelake.model.moments import Moment, Moments
from cubelake.simulations import attempts
from cubelake.simulations.attempts import Attempt, Claims, claims_in


class RunUpload:
    """The fields that one upload has of one simulation."""

    def __init__(self, view: View, run: Run, fields: list[UploadedField]) -> None:
        self._view, self.run, self.fields = view, run, fields
        self._claims = claims_in(view.record(run.of_record).claims)
        self.first = min(one.moment for one in fields)
        numbers = {one.variable for one in fields}
        self._member = {number: attempts.member_of(view.variable(number)) for number in numbers}
        steps: defaultdict[int, set[Moment]] = defaultdict(set)
        for one in fields:
            steps[self._member[one.variable]].add(one.moment)
        self._steps = {member: Moments.of(sorted(steps[member])) for member in sorted(steps)}
        self._ranks: dict[tuple[int, Moment], complex] = {}
        for member, moments in self._steps.items():
            ranks = attempts.ranks_at(self._claims, member, moments.sortable()).tolist()
            self._ranks |= zip(((member, at) for at in moments.pairs()), ranks, strict=True)

    def rank_of(self, one: UploadedField) -> complex:
        """Returns the rank of the attempt that the field's step belongs to so far."""
        return self._ranks[self._member[one.variable], one.moment]

    def numbered(self, number: int) -> Attempt:
        return attempts.numbered(self._claims, self.run.base, number)

    def current(self) -> Attempt:
        """Returns the highest attempt of the upload's members."""
        return attempts.highest(self._claims, self._is_of(list(self._steps)))

    def is_new(self, attempt: Attempt) -> bool:
        return not (self._claims["rank"] == attempt.rank).any()

    def is_contested(self, attempt: Attempt, site: str, since: float) -> bool:
        """Whether another attempt has claimed steps at another site since that time.

        It may then be saving one of these steps at this very instant, unseen.
        """
        claims = self._claims
        others = (claims["site"] != attempts.code_of(site)) & (claims["rank"] != attempt.rank)
        return bool((others & (claims["stamp"] > since)).any())

    def next_number(self) -> int:
        return attempts.following(self._claims, self.run.base, 0.0, 0).number

    def refuse_if_lower(self, attempt: Attempt) -> None:
        for one in self.fields:
            if _is_lower(attempt.rank, rank := self.rank_of(one)):
                higher = attempts.highest(self._claims, self._claims["rank"] == rank)
                raise Conflict(
                    f"{key_of(self._view, one)} belongs to attempt {higher.number}, which has"
                    f" replaced this job's attempt {attempt.number}. If this job is the later one,"
                    f" give it attempt={self.next_number()}"
                )

    def choose_attempt(
        self, terms: Terms, changed: Set[Key], unchanged: Set[Key], others: Elsewhere, now: float
    ) -> Attempt | None:
        """Returns the upload's attempt, or None if it only continues what is there.

        The lake has the keys `changed` with other bytes, and those `unchanged` with the same.
        """
        if terms.attempt is not None:
            return self.numbered(terms.attempt)
        if not terms.supersede:
            return None
        news = [one for one in self.fields if one.key not in unchanged]
        if (own := self._opened_by(terms.job)) and self._goes_on(own, terms, changed, news, others):
            return own
        if self._only_adds(news, others):
            return None
        return attempts.following(self._claims, self.run.base, now, terms.job)

    def claims_for(self, attempt: Attempt, *, onwards: bool) -> Claims:
        """Returns the claims that the attempt does not have yet."""
        rows = []
        for member, moments in self._steps.items():
            own = self._is_of([member]) & (self._claims["rank"] == attempt.rank)
            is_open = own & attempts.is_open_ended(self._claims)
            if onwards and not (self._claims["first"][is_open] <= complex(*self.first)).any():
                rows.append(attempts.claim_onwards(attempt, member, self.first, self.run.base))
            # An attempt without a number also claims each step, to show how far its job has come.
            if attempt.job or not onwards:
                claimed = attempts.chosen(self._claims, own & ~is_open if attempt.job else own)
                unclaimed = attempts.ranks_at(claimed, member, moments.sortable()) == 0
                rows.append(attempts.claim_steps(attempt, member, moments[unclaimed]))
        return attempts.joined(rows if attempt.rank else [])

    def claims_to_continue(self, others: Elsewhere) -> Claims:
        """Returns claims that give new steps to each member's current attempt.

        They must replace nothing, so they take only steps later than any site has.
        """
        if others.silent or not len(self._claims):
            return attempts.joined([])
        head, rows = self._head(others), []
        for member, moments in self._steps.items():
            current = attempts.highest(self._claims, self._is_of([member]))
            later = (at for at in moments.pairs() if head is None or at > head)
            own = Moments.of(at for at in later if self._ranks[member, at] != current.rank)
            rows.append(attempts.claim_steps(current, member, own))
        return attempts.joined(rows)

    def _is_of(self, members: list[int]) -> np.ndarray:
        own = np.isin(self._claims["member"], np.array([*members, attempts.EVERY_MEMBER], "<u8"))
        return own & attempts.is_in_forecast(self._claims, self.run.base)

    def _opened_by(self, job: int) -> Attempt | None:
        own = self._is_of(list(self._steps)) & (self._claims["job"] == job)
        return attempts.highest(self._claims, own) if job and own.any() else None

    def _goes_on(
        self,
        own: Attempt,
        terms: Terms,
        changed: Set[Key],
        news: list[UploadedField],
        others: Elsewhere,
    ) -> bool:
        """Whether a job that passes `supersede` again is still the attempt that it opened.

        Files are, in any order, unless they change what that attempt saved. A running job is while
        it goes forwards, even if it has been replaced meanwhile and so will be refused.
        """
        replaced = any(_is_lower(own.rank, self.rank_of(one)) for one in self.fields)
        if not terms.running:
            redone = (one for one in news if one.key in changed and self.rank_of(one) == own.rank)
            return not (replaced or any(redone))
        steps = (self._claims["rank"] == own.rank) & ~attempts.is_open_ended(self._claims)
        goes_forwards = bool((self._claims["last"][steps] < complex(*self.first)).all())
        return goes_forwards and (replaced or not self._goes_back(news, others))

    def _only_adds(self, news: list[UploadedField], others: Elsewhere) -> bool:
        """Whether the upload only repeats steps, or adds variables to the run as it stands.

        So a file for each variable makes one attempt, and any file can be sent twice.
        """
        head = self._head(others)
        if head is None or head < self.first or self._goes_back(news, others):
            return False
        return not (news and others.silent) or all(self._ranks.values())

    def _goes_back(self, news: list[UploadedField], others: Elsewhere) -> bool:
        """Whether any site has one of these variables at the time of its new field, or later."""
        numbers = sorted({one.variable for one in news})
        variables = [self._view.variable(number) for number in numbers]
        lasts = self._view.last_of_series(variables, self.first, attempts.end_of(self.run.base))
        here = dict(zip(numbers, lasts, strict=True))
        return any(
            latest and one.moment <= latest
            for one in news
            for latest in (here[one.variable], others.latest.get((self.run, one.variable)))
        )

    def _head(self, others: Elsewhere) -> Moment | None:
        heads = head_of(self._view, self.run), others.heads.get(self.run)
        return max(filter(None, heads), default=None)


def _is_lower(rank: complex, other: complex) -> bool:
    return (rank.real, rank.imag) < (other.real, other.imag)
