"""Keeps a site to one catalog store, even while its gateways' configs name different ones.

Heartbeats carry a claim on behalf of a store. A node keeps the highest that it has seen, and takes
no entry under a lower one. So a store that takes over ends the old one's changes before it reads
the nodes' log. The old one's reads end too: a gateway answers only while a holder of the log
has lately accepted its claim, and nodes take the new store's first entry only after that time.

Only `cubelake catalog move` lets an empty store take over. A config that merely names one does not.
"""

import asyncio
from collections.abc import Awaitable, Callable

from cubelake.config import LakeConfig
from cubelake.errors import Unavailable
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import StoreClaim
from cubelake.protocol.operations import MOVED_TO
from cubelake.runtime import runtime

IsFilled = Callable[[], Awaitable[bool]]  # whether this gateway's store needs no rebuild


class Tenure:
    def __init__(self, nodes: Nodes, config: LakeConfig, revision: Callable[[], int]) -> None:
        """`config` is the one that the gateway started with. `revision` gives its latest's."""
        self.has_taken_over = False  # from another store, whose entries only the nodes have
        self.store = config.sites[nodes.site].store
        self._nodes, self._revision = nodes, revision
        self._moved_in = config.moves.get(nodes.site, 0)  # a revision
        self._lease = config.settings.lease
        self._has_held = False
        self._successor: str | None = None

    def is_contested(self) -> bool:
        """Whether a node has a higher claim, so that the store may have been left behind."""
        highest = self._nodes.highest_claim()
        return bool(self._successor or (highest and highest.outranks(self._nodes.claim)))

    def is_current(self, holders: list[NodeLink]) -> bool:
        """Whether no other store can have acknowledged a change by now."""
        since = runtime().monotonic() - self._lease
        heard = any(node.up and node.heard - node.round_trip > since for node in holders)
        return heard and not self.is_contested()

    def require_current(self, holders: list[NodeLink]) -> None:
        if not self.is_current(holders):
            self._require_no_successor()
            refused = [node for node in self._nodes.all.values() if node.refusal]
            cause = "".join(f". {node.name} is not used: {node.refusal}" for node in refused[:1])
            raise Unavailable(f"none of the site's nodes with the log answers this gateway{cause}")
        self._has_held = True

    async def secure(self, is_filled: IsFilled) -> None:
        """Claims the nodes. Raises Unavailable if they belong to another store by right."""
        nodes = self._nodes
        await nodes.look_for_restarts()
        self._require_no_successor()
        if (highest := self._nodes.highest_claim()) and highest.outranks(nodes.claim):
            nodes.claim = await self._answer(highest, is_filled)
        elif nodes.claim is None and not self._may_miss_a_claim():
            nodes.claim = StoreClaim(1, self.store, self._revision())
        await asyncio.gather(*(node.check() for node in nodes.up() if not nodes.is_claimed(node)))

    async def hand_over(self, store: str, revision: int) -> None:
        """Stops serving, and claims the nodes for the other store, which outlasts a restart."""
        self._successor = store
        if highest := self._nodes.highest_claim():
            self._nodes.successors_claim = StoreClaim(highest.term + 1, store, revision)
            await asyncio.gather(*(node.check() for node in self._nodes.up()))

    def _require_no_successor(self) -> None:
        if self._successor:
            raise self._left_behind(self._successor)

    def _left_behind(self, store: str) -> Unavailable:
        return Unavailable(
            f"{MOVED_TO} {store}, and this gateway started with {self.store}."
            " Deploy, and restart the gateway. If `cubelake catalog move` did not end, repeat it"
        )

    def _may_miss_a_claim(self) -> bool:
        """New nodes cannot tell whether the silent ones belong to another store."""
        nodes = self._nodes
        return len(nodes.blank()) == len(nodes.up()) < len(nodes.all)

    async def _answer(self, highest: StoreClaim, is_filled: IsFilled) -> StoreClaim:
        is_ordered = self._moved_in > highest.revision
        if not is_ordered:
            if highest.store == self.store:
                return highest
            if self._has_held or self._revision() < highest.revision:
                raise self._left_behind(highest.store)
            if not await is_filled():  # Otherwise it is the same store, under another name.
                raise Unavailable(
                    f"the site keeps it in {highest.store}, and this gateway's config names"
                    f" {self.store}. Only `cubelake catalog move` changes that"
                )
        self.has_taken_over = True
        return StoreClaim(highest.term + 1, self.store, self._revision())
