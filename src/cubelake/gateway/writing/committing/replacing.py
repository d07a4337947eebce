"""What an upload replaces, here and at other sites, and whether it may. No I/O."""

import itertools
from collections import defaultdict
from dataclasses import dataclass, field

from cubelake.catalog.records import AddFacts
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.calls import Place, Run
from cubelake.gateway.simulations.comparing import Elsewhere, Key
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.gateway.writing.committing.claiming import RunUpload
from cubelake.gateway.writing.fields import Sorting, Terms, UploadedField, key_of
from cubelake.model.moments import Moments
from cubelake.simulations import attempts
from cubelake.simulations.attempts import Attempt, Claims
from cubelake.simulations.copies import Copies, Keys
from cubelake.simulations.record import RunRecord, Withdrawal

WAY_ON = (
    "To correct only these fields, pass `replace`. If the job was restarted, pass a higher"
    " `attempt`, or `supersede` to hide all of the run from this step on"
)
STILL_RUNNING = 600.0  # seconds for which a job is taken to go on after its last step
REPLACED = "replaced by a correction"


@dataclass
class Replacement:
    facts: list[AddFacts] = field(default_factory=list)  # for the simulations' records
    keys: set[Key] = field(default_factory=set)  # of the upload, whose saved fields give way
    attempt: int = 0  # the highest number among the upload's simulations
    expires: float = 0.0  # the latest expiry of a corrected field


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
    ) -> None:
        """`rivals` are the other sites that hold other bytes for each key."""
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
        terms, others, found = self._terms, self._others, self._found
        attempt = upload.choose_attempt(terms, self._changed, self._unchanged, others, self._now)
        if attempt is None:
            claims, reaches_others = upload.claims_to_continue(others), False
        else:
            upload.refuse_if_lower(attempt)
            claims = upload.claims_for(attempt, onwards=terms.supersede)
            found.keys |= {one.key for one in upload.fields if upload.rank_of(one) != attempt.rank}
            reaches_others = self._may_hide_elsewhere(upload, attempt, claims)
        found.attempt = max(found.attempt, (attempt or upload.current()).number)
        orders = self._corrections(upload.fields) if terms.replace else ()
        facts = RunRecord(
            upload.run.of_record,
            frozenset([self._site]),
            claims=claims.tobytes(),
            withdrawals={self._site: orders} if orders else {},
        )
        known = self._view.record(facts.run)
        if len(claims) or orders or facts.sites - known.sites:
            urgent = reaches_others and bool(len(claims))
            urgent = urgent or any(order.site != self._site for order in orders)
            found.facts.append(AddFacts(facts, self._site, self._now, urgent))

    def _may_hide_elsewhere(self, upload: RunUpload, attempt: Attempt, claims: Claims) -> bool:
        if upload.is_new(attempt) or attempts.is_open_ended(claims).any():
            return True
        if upload.is_contested(attempt, self._site, self._now - STILL_RUNNING):
            return True
        # An attempt that `supersede` opened has claimed these steps already.
        return not attempt.job and (
            bool(self._others.silent) or upload.run in self._others.overlapping
        )

    def _corrections(self, fields: list[UploadedField]) -> tuple[Withdrawal, ...]:
        """Returns the orders that hide, at each site, the fields with other bytes than these."""
        view, found = self._view, self._found
        places: defaultdict[str, list[Place]] = defaultdict(list)
        differing = {one.key for one in self._sorting.differing}
        corrected = sorted({one.key for one in fields} & self._changed - found.keys)
        for key in corrected:
            if key not in self._sent_before:
                found.keys.add(key)
            if key in differing and (saved := view.locate(*key)):
                places[self._site].append(Place(saved.stream.name, saved.sequence, key[0]))
                found.expires = max(found.expires, saved.stream.expiry(saved.sequence))
            for site in self._rivals.get(key, ()):
                places[site].append(self._others.places[key, site])
                found.expires = max(found.expires, self._others.expiries.get((key, site), 0.0))
        marks = self._others.marks | {self._site: str(view.mark())}
        copies = Copies(_shared_keys(view, corrected), tuple(marks.items()))
        return tuple(
            Withdrawal("superseded", site, marks[site], selections_of(own), REPLACED, copies=copies)
            for site, own in places.items()
        )


def _shared_keys(view: View, keys: list[Key]) -> tuple[Keys, ...]:
    """Takes sorted keys, and puts the variables that have the same moments together."""
    alike = defaultdict(list)
    for number, own in itertools.groupby(keys, lambda key: key[0]):
        alike[tuple(moment for _, moment in own)].append(view.variable(number))
    return tuple(Keys.of(variables, Moments.of(moments)) for moments, variables in alike.items())
