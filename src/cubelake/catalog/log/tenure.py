"""Keeps a site to one catalog store, even while its gateways' configs name different ones.

Heartbeats carry a claim on behalf of a store. A node keeps the highest that it has seen, and takes
no entry under a lower one. So a store that takes over ends the old one's changes before it reads
the nodes' log. The old one's reads end too: a gateway answers only while some node has lately
accepted its claim, and nodes take the new store's first entry only once that time has passed.
"""

import asyncio
from collections.abc import Awaitable, Callable

from cubelake.catalog.log.belief import list_names
from cubelake.config import ETCD_AT, Settings
from cubelake.errors import Unavailable
from cubelake.membership.editions import OVERRULING
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import StoreClaim
from cubelake.runtime import runtime

IsFilled = Callable[[], Awaitable[bool]]  # whether this gateway's store needs no rebuild


class Tenure:
    def __init__(
        self, nodes: Nodes, store: str, revision: Callable[[], int], settings: Settings
    ) -> None:
        """`store` is the name of this gateway's, and `revision` gives that of its config."""
        self.has_taken_over = False  # from another store, whose entries only the nodes have
        self._nodes, self._store, self._revision = nodes, store, revision
        self._lease = settings.lease
        self._has_held = False

    def is_contested(self) -> bool:
        """Whether a node has a higher claim, so that the store may have been left behind."""
        highest = self._highest()
        return highest is not None and highest.outranks(self._nodes.claim)

    def is_current(self) -> bool:
        """Whether no other store can have acknowledged a change by now."""
        since = runtime().monotonic() - self._lease
        heard = any(node.heard - node.round_trip > since for node in self._nodes.up())
        return heard and not self.is_contested()

    def require_current(self) -> None:
        if not self.is_current():
            refused = [node for node in self._nodes.all.values() if node.refusal]
            cause = "".join(f". {node.name} is not used: {node.refusal}" for node in refused[:1])
            raise Unavailable(f"none of the site's nodes answers this gateway{cause}")
        self._has_held = True

    async def secure(self, is_filled: IsFilled) -> None:
        """Claims the nodes. Raises Unavailable if they belong to another store by right."""
        nodes = self._nodes
        await nodes.look_for_restarts()
        if (highest := self._highest()) and highest.outranks(nodes.claim):
            nodes.claim = await self._answer(highest, is_filled)
        elif nodes.claim is None and not self._may_miss_a_claim():
            nodes.claim = StoreClaim(1, self._store, self._revision())
        await asyncio.gather(*(node.check() for node in nodes.up() if not nodes.is_claimed(node)))

    def _may_miss_a_claim(self) -> bool:
        """New nodes cannot tell whether the silent ones belong to another store."""
        nodes = self._nodes
        return len(nodes.blank()) == len(nodes.up()) < len(nodes.all)

    async def _answer(self, highest: StoreClaim, is_filled: IsFilled) -> StoreClaim:
        """Between configs of one revision, the gateway that started later has its way."""
        if highest.store == self._store:
            return highest
        if self._revision() < highest.revision + self._has_held:
            raise Unavailable(
                f"the site has moved it to {highest.store}, and this gateway's config still names"
                f" {self._store}. Deploy again. "
                + OVERRULING.format(self._nodes.site, highest.revision)
            )
        # A SQLite gateway needs only one node to go on answering. A rescue is the operator's word.
        silent = [name for name, node in self._nodes.all.items() if not node.up]
        is_from_sqlite = not highest.store.startswith(ETCD_AT)
        if silent and is_from_sqlite and not await is_filled():
            raise Unavailable(
                f"it moves from {highest.store} only while all nodes answer, and waits for"
                f" {list_names(silent)}. If a node is lost for good, make sure that the old gateway"
                " has stopped, and put another node in its place. Or deploy the old config again"
            )
        self.has_taken_over = True
        return StoreClaim(highest.term + 1, self._store, self._revision())

    def _highest(self) -> StoreClaim | None:
        claims = (node.vitals.claim for node in self._nodes.up() if node.vitals)
        return max(filter(None, claims), default=None)
