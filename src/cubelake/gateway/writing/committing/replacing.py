"""What an upload replaces, here and at other sites, and whether it may. No I/O."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from cubelake.catalog.records import AddFacts, NoteSent
from cubelake.catalog.simulations.hiding import SAVED_AGAIN
from cubelake.catalog.simulations.sparing import apart_from
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.state.veils import sequences_in
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.calls import Key, Place, Run
from cubelake.gateway.simulations.comparing import Elsewhere
from cubelake.gateway.simulations.outlasting import REPLACED
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.gateway.writing.committing.claiming import RunUpload
from cubelake.gateway.writing.committing.correcting import by_moments
from cubelake.gateway.writing.committing.restarting import Chosen, Likeness, Restarter
from cubelake.gateway.writing.committing.steps import Step
from cubelake.gateway.writing.fields import Sorting, Terms, UploadedField, key_of
from cubelake.simulations import attempts
from cubelake.simulations.attempts import Attempt, Claims
from cubelake.simulations.copies import Copies, Keys
from cubelake.simulations.record import FieldSelection, RunRecord, Withdrawal

WAY_ON = (
    "To correct only these fields, pass `replace`. If the job was restarted, pass a higher"
    " `attempt`, or `supersede` to hide all of the run from this step on"
)
STILL_RUNNING = 600.0  # seconds for which a job is taken to go on after its last step


@dataclass
class Replacement:
    facts: list[AddFacts] = field(default_factory=list)  # for the simulations' records
    keys: set[Key] = field(default_factory=set)  # of the upload, whose saved fields give way
    attempt: int = 0  # the highest number among the upload's simulations
    to_remember: dict[str, tuple[int, int, float]] = field(default_factory=dict)  # by the writer
    # By job, as in NoteSent: what it sends with `supersede` outside any attempt of its own.
    unclaimed: dict[int, list[UploadedField]] = field(default_factory=dict)
    spared: dict[str, list[FieldSelection]] = field(default_factory=dict)  # such fields, by site
    # What each site must note before the claims reach it, since the job gives up the rest.
    notes: dict[str, list[NoteSent]] = field(default_factory=dict)
    expiries: dict[Key, float] = field(default_factory=dict)  # the latest of each corrected field
    given_up: dict[Key, Saved] = field(default_factory=dict)  # lost fields

    def give_up(self, unknown: dict[Key, Saved], others: Elsewhere) -> None:
        """Saves these lost fields as new versions, unless another site vouches for their bytes.

        Other bytes in their place would change earlier snapshots, and no subscriber would hear.
        """
        for key, saved in unknown.items():
            if key not in self.keys and key not in others.digests:
                self.keys.add(key)
                self.expiries[key] = saved.stream.expiry(saved.sequence)
            if key in self.keys:
                self.given_up[key] = saved

    def expiries_of(
        self, steps: dict[Step, list[UploadedField]], least: float
    ) -> dict[Step, float]:
        """Returns the expiry of each new step that has a corrected field."""
        latest = (
            (step, max(self.expiries.get(one.key, 0.0) for one in fields))
            for step, fields in (steps.items() if self.expiries else ())
        )
        return {step: max(expiry, least) for step, expiry in latest if expiry}


class Replacer:
    """Decides one upload, against one state of the catalog."""

    def __init__(
        self,
        view: View,
        terms: Terms,
        sorting: Sorting,
        others: Elsewhere,
        rivals: dict[Key, list[str]],
        site: str,
        now: float,
        outdated: dict[Key, list[tuple[str, Place]]] | None = None,
    ) -> None:
        """Each key's `rivals` serve other bytes for it, and its `outdated` ones are withdrawn."""
        self._outdated = outdated or {}
        self._view, self._terms, self._sorting, self._others = view, terms, sorting, others
        self._rivals, self._site, self._now = rivals, site, now
        self._changed = {one.key for one in sorting.differing} | rivals.keys()
        self._sent_before = {one.key for one, _ in sorting.replayed}
        self._sent_before.update(one.key for one in sorting.gone)
        self._unchanged = (self._sent_before | others.digests.keys()) - self._changed
        self._found = Replacement()

    def decide(self, runs: dict[Run, list[UploadedField]]) -> Replacement:
        """Raises Conflict if the upload may not replace a field that it has other bytes for."""
        for run, fields in runs.items():
            if fields := [one for one in fields if one not in self._sorting.gone]:
                self._decide_run(RunUpload(self._view, run, fields))
        for one in [*self._sorting.differing, *self._sorting.new]:
            if one.key in self._changed and one.key not in self._found.keys:
                raise Conflict(f"{self._holding(one)} {key_of(self._view, one)}. {WAY_ON}")
            sites = self._others.in_doubt.intersection(self._rivals.get(one.key, ()))
            if sites and self._terms.attempt is not None:
                raise Unavailable(
                    f"{min(sites)} holds different bytes for {key_of(self._view, one)}. Attempts"
                    " are compared once both sites know the run's project: try again later"
                )
        return self._found

    def _holding(self, one: UploadedField) -> str:
        if sites := self._rivals.get(one.key):
            return f"{sites[0]} holds different bytes for"
        return "different bytes are already saved for"

    def _decide_run(self, upload: RunUpload) -> None:
        terms, found = self._terms, self._found
        rows, claimed, reaches_others, reopens = [], set[Key](), False, False
        for own, attempt, earlier in self._attempts_of(upload):
            own.refuse_if_lower(attempt)
            rows.append(own.claims_for(attempt, onwards=terms.supersede))
            found.keys |= {one.key for one in own.fields if own.rank_of(one) != attempt.rank}
            found.attempt = max(found.attempt, attempt.number)
            found.to_remember |= own.to_remember(attempt)
            claimed.update(one.key for one in own.fields)
            reaches_others |= self._may_hide_elsewhere(own, attempt, rows[-1])
            reopens |= earlier not in (None, attempt)
        if rest := [one for one in upload.fields if one.key not in claimed]:
            rows += self._continue(RunUpload(self._view, upload.run, rest) if claimed else upload)
        is_known = terms.attempt is not None or (terms.job and not terms.running)
        if rest and terms.supersede and is_known:
            found.unclaimed[terms.job_in(upload.run)] = rest
        claims = attempts.joined(rows)
        orders = (self._corrections(upload) if terms.replace else ()) + self._outdating(upload)
        facts = RunRecord(
            upload.run.of_record,
            frozenset([self._site]),
            claims=claims.tobytes(),
            withdrawals={self._site: orders} if orders else {},
        )
        known = self._view.record(facts.run)
        if len(claims) or orders or facts.sites - known.sites:
            urgent = reaches_others or any(order.site != self._site for order in orders)
            spared = self._spared(upload, claimed, reopens) if claimed else ()
            found.facts.append(AddFacts(facts, self._site, self._now, urgent, spared))

    def _attempts_of(self, upload: RunUpload) -> list[Chosen]:
        terms = self._terms
        own = upload.without_constants(self._unchanged, self._others) if terms.supersede else upload
        if own and terms.attempt is not None:
            return [Chosen(own, own.numbered(terms.attempt))]
        if not (own and terms.supersede):
            return []
        unknown = self._sorting.unknown.keys() - self._others.digests.keys() - self._changed
        keys = Likeness(self._changed, self._unchanged, unknown, self._added_before(own))
        return [
            chosen
            for earlier, some in own.by_attempt_opened(terms.job)
            for chosen in Restarter(self._view, some, terms, self._others, keys).choose(
                earlier, self._now
            )
        ]

    def _added_before(self, upload: RunUpload) -> set[Key]:
        """Returns the repeated keys if the job has sent them all, or else an earlier try's."""
        view, terms = self._view, self._terms
        keys = {one.key for one in upload.fields} & self._sent_before
        sent = view.sent_by(terms.job_in(upload.run))
        if sent and not _count(apart_from(saved_among(view, keys), sent)):
            return keys
        return {key for key in keys if view.saved_by(terms.upload, *key)}

    def _continue(self, upload: RunUpload) -> list[Claims]:
        """What an upload that may restart has left over is for whatever attempt is there."""
        terms, found, rows = self._terms, self._found, []
        if terms.attempt is not None:
            terms = dataclasses.replace(terms, remembered={})
        # Without `replace`, other bytes are refused anyway, and for a plainer reason.
        passed = self._unchanged if terms.replace else self._unchanged | self._changed
        for attempt, own in upload.by_attempt_continued(terms):
            own.refuse_if_replaced(attempt, passed, corrects=terms.replace)
            claims, number = own.claims_to_continue(attempt, self._others)
            rows.append(claims)
            found.attempt = max(found.attempt, number)
            named = attempt if terms.attempt is None else own.numbered(terms.attempt)
            found.to_remember = own.to_remember(named) | found.to_remember
        return rows

    def _may_hide_elsewhere(self, upload: RunUpload, attempt: Attempt, claims: Claims) -> bool:
        if not len(claims):
            return False
        if upload.is_new(attempt) or attempts.is_open_ended(claims).any():
            return True
        if upload.is_contested(attempt, self._site, self._now - STILL_RUNNING):
            return True
        takes_steps = any(upload.rank_of(one) != attempt.rank for one in upload.fields)
        overlaps = self._others.overlaps(upload.run, upload.members)
        return takes_steps and (bool(self._others.silent) or overlaps)

    def _spared(
        self, upload: RunUpload, claimed: set[Key], reopens: bool
    ) -> tuple[FieldSelection, ...]:
        """Spares what the job sent before it had an attempt, unless it is now starting again.

        Returns this site's share. Each other site goes by its own notes once it hears the claims.
        """
        job, found = self._terms.job_in(upload.run), self._found
        sent = {site: own for (code, site), own in self._others.sent.items() if code == job}
        if here := self._view.sent_by(job):
            sent[self._site] = here
        for site, own in sent.items() if self._terms.attempt is None else ():
            changed = self._saved_at(site, claimed & self._changed)
            reopens |= _count(apart_from(changed, own)) < _count(changed)
        kept = {
            site: () if reopens else tuple(apart_from(own, self._saved_at(site, claimed)))
            for site, own in sent.items()
        }
        for site, own in kept.items():
            found.spared.setdefault(site, []).extend(own)
            if _count(own) < _count(sent[site]):
                found.notes.setdefault(site, []).extend([NoteSent(job, ()), NoteSent(job, own)])
        return kept.get(self._site, ())

    def _saved_at(self, site: str, keys: set[Key]) -> tuple[FieldSelection, ...]:
        if site == self._site:
            return saved_among(self._view, keys)
        places = (self._others.places.get((key, site)) for key in sorted(keys))
        return selections_of(filter(None, places))

    def _outdating(self, upload: RunUpload) -> tuple[Withdrawal, ...]:
        """Returns the orders that keep other sites' withdrawn bytes for these keys from returning.

        They also hide a field that is reinstated before they arrive, so only one version stands.
        """
        places: defaultdict[str, list[Place]] = defaultdict(list)
        saved = {one.key for one in upload.fields} if self._outdated else set()
        for key in sorted(saved - self._unchanged):  # A copy is no new version.
            for site, place in self._outdated.get(key, ()):
                places[site].append(place)
        marks = self._others.marks
        return tuple(
            Withdrawal("superseded", site, marks[site], selections_of(own), SAVED_AGAIN)
            for site, own in sorted(places.items())
        )

    def _corrections(self, upload: RunUpload) -> tuple[Withdrawal, ...]:
        """Returns the orders that hide, at each site, the fields with other bytes than these."""
        view, found = self._view, self._found
        places: defaultdict[str, list[Place]] = defaultdict(list)
        differing = {one.key for one in self._sorting.differing}
        sent = {one.key for one in upload.fields} - found.keys
        corrected = sorted(sent & self._changed)
        for key in corrected:
            if key not in self._sent_before:
                found.keys.add(key)
            expiries = [self._others.expiries.get((key, s), 0.0) for s in self._rivals.get(key, ())]
            if key in differing and (saved := view.locate(*key)):
                places[self._site].append(Place(saved.stream.name, saved.sequence, key[0]))
                expiries.append(saved.stream.expiry(saved.sequence))
            for site in self._rivals.get(key, ()):
                places[site].append(self._others.places[key, site])
            found.expiries[key] = max(expiries, default=0.0)
        if upload.run in self._others.overlapping and (
            new := sent - self._changed - self._unchanged
        ):
            corrected += new  # Another site may have withdrawn its fields with those keys.
            places.setdefault(self._site, [])
        marks = self._others.marks | {self._site: str(view.mark())}
        keys = tuple(Keys.of(*alike) for alike in by_moments(view, corrected))
        copies = Copies(keys, tuple(marks.items()))
        return tuple(
            Withdrawal("superseded", site, marks[site], selections_of(own), REPLACED, copies=copies)
            for site, own in places.items()
        )


def _count(selections: Iterable[FieldSelection]) -> int:
    return sum(len(sequences_in(one.steps)) * len(one.variables or ()) for one in selections)


def saved_among(view: View, keys: Iterable[Key]) -> tuple[FieldSelection, ...]:
    found = ((key[0], view.locate(*key)) for key in sorted(keys))
    return selections_of(Place(one.stream.name, one.sequence, n) for n, one in found if one)
