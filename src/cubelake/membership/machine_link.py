"""A node with several disks: they share one set of connections, and one heartbeat."""

import asyncio
import itertools
from collections.abc import Sequence
from operator import attrgetter
from typing import Protocol

from cubelake.config import NodeConfig, Settings
from cubelake.host.process import Background
from cubelake.membership.lines import Lines
from cubelake.membership.link import Link
from cubelake.membership.node_link import NodeLink, UsualDisk
from cubelake.node.calls import Pulse, PulseDisks, Vitals
from cubelake.runtime import runtime
from cubelake.transport import Credentials

# While these stay the same, a disk is the one that was accepted.
_IDENTITY = attrgetter("incarnation", "serial", "lake", "history")
# All that `stays_accepted` looks at. Most disks of a site say the same.
_GROUNDS = attrgetter("lake", "history", "logged", "era", "era_seen")


class Judge(Protocol):
    @property
    def usual_disk(self) -> UsualDisk: ...

    def pulse_for(self, node: NodeLink) -> Pulse: ...

    def stays_accepted(self, vitals: Vitals) -> bool: ...


class MachineLink(Link):
    """A disk with anything unusual to say is checked by itself, and the others do not wait."""

    def __init__(
        self,
        section: NodeConfig,
        credentials: Credentials,
        settings: Settings,
        judge: Judge,
        background: Background,
    ) -> None:
        self.lines = lines = Lines.to(section, credentials)
        super().__init__(lines.control, lines.addressed, settings, lines.pulse)
        self.disks: dict[str, NodeLink] = {}
        self._judge, self._background = judge, background
        self._checks: dict[str, asyncio.Task[None]] = {}  # of single disks, while they run

    async def check(self) -> None:
        await super().check()
        if not self.up:
            for disk in self.disks.values():
                disk.note_failure(self.trouble or f"{self.name} does not answer")

    async def beat(self, timeout: float) -> None:
        disks = [disk for name, disk in self.disks.items() if name not in self._checks]
        known = self._usual_among([disk.vitals if disk.up else None for disk in disks])
        call, asked = self._call_for(disks, known), runtime().monotonic()
        answers = await self.lines.pulse.ask(call, timeout)
        answered, usual_disk = runtime().monotonic(), self._judge.usual_disk
        usual = self._usual_among(answers)
        for disk, before, answer, vitals in zip(disks, known, answers, usual, strict=True):
            if disk.heard > asked or self.disks.get(disk.name) is not disk:
                continue  # This may be older news than it has.
            if before and vitals and disk.up and _IDENTITY(before) == _IDENTITY(vitals):
                disk.vitals, disk.reported, disk.usual_disk = vitals, vitals, usual_disk
                disk.note_answer(asked, answered)
            elif isinstance(answer, str):
                disk.note_failure(answer)
            else:
                self._checks[disk.name] = self._background.spawn(self._check_alone(disk))

    def _usual_among(self, answers: Sequence[Vitals | str | None]) -> list[Vitals | None]:
        """Puts None for each that calls for a closer look."""
        verdicts, usual = dict[object, bool](), list[Vitals | None]()
        for one in answers:
            if isinstance(one, Vitals) and not one.damaged:
                if (grounds := _GROUNDS(one)) not in verdicts:
                    verdicts[grounds] = self._judge.stays_accepted(one)
                usual.append(one if verdicts[grounds] else None)
            else:
                usual.append(None)
        return usual

    def _call_for(self, disks: list[NodeLink], known: list[Vitals | None]) -> PulseDisks:
        first = next(itertools.compress(disks, known), None)
        accepted = {
            disk.name: (vitals.serial, vitals.history) if vitals else None
            for disk, vitals in zip(disks, known, strict=True)
        }
        return PulseDisks(self._judge.pulse_for(first) if first else Pulse(), accepted)

    async def _check_alone(self, disk: NodeLink) -> None:
        try:
            await disk.check()
        finally:
            del self._checks[disk.name]
