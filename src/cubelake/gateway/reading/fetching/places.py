"""Which disks have a read's cells of each stripe, and which of them is asked.

The shard's own disk is, unless a second copy would wait less. See journal/second-copies.md.
"""

import bisect
import functools
import math
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping

from cubelake.catalog.state.rows import Volume
from cubelake.gateway.locator import Located
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import Read, second_copy
from cubelake.sealed.head import WHOLE_GRID

PREFERENCE = 0.004  # seconds that a second copy must save, since the shard's cache is the warmer


def by_owner(
    volumes: Iterable[tuple[int, Volume | None]], call: Read
) -> dict[tuple[str | None, int], list[int]]:
    """The volumes by the disk and shard that have the call's cells, or by None if several do."""
    on_grid, named = _place_of(call.ranges, call.grid_cells), call.shards[:1]
    found = defaultdict[tuple[str | None, int], list[int]](list)
    for number, volume in volumes:
        if on_grid is not None and volume and volume.stripe and (cuts := volume.stripe.cuts):
            shard = min(*named, len(cuts)) if named else bisect.bisect_right(cuts, on_grid)
            found[volume.disks[shard], shard] += (number,)
        else:
            found[None, 0] += (number,)
    return found


def _place_of(cells: bytes, grid_cells: int) -> int | None:
    """Of the middle range, on the scale of a stripe's cuts."""
    if not (cells and grid_cells):
        return None
    ranges = memoryview(cells).cast("q")
    middle = len(ranges) // 4 * 2
    return int((ranges[middle] + ranges[middle + 1] - 1) // 2 * WHOLE_GRID // grid_cells)


class Places:
    """For one read. `copies` has the disk of each second copy that may be asked."""

    def __init__(
        self,
        nodes: Nodes,
        located: Located,
        call: Read,
        tried: frozenset[NodeLink],
        slow: Container[NodeLink],
        copies: Mapping[int, str],
    ) -> None:
        self._nodes, self._by_disk, self._located = nodes, nodes.by_disk, located
        self.tried, self.slow, self._copies = tried, slow, copies
        self._waits: dict[str | None, float] = {None: math.inf}  # by disk
        self.at = defaultdict[NodeLink, list[int]](list)  # the stripes that each disk is asked for
        self.renumbered: dict[int, int] = {}  # the stripes that go to a second copy, and its number
        self.others: list[int] = []  # volumes that any of their disks can serve
        self.to_rebuild: set[int] = set()  # of those
        volumes = zip(located.numbers, located.volumes, strict=True)
        for (disk, shard), numbers in by_owner(volumes, call).items():
            if disk is None:
                self.others += numbers
            elif numbers := self._divert(disk, shard, numbers) if copies else numbers:
                self._ask_owner(self._by_disk.get(disk), numbers)

    @functools.cached_property
    def volumes(self) -> dict[int, Volume | None]:
        return dict(zip(self._located.numbers, self._located.volumes, strict=True))

    def _divert(self, owner: str, shard: int, numbers: list[int]) -> list[int]:
        """To the second copies that would wait less. Returns the other stripes."""
        if (wait := self._wait_at(owner) - PREFERENCE) <= 0:
            return numbers
        left = []
        for number in numbers:
            volume = self.volumes[number]
            assert volume and volume.stripe
            disk = self._copies.get(copy := second_copy(number, shard, volume.stripe.mark))
            if disk and self._wait_at(disk) < wait:
                self.at[self._by_disk[disk]].append(number)
                self.renumbered[number] = copy
            else:
                left.append(number)
        return left

    def _wait_at(self, disk: str) -> float:
        if disk not in self._waits:
            node, self._waits[disk] = self._by_disk.get(disk), math.inf
            if node and node.up and node not in self.tried and node not in self.slow:
                self._waits[disk] = self._nodes.waits.expected(node)
        return self._waits[disk]

    def _ask_owner(self, owner: NodeLink | None, numbers: list[int]) -> None:
        if not (owner and owner.up) or owner in self.tried:
            owner = None
        elif not (owner in self.slow and self._nodes.waits.can_afford()):
            self.at[owner] += numbers
            return
        for number in numbers:
            if owner and not self._can_rebuild(number):
                self.at[owner].append(number)
            else:
                self.others.append(number)
                self.to_rebuild.add(number)

    def _can_rebuild(self, number: int) -> bool:
        volume = self.volumes[number]
        assert volume and volume.stripe
        helpers = self._nodes.answering(volume.disks).values()
        return volume.stripe.data_shards <= sum(node not in self.slow for node in helpers)
