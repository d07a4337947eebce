"""Runs functions in child processes, because corrupt input can make ecCodes abort or segfault."""

import atexit
import itertools
import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from threading import Event, Semaphore, Thread, Timer
from typing import Any, TypeVar

from cubelake.errors import BadGrib, Unavailable

Result = TypeVar("Result")


class Children:
    """Up to `size` processes, started when needed. They end when this process does.

    With `calls_each`, a further one is started only after each so many calls, and in the
    background. It warms up by repeating that call, so calls must have no effects.
    """

    def __init__(self, size: int, patience: float, calls_each: int = 0) -> None:
        self._size, self._patience, self._calls_each = size, patience, calls_each
        self._start_afresh()
        os.register_at_fork(after_in_child=self._start_afresh)
        atexit.register(self.close)

    def call(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Blocks, and is thread-safe. A crash or a hang is the input's fault: BadGrib."""
        calls = next(self._calls)
        if calls < self._size * self._calls_each and not calls % self._calls_each:
            Thread(target=self._grow, args=(function, arguments), daemon=True).start()
        with self._turns:
            result, error = self._ask(self._take(), function, arguments)
        if error:
            raise error
        return result

    def close(self) -> None:
        while self._idle:
            self._idle.pop().close()

    def _ask(self, child: "_Child", function: Callable[..., Any], arguments: tuple) -> Any:
        try:
            outcome = child.call(function, arguments, self._patience)
        except BaseException:
            child.close()
            raise
        self._idle.append(child)
        return outcome

    def _grow(self, function: Callable[..., Any], arguments: tuple) -> None:
        with suppress(Exception):  # the caller meets the same failure, and reports it
            self._ask(_Child(), function, arguments)
        self._turns.release()

    def _take(self) -> "_Child":
        with suppress(IndexError):
            while not (child := self._idle.pop()).is_alive():
                child.close()
            return child
        return _Child()

    def _start_afresh(self) -> None:
        self._idle: list[_Child] = []
        self._turns = Semaphore(1 if self._calls_each else self._size)
        self._calls = itertools.count(1)


class _Child:
    def __init__(self) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-c", f"from {__name__} import serve; serve()"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"},
        )
        assert self._process.stdin and self._process.stdout
        self._requests, self._replies = self._process.stdin, self._process.stdout

    def is_alive(self) -> bool:
        return self._process.poll() is None

    def call(self, function: Callable[..., Any], arguments: tuple, patience: float) -> Any:
        hung = Event()

        def give_up() -> None:
            hung.set()
            self._process.kill()

        watchdog = Timer(patience, give_up)
        watchdog.daemon = True
        watchdog.start()
        try:
            pickle.dump((function, arguments), self._requests, protocol=5)
            self._requests.flush()
            return pickle.load(self._replies)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError):
            status = self._process.wait()
        finally:
            watchdog.cancel()
        if hung.is_set():
            raise BadGrib(f"the message is corrupt: ecCodes was still on it after {patience:g} s")
        if -status in (signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL):
            raise BadGrib("the message is corrupt: ecCodes crashed on it")
        raise Unavailable(f"the process that runs ecCodes ended with status {status}")

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._replies.close()
        with suppress(BrokenPipeError):
            self._requests.close()


def serve() -> None:
    """The child's loop. It ends when the parent closes the pipe or dies."""
    import resource

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # whatever the codecs print must not pass for a reply
    with suppress(EOFError):
        while True:
            replies.write(pickle.dumps(_outcome(*pickle.load(sys.stdin.buffer))))
            replies.flush()


def _outcome(function: Callable[..., Any], arguments: tuple) -> tuple[Any, Exception | None]:
    try:
        return function(*arguments), None
    except Exception as error:
        return None, error
