"""When a call leaves a gateway that has gone quiet for another of the same site.

What is hedged is a health check, and not the call. So a gateway that is only busy with the call
keeps it, a site whose gateways are all slow is left alone, and no work is ever done twice at once.
journal/silent-machines.md has the other ways that were weighed.
"""

import math
import threading
import time
from collections.abc import Callable, Sequence

from cubelake.scheduling.hedging import HedgeBudget

LATE = 0.1  # seconds of quiet before a health check, and again before other gateways get one
LOOK_EVERY = 0.01  # for their answers
MOST_ASKED, ASK_AGAIN = 2, 0.5  # other gateways, and the seconds between their checks


class Overtaken(TimeoutError):
    """Another gateway has answered, and this one still has not."""


class Pulse:
    """The signs of life of one gateway, which all calls to it share."""

    def __init__(self, check: Callable[[bool], int | None]) -> None:
        """`check` returns the status of a health check, or None without an answer.

        Its argument says whether to drop the idle connections first.
        """
        self.heard = -math.inf  # any bytes
        self.healthy = -math.inf  # the last check that it passed
        self.handshake = 0.0  # the seconds that its quickest connection took to open
        self._check, self._asked = check, -math.inf

    def ask(self, since: float, *, anew: bool = False) -> float:
        """Starts a health check unless one has begun since then. Returns when that one began."""
        if self._asked < since:
            self._asked = time.monotonic()
            threading.Thread(target=self._listen, args=[anew], daemon=True).start()
        return self._asked

    def _listen(self, anew: bool) -> None:
        if status := self._check(anew):
            self.heard = time.monotonic()
            if status == 200:
                self.healthy = self.heard


class Lateness:
    """Watches one call. The more a new start would cost, the longer a gateway may be quiet."""

    def __init__(self, own: Pulse, others: Sequence[Pulse], budget: HedgeBudget) -> None:
        self._own, self._others, self._budget = own, others[:MOST_ASKED], budget
        self._invested = 0.0  # seconds
        self._allowance = LATE
        budget.earn()

    def invest(self, seconds: float) -> None:
        """Counts time that was spent on the call, and would be spent again."""
        self._invested += seconds

    def look_again_in(self, waiting_since: float) -> float:
        """For how long the caller may block. Raises Overtaken if it should move on."""
        now, own = time.monotonic(), self._own
        heard = max(own.heard, waiting_since)
        allowance = self._allowance + (self._invested + heard - waiting_since) / 2
        if now < heard + allowance:
            return heard + allowance - now
        # The check may need a connection of its own.
        overdue = own.ask(since=heard) + allowance + 2 * own.handshake
        if now < overdue:
            return overdue - now
        for other in self._others:
            # One that has not been heard lately may have restarted, and lost its connections.
            other.ask(since=max(overdue, now - ASK_AGAIN), anew=other.heard < now - ASK_AGAIN)
        if any(other.healthy >= overdue for other in self._others):
            if self._budget.spend():
                raise Overtaken("another answered first")
            self._allowance *= 2
        return LOOK_EVERY
