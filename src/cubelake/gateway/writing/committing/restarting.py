"""What `supersede` means with no number. No I/O.

An upload restarts its run if it changes a field, or takes a variable back to a step that is not
there. Any other hides nothing. If the lake cannot tell which it is, the upload is refused.
"""

from collections import defaultdict
from collections.abc import Set
from typing import NamedTuple

from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.calls import Key, Span
from cubelake.gateway.simulations.comparing import Elsewhere, on_any_grid
from cubelake.gateway.simulations.standing import standing_at
from cubelake.gateway.writing.committing.claiming import RunUpload, going_further
from cubelake.gateway.writing.fields import Terms, UploadedField, key_of
from cubelake.model.moments import Moment, Moments
from cubelake.simulations import attempts
from cubelake.simulations.attempts import Attempt


class Chosen(NamedTuple):
    """Some members' fields, and the attempt that the upload names or opens for them."""

    upload: RunUpload
    attempt: Attempt
    earlier: Attempt | None = None  # that the same job had opened


class Likeness(NamedTuple):
    """The upload's keys that the lake has."""

    changed: Set[Key]
    unchanged: Set[Key]
    unknown: Set[Key]  # Those of the unchanged that are lost, and may have had other bytes.
    added: Set[Key] = frozenset()  # Those of the unchanged that this job had sent as additions.


class Restarter:
    """Judges the fields of some members, which their job has one attempt for, or none."""

    def __init__(
        self, view: View, upload: RunUpload, terms: Terms, others: Elsewhere, keys: Likeness
    ) -> None:
        self._view, self._upload, self._terms = view, upload, terms
        self._others, self._keys = others, keys
        self._news = [one for one in upload.fields if one.key not in keys.unchanged]

    def choose(self, earlier: Attempt | None, now: float) -> list[Chosen]:
        """Returns the fields that claim steps. The rest only repeat, or add to steps."""
        upload, terms = self._upload, self._terms
        is_over = earlier and (upload.has_left(earlier, terms) or self._starts_again(earlier))
        own = None if is_over else earlier
        attempt = own or upload.next_attempt(terms.job, now)
        restart = [Chosen(upload, attempt, earlier)]
        if own and (self._joins_its_restart(own) or not upload.is_open_to(own)):
            return restart  # The job stays in its attempt, and is refused if that was replaced.
        if any(one.key in self._keys.changed for one in self._news):
            return restart
        # Gateways that know no format 4 find a running model's attempt only by its job's own code.
        is_plain = terms.running and self._view.format < 4
        onwards = attempt if is_plain else attempt._replace(job=going_further(terms.job))
        if own and terms.running and all(upload.rank_of(one) == own.rank for one in upload.fields):
            return [Chosen(upload, onwards, earlier)]  # Its claims show how far it has come.
        news = [one for one in self._news if not (own and upload.rank_of(one) == own.rank)]
        heads, there, on_other_grids = self._standing() if news else ({}, set(), set())
        if any(one.key in on_other_grids for one in news):
            return restart
        head = upload.head(self._others)
        follows_all = head is None or head < upload.first
        if news and (silent := upload.silent_writers(self._others)):
            if follows_all and not any(map(self._had_more, silent)):
                return restart  # The job has moved, and this site goes on alone.
            raise Unavailable(
                f"{min(silent)} has steps of this run, and cannot be asked whether this upload"
                f" restarts it. {self._way_on(attempt)}"
            )
        absent = [one for one in news if (upload.member_of(one), one.moment) not in there]
        further = [one for one in absent if one.moment > heads.get(upload.member_of(one), _NEVER)]
        earlier_steps = [*set(absent).difference(further)]
        if self._goes_back(earlier_steps):
            return restart
        if not own:
            self._refuse_if_unclear(earlier_steps, attempt)
        # Gateways that know no format 4 find a job's attempt only by the job's own code.
        if further and (head is None or (follows_all and self._view.format < 4)):
            return restart
        return [Chosen(later, onwards, earlier) for later in self._from_each_first(further)]

    def _joins_its_restart(self, own: Attempt) -> bool:
        """A further member may come out unchanged. A file that repeats none of it may add to it."""
        upload, repeated = self._upload, self._keys.unchanged - self._keys.added
        may_add = not (
            self._terms.running
            or any(one.key in repeated and upload.rank_of(one) != own.rank for one in upload.fields)
            or upload.silent_writers(self._others)
        )
        return upload.has_restarted(own, these_members=may_add)

    def _starts_again(self, own: Attempt) -> bool:
        """Whether the job changes a field of its attempt, or its model goes back in time."""
        upload = self._upload
        changed = (one for one in self._news if one.key in self._keys.changed)
        if any(upload.rank_of(one) == own.rank for one in changed):
            return True
        if not self._terms.running or (last := upload.last_step_of(own)) is None:
            return False
        if not upload.is_open_to(own):
            return upload.first < last
        return upload.first <= last or self._goes_back(self._news)

    def _goes_back(self, fields: list[UploadedField]) -> bool:
        """Whether any site has one of these variables at the time of its field, or later."""
        view, run = self._view, self._upload.run
        numbers = sorted({one.variable for one in fields})
        variables, end = [view.variable(number) for number in numbers], attempts.end_of(run.base)
        lasts = view.last_of_series(variables, self._upload.first, end)
        latest = {
            number: max(last or _NEVER, self._others.latest.get((run, number), _NEVER))
            for number, last in zip(numbers, lasts, strict=True)
        }
        return any(one.moment <= latest[one.variable] for one in fields)

    def _standing(self) -> tuple[dict[int, Moment], set[tuple[int, Moment]], set[Key]]:
        """Returns, for all sites together, each member's last readable step, the members' readable
        steps among the upload's, and the keys that are readable on another grid."""
        upload, fields = self._upload, self._upload.fields
        places = {number: at for at, number in enumerate(sorted({one.variable for one in fields}))}
        variables = [self._view.variable(number) for number in places]
        span = Span(upload.run, upload.first, max(one.moment for one in fields))
        asked = [(places[one.variable], one.moment) for one in fields]
        here = standing_at(self._view, span, variables, asked)
        heads, there = dict[int, Moment](), set[tuple[int, Moment]]()
        for site in here, *self._others.standings.get(upload.run, ()):
            heads |= {member: max(at, heads.get(member, at)) for member, at in site.heads.items()}
            for member, packed in site.steps.items():
                there.update((member, at) for at in Moments.unpack(packed).pairs())
        on_other_grids = {fields[at].key for at in here.on_other_grids}
        return heads, there, on_other_grids | self._others.on_other_grids

    def _had_more(self, site: str) -> bool:
        """Whether the site was last heard to have variables that a restart would hide for good.

        A running model's step need not have all, since some are written only now and then.
        """
        upload = self._upload
        heard = self._others.last_heard.get((upload.run, site), ())
        theirs = {on_any_grid(one) for one in heard if attempts.member_of(one) in upload.members}
        own = {on_any_grid(self._view.variable(n)) for n in {f.variable for f in upload.fields}}
        return bool(theirs - own) and (not self._terms.running or theirs.isdisjoint(own))

    def _refuse_if_unclear(self, earlier_steps: list[UploadedField], attempt: Attempt) -> None:
        lost = [one for one in self._upload.fields if one.key in self._keys.unknown]
        for fields, why in (
            (earlier_steps, "is of a step that is not there, and only other variables go further"),
            (lost, "was lost, and may have had other bytes"),
        ):
            if fields:
                first = min(fields, key=lambda one: (one.moment, one.variable))
                raise Conflict(
                    f"{key_of(self._view, first)} {why}, so the lake cannot tell whether this"
                    f" upload restarts the run. {self._way_on(attempt)}"
                )

    def _way_on(self, attempt: Attempt) -> str:
        return (
            f"Nothing was saved: add attempt={attempt.number} if it does, or leave out `supersede`"
            " if it only adds or repeats fields"
        )

    def _from_each_first(self, further: list[UploadedField]) -> list[RunUpload]:
        """Parts the fields by their member's first, so that no claim reaches a readable step."""
        firsts, fields = dict[int, Moment](), defaultdict(list)
        for one in sorted(further, key=lambda one: one.moment):
            fields[firsts.setdefault(self._upload.member_of(one), one.moment)].append(one)
        return [RunUpload(self._view, self._upload.run, own) for own in fields.values()]


_NEVER: Moment = -(2**63), 0
