"""The site's storage nodes: which are up, which disks they have, and what time it is."""

import asyncio
import functools
import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from cubelake.config import NodeConfig, Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.host.process import Background
from cubelake.membership.belonging import FORKED, UNPROVEN
from cubelake.membership.clocks import SiteClock
from cubelake.membership.health_table import HealthTable
from cubelake.membership.lines import Lines
from cubelake.membership.link import look_for_restarts
from cubelake.membership.machine_link import MachineLink
from cubelake.membership.node_link import NodeLink, UsualDisk
from cubelake.membership.recognition import POLL, Recogniser
from cubelake.membership.register import Claim, Enrolled, Register, assign_disks, new_disk_name
from cubelake.membership.waits import Waits
from cubelake.node.calls import NO_HISTORY, Pulse, StoreClaim, Vitals
from cubelake.placement import SiteHealth
from cubelake.placement.sealed import code_for
from cubelake.runtime import runtime
from cubelake.scheduling.hedging import HedgeBudget, Pace
from cubelake.spreading import Breadth, domains_of_nodes, flash_tier
from cubelake.transport import Credentials

T = TypeVar("T")
HEARTBEATS_AT_ONCE = 12  # They share a wake-up, and hold up the event loop for about 3 ms.
ROUND_SHARE, TURNS = 0.4, 10  # Those of a large site take turns, in that share of their period.


def _is_same_process(before: NodeConfig, after: NodeConfig) -> bool:
    if before.disks and after.disks:
        return (before.host, before.port) == (after.host, after.port)
    return before == after


def kept_until_a_change(work: Callable[["Nodes"], T]) -> Callable[["Nodes"], T]:
    """For what depends only on the config, and on things for which a link calls `on_change`."""

    @functools.wraps(work)
    def kept(nodes: "Nodes") -> T:
        if work.__name__ not in nodes.kept:
            nodes.kept[work.__name__] = work(nodes)
        return nodes.kept[work.__name__]  # type: ignore[return-value]

    return kept


class Nodes:
    def __init__(
        self,
        site: str,
        credentials: Credentials,
        settings: Settings,
        background: Background,
        register: Register | None = None,
        gateway: str = "",
    ) -> None:
        """`gateway` is the name of this process."""
        self.site = site
        self.waits, self.write_hedges = Waits(self), HedgeBudget()
        self._usual_disk, self._judged_disks = UsualDisk(), -math.inf
        # By kind of read. Sealing and the page cache move it a hundredfold.
        self.read_paces: defaultdict[tuple[str, bool], Pace] = defaultdict(Pace)
        self.all: dict[str, NodeLink] = {}  # by the disk's name in the config
        self.copies = self.least_copies = 1  # of a field
        self.log_copies = self.log_quorum = 1  # of an entry of the catalog's log
        self.log_wishes = 0  # the holders that the config names
        self.claim: StoreClaim | None = None  # that heartbeats make. See catalog/log/fencing.py.
        self.successors_claim: StoreClaim | None = None  # that they make instead, after a move
        self.gone_since: dict[str, float] = {}  # by disk, as of the last heartbeat
        self.arrived = asyncio.Event()  # a node has come up; whoever waits for that clears it
        self._credentials = credentials
        self._settings = settings
        self._background = background
        self._register = register or Register()
        self.kept: dict[str, object] = {}  # See `kept_until_a_change`.
        self._health = HealthTable(self.all, self._register, settings.repair_after)
        self._recogniser = Recogniser(self.all, self._register)
        self.clock = SiteClock(self._readings, self._register.clock, self._expiry_limits)
        self._gateway = gateway
        self._machines: dict[str, str] = {}  # by the name of a process
        self._sections: dict[str, NodeConfig] = {}  # These three are by the name of a node.
        self._links: dict[str, MachineLink] = {}  # of those with `disks`
        self._heartbeats: dict[str, asyncio.Task[None]] = {}
        self._round_due = -math.inf
        self._time_for_nodes: float | None = None
        self._by_disk: dict[str, NodeLink] = {}
        self._disk_of: dict[NodeLink, str] = {}
        self._nameless: list[NodeLink] = []
        self._unrecorded: list[NodeLink] = []
        self._assigned_from: Mapping[str, Enrolled] | None = None

    def configure(self, site: SiteConfig) -> None:
        self.copies, self.least_copies = site.copies, site.least_copies
        self.log_copies, self.log_quorum = site.log_copies, site.log_quorum
        self.log_wishes = len(site.log)
        self.waits.share_among(len(site.gateways))
        sections = {section.name: section for section in site.nodes}
        for name, before in list(self._sections.items()):
            if name not in sections or not _is_same_process(before, sections[name]):
                self._remove(before)
        domains = domains_of_nodes(site)
        for section in site.nodes:
            self._link(section, domains[section.name])
        flash = flash_tier(site)
        for name, node in self.all.items():
            node.is_flash = name in flash
        self._machines = {one.name: site.machine_of(one) for one in site.processes()}
        self._note_change()

    def _link(self, section: NodeConfig, domain: str) -> None:
        """A node's disks that stay in the config stay up."""
        before, self._sections[section.name] = self._sections.get(section.name), section
        if not before:
            if section.disks:
                self._links[section.name] = MachineLink(
                    section, self._credentials, self._settings, self, self._background
                )
            turn = len(self._heartbeats) // HEARTBEATS_AT_ONCE % TURNS
            check = functools.partial(self._check, section.name, turn)
            self._heartbeats[section.name] = self._background.repeat(
                check, self._settings.heartbeat
            )
        names = [disk.name for disk in section.all_disks()]
        for disk in before.all_disks() if before else ():
            if disk.name not in names:
                self._remove_disk(disk.name, section)
        for name in names:
            if name not in self.all or self.all[name].section.name != section.name:
                self.add(section, name)
            self.all[name].domain = domain

    def _remove(self, section: NodeConfig) -> None:
        del self._sections[section.name]
        self._heartbeats.pop(section.name).cancel()
        for disk in section.all_disks():
            self._remove_disk(disk.name, section)
        if machine := self._links.pop(section.name, None):
            machine.close()
            machine.lines.inquiry.close()

    def _remove_disk(self, name: str, section: NodeConfig) -> None:
        """Another node may have a disk of that name by now."""
        machine = self._links.get(section.name)
        node = machine.remove(name) if machine else self.all[name]
        if self.all[name] is node:
            del self.all[name]
        node.close()
        node.inquiry.close()

    def add(self, section: NodeConfig, disk: str = "") -> NodeLink:
        machine = self._links.get(section.name)
        lines = machine.lines.of_disk(disk) if machine else Lines.to(section, self._credentials)
        node = NodeLink(section, lines, self._settings, self._beat, machine)
        self.all[node.name], node.on_change = node, self._note_change
        node.on_new_index = self._note_new_index
        node.on_news.append(self._note_news)
        self._note_change()
        if machine:
            machine.add(node)
        return node

    def named(self, name: str) -> list[NodeLink]:
        """The disk of that name in the config, or all those of the node of that name."""
        return [node for node in self.all.values() if name in (node.name, node.section.name)]

    def _note_change(self, node: NodeLink | None = None) -> None:
        """Of that disk, or else of which disks there are and what they are called."""
        self.kept.clear()
        if node:
            self._health.note_change(node)
        else:
            self._assigned_from = None

    def _note_new_index(self) -> None:
        self.kept.pop("highest_index", None)
        self.kept.pop("blank", None)

    def _note_news(self) -> None:
        self.kept.pop("_median_disk", None)
        self.kept.pop("ingested", None)

    @kept_until_a_change
    def ingested(self) -> Mapping[str, float]:
        """Each disk's share of the bytes that were ingested since it started."""
        return {
            name: vitals.counters.get("written_bytes", 0) / self.copies
            for name, node in self.all.items()
            if (vitals := node.vitals)
        }

    @kept_until_a_change
    def up(self) -> Sequence[NodeLink]:
        return [node for node in self.all.values() if node.up]

    @kept_until_a_change
    def down(self) -> Sequence[NodeLink]:
        return [node for node in self.all.values() if not node.up]

    @kept_until_a_change
    def damaged(self) -> Sequence[NodeLink]:
        """Those that are up, and report damage."""
        return [node for node in self.up() if node.vitals and node.vitals.damaged]

    @kept_until_a_change
    def _one_of_each(self) -> Mapping[str, NodeLink]:
        """By the name of a node process, one of its disks that is up."""
        return {node.section.name: node for node in self.up() if node.vitals}

    def connected(self) -> set[int]:
        """An incarnation for each node that is up, and has not closed its connection since."""
        nodes = self._one_of_each().values()
        return {n.vitals.incarnation for n in nodes if n.vitals and n.pulse.peer.is_connected}

    @kept_until_a_change
    def highest_claim(self) -> StoreClaim | None:
        claims = (node.vitals.claim for node in self.up() if node.vitals)
        return max(filter(None, claims), default=None)

    @kept_until_a_change
    def highest_index(self) -> int:
        """Of the catalog, that any disk which is up has logged or been told of."""
        heard = [vitals for node in self.up() if (vitals := node.vitals)]
        return max([0, *(one.logged for one in heard), *(one.told for one in heard)])

    def is_claimed(self, node: NodeLink) -> bool:
        """Whether it refuses the entries of every store that this gateway's has replaced."""
        if self.claim is None or self.claim.term == 1:
            return True
        return not self.claim.outranks(node.vitals.claim if node.vitals else None)

    @property
    def usual_disk(self) -> UsualDisk:
        """Outside the flash tier. It goes by the median, which a few ill disks do not move."""
        if (now := runtime().monotonic()) > self._judged_disks + self._settings.heartbeat:
            self._usual_disk, self._judged_disks = self._median_disk() or self._usual_disk, now
        return self._usual_disk

    @kept_until_a_change
    def _median_disk(self) -> UsualDisk | None:
        others = (node for node in self.all.values() if not node.is_flash)
        if not (told := [vitals for node in others if (vitals := node.vitals)]):
            return None
        return UsualDisk(
            statistics.median_low([one.seconds_a_read for one in told]),
            statistics.median_low([one.longest_wait for one in told]),
        )

    @kept_until_a_change
    def machines_up(self) -> Mapping[str, Collection[NodeLink]]:
        """The disks that are up, by the name of their node."""
        machines = defaultdict[str, list[NodeLink]](list)
        for node in self.up():
            machines[node.section.name].append(node)
        return machines

    @kept_until_a_change
    def spare_machines(self) -> int:
        """How many more of them a rebuild can do without."""
        machines = len({node.section.name for node in self.all.values()})
        return code_for(machines, self.copies).parity - (machines - len(self.machines_up()))

    @kept_until_a_change
    def by_addressee(self) -> Mapping[str, NodeLink]:
        return {node.source.name: node for node in self.all.values()}

    @kept_until_a_change
    def blank(self) -> Sequence[NodeLink]:
        """Those whose journal is empty, and so could not help to rebuild the catalog."""
        return [node for node in self.up() if node.vitals and not node.vitals.logged]

    @property
    def by_disk(self) -> Mapping[str, NodeLink]:
        """The node that has each disk, or had it when it was last up."""
        self._assign()
        return self._by_disk

    def _assign(self) -> None:
        enrolled = self._register.disks()
        if enrolled is not self._assigned_from:
            claims = [
                Claim(name, node.up, node.serial if node.vitals else None, node.wishes)
                for name, node in self.all.items()
            ]
            assigned = assign_disks(claims, enrolled)
            self._by_disk = {disk: self.all[name] for disk, name in assigned.items()}
            self._disk_of = {node: disk for disk, node in self._by_disk.items()}
            self._nameless = [node for node in self.all.values() if node not in self._disk_of]
            at = {one.node: serial for serial, one in enrolled.items() if one.name in assigned}
            self._unrecorded = [n for name, n in self.all.items() if at.get(name) != n.serial]
            self._assigned_from = enrolled

    def disk_of(self, node: NodeLink) -> str | None:
        self._assign()
        return self._disk_of.get(node)

    def holding(self, disks: Iterable[str]) -> list[NodeLink]:
        """The nodes of these disks, up or not."""
        nodes = self.by_disk
        return [nodes[disk] for disk in disks if disk in nodes]

    def answering(self, disks: Iterable[str]) -> dict[str, NodeLink]:
        """Those of these disks that are up, with their nodes."""
        nodes = self.by_disk
        return {disk: nodes[disk] for disk in disks if disk in nodes and nodes[disk].up}

    def unnamed(self) -> list[NodeLink]:
        """Those that are up with a disk of this site, and wait to be told which it is."""
        self._assign()
        return [node for node in self._nameless if node.up]

    def unrecorded(self) -> list[NodeLink]:
        """Those that are up with a disk that the catalog does not have there."""
        self._assign()
        return [node for node in self._unrecorded if node.up]

    async def await_names(self) -> None:
        """Briefly, since a disk that is not enrolled is of no use until it has been told apart."""
        give_up = runtime().monotonic() + self._settings.silence
        while self.unnamed() and runtime().monotonic() < give_up:
            await asyncio.sleep(POLL)

    def name_disk(self, node: NodeLink, name: str | None) -> None:
        """Until it is enrolled. Without a name, or if another disk has it, it gets a new one."""
        new = new_disk_name(node.name, node.serial)
        node.wishes = (name, new) if name else (new,)
        self._note_change()
        self.note_gone_disks()

    def health(self) -> SiteHealth:
        return self._health.current(self.by_disk, self.gone_since)

    def note_gone_disks(self) -> None:
        """A disk that is gone stays so while a new one is told apart, and is not awaited again."""
        if not (self.gone_since or any(self._register.placed_on())):
            return  # A new site names its disks one by one, and need not describe all each time.
        health = self.health()
        unheard = itertools.filterfalse(health.names_up.__contains__, self._register.placed_on())
        self.gone_since = {
            disk: self.gone_since.get(disk) or runtime().monotonic()
            for disk in filter(health.is_gone, unheard)
        }

    async def recheck(self) -> None:
        """Before settling for fewer copies, look for a node that started since its last beat."""
        if self._are_too_few_up():
            await self.look_for_restarts()

    @kept_until_a_change
    def _are_too_few_up(self) -> bool:
        site, answering = Breadth.of(self.all.values()), Breadth.of(self.up())
        least = site.for_copies(self.least_copies)
        return not answering.covers(
            least._replace(nodes=min(self.copies, site.nodes), disks=self.copies)
        )

    async def look_for_restarts(self) -> None:
        await look_for_restarts(self.down())

    def now(self) -> float:
        """The site's time."""
        return self.clock.now()

    def _readings(self) -> Collection[list[float]]:
        """The clocks of this gateway and of the nodes that answer, with a list for each machine."""
        now, readings = runtime().monotonic(), []
        for nodes in self._by_machine():
            readings.append([now + node.clock_lead for node in nodes])
        readings[0].append(runtime().wall_time())
        return readings

    @kept_until_a_change
    def _by_machine(self) -> Collection[list[NodeLink]]:
        """A disk of each node process that is up. This gateway's machine comes first."""
        machines, answering = self._machines, self._one_of_each()
        by_machine = {machines.get(self._gateway, ""): list[NodeLink]()}
        for name in dict.fromkeys(node.section.name for node in self.all.values()):
            own = by_machine.setdefault(machines.get(name, name), [])
            own += [answering[name]] if name in answering else []
        return by_machine.values()

    def _expiry_limits(self) -> list[float]:
        now = runtime().monotonic()
        counts = ((node.vitals and node.vitals.expiry_limit, node.vitals_at) for node in self.up())
        return [count + now - heard for count, heard in counts if count]

    async def _check(self, name: str, turn: int) -> None:
        if turn:
            period, now = self._settings.heartbeat, runtime().monotonic()
            spacing = period * ROUND_SHARE / TURNS
            await asyncio.sleep((round(now / spacing) + turn) * spacing - now)
        if runtime().monotonic() >= self._round_due:
            self._begin_round()
        await (self._links.get(name) or self.all[name]).check()

    def _begin_round(self) -> None:
        """Does once for each round of heartbeats what concerns all the nodes."""
        self._round_due = runtime().monotonic() + self._settings.heartbeat / 2
        self.note_gone_disks()
        # Nodes time what they keep aside by this, so they get none that may be about to leap ahead.
        note = self.clock.judged()
        self._time_for_nodes = note.time if note and note.jump <= 0 else None

    async def _beat(self, node: NodeLink, timeout: float) -> None:
        """A node leaves its disk untouched until a heartbeat says that the disk is accepted."""
        vitals = await self._ask_vitals(node, timeout)
        self._require_current(node)
        if is_new := not node.has_accepted(vitals):
            node.disconnect()
        refusal = await self._recogniser.refusal(node, vitals)
        if refusal := refusal or await self._refusal_of_history(node, vitals):
            node.refuse(refusal)
            raise Unavailable(refusal)
        self._require_current(node)
        if node.vitals and not node.is_for(vitals):
            await self._link_anew(node).check()
            raise Unavailable(f"{node.name} has another disk now")
        was_ignored = node.vitals is not None and node.vitals.history != vitals.history
        node.accept(vitals)
        node.usual_disk = self.usual_disk
        if is_new and vitals.is_blank:
            self.name_disk(node, node.name)
        if is_new or was_ignored:
            told = await self._ask_vitals(node, timeout)
            if node.has_accepted(told) and told.incarnation == vitals.incarnation:
                node.accept(told)
        if not node.up:
            self._note_change()
            self.arrived.set()

    async def _refusal_of_history(self, node: NodeLink, vitals: Vitals) -> str | None:
        if await self._register.disowns(vitals):
            return FORKED
        return await self._recogniser.refusal_without_era(node, vitals)

    def refuse_unproven(self) -> None:
        """Before a catalog is first used. The next heartbeat compares these disks with it."""
        self.refuse_copies()
        for node in self.up():
            is_suspect = node.vitals and self._register.has_lost_its_era(node.vitals)
            if is_suspect and not self._recogniser.may_note_era(node):
                node.refuse(UNPROVEN)

    def refuse_copies(self) -> None:
        """A copy of a disk may have been accepted before the catalog was read."""
        for node in self.unrecorded():
            if node.vitals and (why := self._recogniser.refusal_as_copy(node, node.vitals)):
                node.refuse(why)

    def _link_anew(self, node: NodeLink) -> NodeLink:
        """Whoever still has the old link means the old disk, so all their calls must fail."""
        successor = self.add(node.section, node.name)
        successor.heard, successor.domain = node.heard, node.domain
        successor.is_flash = node.is_flash
        node.inquiry.close()
        return successor

    def _require_current(self, node: NodeLink) -> None:
        if self.all.get(node.name) is not node:
            raise Unavailable(f"{node.name} has another disk now, or has left the config")

    def stays_accepted(self, vitals: Vitals) -> bool:
        """Whether `_beat` would keep a disk up that is accepted and says this, and ask nothing."""
        owner = self._register.owner()
        return (
            vitals.lake == owner.lake != ""
            and not owner.other_site
            and vitals.history != NO_HISTORY
            and self._register.is_known_history(vitals)
        )

    async def _ask_vitals(self, node: NodeLink, timeout: float) -> Vitals:
        """A disk tells only its label until it is told that this is the site's lake."""
        call = self.pulse_for(node)
        vitals = await self._pulse(node, call, timeout)
        if vitals.lake not in ("", call.lake) and not await self._recogniser.refusal(node, vitals):
            return await self._pulse(node, replace(self.pulse_for(node), lake=vitals.lake), timeout)
        return vitals

    def pulse_for(self, node: NodeLink) -> Pulse:
        owner = self._register.owner()
        lake = node.vitals.lake if node.vitals and not node.refusal else ""
        lake = owner.lake if owner.trusted else lake
        accepted = "" if node.refusal else node.serial
        pulse = self._register.pulse(node.vitals)
        call = replace(pulse, accepted=accepted, lake=lake, now=self._time_for_nodes)
        call.claim = self.successors_claim or self.claim
        if call.history != NO_HISTORY and not self._recogniser.may_note_era(node):
            call.history = NO_HISTORY
        call.damaged_strays = self._register.damaged_strays(node.vitals) if node.vitals else None
        call.expiry_limit = self.clock.expiry_limit()
        return call

    async def _pulse(self, node: NodeLink, call: Pulse, timeout: float) -> Vitals:
        try:
            node.reported = await node.pulse.ask(call, timeout)
        except Unavailable:
            node.reported = None
            raise
        finally:
            node.pulsed = True
        return node.reported
