"""What is sealed together, and when a stripe is sealed again. Nothing here waits or calls."""

from collections.abc import Sequence
from typing import NamedTuple

from cubelake.node.calls import SHARD_ROOM
from cubelake.placement.depth import DEEP_STEPS, WORTH_A_STRIPE

MOST_VOLUMES = 1024  # of a stripe
MOST_FIELDS = 1 << 16  # to which small volumes are merged
SMALL = 1 / 4  # of those fields, and of `volume_bytes`
MOST_DEAD = 1 / 4  # of a stripe
CHEAP_BYTES = 64 << 20  # A smaller stripe is sealed again for any dead bytes, after a pause.
LAST_ROOM = 1 / 4  # as `room_left` counts it: about one volume on each disk

# In place of SHARD_ROOM, for whole copies on small disks, which would else keep a quarter free.
SMALL_COPY_ROOM = 2.5


class Unit(NamedTuple):
    """A closed volume, or the live part of a stripe."""

    number: int
    volumes: tuple[int, ...]
    fields: int
    bytes: int
    depth: int = 0  # in steps, if it is just whole layers of cubes, which can be copied
    is_part: bool = False  # It leaves other volumes in its stripe, and so frees nothing yet.


class Merging(NamedTuple):
    """Stripes merge once there are so many, and the largest is at most this share of them.

    So a byte is rewritten once each time that its stripe grows severalfold.
    """

    least: int
    largest: float


USUALLY, IN_A_HURRY = Merging(4, 0.5), Merging(2, 0.8)


def is_small(unit: Unit, volume_bytes: int, *, cubes: bool = False) -> bool:
    return (
        unit.fields < SMALL * MOST_FIELDS
        and unit.bytes < (WORTH_A_STRIPE if cubes else SMALL) * volume_bytes
        and len(unit.volumes) < SMALL * MOST_VOLUMES
    )


def is_deep(depth: int) -> bool:
    """Whether a stripe of so many steps merges no more."""
    return depth >= DEEP_STEPS * (1 - SMALL)


def is_shallow(unit: Unit) -> bool:
    return unit.depth > 0 and not is_deep(unit.depth)


def may_merge(unit: Unit, volume_bytes: int) -> bool:
    return is_shallow(unit) or is_small(unit, volume_bytes, cubes=unit.depth > 0)


def fitting(units: Sequence[Unit], most_bytes: int) -> list[Unit]:
    """As many of the first as one stripe takes, and at least one."""
    volumes = fields = size = 0
    for count, unit in enumerate(units):
        volumes, fields, size = volumes + len(unit.volumes), fields + unit.fields, size + unit.bytes
        if count and (volumes > MOST_VOLUMES or fields > MOST_FIELDS or size > most_bytes):
            return list(units[:count])
    return list(units)


def to_merge(small: Sequence[Unit], most_bytes: int, rule: Merging) -> list[Unit]:
    """Of one family's small stripes."""
    chosen = fitting(sorted(small, key=lambda unit: (unit.bytes, unit.number)), most_bytes)
    while chosen and chosen[-1].bytes > rule.largest * sum(unit.bytes for unit in chosen):
        chosen.pop()
    return chosen if len(chosen) >= rule.least else []


def can_copy(units: Sequence[Unit], volume_bytes: int) -> bool:
    """If all are small, they are sealed again instead, since their layers may be mostly empty."""
    are_small = all(is_small(unit, volume_bytes, cubes=True) for unit in units)
    return all(unit.depth for unit in units) and not are_small


def to_deepen(
    stripes: Sequence[Unit],
    volume_bytes: int,
    data_shards: int,
    *,
    has_ended: bool,
    small_disks: bool = False,
) -> list[Unit]:
    """Of one family's stripes of cubes: the oldest shallow ones, once they fill a deep stripe.

    If no more are to come, they merge however few they are. A shard must fit into the room that
    its disk keeps for sealing, so that a full site can copy it again.
    """
    shallow = sorted(filter(is_shallow, stripes), key=lambda unit: min(unit.volumes))
    largest = max([volume_bytes, *(unit.bytes // len(unit.volumes) for unit in shallow)])
    chosen, depth = list[Unit](), 0
    shard_room = SMALL_COPY_ROOM if small_disks and data_shards == 1 else SHARD_ROOM
    for unit in fitting(shallow, int(shard_room * largest) * data_shards):
        if depth + unit.depth > DEEP_STEPS:
            break
        chosen.append(unit)
        depth += unit.depth
    is_full = depth == DEEP_STEPS or len(chosen) < len(shallow)
    if len(chosen) == 1 and is_full:  # The oldest fits beside no other, and must not hold them up.
        return to_deepen(
            shallow[1:], volume_bytes, data_shards, has_ended=has_ended, small_disks=small_disks
        )
    return chosen if len(chosen) > 1 and (is_full or has_ended) else []


class Decay(NamedTuple):
    """Of a stripe with expired fields."""

    dead: float  # share of its fields
    bytes: int
    dead_for: float  # seconds since the first was noticed
    lives_for: float  # until the last of the others expires
    is_expiring: bool = False  # The next of them expires soon.


def is_decayed(dead: float, size: int, *, site_is_full: bool = False) -> bool:
    return dead >= MOST_DEAD or (dead > 0 and (size < CHEAP_BYTES or site_is_full))


def is_worth_rewriting(
    decay: Decay, pause: float, grace: float, *, site_is_full: bool = False, room_left: float = 1.0
) -> bool:
    """Not if all of it will be gone within `grace` anyway, unless the site needs the room.

    A stripe whose steps expire one by one would be rewritten again and again, so it is left to
    end. Only as the last room runs out are such stripes taken, the deadest first.
    """
    if decay.is_expiring and decay.dead < room_left / LAST_ROOM:
        return False
    has_waited = decay.dead >= MOST_DEAD or decay.dead_for >= pause
    lives_on = decay.lives_for > (pause if site_is_full else grace)
    return (
        is_decayed(decay.dead, decay.bytes, site_is_full=site_is_full) and has_waited and lives_on
    )
