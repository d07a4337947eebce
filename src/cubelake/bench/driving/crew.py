"""Runs jobs in processes of their own, from one start time and for a bounded time."""

import gc
import math
import os
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any, Self

from cubelake.bench.driving.target import PROCESSES
from cubelake.bench.figures.records import Measurement
from cubelake.errors import CubelakeError

LOWEST_PRIORITY = 19


class Duty(ABC):
    """It adds to `records` as it goes, so that what it has done survives being cut short."""

    def __init__(self) -> None:
        self.records: list[Measurement] = []
        self.checks: list[Callable[[], None]] = []  # of its records, made once the run is over

    @abstractmethod
    def prepare(self) -> None:
        """Runs in the job's process, before the clock starts."""

    @abstractmethod
    def run(self, start: float, end: float) -> None: ...

    def close(self, start: float) -> list[Measurement]:
        return list(self.records)


class Crew:
    """Within `with`, every job is prepared and waits for `run`."""

    def __init__(self, jobs: list[Duty]) -> None:
        self._jobs = jobs
        self._pipes: list[Connection] = []
        self._processes: list[Any] = []

    def __enter__(self) -> Self:
        try:
            for _ in self._jobs:
                ours, theirs = PROCESSES.Pipe()
                self._processes.append(PROCESSES.Process(target=_work, args=[theirs], daemon=True))
                self._processes[-1].start()
                self._pipes.append(ours)
                theirs.close()
            for pipe, job in zip(self._pipes, self._jobs, strict=True):
                pipe.send(job)
            self._replies()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def run(self, start: float, end: float, patience: float) -> float:
        """The jobs' CPU seconds. Work left `patience` after `end` is given up."""
        for pipe in self._pipes:
            pipe.send((start, end, patience))
        return math.fsum(self._replies())

    def checked_records(self) -> list[Measurement]:
        for pipe in self._pipes:
            pipe.send(None)
        return [record for own in self._replies() for record in own]

    def _replies(self) -> list[Any]:
        try:
            replies = [pipe.recv() for pipe in self._pipes]
        except EOFError:
            raise CubelakeError("a process of the benchmark died") from None
        for reply in replies:
            if isinstance(reply, Exception):
                raise reply
        return replies


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def _work(pipe: Connection) -> None:
    job: Duty = pipe.recv()
    failure = _error_of(job.prepare)
    gc.freeze()  # Searching the schedule and the modules would stop every request for 50 ms.
    pipe.send(failure)
    start, end, patience = pipe.recv()
    before = time.process_time()
    errors: list[Exception | None] = []
    thread = threading.Thread(target=lambda: errors.append(_error_of(job.run, start, end)))
    thread.start()
    thread.join(end + patience - time.time())
    records = job.close(start)
    pipe.send(errors[0] if any(errors) else time.process_time() - before)
    pipe.recv()
    os.nice(LOWEST_PRIORITY)  # Another generator on this machine may not have finished.
    for check in job.checks:
        check()
    pipe.send(records)
    os._exit(0)  # threads may still be waiting for answers


def _error_of(action: Callable[..., None], *arguments: float) -> Exception | None:
    try:
        action(*arguments)
    except Exception as error:  # raised again in the parent
        return error
    return None
