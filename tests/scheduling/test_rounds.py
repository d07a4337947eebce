"""A shared check is as fresh as one of the caller's own."""

import asyncio

from cubelake.scheduling.rounds import Rounds


def test_a_crowd_shares_a_round_but_none_that_began_before_it_asked():
    begun = []

    async def check():
        begun.append(number := len(begun))
        await asyncio.sleep(0)
        return number

    async def scenario():
        rounds = Rounds(check)
        return [*await asyncio.gather(*(rounds.next() for _ in range(32))), await rounds.next()]

    assert asyncio.run(scenario()) == [0, *[1] * 31, 2]
