"""Which nodes hold the catalog's log, and which should. No I/O.

The log itself names its holders, and each entry goes to those that the entries before it name.
So while a holder keeps running, a gateway that starts needs no other node:
see recovery_quorum.py, and journal/log-holders.md.
The other disks take turns to keep spare copies, in case every holder is set back to a snapshot.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence

from cubelake.catalog.log.recovery_quorum import Quorum
from cubelake.catalog.storage_view import StorageView
from cubelake.config import SiteConfig
from cubelake.membership.node_link import NodeLink

HOLDERS = 5  # Three may fail at once, as in the widest stripes, and a quorum is left.
SPARE_COPIES = 2  # of each entry, so that one answers while a machine is dead


def holders_of(view: StorageView, nodes: Mapping[str, NodeLink], quorum: int) -> list[NodeLink]:
    """Returns the nodes that may be given the next entry.

    That is every node if the config has too few of those that the catalog names.
    """
    if view.log_holders:
        named = [nodes[name] for name in view.log_holders if name in nodes]
    else:  # Format 4 names the others, and ignores its list unless a node is left to spare.
        named = [node for node in nodes.values() if node.name not in view.retired]
        quorum += 1
    return named if Quorum.of(quorum, nodes.values()).is_met_by(named) else list(nodes.values())


def reserves_among(holders: Sequence[NodeLink], wishes: int) -> list[NodeLink]:
    """Returns the hard disks, if flash gives as many holders as are wanted, on all their machines.

    They take an entry only if flash fails, since each would cost them three seeks.
    """
    flash = [node for node in holders if node.is_flash]
    suffices = len(flash) >= (wishes or HOLDERS) and machines_of(flash) == machines_of(holders)
    return [node for node in holders if suffices and not node.is_flash]


class SpareKeepers:
    """The disks that hold no log, in turn. Machines that have a holder are used last.

    Only flash is used if there is enough, since each entry waits for these syncs too.
    """

    def __init__(
        self,
        answering: Sequence[NodeLink],
        holders: Sequence[NodeLink],
        written_off: Container[str],
    ) -> None:
        disks = defaultdict[tuple[str, str], list[NodeLink]](list)
        for node in itertools.filterfalse(set(holders).__contains__, answering):
            if node.name not in written_off:
                disks[_machine_of(node)].append(node)
        flash = {one: own for one in disks if (own := [n for n in disks[one] if n.is_flash])}
        used, taken = flash if len(flash) >= SPARE_COPIES else disks, machines_of(holders)
        self._ranks = [
            [itertools.cycle(used[one]) for one in used if (one in taken) == is_taken]
            for is_taken in (False, True)
        ]

    def take_turn(self) -> list[NodeLink]:
        """Returns those for the next entry, each on a machine of its own."""
        chosen: list[NodeLink] = []
        for machines in self._ranks:
            for _ in range(min(len(machines), SPARE_COPIES - len(chosen))):
                machines.append(machines.pop(0))
                chosen.append(next(machines[-1]))
        return chosen


def machines_of(nodes: Iterable[NodeLink]) -> set[tuple[str, str]]:
    return set(map(_machine_of, nodes))


def _machine_of(node: NodeLink) -> tuple[str, str]:
    return node.domain, node.section.host


def choose_holders(
    site: SiteConfig,
    nodes: Sequence[NodeLink],
    present: Container[str],
    is_fit: Callable[[NodeLink], bool],
) -> list[str]:
    """Returns the sorted names of the nodes that should hold the log.

    Those that the config asks for come first. The rest are spread over failure domains and hosts.
    Flash is preferred, and so are the store's hosts, since a site that starts needs those anyway.
    Hard disks of the same machines are added until the site would outlive all its flash.
    """
    store_hosts = {one.host for one in site.members or site.gateways}
    others = sorted(nodes, key=lambda node: node.name not in present)
    fit = dict.fromkeys(filter(is_fit, others))
    chosen: list[NodeLink] = []
    domains, hosts = Counter[str](), Counter[str]()

    def crowding(node: NodeLink) -> tuple[int, bool, int, bool, bool]:
        host = node.section.host
        is_away = host not in store_hosts
        return domains[node.domain], node not in fit, hosts[host], not node.is_flash, is_away

    def add_one_of(candidates: Sequence[NodeLink]) -> None:
        if candidates:
            chosen.append(node := min(candidates, key=crowding))
            others.remove(node)
            fit.pop(node, None)
            domains[node.domain] += 1
            hosts[node.section.host] += 1

    for wish in site.log:
        add_one_of([node for node in fit if wish in _names_of(node)])
    while fit and len(chosen) < (len(site.log) or HOLDERS):
        add_one_of(list(fit))
    # Naming a node again needs a quorum. So an unfit one stays if no other could be spared.
    with_spare = Quorum.of(site.log_quorum + 1, nodes)
    while others and not with_spare.is_met_by(chosen):
        add_one_of(others)
    without_flash, machines = Quorum.of(site.log_quorum, nodes), machines_of(chosen)
    for node in sorted(fit, key=lambda node: _machine_of(node) not in machines):
        hard = [one for one in chosen if not one.is_flash]
        if len(hard) == len(chosen) or without_flash.is_met_by(hard):
            break
        if not node.is_flash and all(node.domain != one.domain for one in hard):
            chosen.append(node)
    return sorted(node.name for node in chosen)


def _names_of(node: NodeLink) -> tuple[str, str, str]:
    return node.name, node.section.name, node.section.host
