"""Work that neighbouring steps share: it is done once, and its results are kept for a while."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Mapping
from dataclasses import dataclass, field
from typing import Any

from cubelake.model.arrays import Buffer
from cubelake.runtime import runtime

MOST_BYTES = 512 << 20  # A tenth of a layer of 100 MB fields is 320 MB at 16 bits, and 480 at 24.
KEPT_FOR = 60.0  # seconds after a group's last use
BEHIND = 4  # A step that is one behind the last asked for is as likely to come as one so far ahead.

ByStep = Mapping[int, Buffer]


@dataclass(slots=True)
class _Group:
    steps: dict[int, dict[Hashable, Buffer]] = field(default_factory=dict)  # and then by part
    step: int = 0  # that was last asked for
    used: float = 0.0


class SharedWork:
    """For the event loop. A group is such as a layer, and a part such as a window of it."""

    def __init__(self) -> None:
        self.bytes = 0
        self._groups: dict[Hashable, _Group] = {}
        self._running: dict[Hashable, asyncio.Future[ByStep]] = {}
        self._sweep: asyncio.TimerHandle | None = None

    async def get(
        self,
        group: Hashable,
        part: Hashable,
        steps: tuple[int, ...],
        work: Callable[[], Awaitable[ByStep]],
    ) -> ByStep:
        """These steps, if `work` gives them. It may give others too, and outlives its callers."""
        own = self._use(group)
        own.step = steps[0]
        if all(part in own.steps.get(step, ()) for step in steps):
            return {step: own.steps[step][part] for step in steps}
        if (group, part) not in self._running:
            task = self._running[group, part] = asyncio.ensure_future(self._do(group, part, work))
            task.add_done_callback(_note_seen)
        made = await asyncio.shield(self._running[group, part])
        return {step: made[step] for step in steps if step in made}

    def forget(self, group: Hashable, part: Hashable, steps: tuple[int, ...]) -> None:
        kept = self._groups[group].steps if group in self._groups else {}
        self.bytes -= sum(len(kept.get(step, {}).pop(part, b"")) for step in steps)

    async def _do(
        self, group: Hashable, part: Hashable, work: Callable[[], Awaitable[ByStep]]
    ) -> ByStep:
        try:
            made = await work()
        finally:
            del self._running[group, part]
        self.forget(group, part, tuple(made))
        kept = self._use(group).steps
        for step, data in made.items():
            kept.setdefault(step, {})[part] = data
            self.bytes += len(data)
        while self.bytes > MOST_BYTES:
            self._drop_least_likely()
        return made

    def _use(self, group: Hashable) -> _Group:
        own = self._groups.setdefault(group, _Group())
        own.used = runtime().monotonic()
        if not self._sweep:
            self._sweep = asyncio.get_running_loop().call_later(KEPT_FOR, self._drop_idle)
        return own

    def _drop_least_likely(self) -> None:
        """A second of its group's idleness counts as much as a step of distance."""

        def distance(candidate: tuple[_Group, int]) -> float:
            own, step = candidate
            return max(step - own.step, BEHIND * (own.step - step)) - own.used

        candidates = [(own, step) for own in self._groups.values() for step in own.steps]
        own, step = max(candidates, key=distance)
        self.bytes -= sum(map(len, own.steps.pop(step).values()))

    def _drop_idle(self) -> None:
        since = runtime().monotonic() - KEPT_FOR
        for group in [group for group, own in self._groups.items() if own.used <= since]:
            for parts in self._groups.pop(group).steps.values():
                self.bytes -= sum(map(len, parts.values()))
        loop = asyncio.get_running_loop()
        self._sweep = loop.call_later(KEPT_FOR / 4, self._drop_idle) if self._groups else None


def _note_seen(task: asyncio.Future[Any]) -> None:
    """Its callers may all have left before it failed."""
    if not task.cancelled():
        task.exception()
