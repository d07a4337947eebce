"""A lake on which histories are played, with its links and its time."""

import time
from collections.abc import Callable
from datetime import UTC, datetime
from itertools import permutations
from typing import Any

import cubelake
from checks.histories.calls import SITES, Link


class Stage:
    """The calls between two waits have `period` seconds, and a wait lasts a little longer."""

    period = 30.0
    margin = 4.0  # for the janitor to notice an expiry
    catching_up = 3.0  # "within seconds" of a link's return
    spreading = 0.0  # for a record to reach the other sites

    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster
        self.began = 0.0
        self.closed: list[str] = []
        self.cuts: set[Link] = set()
        self.runs = 0
        self._off: set[str] = set()
        self._unaccounted: set[str] = set()  # Some site may lack their accounts.

    @classmethod
    def shape(cls) -> dict[str, Any]:
        timers = {"keep_aside": cls.period, "abandon_after": cls.period}
        return {"sites": SITES, "gateways": 1, "settings": timers}

    def begin(self) -> str:
        """Returns an `expver` that no other history has."""
        self.began, self.runs = float(int(time.time())), self.runs + 1
        return f"{self.runs:04}"

    def connect(self, site: str) -> Any:
        return self.cluster.connect(site, timeouts=cubelake.Timeouts(retry=0))

    def expiry(self, waits: int) -> datetime:
        return datetime.fromtimestamp(self._end_of(waits) - self.margin, UTC)

    def is_late(self, waits: int) -> bool:
        return time.time() > self._end_of(waits) + self.period

    def wait(self, waits: int) -> None:
        time.sleep(self._end_of(waits) - time.time())

    def cut(self, links: set[Link]) -> None:
        for link in sorted(map(sorted, links - self.cuts)):
            self.cluster.links.cut(*link)
        self.cuts |= links

    def heal(self, links: set[Link]) -> None:
        for link in sorted(map(sorted, links & self.cuts)):
            self.cluster.links.heal(*link)
        self.cuts -= links
        self._repeat_maintenance()
        self.await_links()

    def await_links(self) -> None:
        deadline = time.monotonic() + 60
        for entry, other in permutations(sorted(set(SITES).difference(self.closed)), 2):
            with self.connect(entry) as lake:
                while {entry, other} not in self.cuts and time.monotonic() < deadline:
                    gaps = lake.keys({"expver": "none", "site": other}, partial=True).missing
                    if all(gap.reason != "unreachable" for gap in gaps):
                        break
                    time.sleep(0.25)
        time.sleep(self.catching_up)

    def close(self, site: str, *, off: bool) -> None:
        with self.cluster.connect(site) as lake:
            lake.maintenance(site)
        if self.closed or self.cuts:
            self._unaccounted.add(site)
        self.closed.append(site)
        if off:
            self._off.add(site)
            self.cluster.kill(*self.cluster.names(site))

    def reopen(
        self, site: str, stopped: tuple[str, ...] = (), meanwhile: Callable[[], None] | None = None
    ) -> None:
        """The gateways of `stopped` are down from before its end until after `meanwhile`."""
        gateways = [
            name
            for other in stopped
            if other not in self._off
            for name in self.cluster.names(other, "gateway")
        ]
        if gateways:
            self.cluster.kill(*gateways)
            self._unaccounted.update(self.closed)
        self._unaccounted.discard(site)
        self._switch_on(site)
        self.closed.remove(site)
        try:
            with self.cluster.connect(site) as lake:
                lake.maintenance(site, end=True, stopped=sorted({*stopped, *self._off}))
            time.sleep(self.margin)
            if meanwhile:
                meanwhile()
        finally:
            if gateways:
                self.cluster.start(*gateways)
                self.cluster.wait_ready(*gateways)
        if gateways or self.closed:
            self._repeat_maintenance()
            self.await_links()
            time.sleep(self.margin)

    def mend(self) -> None:
        """Leaves the lake whole for the next history."""
        if self.cuts:
            self.heal(set(self.cuts))
        for site in list(self.closed):
            self.reopen(site)

    def _repeat_maintenance(self) -> None:
        """That gives the account to a site that was cut off or closed."""
        for site in sorted(self._unaccounted.intersection(self.closed)):
            self._switch_on(site)
            time.sleep(self.catching_up)
            with self.cluster.connect(site) as lake:
                lake.maintenance(site)

    def _switch_on(self, site: str) -> None:
        if site in self._off:
            self._off.remove(site)
            self.cluster.start(*self.cluster.names(site))

    def _end_of(self, waits: int) -> float:
        return self.began + waits * (2 * self.period + self.margin)
