"""The volumes that this gateway is appending to."""

import asyncio
from collections.abc import Collection
from dataclasses import dataclass, field

from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Close, Open
from cubelake.config import Settings
from cubelake.errors import StorageFull, Unavailable
from cubelake.gateway.ingest.placing.lanes import Lane, Lanes, choose_nodes, past_of
from cubelake.membership.gateways import Gateways
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.field import Identity
from cubelake.placement.depth import is_whole_layers, room_for_a_layer, shared_lane_bytes
from cubelake.placement.replica_sets import Predecessor, is_as_good
from cubelake.placement.sealed import site_code
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import note_seen
from cubelake.spreading import Breadth

VOLUME_STEPS = 4096
SPENT_PAUSE = 5.0
# With sealing, since a series is slow to read until it is sealed:
PAUSE_GAPS = 4  # A writer has paused once it is this many of its usual gaps late.
SLOW_STEPS, SLOW_AGE = 256, 12  # A slow writer's volume closes at so many, and times `seal_after`.

Source = tuple[str, int | None, int]  # stream, part and share


@dataclass
class WriterPace:
    """How often one source sends fields, across its volumes."""

    last: float
    gap: float = 0.0  # the longest between its recent fields

    def note(self, now: float) -> None:
        if (gap := now - self.last) > 1:
            self.gap = max(gap, self.gap / 2)
        self.last = now


@dataclass(slots=True)
class Column:
    number: int
    fields: int = 0


@dataclass(eq=False)
class OpenVolume:
    disks: dict[str, NodeLink]
    after: Predecessor | None
    first_size: int = 0  # of the field for which its disks were chosen
    number: int = 0  # until the catalog has opened it
    opening: asyncio.Task[None] = field(init=False)
    columns: dict[Identity, Column] = field(default_factory=dict)
    bytes: int = 0
    depth: int = 0  # of its longest column
    uploads: int = 0
    retired: bool = False  # takes no more fields, and closes after its last upload
    judged_in: int = 0  # that review
    used: float = field(default_factory=lambda: runtime().monotonic())
    incarnations: dict[NodeLink, int] = field(default_factory=dict)
    opened: float = field(default_factory=lambda: runtime().monotonic())
    pace: "WriterPace | None" = None  # of its source

    @property
    def nodes(self) -> list[NodeLink]:
        return list(self.disks.values())

    def has_restarted_node(self) -> bool:
        """Such a node may have lost uncommitted fields. Closing lets repair see that."""
        return any(n.vitals and n.vitals.incarnation != at for n, at in self.incarnations.items())

    async def until_open(self) -> None:
        """Raises if the catalog did not take it."""
        if not self.number:
            await asyncio.shield(self.opening)

    def allot(self, variable: Identity, size: int) -> tuple[int, int]:
        """Returns the field's column and position."""
        if not (column := self.columns.get(variable)):
            column = self.columns[variable] = Column(len(self.columns))
        column.fields += 1
        self.depth = max(self.depth, column.fields)
        self.bytes += size
        return column.number, column.fields - 1

    def has_room(self, variable: Identity, volume_bytes: int, *, cubes: bool = False) -> bool:
        steps = column.fields if (column := self.columns.get(variable)) else 0
        if cubes and steps == self.depth and is_whole_layers(steps, self.bytes, volume_bytes):
            return False
        # A step that has begun may finish: variables that move on together share a catalog track.
        most_bytes = volume_bytes if steps == self.depth else 2 * volume_bytes
        return not self.retired and self.bytes < most_bytes and steps < VOLUME_STEPS


@dataclass
class Writing:
    """One source's lanes, and the open volume of each."""

    lanes: Lanes
    volumes: dict[Lane, OpenVolume] = field(default_factory=dict)


class Volumes:
    def __init__(
        self, catalog: Replica, nodes: Nodes, gateways: Gateways, settings: Settings
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._settings = settings
        self._sources: dict[Source, Writing] = {}
        self._open: set[OpenVolume] = set()
        self._opening: set[OpenVolume] = set()
        self._reviews, self._volume_bytes = 0, settings.volume_bytes
        self._paces: dict[Source, WriterPace] = {}

    async def volume_for(self, source: Source, variable: Identity, size: int) -> OpenVolume:
        """It may still be opening, so that all the volumes of a step open together."""
        if source not in self._sources:
            code = site_code(self._nodes.health(), self._nodes.copies)
            shared = shared_lane_bytes(self._volume_bytes, code.data)
            self._sources[source] = Writing(Lanes(self._settings.lane_step_bytes, shared))
        writing, now = self._sources[source], runtime().monotonic()
        pace = self._paces.get(source) or self._paces.setdefault(source, WriterPace(now))
        pace.note(now)
        if variable not in writing.lanes.of:
            writing.lanes.add(variable, size, past_of(self._catalog.view, source[0], variable))
        lane = writing.lanes.of[variable]
        sizes = self._volume_bytes, self._settings.volume_bytes
        most_bytes = room_for_a_layer(lane.step_bytes, *sizes)
        cubes = self._settings.sealing
        if last := writing.volumes.get(lane):
            self._judge(last)
            if last.has_room(variable, most_bytes, cubes=cubes):
                return last
            last.retired = True
            if last in self._opening:  # Its successor's nodes depend on its number.
                await last.until_open()
                return await self.volume_for(source, variable, size)
        beside = {disk for one in writing.volumes.values() if one is not last for disk in one.disks}
        after = self._predecessor(lane, last)
        volume = writing.volumes[lane] = self._begin_volume(size, after, beside)
        columns = last.columns if last else {}  # kept, whatever order fields come in
        volume.columns = {name: Column(column.number) for name, column in columns.items()}
        volume.pace = pace
        return volume

    def likely_nodes(self, source: Source, variable: Identity, size: int) -> list[NodeLink]:
        """The nodes that a field would go to, as far as is known without opening a volume."""
        writing = self._sources.get(source)
        lane = writing and writing.lanes.of.get(variable)
        volume = writing.volumes.get(lane) if writing and lane else None
        nodes = [node for node in (volume.nodes if volume else []) if node.writable]
        nodes = [node for node in nodes if not node.lag] or nodes
        return nodes or list(self.choose_nodes(size).values())

    def choose_nodes(
        self,
        size: int,
        after: Predecessor | None = None,
        closing: Collection[int] = (),
        beside: Collection[str] = (),
    ) -> dict[str, NodeLink]:
        view, nodes = self._catalog.view, self._nodes
        opening = [disk for volume in self._opening for disk in volume.disks]
        return choose_nodes(view, nodes, self._settings, size, after, closing, opening, beside)

    def can_do_without(self, late: Collection[NodeLink], size: int) -> bool:
        """Whether a new volume would have all its copies on other nodes."""
        try:
            chosen = set(self.choose_nodes(size).values())
        except (Unavailable, StorageFull):
            return False
        return len(chosen) >= self._nodes.copies and chosen.isdisjoint(late)

    async def review(self) -> None:
        """From now on, retire volumes whose nodes are not ones that a new volume would get."""
        await self._nodes.recheck()
        await self._nodes.await_names()
        self._reviews += 1
        self._volume_bytes = self._nodes.health().volume_bytes(self._settings.volume_bytes)

    def _judge(self, volume: OpenVolume) -> None:
        if volume.number and not volume.retired and volume.judged_in != self._reviews:
            volume.judged_in = self._reviews
            volume.retired = (
                volume.number not in self._catalog.view.open_volumes
                or volume.has_restarted_node()
                or self._nodes.answering(volume.disks) != volume.disks
                or self._could_do_better(volume)
            )

    def _could_do_better(self, volume: OpenVolume) -> bool:
        """Whether a new volume would get better disks, or be refused for lack of such."""
        health = self._nodes.health()
        own = [health.disks[name] for name in volume.disks]
        if not all(disk.writable and disk.for_ingest > 0 for disk in own):
            return True
        is_apart = Breadth.of(own).covers(health.breadth.for_copies(self._nodes.copies))
        if is_apart and not any(disk.draining or disk.lag for disk in own):
            return False
        try:
            new = self.choose_nodes(volume.first_size)
        except (Unavailable, StorageFull):
            return True
        return not is_as_good(own, [health.disks[name] for name in new])

    def retire_before(self, number: int) -> None:
        for volume in self._open:
            volume.retired |= volume.number < number

    async def close_unused(self) -> None:
        await self.review()
        for volume in self._open:
            self._judge(volume)
            volume.retired |= self._is_due_for_sealing(volume)
        idle_since = runtime().monotonic() - self._settings.abandon_after
        self._paces = {key: pace for key, pace in self._paces.items() if pace.last > idle_since}
        unused = (volume for volume in self._open if not volume.uploads)
        done = {v for v in unused if v.retired or v.used < idle_since or self._has_expired(v)}
        for volume in done:
            volume.retired = True
        if numbers := [*(volume.number for volume in done), *self._unheard()]:
            await self._catalog.propose(Close(numbers))
            self._open -= done
            in_use = self._open | self._opening
            for source, writing in list(self._sources.items()):
                if in_use.isdisjoint(writing.volumes.values()):
                    del self._sources[source]

    def _is_due_for_sealing(self, volume: OpenVolume) -> bool:
        """A fast writer's volume is left to fill, so that its fields are rewritten only once."""
        settings, now = self._settings, runtime().monotonic()
        if not (settings.sealing and volume.pace):
            return False
        pause = max(settings.seal_after, PAUSE_GAPS * volume.pace.gap)
        is_old = now - volume.opened > SLOW_AGE * settings.seal_after
        is_small = 4 * volume.bytes < self._volume_bytes
        is_slow = is_old and volume.depth >= SLOW_STEPS and is_small
        return is_slow or (not volume.uploads and now - volume.used > pause)

    def _has_expired(self, volume: OpenVolume) -> bool:
        """Whether all that it holds has expired, and its writer has paused."""
        if runtime().monotonic() - volume.used < SPENT_PAUSE:
            return False
        view = self._catalog.view
        saved = view.volumes.get(volume.number)
        return bool(saved and saved.spans and view.is_spent(replace(saved, writer=None)))

    def _unheard(self) -> set[int]:
        """Volumes whose Open took effect after its proposer had given up."""
        if self._opening:
            return set()
        own = self._catalog.view.opened_by.get(
            (self._gateways.name, self._gateways.incarnation), set()
        )
        return set(own) - {volume.number for volume in self._open}

    def _predecessor(self, lane: Lane, last: OpenVolume | None) -> Predecessor | None:
        if last:
            disks = list(last.disks)
            return Predecessor(last.number, disks, last.bytes) if last.number else last.after
        saved = self._catalog.view.volumes.get(lane.continues)
        has_copies = saved and saved.disks
        return (
            Predecessor(lane.continues, saved.disks, saved.bytes) if saved and has_copies else None
        )

    def _begin_volume(self, size: int, after: Predecessor | None, beside: set[str]) -> OpenVolume:
        disks = self.choose_nodes(size, after, [v.number for v in self._open if v.retired], beside)
        incarnations = {node: node.vitals.incarnation for node in disks.values() if node.vitals}
        volume = OpenVolume(disks, after, size, incarnations=incarnations)
        volume.opening = asyncio.create_task(self._record(volume))
        volume.opening.add_done_callback(note_seen)  # Its upload may have ended.
        self._opening.add(volume)
        return volume

    async def _record(self, volume: OpenVolume) -> None:
        record = Open(list(volume.disks), self._gateways.name, self._gateways.incarnation)
        try:
            volume.number = await self._catalog.propose(record)
            volume.judged_in = self._reviews  # Its nodes were chosen on later news than that.
            self._open.add(volume)
        finally:
            volume.retired |= not volume.number
            self._opening.remove(volume)
