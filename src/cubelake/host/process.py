"""What every long-running process needs: logs, background loops and a clean stop."""

import asyncio
import json
import logging
import math
import os
import re
import signal
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Mapping
from contextvars import ContextVar
from typing import Any, NoReturn

from cubelake.errors import PeerBug, Unavailable
from cubelake.host.log_writer import LogWriter
from cubelake.runtime import runtime

log = logging.getLogger(__name__)
request_id: ContextVar[str] = ContextVar("request_id", default="")
disk_name: ContextVar[str] = ContextVar("disk_name", default="")
# A token or the start of one. Libraries quote a header that they cannot parse.
TOKEN = re.compile(r"eyJ[\w-]{8,}(\.[\w-]*)*", re.IGNORECASE)
STANDARD_ERROR = 2
TICK = 0.5
SLOTS, SLOT = 16, 0.02  # after a tick, over which a busy process spreads its chores; in ticks
PAUSE_AFTER_FAILURE = 0.25  # or a job that repeats at once would spin, and flood the log
ONE_OFF_SHOWN_FOR = 60.0  # nothing else would clear the failure of a job that is not run again
UNREACHED_FOR = 600.0  # seconds for which a job may find nobody, before status shows that
LONGEST_ROUND = 3600.0


class JsonLines(logging.Formatter):
    """One object a line. Facts passed as `extra={"facts": {...}}` become members."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        facts = getattr(record, "facts", {})
        if record.exc_info:
            facts = facts | {"traceback": self.formatException(record.exc_info)}
        return self.line(record.created, record.levelname.lower(), record.getMessage(), facts)

    def line(self, time: float, level: str, message: str, facts: Mapping[str, object]) -> str:
        line = {
            "time": round(time, 3),
            "level": level,
            "process": self._process_name,
            "message": message,
            **facts,
        }
        if request_id.get():
            line["request"] = request_id.get()
        if disk_name.get():
            line["disk"] = disk_name.get()
        return TOKEN.sub("[token]", json.dumps(line))


def log_as(process_name: str) -> None:
    lines = JsonLines(process_name)

    def tell_of_dropped(count: int) -> str:
        message = "lines of the log were dropped, since it was not read"
        return lines.line(runtime().wall_time(), "warning", message, {"lines": count})

    handler = LogWriter(STANDARD_ERROR, tell_of_dropped)
    handler.setFormatter(lines)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def log_facts(message: str, facts: Mapping[str, object]) -> None:
    """For the lines that every request leaves, at half the cost of `logging`."""
    handler = next(iter(logging.root.handlers), None)
    if isinstance(handler, LogWriter) and isinstance(handler.formatter, JsonLines):
        handler.write(handler.formatter.line(runtime().wall_time(), "info", message, facts))
    else:
        log.info(message, extra={"facts": facts})


def halt(reason: str) -> NoReturn:
    """For an exception that leaves memory untrustworthy. As with a kill, nothing else runs."""
    log.critical(reason, exc_info=True)
    for handler in logging.root.handlers:
        handler.flush()
    runtime().exit(os.EX_SOFTWARE)


async def until_stopped() -> None:
    """Waits for a signal to stop."""
    stopped = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stopped.set)
    await stopped.wait()


class Pacer:
    """For long work on the event loop, which it takes in turns. By default it takes half."""

    def __init__(self, turn: float = 0.002, pause: float = 0.002) -> None:
        self._turn, self._pause = turn, pause
        self._began = runtime().monotonic()

    async def rest(self) -> None:
        if runtime().monotonic() - self._began > self._turn:
            await asyncio.sleep(self._pause)
            self._began = runtime().monotonic()


class Failures:
    """Jobs that have failed, for status. Each stays until it succeeds, or is ended."""

    def __init__(self) -> None:
        self._latest: dict[Hashable, tuple[str, str, float]] = {}
        self._running: dict[Hashable, tuple[str, float]] = {}  # jobs, and when they are overdue

    def note(self, key: Hashable, job: str, error: Exception, shown_for: float = math.inf) -> None:
        log.error("%s failed", job, exc_info=error)
        self.show(key, job, error, shown_for)

    def show(self, key: Hashable, job: str, error: Exception, shown_for: float) -> None:
        text = f"{type(error).__name__}: {error}"[:300]
        self._latest[key] = job, text, runtime().monotonic() + shown_for

    def expect_end(self, key: Hashable, job: str) -> None:
        self._running[key] = job, runtime().monotonic() + LONGEST_ROUND

    def note_end(self, key: Hashable) -> None:
        self._running.pop(key, None)

    def clear(self, key: Hashable) -> None:
        self._latest.pop(key, None)

    def current(self) -> dict[str, str]:
        """The last error of each kind of job."""
        now = runtime().monotonic()
        hung = [job for job, due in list(self._running.values()) if due < now]
        failed = {job: error for job, error, until in list(self._latest.values()) if until > now}
        return failed | dict.fromkeys(hung, "it has been running for over an hour")


def until_tick(pause: float, ago: float = 0.0) -> float:
    """About `pause`, ending on a beat of the clock, so that a process's chores share a wake-up.

    The pause counts from so many seconds `ago`.
    """
    now, tick = runtime().monotonic(), min(pause, TICK)
    return round((now - ago + pause) / tick) * tick - now if pause else 0.0


class Background:
    """Owns tasks that nobody awaits. What they could not reach is theirs to try again."""

    def __init__(self) -> None:
        self.failures = Failures()
        self.is_busy: Callable[[], bool] = lambda: False  # Its chores then wake at different times.
        self._tasks: set[asyncio.Task[Any]] = set()

    def spawn(self, work: Coroutine[Any, Any, object]) -> asyncio.Task[Any]:
        task = asyncio.create_task(self._watched(work))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: work.close())
        return task

    def repeat(
        self, once: Callable[[], Awaitable[object]], pause: float, *, may_last: bool = False
    ) -> asyncio.Task[Any]:
        """A round that hangs shows in status, unless it `may_last`, as any without a pause may."""

        async def loop() -> None:
            failing_since, late = math.inf, 0.0
            try:
                while True:
                    work, began = once(), runtime().monotonic()
                    if pause and not may_last:
                        self.failures.expect_end(once, _name(work))
                    error = await _error_of(work)
                    now, is_fault = runtime().monotonic(), _is_fault(error)
                    self.failures.note_end(once)
                    is_news = now - began > UNREACHED_FOR  # It had worked for long.
                    failing_since = now if is_news else min(failing_since, now)
                    if error is None:
                        failing_since = math.inf
                        self.failures.clear(once)
                    elif is_fault:
                        self.failures.note(once, _name(work), error)
                    elif now - failing_since > UNREACHED_FOR:
                        self.failures.show(once, _name(work), error, pause + UNREACHED_FOR)
                    del error  # Its frames may hold files.
                    wait = until_tick(max(pause, PAUSE_AFTER_FAILURE * is_fault), late)
                    slot = runtime().random.randrange(SLOTS) if pause and self.is_busy() else 0
                    await asyncio.sleep(wait + (late := slot * SLOT * min(pause, TICK)))
            finally:
                self.failures.note_end(once)
                self.failures.clear(once)

        return self.spawn(loop())

    def cancel(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _watched(self, work: Awaitable[object]) -> None:
        try:
            await work
        except Exception as error:
            if _is_fault(error):
                self.failures.note(_name(work), _name(work), error, ONE_OFF_SHOWN_FOR)


async def _error_of(work: Awaitable[object]) -> Exception | None:
    try:
        await work
    except Exception as error:
        return error
    except asyncio.CancelledError:
        task = asyncio.current_task()
        if not task or task.cancelling():
            raise
        return RuntimeError("what it waited for was cancelled")
    return None


def _is_fault(error: Exception | None) -> bool:
    """Whether it is a bug or a fault of this process, and not something out of reach."""
    return isinstance(error, PeerBug) or not isinstance(error, Unavailable | None)


def _name(work: object) -> str:
    return getattr(work, "__qualname__", "background work")
