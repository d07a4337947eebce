"""Reads as tasks: generators that yield the byte ranges they lack, and are sent those bytes.

A task never waits. Its caller gets each range from a peer, or rebuilds it from parity.
"""

from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import NamedTuple, TypeVar

import numpy as np

from cubelake.host import buffers
from cubelake.kernel.sheets import ABSENT, FATE, ONLY_WHOLE, WAITING, Outcome, address_of
from cubelake.model.arrays import Buffer, Ints, changes

MOST_FAILURES = 3  # of one read's checksums, after which its fields are given up
START, LENGTH, FAILURES = 1, 2, 3  # the columns of what a task yields, after the volume
NO_SLICES: Ints = np.zeros((0, 6), np.int64)
NO_PATCHES: Ints = np.zeros((0, 4), np.int64)

T = TypeVar("T")
# It is sent the ranges end to end, or else each in a buffer of its own.
Task = Generator[Ints, Buffer | list[memoryview], T]


class Part(NamedTuple):
    spans: bytes  # its rows of the answer
    buffers: list[Buffer]
    lengths: bytes = b""  # of each message


@dataclass(slots=True)
class Served:
    parts: list[Part] = field(default_factory=list)
    absent: Ints = field(default_factory=NO_SLICES.view)
    damaged: Ints = field(default_factory=NO_SLICES.view)
    read_bytes: int = 0

    def lack(self, *, absent: Ints = NO_SLICES, damaged: Ints = NO_SLICES) -> None:
        self.absent = np.concatenate([self.absent, absent[:, :FATE]])
        self.damaged = np.concatenate([self.damaged, damaged[:, :FATE]])

    def add(self, other: "Served") -> None:
        self.parts += other.parts
        self.read_bytes += other.read_bytes
        self.lack(absent=other.absent, damaged=other.damaged)


def run(task: Task[T], fetch: Callable[[Ints], Buffer]) -> T:
    """For a caller that can block."""
    try:
        wants = next(task)
        while True:
            wants = task.send(fetch(wants))
    except StopIteration as end:
        return end.value


def ask(wants: Ints) -> Task[memoryview]:
    sent = yield wants
    return _sized(buffers.joined(sent) if isinstance(sent, list) else sent, wants[:, LENGTH].sum())


def ask_each(wants: Ints) -> Task[list[memoryview]]:
    sent, lengths = (yield wants), wants[:, LENGTH].tolist()
    if not isinstance(sent, list):
        whole = _sized(sent, sum(lengths))
        sent = [whole[start:stop] for start, stop in pairwise(accumulate(lengths, initial=0))]
    return [_sized(*pair) for pair in zip(sent, lengths, strict=True)]


def _sized(sent: Buffer, length: int) -> memoryview:
    if (answer := memoryview(sent)).nbytes != length:
        raise ValueError("the bytes that were sent are not as many as were wanted")
    return answer


def until_served(call: Callable[[Ints, Ints], Outcome], slices: Ints, served: Served) -> Task[Ints]:
    """Repeats a kernel call on slices and patches. Returns the parts that only ecCodes decodes."""
    patches, failures, only_whole = NO_PATCHES, 0, NO_SLICES
    answers = []  # The patches point into these.
    while True:
        tile, spans, others, wanted, read_bytes = call(slices, patches)
        served.read_bytes += read_bytes
        if spans and tile is not None:
            served.parts.append(Part(spans, [tile]))
        if not len(others):
            return only_whole
        fates, others = others[:, FATE], others[:, :FATE]
        served.lack(absent=others[fates == ABSENT])
        only_whole = np.concatenate([only_whole, others[fates == ONLY_WHOLE]])
        slices = others[fates == WAITING]
        failures += bool(wanted[:, FAILURES].any())
        if not len(slices) or failures > MOST_FAILURES:
            served.lack(damaged=slices)
            return only_whole
        wants = _latest(wanted[wanted[:, FAILURES].argsort(kind="stable")])
        wants[:, FAILURES] *= failures
        answers.append((yield from ask(wants)))
        addresses = address_of(answers[-1]) + wants[:, LENGTH].cumsum() - wants[:, LENGTH]
        patches = _latest(np.vstack([patches, np.column_stack([wants[:, :FAILURES], addresses])]))


def _latest(ranges: Ints) -> Ints:
    """In order, and only the last row for each range."""
    ranges = ranges[np.lexsort(ranges.T[LENGTH::-1])]
    return ranges[np.append(changes(*ranges.T[:FAILURES])[1:], len(ranges)) - 1]
