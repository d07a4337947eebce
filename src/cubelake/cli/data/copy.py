"""`copy`: keeping a run at another site."""

import sys

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.data.withdraw import read_selector
from cubelake.cli.display import counted, printable, size_text, time_text


@click.command()
@click.argument("lake")
@click.argument("selector")
@click.option("--to", "site", required=True, help="The site that is to keep it.")
@click.option("--expires", help="How long to keep it there, such as 1y, or a date.")
@access_options
def copy(lake: str, selector: str, site: str, expires: str | None) -> None:
    """Copy a run from site to site. If this is stopped, run it again, and it goes on.

    SELECTOR is a simulation's name, or such as expver=0002,date=20300101/to/20391231.
    """
    with open_lake(lake) as connected:
        done = connected.copy(read_selector(selector), site, expires, progress=sys.stderr.isatty())
    line = (
        f"Copied {counted(done.fields, 'field')} ({size_text(done.bytes)}) in"
        f" {counted(done.steps, 'step')} of {', '.join(done.simulations)} from"
        f" {', '.join(done.sources)} to {done.site}."
    )
    there = f" It had {counted(done.present, 'field')} already." if done.present else ""
    kept = f" No step there expires before {time_text(done.expires)}." if done.expires else ""
    click.echo(printable(line + there + kept))
