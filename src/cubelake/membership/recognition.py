"""Asks nodes for the evidence that belonging.py judges, before any of them counts as up."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace

import numpy as np

from cubelake.errors import Unavailable
from cubelake.membership import belonging
from cubelake.membership.belonging import FORKED, UNPROVEN, DiskEvidence
from cubelake.membership.node_link import NodeLink
from cubelake.membership.register import Register
from cubelake.model.arrays import Ints
from cubelake.model.slices import expand, table_of
from cubelake.node.calls import NO_HISTORY, Contents, DumpLog, InspectShard, Inventory, Vitals
from cubelake.node.table import AT_COLUMN, AT_POSITION, DIGEST, ENTRY_WIDTH
from cubelake.protocol.formats import VOUCHED
from cubelake.runtime import runtime

CALL_WAIT = 10.0
SAMPLED_VOLUMES = 8
SUSPECT_VOLUMES = 512  # of a disk with another journal: two lakes may have been fed much alike
SAMPLED_FIELDS = 256  # of each volume that is compared with its stripe
HOLDS_FOR = 5.0  # evidence about a disk, and a refusal, before the nodes are asked again
POLL = 0.02
HEAD_START = 3.0  # of a silent original, since it and its copy may have come back together


@dataclass(frozen=True, slots=True)
class DiskSurvey:
    incarnation: int
    began: float
    evidence: asyncio.Task[DiskEvidence | None]


@dataclass(frozen=True, slots=True)
class Stocktaking:
    """Of a disk that has turned up in another place than the catalog's."""

    grounds: tuple[int, int]  # its incarnation, and the entry that gave it its last place
    lacking: int  # the volumes of which it lacks something that the catalog places on it
    helpers: frozenset[NodeLink]  # the disks whose fields made up for its own


class Recogniser:
    def __init__(self, nodes: Mapping[str, NodeLink], register: Register) -> None:
        self._nodes = nodes
        self._register = register
        self._surveys: dict[str, DiskSurvey] = {}
        self._refused: dict[str, tuple[object, float, str]] = {}  # on what grounds, when and why
        # For disks that note no era, by node: its incarnation, and whether the catalog was trusted.
        self._alike: dict[str, tuple[int, bool]] = {}
        self._forked: dict[str, int] = {}
        self._stock: dict[str, Stocktaking] = {}
        self._turned_up: dict[str, tuple[int, float]] = {}  # a moved disk's incarnation, and when

    async def refusal(self, node: NodeLink, vitals: Vitals) -> str | None:
        """Why its disk may not be used, if so."""
        if refusal := belonging.judge_catalog(self._register.owner()):
            return refusal
        await self._take_stock(node, vitals)
        if refusal := self.refusal_as_copy(node, vitals):
            return refusal
        if (
            node.up
            and node.has_accepted(vitals)
            and vitals.lake == self._register.owner().lake != ""
        ):
            return None  # A clone is noticed by the heartbeat of whichever comes second.
        if vitals.lake:
            if not self._register.owner().trusted:
                await self._hear_all()
            refusal = belonging.judge_label(vitals.lake, self._register.owner(), self._labels())
            return refusal or self._judge_clones(node, vitals.serial)
        if node.has_accepted(vitals) or vitals.is_blank or vitals.history == VOUCHED:
            return None
        return await self._judge_contents(node, vitals)

    def _labels(self) -> list[str]:
        """A node that the catalog has never known has no say in whose catalog that is."""
        known = {disk.node for disk in self._register.disks().values()}
        by_node = defaultdict[str, list[str]](list)
        for name, one in self._answering().items():
            if name in known or not known:
                by_node[self._nodes[name].section.name].append(one.lake)
        return belonging.votes(by_node.values())

    def refusal_as_copy(self, node: NodeLink, vitals: Vitals) -> str | None:
        """Refuses what may be a stale copy, for as long as its original may answer again."""
        if self._may_have_an_original(node.name, vitals) and self._lacking(node.name, vitals):
            return belonging.incomplete_move_from(self._register.disks()[vitals.serial].node)
        if not self._is_known_copy(node.name, vitals):
            return None
        original = self._register.disks()[vitals.serial].node
        may_return = original in self._nodes or any(
            not (said := other.reported)
            or (said.serial == vitals.serial and not self._is_known_copy(name, said))
            for name, other in self._nodes.items()
        )
        return belonging.outdated_copy_of(original) if may_return else None

    def _is_known_copy(self, node: str, vitals: Vitals) -> bool:
        """Nothing writes to a refused disk, so its journal stays behind the original's."""
        enrolled = self._register.disks().get(vitals.serial)
        if not enrolled or enrolled.node == node:
            return False
        last = self._nodes[enrolled.node].vitals if enrolled.node in self._nodes else None
        is_behind = last and last.serial == vitals.serial and 0 < vitals.logged < last.logged
        return bool(is_behind) or vitals.logged in enrolled.copies

    def _has_moved(self, node: str, vitals: Vitals) -> bool:
        enrolled = self._register.disks().get(vitals.serial)
        return bool(enrolled and enrolled.node != node and self._register.owner().trusted)

    def _may_have_an_original(self, node: str, vitals: Vitals) -> bool:
        """Whether the disk's last place is silent, under its old name or perhaps a new one."""
        if not self._has_moved(node, vitals):
            return False
        disks = self._register.disks()
        if place := self._nodes.get(disks[vitals.serial].node):
            return not place.reported
        new_names = self._nodes.keys() - {disk.node for disk in disks.values()}
        return not all(self._nodes[name].reported for name in new_names)

    def _lacking(self, node: str, vitals: Vitals) -> float:
        """In how many volumes a moved disk falls short. Infinite until they have been counted."""
        stock, enrolled = self._stock.get(node), self._register.disks().get(vitals.serial)
        if stock and enrolled and stock.grounds == (vitals.incarnation, enrolled.since):
            return stock.lacking
        return math.inf

    async def _take_stock(self, node: NodeLink, vitals: Vitals) -> None:
        """Only its fields tell a stale copy from a disk that has moved.

        A refused disk gains none, but its original may. So only a shortfall stays true, and only
        while the same disks answer.
        """
        if not self._has_moved(node.name, vitals):
            self._stock.pop(node.name, None)
            return
        enrolled, lacking = self._register.disks()[vitals.serial], self._lacking(node.name, vitals)
        helpers = self._helpers(node, vitals)
        if lacking < math.inf and (
            self._stock[node.name].helpers == helpers if lacking else node.up
        ):
            return
        self._stock.pop(node.name, None)
        clones = [name for name, one in self._answering().items() if one.serial == vitals.serial]
        has_rival = len(clones) > 1 and enrolled.node not in clones
        is_awaiting = self._may_have_an_original(node.name, vitals)
        if self._has_waited(node.name, vitals) if is_awaiting else has_rival:
            found = await count_lacking(node, enrolled.name, self._register, helpers)
            grounds = vitals.incarnation, enrolled.since
            self._stock[node.name] = Stocktaking(grounds, found, helpers)

    def _has_waited(self, node: str, vitals: Vitals) -> bool:
        incarnation, since = self._turned_up.get(node, (None, 0.0))
        if incarnation != vitals.incarnation:
            self._turned_up[node] = vitals.incarnation, (since := runtime().monotonic())
        return runtime().monotonic() >= since + HEAD_START

    def _helpers(self, node: NodeLink, vitals: Vitals) -> frozenset[NodeLink]:
        """The disks from which it may fetch the writes that it missed while it was away.

        There are none unless it has come as far as the only disk of its serial was last heard to.
        """
        place = self._nodes.get(self._register.disks()[vitals.serial].node)
        last = place.vitals if place else None
        if not last or last.serial != vitals.serial or vitals.logged < last.logged:
            return frozenset()
        others = {n: one for n, one in self._answering().items() if n != node.name}
        if any(one.serial == vitals.serial for one in others.values()):
            return frozenset()
        return frozenset(self._nodes[name] for name in others if self._nodes[name].up)

    async def refusal_without_era(self, node: NodeLink, vitals: Vitals) -> str | None:
        """Why a disk that notes no era may not be used, if so.

        It may be of a copy of the lake that never ran in format 4, which has the same labels.
        """
        grounds = vitals.incarnation, self._register.owner().trusted
        if vitals.history != NO_HISTORY or self._alike.get(node.name) == grounds:
            return None
        if self._forked.get(node.name) == vitals.incarnation:
            return FORKED
        marked = {n: one for n, one in self._answering().items() if one.history != NO_HISTORY}
        needs_proof = self._register.has_lost_its_era(vitals)
        if vitals.holdings and (marked or needs_proof):
            is_alike = await self._is_alike(node, vitals, marked)
            if is_alike is False:
                self._forked[node.name] = vitals.incarnation
                return FORKED
            if is_alike is None and needs_proof:
                return UNPROVEN
        self._alike[node.name] = grounds
        return None

    def may_note_era(self, node: NodeLink) -> bool:
        """Not before it has been compared, since that would make it pass for the site's."""
        vitals = node.vitals
        return vitals is not None and (
            vitals.history != NO_HISTORY or self._alike.get(node.name) == (vitals.incarnation, True)
        )

    async def _is_alike(
        self, node: NodeLink, vitals: Vitals, others: dict[str, Vitals]
    ) -> bool | None:
        """None if neither the other disks nor the stripes have any of its fields."""
        asked = others | {node.name: vitals}
        found = await asyncio.gather(*[self._survey(self._nodes[n], v) for n, v in asked.items()])
        disks = {name: one for name, one in zip(asked, found, strict=True) if one}
        if not (own := disks.get(node.name)):
            raise Unavailable(f"{node.name} does not say what its disk holds")
        findings = list((await self._compare(node, disks)).values())
        is_trusted = self._register.owner().trusted
        if is_trusted and (sealed := await self._compare_with_stripes(node, own)) is not None:
            findings.append(sealed)
        return all(findings) if findings else None

    def _judge_clones(self, node: NodeLink, serial: str) -> str | None:
        said = {name: one for name, one in self._answering().items() if one.serial == serial}
        clones = sorted(
            said, key=lambda n: (self._is_known_copy(n, said[n]), self._lacking(n, said[n]))
        )
        enrolled = self._register.disks().get(serial)
        for name in clones:
            if refusal := belonging.judge_clones(name, clones, enrolled.node if enrolled else None):
                if name == node.name:
                    return refusal
                self._nodes[name].refuse(refusal)  # now, so that the disk never counts twice
        return None

    async def _judge_contents(self, node: NodeLink, vitals: Vitals) -> str | None:
        own = await self._survey(node, vitals)
        if own is None:
            raise Unavailable(f"{node.name} does not say what its disk holds")
        if belonging.is_proven(own, self._register.owner()):
            return None
        await self._hear_all()
        owner = self._register.owner()
        answering = {
            name: one
            for name, one in self._answering().items()
            if not owner.lake or one.lake in ("", owner.lake)
        }
        grounds = (
            owner.lake,
            owner.trusted,
            [(name, one.incarnation, one.lake) for name, one in answering.items()],
        )
        before, when, why = self._refused.get(node.name, (None, 0.0, ""))
        if before == grounds and runtime().monotonic() < when + HOLDS_FOR:
            return why
        found = await asyncio.gather(
            *[self._survey(self._nodes[n], v) for n, v in answering.items()]
        )
        surveyed = zip(answering.items(), found, strict=True)
        disks = {name: replace(one, lake=said.lake) for (name, said), one in surveyed if one}
        disks[node.name] = own
        # In this order, since copies that have gone meanwhile are in a stripe by then.
        agrees = await self._compare(node, disks)
        sealed_alike = await self._compare_with_stripes(node, own)
        refusal = belonging.judge_contents(node.name, disks, agrees, owner, sealed_alike)
        if refusal:
            self._refused[node.name] = grounds, runtime().monotonic(), refusal
        return refusal

    async def _compare(self, node: NodeLink, disks: dict[str, DiskEvidence]) -> dict[str, bool]:
        """For each other node with an address in common, whether the fields there are the same."""
        others = {name: disk.volumes for name, disk in disks.items() if name != node.name}
        shared = disks[node.name].volumes & frozenset().union(*others.values())
        agrees: dict[str, bool] = {}
        for number in _sample(shared, disks[node.name]):
            for name in [name for name, volumes in others.items() if number in volumes]:
                with contextlib.suppress(Unavailable, KeyError):
                    same = await hold_same_fields(node, self._nodes[name], number)
                    if same is not None:
                        agrees[name] = agrees.get(name, True) and same
        return agrees

    async def _compare_with_stripes(self, node: NodeLink, own: DiskEvidence) -> bool | None:
        """Whether its copies and shards are what the site has sealed. None if that has none."""
        register, alike = self._register, list[bool]()
        for number in _sample(filter(register.is_sealed, own.volumes), own):
            if mark := register.stripe_mark(number):
                report = await node.inquiry.ask(InspectShard(number, reread=False), CALL_WAIT)
                if report.info:
                    alike.append(report.info.mark == mark)
            elif len(live := register.live_fields(number)):
                entries = await _contents(node, number)
                entries = entries[np.isin(_address_keys(entries), expand(live).address_keys())]
                entries = entries[:: len(entries) // SAMPLED_FIELDS + 1]
                places = entries[:, [AT_COLUMN, AT_POSITION]].tolist()
                addresses = [(number, column, position) for column, position in places]
                node.tried.set()  # A read may wait for every first heartbeat, and this can be one.
                for entry, digest in zip(entries, await register.digests(addresses), strict=True):
                    if digest:
                        alike.append(entry[DIGEST:].tobytes() == digest)
            if not all(alike):
                return False
        return True if alike else None

    async def _survey(self, node: NodeLink, vitals: Vitals) -> DiskEvidence | None:
        """One serves all who ask at about the same time, as a starting gateway's heartbeats do."""
        last, now = self._surveys.get(node.name), runtime().monotonic()
        if not last or last.incarnation != vitals.incarnation or last.began + HOLDS_FOR < now:
            asking = asyncio.create_task(_evidence(node, vitals))
            last = self._surveys[node.name] = DiskSurvey(vitals.incarnation, now, asking)
        evidence = await asyncio.shield(last.evidence)
        if evidence is None:
            self._surveys.pop(node.name, None)
        return evidence

    async def _hear_all(self) -> None:
        """Or the first disk to answer a new gateway would be judged by itself."""
        while not all(node.pulsed for node in self._nodes.values()):
            await asyncio.sleep(POLL)

    def _answering(self) -> dict[str, Vitals]:
        return {name: node.reported for name, node in self._nodes.items() if node.reported}


def _sample(volumes: Iterable[int], disk: DiskEvidence) -> list[int]:
    """Evenly spread, and the newest first."""
    ordered, wanted = sorted(volumes), SUSPECT_VOLUMES if disk.generations else SAMPLED_VOLUMES
    return ordered[:: -max(1, math.ceil(len(ordered) / wanted))]


def _address_keys(entries: Ints) -> Ints:
    return entries[:, AT_COLUMN] << 32 | entries[:, AT_POSITION]


async def _evidence(node: NodeLink, vitals: Vitals) -> DiskEvidence | None:
    try:
        dump = await node.inquiry.ask(DumpLog(), CALL_WAIT)
        volumes = await node.inquiry.ask(Inventory(), CALL_WAIT)
    except Unavailable:
        return None
    generations = {one for one, _ in dump.checkpoints} | {e[0] for e in dump.entries}
    return DiskEvidence(vitals.lake, frozenset(generations), frozenset(volumes), vitals.logged)


async def _contents(node: NodeLink, volume: int) -> Ints:
    return table_of(await node.inquiry.ask(Contents(volume), CALL_WAIT), ENTRY_WIDTH)


async def count_lacking(
    node: NodeLink, disk: str, register: Register, helpers: Iterable[NodeLink]
) -> int:
    """Counts the volumes of which the node lacks something that the catalog places on that disk.

    A field does not count if one of the helpers has it.
    """
    placed, lacking = await register.volumes_on(disk), 0
    held = set(await node.inquiry.ask(Inventory(), CALL_WAIT))
    disks = register.disks()
    named = {disks[one.serial].name: one for one in helpers if one.serial in disks}
    for number, places in placed.items():
        if register.stripe_mark(number):
            lacking += number not in held
        elif len(live := register.live_fields(number)):
            sources = [node] * (number in held) + [named[one] for one in places if one in named]
            lacking += not await _have_between_them(sources, number, expand(live).address_keys())
    return lacking


async def _have_between_them(nodes: Iterable[NodeLink], volume: int, wanted: Ints) -> bool:
    for node in nodes:
        wanted = np.setdiff1d(wanted, _address_keys(await _contents(node, volume)))
        if not len(wanted):
            return True
    return False


async def hold_same_fields(node: NodeLink, peer: NodeLink, volume: int) -> bool | None:
    """At the addresses that both have. None if there are none."""
    one, other = await _contents(node, volume), await _contents(peer, volume)
    keys = _address_keys(one), _address_keys(other)
    common, here, there = np.intersect1d(keys[0], keys[1], return_indices=True)
    return bool((one[here, DIGEST:] == other[there, DIGEST:]).all()) if len(common) else None
