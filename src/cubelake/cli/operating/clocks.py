"""`accept-clocks`: an operator's word that a site's clocks are right after a jump."""

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import time_text


@click.command()
@click.argument("lake")
@click.option("--site", help="The site whose clocks have jumped, if the lake has several.")
@access_options
def accept_clocks(lake: str, site: str | None) -> None:
    """Believe a site's clocks after a jump, and let steps expire by them.

    Check first that the time which `cubelake status` shows is right.
    """
    with open_lake(lake, site) as connected:
        if not site and len(connected.sites) > 1:
            raise click.UsageError("each site has clocks of its own: say which with --site")
        now = connected.accept_clocks()
        click.echo(f"{connected.site} now takes the time to be {time_text(now)}.")
