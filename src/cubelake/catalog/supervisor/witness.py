"""What a gateway learns from the supervisors: whether etcd can have been set back.

An old directory gets a vote only when the cluster restarts, and that halts every member. So a
gateway that believes the catalog confirms each voting member, which remembers it until it next
halts. While one member is confirmed, etcd holds every acknowledged entry.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from cubelake.catalog.log.stalls import Stalls
from cubelake.catalog.supervisor.calls import Confirm
from cubelake.catalog.supervisor.coordinator import STATUS_WAIT, statuses
from cubelake.runtime import runtime
from cubelake.transport import Peer

ASK_EVERY = 1.0
GOOD_FOR = 5.0  # seconds for which an answer holds. A gateway with no newer one doubts again.


class Supervisors:
    def __init__(
        self, peers: list[Peer], sync: Callable[[], Awaitable[object]], stalls: Stalls
    ) -> None:
        """`sync` returns once this gateway believes the catalog."""
        self._peers, self._sync, self._stalls = peers, sync, stalls
        self.note_board: Callable[[Peer, int], None] = lambda peer, turn: None
        self._confirmed_at = self._no_restart_at = self._restart_seen_at = -math.inf

    def is_confirmed(self) -> bool:
        is_recent = runtime().monotonic() - self._confirmed_at < GOOD_FOR
        return is_recent and not self._stalls.may_have_restarted(self._confirmed_at)

    def may_have_restarted(self, since: float) -> bool:
        sure_at = max(self._no_restart_at, since)
        out_of_touch = runtime().monotonic() - sure_at >= GOOD_FOR
        return (
            out_of_touch
            or self._restart_seen_at >= since
            or self._stalls.may_have_restarted(sure_at)
        )

    async def watch(self) -> None:
        began = runtime().monotonic()
        answers = zip(self._peers, await statuses(self._peers), strict=True)
        heard = {peer: one for peer, one in answers if one}
        for peer, one in heard.items():
            self.note_board(peer, one.board_turn)
        voters = {peer: one for peer, one in heard.items() if one.phase == "voting"}
        self._confirmed_at = began if any(one.confirmed for one in voters.values()) else -math.inf
        new = {peer: one.turn for peer, one in voters.items() if one.turn and not one.confirmed}
        if len(new) < len(voters):
            self._no_restart_at = began
        elif new:
            self._restart_seen_at = runtime().monotonic()
        if new:
            await self._sync()
            calls = [peer.ask(Confirm(turn), STATUS_WAIT) for peer, turn in new.items()]
            await asyncio.gather(*calls, return_exceptions=True)
