"""Callers that wait for one background loop, which serves many of them at a time."""

import asyncio
from collections.abc import Awaitable, Iterable
from typing import Any, Generic, NamedTuple, TypeVar

from cubelake.errors import CubelakeError
from cubelake.scheduling.tasks import abandon

T = TypeVar("T")
R = TypeVar("R")


class Waiter(NamedTuple, Generic[T, R]):
    request: T
    answer: asyncio.Future[R]  # cancelled if the caller has given up


class WaitingLine(Generic[T, R]):
    def __init__(self) -> None:
        self.waiters: list[Waiter[T, R]] = []
        self._joined = asyncio.Event()

    async def ask(self, request: T, seconds: float | None) -> R:
        """Waits for the loop's answer. Raises TimeoutError."""
        self.waiters.append(waiter := Waiter(request, asyncio.Future[R]()))
        self._joined.set()
        async with asyncio.timeout(seconds):
            return await waiter.answer

    async def unanswered(self) -> list[Waiter[T, R]]:
        """Those that wait now, as soon as there is one. They stay in line until answered."""
        while not (waiting := still_waiting(self.waiters)):
            self.waiters.clear()
            self._joined.clear()
            await self._joined.wait()
        self.waiters = waiting
        return list(waiting)


async def answer_all(waiters: list[Waiter[T, R]], work: Awaitable[list[R]]) -> None:
    """Gives each its part of the work's result, or its error. It ends once all have given up."""
    task = asyncio.ensure_future(work)
    answers = (waiter.answer for waiter in waiters)
    gone: asyncio.Future[Any] = asyncio.gather(*answers, return_exceptions=True)
    try:
        await asyncio.wait([task, gone], return_when=asyncio.FIRST_COMPLETED)
        for waiter, result in zip(waiters, task.result(), strict=True) if task.done() else ():
            if not waiter.answer.done():
                waiter.answer.set_result(result)
    except CubelakeError as error:
        for waiter in still_waiting(waiters):
            waiter.answer.set_exception(error)
    finally:
        abandon([task])


def still_waiting(waiters: Iterable[Waiter[T, R]]) -> list[Waiter[T, R]]:
    return [waiter for waiter in waiters if not waiter.answer.done()]
