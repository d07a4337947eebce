"""`serve`: one process of a federation."""

import faulthandler
import gc
import os
from collections.abc import Coroutine
from pathlib import Path

import click

from cubelake.cli.options import config_argument
from cubelake.config import GatewayConfig, LakeConfig, load_config
from cubelake.host.extras import require_servers


@click.command()
@config_argument
@click.argument("name")
def serve(config: Path, name: str) -> None:
    """Run one gateway, node or catalog member.

    NAME is one of the processes in the file CONFIG. It runs until SIGTERM.
    """
    require_servers()
    gc.disable()  # Modules are no garbage, and looking through them takes a sixth of a start.
    import resource

    from cubelake.host.buffers import keep_freed_memory
    from cubelake.runtime import Runtime

    lake = load_config(config)
    role = lake.locate(name).role
    _require_fit_folder(lake, name)
    # Nodes keep their volumes open and gateways their clients; the usual 1,024 is too few.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most_files != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    keep_freed_memory()
    faulthandler.enable(2)  # A fatal signal leaves its name and the threads' stacks in the log.
    serving = _serving(role, config.resolve(), name)
    gc.freeze()
    gc.enable()
    Runtime().run(serving)


def _is_strict() -> bool:
    """A local cluster is for trying things out. It runs anywhere, and its status warns."""
    from cubelake.host.file_systems import IN_LOCAL_CLUSTER

    return IN_LOCAL_CLUSTER not in os.environ


def _require_fit_folder(lake: LakeConfig, name: str) -> None:
    """A node judges each of its disks by itself."""
    from cubelake.host.file_systems import require_fit

    site, role, section = lake.locate(name)
    kept = lake.sites[site].sqlite if isinstance(section, GatewayConfig) else section.data
    if kept and role != "node" and _is_strict():
        require_fit(name, Path(kept), lake.settings.zfs_syncs)


def _serving(role: str, config: Path, name: str) -> Coroutine[None, None, None]:
    """A process loads only the code of its own role."""
    if role == "node":
        from cubelake.host.deleted_files import keep_collecting
        from cubelake.node import server as node

        keep_collecting()
        return node.serve(config, name, strict=_is_strict())
    if role == "catalog":
        from cubelake.catalog import supervisor

        return supervisor.serve(config, name)
    from cubelake.frontends.attach import attach_frontends
    from cubelake.gateway import server as gateway
    from cubelake.grib.codes import keep_eccodes_geometry

    keep_eccodes_geometry()
    return gateway.serve(config, name, attach_frontends)
