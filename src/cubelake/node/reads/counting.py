"""Counts the processor time of reading and cutting, apart from the calls that ask for them."""

from collections import Counter
from collections.abc import Callable
from typing import Any, TypeVar

from cubelake.node.shards.reading import Steps
from cubelake.runtime import runtime

T = TypeVar("T")


class CpuCounter:
    def __init__(self, counters: Counter[str]) -> None:
        self._counters = counters

    def count(self, work: Callable[[Any], T], argument: object) -> T:
        clock = runtime().thread_clock()
        began = clock()
        try:
            return work(argument)
        finally:
            used = round((clock() - began) * 1e6)
            self._counters["read_cpu_microseconds"] += used

    def count_steps(self, steps: Steps[T]) -> Steps[T]:
        got = None
        while True:
            try:
                wanted = self.count(steps.send, got)
            except StopIteration as stop:
                result: T = stop.value
                return result
            got = yield wanted
