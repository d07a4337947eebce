"""A node's sealing jobs share one budget of memory."""

import asyncio

import pytest

from cubelake.kernel.sheets import address_of
from cubelake.node.shards.memory import BUFFER_BYTES, SealingMemory

GIB = 1 << 30


def test_jobs_wait_for_memory_and_what_is_kept_counts_too():
    memory, held = SealingMemory(4 * GIB), {}

    async def job(number, size):
        async with memory.lease(size) as view:
            assert len(view) == min(size, 4 * GIB - BUFFER_BYTES)
            held[number] = len(view.obj) + BUFFER_BYTES
            assert sum(held.values()) + sum(map(len, memory._idle)) <= 4 * GIB
            at_once = len(held)
            await asyncio.sleep(0)
            del held[number]
        return at_once

    async def scenario():
        sizes = [GIB, GIB, 9 * GIB, 1000, 2 * GIB, GIB // 2, 3 * GIB, GIB] * 3
        return await asyncio.gather(*(job(*pair) for pair in enumerate(sizes)))

    assert max(asyncio.run(scenario())) > 1


def test_pages_are_used_again_unless_a_failed_job_may_still_write_to_them():
    async def scenario():
        memory = SealingMemory(GIB)
        async with memory.lease(1 << 20) as first:
            first[0] = 7
        with pytest.raises(TimeoutError):
            async with memory.lease((1 << 20) + 99) as second:
                assert (address_of(second), second[0]) == (address_of(first), 7)
                raise TimeoutError
        assert second[0] == 0  # The system has its pages back.
        async with memory.lease(1 << 20) as third:
            assert address_of(third) != address_of(second)

    asyncio.run(scenario())
