"""Notices that this gateway lacks processor time which its siblings have.

Clients take a site's gateways in turn, and leave only a silent one. So a starved gateway would keep
its share of the requests, and its queue would grow. See journal/second-copies.md.
"""

import asyncio
import math
import statistics

from cubelake.errors import GatewayBusy
from cubelake.host.process import until_tick
from cubelake.membership.gateways import Gateways
from cubelake.runtime import runtime
from cubelake.scheduling.admission import CROWD
from cubelake.scheduling.decay import Decaying, RecentWait

IDLE_PAUSE, BUSY_PAUSE = 0.5, 0.05  # seconds between probes
LEAST_LAG, LAG_RATIO = 0.01, 3  # It passes requests on at so many seconds, and times a sibling's.
LONGEST_LAG = 0.5  # A pause that is over says little of the present.
SPACING, SPACING_HALF_LIFE = 0.5, 1.0  # seconds between the requests that it takes, after a lag
CROWD_LASTS, PEAK_HALF_LIFE = 10.0, 2.0  # seconds


class LoopLag:
    def __init__(self, gateways: Gateways) -> None:
        self._gateways, self._recent, self._last = gateways, RecentWait(), 0.0
        self._analysts, self._crowded_until = set[str](), -math.inf
        self._spacing, self._taken = Decaying(SPACING_HALF_LIFE), -math.inf
        self._peak, self._spaced_for = Decaying(PEAK_HALF_LIFE), 0.0

    def seconds(self) -> float:
        """The most of late, which the siblings are told. A lull in an overload is no room."""
        return self._peak.at(runtime().monotonic())

    def is_crowded(self) -> bool:
        return runtime().monotonic() < self._crowded_until

    async def probe(self) -> float:
        """Returns how late the event loop ran a timer. One stall alone is no lag."""
        now = runtime().monotonic()
        if len(self._analysts) >= CROWD:
            self._analysts, self._crowded_until = set(), now + CROWD_LASTS
        is_crowded = self.is_crowded()
        await asyncio.sleep(pause := BUSY_PAUSE if is_crowded else until_tick(IDLE_PAUSE))
        late = max(0.0, runtime().monotonic() - now - pause)
        self._recent.note(min(late, self._last, LONGEST_LAG))
        others = (link for link in self._gateways.siblings if link.serving and not link.is_late())
        lags = [link.presence.lag for link in others if link.presence] or [math.inf]
        self._last = late
        usual, now = LEAST_LAG + LAG_RATIO * statistics.median_low(lags), runtime().monotonic()
        self._peak.set(max(lag := self._recent.seconds(), self.seconds()), now)
        if is_crowded and lag > usual:
            self._spacing.set(SPACING, now)
            self._spaced_for = lag
        elif self._spaced_for < usual:  # The others have turned out to be as busy.
            self._spacing.set(0.0, now)
        return late

    def require_little(self, analyst: str) -> None:
        """For a read whose client can try another gateway. A few analysts' lag is their own."""
        self._analysts.add(analyst)
        if (spacing := self._spacing.at(now := runtime().monotonic())) > LEAST_LAG:
            if now < self._taken + spacing:
                raise GatewayBusy("another gateway of this site is less busy", retry_after=0.0)
            self._taken = now
