"""Divides a source's variables between lanes, and finds the nodes for each lane's next volume."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

from cubelake.catalog.state.extents import EXTENT, IN_VOLUME
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.gateway.refilling import after_repair, replacements_of
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.field import Identity
from cubelake.placement.replica_sets import Policy, Predecessor, choose_disks
from cubelake.runtime import runtime

# Beyond a few lanes, large variables share one. The catalog then has fewer volumes to remember.
FEW_LANES, MOST_LANES = 32, 1024


class LastSaved(NamedTuple):
    """Where a variable was last saved."""

    volume: int = 0  # none
    step_bytes: float = 0.0  # of the stream, on average


def past_of(view: View, name: str, variable: Identity) -> LastSaved:
    """Looks in the stream of that name, or else in the newest one that has the variable."""
    number = view.numbers.get(variable)
    if number is None or not view.streams_of(number):
        return LastSaved()
    for stream in (view.stream(name), view.streams_of(number)[-1]):
        if stream and stream.expiries and (place := stream.schema.column_of(number)):
            last_extent = EXTENT.unpack(stream.tracks[place.track][-EXTENT.size :])
            return LastSaved(last_extent[IN_VOLUME], stream.live_bytes / len(stream.expiry_array()))
    return LastSaved()


@dataclass(eq=False)
class Lane:
    continues: int  # the volume that its first variable was last saved in, or 0
    step_bytes: int = 0


class Lanes:
    """A variable keeps its lane, and so its column. Those that shared a volume go on sharing."""

    def __init__(self, lane_bytes: int, shared_bytes: int) -> None:
        """A lane takes `lane_bytes` of a step, or up to `shared_bytes` once there are many."""
        self.of: dict[Identity, Lane] = {}
        self._lane_bytes, self._shared_bytes = lane_bytes, shared_bytes
        self._all: list[Lane] = []
        self._continuing: dict[int, Lane] = {}

    def add(self, variable: Identity, size: int, past: LastSaved) -> None:
        lane = self._continuing.get(past.volume)
        if not (lane and self._may_go_on(lane, size, past)):
            lane = self._with_room(size, past, is_first=lane is None)
        if past.volume:
            self._continuing[past.volume] = lane
        lane.step_bytes += size
        self.of[variable] = lane

    def _may_go_on(self, lane: Lane, size: int, past: LastSaved) -> bool:
        """There is some slack, so that variables stay together as their sizes change."""
        has_many = past.step_bytes > FEW_LANES * self._lane_bytes
        is_light = lane.step_bytes < max(self._lane_bytes, 2 * past.step_bytes / MOST_LANES)
        return is_light or (has_many and lane.step_bytes + size / 2 <= self._shared_bytes)

    def _with_room(self, size: int, past: LastSaved, *, is_first: bool) -> Lane:
        """The lightest lane, or a new one if that is full or whole steps will need more."""
        lanes = self._all
        if lightest := min(lanes, key=lambda lane: lane.step_bytes, default=None):
            needs_more = is_first and len(lanes) * self._lane_bytes < past.step_bytes
            may_share = len(lanes) >= FEW_LANES and lightest.step_bytes + size <= self._shared_bytes
            has_room = may_share or lightest.step_bytes < self._lane_bytes
            if len(lanes) == MOST_LANES or (has_room and not needs_more):
                return lightest
        lanes.append(Lane(past.volume if is_first else 0))
        return lanes[-1]


def choose_nodes(
    view: View,
    nodes: Nodes,
    settings: Settings,
    size: int,
    after: Predecessor | None = None,
    closing: Collection[int] = (),
    opening: Collection[str] = (),
    beside: Collection[str] = (),
) -> dict[str, NodeLink]:
    """By disk. Volumes that are `closing` are still open, but take no more writes.

    `opening` has the disks of those that the catalog does not have yet, and `beside` those of
    the same run's other lanes.
    """
    volumes = view.volumes
    policy = Policy(nodes.site, nodes.copies, nodes.least_copies, settings.volume_bytes)
    written = view.open_volumes - set(closing)
    writing = Counter(name for number in written for name in volumes[number].disks)
    writing.update(opening)
    health = nodes.health()
    health = after_repair(view, health, replacements_of(view, health))
    beside = beside if nodes.usual_disk.must_seek else ()
    chosen = choose_disks(policy, health, writing, size, after, runtime().random.random, beside)
    return {name: nodes.by_disk[name] for name in chosen}
