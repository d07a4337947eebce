"""The storage nodes, as replicas of the catalog's log."""

import asyncio
import contextlib
from asyncio import FIRST_COMPLETED
from collections import Counter, defaultdict
from collections.abc import Callable, Container
from typing import Any, NamedTuple

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.belief import ReplicaStanding, doubt
from cubelake.catalog.state.indexed import State
from cubelake.catalog.stores.base import Checkpoint
from cubelake.errors import Conflict, Unavailable
from cubelake.flow.tasks import abandon
from cubelake.layout.placement import spread
from cubelake.membership.node_link import NodeLink, lag_limit
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import DumpLog, LogDump, Recall, SaveLog, Trim

SAVE_WAIT = 10.0
DUMP_WAIT = 30.0
ENTRIES_A_TURN = 4096  # then other nodes take over
WAY_ON = "If the catalog and those records are lost for good, see `cubelake rescue`"
WAY_ON_WITHOUT = "To go on without a node that is lost for good, take it out of the config"


class LogHistory(NamedTuple):
    generation: int  # 0 if no checkpoint is left
    start: int  # the checkpoint's index
    entries: list[bytes]
    known: int  # the highest index that anyone has heard of
    dissent: int  # the most nodes that hold some other entry in the place of one of these


class LogReplicas:
    def __init__(
        self, nodes: Nodes, draining: Callable[[], Container[str]], time_limit: float = 0.0
    ) -> None:
        """`time_limit`: the seconds that a silent node is waited for, where the others may do."""
        self._time_limit = time_limit
        self._nodes = nodes
        self._draining = draining

    @property
    def enough(self) -> int:
        """How many nodes must answer for every entry to be on at least one of them."""
        return len(self._nodes.all) - self._nodes.log_quorum + 1

    def highest(self) -> int:
        """An index that the store must have reached, unless it has lost entries."""
        heard = [node.vitals for node in self._nodes.up() if node.vitals]
        return max((max(vitals.logged, vitals.told) for vitals in heard), default=0)

    def common_format(self) -> int:
        """The newest format that every node reads."""
        return min(node.reads_format for node in self._nodes.all.values())

    async def hear(self, *, replicated: bool) -> str | None:
        """Asks the nodes. Returns a reason if `highest` may miss an acknowledged entry."""
        await self._nodes.look_for_restarts()
        return self._doubt(self._nodes.up(), replicated=replicated)

    async def save_entry(self, generation: int, before: Mark, entry: bytes) -> None:
        """Raises Conflict if a node has another entry after that mark."""
        await self._spread(SaveLog(generation, before.entry + 1, era=before.era), entry)

    async def save_checkpoint(self, checkpoint: Checkpoint, before: Mark) -> None:
        """`before`: the mark of the last entry but one that it covers."""
        call = SaveLog(checkpoint.generation, checkpoint.index, checkpoint=True, era=before.era)
        await self._spread(call, checkpoint.state)
        trim = Trim(checkpoint.index, before.era)
        trims = [node.control.ask(trim, SAVE_WAIT) for node in self._nodes.up()]
        await asyncio.gather(*trims, return_exceptions=True)

    async def recover(self) -> tuple[Checkpoint, list[bytes]]:
        """The longest history that the nodes hold, if too few are silent to hide a longer one."""
        await self._nodes.look_for_restarts()
        reached, heard = self.highest(), await self.dumps()
        self._require_enough(len(heard))
        if not any(t.floor or t.checkpoints or t.entries or t.volumes for t in heard.values()):
            self._require_enough(len(heard), len(self._nodes.all))  # or the site may not be new
            return Checkpoint(0, 0, b""), []
        self._require_enough(sum(not dump.is_blank for dump in heard.values()))
        if reason := self._doubt(heard, replicated=False):
            raise Unavailable(reason)
        history = longest_history(list(heard.values()))
        unheard = len(self._nodes.all) - len(heard)
        if history.dissent and history.dissent + unheard >= self._nodes.log_quorum:
            raise Unavailable(f"the nodes' records of the catalog disagree. {WAY_ON}")
        end = history.start + len(history.entries)
        if not history.generation or end < max(history.known, reached):
            raise Unavailable(f"the nodes' records of the catalog have a gap. {WAY_ON}")
        return await self.recall(heard, history), history.entries

    def check_owner(self, state: State) -> None:
        """Raises Unavailable if the catalog and a node's disk belong to different lakes."""
        lake = state.tables.lake
        for node in self._nodes.up() if lake else ():
            if node.vitals and node.vitals.lake not in ("", lake):
                raise Unavailable(
                    f"the catalog belongs to the lake {lake}, and the disk of {node.name}"
                    f" to {node.vitals.lake}"
                )

    def outside(self, state: State) -> list[str]:
        """The nodes that answer and hold entries of another history."""
        return [n.name for n in self._nodes.up() if n.vitals and state.disowns(n.vitals)]

    async def dumps(self) -> dict[NodeLink, LogDump]:
        nodes = self._nodes.up()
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

    def _doubt(self, heard: Container[NodeLink], *, replicated: bool) -> str | None:
        standings = [self._standing(node, node in heard) for node in self._nodes.all.values()]
        reason = doubt(standings, self._nodes.log_quorum, replicated=replicated)
        refused = [node for node in self._nodes.all.values() if node.refusal and node.reported]
        cause = "".join(f" {node.name} is not used: {node.refusal}." for node in refused[:1])
        return reason and f"{reason}.{cause} {WAY_ON_WITHOUT}"

    def _standing(self, node: NodeLink, heard: bool) -> ReplicaStanding:
        if not (heard and (vitals := node.vitals)):
            return ReplicaStanding(
                node.name, up=False, overdue=node.silent_for() >= self._time_limit
            )
        return ReplicaStanding(
            node.name,
            up=True,
            logged=vitals.logged,
            restored=vitals.restored,
            confirmed=vitals.told > 0,
        )

    def _require_enough(self, heard: int, needed: int | None = None) -> None:
        needed = needed or self.enough
        if heard < needed:
            raise Unavailable(
                f"{heard} nodes answer with their records, and {needed} must before the"
                f" catalog can be trusted. {WAY_ON}"
            )

    async def _spread(self, call: SaveLog, body: bytes) -> None:
        """Syncs it on `log_copies` nodes, or all that answer, but at least the quorum.

        A node that lags far behind the fastest gets a stand-in, so a hung disk holds up no commit.
        """
        await self._nodes.recheck()
        wanted = self._nodes.log_copies
        candidates = self._nodes.in_turn(call.index // ENTRIES_A_TURN)
        saved: list[NodeLink] = []
        prompt: list[NodeLink] = []  # asked, and not yet overdue
        running: dict[asyncio.Future[Any], NodeLink] = {}
        finishes: list[float] = []
        try:
            while len(saved) < wanted:
                counted = saved + prompt
                for node in spread(self._best_first(candidates), counted, wanted - len(counted)):
                    saving = node.race(node.log.call(call, [body], SAVE_WAIT), finishes)
                    running[asyncio.ensure_future(saving)] = node
                    candidates.remove(node)
                    prompt.append(node)
                if not running:
                    break
                delay = lag_limit(finishes[0]) if finishes and prompt else None
                done, _ = await asyncio.wait(running, timeout=delay, return_when=FIRST_COMPLETED)
                for task in [task for task in running if task in done]:
                    node, error = running.pop(task), task.exception()
                    if isinstance(error, Conflict):
                        raise error
                    saved += [] if error else [node]
                prompt = [node for node in prompt if done and node in running.values()]
        finally:
            abandon(running)
        if len(saved) < self._nodes.log_quorum:
            raise Unavailable(f"only {len(saved)} nodes could sync the change")

    def _best_first(self, candidates: list[NodeLink]) -> list[NodeLink]:
        """Nodes of one machine fail or slow down together, and each would cost its own wait."""
        slow = {node.domain for node in self._nodes.all.values() if node.lagging}
        draining = self._draining()  # about to leave, with whatever only they have logged
        return sorted(
            (node for node in candidates if node.up),
            key=lambda node: (node.name in draining, node.domain in slow, node.lagging),
        )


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
