import asyncio

from cubelake.transport.slices import SLICES_A_TURN, SharedSlices


def test_connections_that_share_slices_go_in_turn_and_only_a_few_in_a_turn_of_the_loop():
    async def main():
        shared, served, counts = SharedSlices(), [], []

        def read(connection):
            served.append(connection)
            if served.count(connection) < 3:
                shared.call_in_turn(lambda: read(connection))

        for connection in range(5):
            read(connection)
        for _ in range(8):
            before = len(served)
            await asyncio.sleep(0)
            counts.append(len(served) - before)
        assert served == [*range(5)] * 3
        assert max(counts) == SLICES_A_TURN

    asyncio.run(main())
