"""What a new config starts from: the one that the lake runs on, and what it once had."""

import hashlib
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import msgspec
from cryptography import x509
from msgspec.structs import replace

from cubelake.config import LakeConfig, NodeConfig, Settings, SiteConfig, load_config, save_config
from cubelake.deploy.description import Description, Host
from cubelake.deploy.layout import ports_of
from cubelake.errors import BadRequest
from cubelake.host.files import write_whole

INSTALLED, REMOVED, REMOVED_NODES = "installed", "removed-sites.yaml", "removed-nodes.yaml"
History = dict[str, int]  # by digest. The latest has the highest number.
REMEDIES = {
    "secrets": "Copy `secret` from a gateway's machine, or delete it to make a new one",
    "authorities": "Take `tls` from a later backup, or delete it to make a new authority",
}


def running_config(folder: Path) -> LakeConfig | None:
    """The latest of the folder's own, which may be a backup's, and those fetched from machines.

    A machine that has no config yet, or could not be reached, leaves an empty file.
    A site stays new only if it is so in every config that lists it.
    """
    own = [load_config(path) for path in folder.glob("lake.yaml")]
    fetched = [path for path in sorted(folder.glob(f"{INSTALLED}/*.yaml")) if path.stat().st_size]
    if not (configs := [*own, *map(_load_fetched, fetched)]):
        return None
    created = {name for one in configs for name in one.sites if name not in one.new_sites}
    latest = max(configs, key=lambda one: one.serial)
    return replace(
        latest,
        new_sites={name: 1 for name in latest.sites if name not in created},
        secrets=joined(one.secrets for one in configs),
        authorities=joined(one.authorities for one in configs),
    )


def sites_so_far(
    folder: Path, earlier: LakeConfig, description: Description
) -> dict[str, SiteConfig]:
    """With removed sites, and removed nodes that return, since their disks may still have data."""
    sites, removed = _all_sites(folder, earlier), _removed_nodes(folder)
    for name in sorted(sites.keys() & description.sites.keys() & removed.keys()):
        back = _returning(removed[name], sites[name].nodes, description.sites[name].nodes)
        sites[name] = replace(sites[name], nodes=sites[name].nodes + _on_free_ports(back, sites))
    return sites


def remember_removed(folder: Path, earlier: LakeConfig, config: LakeConfig) -> None:
    """Notes the sites and nodes that the new config lacks. The latest nodes to go come first."""
    known, nodes = _all_sites(folder, earlier), _removed_nodes(folder)
    if sites := {name: site for name, site in known.items() if name not in config.sites}:
        save_config(replace(earlier, sites=sites, settings=Settings()), folder / REMOVED)
    for name in known.keys() & config.sites.keys():
        staying, gone = config.sites[name].nodes, list[NodeConfig]()
        for node in known[name].nodes + nodes.get(name, []):
            if not _is_succeeded(node, staying + gone):
                gone.append(node)
        nodes[name] = gone
    write_whole(folder / REMOVED_NODES, msgspec.yaml.encode(nodes, order="deterministic"))


def _all_sites(folder: Path, earlier: LakeConfig) -> dict[str, SiteConfig]:
    path = folder / REMOVED
    return (load_config(path).sites if path.exists() else {}) | earlier.sites


def _removed_nodes(folder: Path) -> dict[str, list[NodeConfig]]:
    if not (path := folder / REMOVED_NODES).exists():
        return {}
    try:
        return msgspec.yaml.decode(path.read_bytes(), type=dict[str, list[NodeConfig]])
    except (OSError, msgspec.MsgspecError) as error:
        raise BadRequest(f"cannot read {path}: {error}") from error


def _is_succeeded(node: NodeConfig, later: list[NodeConfig]) -> bool:
    """Whether one of those has taken the node's name, or one of its folders."""
    folders = {disk.data for disk in node.all_disks()}
    return any(
        other.name == node.name or any(disk.data in folders for disk in other.all_disks())
        for other in later
        if other.host == node.host
    )


def _returning(
    removed: list[NodeConfig], present: list[NodeConfig], entries: list[str | Host]
) -> list[NodeConfig]:
    """A node returns by its name. A host's further unnamed entries are the last to have left it."""
    wishes = [Host(host=entry) if isinstance(entry, str) else entry for entry in entries]
    removed = [node for node in removed if not _is_succeeded(node, present)]
    named = {(wish.host, wish.name) for wish in wishes}
    back = [node for node in removed if (node.host, node.name) in named]
    further = Counter(one.host for one in wishes) - Counter(one.host for one in present + back)
    bare = Counter(wish.host for wish in wishes if not (wish.name or wish.folders()))
    for host, count in (further & bare).items():
        back += [node for node in removed if node.host == host and node not in back][:count]
    return back


def _on_free_ports(nodes: list[NodeConfig], sites: dict[str, SiteConfig]) -> list[NodeConfig]:
    """A port that has gone to another process meanwhile becomes 0, so that a new one is chosen."""
    taken = {
        (process.host, port)
        for site in sites.values()
        for process in site.processes()
        for port in ports_of(process).values()
    }
    placed = []
    for node in nodes:
        placed.append(replace(node, port=0) if (node.host, node.port) in taken else node)
        taken.add((node.host, node.port))
    return placed


def _load_fetched(path: Path) -> LakeConfig:
    """Its names and folders may reach other machines' units, so they are checked as if typed."""
    config = load_config(path)
    try:
        for process in config.processes():
            msgspec.convert(replace(process, data=process.data or None), Host, from_attributes=True)
    except msgspec.ValidationError as error:
        raise BadRequest(f"cannot use the config {path}: {error}") from error
    return config


def joined(histories: Iterable[History]) -> History:
    return dict(sorted((pair for one in histories for pair in one.items()), key=lambda p: p[1]))


def require_latest(folder: Path, running: LakeConfig) -> None:
    """Keeps a restored folder from bringing back a secret or an authority that has been replaced.

    Each config lists the digests of all that the lake has had, and a deploy fetches the machines'.

    One that no config lists is new only if the folder's own config is up to date.
    """
    for kind, digest in _digests(folder).items():
        history = getattr(running, kind)
        own = joined(getattr(load_config(path), kind) for path in folder.glob("lake.yaml"))
        is_new = digest not in history and _latest(history) in (None, _latest(own))
        if digest != _latest(history) and not is_new:
            raise BadRequest(
                f"{folder} does not have the latest of the lake's {kind}, so it may come from an"
                f" old backup. Nothing was changed. {REMEDIES[kind]}"
            )


def with_latest(folder: Path, running: LakeConfig | None, config: LakeConfig) -> LakeConfig:
    histories = {}
    for kind, digest in _digests(folder).items():
        history = histories[kind] = dict(getattr(running, kind, {}))
        history.setdefault(digest, max(int(time.time()), max(history.values(), default=0) + 1))
    return replace(config, **histories)


def _latest(history: History) -> str | None:
    return max(history, key=history.__getitem__, default=None)


def _digests(folder: Path) -> dict[str, str]:
    """Of those that the folder has. An authority keeps its key when it is renewed."""
    found = {}
    if (secret := folder / "secret").exists():
        found["secrets"] = secret.read_bytes().strip()
    if (authority := folder / "tls" / "ca.pem").exists():
        key = x509.load_pem_x509_certificate(authority.read_bytes()).public_key()
        found["authorities"] = x509.SubjectKeyIdentifier.from_public_key(key).digest
    return {
        kind: hashlib.sha256(kind.encode() + own).hexdigest()[:16] for kind, own in found.items()
    }
