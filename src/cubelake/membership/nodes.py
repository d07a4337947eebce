"""The site's storage nodes: which are up, where copies should go, and what time it is."""

import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

from cubelake.config import NodeConfig, Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.membership.link import Link, look_for_restarts
from cubelake.model.formats import OLDEST_FORMAT
from cubelake.node.calls import Pulse, Vitals
from cubelake.process import Background
from cubelake.transport import Credentials, Peer

SHUN_FOR = 5.0
FORGIVE_IN = 10.0  # the half-life of a slow read's mark against a node
CALL_COST = 0.005
LAG_SECONDS, LAG_RATIO, AVOID_FOR = 0.25, 10, 60.0  # of a write, against its fastest copy
FORKED = (
    "its disk is of another history of the catalog, which parted from this one at a restore."
    " It is left as it is, and may hold acknowledged steps that the site lacks"
)
T = TypeVar("T")


class NodeLink(Link):
    def __init__(self, section: NodeConfig, credentials: Credentials, settings: Settings) -> None:
        def peer(lines: int = 1) -> Peer:
            return Peer(section.name, section.host, section.port, credentials, lines=lines)

        # Apart, so that nothing small queues behind a large field or answer.
        self.reads, self.bulk, self.writes, self.witness = peer(), peer(), peer(), peer()
        super().__init__(peer(), [self.reads, self.bulk, self.writes, self.witness], settings)
        self.section = section
        self.domain = section.domain or section.name
        self.vitals: Vitals | None = None
        self.pulse: Callable[[], Pulse] = Pulse
        self.disowned: Callable[[Vitals], bool] = lambda vitals: False
        self.reading = 0.0  # the cost of reads in flight
        self._shunned_until = self._lagging_until = 0.0
        self._slowness, self._observed = 1.0, 0.0

    async def beat(self, timeout: float) -> None:
        vitals = await self.control.ask(self.pulse(), timeout)
        if self.disowned(vitals):
            raise Unavailable(FORKED)
        if not (self.up and self.vitals and self.vitals.incarnation == vitals.incarnation):
            self._shunned_until = 0.0
        self.vitals = vitals

    @property
    def reads_format(self) -> int:
        """Of one that is down, nothing is known: it may come back as any release."""
        return self.vitals.reads_format if self.up and self.vitals else OLDEST_FORMAT

    @property
    def free(self) -> int:
        return self.vitals.free if self.vitals else 0

    @property
    def room(self) -> float:
        """The share of its space that is free."""
        return self.free / (self.free + self.vitals.used) if self.vitals and self.free else 0.0

    @property
    def writable(self) -> bool:
        return self.up and time.monotonic() > self._shunned_until

    @property
    def lagging(self) -> bool:
        """It takes writes, but so slowly that any other node would do better."""
        return time.monotonic() < self._lagging_until

    async def race(self, write: Awaitable[T], finishes: list[float]) -> T:
        """`finishes` is shared by the writes of one thing's copies."""
        began = time.monotonic()
        try:
            result = await write
        except Unavailable:
            if self.up and time.monotonic() - began > self._settings.silence:  # It timed out.
                self._lagging_until = time.monotonic() + AVOID_FOR
            raise
        finishes.append(time.monotonic() - began)
        if finishes[-1] > max(LAG_SECONDS, LAG_RATIO * finishes[0]):
            self._lagging_until = time.monotonic() + AVOID_FOR
        return result

    def slowness(self) -> float:
        """How many times longer than expected its reads have taken lately; at least 1."""
        return self._slowness ** (0.5 ** ((time.monotonic() - self._observed) / FORGIVE_IN))

    def observe(self, took: float, expected: float, *, finished: bool) -> None:
        ratio, before = max(1.0, took / (expected + CALL_COST)), self.slowness()
        if finished or ratio > before:
            self._slowness, self._observed = (before + ratio) / 2, time.monotonic()

    def shun(self) -> None:
        """It failed a write, though it may still answer heartbeats."""
        self._shunned_until = time.monotonic() + SHUN_FOR


class Nodes:
    def __init__(self, credentials: Credentials, settings: Settings, background: Background):
        self.all: dict[str, NodeLink] = {}
        self.copies = self.least_copies = 1
        self.pulse: Callable[[], Pulse] = Pulse
        self.disowned: Callable[[Vitals], bool] = lambda vitals: False
        self._credentials = credentials
        self._settings = settings
        self._background = background
        self._heartbeats: dict[str, asyncio.Task[None]] = {}

    def configure(self, site: SiteConfig) -> None:
        self.copies, self.least_copies = site.copies, site.least_copies
        for name, node in list(self.all.items()):
            if node.section not in site.nodes:
                self._heartbeats.pop(name).cancel()
                self.all.pop(name).close()
        for section in site.nodes:
            if section.name not in self.all:
                node = self.all[section.name] = NodeLink(section, self._credentials, self._settings)
                node.pulse, node.disowned = self.pulse, self.disowned
                beating = self._background.repeat(node.check, self._settings.heartbeat)
                self._heartbeats[section.name] = beating

    def up(self) -> list[NodeLink]:
        return [node for node in self.all.values() if node.up]

    def blank(self) -> list[NodeLink]:
        """Those whose journal is empty, and so could not help to rebuild the catalog."""
        return [node for node in self.up() if node.vitals and not node.vitals.witnessed]

    def named(self, names: Iterable[str]) -> list[NodeLink]:
        return [self.all[name] for name in names if name in self.all]

    async def recheck(self) -> None:
        """Before settling for fewer copies, look for a node that started since its last beat."""
        if len(self.up()) < self.copies:
            await self.look_for_restarts()

    async def look_for_restarts(self) -> None:
        await look_for_restarts(self.all.values())

    def in_turn(self, turn: int) -> list[NodeLink]:
        nodes = self.up()
        start = turn % max(len(nodes), 1)
        return nodes[start:] + nodes[:start]

    def spread(self, candidates: Sequence[NodeLink], beside: Sequence[NodeLink]) -> list[NodeLink]:
        """The first candidates that complete a set of copies, in new domains if possible."""
        chosen = list(beside)
        for apart in (True, False):
            for node in candidates:
                if len(chosen) >= self.copies:
                    break
                shares_domain = any(node.domain == other.domain for other in chosen)
                if node not in chosen and not (apart and shares_domain):
                    chosen.append(node)
        return chosen[len(beside) :]

    def now(self) -> float:
        """The site's time, which no single wrong clock can set back."""
        return statistics.median_high(self._clocks())

    def passed_by_most(self) -> float | None:
        """A time that a majority of all the site's clocks have passed, if so many answer."""
        clocks, majority = sorted(self._clocks(), reverse=True), (len(self.all) + 1) // 2 + 1
        return clocks[majority - 1] if len(clocks) >= majority else None

    def _clocks(self) -> list[float]:
        now = time.monotonic()
        return [time.time()] + [n.vitals.clock + now - n.heard for n in self.up() if n.vitals]
