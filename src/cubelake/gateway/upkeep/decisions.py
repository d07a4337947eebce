"""What upkeep does, as functions of the catalog's state, the disks' health and the time.

Nothing here waits, calls or changes anything. The other files of this folder carry it out.
"""

import math
from collections.abc import Container, Mapping, Set
from dataclasses import dataclass
from enum import Enum, auto

import xxhash

from cubelake.catalog.records import Abandon, Close, Drop, Expire, Place, Record
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.staged import place_of
from cubelake.node.calls import Delete, Fill, Release
from cubelake.placement import Layout, ReplicatedLayout, SiteHealth

STEPS_MOVED_TOGETHER = 2048
EXPIRING_A_RECORD = 50  # streams, unless more are due at the very same time
LEAST_LIKENESS = 0.5  # of a disk's volumes to those placed on a name, for it to take that name
OWN_NAME_BONUS = 0.05  # A disk that is only a little behind is not taken for another.


def expiry(view: View, now: float, abandon_after: float) -> list[Record]:
    """`now` is a time that most of the site's clocks have passed."""
    records: list[Record] = []
    if view.maintenance.stage == "over" and (due := view.expiries_due(now)[:EXPIRING_A_RECORD]):
        records.append(Expire(now if len(due) < EXPIRING_A_RECORD else due[-1]))
    latest: dict[object, float] = {}  # One step's parts may wait under several names.
    for step, staged in view.staged.items():
        place = place_of(step)
        latest[place] = max(latest.get(place, 0.0), *(part.at for part in staged.parts.values()))
    for step, staged in view.staged.items():
        if latest[place_of(step)] + abandon_after < now:
            records.append(Abandon(step, staged.begun))
    return records


def is_short(layout: Layout, health: SiteHealth) -> bool:
    health = health.for_repair_of(layout)
    return layout.lacking([name for name in layout.disks if health.is_staying(name)]) > 0


def safety(number: int, layout: Layout | None, up: Container[str]) -> tuple[int, int]:
    """The least for the nearest to being lost. Equals are shuffled, as neighbours share disks."""
    return layout.margin(up) if layout else 0, xxhash.xxh32_intdigest(b"", number)


def growth(view: View, number: int, layout: ReplicatedLayout, health: SiteHealth) -> list[Record]:
    """New disks go into the catalog first, so that no clean-up takes a copy that is being made."""
    volume = view.volumes[number]
    stream, first, _ = min(volume.spans, default=(str(number), 0, 0))
    neighbours = stream, first // STEPS_MOVED_TOGETHER
    disks = layout.grown(health.for_repair_of(layout), volume.bytes, neighbours)
    if disks == layout.disks:
        return []
    closing = [Close([number])] if volume.writer else []
    return [*closing, Place(number, volume.placed, list(disks))]


def fill(view: View, number: int) -> Fill:
    """What each of the volume's disks must hold. The caller adds where to fetch it from."""
    volume = view.volumes[number]
    # An abandoned part leaves no trace in the catalog, so its nodes must keep the volume due.
    closed = volume.writer is None and not len(view.staged_in(number))
    return Fill(number, volume.placed, view.contents(number)[0].tobytes(), [], closed)


def shrinking(filled: Fill, layout: ReplicatedLayout, complete: Container[str]) -> Place | None:
    """It deletes nothing: a copy that is left out becomes a stray."""
    disks = layout.shrunk(complete)
    return None if disks == layout.disks else Place(filled.volume, filled.index, list(disks))


@dataclass(frozen=True, slots=True)
class Reclaim:
    """Once no request reads a state before `index`: propose `record`, then make the calls."""

    index: int
    expired: bytes  # slices
    record: Drop | None
    to_holders: Release | Delete
    to_strays: Release | Delete


def reclaiming(view: View, number: int) -> Reclaim | None:
    volume, index = view.volumes[number], view.index
    kept, expired = (slices.tobytes() for slices in view.contents(number))
    expired += view.discarded_in(number).tobytes()
    of_expired = Release(number, expired, others=False)
    if volume.writer:  # It may hold fields that are about to be committed.
        return Reclaim(index, expired, None, of_expired, of_expired) if expired else None
    if kept:
        of_others = Release(number, kept, others=True, expired=expired)
        return Reclaim(index, expired, None, of_others, of_expired)
    deletion = Delete([number], index, "expired", expired)
    return Reclaim(index, expired, Drop(number), deletion, deletion)


class Stray(Enum):
    """What becomes of a volume on a disk that the catalog does not place it on."""

    LEAVE = auto()
    WAIT = auto()
    PUT_ASIDE = auto()  # The catalog has dropped the volume.
    ADOPT = auto()  # The volume needs this copy.
    VERIFY = auto()  # It may go if the holders prove that they have all. Else it is adopted.


def fate_of_stray(
    view: View, number: int, disk: str, layout: Layout | None, health: SiteHealth
) -> Stray:
    if not health.is_up(disk) or number >= view.next_volume:
        return Stray.LEAVE
    if layout is None:
        return Stray.PUT_ASIDE
    if disk in layout.disks:
        return Stray.LEAVE
    if view.volumes[number].writer:
        return Stray.WAIT
    up = [name for name in layout.disks if health.is_up(name)]
    if not up or layout.lacking([name for name in layout.disks if not health.is_gone(name)]):
        return Stray.ADOPT
    return Stray.WAIT if layout.lacking(up) else Stray.VERIFY


def spare_copy_deletion(view: View, number: int, index: int, *, drained: bool) -> Delete:
    """For a copy or shard that the others make needless. It is kept aside, but past no expiry."""
    call = Delete([number], index, "drained" if drained else "surplus")
    if not view.volumes[number].stripe:
        call.expired = view.contents(number)[1].tobytes()
    if (first := view.first_expiry(number)) < math.inf:
        call.until = math.ceil(first)
    return call


def names_by_contents(
    held: Mapping[str, Set[int]], placed: Mapping[str, Set[int]]
) -> dict[str, str]:
    """For each node whose disk is not enrolled, the free name whose volumes it holds, if any.

    Before disks had labels, volumes were placed on the names of nodes, and a disk may since have
    moved. A wrong match loses nothing: what a holder lacks is fetched, and strays are adopted.
    """
    likeness = {
        (node, name): len(volumes & expected) / len(volumes | expected)
        for node, volumes in held.items()
        for name, expected in placed.items()
        if expected
    }
    pairs = [pair for pair, alike in likeness.items() if alike >= LEAST_LIKENESS]
    pairs.sort(key=lambda pair: (-likeness[pair] - OWN_NAME_BONUS * (pair[0] == pair[1]), pair))
    names: dict[str, str] = {}
    for node, name in pairs:
        if node not in names and name not in names.values():
            names[node] = name
    return names
