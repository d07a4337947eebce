"""Callers that wait for one background loop, which serves many of them at a time."""

import asyncio
from collections.abc import Iterable
from typing import Generic, NamedTuple, TypeVar

T = TypeVar("T")
R = TypeVar("R")


class Waiter(NamedTuple, Generic[T, R]):
    request: T
    answer: asyncio.Future[R]  # cancelled if the caller has given up


class WaitingLine(Generic[T, R]):
    def __init__(self) -> None:
        self.waiters: list[Waiter[T, R]] = []
        self._joined = asyncio.Event()

    async def ask(self, request: T, seconds: float) -> R:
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


def still_waiting(waiters: Iterable[Waiter[T, R]]) -> list[Waiter[T, R]]:
    return [waiter for waiter in waiters if not waiter.answer.done()]
