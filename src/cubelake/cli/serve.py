"""`serve`: one process of a federation."""

import importlib
from pathlib import Path

import click

from cubelake.config import load_config

SERVERS = {
    "gateway": "cubelake.gateway.server",
    "node": "cubelake.node.server",
    "catalog": "cubelake.catalog.supervisor",
}


@click.command()
@click.argument("config", type=click.Path(dir_okay=False, path_type=Path))
@click.argument("name")
def serve(config: Path, name: str) -> None:
    """Run one gateway, node or catalog member.

    NAME is one of the processes in the file CONFIG. It runs until SIGTERM.
    """
    import resource

    import uvloop

    _, role, _ = load_config(config).locate(name)
    # Nodes keep their volumes open and gateways their clients; the usual 1,024 is too few.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most_files != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    uvloop.run(importlib.import_module(SERVERS[role]).serve(config.resolve(), name))
