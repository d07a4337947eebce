"""Waits for the copies of one write, but not for a node that the site can do without."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from typing import Any

from cubelake.membership.node_link import NodeLink
from cubelake.runtime import runtime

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

    async def is_whole(self, may_leave: MayLeave) -> bool:
        """False as soon as some copies lag, if their nodes may be left. Raises a copy's error."""
        waiting, is_judged = set(self.tasks), False
        while waiting:
            limit = None
            if self._finishes and not is_judged:
                most = max(node.write_limit(self._finishes[0]) for node in self.tasks.values())
                limit = self._began + most - runtime().monotonic()
            done, waiting = await asyncio.wait(
                waiting, timeout=limit, return_when=asyncio.FIRST_COMPLETED
            )
            for task in filter(done.__contains__, self.tasks):
                task.result()
            if not done:
                for task in waiting:
                    self.tasks[task].note_overdue(task)
                if may_leave([self.tasks[task] for task in waiting]):
                    return False
                is_judged = True
        return True
