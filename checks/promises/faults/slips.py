"""Operators' slips: a name, a disk, a catalog or a machine that is not the one expected.

The lake may serve from what it is given, or refuse it. Its answers must be right either way.
"""

import time
from collections.abc import Callable

from checks.promises.census import contents
from checks.promises.faults import disks
from checks.promises.faults.blow import Blow
from checks.promises.record import Inspection

UNNOTICED = 5.0  # seconds for which a slip lasts at least, so that processes start and act on it


def rename_nodes(blow: Blow) -> None:
    """For good, with the disks as they are. Gateways reload their config, or restart."""
    rig = blow.rig
    gateways = rig.cluster.names(blow.site, "gateway") if blow.dice.random() < 0.5 else []
    rig.cluster.stop(*blow.victims, *gateways)
    blow.victims = [rig.rename(name, f"{blow.dice.getrandbits(24):06x}") for name in blow.victims]
    blow.victims += gateways
    rig.start(*blow.victims)
    if not gateways:
        rig.reload(blow.site)
    time.sleep(UNNOTICED)


def swap_disks(blow: Blow) -> None:
    """Each node gets another's, as when a reboot renumbers mounts. Half the time for good."""
    blow.dice.shuffle(blow.victims)
    _rotate(blow, 1)
    if blow.dice.random() < 0.5:
        _rotate(blow, -1)


def swap_catalog_disks(blow: Blow) -> None:
    _rotate(blow, 1)
    _rotate(blow, -1)


def _rotate(blow: Blow, direction: int) -> None:
    blow.rig.cluster.kill(*blow.victims)
    places = blow.disks[::direction]
    disks.rotate(places, spare=blow.rig.cluster.folder / "backups" / blow.site)
    disks.rotate([*map(blow.backup, places)], spare=blow.rig.cluster.folder / "backups" / blow.site)
    _start_and_wait(blow)


def clone_disk(blow: Blow) -> None:
    """One node starts on a copy of another's disk, while that one runs."""
    original, clone = blow.victims
    blow.rig.cluster.kill(original, clone)
    disks.copy(blow.rig.disk(clone), blow.backup(blow.rig.disk(clone)))
    disks.copy(blow.rig.disk(original), blow.rig.disk(clone))
    _start_and_wait(blow)
    blow.victims = [clone]
    _put_right(blow)


def foreign_disk(blow: Blow) -> None:
    """From another lake with the same names and addresses, whose nodes' disks must not change."""
    rig = blow.rig
    rig.cluster.kill(*blow.victims)
    for disk in blow.disks:
        disks.copy(disk, blow.backup(disk))
        disks.copy(rig.foreign(blow.site, disk), disk)
    nodes = [name for name in blow.victims if name in rig.cluster.names(blow.site, "node")]
    before = {name: contents(rig.disk(name)) for name in nodes}
    _start_and_wait(blow)
    rig.cluster.kill(*blow.victims)
    for name in nodes:
        changed = {path for path, _ in before[name] ^ contents(rig.disk(name))}
        blow.clients.recorder.add(Inspection(time.monotonic(), name, sorted(changed)))
    _put_right(blow)


def _start_and_wait(blow: Blow) -> None:
    blow.rig.start(*blow.victims)
    time.sleep(UNNOTICED)
    blow.hold()


def _put_right(blow: Blow) -> None:
    """With the victims' own disks, or with empty ones."""
    blow.rig.cluster.kill(*blow.victims)
    blow.restore()
    for disk in blow.disks if blow.dice.random() < 0.3 else []:
        disks.wipe(disk)
    blow.rig.start(*blow.victims)


def old_machine(blow: Blow) -> None:
    """Its disks are copied back from a backup."""
    _go_back(blow, blow.restore)


def snapshot_rollback(blow: Blow) -> None:
    """Its disks return to a snapshot, which keeps inodes and change times."""
    _go_back(blow, blow.roll_back)


def _go_back(blow: Blow, put_back: Callable[[], None]) -> None:
    """Meanwhile the only other node that has the latest steps is slow to start."""
    rig = blow.rig
    others = [name for name in rig.cluster.names(blow.site, "node") if name not in blow.victims]
    witness = blow.dice.choice(others)
    others.remove(witness)
    blow.back_up()
    rig.cluster.kill(*others)
    time.sleep(UNNOTICED)
    everyone = rig.cluster.names(blow.site)
    rig.cluster.kill(*everyone)
    put_back()
    rig.start(*(name for name in everyone if name != witness))
    time.sleep(UNNOTICED)
    blow.hold()
    rig.start(witness)


def lose_wal(blow: Blow) -> None:
    """SQLite's latest commits vanish under the gateways, of which none, one or all then crash."""
    assert blow.embedded_catalog
    for path in sorted(blow.embedded_catalog.glob("*-wal")):
        path.unlink(missing_ok=True)
    for path in sorted(blow.embedded_catalog.glob("*-shm")) if blow.dice.random() < 0.7 else []:
        path.unlink(missing_ok=True)
    crashing = blow.dice.sample(blow.victims, blow.dice.choice([0, 1, 1, len(blow.victims)]))
    blow.rig.cluster.kill(*crashing)
    blow.rig.start(*crashing)
    time.sleep(UNNOTICED)


def replace_catalog_file(blow: Blow) -> None:
    """By an older copy or by nothing, under the running gateways."""
    assert blow.embedded_catalog
    blow.back_up()
    blow.hold()
    if blow.dice.random() < 0.7:
        disks.copy(blow.backup(blow.embedded_catalog), blow.embedded_catalog)
    else:
        disks.wipe(blow.embedded_catalog)
    time.sleep(UNNOTICED)
