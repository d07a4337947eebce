"""What a new config means for a federation that runs on an earlier one."""

from cubelake.config import LakeConfig
from cubelake.errors import BadRequest
from cubelake.security.federation.description import Description, Host


def revision_after(earlier: LakeConfig, config: LakeConfig) -> int:
    """It rises with each change that a gateway must not miss, so that it can tell if it has.

    A further site speaks for itself, and so can be added while an earlier release still runs.
    """
    stores = {name: site.store for name, site in config.sites.items()}
    is_same = all(stores.get(name) == site.store for name, site in earlier.sites.items())
    return earlier.revision + (not is_same or config.sign_in != earlier.sign_in)


def require_folders_kept(description: Description, earlier: LakeConfig, config: LakeConfig) -> None:
    """Refuses to give a node another folder by default, where it would start without its fields."""
    for name in earlier.sites.keys() & config.sites.keys():
        before, nodes = earlier.sites[name].nodes, config.sites[name].nodes
        folders = {(node.name, node.host): node.data for node in before}
        named = {(w.host, w.data) for w in description.sites[name].nodes if isinstance(w, Host)}
        in_use = {(node.host, node.data) for node in nodes}
        for node in nodes:
            old = folders.get((node.name, node.host), node.data)
            if (node.host, old) not in in_use and (node.host, node.data) not in named:
                raise BadRequest(
                    f"{node.name} keeps its fields in {old}, and would start empty in {node.data}."
                    f" Nothing was changed. Give the node its own `data`: {old} to leave it there,"
                    " or the new folder once you have stopped it and moved its files"
                )
