"""The storage nodes, as replicas of the catalog's log."""

import asyncio
import contextlib
from asyncio import FIRST_COMPLETED
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.holders import (
    HOLDERS,
    SpareKeepers,
    choose_holders,
    holders_of,
    reserves_among,
)
from cubelake.catalog.log.recovery_quorum import (
    Quorum,
    ReplicaStanding,
    doubt,
    list_names,
    rests_on_copies,
)
from cubelake.catalog.state.indexed import State
from cubelake.catalog.storage_view import StorageView
from cubelake.catalog.stores.base import Checkpoint
from cubelake.config import Settings, SiteConfig
from cubelake.errors import Conflict, Unavailable
from cubelake.membership.belonging import FORKED
from cubelake.membership.link import look_for_restarts
from cubelake.membership.node_link import LAG_SECONDS, NodeLink, lag_limit
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import JOURNAL_FAILED, DumpLog, LogDump, Recall, SaveLog, Trim
from cubelake.placement.health import WAITED_FOR
from cubelake.scheduling.tasks import abandon
from cubelake.spreading import Breadth, spread
from cubelake.transport.peer import RUNS_ANOTHER_RELEASE

SAVE_WAIT = 10.0
DUMP_WAIT = 30.0
WAY_ON = "If the catalog and those records are lost for good, see `cubelake rescue`"
WAY_ON_WITH_ROOM = (
    "If its file system is full, make room there, but remove nothing from the node's folder"
)
WAY_ON_BY_WORD = "If nothing was restored, `cubelake site resume LAKE SITE` lets the site go on"
WAY_ON_WITHOUT = (
    "To go on without a node that is lost for good, start it on an empty folder,"
    " or take it out of the config and restart the gateways"
)


class LogHistory(NamedTuple):
    generation: int  # 0 if no checkpoint is left
    start: int  # the checkpoint's index
    entries: list[bytes]
    known: int  # the highest index that anyone has heard of
    dissent: int  # the most nodes that hold some other entry in the place of one of these

    @property
    def end(self) -> int:
        return self.start + len(self.entries)


class Recovered(NamedTuple):
    """The longest log that the nodes hold, and what each node could vouch for at the time."""

    checkpoint: Checkpoint
    entries: list[bytes]
    standings: Sequence[ReplicaStanding] = ()
    dissent: int = 0  # as in LogHistory


class LogReplicas:
    def __init__(self, nodes: Nodes, view: Callable[[], StorageView], settings: Settings) -> None:
        self._patience = min(WAITED_FOR, settings.repair_after)
        self._repair_after = settings.repair_after
        self._never_restored = settings.never_restored
        self._doubts_left: list[str] | None = None  # See `trusting_restarts`.
        self._nodes = nodes
        self._view = view
        self._wanted: tuple[object, list[str]] = None, []  # on what grounds, and which holders
        self._keepers: tuple[object, SpareKeepers] = None, SpareKeepers([], [], ())  # likewise

    @property
    def quorum(self) -> Quorum:
        """The nodes that must have synced an entry before it is acknowledged."""
        return Quorum.of(self._nodes.log_quorum, self._nodes.all.values())

    def holders(self, view: StorageView | None = None) -> list[NodeLink]:
        """The nodes that may be given the entry after that view, by default this gateway's."""
        return holders_of(view or self._view(), self._nodes.all, self._nodes.log_quorum)

    def wanted_holders(self, site: SiteConfig) -> list[str]:
        """Returns the names of the holders, once those that stay silent or leave are replaced."""
        view = self._view()

        def is_fit(node: NodeLink) -> bool:
            may_return = node.name in view.log_holders and node.silent_for() < self._patience
            works = (node.up or may_return) and not node.fails_to_log
            return works and node.name not in view.draining

        unfit = [node for node in self._nodes.all.values() if not is_fit(node)]
        grounds = site, view.log_holders, self._nodes.up(), unfit
        if grounds != self._wanted[0]:  # Choosing among 1,000 disks takes 5 ms.
            nodes = list(self._nodes.all.values())
            self._wanted = grounds, choose_holders(site, nodes, view.log_holders, is_fit)
        return self._wanted[1]

    def wanted_written_off(self) -> list[str]:
        """Returns the names of the disks that are being drained, or have long been silent."""
        view = self._view()
        dead = [
            node.name
            for node in self._nodes.down()
            if node.name in view.written_off or node.silent_for() >= self._repair_after
        ]
        return sorted(self._nodes.all.keys() & {*dead, *view.draining})

    @contextlib.contextmanager
    def trusting_restarts(self) -> Iterator[list[str]]:
        """Inside this block, a holder that has restarted is taken not to have been set back.

        The list gains each doubt that is found in spite of that.
        """
        self._doubts_left = []
        try:
            yield self._doubts_left
        finally:
            self._doubts_left = None

    def missing_copies(self) -> int:
        """Counts the holders that cannot sync, and one more if they could lie further apart."""
        view, nodes = self._view(), self._nodes.all
        named = [nodes[name] for name in view.log_holders if name in nodes]
        staying = Breadth.of(node for node in self._nodes.up() if node.name not in view.draining)
        is_crowded = Breadth.of(named).domains < staying.for_copies(self._nodes.log_quorum).domains
        failing = sum(node.fails_to_log for node in self.holders())
        return failing + bool(view.log_holders and is_crowded)

    def highest(self) -> int:
        """An index that the store must have reached, unless it has lost entries."""
        return self._nodes.highest_index()

    async def hear(self) -> Sequence[ReplicaStanding]:
        """Asks the nodes, and returns what each of them can vouch for."""
        await self._nodes.look_for_restarts()
        heard = {node for node in self._claimed() if not node.trouble}
        return [self._standing(node, node in heard) for node in self._nodes.all.values()]

    async def refresh(self) -> None:
        """Sends heartbeats now, since the last ones may be from before a restore."""
        await asyncio.gather(*(node.check() for node in self._nodes.up()))

    def rests_on_copies(self, standings: Sequence[ReplicaStanding], state: State) -> bool:
        return rests_on_copies(self._mark_holders(standings, state), self.quorum)

    def doubt(self, standings: Sequence[ReplicaStanding], state: State) -> str | None:
        """Returns a reason if the log may go further than both the state and those who answered."""
        marked = self._mark_holders(standings, state)
        standings = [one for one in marked if one.is_holder or not self._never_joined(one, state)]
        is_trusting = self._never_restored or self._doubts_left is not None
        reason = doubt(standings, self.quorum, never_restored=is_trusting)
        self._note_doubt(reason)
        refused = [node for node in self._nodes.all.values() if node.refusal and node.reported]
        cause = "".join(f" {node.name} is not used: {node.refusal}." for node in refused[:1])
        for node in self._nodes.all.values():
            if reason and not node.up and JOURNAL_FAILED in (node.trouble or ""):
                return f"{reason}.{cause} At {node.name}, {node.trouble}. {WAY_ON_WITH_ROOM}"
            if reason and not node.up and RUNS_ANOTHER_RELEASE in (node.trouble or ""):
                return f"{reason}. {node.trouble}. Stop the whole lake, and upgrade every machine"
            if reason and not node.up and node.distrust:
                return f"{reason}.{cause} {node.name} {node.distrust}"
        is_word_enough = not doubt(standings, self.quorum, never_restored=True)
        ways = [WAY_ON_BY_WORD] * is_word_enough + [WAY_ON_WITHOUT]
        return reason and f"{reason}.{cause} {'. '.join(ways)}"

    def doubt_rebuild(self, standings: Sequence[ReplicaStanding], state: State) -> str | None:
        """As `doubt`, for a state that was made without the store, from the nodes' records."""
        names = self._holder_names(standings, state)
        holders = [one for one in standings if one.name in names]
        heard = [one for one in standings if one.up and not one.blank]
        # A holder's disk speaks for it, in whichever node it is by now.
        by_age = sorted(state.tables.disks.items(), key=lambda item: item[1].since)
        serial_at, serials = {disk.node: s for s, disk in by_age}, {one.serial for one in heard}
        unheard = [
            one
            for one in holders
            if not (serial_at[one.name] in serials if one.name in serial_at else one in heard)
        ]
        if self.quorum.is_met_by(unheard):
            reason = (
                f"{len(holders) - len(unheard)} nodes answer with their records, which is too few:"
                f" it waits for those of {list_names([one.name for one in unheard])}"
            )
            self._note_doubt(reason)
            return f"{reason}. {WAY_ON}"
        return self.doubt(standings, state)

    async def save_entry(self, generation: int, before: Mark, entry: bytes) -> None:
        """Raises Conflict if a node has another entry after that mark."""
        await self._spread(SaveLog(generation, before.entry + 1, era=before.era), entry)

    async def save_checkpoint(self, checkpoint: Checkpoint, before: Mark) -> None:
        """`before`: the mark of the last entry but one that it covers."""
        call = SaveLog(checkpoint.generation, checkpoint.index, checkpoint=True, era=before.era)
        await self._spread(call, checkpoint.state)
        trims = [
            node.control.ask(Trim(call.index, call.era, self._nodes.claim), SAVE_WAIT)
            for node in self._nodes.up()
        ]
        await asyncio.gather(*trims, return_exceptions=True)

    async def recover(self) -> Recovered:
        """Finds the longest history that the nodes hold. `require_whole` must then approve it."""
        await self._nodes.look_for_restarts()
        reached, heard = self.highest(), await self.dumps()
        standings = self.standings_of(heard)
        if not any(t.floor or t.checkpoints or t.entries or t.volumes for t in heard.values()):
            if silent := [one.name for one in standings if not one.up]:
                raise Unavailable(
                    f"{len(heard)} nodes answer with their records, and {len(standings)} must to"
                    f" show that the site has no data: it waits for {list_names(silent)}. {WAY_ON}"
                )
            return Recovered(Checkpoint(0, 0, b""), [])
        history = longest_history(list(heard.values()))
        if not history.generation or history.end < max(history.known, reached):
            gap = f"the nodes' records of the catalog have a gap. {WAY_ON}"
            raise Unavailable(self.doubt_rebuild(standings, State()) or gap)
        checkpoint = await self.recall(heard, history)
        return Recovered(checkpoint, history.entries, standings, history.dissent)

    def require_whole(self, recovered: Recovered, state: State) -> None:
        """Raises Unavailable unless the state that was replayed has every acknowledged entry."""
        if reason := self.doubt_rebuild(recovered.standings, state):
            raise Unavailable(reason)
        unheard = sum(not one.up for one in recovered.standings)
        if recovered.dissent and recovered.dissent + unheard >= self._nodes.log_quorum:
            raise Unavailable(f"the nodes' records of the catalog disagree. {WAY_ON}")

    def standings_of(self, dumps: dict[NodeLink, LogDump]) -> list[ReplicaStanding]:
        """Only a node that has given its records counts as up."""
        return [
            self._standing(node, node in dumps)._replace(
                blank=node in dumps and dumps[node].is_blank
            )
            for node in self._nodes.all.values()
        ]

    def check_owner(self, state: State) -> None:
        """Raises Unavailable if the catalog and a node's disk belong to different lakes."""
        lake = state.tables.lake
        for node in self._nodes.up() if lake else ():
            if node.vitals and node.vitals.lake not in ("", lake):
                raise Unavailable(
                    f"the catalog belongs to the lake {lake}, and the disk of {node.name}"
                    f" to {node.vitals.lake}"
                )

    def refuse_forked(self, standings: Sequence[ReplicaStanding], state: State) -> None:
        """Before a state is first used. The nodes were heard before its last entry was read."""
        ahead = [one.name for one in standings if one.served > state.index]
        for name in sorted({*ahead, *self.outside(state)}.intersection(self._nodes.all)):
            self._nodes.all[name].refuse(FORKED)
        self._nodes.refuse_unproven()

    def outside(self, state: State) -> list[str]:
        """The nodes that answer and hold entries of another history."""
        return [n.name for n in self._nodes.up() if n.vitals and state.disowns(n.vitals)]

    async def dumps(self) -> dict[NodeLink, LogDump]:
        nodes = self._claimed()
        asked = [node.writes.ask(DumpLog(), DUMP_WAIT) for node in nodes]
        answers = await asyncio.gather(*asked, return_exceptions=True)
        return {n: a for n, a in zip(nodes, answers, strict=True) if isinstance(a, LogDump)}

    async def recall(self, heard: dict[NodeLink, LogDump], history: LogHistory) -> Checkpoint:
        """The checkpoint that the history starts from."""
        if not history.generation:
            return Checkpoint(0, 0, b"")
        name = history.generation, history.start
        for node, dump in heard.items():
            if name in dump.checkpoints:
                with contextlib.suppress(Unavailable):
                    reply = await node.writes.call(Recall(*name), timeout=DUMP_WAIT)
                    return Checkpoint(*name, bytes(reply.body))
        raise Unavailable("no node gave up the catalog's checkpoint")

    def _note_doubt(self, reason: str | None) -> None:
        if reason and self._doubts_left is not None:
            self._doubts_left.append(reason)

    def _claimed(self) -> list[NodeLink]:
        """The nodes that are up, but for those that may still take another store's entries."""
        return list(filter(self._nodes.is_claimed, self._nodes.up()))

    def _standing(self, node: NodeLink, heard: bool) -> ReplicaStanding:
        if not (heard and (vitals := node.vitals)):
            return ReplicaStanding(node.name, node.domain, up=False)
        return ReplicaStanding(
            node.name,
            node.domain,
            up=True,
            logged=vitals.logged,
            restored=vitals.restored,
            confirmed=vitals.told > 0,
            blank=not vitals.logged,
            serial=vitals.serial,
            served=vitals.history[0],
        )

    def _mark_holders(
        self, standings: Sequence[ReplicaStanding], state: State
    ) -> Sequence[ReplicaStanding]:
        """Holders go by name, so a node that may have a holder's disk by now counts as one."""
        disks, holders = state.tables.disks, self._holder_names(standings, state)
        moves = [{one.name, disks[one.serial].node} for one in standings if one.serial in disks]
        if any(len(move) > 1 and move & holders for move in moves):
            return standings
        # A disk that is not where the catalog has it may have sent a spare copy to a silent node.
        stayed = [one.serial in disks and disks[one.serial].node == one.name for one in standings]
        written_off = (
            state.tables.written_off if sum(stayed) == sum(s.up for s in standings) else ()
        )
        reserves = {node.name for node in self._reserves(StorageView(state))}
        return [
            one._replace(
                is_holder=one.name in holders,
                is_reserve=one.name in reserves,
                is_written_off=one.name in written_off,
            )
            for one in standings
        ]

    def _never_joined(self, standing: ReplicaStanding, state: State) -> bool:
        """Whether a new node answers with another lake's disk, or a copy of one that is up."""
        node, disks = self._nodes.all.get(standing.name), state.tables.disks
        if not (node and node.refusal and (said := node.reported)):
            return False
        is_copy = any(other.serial == said.serial for other in self._nodes.up())
        is_new = all(disk.node != node.name for disk in disks.values())
        return is_new and (is_copy or said.lake not in ("", state.tables.lake))

    def _holder_names(self, standings: Sequence[ReplicaStanding], state: State) -> set[str]:
        named = set(state.tables.log_holders)
        holders = named.union(node.name for node in self.holders(StorageView(state)))
        if named - self._nodes.all.keys():  # It may only have been renamed.
            known = {disk.node for disk in state.tables.disks.values()}
            unheard = {one.name for one in standings if one.blank or not one.up}
            holders |= unheard - known
        return holders

    async def _spread(self, call: SaveLog, body: bytes) -> None:
        """Syncs it on every holder that answers, at least on a quorum, and on two other disks.

        Once `log_copies` holders have it, a disk that lags is left behind, so a hung one holds up
        no commit. Reserves get an entry only if too few of the other holders sync it promptly.
        """
        call = replace(call, claim=self._nodes.claim)  # A later one is for a log that is read anew.
        await self._look_for_holders()
        saved: list[NodeLink] = []
        finishes: list[float] = []

        def ask(nodes: Iterable[NodeLink]) -> dict[asyncio.Future[Any], NodeLink]:
            saves = {n: n.race(n.log.call(call, [body], SAVE_WAIT), finishes) for n in nodes}
            return {asyncio.ensure_future(save): node for node, save in saves.items()}

        holders, idle = self._recipients(), [] if call.checkpoint else self._reserves(self._view())
        reserves, is_late = [node for node in holders if node in idle], False
        running = ask([*(node for node in holders if node not in idle), *self._spare_keepers()])
        try:
            while True:
                prompt = [node for node in running.values() if node in holders and not _lags(node)]
                if reserves and (is_late or not self._is_enough([*saved, *prompt])):
                    running, reserves = running | ask(reserves), []
                is_enough = self._is_enough(saved)
                if not running or (is_enough and all(map(_lags, running.values()))):
                    break
                delay = lag_limit(finishes[0]) if is_enough else LAG_SECONDS if reserves else None
                done, _ = await asyncio.wait(running, timeout=delay, return_when=FIRST_COMPLETED)
                for task in [task for task in running if task in done]:
                    node, error = running.pop(task), task.exception()
                    if isinstance(error, Conflict):
                        raise error
                    saved += [node] if not error and node in holders else []
                is_late = not (done or is_enough)
                for node in running.values() if is_enough and not done else ():
                    node.note_overdue()
        finally:
            abandon(running)
        self._require_quorum(saved)

    def _reserves(self, view: StorageView) -> list[NodeLink]:
        return reserves_among(self.holders(view), self._nodes.log_wishes)

    def _is_enough(self, nodes: list[NodeLink]) -> bool:
        return len(nodes) >= self._nodes.log_copies and self.quorum.is_met_by(nodes)

    async def _look_for_holders(self) -> None:
        """Before settling for fewer copies, looks for one that started since its last heartbeat."""
        holders = self.holders()
        if not self._is_enough([node for node in holders if node.up]):
            await look_for_restarts(holders)

    def _recipients(self) -> list[NodeLink]:
        """The holders that answer. While every node is one, only a few of them are asked."""
        answering = sorted((node for node in self.holders() if node.up), key=_lags)
        return spread(answering, [], max(HOLDERS, len(self._view().log_holders)))

    def _spare_keepers(self) -> list[NodeLink]:
        if not self._view().log_holders:
            return []
        grounds = self._nodes.up(), self.holders(), self._view().written_off
        if grounds != self._keepers[0]:
            self._keepers = grounds, SpareKeepers(*grounds)
        return self._keepers[1].take_turn()

    def _require_quorum(self, saved: list[NodeLink]) -> None:
        if not (quorum := self.quorum).is_met_by(saved):
            others = [node.name for node in self.holders() if node not in saved]
            raise Unavailable(
                f"only {len(saved)} nodes could sync the change, which needs {quorum.nodes} in"
                f" {quorum.domains} failure domains: it waits for {list_names(others)}"
            )


def _lags(node: NodeLink) -> bool:
    return node.is_overdue or node.is_late() or node.lag > 0


def longest_history(dumps: list[LogDump]) -> LogHistory:
    """The longest log in the dumps. Where two entries have one index, the commoner wins."""
    logs: defaultdict[int, dict[int, Counter[bytes]]] = defaultdict(dict)
    for dump in dumps:
        for generation, index, entry in dump.entries:
            logs[generation].setdefault(index, Counter())[entry] += 1
    histories = []
    for generation, start in {found for t in dumps for found in t.checkpoints}:
        end = start
        while end + 1 in logs[generation]:
            end += 1
        histories.append((end, end > start, start, generation))
    known = max([t.floor for t in dumps] + [max(log, default=0) for log in logs.values()])
    end, _, start, generation = max(histories, default=(-1, False, 0, 0))
    ranked = [logs[generation][index].most_common(2) for index in range(start + 1, end + 1)]
    dissent = max((holders for versions in ranked for _, holders in versions[1:]), default=0)
    return LogHistory(generation, start, [entry for (entry, _), *_ in ranked], known, dissent)
