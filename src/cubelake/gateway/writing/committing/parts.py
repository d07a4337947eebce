"""Steps from several writers: each part is staged, and whoever finds them all commits.

Every waiting part has the number of its attempt. A part with a higher number discards the others,
and one with a lower number is refused, so the parts of two attempts never form a step.
"""

import asyncio
import dataclasses
import itertools
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import STAGED_FIELD, StagePart
from cubelake.catalog.state.tables import Staged
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.writing.committing.claiming import RunUpload
from cubelake.gateway.writing.committing.commit import TRIES, Committer, Order
from cubelake.gateway.writing.committing.mixtures import MIXED, withdraw_mixtures
from cubelake.gateway.writing.committing.staged import (
    abandon,
    fields_of,
    place_of,
    project_staged_for,
    step_name,
)
from cubelake.gateway.writing.committing.steps import is_there
from cubelake.gateway.writing.fields import UploadedField, key_of, sort_out
from cubelake.membership.nodes import Nodes
from cubelake.model.moments import time_key
from cubelake.model.slices import VOLUME
from cubelake.node.table import digest
from cubelake.protocol.api import Receipt, StepReceipt
from cubelake.simulations import doubt


class Parts:
    """One writer's part of each step in an upload."""

    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        reader: FieldReader,
        committer: Committer,
        order: Order,
    ) -> None:
        self._catalog, self._nodes, self._reader = catalog, nodes, reader
        self._committer, self._order, self._terms = committer, order, order.terms
        self._waiting = defaultdict[str, list[UploadedField]](list)  # by step, until settled
        self._staged_once: set[str] = set()
        size = sum(one.size for one in order.fields)
        self._receipt = Receipt(nodes.site, fields=len(order.fields), bytes=size)

    async def commit(self) -> Receipt:
        order = self._order
        await self._catalog.sync()
        self._name_steps(sorted(order.fields, key=lambda one: one.moment))
        sorting = await sort_out(self._catalog, self._reader, order.fields, self._terms)
        order.owners.charge(self._catalog.view, self._nodes.site, sorting.new)
        await self._look_for_mixtures(sorting.differing)
        for _ in range(TRIES):
            await self._settle_those_there()
            await self._stage_or_complete()
            if not self._waiting:
                return self._receipt
            self._name_steps([one for own in self._waiting.values() for one in own])
        raise Unavailable("the part could not be staged; send it again")

    def _name_steps(self, fields: list[UploadedField]) -> None:
        """Sorts the fields by step, each under the name that its other parts wait under."""
        staged, names = self._catalog.view.staged, {}
        self._waiting.clear()
        for one in fields:
            if (place := (one.stream, one.moment)) not in names:
                own = self._names_of(one)
                names[place] = next((name for name in own if name in staged), own[0])
            self._waiting[names[place]].append(one)

    def _names_of(self, one: UploadedField) -> list[str]:
        """Returns the names that the field's step may be waiting under, its own first.

        One writer may find the step's project in doubt while another finds it settled.
        """
        own, theirs = self._order.owners.project_of(one), self._terms.projects
        others = [doubt.stand_in(theirs)] if theirs != () and self._catalog.format >= 3 else []
        if doubt.is_stand_in(own):
            others += ["", *(self._catalog.view.projects_known if theirs is None else theirs)]
        return [step_name(one.stream, one.moment, name) for name in dict.fromkeys([own, *others])]

    async def _look_for_mixtures(self, differing: list[UploadedField]) -> None:
        if not differing or self._terms.attempt is not None or self._catalog.format < 3:
            return
        changed = set(differing)
        samples = {s: one for s, own in self._waiting.items() for one in own if one in changed}
        mixed = await withdraw_mixtures(self._catalog, self._nodes, samples, self._terms)
        if mixed and not self._terms.supersede:
            key = key_of(self._catalog.view, differing[0])
            raise Conflict(f"different bytes were saved for {key}. Its step is hidden: {MIXED}")

    async def _settle_those_there(self) -> None:
        """Settles the steps that are saved already, so that this part is a replay or late."""
        view, terms = self._catalog.view, self._terms
        there = [step for step, own in self._waiting.items() if self._is_saved(step, own)]
        left = [step for step in there if step in view.staged and not _replaces(view.staged[step])]
        await abandon(self._catalog, [(step, view.staged[step].begun) for step in left])
        there += [
            step
            for step, (first, *_) in self._waiting.items()
            if step not in there and view.saved_by(terms.upload, *first.key)
        ]
        if there:
            fields = [one for step in there for one in self._waiting[step]]
            terms = dataclasses.replace(terms, supersede=False)
            order = dataclasses.replace(self._order, fields=fields, terms=terms, is_part=True)
            self._settle(there, await self._committer.commit(order))

    def _is_saved(self, step: str, fields: list[UploadedField]) -> bool:
        """Whether the step is saved, and not by an attempt that this part is to replace."""
        view, terms, first = self._catalog.view, self._terms, fields[0]
        if view.is_terminated(first.stream):
            return True
        if not is_there(view, first.stream, first.moment):
            return False
        if terms.attempt is not None:
            return all(
                upload.rank_of(one) == upload.numbered(terms.attempt).rank
                for upload in self._uploads(fields)
                for one in upload.fields
            )
        return not terms.supersede or (step in self._staged_once and step not in view.staged)

    async def _stage_or_complete(self) -> None:
        """Stages any part that is not staged yet. Once all are, commits the whole steps."""
        view, own = self._catalog.view, self._own_parts()
        await self._refuse_other_bytes(own)
        begun = {step: view.staged[step] for step in own if step in view.staged}
        among = {step: staged for step, staged in begun.items() if _is_among(staged, own[step])}
        self._staged_once.update(among)
        if unstaged := [step for step in self._waiting if step not in among]:
            addresses = filter(None, (one.address for s in unstaged for one in self._waiting[s]))
            if not {address[VOLUME] for address in addresses} <= view.open_volumes:
                raise Unavailable("the part could not be staged; send it again")
            taken = await asyncio.gather(*[self._catalog.propose(own[s]) for s in unstaged])
            self._staged_once.update(itertools.compress(unstaged, taken))
            return
        whole = {step: one for step, one in among.items() if len(one.parts) >= own[step].of}
        pending = [step for step in among if step not in whole]
        waits = Receipt(self._nodes.site, list(map(self._pending, pending)))
        waits.attempt = max((own[step].attempt for step in pending), default=0)
        self._settle(pending, waits)
        for _, alike in itertools.groupby(whole.items(), lambda pair: _terms_of(pair[1])):
            steps = dict(alike)
            self._settle(list(steps), await self._complete(steps))

    def _own_parts(self) -> dict[str, StagePart]:
        """Returns this writer's part of each waiting step, with the attempt that it belongs to."""
        parts = {step: self._part_of(step, own) for step, own in self._waiting.items()}
        if not parts or self._catalog.format < 3:
            return parts
        terms, staged = self._terms, self._catalog.view.staged
        uploads = self._uploads([one for own in self._waiting.values() for one in own])
        if terms.attempt is not None:
            for upload in uploads:
                upload.refuse_if_lower(upload.numbered(terms.attempt))
            return {s: replace(p, attempt=terms.attempt, named=True) for s, p in parts.items()}
        current = max((upload.current().number for upload in uploads), default=0)
        following = max((upload.next_number() for upload in uploads), default=1)
        opening = {step: part for step, own in staged.items() if (part := _first(own)).supersedes}
        for step, part in parts.items():
            if not terms.supersede:
                part.attempt = self._continued(step, current, opening)
            elif step in opening and not opening[step].named:
                part.attempt = opening[step].attempt
            else:
                waiting = _first(staged[step]).attempt if step in staged else 0
                part.attempt = max(following, waiting + 1)
        return parts

    def _continued(self, step: str, current: int, opening: dict[str, StagePart]) -> int:
        """Returns the attempt that a part which names none continues.

        That is the one of the parts that wait, unless a higher one has begun since they came.
        """
        if staged := self._catalog.view.staged.get(step):
            theirs = self._uploads(fields_of(step, [first := _first(staged)]))
            current = max([first.attempt, *(upload.current().number for upload in theirs)])
            # A part that showed its step to be mixed waits in vain: the other writers are past it.
            view = self._catalog.view
            is_mixed = view.mixed_steps(step, first.part, first.job)
            if is_mixed and not is_there(view, *place_of(step)):
                current += first.supersedes and not first.named
        (stream, moment), project = place_of(step), project_staged_for(step)
        for other, part in opening.items():
            its_stream, its_moment = place_of(other)
            if (its_stream, project_staged_for(other)) == (stream, project) and its_moment < moment:
                current = max(current, part.attempt)
        return current

    def _uploads(self, fields: list[UploadedField]) -> list[RunUpload]:
        view = self._catalog.view
        runs = self._order.owners.by_run(view, fields)
        return [RunUpload(view, run, own) for run, own in runs.items()]

    def _part_of(self, step: str, fields: list[UploadedField]) -> StagePart:
        terms, format = self._terms, self._catalog.format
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
            supersedes=terms.supersede,
            job=terms.job if format >= 3 else 0,
            unless=[name for name in self._names_of(fields[0]) if name != step],
        )

    async def _refuse_other_bytes(self, own: dict[str, StagePart]) -> None:
        """If another job sent the waiting part, it is given up, lest this job complete its step."""
        staged, rivalled = self._catalog.view.staged, dict[str, StagePart]()
        for step, part in own.items():
            other = staged[step].parts.get(part.part) if step in staged else None
            differs = other and other.digest != part.digest and part.fits(other)
            if other and differs and not part.replaces(other):
                rivalled[step] = other
        if rivalled:
            jobs = {other.job for other in rivalled.values() if not other.named}
            jobs -= {0, self._terms.job}
            left = [
                s for s, one in staged.items() if any(p.job in jobs for p in one.parts.values())
            ]
            streams = {place_of(step)[0] for step in rivalled}
            steps = [(step, staged[step].begun) for step in left if place_of(step)[0] in streams]
            await abandon(self._catalog, steps)
            raise Conflict(
                f"part {self._terms.part} of this step is already saved, with different bytes."
                " If the job was restarted, send every part again with a higher `attempt`"
            )

    async def _complete(self, steps: dict[str, Staged]) -> Receipt | None:
        parts = {step: list(staged.parts.values()) for step, staged in steps.items()}
        attempt, supersede = _terms_of(next(iter(steps.values())))
        # The steps are of several writers, so the one that came last speaks for no job.
        terms = dataclasses.replace(self._terms, attempt=attempt, supersede=supersede, job=0)
        order = Order(
            [one for step, own in parts.items() for one in fields_of(step, own)],
            terms,
            self._order.owners,
            max(self._order.expires, *(part.expires for own in parts.values() for part in own)),
            [(step, staged.begun) for step, staged in steps.items()],
        )
        try:
            return await self._committer.commit(order)
        except Conflict:  # These parts can never make a step, so make way for others.
            await abandon(self._catalog, order.completes)
            raise

    def _settle(self, steps: list[str], receipt: Receipt | None) -> None:
        if receipt:
            self._receipt.take(receipt)
            for step in steps:
                del self._waiting[step]

    def _pending(self, step: str) -> StepReceipt:
        first = self._waiting[step][0]
        key = time_key(self._catalog.view.variable(first.variable).axes, *first.moment)
        return StepReceipt(first.stream, key, "pending", len(self._waiting[step]))


def _first(staged: Staged) -> StagePart:
    return next(iter(staged.parts.values()))


def _terms_of(staged: Staged) -> tuple[int | None, bool]:
    """Returns the attempt that the parts name, if any does, and whether any supersedes."""
    named = (part.attempt for part in staged.parts.values() if part.named)
    return next(named, None), any(part.supersedes for part in staged.parts.values())


def _replaces(staged: Staged) -> bool:
    """Whether the parts may be waiting to replace a step that is saved."""
    return _terms_of(staged) != (None, False)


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
        if not own.fits(other):
            raise Conflict(
                f"part {other.part} of this step came with `supersede`, so this one may be of the"
                " replaced job. If it is not, name the job's `attempt` with every part"
            )
        if {other.part, own.part} == {0, own.of}:
            raise Conflict(f"parts 0 and {own.of} of {own.of}: count parts from 0 or 1, not both")
    return own.part in staged.parts
