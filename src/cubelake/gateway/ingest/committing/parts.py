"""Steps from several writers: each part is staged, and whoever finds them all commits.

Every waiting part has the number of its attempt. A part with a higher number discards the others,
and one with a lower number is refused, so the parts of two attempts never form a step.
"""

import asyncio
import dataclasses
from collections import defaultdict
from collections.abc import Awaitable, Callable

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import STAGED_FIELD, StagePart
from cubelake.catalog.state.rows import Staged
from cubelake.catalog.view import View
from cubelake.errors import Conflict, OverQuota, Unavailable
from cubelake.gateway.ingest.committing.claiming import HalfStep, RunUpload
from cubelake.gateway.ingest.committing.commit import TRIES, Committer, Order
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.committing.restoring import Restorer
from cubelake.gateway.ingest.committing.staged import (
    Gatherer,
    abandon,
    fields_of,
    members_of,
    place_of,
    project_staged_for,
    step_name,
)
from cubelake.gateway.ingest.committing.steps import is_ended, is_saved
from cubelake.gateway.ingest.fields import Terms, UploadedField, by_run, sort_out
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.membership.nodes import Nodes
from cubelake.model.moments import time_key
from cubelake.model.slices import VOLUME, Address
from cubelake.node.table import digest
from cubelake.protocol.api import NO_SUPERSEDE, Receipt, StepReceipt
from cubelake.runs import doubt

Whole = dict[str, Staged]  # all the parts of a step, by the names that they wait under


class Parts:
    """One writer's part of each step in an upload."""

    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        reader: FieldReader,
        committer: Committer,
        restorer: Restorer,
        find_owners: Callable[[list[UploadedField], Terms], Awaitable[Owners]],
        order: Order,
    ) -> None:
        self._catalog, self._nodes, self._reader = catalog, nodes, reader
        self._committer, self._order, self._terms = committer, order, order.terms
        self._waiting = defaultdict[str, list[UploadedField]](list)  # by step, until settled
        self._restorer, self._find_owners = restorer, find_owners
        size = sum(one.size for one in order.fields)
        self._receipt = Receipt(nodes.site, fields=len(order.fields), bytes=size)

    async def commit(self) -> Receipt:
        order = self._order
        await self._catalog.sync()
        self._name_steps(sorted(order.fields, key=lambda one: one.moment))
        sorting = await sort_out(self._catalog, self._reader, order.fields, self._terms)
        unsure = {one.address for one in sorting.unknown.values()}
        for sent, lost in sorting.lost:  # A part that waits may have left them out, as saved.
            if lost.address not in unsure:
                await self._restorer.restore(sent, lost.address)
                order.restored.add((lost.stream.name, lost.sequence))
        for _ in range(TRIES):
            await self._settle_those_there()
            await self._stage_or_complete()
            if not self._waiting:
                return self._receipt
            self._name_steps([one for own in self._waiting.values() for one in own])
        raise Unavailable("the part could not be staged; send it again")

    async def rehearse(self) -> Receipt:
        """A part of a higher attempt is no half step, since it would wait for the others."""
        try:
            return await self._committer.rehearse(self._order)
        except HalfStep:
            if self._terms.of == 1:
                raise
        self._name_steps(sorted(self._order.fields, key=lambda one: one.moment))
        self._receipt.steps = [*map(self._pending, self._waiting)]
        self._receipt.attempt = self._terms.attempt or 0
        return self._receipt

    def _name_steps(self, fields: list[UploadedField]) -> None:
        """Sorts the fields by step, each under the name that its other parts wait under."""
        staged, steps = self._catalog.view.staged, defaultdict(list)
        for one in fields:
            steps[one.stream, one.moment].append(one)
        self._waiting.clear()
        for own in steps.values():
            names = self._names_of(own)
            self._waiting[next((name for name in names if name in staged), names[0])] = own

    def _names_of(self, fields: list[UploadedField]) -> list[str]:
        """Returns the names that the fields' step may be waiting under, its own first.

        The stand-in tells which projects' parts this one may join, if it names no project.
        """
        view, first = self._catalog.view, fields[0]
        own, theirs = self._order.owners.project_of(first), self._terms.projects
        others = [doubt.stand_in(theirs)] if theirs != () else []
        members = members_of(view, fields)
        projects = dict.fromkeys([own, *others])
        return [step_name(first.stream, first.moment, name, members) for name in projects]

    async def _settle_those_there(self) -> None:
        """Settles the steps of this attempt or a higher one. The part is a replay, or refused."""
        view, terms = self._catalog.view, self._terms
        uploads = self._uploads([one for own in self._waiting.values() for one in own])
        saved = {one for upload in uploads for one in upload.in_steps_of_its_attempt()}
        taken = {one for upload in uploads for one in upload.in_steps_of_higher_attempts()}
        there = [
            step
            for step, own in self._waiting.items()
            if is_ended(view, own[0].stream, terms)
            or not taken.isdisjoint(own)
            or (not saved.isdisjoint(own) and is_saved(view, own))
        ]
        left = [(step, view.staged[step]) for step in there if step in view.staged]
        over = [(step, own.begun) for step, own in left if await self._is_left_over(step, own)]
        await abandon(self._catalog, over)
        there += [
            step
            for step, (first, *_) in self._waiting.items()
            if step not in there and view.saved_by(terms.upload, *first.key)
        ]
        if there:
            fields = [one for step in there for one in self._waiting[step]]
            saved.update(one for upload in uploads for one in upload.in_numbered_steps())
            unsaved = (own for own in self._waiting.values() if saved.isdisjoint(own))
            taken &= {one for own in unsaved for one in own}
            may_wait = frozenset(one for one in taken if not is_ended(view, one.stream, terms))
            order = dataclasses.replace(self._order, fields=fields, is_part=True, may_wait=may_wait)
            self._settle(there, await self._committer.commit(order))

    async def _is_left_over(self, step: str, staged: Staged) -> bool:
        """Whether the parts that wait were only sent again while their step was being saved."""
        view, attempt = self._catalog.view, self._terms.attempt or 0
        parts = list(staged.parts.values())
        own = fields_of(step, [one for one in parts if one.attempt == attempt])
        return (
            all(one.attempt <= attempt for one in parts)
            and all(view.locate(*one.key) for one in fields_of(step, parts))
            and not (own and await self._is_refused(own))
        )

    async def _stage_or_complete(self) -> None:
        """Stages any part that is not staged yet. Once all are, commits the whole steps."""
        own = {step: self._part_of(step, fields) for step, fields in self._waiting.items()}
        await self._drop_refused(own)
        view = self._catalog.view
        if unstaged := [step for step in own if not await self._is_staged(step, own[step])]:
            addresses = filter(None, (one.address for s in unstaged for one in self._waiting[s]))
            if not {address[VOLUME] for address in addresses} <= view.open_volumes:
                raise Unavailable("the part could not be staged; send it again")
            await self._order.named.see_through(self._stage({step: own[step] for step in unstaged}))
            return
        await self._restore_waiting(own)
        view = self._catalog.view
        if not all([await self._is_staged(step, own[step]) for step in own]):
            return  # Their steps were saved or given up meanwhile.
        gatherer = Gatherer(view)
        whole = {step: all_ for step in own if (all_ := gatherer.whole(step, own[step]))}
        pending = [step for step in own if step not in whole]
        waits = Receipt(self._nodes.site, list(map(self._pending, pending)))
        waits.attempt = self._terms.attempt or 0
        self._settle(pending, waits)
        if whole:
            self._settle(list(whole), await self._complete(whole))

    async def _drop_refused(self, own: dict[str, StagePart]) -> None:
        """A waiting part that gives its step a Conflict makes way for one that gives none."""
        for step, part in own.items():
            staged = self._catalog.view.staged.get(step)
            if not (staged and (first := staged.parts.get(part.part))):
                continue
            if (
                first.digest != part.digest
                and (first.attempt, first.of) == (part.attempt, part.of)
                and await self._is_refused(fields_of(step, [first]))
                and not await self._is_refused(self._waiting[step])
            ):
                await abandon(self._catalog, [(step, staged.begun)], part.part)

    async def _is_refused(self, fields: list[UploadedField]) -> bool:
        order = Order(fields, self._terms, await self._owners_of(fields), self._order.expires)
        try:
            await self._committer.rehearse(order)
        except (Conflict, OverQuota) as error:  # The quota counts a waiting part already.
            return isinstance(error, Conflict) and not isinstance(error, HalfStep)
        return False

    async def _stage(self, parts: dict[str, StagePart]) -> None:
        """A part that waits already only gets a later expiry, and keeps its first fields."""
        view, named = self._catalog.view, self._order.named.addresses
        first = {step: _staged_like(view, part) for step, part in parts.items()}
        self._charge([part for step, part in parts.items() if not first[step]])
        fresh = {step: {one.address for one in self._waiting[step]} - named for step in parts}
        named.update(*fresh.values())
        await asyncio.gather(*map(self._catalog.propose, parts.values()))
        for step, part in parts.items():
            if first[step] and first[step] == _staged_like(self._catalog.view, part) != part.fields:
                named -= fresh[step]

    def _charge(self, parts: list[StagePart]) -> None:
        """A writer that is ahead must not keep the others from finishing its steps.

        So a part that joins others goes before its stream's later steps. The last does not wait.
        """
        view, charge = self._catalog.view, self._order.owners.charge
        if not (parts and view.quotas):
            return
        waiting, last = list[UploadedField](), list[UploadedField]()
        for part in parts:
            staged = view.staged[part.step].parts.values() if part.step in view.staged else ()
            others = [one for one in staged if not part.replaces(one)]
            fields = self._waiting[part.step] + fields_of(part.step, others)
            new = (one for one in fields if one.address and not view.locate(*one.key))
            (waiting if len(others) + 1 < part.of else last).extend(new)
        own, begun = {part.step for part in parts}, set(map(place_of, view.staged))
        joined = dict(begun.intersection(dict(sorted(map(place_of, own))).items()))

        def counts(step: str) -> bool:
            stream, moment = place_of(step)
            return step not in own and moment <= joined.get(stream, moment)

        charge(view, self._nodes.site, last, lambda step: False)
        charge(view, self._nodes.site, waiting, counts)

    async def _restore_waiting(self, own: dict[str, StagePart]) -> None:
        """Puts back what has been lost of these parts, which were sent before with these bytes."""
        staged, sent = self._catalog.view.staged, dict[Address, Address]()
        for step, part in own.items():
            again = {one.variable: one.address for one in self._waiting[step]}
            for one in fields_of(step, [staged[step].parts[part.part]]):
                if one.address and (copy := again[one.variable]) and copy != one.address:
                    sent[one.address] = copy
        for lost, sound in zip(sent, await self._reader.digests([*sent], verify=True), strict=True):
            if not sound:
                await self._restorer.restore(sent[lost], lost)

    async def _is_staged(self, step: str, own: StagePart) -> bool:
        """Whether the part waits, with as long an expiry. Raises if it cannot join the others."""
        staged = self._catalog.view.staged.get(step)
        if not (staged and _is_among(staged, own)):
            return False
        return own.expires <= staged.parts[own.part].expires

    def _uploads(self, fields: list[UploadedField]) -> list[RunUpload]:
        view = self._catalog.view
        runs = self._order.owners.by_run(view, fields)
        return [RunUpload(view, run, own, self._terms) for run, own in runs.items()]

    def _part_of(self, step: str, fields: list[UploadedField]) -> StagePart:
        terms = self._terms
        assert terms.part is not None and terms.of is not None
        rows = [(one.variable, *(one.address or (0, 0, 0)), one.size) for one in fields]
        sums = sorted(f"{one.variable}".encode() + (one.digest or b"") for one in fields)
        return StagePart(
            step,
            terms.part,
            terms.of,
            digest=digest(b"".join(sums)),
            fields=np.array(rows, STAGED_FIELD).tobytes(),
            expires=self._order.expires,
            at=self._nodes.now(),
            upload=terms.upload,
            attempt=terms.attempt or 0,
            named=terms.attempt is not None,
            unless=[name for name in self._names_of(fields) if name != step],
            digests=[one.digest for one in fields],
        )

    async def _complete(self, steps: dict[str, Whole]) -> Receipt | None:
        staged = {name: one for whole in steps.values() for name, one in whole.items()}
        fields = [
            one for name, own in staged.items() for one in fields_of(name, own.parts.values())
        ]
        expiries = (part.expires for own in staged.values() for part in own.parts.values())
        expires = max(self._order.expires, *expiries)
        completes = [(name, one.begun) for name, one in staged.items()]
        try:
            if any(part.supersedes for own in staged.values() for part in own.parts.values()):
                raise Conflict(NO_SUPERSEDE)  # A gateway of an older release took that part.
            # Whether a part adds to a saved step was judged when it came, for its own members.
            terms = dataclasses.replace(self._terms, running=False)
            project = _project_of_several_streams(steps)
            order = Order(fields, terms, await self._owners_of(fields, project), expires, completes)
            order.find_owners = lambda named: self._find_owners(named, terms)
            return await self._committer.commit(order)
        except Conflict:  # Only this writer hears of it, so the others' parts must go on waiting.
            own = self._terms.part
            refused = (at for at in completes if own in staged[at[0]].parts)
            await abandon(self._catalog, refused, own)
            raise

    async def _owners_of(self, fields: list[UploadedField], project: str | None = None) -> Owners:
        """The other parts may have keys that this writer's have not, such as a coupled model's."""
        view, own = self._catalog.view, self._order
        if by_run(view, fields).keys() <= by_run(view, own.fields).keys():
            return own.owners
        terms = dataclasses.replace(self._terms, project=self._terms.project or project)
        return await self._find_owners(fields, terms)

    def _settle(self, steps: list[str], receipt: Receipt | None) -> None:
        if receipt:
            self._receipt.take(receipt)
            for step in steps:
                del self._waiting[step]

    def _pending(self, step: str) -> StepReceipt:
        first = self._waiting[step][0]
        key = time_key(self._catalog.view.variable(first.variable).axes, *first.moment)
        return StepReceipt(first.stream, key, "pending", len(self._waiting[step]))


def _project_of_several_streams(steps: dict[str, Whole]) -> str | None:
    """The control's writer may have named a project that the last writer did not have to."""
    shared = (whole for whole in steps.values() if len(set(map(place_of, whole))) > 1)
    projects = (project_staged_for(name) for whole in shared for name in whole)
    return next((one for one in projects if one and not doubt.is_stand_in(one)), None)


def _staged_like(view: View, part: StagePart) -> bytes | None:
    """Returns the fields of that part, if it waits already with the same bytes and attempt."""
    first = staged.parts.get(part.part) if (staged := view.staged.get(part.step)) else None
    return first.fields if first and first.digest == part.digest and part.fits(first) else None


def _is_among(staged: Staged, own: StagePart) -> bool:
    if any(map(own.replaces, staged.parts.values())):
        return False
    for other in staged.parts.values():
        if other.attempt > own.attempt:
            raise Conflict(
                f"part {other.part} of this step is of attempt {other.attempt}, which has replaced"
                f" this job's attempt {own.attempt}"
            )
        if other.of != own.of:
            raise Conflict(f"part {other.part} of this step said of={other.of}, not {own.of}")
        if other.part == own.part and other.digest != own.digest:
            raise Conflict(
                f"part {own.part} of this step is already saved, with different bytes."
                " If the job was restarted, send every part again with a higher `attempt`"
            )
        if {other.part, own.part} == {0, own.of}:
            raise Conflict(f"parts 0 and {own.of} of {own.of}: count parts from 0 or 1, not both")
    return own.part in staged.parts
