"""`drain`: taking a node or a disk out of service."""

from pathlib import Path

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.config import load_config


@click.command()
@click.argument("lake")
@click.argument("node")
@click.option("--site", help="The node's site.  [default: found in DIR, or the URL's]")
@click.option("--undo", is_flag=True, help="Put the node back in service.")
@access_options
def drain(lake: str, node: str, site: str | None, undo: bool) -> None:
    """Move the data of a node, or of one of its disks, to the others."""
    with open_lake(lake, site) as connected:
        if site is None and "://" not in lake:
            site = load_config(Path(lake, "lake.yaml")).disks_named(node)[0].site
        connected.drain(node, site, not undo)
    state = "is back in service" if undo else "is draining; `cubelake status` shows what is left"
    click.echo(f"{node} {state}.")
