"""Measures where a request's time goes. docs/monitoring.md says what each phase is."""

from contextvars import ContextVar

from cubelake.protocol.timings import NodeCall, SiteTimings
from cubelake.runtime import runtime
from cubelake.scheduling.spent import Spent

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
        self.timings.calls = reading.timings.calls

    def watch_nodes(self) -> None:
        """Notes the calls to nodes that this task makes from now on, and those that it starts."""
        _node_calls.set(self.timings.calls)


stopwatch = ContextVar[Stopwatch]("stopwatch")  # of the HTTP request that is being served


def lap(phase: str) -> None:
    if own := stopwatch.get(None):
        own.lap(phase)


def note_call(machine: str, began: float, ended: float, spent: Spent, stood_in: bool) -> None:
    """A node has replied to a read."""
    if (calls := _node_calls.get()) is not None:
        calls.append((machine, began, ended, spent, stood_in))


class SiteCalls:
    """The entry gateway's account of its calls to one site. Batches overlap, so it has their mean.

    Each `took` is how long the call lasted here, and the link's is what the site does not explain.
    """

    def __init__(self) -> None:
        self._once = SiteTimings({})
        self._sums: dict[str, float] = {}
        self._batches, self._longest, self._last_machine = 0, 0.0, ""

    def note_opened(self, told: SiteTimings, took: float) -> None:
        self._once, seconds = told, told.seconds
        seconds["opening"], seconds["link"] = took, max(0.0, took - seconds.pop("total", 0.0))

    def note_batch(self, told: SiteTimings, took: float) -> None:
        seconds = (told := told.summed_up()).seconds
        seconds["sending"] = max(0.0, took - seconds.pop("total", 0.0))
        for phase, own in seconds.items():
            self._sums[phase] = self._sums.get(phase, 0.0) + own
        self._batches += 1
        if told.last_machine and seconds["reading"] >= self._longest:
            self._last_machine, self._longest = told.last_machine, seconds["reading"]

    def add(self, phase: str, began: float) -> None:
        """That phase ends now."""
        seconds = self._once.seconds
        seconds[phase] = seconds.get(phase, 0.0) + runtime().monotonic() - began

    def timings(self) -> SiteTimings:
        if not self._batches:
            return self._once
        means = {phase: seconds / self._batches for phase, seconds in self._sums.items()}
        return SiteTimings(self._once.seconds | means, self._last_machine)
