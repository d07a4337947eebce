"""`import`: bringing in an archive that is too large for one `ingest`."""

import re
import sys
import time
from collections.abc import Iterator
from datetime import timedelta
from typing import Any

import click
import msgspec

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.data.ingest import destination_options
from cubelake.cli.data.runs import DRY_RUN
from cubelake.cli.display import counted, printable, size_text, time_text
from cubelake.cli.options import assignments, json_option
from cubelake.client.imports.run import ImportReport
from cubelake.client.progress import Progress

LOG_EVERY = 30.0  # seconds between lines of progress, where no bar can be drawn
MOST_NAMED = 10  # runs and parameters that were left out. `--json` has all.


def _worker(_: click.Context, __: click.Parameter, text: str) -> tuple[int, int]:
    if not (found := re.fullmatch(r"\s*(\d{1,9})\s*/\s*(\d{1,9})\s*", text)):
        raise click.BadParameter(f"{text!r} is not I/N, such as 2/4")
    return int(found[1]), int(found[2])


def _selection(ctx: click.Context, option: click.Parameter, texts: tuple[str, ...]) -> dict:
    """One option may hold several keys, and a key that is repeated takes all its values."""
    values: dict[str, list[str]] = {}
    for term in (term for text in texts for term in re.split(r",\s*(?=[\w-]+\s*=)", text)):
        for name, value in assignments(ctx, option, (term,)).items():
            values.setdefault(name.strip(), []).append(value)
    return {name: "/".join(own) for name, own in values.items()}


@click.command("import")
@click.argument("lake")
@click.argument("source")
@click.option("--site", help="The site that is to keep the data, if the lake has several.")
@click.option(
    "--select",
    multiple=True,
    metavar="KEY=VALUE",
    callback=_selection,
    help="Take only such fields, as in a request: param=2t/tp or date=19900101/to/19991231.",
)
@click.option(
    "--worker",
    default="1/1",
    metavar="I/N",
    callback=_worker,
    help="Take the I-th of N shares of the steps, counted from 1.",
)
@destination_options
@click.option("--compare-bytes", is_flag=True, help="Also send the fields whose keys the site has.")
@click.option("--dry-run", is_flag=True, help="Say how many fields, bytes and seconds it takes.")
@json_option
@access_options
def import_archive(lake: str, site: str | None, dry_run: bool, as_json: bool, **terms: Any) -> None:
    """Bring in an archive: a folder, s3://BUCKET/PREFIX, or fdb:CONFIG.

    Repeat it to resume, and to take what is new. A bad file stops nothing else. All such files
    are named at the end, and the exit status is then 1.
    """
    with open_lake(lake, site) as connected:
        if not site and len(connected.sites) > 1:
            raise click.UsageError(
                f"say with --site which is to keep it: {', '.join(connected.sites)}"
            )
        progress = sys.stderr.isatty() or _logging_progress()
        report = connected.import_archive(site=site, dry_run=dry_run, progress=progress, **terms)
    lines = "\n".join(map(printable, _describe(report, dry_run)))
    click.echo(msgspec.json.encode(report) if as_json else lines)
    if not report.is_whole:
        bad, lacking = counted(len(report.bad), "bad file"), counted(report.lacking, "field")
        raise click.ClickException(f"the import is not whole: {bad}, and {lacking} not saved")


def _logging_progress() -> Progress:
    last = time.monotonic()

    def log(done: int, total: int) -> None:
        nonlocal last
        if time.monotonic() - last >= LOG_EVERY:
            last = time.monotonic()
            click.echo(f"{done:,} of {counted(total, 'field')} sent", err=True)

    return log


def _describe(report: ImportReport, dry_run: bool) -> Iterator[str]:
    amount = f"{counted(report.fields, 'field')}, {size_text(report.bytes)}"
    took = timedelta(seconds=round(report.seconds))
    did = f"would import {amount}, in at least" if dry_run else f"imported {amount}, in"
    yield f"{report.site}: {did} {took}; {report.already_there:,} already there"
    if report.expires and not dry_run:
        yield f"None of the new steps expires before {time_text(report.expires)}."
    if report.of_other_workers:
        yield f"The site still lacks {counted(report.of_other_workers, 'field')} of other workers."
    elif report.is_whole and not dry_run:
        yield "The site has every field that was selected."
    for run, left in list(report.left_out.items())[:MOST_NAMED]:
        params = ", ".join(left.params[:MOST_NAMED]) + " and more" * bool(left.params[MOST_NAMED:])
        yield (
            f"Left out of {run}: {counted(left.fields, 'field')}"
            + f", and all of {params}" * bool(params)
        )
    if more := list(report.left_out.values())[MOST_NAMED:]:
        fields = counted(sum(left.fields for left in more), "field")
        yield f"Left out of {counted(len(more), 'more run')}: {fields}"
    if report.left_out:
        yield "Readers who ask for `all` get only what was imported."
    yield from (f"Not saved: {one}" for one in report.skipped)
    yield from (f"BAD: {name}: {why}" for name, why in sorted(report.bad.items()))
    yield from [DRY_RUN] * dry_run
