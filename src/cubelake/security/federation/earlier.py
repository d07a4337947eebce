"""What a new config starts from: the one that the lake runs on, and the sites that it once had."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from cubelake.config import LakeConfig, SiteConfig, load_config, save_config
from cubelake.errors import BadRequest
from cubelake.security.federation.description import Host
from cubelake.security.federation.replaced import joined

INSTALLED, REMOVED = "installed", "removed-sites.yaml"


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


def sites_so_far(folder: Path, earlier: LakeConfig) -> dict[str, SiteConfig]:
    """With those that were removed, whose disks remember their ports and folders."""
    path = folder / REMOVED
    return (load_config(path).sites if path.exists() else {}) | earlier.sites


def remember_removed_sites(folder: Path, earlier: LakeConfig, config: LakeConfig) -> None:
    known = sites_so_far(folder, earlier)
    if removed := {name: site for name, site in known.items() if name not in config.sites}:
        save_config(replace(earlier, sites=removed), folder / REMOVED)


def _load_fetched(path: Path) -> LakeConfig:
    """Its names and folders may reach other machines' units, so they are checked as if typed."""
    config = load_config(path)
    try:
        for process in config.processes():
            msgspec.convert(replace(process, data=process.data or None), Host, from_attributes=True)
    except msgspec.ValidationError as error:
        raise BadRequest(f"cannot use the config {path}: {error}") from error
    return config
