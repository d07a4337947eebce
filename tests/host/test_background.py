"""Which failures of background work a process reports."""

import asyncio

from cubelake.host.process import Background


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
