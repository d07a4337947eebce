"""`drain`: taking a node out of service."""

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
    """Move a node's copies to the other nodes."""
    with open_lake(lake, site) as connected:
        if site is None and "://" not in lake:
            site = load_config(Path(lake, "lake.yaml")).locate(node).site
        connected.drain(node, site, not undo)
    state = "is back in service" if undo else "is draining; `cubelake status` shows what is left"
    click.echo(f"{node} {state}.")
