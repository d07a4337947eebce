"""Counts lost fields as soon as heartbeats suggest any, since their repair may have a long wait."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection

from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.scheduler import Scheduler
from cubelake.membership.nodes import Nodes


class LossSurvey:
    def __init__(
        self,
        nodes: Nodes,
        locator: Locator,
        scheduler: Scheduler,
        count: Callable[[int, int], Awaitable[None]],
    ) -> None:
        """`count` takes a volume, and the number of its disks that are known to lack it."""
        self._nodes, self._locator, self._count = nodes, locator, count
        self._surveys = scheduler.surveys
        self._surveys.run_with(self._survey)
        self._suspects: set[int] = set()
        self._absent: dict[str, set[int]] = {}  # by disk, as of its last inventory
        self._vanished: set[int] = set()  # from too many disks, and not counted since

    def look(self) -> None:
        """A volume is suspect if more of its disks report damage than it can do without."""
        reporting: defaultdict[int, set[str]] = defaultdict(set)
        for node in self._nodes.damaged():
            if node.vitals and (disk := self._nodes.disk_of(node)):
                for number in node.vitals.damaged:
                    reporting[number].add(disk)
        suspects = {number for number, disks in reporting.items() if self._is_short(number, disks)}
        self._surveys.add(sorted(suspects - self._suspects))
        self._suspects = suspects

    def note_absent(self, disk: str, numbers: set[int]) -> None:
        """No node reports as damaged the files that went while it was stopped."""
        self._absent[disk] = numbers
        vanished = sorted(number for number in numbers if self._is_short(number, ()))
        self._vanished.update(vanished)
        self._surveys.add(vanished)

    def clear(self) -> None:
        self._suspects.clear()
        self._absent.clear()
        self._vanished.clear()

    def _is_short(self, number: int, damaged_on: Collection[str]) -> bool:
        layout = self._locator.layout_of(number)
        if not layout or len(self._nodes.answering(layout.disks)) < len(layout.disks):
            return False
        there = {disk for disk in layout.disks if number not in self._absent.get(disk, ())}
        return layout.margin(there.difference(damaged_on)) < 0

    async def _survey(self, number: int) -> bool:
        if number in self._vanished:
            await self._count(number, sum(number in absent for absent in self._absent.values()))
            self._vanished.discard(number)
        elif number in self._suspects:
            await self._count(number, 0)
        return True
