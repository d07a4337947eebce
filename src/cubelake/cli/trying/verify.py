"""`verify`: a folder of files through a live lake, against ecCodes, xarray and shapely."""

import contextlib
import os
import tempfile
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

import cubelake
from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import counted, printable
from cubelake.cli.trying.cluster import interrupt_on_termination
from cubelake.local import LocalCluster

if TYPE_CHECKING:
    from cubelake.verify.report import Report


@click.command()
@click.argument("places", nargs=-1, required=True, metavar="[LAKE] FOLDER")
@click.option("--jobs", type=click.IntRange(1), help="Files tried at once.  [default: up to 4]")
@access_options
@click.pass_context
def verify(ctx: click.Context, places: tuple[str, ...], jobs: int | None) -> None:
    """Check a lake against ecCodes, xarray and shapely.

    Ingests each GRIB file under FOLDER, downloads its fields, and cuts points, a box, a
    circle and every .geojson polygon there from them. Values must agree bit for bit, and
    times to the minute. NetCDF and Zarr are compared with xarray instead.
    The fields get a key `verify` and expire in two hours.
    Without LAKE, it starts its own.
    """
    from cubelake.verify.folder import verify as verify_folder

    if len(places) > 2 or not Path(places[-1]).is_dir():
        raise click.UsageError("give a FOLDER of GRIB files, after the LAKE if there is one")
    interrupt_on_termination()
    reports = []
    with contextlib.ExitStack() as stack:
        if len(places) == 2:
            lake = places[0]
            open_lake(lake).close()
        else:
            lake = stack.enter_context(tempfile.TemporaryDirectory(prefix="cubelake-verify-"))
            stack.enter_context(LocalCluster(lake)).up(gateways=1, nodes=1, copies=1)
        connect = partial(cubelake.connect, lake, None, ctx.meta["token"], ctx.meta["ca"])
        for report in verify_folder(connect, Path(places[-1]), jobs or min(4, os.cpu_count() or 1)):
            reports.append(report)
            click.echo(printable(_line(report)))
    if failed := sum(bool(report.failure) for report in reports):
        raise click.ClickException(f"{failed} of {counted(len(reports), 'file')} failed")
    click.echo(_summary(reports))


def _line(report: "Report") -> str:
    if report.failure:
        return f"FAILED {report.file}: {report.failure}"
    grids = ", ".join(sorted(report.grids)) or "an unknown grid"
    done = f"{counted(report.fields, 'field')} on {grids}, {counted(report.cuts, 'cut')}"
    return f"ok     {report.file}: {'; '.join([done, *sorted(report.notes)])}"


def _summary(reports: list["Report"]) -> str:
    fields, values = sum(r.fields for r in reports), sum(r.values for r in reports)
    referees = " and ".join(sorted({report.referee for report in reports}))
    return (
        f"{counted(len(reports), 'file')}, {counted(fields, 'field')}:"
        f" {counted(values, 'value')} agree with {referees} bit for bit,"
        f" and the times of {counted(sum(r.times for r in reports), 'field')} to the minute."
    )
