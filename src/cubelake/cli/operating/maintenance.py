"""`maintenance`: closing a site while the others answer for it, and opening it again."""

from collections.abc import Iterator

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import size_text
from cubelake.protocol.status import MaintenanceStatus, awaiting_text, doubt_text

STAGES = {
    "stopping": "it takes no writes, but the others lack its account. Repeat the command",
    "closed": "it serves nothing",
    "ending": "it has yet to finish returning. Repeat the command with --end",
    "rescued": "it was rescued or restored, so writes wait until all sites answer. See --end",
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
@click.option(
    "--still-closed",
    metavar="OTHER",
    help="Only tell SITE, whose gateways have started anew, that OTHER is still in maintenance.",
)
@access_options
def maintenance(
    lake: str, site: str, end: bool, stopped: tuple[str, ...], still_closed: str | None
) -> None:
    """Close a site, and have the others answer for it. It is safe to repeat."""
    with open_lake(lake, site) as connected:
        done = connected.maintenance(site, end=end, stopped=stopped, still_closed=still_closed)
    if still_closed:
        click.echo(f"{site} answers for {still_closed}.")
    elif end:
        click.echo(f"{site} is in service.")
    elif done["untold"]:
        raise click.ClickException(
            f"{site} is in maintenance, but {', '.join(done['untold'])} did not get its account,"
            " and will take it for unreachable. Repeat the command before you switch it off."
        )
    else:
        click.echo(f"{site} is in maintenance, and may be switched off.")


def maintenance_lines(here: str, status: MaintenanceStatus) -> Iterator[str]:
    if status.stage:
        yield f"closed for maintenance: {STAGES[status.stage]}"
    if status.awaited:
        held = size_text(status.held_bytes)
        yield f"holds {held} past its expiry: {awaiting_text(here, status.awaited)}"
    for site, size in status.accounts.items():
        usual = f"answers for {site}, which is in maintenance, from an account of {size_text(size)}"
        yield doubt_text(here, site) if site in status.in_doubt else usual
