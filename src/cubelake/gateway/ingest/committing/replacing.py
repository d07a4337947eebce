"""What an upload replaces, here and at other sites, and whether it may. No I/O."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np

from cubelake.catalog.records import AddFacts, Correction, NoteRivals
from cubelake.catalog.state.hiding_codes import why_mixed
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.ingest.committing.claiming import Likeness, RunUpload
from cubelake.gateway.ingest.committing.steps import Step
from cubelake.gateway.ingest.fields import Sorting, Terms, UploadedField, key_of
from cubelake.gateway.runs.answering import known_writers
from cubelake.gateway.runs.calls import Key, Place, Run
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.gateway.runs.correction_expiry import BY_ATTEMPT, REPLACED, Keys
from cubelake.gateway.runs.selecting import selections_of
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.runs import attempts
from cubelake.runs.attempts import Rank, Senders, claims_in, rank_from
from cubelake.runs.holders import known_holders
from cubelake.runs.orders import Fields, Order, Version, code_of, fields_of
from cubelake.runs.record import RunName, RunRecord, SentFields
from cubelake.runtime import runtime

Versions = set[tuple[Key, Version]]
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
    outlasted: dict[Key, float] = field(default_factory=dict)  # and of each that an attempt hides
    retaken: set[Key] = field(default_factory=set)  # that get new bytes from a higher attempt
    given_up: dict[Key, Saved] = field(default_factory=dict)  # lost fields
    senders: dict[Key, Senders] = field(default_factory=dict)  # of copies, as in Compared
    uncompared: list[NoteRivals] = field(default_factory=list)  # as in Commit

    # Keys that an attempt of that rank may be sending with an expired field's bytes, behind a cut.
    may_repeat: dict[Run, tuple[set[Key], Rank]] = field(default_factory=dict)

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

    def senders_in(self, steps: dict[Step, list[UploadedField]]) -> tuple[SentFields, ...]:
        alike = defaultdict[Senders, list[Place]](list)
        for step, fields in steps.items() if self.senders else ():
            for one in (one for one in fields if one.key in self.senders):
                alike[self.senders[one.key]].append(Place(*step, one.variable))
        return tuple(SentFields(one, by) for by, own in alike.items() for one in selections_of(own))

    def expiries_of(
        self, steps: dict[Step, list[UploadedField]], least: float, default: float
    ) -> dict[Step, float]:
        """Returns the expiry of each new step that has a corrected or replaced field."""
        latest = (
            (step, max(self.expiries.get(one.key, 0.0) for one in fields))
            for step, fields in (steps.items() if self.expiries else ())
        )
        found = {step: max(expiry, least) for step, expiry in latest if expiry}
        for step, fields in steps.items() if self.outlasted else ():
            if old := max(self.outlasted.get(one.key, 0.0) for one in fields):
                found[step] = max(old, default, found.get(step, 0.0))
        return found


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
        self._found, self._judged = Replacement(), list[tuple[RunUpload, Versions]]()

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
        for upload, replaced in self._judged:
            self._refuse_unless_seen_whole(upload, replaced)
        return self._found

    def _holding(self, one: UploadedField) -> str:
        if sites := self._rivals.get(one.key):
            return f"{sites[0]} holds different bytes for"
        return "different bytes are already saved for"

    def _decide_run(self, upload: RunUpload, is_copy: bool) -> None:
        terms, found, others, run = self._terms, self._found, self._others, upload.run
        unknown = self._sorting.unknown.keys() - others.digests.keys()
        if not is_copy:  # Its keys have their attempts already.
            matched = {key for key in self._changed if self._has_the_bytes(key)}
            upload.judge(Likeness(self._changed, self._unchanged, unknown, matched), others)
        claims, scopes = upload.claims()
        replaced = self._replaced(upload)
        self._judged.append((upload, replaced))
        found.retaken.update(upload.saved_before, (key for key, _ in replaced))
        if terms.expires is None:
            self._outlast({key for key, _ in replaced})
        if upload.may_repeat and self._silent_writers(run):
            found.may_repeat[run] = upload.may_repeat, rank_from(upload.attempt.rank)
        self._note_senders(upload)
        found.uncompared += self._uncompared(upload) if others.silent else []
        found.first_of_attempt |= upload.first_of_attempt
        corrected = self._corrected(upload) if terms.replace else set()
        by_attempt = f"{BY_ATTEMPT} {upload.attempt.number} at {self._site}"
        orders = tuple(
            Order("superseded", self._named(versions), reason, attempt=rank).having_seen(
                others.marks
            )
            for versions, reason, rank in (
                (replaced, by_attempt, rank_from(upload.attempt.rank)),
                (corrected, REPLACED, self._rank_above(upload, corrected)),
            )
            if versions
        )
        facts = RunRecord(
            run.of_record,
            frozenset([self._site]),
            claims=claims.tobytes(),
            orders={self._site: orders} if orders else {},
            scopes=scopes,
        )
        outranks = bool(terms.attempt and len(attempts.replacing(claims)))
        if orders or upload.takes_saved_keys or (outranks and self._silent_writers(run)):
            found.amended.add(run.of_record)
        if len(claims) or orders or facts.sites - self._view.record(facts.run).sites:
            is_news = upload.is_new or bool(others.silent or others.occupants.get(run))
            elsewhere = ((key, version) for (key, _), version in others.versions.items())
            urgent = (outranks and is_news) or not (replaced | corrected).isdisjoint(elsewhere)
            found.facts.append(AddFacts(facts, self._site, self._now, urgent))

    def _rank_above(self, upload: RunUpload, corrected: Versions) -> Rank | None:
        """An attempt that reaches it has come after the correction."""
        if not corrected:
            return None
        major, minor = max(upload.rank_of(key) for key, _ in corrected)
        return major, minor + 0.5

    def _named(self, versions: Versions) -> tuple[Fields, ...]:
        return fields_of((self._view.variable(n), at, one) for (n, at), one in sorted(versions))

    def _has_the_bytes(self, key: Key) -> bool:
        """Whether any site has a sound field with the upload's bytes."""
        agreeing = set(self._others.digests.get(key, ())).difference(self._rivals.get(key, ()))
        return bool(agreeing) or (key in self._sent_before and key not in self._sorting.unknown)

    def _silent_writers(self, run: Run) -> list[str]:
        silent, heard_of = self._others.silent, self._others.writers
        return sorted(heard_of.intersection(silent).union(known_writers(self._view, [run], silent)))

    def _refuse_unless_seen_whole(self, upload: RunUpload, replaced: Versions) -> None:
        """A silent site may have more of the step, so the attempt may be sending only a part."""
        keys, number = upload.joining | {key for key, _ in replaced}, upload.attempt.number
        if keys and (sites := self._silent_writers(upload.run)):
            key = key_of(self._view, next(one for one in upload.fields if one.key in keys))
            raise Unavailable(
                f"nothing was saved, since {key} is of a saved step, and {', '.join(sites)} cannot"
                f" be asked for the rest of it. Try again later, or first call `restart` with"
                f" attempt={number}, which hides every variable in its range"
            )

    def _replaced(self, upload: RunUpload) -> Versions:
        """Returns the versions that give way to the attempt: those that differ, or are lost."""
        others, versions, sound = self._others, Versions(), Versions()
        for (key, site), version in others.versions.items() if upload.taken_over else ():
            if key in upload.taken_over:
                is_read = site in others.digests.get(key, ())
                is_same = is_read and site not in self._rivals.get(key, ())
                (sound if is_same else versions).add((key, version))
        for key in upload.replaced:
            is_same = key in self._sent_before and key not in self._sorting.unknown
            self._found.keys.update([] if is_same else [key])
            if saved := self._view.locate(*key):
                version = saved.stream.version(key[0], saved.sequence)
                (sound if is_same else versions).add((key, version))
        return versions - sound

    def _outlast(self, keys: set[Key]) -> None:
        """Notes the latest expiry that any site has for each of these keys."""
        latest = self._found.outlasted
        for key in keys:
            if saved := self._view.locate(*key):
                latest[key] = saved.stream.expiry(saved.sequence)
        for (key, _), expiry in self._others.expiries.items() if keys else ():
            if key in keys:
                latest[key] = max(expiry, latest.get(key, 0.0))

    def _note_senders(self, upload: RunUpload) -> None:
        own = rank_from(upload.attempt.rank)
        self._found.senders |= upload.unnumbered
        for one in upload.fields if self._others.senders else ():
            rivals, told = self._rivals.get(one.key, ()), self._others.senders.get(one.key, {})
            if equal := [senders for site, senders in told.items() if site not in rivals]:
                first, last = functools.reduce(Senders.joined, equal)
                last = max(last, own) if one.key in upload.repeated else last
                self._found.senders[one.key] = Senders(first, last)

    def _uncompared(self, upload: RunUpload) -> list[NoteRivals]:
        """Returns the steps in which silent sites are known to hold the upload's new keys."""
        view, name = self._view, upload.run.name
        record, held = view.record(upload.run.of_record), defaultdict[str, set[Moment]](set)
        codes = np.array([*map(attempts.code_of, self._others.silent)], "<u8")
        claims = attempts.chosen(every := claims_in(record.claims), np.isin(every["site"], codes))
        for variables, at in by_moments(view, upload.fresh) if len(claims) else ():
            for site, own in known_holders(record, claims, view.orders(name), variables, at):
                held[site].update(at[own].pairs())
        return [
            NoteRivals(name, site, Moments.of(sorted(own)).pack())
            for site, own in held.items()
            if own
        ]

    def _corrected(self, upload: RunUpload) -> Versions:
        """Returns the versions, at whatever sites, that have other bytes than the upload's."""
        found, others, versions = self._found, self._others, Versions()
        differing = {one.key for one in self._sorting.differing}
        keys = ({one.key for one in upload.fields} - upload.replaced) & self._changed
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


def check_answered(view: View, runs: Collection[Run], others: Elsewhere, upload: int = 0) -> None:
    """Only a holder knows which bytes it has for a key, and until when."""
    heard_of = others.writers.intersection(others.silent)
    if sites := sorted(heard_of.union(known_writers(view, runs, others.silent))):
        if view.steps_of_upload(upload):
            raise unconfirmed(sites)
        raise Unavailable(
            f"nothing was corrected, since {', '.join(sites)} cannot be asked, and may hold the old"
            " fields: try again later"
        )


def unconfirmed(sites: list[str]) -> Unavailable:
    return Unavailable(
        f"the correction is saved, but {', '.join(sites)} did not confirm it. It takes effect there"
        " once the site can be reached. For a receipt, send it to this site again"
    )


def correction_of(
    corrected: Collection[Key],
    steps: dict[Step, list[UploadedField]],
    replayed: list[tuple[UploadedField, Saved]],
    holders: set[str],
    expires: float,
    of_attempts: bool,
) -> Correction:
    """A repeated field is part of it if it has replaced a rival."""
    places = {one.key: step for step, own in steps.items() for one in own}
    places |= {one.key: (saved.stream.name, saved.sequence) for one, saved in replayed}
    fields = selections_of(Place(*places[key], key[0]) for key in corrected if key in places)
    name = runtime().random.getrandbits(63)
    return Correction(name, fields, tuple(sorted(holders)), expires, of_attempts)


def corrected_before(
    view: View, runs: dict[Run, list[UploadedField]], replayed: dict[UploadedField, Saved]
) -> Iterator[Key]:
    """Yields the keys of the repeated fields that have replaced other bytes through this site."""
    for run, fields in runs.items():
        by_moment = defaultdict(list)
        for one in filter(replayed.__contains__, fields):
            by_moment[one.moment].append(one)
        ends = min(by_moment, default=(0, 0)), max(by_moment, default=(0, 0))
        for entry, order in view.orders_given(run.of_record, *ends):
            for named in order.fields if order.reason == REPLACED else ():
                for one in (one for at in named.moments.pairs() for one in by_moment.get(at, ())):
                    was_saved = replayed[one].sequence <= replayed[one].stream.last_at(entry)
                    if was_saved and code_of(view.variable(one.variable)) in named.variables:
                        yield one.key


def keys_of(view: View, runs: dict[Run, list[UploadedField]], corrected: set[Key]) -> list[Keys]:
    return [
        Keys(run.project, variables, moments.pack())
        for run, fields in runs.items()
        for variables, moments in by_moments(view, {one.key for one in fields} & corrected)
    ]


def by_moments(view: View, keys: Iterable[Key]) -> list[tuple[list[Variable], Moments]]:
    """Puts the variables that have the same moments together."""
    alike = defaultdict(list)
    for number, own in itertools.groupby(sorted(keys), lambda key: key[0]):
        alike[tuple(moment for _, moment in own)].append(view.variable(number))
    return [(variables, Moments.of(moments)) for moments, variables in alike.items()]
