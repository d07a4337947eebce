"""Work that would hold up the event loop."""

import asyncio
import contextvars
import operator
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import Any, TypeVar

from cubelake.runtime import runtime

T = TypeVar("T")
Job = Callable[[], Any]


class Threads(Executor):
    """For the event loop alone. Its futures are the loop's own, which `run_in_executor` passes on.

    Work runs in the context of whoever gave it. It does not start once it has been cancelled.
    """

    def __init__(
        self, count: int | None, name: str, watch: Callable[[Job], Any] = operator.call
    ) -> None:
        """`watch` runs each job."""
        self._workers, self._watch = runtime().workers(count, name), watch

    def submit(self, work: Callable[..., Any], /, *arguments: Any, **named: Any) -> Any:
        outcome = asyncio.get_running_loop().create_future()
        self._take(partial(contextvars.copy_context().run, work, *arguments, **named), outcome)
        return outcome

    def run(self, work: Callable[..., T], *arguments: Any) -> asyncio.Future[T]:
        outcome: asyncio.Future[T] = self.submit(work, *arguments)
        return outcome

    def _take(self, job: Job, outcome: asyncio.Future[Any]) -> None:
        self._start(job, outcome)

    def _start(
        self, job: Job, outcome: asyncio.Future[Any], then: Callable[[], object] | None = None
    ) -> None:
        """`then` is called once its thread is free, even if it was cancelled long before."""

        def finish(result: object, error: BaseException | None) -> None:
            if isinstance(stop := error, StopIteration):  # A future refuses to hold it.
                error = RuntimeError("the work raised StopIteration")
                error.__cause__ = stop
            if not outcome.cancelled():
                outcome.set_exception(error) if error else outcome.set_result(result)
            if then:
                then()

        self._workers.start(lambda: outcome.cancelled() or self._watch(job), finish)
