"""`copy`, `mirror` and `release`: moving a run to another site."""

import sys

import click
import msgspec

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.data.runs import DRY_RUN, describe_changes, dry_run_option, read_selector
from cubelake.cli.display import counted, print_table, printable, size_text, time_text
from cubelake.cli.options import json_option
from cubelake.protocol.mirrors import Mirror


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


@click.command()
@click.argument("lake")
@click.argument("selector", required=False)
@click.option("--to", "site", help="The site that is to keep it, or whose mirrors are listed.")
@click.option("--expires", help="How long to keep each step there, such as 1y, or a date.")
@click.option("--end", "ended", metavar="ID", help="End this mirror. Its copies stay.")
@json_option
@access_options
def mirror(
    lake: str,
    selector: str | None,
    site: str | None,
    expires: str | None,
    ended: str | None,
    as_json: bool,
) -> None:
    """Have a site keep copying a run, with all its later steps. With no SELECTOR, list the mirrors.

    SELECTOR is a simulation's name, or such as expver=0002,param=2t/tp.
    """
    if ended is not None and (selector or site or expires):
        raise click.UsageError("--end takes only a mirror's id, which `cubelake mirror LAKE` lists")
    if (selector is not None or expires) and not (selector and site):
        raise click.UsageError("a new mirror needs a SELECTOR and --to")
    with open_lake(lake) as connected:
        if ended is not None:
            found = [connected.end_mirror(ended)]
            line = f"Ended {found[0].id}. What it has copied stays until it expires."
        elif selector and site:
            found = [connected.mirror(read_selector(selector), site, expires)]
            line = f"{found[0].site} now mirrors {_selector_text(found[0])}, as {found[0].id}."
        else:
            found = connected.mirrors(site)
            line = "" if found else "There are no mirrors."
    if as_json:
        click.echo(msgspec.json.format(msgspec.json.encode(found)))
    elif line:
        click.echo(printable(line))
    else:
        headers = ["id", "selector", "expires", "owner", "runs", "lag", "fields left", "trouble"]
        print_table(headers, map(_row, found))


def _row(one: Mirror) -> list[str]:
    order = one.id, _selector_text(one), one.expires or "", one.owner
    return [
        *order,
        f"{len(one.simulations):,}",
        f"{one.lag:,.0f} s",
        f"{one.left:,}",
        one.trouble or "",
    ]


def _selector_text(one: Mirror) -> str:
    if not isinstance(one.selector, dict):
        return one.selector or "(a project's)"
    values = {k: v if isinstance(v, list) else [v] for k, v in one.selector.items()}
    return ",".join(f"{key}={'/'.join(map(str, own))}" for key, own in values.items())
