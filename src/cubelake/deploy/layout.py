"""Gives each described process a name, ports and a data folder."""

import itertools
import re
from collections import Counter, defaultdict
from pathlib import PurePath
from typing import NamedTuple

from cubelake.config import (
    FORMAT_VERSION,
    DiskConfig,
    GatewayConfig,
    LakeConfig,
    MemberConfig,
    NodeConfig,
    SiteConfig,
    TlsConfig,
)
from cubelake.deploy.description import Description, Host, SiteHosts
from cubelake.errors import BadRequest
from cubelake.security.provider import check_config

Process = GatewayConfig | NodeConfig | MemberConfig
ETCD_MEMBERS = 3
# From a machine's first port on, each role's first process has its own. So their ports do not
# depend on the order of their arrival, which a folder from a backup may not know.
OWN_PORTS: dict[type, range] = {
    GatewayConfig: range(2),
    NodeConfig: range(2, 3),
    MemberConfig: range(3, 6),
}
FURTHER_PORTS = 6


class _Machine(NamedTuple):
    host: str
    bind: str | None
    domain: str


def lay_out(description: Description, earlier: dict[str, SiteConfig]) -> LakeConfig:
    """A process that `earlier` knows keeps its ports, so the others can go on running."""
    planner = _Planner(description, earlier)
    config = LakeConfig(
        version=FORMAT_VERSION,
        sites={name: planner.site(name, site) for name, site in description.sites.items()},
        secret_file=f"{description.config}/secret",
        tls=TlsConfig(folder=f"{description.config}/tls"),
        settings=description.settings,
        sign_in=description.sign_in,
    )
    if config.sign_in:
        check_config(config.sign_in, list(config.sites))
    for name, count in Counter(process.name for process in config.processes()).items():
        if count > 1:
            raise BadRequest(f"{count} processes are named {name!r}")
    config.check_disks()
    _refuse_shared_folders(config)
    config.check_log()
    config.check_cache_rules()
    return config


class _Planner:
    def __init__(self, description: Description, earlier: dict[str, SiteConfig]) -> None:
        self._description = description
        self._earlier = earlier
        self._kept: dict[tuple[str, str], dict[str, int]] = {}
        self._taken: defaultdict[str, set[int]] = defaultdict(set)
        for process in (one for site in earlier.values() for one in site.processes()):
            self._kept[process.name, process.host] = ports = ports_of(process)
            self._taken[process.host].update(ports.values())

    def site(self, name: str, site: SiteHosts) -> SiteConfig:
        gateways = self._place(GatewayConfig, name, "gateway", site.gateways)
        nodes = self._place(NodeConfig, name, "node", site.nodes)
        if (disks := sum(len(node.all_disks()) for node in nodes)) < site.copies:
            kind = "disks" if disks > len(nodes) else "nodes"
            raise BadRequest(f"{name} has {disks} {kind} for {site.copies} copies")
        if site.catalog is not None:
            members = self._place(MemberConfig, name, "catalog", site.catalog)
        elif name in self._earlier:  # Members cannot move without a pause of the site.
            members = self._earlier[name].members
        else:
            members = self._place(MemberConfig, name, "catalog", _catalog_hosts(gateways, nodes))
        if not members and len({gateway.host for gateway in gateways}) > 1:
            raise BadRequest(f"{name} has gateways on several hosts, so it needs `catalog` hosts")
        return SiteConfig(
            gateways=gateways,
            nodes=nodes,
            members=members,
            sqlite=None if members else f"{self._description.data}/{name}-catalog.sqlite",
            copies=site.copies,
            log=site.log,
        )

    def _place(self, kind: type, site: str, role: str, entries: list[str | Host]) -> list:
        wishes, inherited = _named(f"{site}-{role}", entries), {}
        if kind is NodeConfig:
            wishes = self._names_to_keep(site, wishes)
            inherited = self._folders_to_keep(site, wishes)
        # A machine fails as a whole, so the domain that one of its nodes names is the others' too.
        domains = {wish.host: wish.domain for _, wish in reversed(wishes) if wish.domain}
        placed = []
        for name, wish in wishes:
            domain = wish.domain or domains.get(wish.host, wish.host)
            if wish.disks and (wish.data or kind is not NodeConfig):
                raise BadRequest(f"{name} cannot have `disks`: they are for a node without `data`")
            storage = {"domain": domain, "capacity": wish.capacity, "disks": _disks(name, wish)}
            folder = wish.data or inherited.get(name) or f"{self._description.data}/{name}"
            placed.append(
                kind(
                    name=name,
                    host=wish.host,
                    bind=wish.bind,
                    data="" if wish.disks else folder,
                    **self._ports(kind, name, wish.host),
                    **(storage if kind is NodeConfig else {}),
                )
            )
        return placed

    def _names_to_keep(self, site: str, wishes: list[tuple[str, Host]]) -> list[tuple[str, Host]]:
        """By default a node is named by its place in the list, but it keeps its name for life."""
        earlier = self._earlier[site].nodes if site in self._earlier else []
        names: dict[int, str] = {}
        for host in dict.fromkeys(wish.host for _, wish in wishes):
            names |= _hand_on_names(
                f"{site}-node-{host}",
                PurePath(self._description.data),
                {node.name: node.all_disks()[0].data for node in earlier if node.host == host},
                {at: one for at, one in enumerate(wishes) if one[1].host == host},
            )
        return [(names[at], wish) for at, (_, wish) in enumerate(wishes)]

    def _folders_to_keep(self, site: str, wishes: list[tuple[str, Host]]) -> dict[str, str]:
        """By default a folder is named after its node, but it stays when the node is renamed."""
        earlier = self._earlier[site].nodes if site in self._earlier else []
        root = PurePath(self._description.data)
        by_default = [node for node in earlier if PurePath(node.data).parent == root]
        folders: dict[str, str] = {}
        for host in dict.fromkeys(wish.host for _, wish in wishes):
            wanted = {name: wish for name, wish in wishes if wish.host == host}
            before = {node.name: node.data for node in by_default if node.host == host}
            folders |= _hand_on_folders(host, before, wanted)
        return folders

    def _ports(self, kind: type, name: str, host: str) -> dict[str, int]:
        kept = self._kept.get((name, host), {})
        return {
            field: kept.get(field) or self._free_port(kind, host) for field in _port_fields(kind)
        }

    def _free_port(self, kind: type, host: str) -> int:
        taken, first = self._taken[host], self._description.first_port
        offsets = itertools.chain(OWN_PORTS[kind], itertools.count(FURTHER_PORTS))
        port = next(first + offset for offset in offsets if first + offset not in taken)
        taken.add(port)
        return port


def _disks(node: str, wish: Host) -> list[DiskConfig]:
    """Named by their paths, so that a name does not shift when the list changes."""
    return [
        DiskConfig(
            one.name or "-".join([node, *PurePath(one.data).parts[1:]]),
            one.data,
            one.capacity,
            one.flash,
        )
        for one in wish.listed_disks()
    ]


def _refuse_shared_folders(config: LakeConfig) -> None:
    """As when nodes are joined, and the entry of one of them is left in."""
    users: dict[tuple[str, PurePath], NodeConfig] = {}
    for _, node, disk in config.disks():
        first = users.setdefault((node.host, PurePath(disk.data)), node)
        if first is not node and (first.disks or node.disks):
            raise BadRequest(f"both {first.name} and {node.name} would use {disk.data}")


def _hand_on_names(
    first: str, root: PurePath, before: dict[str, str], wanted: dict[int, tuple[str, Host]]
) -> dict[int, str]:
    """On one host, a name stays with its folder. `wanted` is by place in the list.

    A running unit and a drain both go by name, so a name that shifted would stop the wrong disk.
    """
    names = {at: wish.name for at, (_, wish) in wanted.items() if wish.name}
    by_folder = {
        PurePath(folder): name
        for name, folder in before.items()
        if re.fullmatch(rf"{re.escape(first)}(-\d+)?", name) and name not in names.values()
    }
    for at, (_, wish) in wanted.items():
        # Nodes that are joined take the first of their names.
        if had := [name for one in wish.folders() if (name := by_folder.pop(PurePath(one), None))]:
            names.setdefault(at, min(had))
    left = [name for folder, name in by_folder.items() if folder.parent == root]
    bare = [at for at, (_, wish) in wanted.items() if not (wish.name or wish.folders())]
    new = [at for at in wanted if names.get(at) not in before]
    if len(bare) >= len(left):
        names |= zip(bare, left, strict=False)
    elif bare and len(new) < len(left):
        raise BadRequest(
            f"it is not clear which of the nodes {', '.join(left)} should go: give each one that"
            f" stays its name, as in {{host: {wanted[bare[0]][1].host}, name: {left[-1]}}}"
        )
    names = {at: name for at, (name, _) in wanted.items() if name not in names.values()} | names
    taken = {*before, *names.values()}
    unused = (name for n in itertools.count(2) if (name := f"{first}-{n}") not in taken)
    return {at: names.get(at) or next(unused) for at in wanted}


def _hand_on_folders(host: str, before: dict[str, str], wanted: dict[str, Host]) -> dict[str, str]:
    """On one host, a node that stays keeps its folder, and new nodes get those of nodes that go."""
    claimed = {folder for wish in wanted.values() for folder in wish.folders()}
    kept, left = {}, []
    for name, folder in before.items():
        if folder in claimed:
            continue
        if name in wanted:
            kept[name] = folder
        else:
            left.append(folder)
    new = [name for name, wish in wanted.items() if name not in kept and not wish.folders()]
    if new and left and len(new) != len(left):
        raise BadRequest(
            f"{host} gains the nodes {', '.join(new)} and loses those in {', '.join(left)}:"
            " give each new one its `data`, so that a renamed node keeps its disk"
        )
    return kept | dict(zip(new, left, strict=False))


def _catalog_hosts(gateways: list[GatewayConfig], nodes: list[NodeConfig]) -> list[str | Host]:
    """Chooses three hosts, in different failure domains if it can, or none if there are fewer."""
    machines: dict[str, _Machine] = {}
    for node in nodes:
        machines.setdefault(node.host, _Machine(node.host, node.bind, node.domain or node.host))
    for gateway in gateways:
        machines.setdefault(gateway.host, _Machine(gateway.host, gateway.bind, gateway.host))
    if len(machines) < ETCD_MEMBERS:
        return []
    taken: Counter[str] = Counter()
    rank = {}
    for machine in machines.values():
        rank[machine] = taken[machine.domain]  # The first of each domain comes before any second.
        taken[machine.domain] += 1
    chosen = sorted(rank, key=rank.__getitem__)[:ETCD_MEMBERS]
    return [Host(host=machine.host, bind=machine.bind) for machine in chosen]


def _named(prefix: str, entries: list[str | Host]) -> list[tuple[str, Host]]:
    named = []
    seen: Counter[str] = Counter()
    for entry in entries:
        wish = Host(host=entry) if isinstance(entry, str) else entry
        seen[wish.host] += 1
        repeat = f"-{seen[wish.host]}" if seen[wish.host] > 1 else ""
        named.append((wish.name or f"{prefix}-{wish.host}{repeat}", wish))
    return named


def ports_of(process: Process) -> dict[str, int]:
    return {field: getattr(process, field) for field in _port_fields(type(process))}


def _port_fields(kind: type[Process]) -> list[str]:
    return [field for field in kind.__struct_fields__ if field.endswith("port")]
