"""The rule for whether copies, shards and the catalog's log lie far enough apart. No I/O.

Disks fail together by node, by machine and by failure domain. Data must survive the loss of the
largest such group of which the site has more than one. See journal/spreading.md.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol, TypeVar

from cubelake.config import DiskConfig, NodeConfig, SiteConfig


class Location(NamedTuple):
    """The groups that a disk belongs to, from the largest to the disk itself."""

    domain: str
    host: str
    node: str
    disk: str


class HasLocation(Protocol):
    @property
    def location(self) -> Location: ...


T = TypeVar("T", bound=HasLocation)
LEVELS = range(len(Location._fields))


class Breadth(NamedTuple):
    """How many groups of each kind some disks belong to."""

    domains: int
    hosts: int
    nodes: int
    disks: int

    @classmethod
    def of(cls, disks: Iterable[HasLocation]) -> "Breadth":
        return cls.of_locations([disk.location for disk in disks])

    @classmethod
    def of_locations(cls, locations: Collection[Location]) -> "Breadth":
        counts = [len(set(groups)) for groups in zip(*locations, strict=True)]
        return cls(*counts or (0, 0, 0, 0))

    def for_copies(self, copies: int) -> "Breadth":
        """Returns the most that so many copies can have on these disks."""
        return Breadth(*[min(count, copies) for count in self])

    def covers(self, other: "Breadth") -> bool:
        return all(own >= needed for own, needed in zip(self, other, strict=True))


def spread(candidates: Sequence[T], beside: Sequence[T], wanted: int) -> list[T]:
    """Returns so many of the first candidates, as far from each other and `beside` as possible."""
    chosen: list[T] = []
    for level in LEVELS:
        taken = {one.location[level] for one in (*beside, *chosen)}
        for one in candidates:
            if len(chosen) >= wanted:
                return chosen
            if one.location[level] not in taken:
                chosen.append(one)
                taken.add(one.location[level])
    return chosen


def failure_domains(locations: Mapping[str, Location], staying: Collection[str]) -> dict[str, str]:
    """Returns each disk's group, of the largest kind of which the staying disks have several."""
    several = (level for level in LEVELS if len({locations[name][level] for name in staying}) > 1)
    level = next(several, LEVELS[-1])
    return {name: location[level] for name, location in locations.items()}


def domains_of_nodes(site: SiteConfig) -> dict[str, str]:
    """Returns the failure domain that counts for each node.

    If the nodes are on several machines, domains that share a machine count as one.
    """
    domains = {node.name: site.domain_of(node) for node in site.nodes}
    first_on = {node.host: node.name for node in reversed(site.nodes)}
    for node in site.nodes if len(first_on) > 1 else ():
        if (own := domains[node.name]) != (first := domains[first_on[node.host]]):
            domains = {name: first if one == own else one for name, one in domains.items()}
    locations = {n.name: Location(domains[n.name], n.host, n.name, n.name) for n in site.nodes}
    return failure_domains(locations, staying=locations)


def flash_tier(site: SiteConfig) -> frozenset[str]:
    """Returns the disks that hold data only until it is in a deep stripe.

    There are none unless the other disks alone can keep copies as far apart as the site can.
    """
    domains = domains_of_nodes(site)

    def breadth(disks: Sequence[tuple[NodeConfig, DiskConfig]]) -> Breadth:
        locations = [Location(domains[n.name], n.host, n.name, disk.name) for n, disk in disks]
        return Breadth.of_locations(locations).for_copies(site.copies)

    others = [(node, disk) for node, disk in site.disks() if not disk.flash]
    suffice = breadth(others).covers(breadth(site.disks()))
    return frozenset(disk.name for _, disk in site.disks() if disk.flash and suffice)


def fatal_domain(domains: Iterable[str], spare: int) -> str | None:
    """Returns a domain that has more of some data's disks than the `spare` ones that it can lose.

    Data with no disk to spare has none, since spreading it would not save it.
    """
    fullest = Counter(domains).most_common(1)
    return next((domain for domain, count in fullest if 0 < spare < count), None)
