"""`ingest`, `restart` and `extend`: putting data in, making way for a rerun, and keeping data."""

import io
import os
import signal
import sys
from collections import Counter
from functools import partial
from itertools import groupby
from typing import Any, cast

import click
import msgspec

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.data.runs import (
    DRY_RUN,
    access_text,
    describe_changes,
    dry_run_option,
    read_selector,
    schedule_lines,
)
from cubelake.cli.display import counted, printable, size_text, time_text
from cubelake.cli.options import Command, assignments, holder, json_option
from cubelake.host.extras import naming_extras
from cubelake.model.field import key_text
from cubelake.model.moments import TIME_AXES
from cubelake.protocol.api import NO_SUPERSEDE, Receipt, Restarted, StepReceipt

OUTCOMES = {
    "replayed": "already there",
    "expired": "EXPIRED",
    "pending": "awaiting other parts",
    "planned": "to be saved",
}


def destination_options(command: Command) -> Command:
    """Under which name, keys, expiry and project the fields are saved."""
    options = [
        click.option("--stream", help="The stream's name.  [default: from the simulation's keys]"),
        click.option(
            "--expires", metavar="WHEN", help="Such as 90s, 12h, 28d or 2031-01-31T12:00Z."
        ),
        click.option(
            "--set",
            multiple=True,
            metavar="KEY=VALUE",
            callback=assignments,
            help="Add or replace a key. The messages stay unchanged.",
        ),
        click.option(
            "--project", help="Only its members see the run, until it is published. - for none."
        ),
    ]
    for option in reversed(options):
        command = option(command)
    return command


@click.command()
@click.argument("lake")
@click.argument("files", nargs=-1, required=True, type=click.Path(exists=True, allow_dash=True))
@click.option("--site", required=True, help="The site that is to keep the data.")
@click.option("--follow", is_flag=True, help="Read a pipe, and save each step as the next begins.")
@click.option(
    "--fields", type=click.IntRange(1), help="With --follow: how many the last step has if whole."
)
@click.option(
    "--smaller-step",
    "smaller",
    type=click.IntRange(1),
    multiple=True,
    help="With --fields: the model also writes whole steps of so many fields.",
)
@destination_options
@click.option(
    "--grid",
    type=click.Path(exists=True, dir_okay=False),
    help="The NetCDF or CSV file with the coordinates or areas of an unstructured grid.",
)
@click.option("--replace-grid", is_flag=True, help="Use it in place of the one that the site has.")
@click.option(
    "--attempt",
    type=click.IntRange(0),
    help="The job's number. A higher one replaces the whole steps that it brings.",
)
@click.option("--supersede", is_flag=True, hidden=True)  # It is refused, with what to call.
@click.option("--replace", is_flag=True, help="Correct only these fields.")
@dry_run_option
@click.option("--part", type=click.IntRange(0), help="Which part of each step these files are.")
@click.option("--of", type=click.IntRange(1), help="How many parts each step has.")
@click.option(
    "--schedule", metavar="WHEN", help="What the run is to write: 6h, or as step=0/to/48/by/6."
)
@json_option
@access_options
def ingest(
    lake: str,
    files: tuple[str, ...],
    follow: bool,
    fields: int | None,
    smaller: tuple[int, ...],
    as_json: bool,
    **terms: Any,
) -> None:
    """Save GRIB or NetCDF files, Zarr stores, or folders of them at a site.

    They may come in any order, and - is standard input. Running it again is safe.
    """

    dry_run = terms["dry_run"]
    of_files = {name: terms.pop(name) for name in ("grid", "replace", "dry_run")}

    def show(receipt: Receipt) -> None:
        when = f"{_time_of(receipt.steps[0])} at " if follow and receipt.steps else ""
        text = printable(when + describe_receipt(receipt, dry_run))
        click.echo(msgspec.json.encode(receipt) if as_json else text)

    replace_grid = terms.pop("replace_grid")
    if terms.pop("supersede"):
        raise click.UsageError(NO_SUPERSEDE)
    if follow and (len(files) > 1 or os.path.isdir(files[0]) or any(of_files.values())):
        raise click.UsageError(
            "--follow reads one pipe, and takes no --grid, --replace or --dry-run"
        )
    if (fields and not follow) or (smaller and not fields):
        raise click.UsageError("--fields goes with --follow, and --smaller-step with both")
    with open_lake(lake, terms["site"]) as connected:
        if follow:
            with click.open_file(files[0], "rb") as pipe, naming_extras("grib"):
                from cubelake.client.write.following import follow as steps_from

                terminated = _ending_at_sigterm(pipe.fileno())
                reader, new_step = cast(io.BufferedIOBase, pipe), partial(connected.step, **terms)
                keys, stream = terms["set"], terms["stream"]
                for receipt in steps_from(reader, new_step, keys, fields, stream, smaller):
                    show(receipt)
            if terminated:
                raise click.ClickException("SIGTERM ended the command before its pipe ended")
            return
        sources = [sys.stdin.buffer if file == "-" else file for file in files]
        receipt = connected.ingest(
            sources, replace_grid=replace_grid, progress=sys.stderr.isatty(), **terms, **of_files
        )
    show(receipt)


def _ending_at_sigterm(pipe: int) -> list[int]:
    """What has been read is then saved or kept, as if the pipe had ended. Lists the signals."""
    signals: list[int] = []

    def end(number: int, _: object) -> None:
        signals.append(number)
        with open(os.devnull) as nothing:
            os.dup2(nothing.fileno(), pipe)

    signal.signal(signal.SIGTERM, end)
    return signals


def describe_receipt(receipt: Receipt, dry_run: bool = False) -> str:
    lines = [f"{receipt.site}: {counted(receipt.fields, 'field')}, {size_text(receipt.bytes)}"]
    by_stream = sorted(receipt.steps, key=lambda step: step.stream)
    for stream, steps in groupby(by_stream, lambda step: step.stream):
        lines.append(f"  {stream}: {_describe_steps(list(steps))}")
        if access := receipt.access.get(stream):
            lines[-1] += f"; {access_text(access)}"
    for name in dict.fromkeys(one.simulation for one in receipt.schedules):
        lines += [f"  {name}: {line}" for line in schedule_lines(receipt.schedules, name)]
    lines += [f"  Not saved: {one}" for one in receipt.skipped]
    if receipt.attempt:
        lines[0] += f", as attempt {receipt.attempt}"
    lines += _describe_hidden(receipt, dry_run)
    for name in receipt.side_streams:
        lines.append(f"Used the side stream {name}, which subscribers follow by that name.")
    return "\n".join(lines)


def _describe_hidden(done: Receipt | Restarted, dry_run: bool) -> list[str]:
    lines = describe_changes("Would hide" if dry_run else "Hid", done.hidden)
    if done.unasked:
        lines.append(f"{', '.join(done.unasked)} could not be asked, and may hide more later.")
    return lines + [DRY_RUN] * dry_run


def _time_of(step: StepReceipt) -> str:
    return key_text({name: step.key[name] for name in TIME_AXES if name in step.key})


def _describe_steps(steps: list[StepReceipt]) -> str:
    counts = Counter(step.status for step in steps)
    text = ", ".join(f"{counted(n, 'step')} {OUTCOMES.get(s, s)}" for s, n in counts.items())
    expiries = [step.expires for step in steps if step.expires and step.status != "expired"]
    return f"{text}; none expires before {time_text(min(expiries))}" if expiries else text


@click.command()
@click.argument("lake")
@click.argument("selector")
@click.option("--attempt", required=True, type=click.IntRange(0), help="The new job's number.")
@click.option("--site", help="The site that takes the order, such as the new job's.")
@dry_run_option
@json_option
@access_options
def restart(
    lake: str, selector: str, attempt: int, site: str | None, dry_run: bool, as_json: bool
) -> None:
    """Hide lower attempts in a range of a run, and keep them out of it.

    It acts at every site. SELECTOR is a simulation's name, or names the run, members and times,
    such as expver=0002,date=20300108/to/..
    """
    with open_lake(lake, site) as connected:
        done = connected.restart(read_selector(selector), attempt, site=site, dry_run=dry_run)
    lines = [f"{', '.join(done.simulations)}: {'to be ' * dry_run}restarted as attempt {attempt}"]
    text = printable("\n".join(lines + _describe_hidden(done, dry_run)))
    click.echo(msgspec.json.encode(done) if as_json else text)


@click.command()
@click.argument("lake")
@click.argument("stream")
@click.option("--expires", required=True, metavar="WHEN", help="Such as 90d or 2031-01-31.")
@click.option("--first", type=click.IntRange(1), default=1, help="The first step's sequence.")
@click.option("--last", type=click.IntRange(1), help="The last step's.  [default: the newest]")
@click.option("--site", help="Only at this site.")
@access_options
def extend(
    lake: str,
    stream: str,
    expires: str,
    first: int,
    last: int | None,
    site: str | None,
) -> None:
    """Keep a simulation for longer, at every site. It never shortens.

    STREAM is its name, or a selector such as expver=0002,date=20300101/to/20301231.
    """
    with open_lake(lake) as connected:
        if first > 1 or last:
            site = site or holder(connected, stream)
        done = connected.extend(stream, expires, site, first, last)
    click.echo(f"{counted(done.steps, 'step')}: none expires before {time_text(done.expires)}")
    if done.expired:
        click.echo(f"{counted(done.expired, 'step')} had already expired.", err=True)
