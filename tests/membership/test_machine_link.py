"""A node whose disks have nothing new to say is heard without their vitals."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from cubelake.config import DiskConfig, NodeConfig, Settings
from cubelake.membership.machine_link import MachineLink
from cubelake.membership.node_link import NodeLink, UsualDisk
from cubelake.node.calls import Pulse, Vitals
from cubelake.node.server import Node
from cubelake.transport import Callee, Credentials


def test_vitals_travel_only_when_the_gateway_does_not_have_them(monkeypatch):
    section = NodeConfig(name="n", host="h", port=1, disks=[DiskConfig(n, n) for n in "ab"])
    said = {name: Vitals(1, 0.0, 100, 0, 1, [], {}, serial=name) for name in "ab"}
    bays = {name: SimpleNamespace(pulse=lambda *_, name=name: said[name]) for name in said}
    judge = SimpleNamespace(
        usual_disk=UsualDisk(), pulse_for=lambda _: Pulse(), stays_accepted=lambda _: True
    )
    reports, checked_alone = [], []

    async def ask(callee, call, timeout):
        reports.append(await Node._pulse(SimpleNamespace(_bays=bays), call, b""))
        return reports[-1]

    def has_vitals():
        asyncio.run(machine.beat(1))
        return reports[-1].answers is not None

    monkeypatch.setattr(Callee, "ask", ask)
    background = SimpleNamespace(spawn=lambda check: checked_alone.append(check.close()))
    machine = MachineLink(section, Credentials(b"secret"), Settings(), judge, background)
    for name, vitals in said.items():
        disk = NodeLink(section, machine.lines.of_disk(name), Settings(), None, machine)
        disk.vitals, disk.up = vitals, True
        machine.add(disk)

    assert has_vitals()
    heard, said["b"] = disk.heard, replace(said["b"], clock=5.0)
    assert not has_vitals()
    assert disk.heard > heard
    assert disk.clock_lead == reports[-1].clock - disk.heard

    said["b"] = replace(said["b"], free=99)
    assert has_vitals()
    assert not has_vitals()
    disk.vitals = replace(disk.vitals, free=0)  # as after a write that found the disk full
    assert has_vitals()
    assert disk.free == 99

    assert not checked_alone
    judge.stays_accepted = lambda _: False
    assert has_vitals()
    assert len(checked_alone) == 2
