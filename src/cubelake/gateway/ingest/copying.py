"""Waits for the copies of one write, but not for a node that the site can do without."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from typing import Any

from cubelake.membership.link import LOOK_EVERY
from cubelake.membership.node_link import NodeLink, lag_limit
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import note_seen

MayLeave = Callable[[Collection[NodeLink]], bool]


class Copying:
    """It cancels none of its `tasks`, since only a finished write can be taken back."""

    def __init__(
        self, nodes: Collection[NodeLink], write: Callable[[NodeLink], Awaitable[Any]]
    ) -> None:
        self._began, self._finishes = runtime().monotonic(), list[float]()

        async def copy(node: NodeLink) -> None:
            await node.race(write(node), self._finishes)

        self.tasks = {asyncio.create_task(copy(node)): node for node in nodes}
        for task in self.tasks:  # Only the first error is raised, and the others say no more.
            task.add_done_callback(note_seen)

    async def is_whole(self, may_leave: MayLeave) -> bool:
        """False as soon as some copies lag, if their nodes may be left. Raises a copy's error."""
        waiting, is_judged = set(self.tasks), False
        while waiting:
            look = LOOK_EVERY if self._finishes and not is_judged else None
            done, waiting = await asyncio.wait(
                waiting, timeout=look, return_when=asyncio.FIRST_COMPLETED
            )
            for task in filter(done.__contains__, self.tasks):
                task.result()
            took = runtime().monotonic() - self._began
            late = [node for task, node in self.tasks.items() if task in waiting]
            if not done and all(self._lags(node, took) for node in late):
                for node in late:
                    node.note_overdue(took)
                if may_leave(late):
                    return False
                is_judged = True
        return True

    def _lags(self, node: NodeLink, took: float) -> bool:
        """A node that is finishing other writes is only busy, and writing twice would not help.

        A busy hard disk may finish none for long, but then its node still answers heartbeats.
        """
        fastest, idle = self._finishes[0], runtime().monotonic() - node.wrote_at
        limit = lag_limit(fastest) if node.is_late() else node.write_limit(fastest)
        return min(took, idle) >= limit
