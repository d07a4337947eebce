import asyncio
import functools

from cubelake.transport.slices import (
    SLICE_BYTES,
    SLICES_A_TURN,
    SLICES_IN_A_ROW,
    Senders,
    SharedSlices,
)


def test_connections_that_share_slices_take_a_batch_each_and_only_a_few_in_a_turn_of_the_loop():
    async def main():
        shared, served, counts = SharedSlices(), [], []

        def read(connection):
            served.append(connection)
            if served.count(connection) <= 2 * SLICES_IN_A_ROW:
                shared.call_in_turn(readers[connection])

        readers = [functools.partial(read, connection) for connection in range(4)]
        for connection in range(4):
            read(connection)
        for _ in range(100):
            before = len(served)
            await asyncio.sleep(0)
            counts.append(len(served) - before)
        pair = 2 * SLICES_IN_A_ROW
        stretches = [set(served[at : at + pair]) for at in range(4, len(served), pair)]
        assert stretches == [{0, 1}, {2, 3}] * 2
        assert max(counts) == SLICES_A_TURN

    asyncio.run(main())


def test_a_sender_goes_early_for_each_slice_that_is_read_and_then_not_again():
    async def main():
        senders, sent = Senders(), []
        for name in "abc":
            senders.call_soon(lambda name=name: sent.append(name))
        for _ in range(5):
            senders.note_read(SLICE_BYTES // 2)
        assert sent == ["a", "b"]
        await asyncio.sleep(0)
        assert sent == ["a", "b", "c"]

    asyncio.run(main())
