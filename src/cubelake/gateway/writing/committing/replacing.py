"""What an upload replaces, here and at other sites, and whether it may. No I/O."""

from dataclasses import dataclass, field

from cubelake.catalog.records import AddFacts
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.state.leftovers import why_mixed
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.answering import known_writers
from cubelake.gateway.simulations.calls import Key, Place, Run
from cubelake.gateway.simulations.comparing import Elsewhere
from cubelake.gateway.simulations.outlasting import REPLACED
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.gateway.writing.committing.claiming import Likeness, RunUpload
from cubelake.gateway.writing.committing.steps import Step
from cubelake.gateway.writing.fields import Sorting, Terms, UploadedField, key_of
from cubelake.simulations import attempts
from cubelake.simulations.orders import Order, fields_of
from cubelake.simulations.record import RunName, RunRecord
from cubelake.simulations.versions import Version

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
    # By site, the fields that have the upload's bytes for a key whose rivals give way.
    kept: dict[str, list[Place]] = field(default_factory=dict)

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
    ) -> None:
        """Each key's `rivals` serve other bytes for it."""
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
            higher = self._others.mixed.get(one.key, 0)
            if higher > (self._terms.attempt or 0) and one.key in self._unchanged:
                key = key_of(self._view, one)
                raise Conflict(f"{key} cannot be copied, since {why_mixed(higher)}")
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
        kept = self._repeated_here(upload.replaced)
        found.keys |= upload.replaced - kept.keys()
        found.kept.setdefault(self._site, []).extend(kept.values())
        for (key, site), place in others.places.items() if upload.replaced else ():
            is_same = site in others.digests.get(key, ()) and site not in self._rivals.get(key, ())
            if is_same and key in upload.replaced:
                found.kept.setdefault(site, []).append(place)
        found.first_of_attempt |= upload.first_of_attempt
        corrected = self._corrected(upload) if terms.replace else set()
        named = fields_of((self._view.variable(n), at, one) for (n, at), one in sorted(corrected))
        orders = (Order("superseded", named, REPLACED),) if named else ()
        facts = RunRecord(
            run.of_record,
            frozenset([self._site]),
            claims=claims.tobytes(),
            orders={self._site: orders} if orders else {},
            scopes=scopes,
        )
        may_hide = bool(terms.attempt and len(attempts.replacing(claims)))
        hides_unseen = may_hide and known_writers(self._view, [run], others.silent)
        if orders or upload.takes_saved_keys or hides_unseen:
            found.amended.add(run.of_record)
        if len(claims) or orders or facts.sites - self._view.record(facts.run).sites:
            is_news = upload.is_new or bool(others.silent or others.occupants.get(run))
            elsewhere = ((key, version) for (key, _), version in others.versions.items())
            urgent = (may_hide and is_news) or not corrected.isdisjoint(elsewhere)
            spared = selections_of(kept.values())
            found.facts.append(AddFacts(facts, self._site, self._now, urgent, spared=spared))

    def _repeated_here(self, replaced: set[Key]) -> dict[Key, Place]:
        """Returns this site's fields that have the upload's bytes. Only their rivals give way."""
        return {
            one.key: Place(saved.stream.name, saved.sequence, one.variable)
            for one, saved in (self._sorting.replayed if replaced else ())
            if one.key in replaced and one.key not in self._sorting.unknown
        }

    def _corrected(self, upload: RunUpload) -> set[tuple[Key, Version]]:
        """Returns the versions, at whatever sites, that have other bytes than the upload's."""
        found, others, versions = self._found, self._others, set[tuple[Key, Version]]()
        differing = {one.key for one in self._sorting.differing}
        keys = ({one.key for one in upload.fields} - found.keys) & self._changed
        behind = others.not_upgraded or [self._site] * (self._view.format < 5)
        if keys and behind:
            raise Unavailable(
                f"nothing was corrected, since {', '.join(behind)} must be upgraded"
                " first. `cubelake status` there shows what it waits for"
            )
        for key in keys:
            if key not in self._sent_before:
                found.keys.add(key)
            sites = self._rivals.get(key, ())
            expiries = [others.expiries.get((key, site), 0.0) for site in sites]
            versions.update((key, others.versions[key, site]) for site in sites)
            if key in differing and (saved := self._view.locate(*key)):
                versions.add((key, saved.stream.version(key[0], saved.sequence)))
                expiries.append(saved.stream.expiry(saved.sequence))
            found.expiries[key] = max(expiries, default=0.0)
        return versions
