import asyncio
import contextlib
import gc
import weakref

import pytest

from cubelake.errors import Conflict, Unavailable
from cubelake.scheduling.hedging import Hedging, first_of
from cubelake.scheduling.tasks import all_of, answers_from


async def ask(name):
    for _ in name:  # The longer answer later.
        await asyncio.sleep(0)
    if name in ("silent", "wrong"):
        raise (Unavailable if name == "silent" else Conflict)(name)
    return None if name == "mute" else len(name)


def test_the_silent_are_left_out_and_the_rest_keep_their_order():
    answers = asyncio.run(answers_from(["kestrel", "silent", "mute", "owl"], ask))
    assert list(answers.items()) == [("kestrel", 7), ("mute", None), ("owl", 3)]


def test_any_other_error_is_raised():
    with pytest.raises(Conflict):
        asyncio.run(answers_from(["kestrel", "wrong"], ask))


def test_a_failure_leaves_nothing_for_the_collector():
    """It runs seldom in a gateway, and the work's frames may hold a request of many megabytes."""

    class Body:
        pass

    async def fail(body):
        await first_of([lambda: ask("wrong")] * 2, Hedging(3600))

    async def scenario():
        held = weakref.ref(body := Body())
        work = [fail(body), fail(body)]
        del body
        with contextlib.suppress(Conflict):
            await all_of(work)
        await asyncio.sleep(0)
        return held()

    gc.disable()
    try:
        assert asyncio.run(scenario()) is None
    finally:
        gc.enable()
