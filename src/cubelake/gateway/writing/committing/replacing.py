"""What an upload replaces, here and at other sites, and whether it may. No I/O."""

from collections import defaultdict
from dataclasses import dataclass, field

from cubelake.catalog.records import AddFacts
from cubelake.catalog.simulations.hiding import SAVED_AGAIN
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.answering import known_writers
from cubelake.gateway.simulations.calls import Key, Place, Run
from cubelake.gateway.simulations.comparing import Elsewhere
from cubelake.gateway.simulations.outlasting import REPLACED
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.gateway.writing.committing.claiming import Likeness, RunUpload
from cubelake.gateway.writing.committing.correcting import by_moments
from cubelake.gateway.writing.committing.steps import Step
from cubelake.gateway.writing.fields import Sorting, Terms, UploadedField, key_of
from cubelake.simulations import attempts
from cubelake.simulations.copies import Copies, Keys
from cubelake.simulations.record import RunName, RunRecord, Withdrawal

WAY_ON = (
    "To correct only these fields, pass `replace`. If the job was restarted, send whole steps with"
    " a higher `attempt`, or call `restart` first"
)


@dataclass
class Replacement:
    facts: list[AddFacts] = field(default_factory=list)  # for the simulations' records
    keys: set[Key] = field(default_factory=set)  # of the upload, whose saved fields give way
    first_of_attempt: set[Key] = field(default_factory=set)  # as in RunUpload
    amended: set[RunName] = field(default_factory=set)  # runs that only their owners may so change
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

    def decide(self, runs: dict[Run, list[UploadedField]], *, is_copy: bool = False) -> Replacement:
        """Raises Conflict if the upload may not replace a field that it has other bytes for."""
        for run, fields in runs.items():
            if fields := [one for one in fields if one not in self._sorting.gone]:
                self._decide_run(RunUpload(self._view, run, fields, self._terms), is_copy)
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

    def _decide_run(self, upload: RunUpload, is_copy: bool) -> None:
        terms, found, others, run = self._terms, self._found, self._others, upload.run
        unknown = self._sorting.unknown.keys() - others.digests.keys()
        if not is_copy:  # Its keys have their attempts already.
            upload.judge(Likeness(self._changed, self._unchanged, unknown), others)
        claims, scopes = upload.claims(others)
        found.keys |= upload.replaced
        found.first_of_attempt |= upload.first_of_attempt
        orders = (self._corrections(upload) if terms.replace else ()) + self._outdating(upload)
        facts = RunRecord(
            run.of_record,
            frozenset([self._site]),
            claims=claims.tobytes(),
            withdrawals={self._site: orders} if orders else {},
            scopes=scopes,
        )
        may_hide = bool(terms.attempt and len(attempts.replacing(claims)))
        hides_unseen = may_hide and known_writers(self._view, [run], others.silent)
        if orders or upload.takes_saved_keys or hides_unseen:
            found.amended.add(run.of_record)
        if len(claims) or orders or facts.sites - self._view.record(facts.run).sites:
            is_news = upload.is_new or bool(others.silent or others.occupants.get(run))
            urgent = (may_hide and is_news) or any(order.site != self._site for order in orders)
            found.facts.append(AddFacts(facts, self._site, self._now, urgent))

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
