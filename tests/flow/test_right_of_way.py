import asyncio

from cubelake.flow import right_of_way
from cubelake.flow.right_of_way import RightOfWay


def test_background_work_waits_for_readers_but_is_never_starved(monkeypatch):
    monkeypatch.setattr(right_of_way, "LONGEST_WAIT", 1e6)

    async def main():
        way = RightOfWay()
        await way.give_way(10**13)
        with way.taken():
            await way.give_way(1000)
            with way.taken():
                waiting = asyncio.create_task(way.give_way(10**13))
            await asyncio.sleep(0.01)
            assert not waiting.done()
        await waiting

    asyncio.run(main())
