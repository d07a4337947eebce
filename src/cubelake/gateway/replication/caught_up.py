"""The time before which a mirror has copied all that its sources acknowledged. No I/O."""

import math
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

CLOCK_SLACK = 2.0  # seconds
PASSES_KEPT = 64  # of a source, each the last before one of its releases


class WholePass(NamedTuple):
    began: float
    asked_at: float  # the same, by the site's clock
    released: float  # when its source's last release was heard of


class CaughtUp:
    """A released field may have moved to a source that was asked before the field got there.

    So a pass that follows a release counts only once the others have been asked again.
    Passes are ordered by the monotonic clock.
    """

    def __init__(self, sites: Iterable[str]) -> None:
        self._earliest: tuple[float, float] | None = None
        self._released = dict.fromkeys(sites, -math.inf)
        self._passes = {site: deque[WholePass](maxlen=PASSES_KEPT) for site in self._released}

    def time(self, monotonic: float, now: float) -> float | None:
        """If the site's clock has been put back since, the time goes back with it."""
        if not self._earliest:
            return None
        began, asked_at = self._earliest
        by_this_clock = now - (monotonic - began)
        return by_this_clock if asked_at > by_this_clock + CLOCK_SLACK else asked_at

    def note_release(self, site: str, heard: float) -> None:
        self._released[site] = heard

    def note_whole_pass(self, site: str, began: float, asked_at: float) -> None:
        if (own := self._passes[site]) and own[-1].released == self._released[site]:
            own.pop()
        own.append(WholePass(began, asked_at, self._released[site]))
        left = {name: list(passes) for name, passes in self._passes.items()}
        while all(left.values()):
            latest = {name: passes[-1] for name, passes in left.items()}
            if not (early := [name for name in latest if _is_too_early(name, latest)]):
                self._earliest = min(latest.values())[:2]
                return
            left[early[0]].pop()


def _is_too_early(site: str, passes: dict[str, WholePass]) -> bool:
    return any(one.began < passes[site].released for name, one in passes.items() if name != site)
