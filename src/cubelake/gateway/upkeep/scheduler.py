"""All the work that upkeep has yet to do, in one place.

The janitor adds work when it notices a change, and a job adds the work that follows from it.
So no kind of job starts another by itself. Each kind has its own queue and workers, since a job
may wait for one of another kind.
"""

from cubelake.catalog.log.replica import Replica
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.gateway.upkeep.worklist import Worklist
from cubelake.host.process import Background

REPAIRS_A_NODE = 4  # Work falls on nodes at random, so with fewer many would stand idle.
RECLAIMS = 64  # Most of them are waiting for readers.
STRAYS = 16
SURVEYS = 4


class Scheduler:
    def __init__(self, catalog: Replica, node_count: int, background: Background) -> None:
        self._catalog, self.background = catalog, background
        self.repairs = Worklist(REPAIRS_A_NODE * node_count, background)
        self.reclaims = Worklist(RECLAIMS, background)
        self.strays = Worklist(STRAYS, background)
        self.surveys = Worklist(SURVEYS, background)
        self.sealing = Backlog(catalog, background.failures)

    def reclaim(self, number: int) -> None:
        """A volume that is wholly expired goes first: it frees the most, and leaves the catalog."""
        if volume := self._catalog.view.volumes.get(number):
            self.reclaims.add([number], urgent=self._catalog.view.is_spent(volume))

    def clear(self) -> None:
        """Drops the jobs that wait. Those that are running go on."""
        for worklist in self.surveys, self.repairs, self.reclaims, self.strays:
            worklist.clear()
