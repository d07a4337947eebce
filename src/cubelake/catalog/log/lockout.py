"""Goes on without a SQLite file whose lock is held by a gateway that does not run.

Nothing can take a lock from a paused process. So the file is put aside, as a damaged one is, and
rebuilt from the nodes. Whatever the holder writes when it resumes goes into the old file.
"""

from collections.abc import Callable, Iterable

from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.state.indexed import State
from cubelake.catalog.stores.base import LogStore
from cubelake.membership.link import Link


class Lockout:
    def __init__(
        self, store: LogStore, log_replicas: LogReplicas, siblings: Callable[[], Iterable[Link]]
    ) -> None:
        self._store, self._log_replicas, self._siblings = store, log_replicas, siblings
        self._blamed: set[tuple[str, int]] = set()  # silences, by gateway and number

    async def end(self, state: State) -> bool:
        """Returns whether the store was put aside.

        A gateway that answers is only busy, and one that has ended holds no lock. A silent one
        can take no further lock, so it is blamed once. While the nodes could not replace the
        file it is kept, since it still serves reads.
        """
        if self._log_replicas.doubt_rebuild(await self._log_replicas.hear(), state):
            return False
        silent = [one for one in self._siblings() if not (one.up or one.refused)]
        suspects = {(one.name, one.outages) for one in silent}
        if suspects <= self._blamed:
            return False
        await self._store.put_aside(f"it stays locked while {silent[0].name} does not answer")
        self._blamed = suspects
        return True
