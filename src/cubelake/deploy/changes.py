"""What a new config means for a federation that runs on an earlier one."""

import time

from cubelake.config import LakeConfig, SiteConfig
from cubelake.deploy.description import Description, Host
from cubelake.errors import BadRequest


def revisions_after(earlier: LakeConfig, config: LakeConfig) -> dict[str, int]:
    """A site's rises with each change that its gateways must not miss.

    A further disk, node or gateway is none, and a further site speaks for itself. It rises at least
    to the time, since `earlier` may come from a backup.
    """
    concerns_all = (
        config.sign_in != earlier.sign_in or not earlier.sites.keys() <= config.sites.keys()
    )
    revisions = dict(earlier.revisions)
    for name, before in earlier.sites.items():
        site = config.sites.get(name, before)
        if concerns_all or site.store != before.store or _has_lost_any(before, site):
            revisions[name] = _next_number(earlier)
    return revisions


def departures_after(earlier: LakeConfig, config: LakeConfig) -> dict[str, int]:
    """By these a rescue learns of a gateway that came and went without its catalog's knowledge."""
    return earlier.departures | {
        name: config.revisions.get(name, 0)
        for name, site in config.sites.items()
        if {one.name for one in earlier.sites.get(name, site).gateways}
        - {one.name for one in site.gateways}
    }


def written_after(earlier: LakeConfig, config: LakeConfig) -> int:
    """By this a config from a restored folder, whose revisions are old, shows that it is new."""
    is_same = config.fingerprint() == earlier.fingerprint()
    return earlier.written if is_same else max([_next_number(earlier), *config.revisions.values()])


def _next_number(earlier: LakeConfig) -> int:
    return max(earlier.serial + 1, int(time.time()))


def _has_lost_any(before: SiteConfig, after: SiteConfig) -> bool:
    """A process or a disk."""
    had, has = ({d.name for node in site.nodes for d in node.disks} for site in (before, after))
    alone, joined = (
        {n.name for n in before.nodes if n.data},
        {n.name for n in after.nodes if n.disks},
    )
    return bool(_addresses(before) - _addresses(after) or had - has or alone & joined)


def _addresses(site: SiteConfig) -> set[tuple[str, int]]:
    return {(process.host, process.port) for process in site.processes()}


def require_store_kept(name: str, before: SiteConfig, after: SiteConfig) -> None:
    if after.store != before.store:
        raise BadRequest(
            f"{name} keeps its catalog in {before.store}, and would look for it in {after.store}."
            f" Nothing was changed. To move it, run `cubelake catalog move HOSTS DIR {name}`"
        )


def require_folders_kept(
    description: Description, earlier: dict[str, SiteConfig], config: LakeConfig
) -> None:
    """Refuses to give a node another folder by default, where it would start without its fields."""
    for name in earlier.keys() & config.sites.keys():
        before, nodes = earlier[name].nodes, config.sites[name].nodes
        folders = {(node.name, node.host): node.data for node in before}
        wishes = [wish for wish in description.sites[name].nodes if isinstance(wish, Host)]
        named = {(wish.host, folder) for wish in wishes for folder in wish.folders()}
        in_use = {(node.host, disk.data) for node, disk in config.sites[name].disks()}
        kept = {disk.data for _, disk in earlier[name].disks()} & {folder for _, folder in in_use}
        if (
            not kept
            and not in_use <= named
            and folders.keys().isdisjoint((n.name, n.host) for n in nodes)
        ):
            raise BadRequest(
                f"{name} would keep none of its nodes' folders, and find no data. Nothing was"
                " changed. If its hosts have new names, give each node its present folder, as in"
                f" {{host: {nodes[0].host}, data: {before[0].all_disks()[0].data}}}. To change"
                " machines, add the new nodes and drain the old ones first. If all are lost, give"
                " each new node a `data` of its own"
            )
        for node in nodes:
            old = folders.get((node.name, node.host), node.data)
            if old and node.disks and (node.host, old) not in in_use:
                raise BadRequest(
                    f"{node.name} keeps its fields in {old}, which is not among its `disks`."
                    " Nothing was changed. List it too, and drain it if it is to go"
                )
            if not (old or node.disks or (node.host, node.data) in named):
                raise BadRequest(
                    f"{node.name} has `disks`, and would start empty in {node.data}."
                    " Nothing was changed. List its disks"
                )
            if old and (node.host, old) not in in_use and (node.host, node.data) not in named:
                raise BadRequest(
                    f"{node.name} keeps its fields in {old}, and would start empty in {node.data}."
                    f" Nothing was changed. Give the node its own `data`: {old} to leave it there,"
                    " or the new folder once you have stopped it and moved its files"
                )
