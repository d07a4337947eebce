"""One disk of a storage node as a gateway sees it: how to call it, and how well it does."""

import logging
import math
from collections.abc import Awaitable, Callable, Container
from operator import attrgetter
from typing import NamedTuple, TypeVar

from cubelake.config import NodeConfig, Settings
from cubelake.errors import Unavailable
from cubelake.membership.lines import Lines
from cubelake.membership.link import Link
from cubelake.node.calls import KEEPING_THE_LOG, SourceNode, Vitals, addressee
from cubelake.runtime import runtime
from cubelake.spreading import Location

log = logging.getLogger(__name__)

SHUN_FOR = 5.0
LAG_SECONDS, LAG_RATIO, AVOID_FOR = 0.25, 10, 60.0  # of a write, against its fastest copy
T = TypeVar("T")
# What `Nodes` may keep the consequences of. The other vitals differ from one heartbeat to the next.
_NOTABLE = attrgetter(
    *("incarnation", "serial", "lake", "claim", "held", "damaged"),
    *("free", "used", "aside", "for_repair", "for_sealing", "stripe_bytes"),
)


class UsualDisk(NamedTuple):
    """Of a site. Its nodes report these two, which scheduling/disk_queue.py describes."""

    seconds_a_read: float = 0.0
    longest_wait: float = 0.0

    @property
    def must_seek(self) -> bool:
        """A hard disk takes 5 ms or more. Flash under a busy processor can seem to take 2 or 3."""
        return self.seconds_a_read > 4e-3

    @property
    def longest_write(self) -> float:
        """The seconds for which such a disk may keep a write, when it is healthy but busy."""
        return max(300 * self.seconds_a_read, 20 * self.longest_wait)


def lag_limit(fastest: float) -> float:
    """The seconds after which a copy of a write lags, if another copy took `fastest`."""
    return max(LAG_SECONDS, LAG_RATIO * fastest)


class NodeLink(Link):
    """One folder of a node, by its name in the config.

    It stands for the first disk that it accepts there: its calls reach that disk, or fail.
    It calls `on_change` for whatever changes its health, other than the passing of time.
    """

    def __init__(
        self,
        section: NodeConfig,
        lines: Lines,
        settings: Settings,
        beat: Callable[["NodeLink", float], Awaitable[None]],
        machine: Link | None = None,
    ) -> None:
        """`machine` carries the usual heartbeats, if the node has `disks`."""
        self.section, self.machine = section, machine
        control, self.reads, self.bulk, self.writes, self.log, self.pulse, self.inquiry = lines
        self._addressed = lines.addressed
        super().__init__(control, self._addressed, settings, self.pulse)
        # How another node reaches its disk.
        self.source = SourceNode(self.name, section.host, section.port)
        self.source.node = section.name if machine else ""
        self._domain = section.domain or section.name  # `Nodes.configure` knows better.
        self.is_flash = False  # It is in the site's flash tier, as `Nodes.configure` finds.
        self.pulsed = False  # Its first heartbeat has been answered, or has failed.
        self.reported: Vitals | None = None  # by the last heartbeat, whatever its disk
        self._vitals: Vitals | None = None
        self.vitals_at = self.heard  # Later heartbeats have said that they still hold.
        self.refusal: str | None = None  # why the disk that it has now is not
        self.wishes: tuple[str, ...] = ()  # names for its disk, while that is not enrolled
        self.usual_disk = UsualDisk()
        self.reading = 0.0  # the cost of reads in flight
        self.clock_lead = -math.inf  # of its time of day over this process's monotonic clock
        self.on_new_index: Callable[[], object] = lambda: None  # of the catalog, in its vitals
        self.on_news: list[Callable[[], object]] = []  # It has other vitals, or is down.
        self._beat = beat
        self._shunned_until = self._lagging_until = self._lag = 0.0
        self.wrote_at = self._overdue_at = -math.inf  # when a write last ended well, or was late

    @property
    def domain(self) -> str:
        return self._domain

    @domain.setter
    def domain(self, domain: str) -> None:
        self._domain = domain
        self.on_change(self)

    @property
    def location(self) -> Location:
        return Location(self._domain, self.section.host, self.section.name, self.name)

    @property
    def vitals(self) -> Vitals | None:
        """Of the last disk that was accepted. They are replaced, and never changed."""
        return self._vitals

    @vitals.setter
    def vitals(self, vitals: Vitals | None) -> None:
        before, self._vitals = self._vitals, vitals
        self._tell_news()
        if not (before and vitals and _NOTABLE(before) == _NOTABLE(vitals)):
            self.on_change(self)
        elif before.told != vitals.told or before.logged != vitals.logged:
            self.on_new_index()

    def _tell_news(self) -> None:
        for listener in self.on_news:
            listener()

    async def beat(self, timeout: float) -> None:
        try:
            await self._beat(self, timeout)
        finally:
            self._tell_news()

    def note_answer(self, asked: float, answered: float) -> None:
        super().note_answer(asked, answered)
        if self._vitals:
            self.vitals_at = answered
            self.note_clock(self._vitals.clock, answered, self.round_trip)

    def note_clock(self, clock: float, answered: float, round_trip: float) -> None:
        """Its clock was read at some time in the round trip, which a pause can make long."""
        self.heard, self.round_trip, least = answered, round_trip, clock - answered
        if not least <= self.clock_lead <= least + round_trip:
            self.clock_lead = least

    def note_failure(self, why: str) -> None:
        """Of a heartbeat that it shared with its node's other disks."""
        self.pulsed, self.reported, self.trouble = True, None, why
        self.close()

    def disconnect(self) -> None:
        super().disconnect()
        self._tell_news()

    def is_late(self, patience: float = 0.0) -> bool:
        return super().is_late(patience) or bool(self.machine and self.machine.is_late(patience))

    @property
    def serial(self) -> str:
        """Empty for a node of a release without labels."""
        return self.vitals.serial if self.vitals else ""

    def has_accepted(self, vitals: Vitals) -> bool:
        return self.is_for(vitals) and not self.refusal

    def is_for(self, vitals: Vitals) -> bool:
        """That very disk. Without a serial, any restart may have brought another."""
        known = self.vitals
        if known is None or known.serial != vitals.serial:
            return False
        return bool(vitals.serial) or known.incarnation == vitals.incarnation

    def accept(self, vitals: Vitals) -> None:
        if self.vitals is None:
            self.source.name = addressee(self.name, vitals.serial)
            for peer in self._addressed:
                peer.address_as(self.source.name)
        elif self.up and self.vitals.incarnation != vitals.incarnation:
            # It was opened anew between two heartbeats, so no lost connection has ended its calls.
            for peer in self._addressed:
                peer.close()
        if not (self.up and self.vitals and self.vitals.incarnation == vitals.incarnation):
            self._shunned_until = 0.0
        self.vitals, self.refusal = vitals, None

    def refuse(self, reason: str) -> None:
        if reason != self.refusal:
            log.warning("%s is not used: %s", self.name, reason)
        self.refusal = self.trouble = reason
        self.disconnect()

    @property
    def free(self) -> int:
        return self.vitals.free if self.vitals else 0

    @property
    def room(self) -> float:
        """The share of its space that is free."""
        return self.free / (self.free + self.vitals.used) if self.vitals and self.free else 0.0

    @property
    def writable(self) -> bool:
        return self.up and runtime().monotonic() > self._shunned_until

    @property
    def fails_to_log(self) -> bool:
        """Whether it answers, but cannot sync the catalog's entries, as when its disk is full."""
        return bool(self.up and self.vitals and KEEPING_THE_LOG in self.vitals.failures)

    @property
    def lag(self) -> float:
        """The seconds that its slowest recent write took, if that lagged. Otherwise 0."""
        if runtime().monotonic() >= self._lagging_until:
            return 0.0
        return max(self._lag, AVOID_FOR) if self.is_overdue else self._lag  # It may take any time.

    def damaged_among(self, placed: Container[int]) -> list[int]:
        """Damage to a stray needs no repair, and stays for as long as a clean-up is stopped."""
        return [number for number in self.vitals.damaged if number in placed] if self.vitals else []

    async def race(self, write: Awaitable[T], finishes: list[float]) -> T:
        """`finishes` is shared by the writes of one thing's copies."""
        began = runtime().monotonic()
        try:
            result = await write
            finishes.append(runtime().monotonic() - began)
            self.wrote_at = runtime().monotonic()
        except Unavailable:
            if self.up and runtime().monotonic() - began > self._settings.silence:  # It timed out.
                self._note_lag(runtime().monotonic() - began)
            raise
        finally:  # also if another node has taken its place
            took = runtime().monotonic() - began
            if finishes and took >= self.write_limit(finishes[0]):
                self._note_lag(took)
        return result

    def write_limit(self, fastest: float) -> float:
        """As `lag_limit`, but a site's disks may all be slow when they are busy."""
        return max(lag_limit(fastest), self.usual_disk.longest_write)

    def note_overdue(self, lag: float = 0.0) -> None:
        """A write is late, and has no answer yet. With `lag`, the node is marked for it."""
        self._overdue_at = runtime().monotonic()
        if lag:
            self._note_lag(lag)

    @property
    def is_overdue(self) -> bool:
        """Whether it has answered no write or heartbeat since a write was late."""
        return self.up and self._overdue_at > max(self.heard, self.wrote_at)

    def _note_lag(self, seconds: float) -> None:
        """A short lag does not prolong the mark of a long one."""
        if seconds >= self._lag or runtime().monotonic() >= self._lagging_until:
            self._lag, self._lagging_until = seconds, runtime().monotonic() + AVOID_FOR
            self.on_change(self)

    def shun(self) -> None:
        """It failed a write, though it may still answer heartbeats."""
        self._shunned_until = runtime().monotonic() + SHUN_FOR
        self.on_change(self)
