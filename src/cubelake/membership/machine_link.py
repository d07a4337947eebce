"""A node with several disks: they share one set of connections, and one heartbeat."""

import asyncio
import itertools
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple, Protocol

from cubelake.config import NodeConfig, Settings
from cubelake.host.process import Background
from cubelake.membership.lines import Lines
from cubelake.membership.link import Link
from cubelake.membership.node_link import NodeLink, UsualDisk
from cubelake.node.calls import HistoryMark, Pulse, PulseDisks, Vitals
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


class Settled(NamedTuple):
    """A report in which every disk was as usual, and which each disk's link still reflects."""

    digest: int
    accepted: dict[str, tuple[str, HistoryMark] | None]
    vitals: list[Vitals]
    samples: list[Vitals]  # one for each of the grounds on which its disks were accepted
    usual_disk: UsualDisk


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
        self._settled: Settled | None = None

    def add(self, disk: NodeLink) -> None:
        self.disks[disk.name] = disk
        disk.on_news.append(self._unsettle)
        self._unsettle()

    def remove(self, name: str) -> NodeLink:
        self._unsettle()
        return self.disks.pop(name)

    def _unsettle(self) -> None:
        self._settled = None

    async def check(self) -> None:
        await super().check()
        if not self.up:
            for disk in self.disks.values():
                disk.note_failure(self.trouble or f"{self.name} does not answer")

    async def beat(self, timeout: float) -> None:
        disks = [disk for name, disk in self.disks.items() if name not in self._checks]
        if (settled := self._settled) and self._still_holds(settled):
            known: Sequence[Vitals | None] = settled.vitals
            call = PulseDisks(self._judge.pulse_for(disks[0]), settled.accepted, settled.digest)
        else:
            known = self._usual_among([disk.vitals if disk.up else None for disk in disks])
            call = self._call_for(disks, known)
        asked = runtime().monotonic()
        report = await self.lines.pulse.ask(call, timeout)
        answered, answers = runtime().monotonic(), report.answers
        if answers is None:
            if self._settled is not settled:  # Some disk's link has had news of its own meanwhile.
                pairs = zip(disks, known, strict=True)
                disks = [d for d, had in pairs if d.up and d.vitals is had and d.heard <= asked]
            for disk in disks:
                disk.note_clock(report.clock, answered, answered - asked)
            return
        self._unsettle()
        usual, usual_disk, taken = self._usual_among(answers), self._judge.usual_disk, []
        for disk, before, answer, vitals in zip(disks, known, answers, usual, strict=True):
            if disk.heard > asked or self.disks.get(disk.name) is not disk:
                continue  # This may be older news than it has.
            if before and vitals and disk.up and _IDENTITY(before) == _IDENTITY(vitals):
                disk.vitals, disk.reported, disk.usual_disk = vitals, vitals, usual_disk
                disk.note_answer(asked, answered)
                taken.append(vitals)
            elif isinstance(answer, str):
                disk.note_failure(answer)
            else:
                self._checks[disk.name] = self._background.spawn(self._check_alone(disk))
        if taken and len(taken) == len(self.disks):
            samples = list({_GROUNDS(one): one for one in taken}.values())
            self._settled = Settled(report.digest, call.disks, taken, samples, usual_disk)

    def _still_holds(self, settled: Settled) -> bool:
        judge = self._judge
        is_alike = settled.usual_disk == judge.usual_disk
        return is_alike and all(map(judge.stays_accepted, settled.samples))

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

    def _call_for(self, disks: list[NodeLink], known: Sequence[Vitals | None]) -> PulseDisks:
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
