"""What a simulation's changes mean: which version of each step stood when."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from checks.promises.judge.history import History
from checks.promises.record import Change, Send, Simulation


@dataclass(eq=False)
class Version:
    """Fields that one change saved together, or brought back as they had been saved."""

    change: Change
    messages: dict[int, bytes]
    site: str
    hidden_by: Change | None = None

    @property
    def day(self) -> int:
        return self.change.days[0]


@dataclass
class Timeline:
    simulation: Simulation
    changes: list[Change] = field(default_factory=list)
    versions: list[Version] = field(default_factory=list)
    sends: dict[int, list[Send]] = field(default_factory=lambda: defaultdict(list))

    def add(self, change: Change) -> None:
        for version in self.versions:
            replaced = change.kind == "restart" and version.day >= change.days[0]
            withdrawn = change.kind == "withdrawal" and version.day in change.days
            if (replaced or withdrawn) and not version.hidden_by:
                version.hidden_by = change
        self.changes.append(change)
        saved = (change.messages, change.site), (change.added, change.added_at or change.site)
        self.versions += [Version(change, own, site) for own, site in saved if own]

    def acknowledged(self, change: Change | None) -> float:
        sends = self.sends[change.number] if change else []
        return min((send.end for send in sends if not send.error), default=math.inf)

    def __str__(self) -> str:
        changes = (
            f"{c.number}:{c.kind}{'!' * bool(c.restarts_from)} {'/'.join(map(str, c.days))}"
            f" {c.site}{f' #{c.attempt}' * bool(c.attempt)}"
            for c in self.changes
        )
        return f"simulation {self.simulation.id} had {', '.join(changes)}"


def timelines_of(history: History) -> dict[int, Timeline]:
    timelines = {simulation.id: Timeline(simulation) for simulation in history.all(Simulation)}
    for change in sorted(history.all(Change), key=lambda change: change.number):
        timelines[change.simulation].add(change)
    for send in history.all(Send):
        timelines[send.simulation].sends[send.change].append(send)
    return timelines
