"""A lake on which histories are played, with its links and its time."""

import time
from datetime import UTC, datetime
from typing import Any

import cubelake
from checks.histories.calls import SITES


class Stage:
    """The calls between two waits have `period` seconds, and a wait lasts a little longer."""

    period = 30.0
    margin = 4.0  # for the janitor to notice an expiry
    catching_up = 3.0  # "within seconds" of a link's return
    spreading = 0.0  # for a record to reach the other sites

    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster
        self.began = 0.0
        self.closed: str | None = None
        self.runs = 0
        self._stopped: list[str] = []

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

    def cut(self, site: str) -> None:
        for other in sorted(set(SITES) - {site}):
            self.cluster.links.cut(site, other)

    def heal(self, site: str) -> None:
        for other in sorted(set(SITES) - {site}):
            self.cluster.links.heal(site, other)
        for entry in (entry for entry in SITES if entry != self.closed):
            with self.connect(entry) as lake:
                deadline = time.monotonic() + 60
                while lake.simulations().partial and time.monotonic() < deadline:
                    time.sleep(0.25)
        time.sleep(self.catching_up)

    def close(self, site: str, *, off: bool) -> None:
        with self.cluster.connect(site) as lake:
            lake.maintenance(site)
        self.closed, self._stopped = site, self.cluster.names(site) if off else []
        if off:
            self.cluster.kill(*self._stopped)

    def reopen(self) -> None:
        if not (site := self.closed):
            return
        if self._stopped:
            self.cluster.start(*self._stopped)
        self.closed = None
        with self.cluster.connect(site) as lake:
            lake.maintenance(site, end=True)
        time.sleep(self.margin)

    def _end_of(self, waits: int) -> float:
        return self.began + waits * (2 * self.period + self.margin)
