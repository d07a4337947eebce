"""Large fields that writers have sent straight to this node, in memory until a gateway places them.

Nothing here is promised to anyone. A deposit that is lost makes its writer send the step again.
"""

import asyncio
import functools
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, TypeVar

from cubelake.errors import BadRequest, Unavailable
from cubelake.grib.messages.sections import only_field
from cubelake.grib.messages.skimming import header_of
from cubelake.grib.values.packing import read_packing
from cubelake.grib.values.validation import start_decoder
from cubelake.model.arrays import Buffer
from cubelake.node import calls, table
from cubelake.node.shards.gathering import Peers
from cubelake.protocol.deposits import Deposit
from cubelake.runtime import runtime
from cubelake.scheduling.budget import Budget
from cubelake.transport import Reply
from cubelake.transport.admission import GREETING_BYTES, Grant, Handler

T = TypeVar("T")
MOST_BYTES = 1 << 30  # of a node, beyond which permits wait
WITH_COPIES = 3  # times that, beyond which copies of other nodes' deposits are refused
CONNECT_WITHIN = 5.0
KEPT_FOR, LEAST_RATE = 60.0, 5e6  # seconds since its last use, and bytes a second on top


@dataclass
class HeldDeposit:
    size: int
    expiry: asyncio.TimerHandle
    awaits_writer: bool = True
    message: memoryview | None = None
    index: Buffer = b""


class DepositMemory(Budget):
    """What the deposits for all of a node's disks take, with the copies that are on their way."""

    def __init__(self) -> None:
        super().__init__(MOST_BYTES)

    def take_for_copy(self, size: int) -> None:
        """It waits for no room: two nodes might each be full of what the other must copy."""
        if self.taken + size > WITH_COPIES * MOST_BYTES:
            raise Unavailable("a node holds too many fields in memory; send the step again")
        self.taken += size


class Deposits:
    """Those for one disk."""

    def __init__(self, memory: DepositMemory, peers: Peers, threads: int) -> None:
        self._memory, self._peers = memory, peers
        self._threads = runtime().thread_pool(threads, "index")
        self._starter = runtime().thread_pool(1, "decoder")
        self._decoder: Future[None] | None = None  # its start
        self._held: dict[bytes, HeldDeposit] = {}  # by ticket

    def handlers(self) -> dict[type, Handler]:
        return {
            calls.ExpectDeposit: self._expect,
            Deposit: self._take,  # Listed so that it is decoded. Only `admit` binds a ticket to it.
            calls.ReadDepositHeader: self._read_header,
            calls.IndexDeposit: self._index,
            calls.FetchDeposit: self._serve,
            calls.CopyDeposit: self._copy,
            calls.DropDeposit: self._forget,
        }

    def admit(self, ticket: bytes) -> Grant | None:
        if not ((held := self._held.get(ticket)) and held.awaits_writer):
            return None
        held.awaits_writer = False
        taking: dict[type, Handler] = {Deposit: functools.partial(self._take, ticket=ticket)}
        return Grant({"": taking}, "", held.size + GREETING_BYTES, self._prolong(ticket, held))

    def field(self, ticket: bytes) -> tuple[memoryview, Buffer]:
        """The message and its index."""
        held, message = self._use(ticket)
        return message, held.index

    def drop_all(self) -> None:
        """A disk that cannot save them must not keep the memory from the others."""
        for ticket in list(self._held):
            self._drop(ticket)

    async def _expect(self, call: calls.ExpectDeposit, _: memoryview) -> bytes:
        await self._memory.take(call.size)
        ticket = runtime().random.randbytes(16)
        self._held[ticket] = HeldDeposit(call.size, self._drop_after(CONNECT_WITHIN, ticket))
        return ticket

    async def _take(self, call: Deposit, message: memoryview, ticket: bytes = b"") -> None:
        held = self._held.get(ticket)
        if not held or held.message is not None or len(message) != held.size:
            raise BadRequest("the permit is used up, or is for a field of another size")
        held.message = message
        self._prolong(ticket, held)

    async def _read_header(self, call: calls.ReadDepositHeader, _: memoryview) -> bytes:
        return header_of(self._use(call.ticket)[1])

    async def _index(self, call: calls.IndexDeposit, _: memoryview) -> table.FieldSummary | None:
        held, message = self._use(call.ticket)
        packing = await self._run(read_packing, only_field(message), call.cells)
        if call.may_decline and packing.kind == "other" and not self._has_decoder():
            return None
        held.index, summary = await self._run(table.index_field, message, packing, call.is_decoded)
        return summary

    def _has_decoder(self) -> bool:
        """Starts one in the background. Most nodes never need it, and it takes 70 MB."""
        if self._decoder is None or (self._decoder.done() and self._decoder.exception()):
            self._decoder = self._starter.submit(start_decoder)
            return False
        return self._decoder.done()

    async def _serve(self, call: calls.FetchDeposit, _: memoryview) -> Reply[int]:
        held, message = self._use(call.ticket)
        return Reply(held.size, [message, held.index])

    async def _copy(self, call: calls.CopyDeposit, _: memoryview) -> None:
        peer = self._peers.to_process(call.source, call.incarnation)
        self._memory.take_for_copy(call.size)
        try:
            reply = await peer.call(calls.FetchDeposit(call.ticket), large_reply=True)
        finally:
            self._memory.free(call.size)
        self._drop(call.ticket)
        size, expiry = reply.value, self._drop_after(KEPT_FOR, call.ticket)
        self._memory.taken += size
        self._held[call.ticket] = HeldDeposit(
            size, expiry, False, reply.body[:size], reply.body[size:]
        )

    async def _forget(self, call: calls.DropDeposit, _: memoryview) -> None:
        self._drop(call.ticket)

    def _use(self, ticket: bytes) -> tuple[HeldDeposit, memoryview]:
        if not (held := self._held.get(ticket)) or held.message is None:
            raise Unavailable("the node no longer holds a field that was sent to it")
        self._prolong(ticket, held)
        return held, held.message

    def _prolong(self, ticket: bytes, held: HeldDeposit) -> float:
        held.expiry.cancel()
        held.expiry = self._drop_after(seconds := KEPT_FOR + held.size / LEAST_RATE, ticket)
        return seconds

    def _drop_after(self, seconds: float, ticket: bytes) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(seconds, self._drop, ticket)

    def _drop(self, ticket: bytes) -> None:
        if held := self._held.pop(ticket, None):
            held.expiry.cancel()
            self._memory.free(held.size)

    async def _run(self, work: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.wrap_future(self._threads.submit(work, *arguments))
