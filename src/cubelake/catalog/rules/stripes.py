"""The rules that make and empty stripes.

A stripe is a volume whose disks each hold one shard. Its fields are those of the volumes that were
sealed into it, each at its own column, and at its position plus its slot times SLOT_POSITIONS.
"""

from sys import intern

from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.volume_rows import Stripe, Volume


def begin(state: State, record: r.BeginStripe) -> int:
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
            leave(state, volume, successor=record.stripe)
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


def leave(state: State, volume: Volume, successor: int = 0) -> None:
    """Empties the volume's slot in its stripe, if any, as it is dropped or sealed again."""
    holder = state.tables.volumes.get(volume.sealed_in)
    if holder and (stripe := holder.stripe):
        slots = (*stripe.volumes[: volume.slot], 0, *stripe.volumes[volume.slot + 1 :])
        successors = tuple(sorted({*stripe.successors, successor} - {0}))
        stripe = replace(stripe, volumes=slots, successors=successors)
        state.put_volume(volume.sealed_in, replace(holder, stripe=stripe))
        state.note_shrunk([volume.sealed_in])
