"""Work that would hold up the event loop."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

from cubelake.runtime import runtime

T = TypeVar("T")


class Threads:
    def __init__(self, count: int, name: str) -> None:
        self._pool = runtime().thread_pool(count, name)

    def run(self, work: Callable[..., T], *arguments: Any) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._pool, work, *arguments)
