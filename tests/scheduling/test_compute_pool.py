import asyncio
import os
import threading

import pytest

from cubelake.errors import Outgrown, TooLarge
from cubelake.scheduling.compute_pool import Workshop, analyst
from cubelake.scheduling.effort import ALLOWANCE, charge, within
from cubelake.scheduling.turnstile import Turnstile


def where(effort):
    charge(effort)
    return os.getpid(), threading.get_ident()


def take_memory(size):
    charge(size)
    return len(bytes(size))


def test_charges_add_up_and_stop_work_before_it_begins():
    done = []

    def work():
        for step in range(5):
            charge(4)
            done.append(step)

    with pytest.raises(Outgrown):
        within(10, work)
    work()  # as in a client
    assert done == [0, 1, *range(5)]


def test_work_moves_from_the_loop_to_a_thread_to_a_child_whose_memory_is_capped():
    async def scenario():
        workshop = Workshop(2, "test")
        efforts = 1, ALLOWANCE["small"], ALLOWANCE["small"] + 1
        loop, thread, child = [await workshop.run_mostly_short(where, own) for own in efforts]
        assert loop == where(0)
        assert thread[0] == os.getpid() != child[0] and thread != loop
        assert await workshop.run_anywhere(take_memory, 1 << 30) == 1 << 30  # more than medium
        with pytest.raises(TooLarge, match="MiB of memory"):
            await workshop.run_anywhere(take_memory, 3 << 30)

    asyncio.run(scenario())


def test_one_analyst_never_has_every_thread_even_after_leaving():
    async def scenario():
        workshop, began, release = Workshop(2, "test"), threading.Semaphore(0), threading.Event()
        analyst.set("greedy")
        jobs = [workshop.run(lambda: (began.release(), release.wait())) for _ in range(8)]
        try:
            await asyncio.to_thread(began.acquire)
            jobs[0].cancel()
            await asyncio.wait(jobs[:1])
            analyst.set("modest")
            assert await asyncio.wait_for(workshop.run(int, "7"), 30) == 7
            assert not began.acquire(blocking=False)
        finally:
            release.set()
        await asyncio.wait(jobs)

    asyncio.run(scenario())


def test_a_pause_during_a_turn_does_not_shut_the_turnstile_for_as_long_again(monkeypatch):
    async def scenario():
        turnstile, loop = Turnstile(), asyncio.get_running_loop()
        await turnstile.enter()
        monkeypatch.setattr(loop, "time", lambda clock=loop.time: clock() + 3600)
        await asyncio.wait_for(turnstile.enter(), 30)

    asyncio.run(scenario())


def test_a_crowd_passes_a_turnstile_one_in_each_turn_of_the_loop():
    async def scenario():
        turnstile, passed, seen = Turnstile(), [], [0]

        async def one(number):
            await turnstile.enter(str(number))
            passed.append(number)

        crowd = [asyncio.create_task(one(number)) for number in range(50)]
        await asyncio.sleep(0)
        crowd[7].cancel()
        while len(passed) < 49:
            assert len(passed) - seen[-1] <= 1
            seen.append(len(passed))
            await asyncio.sleep(0)
        return passed

    assert asyncio.run(scenario()) == [number for number in range(50) if number != 7]
