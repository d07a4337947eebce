"""Where a gateway computes for its analysts. Each size of work has a fair queue of its own.

Small work runs on threads. Anything more runs in a child process, which holds no GIL of the
gateway's, gives way to it, has a cap on its memory, and is killed when its caller leaves.
"""

import asyncio
import contextlib
import gc
import math
import os
import resource
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NamedTuple, TypeVar

from cubelake.errors import Outgrown, TooLarge, Unavailable
from cubelake.host.pool import ChildEnded, Function, Invocation, ProcessPool, end_after_this_call
from cubelake.scheduling.effort import ALLOWANCE, Size, within
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import abandon
from cubelake.scheduling.threads import Threads

T = TypeVar("T")
analyst = ContextVar("analyst", default="")  # to whom the current task's work is charged
ON_THE_LOOP = 25_000  # effort
IDLE_LIFE = 600.0
GRACE = 0.5  # for a job that nobody wants any more: replacing its child would take longer


class Children(NamedTuple):
    total: int
    each: int  # for one analyst
    most_bytes: int  # of one child
    seconds: float | None  # after which the work counts as larger


CHILDREN: dict[Size, Children] = {
    "medium": Children(3, 2, 600 << 20, 10.0),
    "large": Children(1, 1, 2560 << 20, None),
}


class Workshop(Threads):
    def __init__(self, count: int, name: str) -> None:
        super().__init__(count, name)
        self._turns: dict[Size, FairQueue] = {"small": FairQueue(count, max(1, count // 2))}
        self._turns |= {size: FairQueue(own.total, own.each) for size, own in CHILDREN.items()}
        self._long = Threads(sum(own.total for own in CHILDREN.values()), f"long-{name}")
        self._pools: dict[Size, ProcessPool] = {}

    def run(self, work: Callable[..., T], *arguments: Any) -> asyncio.Future[T]:
        """On a thread, in the analyst's turn."""
        return asyncio.ensure_future(self._on_thread("small", work, *arguments))

    async def run_as(
        self, size: Size, allowance: float, work: Callable[..., T], *arguments: Any
    ) -> T:
        """Raises Outgrown if the work is larger. It must have no effects, and pickle."""
        try:
            if size != "large":  # A request may be medium for what it holds, and not for its work.
                little = min(allowance, ALLOWANCE["small"])
                return await self._on_thread("small", within, little, work, *arguments)
        except Outgrown:
            if size == "small":
                raise
        async with self._turns[size].turn(analyst.get()):
            try:
                return await in_child(self._pool_of(size), _capped, allowance, work, *arguments)
            except (MemoryError, ChildEnded) as error:
                if size != "large":
                    raise Outgrown(f"the work is more than {size}") from None
                if isinstance(error, ChildEnded):
                    raise Unavailable(f"the process that was to do the work {error}") from None
                raise TooLarge(
                    f"the request needs over {CHILDREN[size].most_bytes >> 20:,} MiB of memory"
                    " to work out. Simplify its feature, or split it up"
                ) from None

    async def run_here(
        self, size: Size, allowance: float, work: Callable[..., T], *arguments: Any
    ) -> T:
        """Likewise on a thread whatever the size, for work on what only this process holds."""
        return await self._on_thread(size, within, allowance, work, *arguments)

    async def run_mostly_short(self, work: Callable[..., T], *arguments: Any) -> T:
        """On the event loop, unless it turns out to be more than a few milliseconds' work."""
        with contextlib.suppress(Outgrown):
            return within(ON_THE_LOOP, work, *arguments)
        return await self.run_anywhere(work, *arguments)

    async def run_anywhere(self, work: Callable[..., T], *arguments: Any) -> T:
        """In the first place where it fits. Its result must be small, or bounded by the caller."""
        with contextlib.suppress(Outgrown):
            return await self.run_as("medium", math.inf, work, *arguments)
        return await self.run_as("large", math.inf, work, *arguments)

    async def _on_thread(self, size: Size, work: Callable[..., T], *arguments: Any) -> T:
        turn = self._turns[size].turn(analyst.get())
        try:
            await turn.wait()
            running = (super().run if size == "small" else self._long.run)(work, *arguments)
        except BaseException:
            turn.end()
            raise
        # A thread cannot be stopped, so the turn outlasts a caller that has left.
        running.add_done_callback(lambda _: turn.end())
        running.add_done_callback(lambda done: done.cancelled() or done.exception())
        try:
            return await asyncio.shield(running)
        finally:
            del running  # Its error would hold this frame, and the arguments, in a cycle.

    def _pool_of(self, size: Size) -> ProcessPool:
        if size not in self._pools:
            own = CHILDREN[size]
            setup = Invocation(_set_up, (own.most_bytes,))
            self._pools[size] = ProcessPool(
                own.total, time_limit=own.seconds, idle_life=IDLE_LIFE, setup=setup
            )
        return self._pools[size]


async def in_child(pool: ProcessPool, function: Function, *arguments: Any) -> Any:
    """Cancelling this kills a child that does not end soon."""
    job = pool.submit(function, *arguments)
    done = asyncio.wrap_future(job)
    try:
        return await asyncio.shield(done)
    except asyncio.CancelledError:
        if not job.cancel():
            await asyncio.wait([done], timeout=GRACE)
        raise
    finally:
        pool.give_up(job)
        abandon([done])


def _set_up(most_bytes: int) -> None:
    os.nice(10)
    usual = resource.getrlimit(resource.RLIMIT_DATA)
    most = min(limit for limit in (most_bytes, usual[0]) if limit >= 0)
    resource.setrlimit(resource.RLIMIT_DATA, (most, usual[1]))


def _capped(allowance: float, work: Callable[..., T], *arguments: Any) -> T:
    gc.disable()  # Collecting took most of the time to decode a million vertices.
    try:
        return within(allowance, work, *arguments)
    except Exception as error:
        if isinstance(error, MemoryError) or "bad_alloc" in str(error):  # as GEOS reports it
            end_after_this_call()
            raise MemoryError from None
        raise
    finally:
        gc.enable()
