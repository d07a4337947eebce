"""What the catalog says of a site's disks, and which node has which. No I/O."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from cubelake.membership.belonging import CatalogIdentity
from cubelake.membership.clocks import ClockNote
from cubelake.model.arrays import Ints
from cubelake.model.slices import Address, table_of
from cubelake.node.calls import NO_HISTORY, Pulse, Vitals


class Enrolled(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A disk. It is named after the first node that served it, and keeps that name for life."""

    name: str  # on which volumes are placed
    node: str  # that served it last
    since: int  # the index of the entry that said so
    copies: tuple[int, ...] = ()  # for each copy of it that was refused, where its journal ends
    drained: bool | None = None  # With None it is drained if the name `node` is.
    with_node: bool = False  # whether it was drained as a disk of a whole node


class Register:
    """What `Nodes` needs of the catalog. These are the answers before it has been read."""

    def owner(self) -> CatalogIdentity:
        return CatalogIdentity()

    def pulse(self, accepted: Vitals | None) -> Pulse:
        """The heartbeat for a node that last said that, with the catalog's format and index."""
        return Pulse()

    def clock(self) -> ClockNote | None:
        """The last note of the site's time, once the catalog is trusted."""
        return None

    async def disowns(self, vitals: Vitals) -> bool:
        """Whether the node's disk has served another history of the catalog."""
        return False

    def is_known_history(self, vitals: Vitals) -> bool:
        """Whether `disowns` would say no, without reading the log."""
        return False

    def is_sealed(self, number: int) -> bool:
        """Whether it is a stripe, or a volume in one."""
        return False

    def stripe_mark(self, number: int) -> int:
        """What the shards of that stripe bear. 0 if there is no such stripe."""
        return 0

    def live_fields(self, number: int) -> Ints:
        """The slices of a volume that must be kept."""
        return table_of(b"")

    async def digests(self, addresses: list[Address]) -> list[bytes | None]:
        """Of the fields that the site serves there."""
        return [None] * len(addresses)

    def has_lost_its_era(self, vitals: Vitals) -> bool:
        """Whether a disk with fields notes no era, though the site has given it one."""
        return False

    def disks(self) -> Mapping[str, Enrolled]:
        """The enrolled disks, by serial. It is another object whenever it changes."""
        return NO_DISKS

    def draining(self) -> Collection[str]:
        """The names of the nodes that are being drained."""
        return ()

    async def volumes_on(self, disk: str) -> Mapping[int, Sequence[str]]:
        """The copies and shards that the disk of that name should have, each with all its disks."""
        return {}

    def placed_on(self) -> Iterable[str]:
        """The names of disks that have volumes, or had."""
        return ()

    def damaged_strays(self, vitals: Vitals) -> list[int] | None:
        """The damaged volumes that the disk need not hold, once the catalog is trusted."""
        return None


NO_DISKS: Mapping[str, Enrolled] = {}


class Claim(NamedTuple):
    """What a gateway knows of the disk of one node."""

    node: str
    up: bool
    serial: str | None  # None if the node has never answered with a disk of this site
    wishes: Sequence[str]  # the names that it could take if it is not enrolled, the best first


def lacks_era(vitals: Vitals) -> bool:
    """Whether the disk has fields and notes no era, as before format 4."""
    return bool(vitals.holdings) and vitals.history == NO_HISTORY


def new_disk_name(node: str, serial: str) -> str:
    """For a disk whose node's name another disk has taken."""
    return f"{node}~{serial[:6]}"


def assign_disks(claims: Sequence[Claim], enrolled: Mapping[str, Enrolled]) -> dict[str, str]:
    """The node of each disk. One that is down is taken to have what it last had."""
    taken = {one.name for one in enrolled.values()}
    last_at = {one.node: one.name for one in sorted(enrolled.values(), key=lambda e: e.since)}
    nodes: dict[str, str] = {}
    for claim in sorted(claims, key=lambda claim: not claim.up):
        if claim.serial and claim.serial in enrolled:
            names = [enrolled[claim.serial].name]
        elif claim.serial is not None:
            names = [name for name in claim.wishes if name not in taken]
        elif enrolled:
            names = [last_at[claim.node]] if claim.node in last_at else []
        else:
            names = [claim.node]
        if name := next((name for name in names if name not in nodes), None):
            nodes[name] = claim.node
    return nodes
