"""Which failures of background work a process reports."""

import asyncio
import random

import pytest

from cubelake.errors import Unavailable
from cubelake.host import process
from cubelake.host.process import Background
from cubelake.runtime import Runtime


def test_a_repeated_job_that_is_ended_no_longer_counts_as_failing():
    """Such as the heartbeat of a node that has left the config. It can never succeed again."""

    async def main():
        async def fail():
            raise ValueError("refused")

        background = Background()
        job = background.repeat(fail, 0)
        while not background.failures.current():
            await asyncio.sleep(0)
        job.cancel()
        await asyncio.wait([job])
        assert not background.failures.current()

    asyncio.run(main())


async def find_nobody(mended):
    raise Unavailable("nobody answers")


async def hang(mended):
    await mended.wait()


async def wait_for_what_is_cancelled(mended):
    cancelled = asyncio.get_running_loop().create_future()
    cancelled.cancel()
    await cancelled


@pytest.mark.parametrize(
    ("trouble", "words"),
    [(find_nobody, "nobody"), (hang, "over an hour"), (wait_for_what_is_cancelled, "cancelled")],
)
def test_a_job_that_stops_or_keeps_failing_shows_until_it_succeeds(monkeypatch, trouble, words):
    monkeypatch.setattr(process, "UNREACHED_FOR", 0.1)
    monkeypatch.setattr(process, "LONGEST_ROUND", 5 if trouble is not hang else 0.1)

    async def main():
        async def job():
            if not mended.is_set():
                await trouble(mended)

        background, mended = Background(), asyncio.Event()
        repeated = background.repeat(job, 0.01)
        while not (shown := background.failures.current()):
            await asyncio.sleep(0.01)
        assert words in str(shown)
        mended.set()
        while background.failures.current():
            await asyncio.sleep(0.01)
        assert not repeated.done()

    asyncio.run(asyncio.wait_for(main(), 30))


def test_a_busy_process_spreads_its_chores_but_skips_no_beat(monkeypatch):
    now, woken, sleep = [1000.0], [], asyncio.sleep
    monkeypatch.setattr(Runtime, "monotonic", staticmethod(lambda: now[0]))
    monkeypatch.setattr(Runtime, "random", random.Random(1))

    async def skip(seconds):
        now[0] += seconds
        await sleep(0)

    async def chore():
        woken.append(divmod(round(now[0] * 100), 50))
        now[0] += 0.2

    async def main():
        background = Background()
        background.is_busy = lambda: True
        monkeypatch.setattr(asyncio, "sleep", skip)
        background.repeat(chore, 0.5)
        while len(woken) < 200:
            await sleep(0)
        background.cancel()

    asyncio.run(main())
    beats, slots = zip(*woken, strict=True)
    assert beats == tuple(range(2000, 2000 + len(beats)))
    assert set(slots) == set(range(process.SLOTS))
