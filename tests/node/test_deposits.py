"""The fields that a node holds in memory on their way to its disk."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from cubelake.errors import Overloaded, Unavailable
from cubelake.node import calls
from cubelake.node.copies import deposits
from cubelake.transport import Reply


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copies wait for no room")
def test_copies_of_other_nodes_fields_take_bounded_memory(monkeypatch):
    monkeypatch.setattr(deposits, "MOST_BYTES", 1000)
    fetched = []

    async def fetch(call, **_):
        fetched.append(call.ticket)
        return Reply(1000, [bytes(1000)])

    async def scenario():
        peers = SimpleNamespace(to_process=lambda *_: SimpleNamespace(call=fetch))
        copy = deposits.Deposits(None, peers, 1).handlers()[calls.CopyDeposit]
        with contextlib.suppress(Overloaded, Unavailable, TimeoutError):
            async with asyncio.timeout(1):
                for number in range(100):
                    await copy(calls.CopyDeposit(bytes([number]), None), b"")

    asyncio.run(scenario())
    assert len(fetched) < 10
