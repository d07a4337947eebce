import asyncio

import pytest

from cubelake.errors import Unavailable
from cubelake.gateway.upkeep import worklist
from cubelake.gateway.upkeep.worklist import Worklist
from cubelake.host.process import Background


def work_through(prepare, react=lambda work, started: True):
    """The order in which one worker starts the jobs."""
    started = []

    async def main():
        async def job(number):
            started.append(number)
            await asyncio.sleep(0)
            return react(work, started)

        work = Worklist(1, Background())
        work.run_with(job)
        prepare(work)
        while len(work):
            assert work.sweeping <= len(work)
            await asyncio.sleep(0.01)
        assert not work.sweeping

    asyncio.run(main())
    return started


def test_urgent_work_goes_first_and_nothing_is_left_out():
    def prepare(work):
        work.add(range(30))
        work.sweep(list(range(100, 115)))
        work.add([20, 50], urgent=True)

    started = work_through(prepare)
    assert started[:3] == [0, 20, 50]
    assert sorted(started) == [*range(30), 50, *range(100, 115)]


def test_a_job_runs_again_if_it_fails_or_is_added_while_it_runs(monkeypatch):
    monkeypatch.setattr(worklist, "RETRY_PAUSE", 0.01)

    def react(work, started):
        if len(started) == 1:
            work.add([7])
        return len(started) != 2

    assert work_through(lambda work: work.add([7]), react) == [7, 7, 7]


def test_urgent_work_that_keeps_coming_back_keeps_nothing_else_out():
    """As emptied stripes did, which waited for the repair of those that had replaced them."""

    def prepare(work):
        work.add([1, 2, 3], urgent=True)
        work.add([50])
        work.sweep([100])

    def react(work, started):
        if not {50, 100} <= set(started) and len(started) < 60:
            work.add({1, 2, 3} - {started[-1]}, urgent=True)
        return True

    assert {50, 100} <= set(work_through(prepare, react)[:30])


@pytest.mark.parametrize("hangs", [True, False])
def test_a_job_that_does_not_succeed_is_logged(monkeypatch, caplog, hangs):
    monkeypatch.setattr(worklist, "REMIND_EVERY", 0.01)

    async def repair(number):
        while hangs:
            await asyncio.sleep(1)
        raise Unavailable("no room")

    async def main():
        work = Worklist(1, Background())
        work.run_with(repair)
        work.add([7])
        async with asyncio.timeout(60):
            while not caplog.messages:
                await asyncio.sleep(0.01)

    asyncio.run(main())
    assert caplog.messages[0].startswith("repair of volume 7 is unfinished")
    assert caplog.messages[0].endswith("it is running" if hangs else "no room")


def test_a_job_that_waits_long_leaves_its_worker_to_others(monkeypatch):
    monkeypatch.setattr(worklist, "ASIDE_AFTER", 0.01)
    ended = []

    async def main():
        async def job(number):
            if number == 1:
                await work.wait_aside(number, second_has_run.wait())
            ended.append(number)
            second_has_run.set()
            return True

        work, second_has_run = Worklist(1, Background()), asyncio.Event()
        work.run_with(job)
        work.add([1, 2])
        while len(work):
            await asyncio.sleep(0.01)

    asyncio.run(main())
    assert ended == [2, 1]
