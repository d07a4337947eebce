"""Locks, threads and pools with the interfaces of `threading` and `concurrent.futures`."""

from collections import deque
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any

from checks.simulation.machine import scheduler
from checks.simulation.machine.scheduler import current, wait_until, wake, world

JOB_TIME = 3e-4  # the mean, from when a job has had its effects until its result is known


class Lock:
    def __init__(self) -> None:
        self._held = False
        self._waiters: list[scheduler.Thread] = []

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if self._held:
            wait = 0 if not blocking else None if timeout < 0 else timeout
            if not wait_until(lambda: not self._held, self._waiters, wait):
                return False
        self._held = True
        return True

    def release(self, *_: object) -> None:
        self._held = False
        wake(self._waiters)

    def locked(self) -> bool:
        return self._held

    __enter__, __exit__ = acquire, release


class RLock:
    def __init__(self) -> None:
        self._lock = Lock()
        self._owner: scheduler.Thread | None = None
        self._depth = 0

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if not self._is_owned():
            if not self._lock.acquire(blocking, timeout):
                return False
            self._owner = world.thread
        self._depth += 1
        return True

    def release(self, *_: object) -> None:
        self._depth -= 1
        if not self._depth:
            self._lock.release()

    def locked(self) -> bool:
        return self._lock.locked()

    def _is_owned(self) -> bool:
        """`threading.Condition` asks this."""
        return self._depth > 0 and self._owner is world.thread

    def _at_fork_reinit(self) -> None:
        """`logging` calls this. No simulated thread has begun by the time of the fork."""

    __enter__, __exit__ = acquire, release


class Thread:
    def __init__(
        self,
        target: Callable[..., object],
        name: str = "thread",
        args: Iterable[Any] = (),
        kwargs: Mapping[str, Any] = {},
        daemon: bool = False,
    ) -> None:
        self.name, self.daemon = name, daemon
        self.ident: int | None = None
        self._work = lambda: target(*args, **kwargs)

    def start(self) -> None:
        self._thread = scheduler.Thread(current().process, self._work)
        self.ident = self._thread.number

    def is_alive(self) -> bool:
        return bool(self.ident) and self._thread.process.alive and not self._thread.finished

    def join(self, timeout: float | None = None) -> None:
        wait_until(lambda: self._thread.finished, self._thread.joiners, timeout)


class Monitor(list[scheduler.Thread]):
    """A condition that needs no lock, since a future's methods give way only where they wait."""

    __enter__ = __exit__ = acquire = release = "".format  # does nothing, without a call in Python

    def wait(self, timeout: float | None = None) -> None:
        self.append(thread := current())
        thread.wait(timeout)
        self.remove(thread)

    def notify_all(self) -> None:
        wake(self)


class Job(Future[Any]):
    _state, _result, _exception = "PENDING", None, None

    def __init__(self) -> None:
        vars(self).update(_condition=Monitor(), _waiters=[], _done_callbacks=[])


class ThreadPool(Executor):
    def __init__(self, max_workers: int | None = None, *_: object, **__: object) -> None:
        """Names and initializers are for real threads."""
        self._most = max_workers or 8
        self._queue: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        self._workers: dict[scheduler.Process, int] = {}
        self._joiners: list[scheduler.Thread] = []
        self._closed = False

    def submit(self, work: Callable[..., Any], /, *arguments: Any, **options: Any) -> Future[Any]:
        if self._closed:
            raise RuntimeError("cannot schedule new futures after shutdown")
        self._queue.append((future := Job(), partial(work, *arguments, **options)))
        process = current().process
        if (workers := self._workers.get(process, 0)) < self._most:
            self._workers[process] = workers + 1
            scheduler.Thread(process, self._work)
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._closed = True
        while cancel_futures and self._queue:
            self._queue.popleft()[0].cancel()
        if wait:
            wait_until(lambda: not any(self._workers.values()), self._joiners, None)

    def _work(self) -> None:
        while self._queue:
            future, work = self._queue.popleft()
            if future.set_running_or_notify_cancel():
                self._do(future, work)
        self._workers[current().process] -= 1
        wake(self._joiners)

    @staticmethod
    def _do(future: Future[Any], work: Callable[[], Any]) -> None:
        try:
            result = work()
        except Exception as error:
            future.set_exception(error)
        else:
            current().sleep(world.jitter(JOB_TIME))
            future.set_result(result)
