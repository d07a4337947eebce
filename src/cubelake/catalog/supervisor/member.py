"""The life of one member: waiting, joining as a learner, voting, and waiting again."""

import asyncio
import contextlib
import logging
import secrets
import signal
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from cubelake.catalog.log.noticeboard import Noticeboard
from cubelake.catalog.supervisor.calls import DirectoryState, Phase, Status
from cubelake.catalog.supervisor.directory import DataDirectory
from cubelake.catalog.supervisor.etcd_process import EtcdProcess
from cubelake.catalog.supervisor.membership import Membership
from cubelake.catalog.supervisor.raft_log import read_raft_log
from cubelake.catalog.supervisor.upkeep import Upkeep, holds_damaged_values, is_odd_one_out
from cubelake.config import LakeConfig, MemberConfig
from cubelake.errors import Unavailable
from cubelake.host.process import Background

log = logging.getLogger(__name__)

POLL = 0.1  # all times are in seconds
PROBE_EVERY = 3.0
AUDIT_AGAIN = 1.0  # after one that failed
AUDIT_EVERY = 120.0
AUDIT_WAIT = 30.0
UPKEEP_EVERY = 30.0
LAG_LIMIT = 20.0  # a voter that alone fails to serve for this long is replaced
CATCH_UP_LIMIT = 180.0
JOIN_PAUSE_LIMIT = 5.0
HANDOVER_WAIT = 0.5
FAILED_STARTS = 2  # on one directory, before the cause is looked for
HINDERED_FOR = 10.0  # then etcd is tried again, in case it was replaced
DISAGREEMENTS = 3  # a member whose own checksums fail has time to stand down first


class Member:
    def __init__(
        self,
        config: LakeConfig,
        site: str,
        me: MemberConfig,
        others: Callable[[], Awaitable[list[Status | None]]],
    ) -> None:
        self.membership = Membership(config, site, me)
        self.noticeboard = Noticeboard()
        self._members = config.sites[site].members
        self._others = others
        self._directory = DataDirectory(Path(me.data), me.name)
        self._etcd = EtcdProcess(config, site, me, self._directory)
        self._background = Background()
        self._phase: Phase = "waiting"
        self._turn = self._note = ""
        self._serving = self._audited = self._confirmed = False
        self._on_trial = False  # etcd runs on a directory that it did not make, and is not audited
        self._failed_starts = 0
        self._hindrance, self._hindered_until = "", 0.0  # of etcd itself

    def status(self) -> Status:
        condition = self._phase, self._serving, self._audited, self._etcd.pid, self._note
        return Status(*condition, self._turn, self._confirmed, self.noticeboard.turn)

    def confirm(self, turn: str) -> None:
        if turn == self._turn and not self._confirmed:
            self._confirmed = True
            log.info("a gateway has confirmed that the catalog lacks nothing")

    def note(self, text: str, level: int = logging.INFO) -> None:
        if text != self._note:
            log.log(level, text)
        self._note = text

    def doubt(self) -> None:
        """Drop whatever is going on. The directory has no vote until it is proved or replaced."""
        self._begin("waiting")
        self.noticeboard.clear()  # The cluster may return with another history.
        self._etcd.signal(signal.SIGKILL)
        self._background.spawn(self._rejoin())

    async def halt(self) -> DirectoryState:
        self.doubt()
        turn = self._turn
        await self._etcd.exited()
        found = await asyncio.to_thread(read_raft_log, self._directory.etcd)
        hindrance = self._hindrance if time.monotonic() < self._hindered_until else None
        return DirectoryState(
            turn, found, hindrance or await asyncio.to_thread(self._etcd.obstacle)
        )

    def resume(self, turn: str) -> None:
        self._check(turn)
        self._etcd.start(self._members)
        self._vote("resumed in a quorum that has the most advanced log", on_trial=True)

    def found(self, turn: str, cluster_token: str) -> None:
        self._check(turn)
        self._directory.put_aside()
        self._failed_starts = 0
        self._etcd.start(self._members, cluster_token)
        self._vote("founded a new, empty cluster")

    async def close(self) -> None:
        self._begin("waiting")
        self._etcd.signal(signal.SIGTERM)  # a leader hands over, which spares an election
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HANDOVER_WAIT):
                await self._etcd.exited()
        await self._etcd.kill()
        await self.membership.client.close()

    def _check(self, turn: str) -> None:
        if turn != self._turn:
            raise Unavailable("the member has moved on since it was halted")

    def _enter(self, phase: Phase) -> None:
        self._phase, self._turn = phase, secrets.token_hex(8)
        self._serving = self._audited = self._confirmed = False

    def _begin(self, phase: Phase) -> None:
        self._background.cancel()
        self._enter(phase)

    async def _rejoin(self) -> None:
        await self._etcd.exited()
        pause = POLL
        while True:
            if url := await self._sound_quorum():
                self._enter("joining")
                try:
                    await self._join(url)
                    break
                except (Unavailable, OSError) as error:
                    self.note(f"could not join: {str(error) or 'too slow'}", logging.WARNING)
                await self._etcd.kill()
                self._enter("waiting")
                pause = min(pause * 2, JOIN_PAUSE_LIMIT)
            await asyncio.sleep(pause)
        self._vote("caught up as a learner, and was promoted")

    async def _sound_quorum(self) -> str | None:
        """A member to join through. We may be sent a database, so let audits finish first."""
        deadline = time.monotonic() + AUDIT_WAIT
        while serving := await self.membership.serving(self.membership.other_urls):
            voters = [s for s in await self._others() if s and s.phase == "voting"]
            if all(voter.audited for voter in voters) or time.monotonic() > deadline:
                return serving[0]
            await asyncio.sleep(POLL)
        return None

    async def _join(self, url: str) -> None:
        if self._hindrance and (fault := await self._etcd.fault()):
            raise Unavailable(fault)
        member_id, members = await self.membership.enrol_as_learner(url)
        await self._directory.discard()  # only now: until its id was retired, it might be needed
        self._failed_starts = 0
        if obstacle := await asyncio.to_thread(self._etcd.obstacle):
            raise Unavailable(obstacle)
        self._etcd.start(members)
        async with asyncio.timeout(CATCH_UP_LIMIT):
            while not await self.membership.promote(member_id):
                if self._etcd.pid is None:
                    raise Unavailable("etcd exited")
                await asyncio.sleep(POLL)

    def _vote(self, how: str, *, on_trial: bool = False) -> None:
        self._begin("voting")
        self.note(how)
        self._on_trial = on_trial
        for work in (self._watch_process(), self._watch_service(), self._watch_database()):
            self._background.spawn(work)
        upkeep = Upkeep(self.membership.client, self.membership.own_url)
        for chore in (upkeep.sweep_uploads, upkeep.reclaim_space):
            self._background.repeat(chore, UPKEEP_EVERY)

    async def _watch_process(self) -> None:
        code = await self._etcd.exited()
        self.note(f"etcd exited with status {code}", logging.WARNING)
        killed = -code in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT)
        if self._on_trial and not killed and self._etcd.obstacle() is None:
            self._failed_starts += 1
        if self._failed_starts < FAILED_STARTS:
            return self.doubt()
        if excuse := await self._excuse():
            self.note(excuse, logging.ERROR)
            self._hindrance, self._hindered_until = excuse, time.monotonic() + HINDERED_FOR
            return self.doubt()
        self._condemn("etcd cannot run on it")

    async def _excuse(self) -> str | None:
        """Why the directory is not to blame: etcd runs on no other, or has been replaced."""
        if fault := await self._etcd.fault():
            return fault
        before, now = self._directory.ran_with(), await asyncio.to_thread(self._etcd.version)
        if before != now:
            return (
                f"{now or 'this etcd'} does not start on {self._directory.etcd}, which was written"
                f" by {before or 'an unknown one'}: use that one, or move the directory away"
            )
        return None

    async def _watch_service(self) -> None:
        membership = self.membership
        in_step = time.monotonic()
        while True:
            self._serving = await membership.serves(membership.own_url)
            if not self._serving:
                await membership.require_password()
            others = membership.other_urls
            if self._serving or not others or await membership.serving(others) != others:
                in_step = time.monotonic()
            elif time.monotonic() - in_step > LAG_LIMIT:
                self.note("the others serve and this member does not", logging.WARNING)
                return self.doubt()
            await asyncio.sleep(PROBE_EVERY if self._serving else POLL)

    async def _watch_database(self) -> None:
        client, url = self.membership.client, self.membership.own_url
        disagreements, version = 0, await asyncio.to_thread(self._etcd.version)
        while True:
            await asyncio.sleep(POLL)
            if not self._serving:
                continue
            self._directory.note_run(version)
            with contextlib.suppress(Unavailable):
                if await holds_damaged_values(client, url):
                    return self._condemn("a value fails its checksum")
                odd = await is_odd_one_out(client, url, self.membership.other_urls)
                disagreements = disagreements + 1 if odd else 0
                if disagreements >= DISAGREEMENTS:
                    return self._condemn("its keys differ from the other members'")
                if not odd:
                    self._audited, self._on_trial, self._failed_starts = True, False, 0
                    self._hindrance, self._hindered_until = "", 0.0
                    await self._directory.prune()
                    await asyncio.to_thread(self._directory.keep_reserve)
                    await asyncio.sleep(AUDIT_EVERY)
            await asyncio.sleep(AUDIT_AGAIN)

    def _condemn(self, reason: str) -> None:
        self.note(f"putting the directory aside: {reason}", logging.ERROR)
        self.doubt()
        self._directory.put_aside()
        self._failed_starts = 0
