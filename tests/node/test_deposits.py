"""The fields that a node holds in memory on their way to its disk."""

import asyncio
import contextlib
from types import SimpleNamespace

from cubelake.errors import Overloaded, Unavailable
from cubelake.node import calls
from cubelake.node.copies import deposits
from cubelake.transport import Reply


def test_copies_of_other_nodes_fields_take_bounded_memory(monkeypatch):
    monkeypatch.setattr(deposits, "MOST_BYTES", 1000)
    fetched = []

    async def fetch(call, **_):
        fetched.append(call.ticket)
        return Reply(1000, [bytes(1000)])

    async def scenario():
        peers = SimpleNamespace(to_process=lambda *_: SimpleNamespace(call=fetch))
        copy = deposits.Deposits(deposits.DepositMemory(), peers, 1).handlers()[calls.CopyDeposit]
        with contextlib.suppress(Overloaded, Unavailable, TimeoutError):
            async with asyncio.timeout(1):
                for number in range(100):
                    await copy(calls.CopyDeposit(bytes([number]), None), b"")

    asyncio.run(scenario())
    assert len(fetched) < 10


def test_copies_that_are_on_their_way_take_room_until_they_fail(monkeypatch):
    monkeypatch.setattr(deposits, "MOST_BYTES", 1000)

    async def fetch(call, **_):
        await asyncio.sleep(0)
        raise Unavailable("the source has gone")

    async def scenario():
        peers = SimpleNamespace(to_process=lambda *_: SimpleNamespace(call=fetch))
        copy = deposits.Deposits(deposits.DepositMemory(), peers, 1).handlers()[calls.CopyDeposit]
        for _ in range(2):
            copies = (copy(calls.CopyDeposit(bytes([n]), None, size=1000), b"") for n in range(5))
            errors = await asyncio.gather(*copies, return_exceptions=True)
            assert ["too many" in str(error) for error in errors] == [False] * 3 + [True] * 2

    asyncio.run(scenario())
