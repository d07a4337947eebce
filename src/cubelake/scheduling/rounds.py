"""Callers that want the same check at about the same time share one."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class Rounds(Generic[T]):
    def __init__(self, check: Callable[[], Awaitable[T]]) -> None:
        self._check, self._turn = check, asyncio.Lock()
        self._begun = self._ended = 0
        self._result: T

    async def next(self) -> T:
        """The result of a round that began after this call."""
        too_early = self._begun
        async with self._turn:
            if self._ended <= too_early:
                self._begun += 1
                self._result, self._ended = await self._check(), self._begun
            return self._result
