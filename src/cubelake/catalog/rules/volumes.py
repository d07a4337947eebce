"""The rules for disks, and for a volume from its opening until it is dropped."""

from sys import intern

from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.rules import drains, stripes
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.volume_rows import Volume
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
    stripes.leave(state, volume)
    for name, first, last in volume.spans:
        state.tables.streams[name].forget_volume(number, first, last)
    state.put_volume(number, None)
    state.tables.given_up.pop(number, None)
    state.tables.discarded.pop(number, None)
    return True


def close(state: State, volumes: list[int]) -> None:
    for number in state.open_volumes.intersection(volumes):
        state.put_volume(number, replace(state.tables.volumes[number], writer=None))
