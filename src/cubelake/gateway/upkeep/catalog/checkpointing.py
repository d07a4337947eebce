"""A checkpoint when the log has grown as large as the state, or a node may have lost its copy.

One also follows a migration, so that no older entry is replayed again.
"""

from cubelake.catalog.log.replica import Replica
from cubelake.membership.nodes import Nodes
from cubelake.runtime import runtime

MOST_ENTRIES = 10_000
MOST_BYTES = 4 << 20
LONGEST_REPLAY = 1.0  # seconds that the log would add to a gateway's start


class Checkpointer:
    def __init__(self, catalog: Replica, nodes: Nodes) -> None:
        # Changes of nodes since the last one, after which they may be unable to rebuild the log.
        self.owed = 0
        self._catalog, self._nodes = catalog, nodes
        self._last_bytes, self._rests_until = 0, 0.0
        self._holders: tuple[str, ...] = ()

    @property
    def is_owed(self) -> bool:
        return self.owed > 0 or self._holders != self._working_holders()

    def _working_holders(self) -> tuple[str, ...]:
        nodes, named = self._nodes.all, self._catalog.view.log_holders
        return tuple(name for name in named if not (name in nodes and nodes[name].fails_to_log))

    async def take_if_due(self) -> None:
        if self._holders != self._working_holders():  # A new one lacks the earlier entries.
            self._holders = self._working_holders()
            self.owed += 1
        catalog, began, owed = self._catalog, runtime().monotonic(), self.owed
        routine = began > self._rests_until and (
            self._nodes.blank()  # It missed the last checkpoint's notice.
            or catalog.view.index - catalog.checkpointed > MOST_ENTRIES
            or catalog.replay_seconds > LONGEST_REPLAY
            or catalog.logged_bytes > max(MOST_BYTES, self._last_bytes)
        )
        if routine or owed or catalog.checkpointed < catalog.migrated_at:
            self._last_bytes = await catalog.checkpoint()
            self.owed -= owed
            self._rests_until = runtime().monotonic() + 10 * (runtime().monotonic() - began)
