"""`withdraw` and `reinstate`: taking data out of answers, and putting it back."""

import os

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import counted, printable, time_text
from cubelake.cli.options import read_request
from cubelake.model.field import key_text
from cubelake.protocol.api import Changed

DRY_RUN = "This was a dry run: nothing has changed."
dry_run_option = click.option(
    "--dry-run", is_flag=True, help="Say what would happen, and change nothing."
)
site_option = click.option("--site", help="Of rival versions, the one at this site.")


@click.command()
@click.argument("lake")
@click.argument("selector")
@click.option("--reason", required=True, help="What readers and subscribers are told.")
@click.option("--free", is_flag=True, help="Also let whole steps expire, after `keep_aside`.")
@dry_run_option
@site_option
@access_options
def withdraw(
    lake: str, selector: str, reason: str, free: bool, dry_run: bool, site: str | None
) -> None:
    """Take steps out of answers, at every site. `reinstate` brings them back.

    SELECTOR is a simulation's name, or such as expver=0002,date=20300107/to/20301231.
    """
    with open_lake(lake) as connected:
        done = connected.withdraw(
            read_selector(selector), reason, site=site, free=free, dry_run=dry_run
        )
    where = f"{', '.join(done.simulations)} at {', '.join(done.sites)}"
    lines = [f"{counted(done.steps, 'step')} {'to be ' * dry_run}withdrawn from {where}"]
    lines += describe_changes("Would hide" if dry_run else "Hid", done.hidden)
    if done.free_at:
        lines.append(f"Steps with no field left expire by {time_text(done.free_at)}.")
    click.echo(printable("\n".join(lines + [DRY_RUN] * dry_run)))


@click.command()
@click.argument("lake")
@click.argument("selector")
@dry_run_option
@site_option
@access_options
def reinstate(lake: str, selector: str, dry_run: bool, site: str | None) -> None:
    """Undo a withdrawal, for fields that have neither expired nor been replaced.

    SELECTOR is as for `withdraw`.
    """
    with open_lake(lake) as connected:
        done = connected.reinstate(read_selector(selector), site=site, dry_run=dry_run)
    lines = describe_changes("Would reinstate" if dry_run else "Reinstated", done.shown)
    lines += [f"{describe_changes('Left', [one])[0]}, since {one.note}" for one in done.left]
    lines = lines or ["None of those fields is withdrawn."]
    click.echo(printable("\n".join(lines + [DRY_RUN] * dry_run)))


def describe_changes(verb: str, changes: list[Changed]) -> list[str]:
    return [
        f"{verb} {counted(one.fields, 'field')} in {counted(one.steps, 'step')} of {one.stream}"
        f" at {one.site}: {' to '.join(dict.fromkeys(map(key_text, (one.first, one.last))))}"
        for one in changes
    ]


def read_selector(selector: str) -> str:
    return read_request(selector) if selector == "-" or os.path.isfile(selector) else selector
