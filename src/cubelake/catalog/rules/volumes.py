"""The rules for disks, and for a volume and its stripe from the opening until they are dropped.

A stripe is a volume whose disks each hold one shard. Its fields are those of the volumes that were
sealed into it, each at its own column, and at its position plus its slot times SLOT_POSITIONS.
"""

from sys import intern

from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.rules import drains
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Stripe, Volume
from cubelake.membership.register import Enrolled


def identify(state: State, record: r.Identify) -> bool:
    if state.tables.lake:
        return False
    state.tables.lake, state.tables.site = record.lake, record.site
    return True


def enrol(state: State, record: r.Enrol) -> bool:
    disks = state.tables.disks
    known = disks.get(record.serial)
    if known is None and any(one.name == record.name for one in disks.values()):
        return False
    if known is None:
        enrolled = Enrolled(record.name, record.node, state.index)
    elif record.copy is not None:
        enrolled = replace(known, copies=tuple(sorted({*known.copies, record.copy})))
    elif known.node != record.node:
        enrolled = replace(known, node=record.node, since=state.index)
    else:
        return False
    state.tables.disks = disks | {record.serial: enrolled}
    if record.copy is None:
        drains.follow_disk(state, record.serial, known)
    return True


def open_volume(state: State, record: r.Open) -> int:
    number = state.tables.next_volume
    state.tables.next_volume += 1
    writer = (record.writer, record.incarnation)
    state.put_volume(number, Volume((*map(intern, record.disks),), state.index, writer))
    return number


def place(state: State, record: r.Place) -> bool:
    volume = state.tables.volumes.get(record.volume)
    if volume is None or volume.writer or volume.placed != record.before:
        return False
    disks = (*map(intern, record.disks),)
    if volume.stripe:
        givers = tuple(disk for disk in volume.disks if disk not in disks)
        volume = replace(volume, replaced=givers if record.moved else ())
    state.put_volume(record.volume, replace(volume, disks=disks, placed=state.index))
    return True


def drop(state: State, number: int) -> bool:
    volume = state.tables.volumes.get(number)
    if volume is None or volume.writer or len(state.contents(number)[0]):
        return False
    if volume.stripe and any(volume.stripe.volumes):
        return False
    _leave_stripe(state, volume)
    for name, first, last in volume.spans:
        state.tables.streams[name].forget_volume(number, first, last)
    state.put_volume(number, None)
    state.tables.given_up.pop(number, None)
    state.tables.discarded.pop(number, None)
    return True


def close(state: State, volumes: list[int]) -> None:
    for number in state.open_volumes.intersection(volumes):
        state.put_volume(number, replace(state.tables.volumes[number], writer=None))


def begin_stripe(state: State, record: r.BeginStripe) -> int:
    number = state.tables.next_volume
    state.tables.next_volume += 1
    stripe = Stripe(record.data_shards, record.family)
    disks = (*map(intern, record.disks),)
    state.put_volume(number, Volume(disks, state.index, None, stripe=stripe))
    return number


def seal(state: State, record: r.Seal) -> bool:
    """Moves volumes into their stripe. One that was dropped meanwhile leaves its slot empty."""
    volumes = state.tables.volumes
    draft = volumes.get(record.stripe)
    if not (draft and draft.stripe) or draft.stripe.shard_bytes:
        return False
    slots = []
    for slot, number in enumerate(record.volumes):
        volume = volumes.get(number)
        slots.append(number if volume and not volume.writer else 0)
        if volume and slots[-1]:
            _leave_stripe(state, volume, successor=record.stripe)
            inside = replace(volume, disks=(), sealed_in=record.stripe, slot=slot)
            state.put_volume(number, replace(inside, placed=state.index, replaced=volume.disks))
    stripe = replace(
        draft.stripe,
        volumes=tuple(slots),
        cuts=tuple(record.cuts),
        shard_bytes=record.shard_bytes,
        mark=record.mark,
        cubes=record.cubes,
        depth=record.depth,
        ends=tuple(record.ends),
    )
    sealed = replace(draft, stripe=stripe, fields=record.fields, bytes=record.bytes)
    state.put_volume(record.stripe, sealed)
    state.note_shrunk([record.stripe] * (0 in slots))
    return True


def note_zones(state: State, record: r.NoteZones) -> None:
    for number, (cuts, ends) in record.zones.items():
        volume = state.tables.volumes.get(number)
        if volume and volume.stripe and len(volume.stripe.cuts) == len(cuts) == len(ends):
            stripe = replace(volume.stripe, cuts=tuple(cuts), ends=tuple(ends))
            state.put_volume(number, replace(volume, stripe=stripe))


def _leave_stripe(state: State, volume: Volume, successor: int = 0) -> None:
    """Empties the volume's slot in its stripe, if any, as it is dropped or sealed again."""
    holder = state.tables.volumes.get(volume.sealed_in)
    if holder and (stripe := holder.stripe):
        slots = (*stripe.volumes[: volume.slot], 0, *stripe.volumes[volume.slot + 1 :])
        successors = tuple(sorted({*stripe.successors, successor} - {0}))
        stripe = replace(stripe, volumes=slots, successors=successors)
        state.put_volume(volume.sealed_in, replace(holder, stripe=stripe))
        state.note_shrunk([volume.sealed_in])
