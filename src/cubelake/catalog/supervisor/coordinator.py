"""Restarts a cluster that has no quorum.

That needs every supervisor, so the first in the config can do it without being
elected. It keeps no state that matters: a round cut short is simply begun again.

If no directory is ever set back, a majority may resume, as in plain Raft. Then the first that
answers does it. Two at once do no harm, since each halt voids the other's orders.
"""

import asyncio
import logging
import secrets
import time

from cubelake.catalog.supervisor.calls import Found, GetStatus, Halt, Resume, Status
from cubelake.catalog.supervisor.member import Member
from cubelake.catalog.supervisor.plan import FoundCluster, ResumeCluster, Wait, majority, make_plan
from cubelake.config import Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.transport import Credentials, Peer

STATUS_WAIT = 1.0
ORDER_WAIT = 30.0
STALL_LIMIT = 20.0  # seconds for running members to form a quorum; longer with each attempt
ROUND_PAUSE = 0.3
CALM_PAUSE = 0.5


async def statuses(peers: list[Peer]) -> list[Status | None]:
    async def ask(peer: Peer) -> Status | None:
        try:
            return await peer.ask(GetStatus(), timeout=STATUS_WAIT)
        except Unavailable:
            peer.close()  # after a power loss, the old connection would only hang
            return None

    return await asyncio.gather(*map(ask, peers))


def supervisors_of(site: SiteConfig, credentials: Credentials) -> list[Peer]:
    return [Peer(one.name, one.host, one.control_port, credentials) for one in site.members]


async def name_awaited(peers: list[Peer]) -> str | None:
    """Returns what a cluster without a quorum waits for, if that is a silent supervisor."""
    answers = await statuses(peers)
    silent = [peer.name for peer, status in zip(peers, answers, strict=True) if not status]
    if not silent or any(status.serving for status in answers if status):
        return None
    return (
        f"no member of its etcd serves, and it waits for {', '.join(silent)}."
        " If nothing was restored, `cubelake site resume LAKE SITE` lets a majority go on."
        " If a member's machine is lost for good, start it on an empty folder at the same address"
    )


class Coordinator:
    def __init__(self, name: str, member: Member, peers: list[Peer], settings: Settings) -> None:
        """`peers` includes this supervisor, which has that name."""
        self._name, self._member = name, member
        self._never_restored = settings.never_restored
        self._peers = {peer.name: peer for peer in peers}
        self._stalled_since = time.monotonic()
        self._stalls = 0
        self._quorum = majority(len(peers))  # less if replacements were cut short

    async def run_once(self, *, not_restored: bool = False) -> None:
        is_trusting = not_restored or self._never_restored
        must_answer = majority(len(self._peers)) if is_trusting else len(self._peers)
        if names := await self._members_to_restart(must_answer):
            await self._restart(names)
            self._stalled_since = time.monotonic()
            await asyncio.sleep(ROUND_PAUSE)
        elif self._member.status().serving:
            await asyncio.sleep(CALM_PAUSE)

    async def _members_to_restart(self, must_answer: int) -> list[str]:
        if self._member.status().serving:
            self._stalled_since, self._stalls = time.monotonic(), 0
            self._quorum = majority(len(self._peers))
            return []
        answers = zip(self._peers, await statuses(list(self._peers.values())), strict=True)
        heard = {name: status for name, status in answers if status}
        is_in_charge = len(heard) >= must_answer and next(iter(heard)) == self._name
        if not is_in_charge or any(status.serving for status in heard.values()):
            self._stalled_since = time.monotonic()
            return []
        if sum(status.phase == "voting" for status in heard.values()) < self._quorum:
            return list(heard)
        if time.monotonic() - self._stalled_since < STALL_LIMIT * (1 + self._stalls):
            return []
        self._stalls += 1
        return list(heard)

    async def _restart(self, heard: list[str]) -> None:
        halted = await asyncio.gather(*(self._peers[one].ask(Halt(), ORDER_WAIT) for one in heard))
        surveys = dict(zip(heard, halted, strict=True))
        plan = make_plan(surveys, self._stalls)
        if isinstance(plan, FoundCluster) and (silent := self._peers.keys() - heard):
            plan = Wait(f"{', '.join(sorted(silent))} may have the log that the others lack")
        match plan:
            case ResumeCluster(names):
                self._quorum = len(names)
                for name in names:
                    await self._peers[name].ask(Resume(surveys[name].turn), ORDER_WAIT)
            case FoundCluster(names):
                if any(survey.log for survey in halted):
                    self._member.note(
                        "no safe quorum is left: the catalog starts empty", logging.ERROR
                    )
                token = secrets.token_hex(16)
                for name in names:
                    await self._peers[name].ask(Found(surveys[name].turn, token), ORDER_WAIT)
            case Wait(reason):
                self._member.note(f"too few members can run: {reason}", logging.ERROR)
                await asyncio.sleep(1)
