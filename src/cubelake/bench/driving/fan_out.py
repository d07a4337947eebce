"""How many reads reach the storage nodes, and which, by the nodes' own counters."""

import contextlib
import time
from collections import Counter, defaultdict

import msgspec

from cubelake.bench.driving.target import Target
from cubelake.errors import CubelakeError

HEARTBEATS = 1.2  # seconds, by when every node has reported its counters


class FanOut(msgspec.Struct):
    """Over all sites. Hedges count, and so do the reads of anyone else who is using the lake."""

    calls: int = 0
    nodes: int = 0  # that took any
    busiest: int = 0  # the most calls that one took


class CallMeter:
    """Counts from when it is made. A site that does not answer is left out."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self._before = self._read()

    def lap(self) -> FanOut:
        """Since the last lap."""
        calls = [own["reads"] - own["bundled_reads"] for own in self._gains() if own["reads"]]
        return FanOut(sum(calls), len(calls), max(calls, default=0))

    def totals(self) -> Counter[str]:
        """Of all the nodes' counters, since the last lap. It starts a new one."""
        return sum(self._gains(), Counter())

    def _gains(self) -> list[Counter[str]]:
        before, self._before = self._before, self._read()
        return [own - before[node] for node, own in self._before.items() if node in before]

    def _read(self) -> dict[str, Counter[str]]:
        time.sleep(HEARTBEATS)
        counters = defaultdict[str, Counter[str]](Counter)
        with contextlib.suppress(CubelakeError), self._target.connect() as lake:
            for site in lake.sites:
                with contextlib.suppress(CubelakeError):
                    for disk in lake.status(site)["nodes"]:
                        counters[disk.get("node") or disk["name"]].update(disk["counters"])
        return counters
