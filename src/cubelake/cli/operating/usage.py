"""`usage`: which runs are asked for, where and by whom."""

import click
import msgspec

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import print_table, printable, size_text
from cubelake.cli.options import json_option
from cubelake.protocol.usage import USUAL_DAYS, Use


@click.command()
@click.argument("lake")
@click.option("--site", help="Only the requests that this site took.")
@click.option("--days", default=USUAL_DAYS, show_default=True, help="Of which today is the last.")
@json_option
@access_options
def usage(lake: str, site: str | None, days: int, as_json: bool) -> None:
    """Show requests and bytes by run, project and analyst."""
    with open_lake(lake) as connected:
        found = connected.usage(site, days)
    if as_json:
        click.echo(msgspec.json.format(msgspec.json.encode(found)))
        return
    for kind, uses in ("run", found.runs), ("project", found.projects), ("analyst", found.analysts):
        if uses:
            print_table([kind, "requests", "bytes", "between sites", "asked at"], map(_row, uses))
            click.echo()
    if not found.runs:
        click.echo("No requests were counted.")
    if found.lacking:
        lacking = f"Some or all of the counts of {', '.join(found.lacking)} are lacking."
        click.secho(printable(lacking), err=True, fg="yellow")


def _row(use: Use) -> list[str]:
    sites = ", ".join(f"{site} {count:,}" for site, count in use.asked_at.items())
    return [use.name, f"{use.requests:,}", size_text(use.bytes), size_text(use.site_bytes), sites]
