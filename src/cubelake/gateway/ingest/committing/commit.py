"""Makes uploaded fields visible, unless this site or another holds other bytes for their keys."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts, Commit, ConfirmCorrection, Reach
from cubelake.catalog.runs.elsewhere import LONGEST_TURN
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.ingest.committing import inheriting, replacing
from cubelake.gateway.ingest.committing.admissible import refuse_twins, refuse_uncompared
from cubelake.gateway.ingest.committing.originals import (
    Original,
    OriginalGone,
    lack_hidings,
    note_copies,
    still_stand,
    versions_copied,
    versions_kept,
    vouched,
)
from cubelake.gateway.ingest.committing.owners import Owners, refuse_if_taken
from cubelake.gateway.ingest.committing.repeating import add_repeated, add_replayed, remember_replay
from cubelake.gateway.ingest.committing.replacing import Replacement, Replacer
from cubelake.gateway.ingest.committing.restoring import Restorer
from cubelake.gateway.ingest.committing.staged import fields_of, place_of
from cubelake.gateway.ingest.committing.steps import (
    Step,
    add_checksums_and_sizes,
    add_parts,
    appends_for,
    is_ended,
    is_saved,
    lengthenings,
    number_steps,
    planned_receipts,
    receipts,
)
from cubelake.gateway.ingest.fields import (
    Recorded,
    Sorting,
    Terms,
    UploadedField,
    digests_of,
    key_of,
    refuse_unverified,
    sort_out,
)
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.access import require_owner
from cubelake.gateway.runs.answering import known_writers
from cubelake.gateway.runs.calls import Key, Place
from cubelake.gateway.runs.checksums import LOST
from cubelake.gateway.runs.comparing import Comparer, Elsewhere
from cubelake.gateway.runs.correction_expiry import Outlaster, removed_writers
from cubelake.gateway.runs.mirror_expiry import MirrorExpiries
from cubelake.gateway.runs.selecting import selections_of
from cubelake.gateway.runs.spreading import Spreader
from cubelake.membership.nodes import Nodes
from cubelake.model.slices import VOLUME
from cubelake.protocol.api import Receipt
from cubelake.runs.attempts import Senders
from cubelake.runs.record import RunName
from cubelake.runtime import runtime

TRIES = 20


@dataclass
class Order:
    """What is to be committed."""

    fields: list[UploadedField]
    terms: Terms
    owners: Owners
    expires: float
    completes: Sequence[tuple[str, float]] = ()  # the staged steps that the fields are from
    originals: dict[UploadedField, Original] = field(default_factory=dict)  # of a copy
    is_part: bool = False  # of steps that were found saved. It must never form one alone.
    may_wait: frozenset[UploadedField] = frozenset()  # of a part. No attempt saved their step here.
    named: Recorded = field(default_factory=Recorded)
    restored: set[Step] = field(default_factory=set)  # whose lost fields a part has put back
    # Given until the fields have their final names, which may be those of the fields they hide.
    find_owners: Callable[[list[UploadedField]], Awaitable[Owners]] | None = None

    @property
    def least_expiry(self) -> float:
        """Of the steps that are there. A mirror, or a correction with no expiry, leaves theirs."""
        keeps = self.terms.replace and self.terms.expires is None and not self.completes
        return 0.0 if keeps or self.terms.mirror else self.expires

    @property
    def asked_expiry(self) -> float:
        """0 if the writer gave none."""
        return self.expires if self.terms.expires else 0.0

    def charge(self, view: View, site: str, new: list[UploadedField]) -> dict[str, int]:
        """No waiting part keeps out a step that has waited too, or one of its own stream."""
        streams = {one.stream for one in new} if view.staged else ()
        return self.owners.charge(
            view, site, new, lambda step: not self.completes and place_of(step)[0] not in streams
        )

    def parts_in(self, view: View) -> list[list[UploadedField]]:
        staged = ((step, view.staged[step]) for step, _ in self.completes)
        return [fields_of(step, [part]) for step, own in staged for part in own.parts.values()]

    def still_applies(self, view: View, new: list[UploadedField]) -> bool:
        """Whether the steps that it completes still wait, or those that it is part of are saved."""
        if any(one in self.may_wait and not view.locate(*one.key) for one in new):
            return False
        staged, places = view.staged, defaultdict(list)
        gaining = {(one.stream, one.moment) for one in new}
        for one in self.fields if self.is_part and new else ():
            places[one.stream, one.moment].append(one)
        return all(
            step in staged and staged[step].begun == at for step, at in self.completes
        ) and all(
            is_saved(view, own) or is_ended(view, at[0], self.terms)
            for at, own in places.items()
            if at in gaining
        )

    def refuse_lone_part(self, view: View, new: list[UploadedField]) -> None:
        for one in new if self.is_part else ():
            corrects = self.terms.replace and view.locate(*one.key)
            if not (corrects or is_ended(view, one.stream, self.terms)):
                raise Conflict(
                    f"{key_of(view, one)} is new, but its step is already saved, and parts make"
                    " only whole steps. Add or change fields with `ingest`, without `part`"
                )


@dataclass
class Decision:
    """What the commit would do to the catalog as it stood after the entry `seen`."""

    seen: int
    records_seen: list[tuple[RunName, int]]
    sorting: Sorting
    others: Elsewhere
    replacement: Replacement
    behind: bool  # whether another site has later steps
    is_confirmed: bool  # by the sites that it is a copy of
    asked: tuple[int, list[Reach]]  # as in Commit
    began: float  # when it began to ask
    mirrored: set[Key]  # whose bytes another site serves, and goes on serving

    @property
    def outlasts_attempts(self) -> bool:
        """A field that is still unconfirmed elsewhere may be a takeover's."""
        return bool(self.replacement.outlasted or self.others.unconfirmed)


class Committer:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        reader: FieldReader,
        comparer: Comparer,
        spreader: Spreader,
        restorer: Restorer,
        outlaster: Outlaster,
        mirrors: MirrorExpiries | None = None,
    ) -> None:
        self._outlaster, self._mirrors = outlaster, mirrors
        self._catalog, self._nodes, self._reader = catalog, nodes, reader
        self._comparer, self._spreader, self._restorer = comparer, spreader, restorer

    @property
    def comparer(self) -> Comparer:
        return self._comparer

    async def commit(self, order: Order) -> Receipt | None:
        """Saves the fields as steps. Returns None if the order no longer applies.

        It decides against the catalog as it stands, and starts again if that changes under it.
        """
        if self._is_first_here(order):  # A site that refuses it must not count as having the run.
            sorting = (await self._decide(order, saving=False)).sorting
            order.charge(self._catalog.view, self._nodes.site, sorting.new)
        restored, losses, turn = set(order.restored), 0, 0.0
        for _ in range(TRIES):
            decision = await self._decide(order, saving=True, turn=turn)
            if await self._rename(order, decision):
                continue
            receipt = await self._begin_receipt(order, decision)
            for sent, lost in decision.sorting.lost:
                await self._restorer.restore(sent, lost.address)
                restored.add((lost.stream.name, lost.sequence))
            if self._is_outdated(order, decision) or not decision.is_confirmed:
                continue
            if not order.still_applies(self._catalog.view, decision.sorting.new):
                return None
            order.refuse_lone_part(self._catalog.view, decision.sorting.new)
            if await self._save(order, decision, receipt, restored):
                return receipt
            inquirers = self._catalog.view.inquirers(*decision.asked)
            took, losses = runtime().monotonic() - decision.began, losses + bool(inquirers)
            if losses > 1:
                turn = min(2 * max(took, turn), LONGEST_TURN / 2)
            elif any(site < self._nodes.site for site in inquirers):
                await asyncio.sleep(2 * took)  # That site goes first.
        raise Unavailable("other writers kept changing the stream; send the step again")

    async def rehearse(self, order: Order) -> Receipt:
        """Returns the receipt of a dry run, or raises as the commit would."""
        decision = await self._decide(order, saving=False)
        if await self._rename(order, decision):
            decision = await self._decide(order, saving=False)
        receipt = await self._begin_receipt(order, decision)
        order.charge(self._catalog.view, self._nodes.site, decision.sorting.new)
        receipt.steps = planned_receipts(self._catalog.view, decision.sorting)
        return receipt

    async def name_corrections(
        self, fields: list[UploadedField], owners: Owners, upload: int
    ) -> list[UploadedField]:
        """A correction stays under the name of the field that it replaces."""
        runs = owners.by_run(self._catalog.view, fields)
        keys = {run: [one.key for one in own] for run, own in runs.items()}
        others = await self._comparer.look_elsewhere(keys, afresh=True, saving=False)
        view = await self._catalog.current()
        replacing.check_answered(view, runs, others, upload)
        return inheriting.under_old_names(view, fields, others)

    async def _rename(self, order: Order, decision: Decision) -> bool:
        """A takeover stays under its step's name. Returns whether that has changed the order."""
        moments = {moment for _, moment in decision.replacement.retaken}
        if order.terms.stream or not (moments and order.find_owners):
            return False
        taking = [one for one in order.fields if one.moment in moments]
        named = inheriting.under_old_names(self._catalog.view, taking, decision.others)
        if named == taking:
            return False
        new = dict(zip(taking, named, strict=True))
        fields = [new.get(one, one) for one in order.fields]
        order.owners = await order.find_owners(fields)
        order.fields, order.find_owners = fields, None
        return True

    def _is_first_here(self, order: Order) -> bool:
        """Whether the upload begins a run at this site, which has others to tell of that."""
        view = self._catalog.view
        samples = {one.variable: one for one in order.fields}
        unknown = [one for number, one in samples.items() if not view.streams_of(number)]
        runs = order.owners.by_run(view, unknown)
        begins = not all(view.streams_by_default_name(run.name) for run in runs)
        return begins and bool(self._comparer.others)

    async def _decide(self, order: Order, *, saving: bool, turn: float = 0.0) -> Decision:
        terms, catalog = order.terms, self._catalog
        if terms.mirror and not catalog.view.still_holds(terms.mirror):
            raise OriginalGone("the mirror was changed, or its run released, during the copy")
        runs = order.owners.by_run(catalog.view, order.fields)
        keys = {run: [one.key for one in own] for run, own in runs.items()}
        times = ((run, [moment for _, moment in own]) for run, own in keys.items())
        reaches = [Reach(run.name, min(own), max(own)) for run, own in times]
        if saving:
            await self._give_way(reaches, wants_turn=bool(turn))
        began, asked = runtime().monotonic(), (catalog.view.index, reaches)
        afresh = terms.replace or bool(order.originals)
        others = await self._comparer.look_elsewhere(keys, afresh, saving, turn)
        refuse_if_taken(others.taken, terms)
        view = await catalog.current() if terms.may_replace else catalog.view
        if terms.replace:
            replacing.check_answered(view, runs, others, terms.upload)
        seen, names = view.index, dict.fromkeys(run.of_record for run in runs)
        names |= dict.fromkeys(RunName(run.name) for run in order.owners.begins)
        records_seen = [(name, view.record_changed(name)) for name in names]
        order.owners.check(view)
        await self._recognize_lost(order, others)
        confirmed = not order.originals or still_stand(view, runs, order.originals, others)
        sorting = await sort_out(catalog, self._reader, order.fields, terms)
        refuse_twins(catalog.view, sorting.new, others)
        rivals = await self._rivals(order.fields, sorting, others)
        sorting.doubt(rivals)
        site, now = self._nodes.site, self._nodes.now()
        replacer = Replacer(catalog.view, terms, sorting, others, rivals, site, now)
        try:
            replacement = replacer.decide(runs, is_copy=bool(order.originals))
        except Conflict:
            if lack_hidings(catalog.view, others):  # The field in its way may be hidden by now.
                raise Unavailable("the run was changed meanwhile; send the step again") from None
            raise
        passed = replacement.keys | vouched(sorting.unknown, others)
        refuse_unverified(catalog.view, sorting, passed, terms.upload)
        replacement.give_up(sorting.unknown, others)
        sorting.save_again(replacement.keys)
        await self._recognize_expired(sorting.new, replacement, others)
        behind = any(others.is_ahead(run, min(at for _, at in own)) for run, own in keys.items())
        alike = others.digests.keys() - rivals.keys() - replacement.keys
        mirrored = set() if order.originals else alike
        occupants = (one for own in others.occupants.values() for one in own)
        may_return = any(one.is_sent and not one.is_readable for one in occupants)
        confirmed = confirmed and not ((mirrored or may_return) and lack_hidings(view, others))
        await require_owner(self._spreader, replacement.amended, terms.writer)
        return Decision(
            seen,
            records_seen,
            sorting,
            others,
            replacement,
            behind,
            confirmed,
            asked,
            began,
            mirrored,
        )

    async def _give_way(self, reaches: list[Reach], *, wants_turn: bool) -> None:
        """Waits out other sites' turns at these steps. If both want one, the first name has it."""
        for _ in range(TRIES):
            waiting = self._catalog.view.waiting_sites(now := runtime().wall_time(), reaches)
            ends = [
                end for site, end in waiting.items() if site < self._nodes.site or not wants_turn
            ]
            if not ends:
                return
            await asyncio.sleep(max(ends) - now)

    async def _recognize_lost(self, order: Order, others: Elsewhere) -> None:
        """Gives digests to the fields that other sites have lost, by their steps' checksums.

        One that cannot be recognized gives way to a correction, since its disk may return.
        """
        lost = {
            (key, site): place
            for (key, site), place in others.places.items()
            if site not in others.digests.get(key, ())
        }
        if not (keys := {key for key, _ in lost}):
            return
        fields = [one for one in order.fields if one.key in keys]
        digests = zip(fields, await digests_of(self._reader, fields), strict=True)
        sent = {one.key: digest for one, digest in digests if digest}
        for site in sorted({site for _, site in lost}):
            there = {key: lost[key, site] for key in sent if (key, site) in lost}
            try:
                known = await self._comparer.are_same(site, {there[k]: sent[k] for k in there})
            except Unavailable:  # A site that has fallen silent holds up no upload.
                known = {}
            if not order.originals:
                unknown = (
                    one for one in fields if one.key in there and there[one.key] not in known
                )
                refuse_uncompared(self._catalog.view, order.terms, others, site, unknown)
            for key, place in there.items():
                if place in known or order.terms.replace:
                    digest = sent[key] if known.get(place) else LOST
                    others.digests.setdefault(key, {})[site] = digest

    async def _recognize_expired(
        self, new: list[UploadedField], replacement: Replacement, others: Elsewhere
    ) -> None:
        """Such bytes must not mix the part of their step that a silent site has."""
        for run, (keys, rank) in replacement.may_repeat.items():
            digests = {one.key: one.digest for one in new if one.key in keys and one.digest}
            for key, senders in await self._comparer.expired_with(run, digests, others.silent):
                replacement.senders[key] = senders.joined(Senders(rank, rank))

    async def _rivals(
        self, fields: list[UploadedField], sorting: Sorting, others: Elsewhere
    ) -> dict[Key, list[str]]:
        """Returns the sites that serve other bytes for each key, or may have lost such.

        A lost copy is no rival if its version has the upload's bytes wherever it is sound.
        """
        doubled = [one for one in fields if one.key in others.digests and one.address]
        replayed = {one.key: saved for one, saved in sorting.replayed if doubled}
        rivals = {}
        for one, digest in zip(doubled, await digests_of(self._reader, doubled), strict=True):
            held = {site: others.versions.get((one.key, site)) for site in others.digests[one.key]}
            sites = [site for site, theirs in others.digests[one.key].items() if theirs != digest]
            alike = {version for site, version in held.items() if version and site not in sites}
            saved = None if one.key in sorting.unknown else replayed.get(one.key)
            if saved:
                alike.add(saved.stream.version(one.variable, saved.sequence))
            if sites := [site for site in sites if held[site] not in alike]:
                rivals[one.key] = sites
        return rivals

    async def _begin_receipt(self, order: Order, decision: Decision) -> Receipt:
        """Returns a receipt that says what is about to be hidden, at every site that answers."""
        size, facts = sum(one.size for one in order.fields), decision.replacement.facts
        receipt = Receipt(self._nodes.site, fields=len(order.fields), bytes=size)
        receipt.attempt = order.terms.attempt or 0
        if order.terms.may_replace:
            holders = decision.others.holders if any(one.urgent for one in facts) else set()
            records = [one.facts for one in facts]
            hidden = await self._comparer.preview(records, sorted(holders))
            receipt.hidden = [changed for own in hidden.values() for changed in own]
            receipt.unasked = sorted({*decision.others.silent, *(holders - hidden.keys())})
        return receipt

    def _is_outdated(self, order: Order, decision: Decision) -> bool:
        """Whether a repeated field has gone, or an earlier try was committed, since it looked."""
        view, replaced = self._catalog.view, decision.replacement.keys
        if view.index == decision.seen:
            return False
        return not all(view.locate(*one.key) for one, _ in decision.sorting.replayed) or any(
            (one.key not in replaced and view.locate(*one.key))
            or view.saved_by(order.terms.upload, *one.key)
            for one in decision.sorting.new
        )

    async def _save(
        self, order: Order, decision: Decision, receipt: Receipt, restored: set[Step]
    ) -> bool:
        """Proposes the commit, and fills in the receipt. Returns False if it was turned down."""
        view, sorting = self._catalog.view, decision.sorting
        not_new = decision.replacement.keys | decision.replacement.first_of_attempt
        not_new |= decision.others.digests.keys()  # Those are not new to the lake.
        steps = number_steps(view, sorting.new, order.terms, not_new)
        replayed = Counter((saved.stream.name, saved.sequence) for _, saved in sorting.replayed)
        record = self._record(order, decision, steps, replayed)
        news = [added.facts.run for added in record.facts if self._is_pressing(added)]
        begun = {run for run in news if not view.record(run).sites}
        given = {run: self._orders_given(run) for run, _ in decision.records_seen}
        if steps or record.lengthen or record.completes or record.facts or record.upload:
            if not await order.named.see_through(self._propose(record, sorting.new, order.named)):
                return False
        elif not (await self._catalog.sync()).has_records(decision.records_seen):
            return False
        # Other sites may be copying or reinstating the versions that the commit has superseded.
        news += [run for run in given if run not in news and self._orders_given(run) != given[run]]
        untold = await self._spreader.spread(news, begun.issuperset(news)) if news else []
        if order.terms.replace or decision.replacement.outlasted:
            is_held = await self._outlast(order, decision, untold)
            if record.correction and not is_held:
                await self._catalog.propose(ConfirmCorrection(record.correction.id))
        counts = replayed + Counter({step: len(members) for step, members in steps.items()})
        counts.update(sorting.gone.values())
        receipt.steps = receipts(
            self._catalog.view, counts, {*steps, *restored}, sorting.unreadable
        )
        saved_in = {step.stream for step in receipt.steps if steps and step.status == "saved"}
        receipt.side_streams = sorted(saved_in - {one.stream for one in order.fields})
        if order.terms.may_replace:
            receipt.unasked = sorted(
                {*receipt.unasked, *decision.others.holders.intersection(untold)}
            )
        return True

    async def _propose(self, record: Commit, new: list[UploadedField], named: Recorded) -> int:
        named.addresses |= (fresh := {one.address for one in new} - named.addresses)
        if not (outcome := await self._catalog.propose(record)):
            named.addresses -= fresh  # Unlike one that got no answer, it can never take effect.
        return outcome

    async def _outlast(self, order: Order, decision: Decision, untold: list[str]) -> bool:
        """Returns whether the expiry of any old field is unknown: held, or at an absent site."""
        view = self._catalog.view
        runs = order.owners.by_run(view, order.fields)
        asked = sorted(
            {*known_writers(view, runs, self._comparer.others), *decision.others.holders}
        )
        retried = replacing.corrected_before(view, runs, dict(decision.sorting.replayed))
        hiding = {*decision.replacement.expiries, *decision.replacement.outlasted, *retried}
        silent, is_held = await self._outlaster.outlast(
            replacing.keys_of(view, runs, hiding),
            order.asked_expiry,
            asked,
            of_attempts=decision.outlasts_attempts,
        )
        unconfirmed = sorted({*silent, *untold}.intersection(asked))
        if unconfirmed and order.terms.replace:
            raise replacing.unconfirmed(unconfirmed)
        return is_held or bool(unconfirmed or removed_writers(view, runs, self._comparer.others))

    def _unconfirmed(self, order: Order, decision: Decision) -> set[Key]:
        """Returns the keys that it corrects, or whose originals wait for a removed site."""
        view, waiting = self._catalog.view, decision.others.unconfirmed
        keys = set(decision.replacement.expiries if order.terms.replace else ())
        keys.update(decision.replacement.outlasted)
        copies = [one for one in decision.sorting.new if one.key in waiting]
        if copies and removed_writers(
            view, order.owners.by_run(view, copies), self._comparer.others
        ):
            keys.update(one.key for one in copies)
        return keys

    def _orders_given(self, run: RunName) -> int:
        return len(self._catalog.view.record(run).orders.get(self._nodes.site, ()))

    def _is_pressing(self, added: AddFacts) -> bool:
        """Whether other sites should hear of the facts before the writer does.

        That a run has begun, and whose it is, is such a fact, since it may move behind a cut. So
        is a correction, since another site may be saving a copy of the old field.
        """
        begins = not self._catalog.view.record(added.facts.run).sites
        return added.urgent or begins or bool(added.facts.orders)

    def _record(
        self,
        order: Order,
        decision: Decision,
        steps: dict[Step, list[UploadedField]],
        replayed: Counter[Step],
    ) -> Commit:
        view, new, sizes = self._catalog.view, decision.sorting.new, Counter[int]()
        for one in new:
            sizes[one.address[VOLUME] if one.address else 0] += one.size
        if not order.completes and not sizes.keys() <= view.open_volumes:
            raise Unavailable("the upload's volume was closed; send the step again")
        charges = order.charge(view, self._nodes.site, new)
        inherited = decision.replacement.expiries_of(steps, order.least_expiry, order.expires)
        record = Commit(
            appends_for(steps, order.expires, inherited),
            lengthenings(view, replayed, order.least_expiry),
            dict(sizes),
            completes=next(iter(order.completes), None),
            also_completes=list(order.completes[1:]),
            behind=decision.behind,
            ownership=order.owners.for_commit(steps, charges),
            at=self._nodes.now(),
            upload=order.terms.upload if steps else 0,
            mirror=order.terms.mirror,
        )
        record.facts, record.records_seen = decision.replacement.facts, decision.records_seen
        if steps and self._comparer.others:
            record.asked = decision.asked
        if self._mirrors:
            inheriting.add_mirrors_expiries(record, steps, order.owners, view, self._mirrors)
        if keys := self._unconfirmed(order, decision):
            record.correction = replacing.correction_of(
                keys,
                steps,
                decision.sorting.replayed,
                decision.others.holders,
                order.asked_expiry,
                decision.outlasts_attempts,
            )
        add_checksums_and_sizes(record.appends, steps)
        add_parts(record.appends, steps, order.parts_in(view))
        kept = versions_kept(decision.mirrored, decision.others)
        note_copies(record.appends, steps, kept | versions_copied(view, order.originals))
        add_replayed(record, decision.sorting)
        if not order.originals:
            add_repeated(record, steps, decision.mirrored, order.terms.upload)
            remember_replay(view, record, decision.sorting, order.terms.upload)
        if steps:
            owned = order.owners.first_writers(view, order.terms)
            record.facts = [*(AddFacts(one, self._nodes.site, 0.0) for one in owned), *record.facts]
        if order.completes:
            record.unneeded = [one.address for one, _ in decision.sorting.replayed if one.address]
        record.senders = decision.replacement.senders_in(steps)
        record.unasked = tuple(sorted(decision.others.silent))
        record.uncompared = tuple(decision.replacement.uncompared)
        lost = decision.replacement.given_up.items()
        record.given_up = selections_of(Place(s.stream.name, s.sequence, n) for (n, _), s in lost)
        return record
