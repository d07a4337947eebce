"""`status`: what runs, and what the gateways say of it."""

import json

import click

from cubelake.local import LocalCluster
from cubelake.local.report import process_report


@click.command()
@click.argument("lake")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def status(lake: str, as_json: bool) -> None:
    """Show processes, capacity, copies and links."""
    click.echo(json.dumps(process_report(LocalCluster(lake)), indent=2))
