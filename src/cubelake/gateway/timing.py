"""Measures where a request's time goes. docs/monitoring.md says what each phase is."""

import math
from contextvars import ContextVar
from operator import itemgetter

from cubelake.flow.spent import Spent
from cubelake.protocol.timings import SiteTimings
from cubelake.runtime import runtime

NodeCall = tuple[str, float, float, Spent]  # the machine, when it was asked, and when it replied
ACTIVITIES = "computing", "disk", "helpers", "waiting", "sending"
OF_MOST = [f"most.{activity}" for activity in ACTIVITIES]
OF_LAST = [f"last.{activity}" for activity in ACTIVITIES]
MOST = 0.9  # of the machines
_node_calls = ContextVar[list[NodeCall] | None]("node_calls", default=None)


class Stopwatch:
    """Divides the time since it was made into phases, each of which begins as the last ends."""

    def __init__(self) -> None:
        self.timings = SiteTimings({})
        self._now = runtime().monotonic
        self._began = self._lapped = self._now()

    def lap(self, phase: str) -> None:
        """That phase ends now. It may recur."""
        before, self._lapped, seconds = self._lapped, self._now(), self.timings.seconds
        seconds[phase] = seconds.get(phase, 0.0) + self._lapped - before

    def stop(self) -> SiteTimings:
        """Notes the total so far."""
        self.timings.seconds["total"] = self._now() - self._began
        return self.timings

    def take_in(self, reading: "Stopwatch") -> None:
        """Adds a read that began early. Freshness keeps only the time by which it was longer."""
        seconds, self._lapped = self.timings.seconds, self._now()
        seconds |= reading.timings.seconds
        spare = self._lapped - self._began - seconds["planning"] - seconds["reading"]
        seconds["freshness"] = max(0.0, min(seconds["freshness"], spare))
        self.timings.last_machine = reading.timings.last_machine

    def watch_nodes(self) -> list[NodeCall]:
        """The list gains the calls that this task, and those that it starts, have had answered."""
        calls: list[NodeCall] = []
        _node_calls.set(calls)
        return calls

    def lap_reading(self, calls: list[NodeCall]) -> None:
        """A machine is done at its last reply, so that call stands for it."""
        self.lap("reading")
        if not calls:
            return
        first, seconds = min(map(itemgetter(1), calls)), self.timings.seconds
        latest = {call[0]: call for call in sorted(calls, key=itemgetter(2))}
        machines = sorted(latest.values(), key=itemgetter(2))
        most = machines[: math.ceil(MOST * len(machines))]
        self.timings.last_machine, asked, ended, _ = machines[-1]
        seconds["machines.half"] = machines[(len(machines) - 1) // 2][2] - first
        seconds["machines.most"] = most[-1][2] - first
        seconds["machines.last"] = ended - first
        seconds["last.unasked"] = asked - first
        seconds.update(zip(OF_MOST, _activities(most), strict=True))
        seconds.update(zip(OF_LAST, _activities(machines[-1:]), strict=True))


stopwatch = ContextVar[Stopwatch]("stopwatch")  # of the HTTP request that is being served


def lap(phase: str) -> None:
    if own := stopwatch.get(None):
        own.lap(phase)


def note_call(machine: str, began: float, ended: float, spent: Spent) -> None:
    """A node has replied to a read."""
    if (calls := _node_calls.get()) is not None:
        calls.append((machine, began, ended, spent))


def _activities(calls: list[NodeCall]) -> list[float]:
    """The mean seconds of each."""
    computing = disk = helpers = inside = whole = 0.0
    for _, began, ended, spent in calls:
        computing += spent.computing
        disk += spent.disk
        helpers += spent.helpers
        inside += spent.inside
        whole += ended - began
    waiting, sending = max(0.0, inside - computing - disk - helpers), max(0.0, whole - inside)
    return [seconds / len(calls) for seconds in (computing, disk, helpers, waiting, sending)]


class SiteCalls:
    """The entry gateway's account of its calls to one site. Batches overlap, so it has their mean.

    Each `took` is how long the call lasted here, and the link's is what the site does not explain.
    """

    def __init__(self) -> None:
        self._once = SiteTimings({})
        self._sums: dict[str, float] = {}
        self._batches, self._longest = 0, 0.0

    def note_opened(self, told: SiteTimings, took: float) -> None:
        seconds = told.seconds | {"opening": took}
        seconds["link"] = max(0.0, took - seconds.pop("total", 0.0))
        self._once = SiteTimings(seconds, told.last_machine)

    def note_batch(self, told: SiteTimings, took: float) -> None:
        seconds = dict(told.seconds)
        seconds["sending"] = max(0.0, took - seconds.pop("total", 0.0))
        for phase, own in seconds.items():
            self._sums[phase] = self._sums.get(phase, 0.0) + own
        self._batches += 1
        if told.last_machine and seconds["reading"] >= self._longest:
            self._once.last_machine, self._longest = told.last_machine, seconds["reading"]

    def add(self, phase: str, began: float) -> None:
        """That phase ends now."""
        seconds = self._once.seconds
        seconds[phase] = seconds.get(phase, 0.0) + runtime().monotonic() - began

    def timings(self) -> SiteTimings:
        means = {phase: seconds / self._batches for phase, seconds in self._sums.items()}
        return SiteTimings(self._once.seconds | means, self._once.last_machine)
