"""A pool of child processes, for work that may crash, hang or have to be given up.

Calls wait in one queue, and go to the first child that is free. A start takes a second and most
calls end much sooner, so no call waits for a particular child. One thread tends each child.
"""

import atexit
import math
import os
import pickle
import pkgutil
import queue
import signal
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, NamedTuple

Function = Callable[..., Any] | str  # or `module:name`, for one that only children should import
LOOK_EVERY = 2.0  # seconds, for an idle child that has died
START_WITHIN = 30.0  # seconds that a child may take to start, beyond a call's limit
_is_last_call = False  # in a child


class Invocation(NamedTuple):
    function: Function
    arguments: tuple = ()


class ChildEnded(Exception):
    """`status` is negative for a signal, and None if the child could not start."""

    def __init__(self, status: int | None, hung: bool = False) -> None:
        super().__init__("could not start" if status is None else f"ended with status {status}")
        self.status, self.hung = status, hung


class PendingCall(Future[Any]):
    def __init__(self, work: Invocation) -> None:
        super().__init__()
        self.work = work
        self.child: _Child | None = None


class ProcessPool:
    """Children start when needed, and end with this process. All methods are thread-safe.

    With `calls_each`, a further child starts only after each so many calls. It warms up by
    repeating one, so calls must then have no effects.
    """

    def __init__(
        self,
        size: int,
        *,
        time_limit: float | None = None,  # seconds for a call, after which its child is killed
        idle_life: float = math.inf,
        setup: Invocation | None = None,  # a child does this before it takes calls
        calls_each: int = 0,
        quiet: bool = False,  # what children print is dropped
    ) -> None:
        self._size, self._time_limit, self._idle_life = size, time_limit, idle_life
        self._setup, self._calls_each, self._quiet = setup, calls_each, quiet
        self._start_afresh()
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(after_in_child=self._start_afresh)
        atexit.register(self.close)

    def start(self) -> None:
        """From now on one child is kept ready. Blocks until it is, or raises ChildEnded."""
        with self._changed:
            self._keeps_one = True
        self.call(int)

    def submit(self, function: Function, *arguments: Any) -> PendingCall:
        """Its result is the function's, or raises what that raised, or ChildEnded."""
        job = PendingCall(Invocation(function, arguments))
        with self._changed:
            self._calls += 1
            self._waiting.append(job)
            self._grow()
        return job

    def call(self, function: Function, *arguments: Any) -> Any:
        job = self.submit(function, *arguments)
        try:
            return job.result()
        finally:
            self.give_up(job)

    def give_up(self, job: PendingCall) -> None:
        """Unless it is done, it is taken from the queue or its child is killed."""
        with self._changed:
            if not job.cancel() and job.child:
                job.child.kill()

    def close(self) -> None:
        with self._changed:
            self._keeps_one = False
            while self._waiting:
                self._waiting.pop().cancel()
            for child in self._children:
                child.kill()
            self._changed.notify_all()

    def _start_afresh(self) -> None:
        self._changed = threading.Condition()
        self._calls = 0
        self._keeps_one = False
        self._waiting: deque[PendingCall] = deque()
        self._children: list[_Child] = []
        self._starting: list[_Child] = []
        self._idle: list[_Child] = []  # The last used goes first, so that others can retire.

    def _grow(self) -> None:
        self._changed.notify_all()
        is_short = len(self._waiting) > len(self._idle) + len(self._starting)
        is_short |= self._keeps_one and not self._children
        is_earned = self._calls >= len(self._children) * self._calls_each
        if is_short and is_earned and len(self._children) < self._size:
            is_extra = self._calls_each and self._children
            child, work = _Child(), self._waiting[-1].work if is_extra else self._setup
            self._children.append(child)
            self._starting.append(child)
            threading.Thread(target=self._tend, args=(child, work), daemon=True).start()

    def _tend(self, child: "_Child", first: Invocation | None) -> None:
        has_failed = False
        try:
            child.start(self._quiet, first)
            time_limit = self._time_limit and self._time_limit + START_WITHIN
            _, error = child.run(first or Invocation(int), time_limit)
            if error and first is self._setup:
                raise ChildEnded(None) from error
            while self._serve_next(child):
                pass
        except ChildEnded as error:  # A call that crashes a warm-up is its own caller's to hear of.
            has_failed = first is self._setup or error.status is None
        finally:
            child.close()
            with self._changed:
                self._forget(child, has_failed)

    def _serve_next(self, child: "_Child") -> bool:
        """False when the child is to end."""
        with self._changed:
            if not (job := self._await_job(child)):
                return False
            job.child = child
        try:
            result, error = child.run(job.work, self._time_limit)
        except Exception as failure:
            result, error = None, failure
            child.kill()
        with self._changed:
            job.child = None
            if not child.is_killed:  # now, or the caller's next call would start another
                self._idle.append(child)
        if error:
            job.set_exception(error)
        else:
            job.set_result(result)
        return True

    def _await_job(self, child: "_Child") -> PendingCall | None:
        def is_called() -> bool:
            return child.is_killed or bool(self._waiting and self._idle[-1] is child)

        if child in self._starting:
            self._starting.remove(child)
            self._idle.append(child)
        job, retire_at = None, time.monotonic() + self._idle_life
        while not job and time.monotonic() < retire_at:
            is_due = self._changed.wait_for(is_called, LOOK_EVERY)
            if not child.is_alive():
                break
            if is_due and (first := self._waiting.popleft()).set_running_or_notify_cancel():
                job = first
        if child in self._idle:
            self._idle.remove(child)
        self._changed.notify_all()
        return job

    def _forget(self, child: "_Child", has_failed: bool) -> None:
        """If it failed to become ready, others would too. So calls fail, unless one is ready."""
        self._children.remove(child)
        if child in self._starting:
            self._starting.remove(child)
        while has_failed and self._waiting and len(self._children) == len(self._starting):
            if (job := self._waiting.popleft()).set_running_or_notify_cancel():
                job.set_exception(ChildEnded(None))
        if not has_failed:
            self._grow()


class _Child:
    def __init__(self) -> None:
        self.is_killed = False
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, quiet: bool, first: Invocation | None) -> None:
        label = [first.function] if first and isinstance(first.function, str) else []  # for `ps`
        environment = {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"}
        try:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", f"from {__name__} import serve; serve()", *label],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL if quiet else None,
                env=os.environ | environment,
            )
        except OSError as error:
            raise ChildEnded(None) from error

    def is_alive(self) -> bool:
        return not self.is_killed and self._process is not None and self._process.poll() is None

    def run(self, work: Invocation, time_limit: float | None) -> tuple[Any, Exception | None]:
        process, hung = self._process, threading.Event()
        assert process and process.stdin and process.stdout

        def give_up() -> None:
            hung.set()
            self.kill()

        watchdog = threading.Timer(time_limit or 0, give_up)
        watchdog.daemon = True
        if time_limit:
            watchdog.start()
        try:
            pickle.dump(work, process.stdin, protocol=5)
            process.stdin.flush()
            result, error, is_last = pickle.load(process.stdout)
        except (OSError, EOFError, pickle.UnpicklingError):
            raise ChildEnded(process.wait(), hung.is_set()) from None
        finally:
            watchdog.cancel()
        if is_last:
            self.kill()
        return result, error

    def kill(self) -> None:
        self.is_killed = True
        if self._process:
            self._process.kill()

    def close(self) -> None:
        self.kill()
        if self._process:
            with suppress(OSError), self._process:  # closes its pipes, and waits for it
                pass


def end_after_this_call() -> None:
    """In a child that is no longer fit for use. The caller still gets its answer."""
    global _is_last_call
    _is_last_call = True


def serve() -> None:
    """The child's loop."""
    with suppress(ImportError):
        import resource

        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the parent's to act on.
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # What a library prints must not pass for a reply.
    calls: queue.SimpleQueue[Invocation] = queue.SimpleQueue()
    threading.Thread(target=_listen, args=[calls], daemon=True).start()
    while True:
        pickle.dump((*_outcome(calls.get()), _is_last_call), replies, protocol=5)
        replies.flush()


def _listen(calls: queue.SimpleQueue[Invocation]) -> None:
    """The pipe closes however the parent ends, and the child then ends, even within a call."""
    try:
        while True:
            calls.put(pickle.load(sys.stdin.buffer))
    finally:
        os._exit(0)


def _outcome(work: Invocation) -> tuple[Any, Exception | None]:
    function = work.function
    try:
        function = pkgutil.resolve_name(function) if isinstance(function, str) else function
        return function(*work.arguments), None
    except Exception as error:
        return None, error
