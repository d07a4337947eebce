"""Reads into memory the unsealed fields that have come to be worth it."""

import asyncio

from cubelake.model.arrays import Ints
from cubelake.node.copies.memory import Slot
from cubelake.node.storage.disk import Disk
from cubelake.scheduling.disk_queue import RELIEF, disk_user

LOAD_EVERY, AGE_EVERY = 0.5, 2.0  # seconds


async def load_followed(disk: Disk) -> None:
    """A thread has one field at a time, so that the watchdog takes no long queue for a hang."""
    if user := disk_user.get():
        disk_user.set(user._replace(name=RELIEF))
    while disk.followed.volumes() and (due := await asyncio.to_thread(_next_due, disk)):
        while due:
            await asyncio.to_thread(_load, disk, *due.pop(0))


async def age_followed(disk: Disk) -> None:
    """Apart from loading, so that a hung disk's fields give way to those of the others."""
    if disk.followed.volumes() or disk.followed.in_demand:
        await asyncio.to_thread(disk.followed.age, AGE_EVERY)


def _next_due(disk: Disk) -> list[tuple[int, Ints, Slot]]:
    for number in disk.followed.volumes():
        if due := disk.followed.due(number):
            return [(number, entry, slot) for entry, slot in due]
    return []


def _load(disk: Disk, number: int, entry: Ints, slot: Slot) -> None:
    if not (volume := disk.volume(number)):
        disk.followed.forget(number)
    elif not disk.followed.load(volume, entry, slot):
        disk.report_damage(volume, entry[None])
