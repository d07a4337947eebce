"""`extract` and `download`: getting values, or whole fields, out."""

import shutil
import sys
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from cubelake.cli.access import lake_options, open_lake
from cubelake.cli.display import counted, print_table, printable, size_text, warn_missing
from cubelake.cli.options import assignments, partial_option, request_text
from cubelake.client.results.marks import filling_note
from cubelake.model.moments import iso_time
from cubelake.protocol.api import Cost

if TYPE_CHECKING:
    from cubelake.client import Download, Result

SERIES_SHOWN = 40
as_of_option = click.option("--as-of", metavar="SNAPSHOT", help="Read the lake as it was then.")
join_option = click.option("--join", metavar="KEY", help="Make one series of its listed values.")
units_option = click.option(
    "--units", multiple=True, metavar="PARAM=UNITS", callback=assignments, help="Such as 2t=degC."
)


class OutputPath(click.Path):
    """Checked before the request is sent, so that no long wait ends in a mistyped name."""

    def __init__(self, *suffixes: str) -> None:
        super().__init__(path_type=Path)
        self._suffixes = suffixes

    def convert(
        self, value: object, param: click.Parameter | None, ctx: click.Context | None
    ) -> Path:
        path = Path(str(value))
        if self._suffixes and path.suffix.lower() not in self._suffixes:
            self.fail(f"{path} must end in {', '.join(self._suffixes)}", param, ctx)
        if not path.parent.is_dir():
            self.fail(f"there is no folder {path.parent}", param, ctx)
        return path


@click.command()
@lake_options
@click.argument("request", callback=request_text)
@click.option(
    "-o",
    "--output",
    type=OutputPath(".nc", ".csv", ".parquet", ".zarr", ".json"),
    help="A .nc, .csv, .parquet, .zarr or .json file.",
)
@click.option(
    "--feature",
    metavar="FILE",
    help="GeoJSON, GeoPackage, shapefile, or points in CSV, .xlsx or .parquet.",
)
@click.option("--name", metavar="COLUMN", help="The column of --feature that names its points.")
@click.option("--latitude", metavar="COLUMN", help="Its column of degrees north.")
@click.option("--longitude", metavar="COLUMN", help="Its column of degrees east.")
@click.option(
    "--nearest",
    type=click.Choice(["any", "valid"]),
    help="With valid, each point of --feature takes the nearest cell that has values.",
)
@click.option("--reduce", metavar="HOW", help="Such as area-mean, or area-mean/monthly-sum.")
@units_option
@click.option("--wide", is_flag=True, help="Give a CSV a column for each point or region.")
@click.option("--cost", is_flag=True, help="Only say what the request would take.")
@click.option("--plot", type=OutputPath(".png", ".svg", ".pdf"), help="Draw a series or a map.")
@as_of_option
@join_option
@partial_option
def extract(
    lake: str,
    site: str | None,
    output: Path | None,
    wide: bool,
    cost: bool,
    plot: Path | None,
    **asked: Any,
) -> None:
    """Cut points or areas out of many fields.

    REQUEST is MARS or JSON text, a file that holds it, or - for standard input. Without
    --output or --plot, a terminal gets a summary and a pipe gets CSV.
    """
    if wide and output and output.suffix.lower() != ".csv":
        raise click.UsageError("--wide goes with a .csv file")
    of_points = {name: asked.pop(name) for name in ("name", "latitude", "longitude", "nearest")}
    if any(of_points.values()):
        if not asked["feature"]:
            raise click.UsageError(
                "--latitude, --longitude, --name and --nearest go with points in --feature"
            )
        asked["feature"] = {"type": "timeseries", "points": asked["feature"]} | of_points
    progress = sys.stderr.isatty()
    with open_lake(lake, site) as connected:
        if cost:
            costly = {name: asked[name] for name in ("request", "feature", "reduce", "join")}
            return _print_cost(connected.cost(**costly))
        result = connected.extract(progress=progress, **asked)
    kind = "result" if any(one.reduced for one in result.series()) else "field"
    click.echo(
        f"{counted(len(result), kind)} in {result.seconds:.2f} s:"
        f" moved {size_text(result.bytes_moved)}, against {size_text(result.whole_bytes)} whole",
        err=True,
    )
    _print_notes(result)
    if output:
        click.echo(f"Wrote {result.save(output, progress, wide=wide)}", err=True)
    if plot:
        click.echo(f"Wrote {result.plot(plot)}", err=True)
    if output or plot:
        return None
    return _print_summary(result) if sys.stdout.isatty() and not wide else _print_csv(result, wide)


def _print_notes(answer: "Result | Download") -> None:
    warn_missing(answer.missing)
    if names := ", ".join(answer.inferred):
        click.echo(f"Inferred from what is stored, as no schedule declares it: {names}", err=True)
    if answer.unheard:
        click.secho(filling_note(answer), err=True, fg="yellow")
    for run, credits in answer.credits.items():
        for name, text in credits.items():
            click.echo(printable(f"{run}: {name}: {text}"), err=True)
    if answer.snapshot:
        click.echo(f"Snapshot: {answer.snapshot}", err=True)


def _print_cost(cost: Cost) -> None:
    rows = [
        [
            name,
            *(f"{own.fields:,}", f"{own.values:,}"),
            *(size_text(own.answer_bytes), size_text(own.whole_bytes), f"{own.node_seconds:.2f}"),
            *(f"{own.disk_reads:,}", size_text(own.disk_bytes), f"{own.disk_seconds:.2f}"),
        ]
        for name, own in [*cost.sites.items(), ("total", cost.total)]
    ]
    names = ["site", "fields", "values", "answer", "whole fields", "node seconds"]
    print_table([*names, "disk reads", "from disk", "disk seconds"], rows)
    warn_missing(cost.missing)


def _print_csv(result: "Result", wide: bool) -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        result.save(Path(folder, "a.csv"), wide=wide).open("rb") as f,
    ):
        shutil.copyfileobj(f, sys.stdout.buffer)


def _print_summary(result: "Result") -> None:
    every = result.series()
    varying = sorted(
        {k for s in every for k in s.key if s.key[k] != every[0].key.get(k)} - {"param"}
    )
    rows = [
        [
            series.name,
            *(series.key.get(key, "") for key in varying),
            *(iso_time(series.seconds[end]) for end in (0, -1)),
            f"{len(series):,} x {len(series.index):,}",
            " ".join(f"{value:.6g}" for value in series.read(0, 1)[0, :3]),
        ]
        for series in every[:SERIES_SHOWN]
    ]
    print_table(["param", *varying, "from", "to", "times x cells", "first values"], rows)
    if len(every) > SERIES_SHOWN:
        click.echo(f"and {len(every) - SERIES_SHOWN:,} more series")
    click.echo("Use -o FILE, or a pipe, for all the values.")


@click.command()
@lake_options
@click.argument("request", callback=request_text)
@click.option("-o", "--output", type=OutputPath(), required=True, help="The GRIB file to write.")
@as_of_option
@join_option
@partial_option
def download(lake: str, site: str | None, output: Path, **asked: Any) -> None:
    """Fetch whole fields, byte for byte as they were ingested."""
    with open_lake(lake, site) as connected:
        got = connected.download(path=output, progress=sys.stderr.isatty(), **asked)
    assert not isinstance(got, bytes)
    _print_notes(got)
    click.echo(f"Wrote {counted(got.fields, 'field')}, {size_text(got.bytes)}: {output}", err=True)
