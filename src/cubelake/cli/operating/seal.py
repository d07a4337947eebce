"""`seal`: sealing now what would otherwise be sealed in a while."""

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import size_text


@click.command()
@click.argument("lake")
@click.option("--site", help="Only this site.")
@click.option("--timeout", type=float, metavar="SECONDS", help="Then give up.  [default: never]")
@access_options
def seal(lake: str, site: str | None, timeout: float | None) -> None:
    """Seal whatever can be, and wait until its copies are freed."""
    with open_lake(lake, site) as connected:
        connected.seal(site, timeout)
        for name in [site] if site else connected.sites:
            seen = connected.status(name)
            live, left = size_text(seen["live_bytes"]), size_text(seen["unsealed_bytes"])
            click.echo(f"{name}: {live} of GRIB, of which {left} is not sealed.")
