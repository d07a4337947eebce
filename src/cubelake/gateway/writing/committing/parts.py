"""Steps from several writers: each part is staged, and whoever finds them all commits."""

import asyncio
import itertools
from collections import defaultdict
from dataclasses import replace

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import STAGED_FIELD, StagePart, Withdraw
from cubelake.catalog.state.tables import Staged
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.writing.committing.commit import ATTEMPTS, Committer
from cubelake.gateway.writing.committing.owners import Owners
from cubelake.gateway.writing.committing.staged import (
    abandon,
    abandon_later,
    fields_of,
    first_steps,
    overtaken,
    step_name,
    whole_steps,
)
from cubelake.gateway.writing.committing.steps import is_there
from cubelake.gateway.writing.fields import Terms, UploadedField, sort_out
from cubelake.membership.nodes import Nodes
from cubelake.model.moments import time_key
from cubelake.model.slices import VOLUME
from cubelake.node.table import digest
from cubelake.protocol.api import Receipt, StepReceipt

MIXED = (
    "it may have had parts of two jobs. Send every part again: with `supersede` if no later step"
    " is saved, and else without"
)


class Parts:
    """One writer's part of each step in an upload."""

    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        reader: FieldReader,
        committer: Committer,
        fields: list[UploadedField],
        terms: Terms,
        owners: Owners,
        expires: float,
    ) -> None:
        self._catalog, self._nodes, self._reader = catalog, nodes, reader
        self._committer, self._terms, self._expires = committer, terms, expires
        self._fields, self._owners = fields, owners
        self._waiting = defaultdict[str, list[UploadedField]](list)  # by step, until settled
        for one in sorted(fields, key=lambda one: one.moment):
            self._waiting[step_name(one, owners)].append(one)
        self._own = {step: self._stage(step, own) for step, own in self._waiting.items()}
        self._staged_once: set[str] = set()
        self._receipt = Receipt(nodes.site, fields=len(fields), bytes=sum(f.size for f in fields))

    async def commit(self) -> Receipt:
        await self._catalog.sync()
        sorting = await sort_out(self._catalog, self._reader, self._fields, self._terms)
        self._owners.charge(self._catalog.view, self._nodes.site, sorting.new)
        if self._terms.supersede:
            firsts = first_steps(sorting.new + sorting.differing, self._owners)
            await abandon_later(self._catalog, {step: self._restarted(step) for step in firsts})
        for _ in range(ATTEMPTS):
            await self._settle_those_there()
            await self._stage_or_complete()
            if not self._waiting:
                return self._receipt
        raise Unavailable("the part could not be staged; send it again")

    def _restarted(self, step: str) -> float:
        """When the new job's first part of the step came. Each writer sends steps in order."""
        own, staged = self._own[step], self._catalog.view.staged.get(step)
        others = staged.parts.values() if staged else ()
        return min([own.at, *(other.at for other in others if not own.replaces(other))])

    def _stage(self, step: str, fields: list[UploadedField]) -> StagePart:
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
            expires=self._expires,
            at=self._nodes.now(),
            upload=terms.upload if self._catalog.format >= 2 else 0,
            supersedes=terms.supersede,
        )

    async def _settle_those_there(self) -> None:
        """Settles the steps that are saved already, so that this part is a replay or late.

        With `supersede`, a saved step may be the old run's, and is not settled for that alone.
        """
        view, supersede = self._catalog.view, self._terms.supersede
        there = [
            step
            for step, (first, *_) in self._waiting.items()
            if view.is_terminated(first.stream)
            or (
                is_there(view, first.stream, first.moment)
                and (not supersede or (step in self._staged_once and step not in view.staged))
            )
        ]
        await abandon(self._catalog, [(s, view.staged[s].begun) for s in there if s in view.staged])
        there += [
            step
            for step, (first, *_) in self._waiting.items()
            if step not in there and view.saved_by(self._terms.upload, *first.key)
        ]
        if there:
            fields = [one for step in there for one in self._waiting[step]]
            terms = replace(self._terms, supersede=False)
            self._settle(
                there, await self._committer.commit(fields, terms, self._owners, self._expires)
            )

    async def _stage_or_complete(self) -> None:
        """Stages any part that is not staged yet. Once all are, commits the whole steps."""
        staged, own = self._catalog.view.staged, self._own
        begun = [step for step in self._waiting if step in staged]
        among = {step: staged[step] for step in begun if _is_among(staged[step], own[step])}
        self._staged_once.update(among)
        if unstaged := [step for step in self._waiting if step not in among]:
            addresses = filter(None, (one.address for s in unstaged for one in self._waiting[s]))
            if not {address[VOLUME] for address in addresses} <= self._catalog.view.open_volumes:
                raise Unavailable("the part could not be staged; send it again")
            taken = await asyncio.gather(*[self._catalog.propose(own[s]) for s in unstaged])
            self._staged_once.update(itertools.compress(unstaged, taken))
            return
        whole = {step: one for step, one in among.items() if len(one.parts) >= own[step].of}
        pending = [step for step in among if step not in whole]
        for step in filter(self._catalog.view.is_mixable, pending if self._terms.supersede else ()):
            await self._withdraw_if_differing(step, among[step])
        self._settle(pending, Receipt(self._nodes.site, list(map(self._pending, pending))))
        if whole:
            self._settle(list(whole), await self._complete(whole))

    async def _complete(self, steps: dict[str, Staged]) -> Receipt | None:
        for step, staged in overtaken(self._catalog.view, steps).items():
            withdrawn = await self._withdraw_if_differing(step, staged)
            if withdrawn or self._catalog.view.is_mixable(step):  # Every writer is past it.
                await abandon(self._catalog, [(step, staged.begun)])
        fields = [one for step, staged in steps.items() for one in fields_of(step, staged)]
        asked = [part.expires for staged in steps.values() for part in staged.parts.values()]
        completes = [(step, staged.begun) for step, staged in steps.items()]
        try:
            expires = max(self._expires, *asked)
            return await self._committer.commit(
                fields, self._terms, self._owners, expires, completes
            )
        except Conflict:  # These parts can never make a step, so make way for others.
            await abandon(self._catalog, completes)
            raise

    async def _withdraw_if_differing(self, step: str, staged: Staged) -> bool:
        """Withdraws the saved step if a waiting part has other bytes. Returns whether it did.

        That is the only sign that a part which a dead job had left may have gone into it.
        """
        sent = [one for one in fields_of(step, staged) if one.address]
        sorting = await sort_out(self._catalog, self._reader, sent, Terms(supersede=True))
        if selections := whole_steps(self._catalog.view, sorting.differing):
            await self._catalog.propose(Withdraw(selections, MIXED, self._nodes.now()))
        return bool(selections)

    def _settle(self, steps: list[str], receipt: Receipt | None) -> None:
        if receipt:
            self._receipt.steps += receipt.steps
            self._receipt.side_streams += receipt.side_streams
            for step in steps:
                del self._waiting[step]

    def _pending(self, step: str) -> StepReceipt:
        first = self._waiting[step][0]
        key = time_key(self._catalog.view.variable(first.variable).axes, *first.moment)
        return StepReceipt(first.stream, key, "pending", len(self._waiting[step]))


def _is_among(staged: Staged, own: StagePart) -> bool:
    if any(map(own.replaces, staged.parts.values())):
        return False
    for other in staged.parts.values():
        if other.supersedes and not own.supersedes:
            raise Conflict(
                f"part {other.part} of this step came with `supersede`, so this one may be of the"
                " replaced job. If it is not, pass `supersede` with every part"
            )
        if other.of != own.of:
            raise Conflict(f"part {other.part} of this step said of={other.of}, not {own.of}")
        if {other.part, own.part} == {0, own.of}:
            raise Conflict(f"parts 0 and {own.of} of {own.of}: count parts from 0 or 1, not both")
        if other.part == own.part and other.digest != own.digest:
            raise Conflict(f"part {own.part} of this step is already saved, with different bytes")
    return own.part in staged.parts
