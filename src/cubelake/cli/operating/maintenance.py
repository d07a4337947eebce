"""`maintenance`: closing a site while the others answer for it, and opening it again."""

from collections.abc import Iterator

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import size_text
from cubelake.protocol.maintenance import MaintenanceStatus

STAGES = {
    "stopping": "it takes no writes, but the others lack its account. Repeat the command",
    "closed": "it serves nothing",
    "ending": "it has yet to finish returning. Repeat the command with --end",
}


@click.command()
@click.argument("lake")
@click.argument("site")
@click.option("--end", is_flag=True, help="Put the site back in service.")
@click.option(
    "--stopped",
    multiple=True,
    metavar="SITE",
    help="With --end: another site whose gateways are all stopped, and need not be told.",
)
@access_options
def maintenance(lake: str, site: str, end: bool, stopped: tuple[str, ...]) -> None:
    """Close a site, and have the others answer for it. It is safe to repeat."""
    with open_lake(lake, site) as connected:
        done = connected.maintenance(site, end=end, stopped=stopped)
    if end:
        click.echo(f"{site} is in service.")
    elif done["untold"]:
        raise click.ClickException(
            f"{site} is in maintenance, but {', '.join(done['untold'])} did not get its account,"
            " and will take it for unreachable. Repeat the command before you switch it off."
        )
    else:
        click.echo(f"{site} is in maintenance, and may be switched off.")


def maintenance_lines(status: MaintenanceStatus) -> Iterator[str]:
    if status.stage:
        yield f"closed for maintenance: {STAGES[status.stage]}"
    for site, size in status.accounts.items():
        yield f"answers for {site}, which is in maintenance, from an account of {size_text(size)}"
