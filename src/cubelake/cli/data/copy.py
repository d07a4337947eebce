"""`copy` and `release`: moving a run to another site."""

import sys

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.data.withdraw import DRY_RUN, describe_changes, dry_run_option, read_selector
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


@click.command()
@click.argument("lake")
@click.argument("selector")
@click.option("--site", required=True, help="The site whose copy is to be freed.")
@dry_run_option
@access_options
def release(lake: str, selector: str, site: str, dry_run: bool) -> None:
    """Free one site's copy of a run, once other sites have verified theirs.

    SELECTOR is as for `copy`. The other sites then keep the run for at least as long.
    """
    with open_lake(lake) as connected:
        done = connected.release(
            read_selector(selector), site, dry_run=dry_run, progress=sys.stderr.isatty()
        )
    lines = describe_changes("Would release" if dry_run else "Released", done.released)
    kept = f"They are kept at {', '.join(done.kept_at)}."
    lines.append(kept if lines else f"{done.site} has none of those fields left to release.")
    click.echo(printable("\n".join(lines + [DRY_RUN] * dry_run)))
