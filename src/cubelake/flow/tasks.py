"""Running several things at once, and leaving none behind."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from cubelake.errors import Unavailable

K = TypeVar("K")
T = TypeVar("T")


def note_seen(done: asyncio.Future[Any]) -> None:
    """Keeps its error, if it has one, out of the log."""
    if not done.cancelled():
        done.exception()


def abandon(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel them, and mark any errors as seen."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(note_seen)


async def all_of(work: list[Coroutine[Any, Any, T]]) -> list[T]:
    """Like gather, but the first failure cancels the rest."""
    if len(work) < 2:
        return [await one for one in work]
    tasks = list(map(asyncio.get_running_loop().create_task, work))
    try:
        return await asyncio.gather(*tasks)
    except BaseException:
        abandon(tasks)
        tasks.clear()  # or the error would hold them, and they the error, until a collection
        raise


async def answers_from(keys: Iterable[K], ask: Callable[[K], Awaitable[T]]) -> dict[K, T]:
    """Asks all at once. Those that are Unavailable are left out, and the rest keep their order."""

    async def answer(key: K) -> dict[K, T]:
        try:
            return {key: await ask(key)}
        except Unavailable:
            return {}

    answers = await asyncio.gather(*map(answer, keys))
    return {key: value for one in answers for key, value in one.items()}
