"""Notices that it is this gateway that was cut off, and not everything else that failed."""

import itertools
import math

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.runtime import runtime


class Isolation:
    """Clients may reach a gateway before its heartbeats have found the others again.

    It would then call whole sites unreachable, where a sibling has the full answer.
    """

    def __init__(self, nodes: Nodes, gateways: Gateways, settings: Settings) -> None:
        self._nodes, self._gateways = nodes, gateways
        self._rejoin_within = settings.silence + 2 * settings.heartbeat
        self._cut_off_at = -math.inf  # when it last reached nobody

    async def look(self) -> None:
        """A machine that refuses connections is within reach."""
        others = [link for links in self._gateways.by_site.values() for link in links]
        links = itertools.chain(self._nodes.all.values(), others)
        is_silent = all(link.tried.is_set() and not (link.up or link.refused) for link in links)
        if is_silent and self._gateways.siblings:
            self._cut_off_at = runtime().monotonic()

    def require_over(self) -> None:
        """Raises Unavailable, on which a client goes to another gateway."""
        if runtime().monotonic() - self._cut_off_at < self._rejoin_within:
            sites = self._gateways.by_site.keys() - {self._gateways.site}
            nodes = self._nodes.all.values()
            if not (all(node.up for node in nodes) and all(map(self._gateways.partners, sites))):
                raise Unavailable("this gateway has been cut off from its site")
