"""Fields that a writer has left on a node. The gateway places them, and seldom sees values."""

import asyncio
import contextlib
from collections.abc import Coroutine
from functools import partial
from typing import Any, TypeVar

from cubelake import grib
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.copying import Copying, MayLeave
from cubelake.grib.messages.sections import END, join_grib2
from cubelake.host.process import Background
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Buffer
from cubelake.model.field import FieldHeader
from cubelake.node import calls, table
from cubelake.protocol.deposits import Permit
from cubelake.scheduling.hedging import HedgeBudget, Hedging, first_of
from cubelake.scheduling.tasks import abandon
from cubelake.scheduling.threads import Threads

T = TypeVar("T")
ROOM_WAIT = 10.0
NEXT_NODE_AFTER = Hedging(0.1)  # for a permit, which a node with room gives at once
INDEX_WAIT = 330.0  # ecCodes may have to decode it.
TICKET_BYTES = 16


def _section(number: int, content: bytes) -> bytes:
    return (5 + len(content)).to_bytes(4, "big") + bytes([number]) + content


# A stand-in is a GRIB2 message, so that an upload stays a stream of them. These are its sections
# 1 to 6, as short as can be. Its data are the ticket and the node's name.
_CONTENTS = {1: b"cubelake deposit", 3: bytes(9), 4: bytes(6), 5: bytes(6), 6: b"\xff"}
_SECTIONS = b"".join(_section(number, content) for number, content in _CONTENTS.items())
_DATA_AT = 16 + len(_SECTIONS) + 5


async def permit(nodes: list[NodeLink], size: int, budget: HedgeBudget) -> Permit:
    """For the first of the nodes, unless that one is late."""
    prompt_first = sorted(nodes, key=NodeLink.is_late)
    attempts = [partial(_permit_at, node, size) for node in prompt_first]
    return await first_of(attempts, NEXT_NODE_AFTER, budget)


async def _permit_at(node: NodeLink, size: int) -> Permit:
    ticket = await node.writes.ask(calls.ExpectDeposit(size), ROOM_WAIT)
    stand_in = join_grib2(b"GRIB\0\0\0\x02", _SECTIONS, _section(7, ticket + node.name.encode()))
    return Permit(node.section.host, node.section.port, ticket, stand_in)


def is_stand_in(message: Buffer) -> bool:
    return message[16 : 16 + len(_SECTIONS)] == _SECTIONS


class Deposited:
    def __init__(
        self,
        nodes: Nodes,
        upload_threads: Threads,
        background: Background,
        stand_in: Buffer,
        patience: float,
    ) -> None:
        """`patience` is the seconds that it would take to send the upload again."""
        data = bytes(stand_in[_DATA_AT : -len(END)])
        self.ticket, name = data[:TICKET_BYTES], data[TICKET_BYTES:]
        self.holders = [node for node in nodes.up() if node.name.encode() == name]
        if not self.holders:
            raise Unavailable("the node that took a field is down; send the step again")
        self._upload_threads, self._background = upload_threads, background
        self._first, self._patience = self.holders[0], patience
        self._copied: set[NodeLink] = set()
        self._fetches: list[asyncio.Task[None]] = []

    async def examine(self, overrides: dict[str, str]) -> tuple[FieldHeader, table.FieldSummary]:
        """Names and indexes it from the node's bytes, whatever the writer said of them before.

        The header is read without the values, so its `packing` means nothing.
        """
        return await self._while_it_answers(self._examine(overrides))

    async def _examine(self, overrides: dict[str, str]) -> tuple[FieldHeader, table.FieldSummary]:
        node = self._first.writes
        start = await node.ask(calls.ReadDepositHeader(self.ticket), ROOM_WAIT)
        header = await self._upload_threads.run(grib.describe, start, overrides)
        return header, await self._index(header.grid.size)

    async def _index(self, cells: int) -> table.FieldSummary:
        """While the node's ecCodes is starting, this gateway's makes the trial decode."""
        node = self._first
        call = calls.IndexDeposit(self.ticket, cells, may_decline=True)
        while (summary := await node.writes.ask(call, INDEX_WAIT)) is None:
            field = await node.bulk.call(calls.FetchDeposit(self.ticket), timeout=INDEX_WAIT)
            await self._upload_threads.run(grib.validate, field.body[: field.value])
            call = calls.IndexDeposit(self.ticket, cells, is_decoded=True)
        return summary

    async def copy_to(
        self, nodes: list[NodeLink], size: int, timeout: float, may_leave: MayLeave
    ) -> bool:
        """Has the nodes fetch it, as `Copying.is_whole`.

        A failure shuns neither end, as either may be at fault.
        """
        others = [node for node in nodes if node is not self._first and node not in self._copied]
        self.holders += [node for node in others if node not in self.holders]
        incarnation = self._first.vitals.incarnation if self._first.vitals else 0

        async def fetch(node: NodeLink) -> None:
            call = calls.CopyDeposit(self.ticket, self._first.source, incarnation, size=size)
            await node.writes.ask(call, timeout)
            self._copied.add(node)

        copying = Copying(others, fetch)
        self._fetches += copying.tasks
        return await self._while_it_answers(copying.is_whole(may_leave))

    async def _while_it_answers(self, work: Coroutine[Any, Any, T]) -> T:
        """Only the first node has the field, so without it the writer must send it again."""
        task = asyncio.create_task(work)
        try:
            if not await self._first.outlasts(task, self._patience):
                self._first.shun()
                raise Unavailable("the node that took a field is silent; send the step again")
            return task.result()
        finally:
            abandon([task])

    def release(self) -> None:
        """Tells its holders to drop it. One that is not told does so after about a minute."""
        abandon(self._fetches)
        for node in self.holders:
            self._background.spawn(self._drop(node))
        self.holders = []

    async def _drop(self, node: NodeLink) -> None:
        with contextlib.suppress(Unavailable):
            await node.writes.ask(calls.DropDeposit(self.ticket), ROOM_WAIT)
