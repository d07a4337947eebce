"""Counts the processor time of reading and cutting, apart from the calls that ask for them."""

from collections import Counter
from collections.abc import Callable
from typing import TypeVar

from cubelake.node.shards.reading import Steps
from cubelake.runtime import runtime
from cubelake.scheduling.spent import spending

T = TypeVar("T")


class CpuCounter:
    def __init__(self, counters: Counter[str]) -> None:
        self._counters, self._clock = counters, runtime().thread_time

    def count(self, work: Callable[..., T], *arguments: object) -> T:
        began = self._clock()
        try:
            return work(*arguments)
        finally:
            seconds = self._clock() - began
            self._counters["read_cpu_microseconds"] += round(seconds * 1e6)
            spending.get().computing += seconds

    def count_steps(self, steps: Steps[T]) -> Steps[T]:
        got = None
        while True:
            try:
                wanted = self.count(steps.send, got)
            except StopIteration as stop:
                result: T = stop.value
                return result
            got = yield wanted
