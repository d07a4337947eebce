"""Counts lost fields as soon as heartbeats suggest any, since their repair may have a long wait."""

from collections import defaultdict
from collections.abc import Awaitable, Callable

from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.scheduler import Scheduler
from cubelake.membership.nodes import Nodes


class LossSurvey:
    def __init__(
        self,
        nodes: Nodes,
        locator: Locator,
        scheduler: Scheduler,
        count: Callable[[int], Awaitable[None]],
    ) -> None:
        self._nodes, self._locator, self._count = nodes, locator, count
        self._surveys = scheduler.surveys
        self._surveys.run_with(self._survey)
        self._suspects: set[int] = set()

    def look(self) -> None:
        """A volume is suspect if more of its disks report damage than it can do without."""
        reporting: defaultdict[int, set[str]] = defaultdict(set)
        up = self._nodes.answering(self._nodes.by_disk)
        for disk, node in up.items():
            for number in node.vitals.damaged if node.vitals else ():
                reporting[number].add(disk)
        suspects = {
            number
            for number, disks in reporting.items()
            if (layout := self._locator.layout_of(number))
            and up.keys() >= set(layout.disks)
            and layout.margin(up.keys() - disks) < 0
        }
        self._surveys.add(sorted(suspects - self._suspects))
        self._suspects = suspects

    def clear(self) -> None:
        self._suspects.clear()

    async def _survey(self, number: int) -> bool:
        if number in self._suspects:
            await self._count(number)
        return True
