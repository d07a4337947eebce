import asyncio
import gc
import weakref

import pytest

from cubelake.errors import BadRequest, PeerBug, Unavailable
from cubelake.scheduling.hedging import HedgeBudget, Hedging, Progress, first_of

SOON, NEVER = Hedging(0.001), Hedging(3600)


def race(outcomes, hedging, budget=None):
    """An outcome of None hangs. Returns the result or error, and what became of each attempt."""
    fates = {}

    def attempt(number, outcome):
        async def run():
            fates[number] = "cancelled"
            await (asyncio.sleep(0) if outcome else asyncio.Event().wait())
            fates[number] = "ended"
            if isinstance(outcome, Exception):
                raise outcome
            return outcome

        return run

    async def scenario():
        attempts = [attempt(*one) for one in enumerate(outcomes)]
        [result] = await asyncio.gather(first_of(attempts, hedging, budget), return_exceptions=True)
        await asyncio.sleep(0.01)
        assert len(asyncio.all_tasks()) == 1
        return result, list(fates.values())

    return asyncio.run(scenario())


def test_the_next_attempt_is_due_after_a_growing_delay_or_a_failure():
    hedging = Hedging(delay=2, growth=3, retry_pause=1)
    assert hedging.due(Progress(running=1, waits=0, since=10, failed=False)) == 12
    assert hedging.due(Progress(running=3, waits=2, since=10, failed=False)) == 28
    assert hedging.due(Progress(running=0, waits=2, since=10, failed=True)) == 11


def test_a_prompt_answer_starts_nothing_else():
    assert race(["a", "b"], NEVER) == ("a", ["ended"])


def test_a_hedge_overtakes_attempts_that_hang():
    assert race([None, None, "c"], SOON) == ("c", ["cancelled", "cancelled", "ended"])


def test_a_failure_is_followed_at_once_even_with_no_budget_left():
    budget = HedgeBudget()
    while budget.spend():
        pass
    assert race([Unavailable("a"), Unavailable("b"), "c"], NEVER, budget)[0] == "c"


@pytest.mark.parametrize(
    ("outcomes", "kind"),
    [
        ([Unavailable("a"), Unavailable("b")], Unavailable),
        ([PeerBug("a"), Unavailable("b")], PeerBug),
        ([None, BadRequest("b"), "c"], BadRequest),
        ([TimeoutError(), "b"], TimeoutError),
    ],
)
def test_errors(outcomes, kind):
    assert type(race(outcomes, Hedging(0.2))[0]) is kind


def test_a_caller_that_gives_up_leaves_nothing_running():
    async def scenario():
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.05):
                await first_of([asyncio.Event().wait] * 3, SOON)
        await asyncio.sleep(0)
        return len(asyncio.all_tasks())

    assert asyncio.run(scenario()) == 1


def test_a_failed_attempt_keeps_nothing_of_its_caller_alive():
    """Such as an open shard, which an idle node would never collect."""

    class Shard:
        pass

    async def fail():
        raise Unavailable("down")

    async def read(shard):
        async def directly():
            return await fail(), shard

        await first_of([directly, lambda: asyncio.sleep(0)], NEVER)
        return weakref.ref(shard)

    async def scenario():
        held = await read(Shard())
        await asyncio.sleep(0.01)
        return held()

    gc.disable()
    try:
        assert asyncio.run(scenario()) is None
    finally:
        gc.enable()
