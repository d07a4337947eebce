"""The rules for drains, which are ordered by name and then stay with their disks."""

from msgspec.structs import replace

from cubelake.catalog.records import Drain
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.tables import Tables
from cubelake.membership.register import Enrolled


def drain(tables: Tables, record: Drain) -> None:
    model, serving = tables.disks.get(record.like), tables.disks.get(record.serial)
    if record.like and not (model.drained if model else record.like in tables.draining):
        return
    _list(tables, record.node, record.drain)
    serial = record.serial if serving else _last_at(tables, record.node)
    if serial:
        marked = replace(tables.disks[serial], drained=record.drain, with_node=record.with_node)
        tables.disks = tables.disks | {serial: marked}


@revised
def follow_disk(state: State, serial: str, before: Enrolled | None) -> None:
    """For a disk that has just been enrolled. A new one is drained if its name is."""
    tables = state.tables
    name = tables.disks[serial].node
    for other, disk in tables.disks.items():
        if other != serial and disk.node == name and disk.drained is None:
            _mark(tables, other, name in tables.draining)  # It may turn up elsewhere.
    if before:
        is_drained = before.node in tables.draining if before.drained is None else before.drained
        _mark(tables, serial, is_drained)
        _list(tables, name, is_drained)
        successor = _last_at(tables, before.node)
        if is_drained and not (successor and tables.disks[successor].drained):
            _list(tables, before.node, False)


def _list(tables: Tables, name: str, is_drained: bool) -> None:
    (tables.draining.add if is_drained else tables.draining.discard)(name)
    tables.removed.discard(name)


def _mark(tables: Tables, serial: str, is_drained: bool) -> None:
    tables.disks = tables.disks | {serial: replace(tables.disks[serial], drained=is_drained)}


def _last_at(tables: Tables, name: str) -> str | None:
    there = [serial for serial, disk in tables.disks.items() if disk.node == name]
    return max(there, key=lambda serial: (tables.disks[serial].since, serial), default=None)
