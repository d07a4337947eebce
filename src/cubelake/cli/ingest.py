"""`ingest` and `extend`: putting data in, and keeping it longer."""

import sys
from collections import Counter
from itertools import groupby

import click
import msgspec

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import counted, printable, size_text, time_text
from cubelake.cli.options import assignments, holder, holder_option, json_option
from cubelake.model.api import Receipt, StepReceipt

OUTCOMES = {"saved": "saved", "replayed": "already there", "expired": "EXPIRED, not saved again"}


@click.command()
@click.argument("lake")
@click.argument("files", nargs=-1, required=True, type=click.Path(exists=True, allow_dash=True))
@click.option("--site", required=True, help="The site that is to keep the data.")
@click.option("--stream", help="The stream's name.  [default: from the simulation's keys]")
@click.option("--expires", metavar="WHEN", help="Such as 90s, 12h, 28d or 2031-01-31T12:00Z.")
@click.option(
    "--set",
    "overrides",
    multiple=True,
    metavar="KEY=VALUE",
    callback=assignments,
    help="Add or replace a key. The messages stay unchanged.",
)
@click.option(
    "--grid",
    type=click.Path(exists=True, dir_okay=False),
    help="The NetCDF or CSV grid file of fields on an unstructured grid.",
)
@click.option("--replace-grid", is_flag=True, help="Use it in place of the one that the site has.")
@json_option
@access_options
def ingest(
    lake: str,
    files: tuple[str, ...],
    site: str,
    stream: str | None,
    expires: str | None,
    overrides: dict[str, str],
    grid: str | None,
    replace_grid: bool,
    as_json: bool,
) -> None:
    """Save GRIB files or folders at a site.

    They may come in any order, and - is standard input. Running it again is safe.
    """
    sources = [sys.stdin.buffer if file == "-" else file for file in files]
    with open_lake(lake, site) as connected:
        receipt = connected.ingest(
            sources,
            site,
            expires,
            stream,
            overrides,
            grid=grid,
            replace_grid=replace_grid,
            progress=sys.stderr.isatty(),
        )
    click.echo(msgspec.json.encode(receipt) if as_json else printable(describe_receipt(receipt)))


def describe_receipt(receipt: Receipt) -> str:
    lines = [f"{receipt.site}: {counted(receipt.fields, 'field')}, {size_text(receipt.bytes)}"]
    by_stream = sorted(receipt.steps, key=lambda step: step.stream)
    for stream, steps in groupby(by_stream, lambda step: step.stream):
        lines.append(f"  {stream}: {_describe_steps(list(steps))}")
    for name in receipt.side_streams:
        lines.append(
            f"Used the side stream {name}, for earlier dates or added variables."
            " Requests see one datacube; subscribers follow each stream by its name."
        )
    return "\n".join(lines)


def _describe_steps(steps: list[StepReceipt]) -> str:
    counts = Counter(step.status for step in steps)
    text = ", ".join(f"{counted(n, 'step')} {OUTCOMES.get(s, s)}" for s, n in counts.items())
    expiries = [step.expires for step in steps if step.expires and step.status != "expired"]
    return f"{text}; none expires before {time_text(min(expiries))}" if expiries else text


@click.command()
@click.argument("lake")
@click.argument("stream")
@click.option("--expires", required=True, metavar="WHEN", help="Such as 90d or 2031-01-31.")
@click.option("--first", type=click.IntRange(1), default=1, help="The first step's sequence.")
@click.option("--last", type=click.IntRange(1), help="The last step's.  [default: the newest]")
@holder_option
@access_options
def extend(
    lake: str,
    stream: str,
    expires: str,
    first: int,
    last: int | None,
    site: str | None,
) -> None:
    """Keep a stream's steps for longer. It never shortens."""
    with open_lake(lake) as connected:
        site = site or holder(connected, stream)
        done = connected.extend(stream, expires, site, first, last)
    if done.steps:
        click.echo(f"{counted(done.steps, 'step')}: none expires before {time_text(done.expires)}")
    if done.expired:
        click.echo(f"{counted(done.expired, 'step')} had already expired.", err=True)
    if not done.steps:
        raise click.ClickException("no step was extended")
