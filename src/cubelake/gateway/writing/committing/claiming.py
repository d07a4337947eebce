"""Which attempt an upload belongs to, and what it adds to its simulation's record. No I/O."""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Set
from typing import TypeVar

import numpy as np

from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.answering import head_of
from cubelake.gateway.simulations.calls import Key, Run
from cubelake.gateway.simulations.comparing import Elsewhere
from cubelake.gateway.writing.fields import Terms, UploadedField, key_of
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import MEMBERS_KEPT, OF_A_RUN
from cubelake.simulations import attempts
from cubelake.simulations.attempts import Attempt, Claims, claims_in

Kind = TypeVar("Kind", bound=Hashable)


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
        self._ranks = self._ranks_by(self._claims)

    @property
    def members(self) -> list[int]:
        return [*self._steps]

    def member_of(self, one: UploadedField) -> int:
        return self._member[one.variable]

    def rank_of(self, one: UploadedField) -> complex:
        """Returns the rank of the attempt that the field's step belongs to so far."""
        return self._ranks[self._member[one.variable], one.moment]

    def numbered(self, number: int) -> Attempt:
        return attempts.numbered(self._claims, self.run.base, number)

    def is_open_to(self, attempt: Attempt) -> bool:
        """Whether no higher attempt has taken any of its steps."""
        return not any(_is_lower(attempt.rank, rank) for rank in self._ranks.values())

    def is_new(self, attempt: Attempt) -> bool:
        return not (self._claims["rank"] == attempt.rank).any()

    def is_contested(self, attempt: Attempt, site: str, since: float) -> bool:
        """Whether another attempt has claimed steps at another site since that time.

        It may then be saving one of these steps at this very instant, unseen. Claims for other
        members count only as this attempt begins a member, which the other may be beginning too.
        """
        claims = self._claims
        others = (claims["site"] != attempts.code_of(site)) & (claims["rank"] != attempt.rank)
        others &= claims["stamp"] > since
        own = claims["rank"] == attempt.rank
        members = (attempts.is_for(claims, member) for member in self._steps)
        return bool(others.any()) and any(
            (others & alike).any() or not (own & alike).any() for alike in members
        )

    def refuse_if_lower(self, attempt: Attempt) -> None:
        for one in self.fields:
            if _is_lower(attempt.rank, rank := self.rank_of(one)):
                following = attempts.following(self._claims, self.run.base, 0.0, 0)
                raise Conflict(
                    f"{self._replaced(one, attempt, rank)}. If this job is the later one, give it"
                    f" attempt={following.number}"
                )

    def to_remember(self, attempt: Attempt) -> dict[str, tuple[int, int, float]]:
        """Returns what the writer is to give with its next uploads, as `Terms.remembered`."""
        codes = [*map(self._code_of, self._steps), self._code_of_run()]
        return dict.fromkeys(codes, attempt[:3])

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

    # An upload that names no attempt

    def by_attempt_continued(self, terms: Terms) -> list[tuple[Attempt, "RunUpload"]]:
        """Parts the members by the attempt that the job is in, or else by their current one.

        A job that may have forgotten a member is in no higher attempt than it has been in before.
        """
        is_full = sum(not code.startswith(OF_A_RUN) for code in terms.remembered) >= MEMBERS_KEPT
        most = terms.remembered.get(self._code_of_run()) if is_full else None

        def continued(member: int) -> Attempt:
            if (known := terms.remembered.get(self._code_of(member))) is None:
                known = attempts.highest(self._claims, self._is_of([member]))
                if most is None or not _is_lower(most.rank, known.rank):
                    return known
                known = most
            opened = self._opened_by(terms.job, self._is_of([member]))
            return opened if opened and _is_lower(known.rank, opened.rank) else known

        return self._parted_by(continued)

    def refuse_if_replaced(self, attempt: Attempt, unchanged: Set[Key], *, corrects: bool) -> None:
        """Keeps a job's new fields out of the steps that a later job has taken.

        An upload that `corrects` may change a step that only joined a higher attempt, since any
        connection that has once written the run stays in the attempt that it had then.
        """
        if self.is_open_to(attempt):
            return
        ranks = self._ranks_by(attempts.replacing(self._claims)) if corrects else self._ranks
        for one in (one for one in self.fields if one.key not in unchanged):
            if _is_lower(attempt.rank, rank := ranks[self._member[one.variable], one.moment]):
                raise Conflict(
                    f"{self._replaced(one, attempt, rank)}. If this upload is meant for that"
                    " attempt, name its `attempt`, or connect anew"
                )

    def claims_to_continue(self, attempt: Attempt, others: Elsewhere) -> tuple[Claims, int]:
        """Returns claims that give the attempt the steps which have no field yet.

        Other steps stay with the attempt that they have. It also returns the highest number that
        any of the steps will then have.
        """
        rows, ranks = [], set(self._ranks.values())
        if any(_is_lower(rank, attempt.rank) for rank in ranks):
            last = max(one.moment for one in self.fields)
            here, ranks = self._view.steps_with_fields(self.run.name, self.first, last), set()
            for member, moments in self._steps.items():
                own = np.array([self._ranks[member, at] for at in moments.pairs()])
                taken = np.isin(moments.sortable(), here.get(member, ()))
                taken |= others.has_fields(self.run, member, moments) | (own >= attempt.rank)
                self._refuse_if_before(attempt, member, moments[~taken], others)
                rows.append(attempts.claim_steps(attempt, member, moments[~taken]))
                ranks.update(own[taken].tolist())
        claims, numbers = attempts.joined(rows), [self._ranked(rank).number for rank in ranks]
        if not len(claims):
            return claims, max(numbers)
        # Before format 4 every claim hides, and a silent site may have begun to write the run.
        if unsafe := set(others.silent) if self._view.format < 4 else others.perhaps_older:
            raise Unavailable(
                f"{min(unsafe)} cannot be asked whether it has these steps, and the lake is being"
                f" upgraded. Nothing was saved: try again later, or give attempt={attempt.number}"
            )
        claims = attempts.continuing(claims) if self._view.format >= 4 else claims
        return claims, max([attempt.number, *numbers])

    def _refuse_if_before(
        self, attempt: Attempt, member: int, steps: Moments, others: Elsewhere
    ) -> None:
        """A job goes on alone from where its attempt began. Earlier steps may be elsewhere."""
        if not (len(steps) and (silent := self.silent_writers(others))):
            return
        own = self._is_of([member]) & (self._claims["rank"] == attempt.rank)
        if own.any() and steps.sortable()[0] < self._claims["first"][own].min():
            raise Unavailable(
                f"{min(silent)} has steps of this run, and cannot be asked whether these are of an"
                f" attempt before {attempt.number}. Nothing was saved: try again later, or name the"
                " `attempt` that they belong to"
            )

    # An upload with `supersede`

    def without_constants(self, unchanged: Set[Key], others: Elsewhere) -> "RunUpload | None":
        """Leaves out the repeated fields that come first, if their variables have no other time.

        A restart writes its orography again, under the date on which the run began.
        """
        end = max(self.head(others) or self.first, *(one.moment for one in self.fields))
        times: defaultdict[int, set[Moment]] = defaultdict(set)
        for one in self.fields:
            times[one.variable].add(one.moment)
        for one in sorted(self.fields, key=lambda one: one.moment):
            is_lone = one.key in unchanged and len(times[one.variable]) == 1 and one.moment < end
            if not is_lone or self._has_other_times(one, others):
                rest = [other for other in self.fields if other.moment >= one.moment]
                return self if one.moment == self.first else RunUpload(self._view, self.run, rest)
        return None

    def by_attempt_opened(self, job: int) -> list[tuple[Attempt | None, "RunUpload"]]:
        """Parts the members by the attempt that the job has opened, for them or else for others."""
        latest = self._opened_by(job, attempts.is_in_forecast(self._claims, self.run.base))

        def opened(member: int) -> tuple[Attempt | None, bool]:
            own = self._opened_by(job, self._is_of([member]))
            return own or latest, own is None

        return [(own, upload) for (own, _), upload in self._parted_by(opened)]

    def next_attempt(self, job: int, now: float) -> Attempt:
        return attempts.following(self._claims, self.run.base, now, job)

    def has_restarted(self, own: Attempt, *, these_members: bool) -> bool:
        """Whether the job has done more in its attempt than go further than the run had."""
        claims = (self._claims["rank"] == own.rank) & (self._claims["job"] == own.job)
        return bool((claims & self._is_of(self.members) if these_members else claims).any())

    def has_left(self, own: Attempt, terms: Terms) -> bool:
        """Whether these steps have passed from that attempt only to higher ones of the same job."""
        return not self.is_open_to(own) and not any(
            _is_lower(own.rank, rank)
            and _is_lower(terms.remembered.get(self._code_of(member), own).rank, rank)
            for (member, _), rank in self._ranks.items()
        )

    def last_step_of(self, own: Attempt) -> Moment | None:
        """Returns how far the attempt is known to have come with these members."""
        claimed = self._is_of(self.members) & (self._claims["rank"] == own.rank)
        lasts = self._claims["last"][claimed & ~attempts.is_open_ended(self._claims)]
        return (int(lasts.max().real), int(lasts.max().imag)) if len(lasts) else None

    def _has_other_times(self, one: UploadedField, others: Elsewhere) -> bool:
        variables, (base, lead) = [self._view.variable(one.variable)], one.moment
        start = -math.inf if self.run.base is None else self.run.base, -math.inf
        spans = (start, (base, lead - 1)), ((base, lead + 1), attempts.end_of(self.run.base))
        here = any(self._view.last_of_series(variables, *span)[0] for span in spans)
        return here or others.latest.get((self.run, one.variable), one.moment) != one.moment

    # For all kinds

    def _ranked(self, rank: complex) -> Attempt:
        among = attempts.is_in_forecast(self._claims, self.run.base)
        return attempts.highest(self._claims, among & (self._claims["rank"] == rank))

    def _ranks_by(self, claims: Claims) -> dict[tuple[int, Moment], complex]:
        found: dict[tuple[int, Moment], complex] = {}
        for member, moments in self._steps.items():
            ranks = attempts.ranks_at(claims, member, moments.sortable()).tolist()
            found |= zip(((member, at) for at in moments.pairs()), ranks, strict=True)
        return found

    def _replaced(self, one: UploadedField, attempt: Attempt, rank: complex) -> str:
        return (
            f"{key_of(self._view, one)} belongs to attempt {self._ranked(rank).number}, which has"
            f" replaced this job's attempt {attempt.number}"
        )

    def _parted_by(self, kind_of: Callable[[int], Kind]) -> list[tuple[Kind, "RunUpload"]]:
        kinds = {member: kind_of(member) for member in self._steps}
        if len(distinct := dict.fromkeys(kinds.values())) == 1:
            return [(kind, self) for kind in distinct]
        fields = defaultdict(list)
        for one in self.fields:
            fields[kinds[self._member[one.variable]]].append(one)
        return [(kind, RunUpload(self._view, self.run, own)) for kind, own in fields.items()]

    def _is_of(self, members: list[int]) -> np.ndarray:
        own = np.isin(self._claims["member"], np.array([*members, attempts.EVERY_MEMBER], "<u8"))
        return own & attempts.is_in_forecast(self._claims, self.run.base)

    def _opened_by(self, job: int, among: np.ndarray) -> Attempt | None:
        codes = self._claims["job"]
        own = among & ((codes == job) | (codes == going_further(job)))
        return attempts.highest(self._claims, own)._replace(job=job) if job and own.any() else None

    def _code_of(self, member: int) -> str:
        """Leaves out the project, since one that was in doubt changes."""
        return f"{attempts.code_of(f'{self.run.name} {self.run.base} {member}') >> 16:x}"

    def _code_of_run(self) -> str:
        return OF_A_RUN + self._code_of(attempts.EVERY_MEMBER)

    def silent_writers(self, others: Elsewhere) -> set[str]:
        """Returns the silent sites that are known to have written the run."""
        known = self._view.record(self.run.of_record).sites | others.writers
        return {
            site
            for site in others.silent
            if site in known
            or self._view.is_written_at(self.run.name, site)
            or others.last_heard.get((self.run, site))
        }

    def head(self, others: Elsewhere) -> Moment | None:
        heads = head_of(self._view, self.run), others.heads.get(self.run)
        return max(filter(None, heads), default=None)


def going_further(job: int) -> int:
    """Stands for the job in claims that hide nothing, so that its additions stay additions."""
    return job and attempts.code_of(f"{job} goes further")


def _is_lower(rank: complex, other: complex) -> bool:
    return (rank.real, rank.imag) < (other.real, other.imag)
