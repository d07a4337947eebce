"""A node with several disks: they share one set of connections, and one heartbeat."""

import asyncio
from typing import Protocol

from cubelake.config import NodeConfig, Settings
from cubelake.host.process import Background
from cubelake.membership.lines import Lines
from cubelake.membership.link import Link
from cubelake.membership.node_link import NodeLink
from cubelake.node.calls import Pulse, PulseDisks, Vitals
from cubelake.runtime import runtime
from cubelake.transport import Credentials


class Judge(Protocol):
    def pulse_for(self, node: NodeLink) -> Pulse: ...

    def is_as_accepted(self, node: NodeLink, vitals: Vitals) -> bool:
        """Whether a disk that is up and says this stays up, with no further question."""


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
        judge, asked = self._judge, runtime().monotonic()
        disks = [disk for name, disk in self.disks.items() if name not in self._checks]
        call = PulseDisks({disk.name: judge.pulse_for(disk) for disk in disks})
        answers = await self.lines.pulse.ask(call, timeout)
        answered = runtime().monotonic()
        for disk, answer in zip(disks, answers, strict=True):
            if disk.heard > asked or self.disks.get(disk.name) is not disk:
                continue  # This may be older news than it has.
            if isinstance(answer, str):
                disk.note_failure(answer)
            elif answer and disk.up and judge.is_as_accepted(disk, answer):
                disk.vitals = disk.reported = answer
                disk.note_answer(asked, answered)
            else:
                self._checks[disk.name] = self._background.spawn(self._check_alone(disk))

    async def _check_alone(self, disk: NodeLink) -> None:
        try:
            await disk.check()
        finally:
            del self._checks[disk.name]
