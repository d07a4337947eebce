"""From the shape that a user asks for to a config: names, ports and folders."""

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import msgspec

from cubelake.config import (
    FORMAT_VERSION,
    DiskConfig,
    GatewayConfig,
    LakeConfig,
    MemberConfig,
    NodeConfig,
    Settings,
    SiteConfig,
    TlsConfig,
)
from cubelake.errors import BadRequest
from cubelake.local.ports import HOST, reserve_port

SITES = ("kestrel", "orca", "lynx")
NODES = 3
GATEWAYS = 2
ETCD_MEMBERS = 3


@dataclass(frozen=True, kw_only=True)
class Shape:
    """What is None stays as it was, or takes its default in a new cluster. Counts are per site."""

    sites: Sequence[str] | None = None
    nodes: int | None = None
    disks: int | None = None  # of each node
    flash_disks: int | None = None  # of each node, beside those
    gateways: int | None = None
    # etcd outlives a lost machine. That gains nothing on a single one, so choose it only to
    # rehearse a real site. See journal/catalog-as-a-log.md.
    catalog: Literal["embedded", "etcd"] | None = None
    copies: int | None = None
    capacity: int | None = None  # bytes of each disk
    flash_capacity: int | None = None  # bytes of each flash disk, if that differs
    tls: bool | None = None
    settings: Mapping[str, Any] = field(default_factory=dict)


def lay_out(folder: Path, shape: Shape, before: LakeConfig | None) -> LakeConfig:
    """The config for `shape`. Whatever `before` holds keeps its name, ports and folder."""
    shape = _completed(shape, before)
    assert shape.sites
    sites = before.sites if before else {}
    return LakeConfig(
        version=FORMAT_VERSION,
        sites=sites | {name: _site(folder, name, shape, sites.get(name)) for name in shape.sites},
        secret_file=str(folder / "secret"),
        tls=TlsConfig(folder=str(folder / "tls")) if shape.tls else None,
        settings=_settings(before.settings if before else Settings(), shape.settings),
        routes=before.routes if before else {},
        sign_in=before.sign_in if before else None,
        revisions=before.revisions if before else {},
        moves=before.moves if before else {},
        written=before.written if before else 0,
    )


def _completed(shape: Shape, before: LakeConfig | None) -> Shape:
    """Check the shape, and fill in what holds for the whole federation."""
    for name in shape.sites or ():
        if not re.fullmatch(r"[a-z][a-z0-9_]{0,31}", name):
            raise BadRequest(f"{name!r} is no site name: use a-z, 0-9 and _, a letter first")
    for name in ("nodes", "disks", "gateways", "copies", "capacity", "flash_capacity"):
        if getattr(shape, name) is not None and getattr(shape, name) < 1:
            raise BadRequest(f"{name} must be at least 1")
    if (shape.flash_disks or 0) < 0:
        raise BadRequest("flash_disks must be at least 0")
    found: dict[str, Any] = {"sites": SITES, "catalog": "embedded", "tls": False}
    if before:
        etcd = any(site.members for site in before.sites.values())
        found = {
            "sites": list(before.sites),
            "catalog": "etcd" if etcd else "embedded",
            "tls": before.tls is not None,
        }
        for name in ("catalog", "tls"):
            if getattr(shape, name) not in (None, found[name]):
                raise BadRequest(f"this cluster was made with {name}={found[name]}, which is fixed")
    return Shape(**vars(shape) | {k: v for k, v in found.items() if not getattr(shape, k)})


def _site(folder: Path, site: str, shape: Shape, before: SiteConfig | None) -> SiteConfig:
    def added(role: str, existing: Sequence[object], wanted: int) -> list[dict[str, Any]]:
        if wanted < len(existing):
            raise BadRequest(f"{site} has {len(existing)} {role}s, and `up` never removes any")
        names = [f"{site}-{role}-{n + 1}" for n in range(len(existing), wanted)]
        return [
            {"name": n, "host": HOST, "port": reserve_port(), "data": str(folder / "data" / n)}
            for n in names
        ]

    has_one_disk = shape.nodes == 1 == (shape.disks or 1)
    old = before or SiteConfig(gateways=[], nodes=[], copies=1 if has_one_disk else 3)
    usual = Counter(disk.flash for node in old.nodes[-1:] for disk in node.all_disks())
    disks = shape.disks or usual[False] or 1
    flash_disks = usual[True] if shape.flash_disks is None else shape.flash_disks
    gateways = added("gateway", old.gateways, shape.gateways or len(old.gateways) or GATEWAYS)
    nodes = added("node", old.nodes, shape.nodes or len(old.nodes) or NODES)
    members = added("catalog", old.members, ETCD_MEMBERS if shape.catalog == "etcd" else 0)
    config = SiteConfig(
        gateways=old.gateways + [GatewayConfig(**g, peer_port=reserve_port()) for g in gateways],
        nodes=[_with_disks(node, shape.disks, shape.flash_disks) for node in old.nodes]
        + [_with_disks(NodeConfig(**node), disks, flash_disks, is_new=True) for node in nodes],
        members=old.members
        + [
            MemberConfig(**m, peer_port=reserve_port(), control_port=reserve_port())
            for m in members
        ],
        copies=shape.copies or old.copies,
        log=old.log,
    )
    if not config.members:
        config.sqlite = str(folder / "data" / f"{site}-catalog" / "catalog.sqlite")
    if shape.capacity:
        config.nodes = [msgspec.structs.replace(n, capacity=shape.capacity) for n in config.nodes]
    if shape.flash_capacity:
        config.nodes = [_with_flash_capacity(node, shape.flash_capacity) for node in config.nodes]
    if len(config.disks()) < config.least_copies:
        raise BadRequest(f"{config.copies} copies need at least {config.least_copies} nodes")
    return config


def _with_disks(
    node: NodeConfig, disks: int | None, flash_disks: int | None, *, is_new: bool = False
) -> NodeConfig:
    """They are NODE-disk-1, NODE-flash-1 and so on, in folders beside each other."""
    folder = Path(node.all_disks()[0].data)

    def numbered(kind: str, number: int) -> DiskConfig:
        name = f"{node.name}-{kind}-{number}"
        return DiskConfig(name, str(folder.with_name(name)), flash=kind == "flash")

    had, added = node.disks or [numbered("disk", 1)], list[DiskConfig]()
    if node.data and not is_new:
        had[0].data = node.data
    for kind, wanted in (("disk", disks), ("flash", flash_disks)):
        count = sum(disk.flash == (kind == "flash") for disk in had)
        if wanted is not None and wanted < count:
            noun = "flash disks" if kind == "flash" else "disks"
            raise BadRequest(f"{node.name} has {count} {noun}, and `up` never removes any")
        added += [numbered(kind, number + 1) for number in range(count, wanted or 0)]
    return msgspec.structs.replace(node, data="", disks=had + added) if added else node


def _with_flash_capacity(node: NodeConfig, capacity: int) -> NodeConfig:
    disks = [msgspec.structs.replace(d, capacity=capacity) if d.flash else d for d in node.disks]
    return msgspec.structs.replace(node, disks=disks)


def _settings(before: Settings, changes: Mapping[str, Any]) -> Settings:
    known = msgspec.structs.asdict(before)
    for name in changes:
        if name not in known:
            raise BadRequest(f"no setting is named {name!r}; there are {', '.join(known)}")
    try:
        lists = {
            name: msgspec.yaml.decode(value)
            for name, value in changes.items()
            if isinstance(value, str) and value.startswith("[")
        }
        return msgspec.convert({**known, **changes, **lists}, Settings, strict=False)
    except msgspec.MsgspecError as error:
        raise BadRequest(f"bad setting: {error}") from error
