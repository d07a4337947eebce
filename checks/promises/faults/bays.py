"""The faults of a run whose nodes have several disks.

A disk is pulled, harmed and put back while its node runs. Each kind has the name of the fault that
does the same to a node with one disk, so the judge holds it to the same rules.
"""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from checks.promises.census import contents
from checks.promises.faults import disks, kinds
from checks.promises.faults.blow import DISK, NEIGHBOURS, TWO_DISKS, Blow, Kind, NoRecovery
from checks.promises.faults.disks import DiskState
from checks.promises.faults.slips import UNNOTICED
from checks.promises.health import await_no_complaint, site_status
from checks.promises.record import Inspection


def empty_disk(blow: Blow) -> None:
    with pulled_out(blow) as folders:
        for folder in folders:
            disks.wipe(folder)
        blow.hold()


def old_disk(blow: Blow) -> None:
    """Copied back while it is out, or rolled back under the running node."""
    rig, (name,), (folder,) = blow.rig, blow.victims, blow.disks
    backup = rig.cluster.folder / "backups" / name
    with _paused(blow, name):
        rig.snapshot(folder, backup)
    time.sleep(2)  # A disk shows a rollback by the probe that it writes each second.
    blow.hold()
    if blow.dice.random() < 0.5:
        with pulled_out(blow) as (pulled,):
            disks.copy(backup, pulled)
        return
    with _paused(blow, name):
        rig.roll_back(backup, folder)
        rig.sync(folder)
    time.sleep(UNNOTICED)


def swap_disks(blow: Blow) -> None:
    with pulled_out(blow) as folders:
        disks.rotate(folders, spare=blow.rig.cluster.folder / "backups" / blow.site)


def clone_disk(blow: Blow) -> None:
    own = blow.rig.cluster.folder / "backups" / blow.victims[1]
    with pulled_out(blow) as (original, clone):
        disks.copy(clone, own)
        disks.copy(original, clone)
    time.sleep(UNNOTICED)
    blow.hold()
    with pulled_out(replace(blow, victims=blow.victims[1:])) as (clone,):
        disks.copy(own, clone)


def foreign_disk(blow: Blow) -> None:
    (name,), (place,) = blow.victims, blow.disks
    own = blow.rig.cluster.folder / "backups" / name
    with pulled_out(blow) as (folder,):
        disks.copy(folder, own)
        disks.copy(blow.rig.foreign(blow.site, place.parent) / place.name, folder)
        before = contents(folder)
    time.sleep(UNNOTICED)
    blow.hold()
    with pulled_out(blow) as (folder,):
        changed = {path for path, _ in before ^ contents(folder)}
        blow.clients.recorder.add(Inspection(time.monotonic(), name, sorted(changed)))
        disks.copy(own, folder)


def hung_disk(blow: Blow) -> None:
    _ail(blow, blow.dice.choice([DiskState.HUNG, DiskState.HUNG_READS]))


def failing_disk(blow: Blow) -> None:
    _ail(blow, DiskState.FAILING)


def drain(blow: Blow) -> None:
    kinds.drain(blow, empty_disk)


def _ail(blow: Blow, state: DiskState) -> None:
    with kinds.ailing(blow, state):
        _await_only_victims_down(blow, "its disk")


@contextlib.contextmanager
def _paused(blow: Blow, disk: str) -> Iterator[None]:
    blow.rig.cluster.pause(node := blow.rig.node_of(disk))
    time.sleep(0.05)  # for calls that are in the kernel
    yield
    blow.rig.cluster.resume(node)


@contextlib.contextmanager
def pulled_out(blow: Blow) -> Iterator[list[Path]]:
    """Gives the victims' folders once their nodes have let go of them."""
    places = blow.disks
    pulled = [place.rename(place.with_name(f"pulled-{place.name}")) for place in places]
    _await_only_victims_down(blow, "there is no folder")
    yield pulled
    for folder, place in zip(pulled, places, strict=True):
        blow.rig.sync(folder.rename(place))


def _await_only_victims_down(blow: Blow, why: str) -> None:
    def complain() -> str | None:
        for disk in site_status(blow.clients.lakes[blow.site]).nodes:
            is_victim = disk.name in blow.victims
            if (why not in (disk.trouble or "")) if is_victim else not disk.up:
                return f"while {blow.victims} are struck, {disk.name} shows: {disk.trouble}"
        return None

    if complaint := await_no_complaint(complain):
        raise NoRecovery(complaint)


DISK_FAULTS = [
    Kind("empty-disk", empty_disk, [DISK], destroys=True),
    Kind("empty-two-disks", empty_disk, [TWO_DISKS, NEIGHBOURS], destroys=True),
    Kind("old-disk", old_disk, [DISK], destroys=True),
    Kind("swap-disks", swap_disks, [TWO_DISKS, NEIGHBOURS]),
    Kind("clone-disk", clone_disk, [TWO_DISKS, NEIGHBOURS], destroys=True),
    Kind("foreign-disk", foreign_disk, [DISK], destroys=True, needs_another_lake=True),
    Kind("spoil-shards", kinds.spoil_shards, [DISK, TWO_DISKS], destroys=True),
    Kind("drain", drain, [DISK], destroys=True),
    Kind("hung-disk", hung_disk, [DISK], needs_processes=True),
    Kind("failing-disk", failing_disk, [DISK], destroys=True, needs_processes=True),
]
ONLY_OF_DISKS = ("drain", "hung-disk", "failing-disk")


def with_disk_faults(site_faults: list[Kind]) -> list[Kind]:
    """A node is then a whole machine. A site is promised to outlive one of those, and not two."""
    of_machines = [
        replace(kind, aims=[aim for aim in kind.aims if aim.get("node") in (None, 1)])
        for kind in site_faults
        if kind.name not in ONLY_OF_DISKS
    ]
    return of_machines + DISK_FAULTS
