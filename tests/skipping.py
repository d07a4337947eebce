"""Expiry at the moment that a test chooses, however slowly it got there."""

import os

from checks.promises.faults.clocks import Clocks
from cubelake.local import LocalCluster

BRIEF, BRIEF_SECONDS = "20m", 1200  # No test may take as long.
# A gateway would rightly take a skip for a wrong clock, and let it reach expiry only over days.
BELIEVE_SKIPS = "from cubelake.membership import clocks\nclocks.CATCH_UP, clocks.MARGIN = 1e9, 0\n"


class SkippingCluster(LocalCluster):
    """All its processes share one wall clock, which can skip ahead."""

    def __init__(self, folder):
        super().__init__(folder)
        self._clocks, self._skipped = Clocks(self.folder / "clocks"), 0

    def expire_brief_steps(self):
        """Upkeep notices soon afterwards."""
        self._skipped += BRIEF_SECONDS
        self._clocks.shift("all", self._skipped)

    def _spawn(self, name, env={}):  # noqa: B006
        env = self._clocks.environment("all") | env
        if name in self.names(role="gateway"):
            (hooks := self.folder / "hooks").mkdir(exist_ok=True)
            if not (hook := hooks / "sitecustomize.py").exists():
                hook.write_text(BELIEVE_SKIPS)
            paths = [str(hooks), env.get("PYTHONPATH", os.environ.get("PYTHONPATH"))]
            env["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        super()._spawn(name, env)
