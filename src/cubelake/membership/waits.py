"""How long reads wait at each disk of a site, and so which disks a gateway goes round.

A disk's wait is how late its oldest unanswered read is. So it is nil once the disk has answered
everything, and a slow disk still gets as much as it can do. A disk is slow while it waits longer
than a rebuild from the others would. See journal/going-round-by-waits.md.
"""

import asyncio
import functools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from cubelake.membership.node_link import NodeLink
from cubelake.node.calls import Awaited, ListWaits
from cubelake.runtime import runtime
from cubelake.scheduling.admission import Load, Ticket
from cubelake.scheduling.decay import RecentWait
from cubelake.transport import Reply

IDLE_REBUILD, QUEUES = 0.1, 3  # A rebuild takes so many seconds, and a wait in so many queues.
STUCK = 2  # times that, from which the reads that a disk already has are hedged
REST = 1.0  # seconds for which a disk keeps the wait of a read that was hedged
A_READ = 0.002  # seconds that each read which a machine already has is taken to add, at least
JUDGE_EVERY, CALM_JUDGE_EVERY = 0.01, 0.25  # seconds. No disk is slow until a read is late.
# Going round may add this share to the reads of stripes and copies, and so many reads a second.
EXTRA_SHARE, EXTRA_RATE, MOST_SAVED = 1.5, 300, 3000
HELPER_COST = 1.6  # plain reads, as measured: each helper's whole chunk also goes to the stand-in
# Of a machine's Load. The site's gateways share the first, but each has at least the second.
FEWEST, FEWEST_EACH, PATIENCE = 12, 2, 0.25
LONG_READ = 1.0  # seconds. A read that may rightly take longer is load only once it is late.


class Site(Protocol):
    def machines_up(self) -> Mapping[str, Collection[NodeLink]]: ...

    def by_addressee(self) -> Mapping[str, NodeLink]: ...

    def spare_machines(self) -> int: ...


@dataclass(slots=True, eq=False)
class Pending:
    """A read that some disks of one machine have been sent."""

    machine: str
    disks: Collection[NodeLink]
    due: float  # when a healthy disk would have answered it
    is_bulk: bool  # Small reads pass such ones, and so are not judged by them.
    may_gather: bool = False  # It may wait for other disks' bytes, which one of these asks for.
    analyst: str | None = None  # if it counts towards a machine's load
    stands_in_for: str | None = None  # That machine's load then counts it, and not this one's.


@dataclass(slots=True)
class _Machine:
    load: Load
    reads: dict[Pending, None] = field(default_factory=dict)
    uncounted: dict[Pending, None] = field(default_factory=dict)  # the long ones among those
    asked: float | None = None  # when, if it has yet to answer a ListWaits
    heard: float = -math.inf  # its last answer to one
    awaited: list[Awaited] = field(default_factory=list)  # as of then


class Verdict(NamedTuple):
    limit: float  # the seconds that a rebuild would wait
    waits: Mapping[NodeLink, float]  # of the disks that are slow
    busy: list[str]  # the machines that a rebuild should do without, the busiest last


class Waits:
    """As one gateway sees them."""

    def __init__(self, site: Site) -> None:
        self._site, self._fewest = site, FEWEST
        self._machines = defaultdict[str, _Machine](lambda: _Machine(Load(self._fewest, PATIENCE)))
        self._recent = defaultdict[str | NodeLink, RecentWait](RecentWait)
        self._resting: dict[NodeLink, tuple[float, float]] = {}  # its wait, and until when
        self._verdicts: dict[bool, tuple[float, Verdict]] = {}  # by `bulk`, with when it was made
        self._saved, self._saved_at = 0.0, -math.inf
        self._alarmed, self._unanswered = -math.inf, 0  # when a read was last late; ListWaits
        self.detours = Counter[str]()  # by kind, for the metrics

    def share_among(self, gateways: int) -> None:
        self._fewest = max(FEWEST_EACH, FEWEST // max(1, gateways))
        for machine in self._machines.values():
            machine.load.fewest = self._fewest

    def begin(self, read: Pending) -> None:
        machine = self._machines[read.machine]
        machine.reads[read] = None
        if not read.is_bulk and read.due > runtime().monotonic() + LONG_READ:
            machine.uncounted[read] = None
        else:
            self._count(read)

    def _count(self, read: Pending) -> None:
        if read.analyst is not None:
            self._machines[read.stands_in_for or read.machine].load.enter(read.analyst)

    def end(self, read: Pending, answered: float | None, for_helpers: float = 0.0) -> None:
        """`answered` is when it was, if ever. It waited `for_helpers` for other disks."""
        machine = self._machines[read.machine]
        del machine.reads[read]
        if read in machine.uncounted:
            del machine.uncounted[read]
        elif read.analyst is not None:
            load = self._machines[read.stands_in_for or read.machine].load
            load.leave(read.analyst, served=answered is not None)
        if answered is None:  # It has waited at least so long, and is probably hedged.
            recent, late = self._recent[read.machine], runtime().monotonic() - read.due
            if not (read.is_bulk or read.may_gather) and late > recent.seconds():
                recent.note(late)
            return
        for disk in read.disks if self._resting else ():
            self._resting.pop(disk, None)
        if not read.is_bulk:
            self._recent[read.machine].note(answered - read.due - for_helpers)
            for disk in read.disks if len(read.disks) == 1 or read.may_gather else ():
                self._recent[disk].note(answered - read.due)  # So that stand-ins take turns.

    def full_machines(self, ticket: Ticket) -> set[str]:
        """Those that have no room for this request."""
        return {name for name, one in self._machines.items() if one.load.refuses(ticket)}

    def recent(self, disk: NodeLink) -> float:
        """What small reads have lately waited, at it and at its machine."""
        return self._recent[disk].seconds() + self._recent[disk.section.name].seconds()

    def expected(self, disk: NodeLink) -> float:
        """About the seconds that a further read would wait there, to compare it with another."""
        machine, now = self._machines[name := disk.section.name], runtime().monotonic()
        wait = max(self._recent[disk].seconds(), self._recent[name].seconds())
        since = next((read.due for read in machine.reads if not read.is_bulk), now)
        since = since if machine.asked is None else min(since, machine.asked)
        return max(wait, now - since) + len(machine.reads) * (A_READ + wait / 2)

    def verdict(self, *, bulk: bool = False) -> Verdict:
        now, known = runtime().monotonic(), self._verdicts.get(bulk)
        is_calm = now > self._alarmed + 2 * REST and not self._unanswered
        if not known or now >= known[0] + (CALM_JUDGE_EVERY if is_calm else JUDGE_EVERY):
            known = self._verdicts[bulk] = now, self._judge(now, bulk)
        return known[1]

    def usual(self) -> float:
        """What small reads wait at the slowest of the machines that a rebuild would need."""
        return (self.verdict().limit - IDLE_REBUILD) / QUEUES

    def look_every(self) -> float:
        """Seconds between looks at a late read. A busy site needs fewer."""
        return min(self.verdict().limit / QUEUES, REST / 2)

    def inquire(self, disk: NodeLink, *, at_once: bool = False) -> None:
        """A read is late there. That counts against the disk only once its node has been asked
        whether it is waiting for another, and against the node until it has answered.
        """
        machine, now = self._machines[disk.section.name], runtime().monotonic()
        self._alarmed = now
        for read in [read for read in machine.uncounted if read.due < now]:
            del machine.uncounted[read]
            self._count(read)
        since = now - self.verdict().limit / 2  # Asking is work too. A busy site is spared it.
        if machine.asked is not None or machine.heard > since:
            return
        if at_once or any(read.is_bulk or read.due < since for read in machine.reads):
            machine.asked, self._unanswered = now, self._unanswered + 1
            answer = disk.reads.begin(ListWaits())
            answer.add_done_callback(functools.partial(self._hear, disk.section.name, now))

    def stuck(self, read: Pending) -> list[NodeLink]:
        """The disks that it is better not to wait for any longer: its own, or its helpers'."""
        limit, waits, _ = self.verdict(bulk=read.is_bulk)
        awaited, named = self._machines[read.machine].awaited, self._site.by_addressee()
        own = {disk.source.name for disk in read.disks if read.may_gather}
        helpers = [named.get(one.helper) for one in awaited if one.disk in own]
        return [
            disk
            for disk in (*read.disks, *helpers)
            if disk and (not disk.up or waits.get(disk, 0.0) > STUCK * limit)
        ]

    def rest(self, disks: Collection[NodeLink], *, bulk: bool) -> None:
        """Their reads are hedged, and will be cancelled. That must not make them look quick."""
        until, waits = runtime().monotonic() + REST, self.verdict(bulk=bulk).waits
        self._resting |= {disk: (waits[disk], until) for disk in disks if disk in waits}

    def can_afford(self) -> bool:
        """Whether going round has cost less than its share."""
        now = runtime().monotonic()
        self._saved = min(self._saved + EXTRA_RATE * (now - self._saved_at), MOST_SAVED)
        self._saved_at = now
        return self._saved > 0

    def is_worth_a_hedge(self, late: float) -> bool:
        """To a second copy, which waits in one queue. On a site that is busy all over, none is."""
        return late > QUEUES * self.usual() and self.can_afford()

    def account(self, needed: int = 0, *, hedged: int = 0, helped: int = 0) -> None:
        """Reads of stripes or copies: those that any route would take, and those of going round."""
        extra = hedged + HELPER_COST * helped
        self._saved = min(self._saved + EXTRA_SHARE * needed - extra, MOST_SAVED)

    def _hear(self, name: str, asked: float, answer: asyncio.Future[Reply[list[Awaited]]]) -> None:
        machine = self._machines[name]
        machine.asked, machine.awaited = None, []
        self._alarmed, self._unanswered = runtime().monotonic(), self._unanswered - 1
        if answer.cancelled() or answer.exception():
            return
        machine.heard, named = runtime().monotonic(), self._site.by_addressee()
        machine.awaited = answer.result().value
        # A node with a full loop seems to wait for its helpers, and only this shows otherwise.
        # A pause that is over says little of the present.
        self._recent[name].note(min(machine.heard - asked, REST / 2))
        for one in machine.awaited:
            one.late -= machine.heard - asked  # A slow node is slow to notice replies, too.
            if one.late > self.verdict().limit / 2 and (helper := named.get(one.helper)):
                self.inquire(helper, at_once=True)

    def _judge(self, now: float, bulk: bool) -> Verdict:
        """A machine is as slow as its second slowest disk, so one ill disk condemns no others."""
        up, of_disks = self._site.machines_up(), defaultdict[str, dict[NodeLink, float]](dict)
        for disk, wait in self._waits_of_disks(now, bulk):
            own = of_disks[disk.section.name]
            own[disk] = max(own.get(disk, 0.0), wait)
        of_machines, ranked = dict[str, float](), []
        for name in up:
            asked, waits = self._machines[name].asked, sorted(of_disks[name].values())
            of_machines[name] = max([0.0 if asked is None else now - asked, *waits[-2:-1]])
            ranked.append((max(of_machines[name], *waits[-1:], self._recent[name].seconds()), name))
        ranked.sort()
        spare = ranked[-max(1, min(self._site.spare_machines(), len(ranked) - 1)) :]
        usual = ranked[-len(spare) - 1][0] if ranked[1:] else sum(of_machines.values())
        limit = IDLE_REBUILD + QUEUES * usual
        self._resting = {disk: one for disk, one in self._resting.items() if one[1] > now}
        slow = {disk: wait for disk, (wait, _) in self._resting.items() if wait > limit}
        for worst, name in spare:
            for disk in up[name] if worst > limit else ():
                if (wait := max(of_machines[name], of_disks[name].get(disk, 0.0))) > limit:
                    slow[disk] = max(wait, slow.get(disk, 0.0))
        return Verdict(limit, slow, [name for wait, name in spare if wait > JUDGE_EVERY])

    def _waits_of_disks(self, now: float, bulk: bool) -> Iterator[tuple[NodeLink, float]]:
        """As their nodes last told. What a disk waits for another counts against that one."""
        named = self._site.by_addressee()
        for machine in self._machines.values():
            if not machine.reads or now > machine.heard + REST:
                continue
            excused = defaultdict[str, float](float)
            for one in machine.awaited:
                excused[one.disk] = max(excused[one.disk], one.seconds)
                if (bulk or not one.is_bulk) and (helper := named.get(one.helper)):
                    yield helper, one.late
            for read in machine.reads:
                if (bulk or not read.is_bulk) and read.due < machine.heard:
                    names = [disk.source.name for disk in read.disks]
                    shared = read.may_gather * max([excused[name] for name in names])
                    for disk, name in zip(read.disks, names, strict=True):
                        yield disk, machine.heard - read.due - max(shared, excused[name])
