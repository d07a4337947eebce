"""Running several things at once, and leaving none behind."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from cubelake.errors import Unavailable

T = TypeVar("T")


def abandon(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel them, and mark any errors as seen."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda done: done.cancelled() or done.exception())


async def all_of(work: list[Coroutine[Any, Any, T]]) -> list[T]:
    """Like gather, but the first failure cancels the rest."""
    if len(work) == 1:
        return [await work[0]]
    tasks = [asyncio.create_task(one) for one in work]
    try:
        return await asyncio.gather(*tasks)
    except BaseException:
        abandon(tasks)
        raise


async def first_of(attempts: list[Callable[[], Awaitable[T]]], patience: float) -> T:
    """The first result. The next attempt starts when one is Unavailable, or `patience` passes."""
    if len(attempts) == 1:
        return await attempts[0]()
    waiting = list(attempts)
    running: set[asyncio.Future[T]] = set()
    failure = Unavailable("nothing to ask")
    try:
        while waiting or running:
            if waiting:
                running.add(asyncio.ensure_future(waiting.pop(0)()))
            done, _ = await asyncio.wait(
                running, timeout=patience if waiting else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                running.remove(task)
                try:
                    return task.result()
                except Unavailable as error:
                    failure = error
        raise failure
    finally:
        abandon(running)
