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
        if not task.done():
            task.cancel()
            task.add_done_callback(note_seen)
        elif not task.cancelled():
            task.exception()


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


async def until_all_end(futures: Iterable[asyncio.Future[Any]], seconds: float | None) -> None:
    """Or until one fails, or the time is up. As `asyncio.wait`, with less code to run."""
    loop, left = asyncio.get_running_loop(), 0
    over = loop.create_future()

    def note(ended: asyncio.Future[Any] | None = None) -> None:
        nonlocal left
        left -= 1
        if not over.done() and (not (left and ended) or _has_failed(ended)):
            over.set_result(None)

    running = []
    for future in futures:
        if not future.done():
            running.append(future)
        elif _has_failed(future):
            return
    if not (left := len(running)):
        return
    for future in running:
        future.add_done_callback(note)
    timer = None if seconds is None else loop.call_later(seconds, note)
    try:
        await over
    finally:
        if timer:
            timer.cancel()
        for future in running:
            future.remove_done_callback(note)


def _has_failed(done: asyncio.Future[Any]) -> bool:
    return not done.cancelled() and done.exception() is not None


async def answers_from(keys: Iterable[K], ask: Callable[[K], Awaitable[T]]) -> dict[K, T]:
    """Asks all at once. Those that are Unavailable are left out, and the rest keep their order."""

    async def answer(key: K) -> dict[K, T]:
        try:
            return {key: await ask(key)}
        except Unavailable:
            return {}

    answers = await asyncio.gather(*map(answer, keys))
    return {key: value for one in answers for key, value in one.items()}
