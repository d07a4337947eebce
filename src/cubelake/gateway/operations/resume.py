"""Lets a site that has restarted go on without the disks and etcd members that are away.

The operator says that nothing was restored. That is what the setting `never_restored` says for
good, but here it holds only while the call runs, so a later restore is doubted as ever.
"""

import asyncio
import contextlib
import logging

from cubelake.catalog.log.log_replicas import WAY_ON_WITHOUT
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.supervisor.calls import RestartWithoutSilent
from cubelake.catalog.supervisor.coordinator import ORDER_WAIT, statuses
from cubelake.errors import Conflict, Unavailable
from cubelake.membership.nodes import Nodes
from cubelake.protocol.operations import Awaited
from cubelake.runtime import runtime
from cubelake.transport import Peer

log = logging.getLogger(__name__)
LOOK_WAIT = 1.0
RESUME_WAIT = 60.0


class Resumer:
    def __init__(self, catalog: Replica, nodes: Nodes, supervisors: list[Peer]) -> None:
        self._catalog, self._nodes, self._supervisors = catalog, nodes, supervisors
        self._turn = runtime().random.getrandbits(48)

    async def awaited(self) -> Awaited:
        await self._nodes.look_for_restarts()
        serves, answers = await asyncio.gather(self._serves(), statuses(self._supervisors))
        silent = [
            one.name for one, said in zip(self._supervisors, answers, strict=True) if not said
        ]
        return Awaited(serves, [node.name for node in self._nodes.down()], silent, self._turn)

    async def resume(self, turn: int) -> Awaited:
        if turn != self._turn:
            raise Conflict("the gateway has restarted or resumed since it was asked: ask again")
        self._turn += 1
        log.warning("an operator says that nothing was restored")
        give_up = runtime().monotonic() + RESUME_WAIT
        with self._catalog.log_replicas.trusting_restarts() as doubts:
            while not await self._serves():
                if doubts:
                    raise Conflict(
                        f"what is away could hold the only copy of a change: {doubts[-1]}."
                        f" Bring it back. {WAY_ON_WITHOUT}"
                    )
                if runtime().monotonic() > give_up:
                    raise Unavailable(f"the site still does not serve: {self._catalog.trouble}")
                await self._restart_etcd()
        return await self.awaited()

    async def _serves(self) -> bool:
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(LOOK_WAIT):
                await self._catalog.sync()
                return True
        return False

    async def _restart_etcd(self) -> None:
        answers = zip(self._supervisors, await statuses(self._supervisors), strict=True)
        if first := next((peer for peer, said in answers if said), None):
            with contextlib.suppress(Unavailable):
                await first.ask(RestartWithoutSilent(), ORDER_WAIT)
