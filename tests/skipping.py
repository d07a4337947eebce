"""Expiry at the moment that a test chooses, however slowly it got there."""

from checks.promises.faults.clocks import Clocks
from tests.hooked import HookedCluster

BRIEF, BRIEF_SECONDS = "20m", 1200  # No test may take as long.
# A gateway would rightly take a skip for a wrong clock, and let it reach expiry only over days.
BELIEVE_SKIPS = "from cubelake.membership import clocks\nclocks.CATCH_UP, clocks.MARGIN = 1e9, 0\n"


class SkippingCluster(HookedCluster):
    """All its processes share one wall clock, which can skip ahead."""

    hook = BELIEVE_SKIPS

    def __init__(self, folder):
        super().__init__(folder)
        self._clocks, self._skipped = Clocks(self.folder / "clocks"), 0

    def expire_brief_steps(self):
        """Upkeep notices soon afterwards."""
        self._skipped += BRIEF_SECONDS
        self._clocks.shift("all", self._skipped)

    def _spawn(self, name, env={}):  # noqa: B006
        super()._spawn(name, self._clocks.environment("all") | env)
