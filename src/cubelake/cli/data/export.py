"""`export`: a run, a region or a coarser grid as a Zarr store on disk."""

import sys
from pathlib import Path

import click

from cubelake.cli.access import lake_options, open_lake
from cubelake.cli.data.extract import units_option
from cubelake.cli.display import printable, size_text


@click.command()
@lake_options
@click.argument("out", metavar="OUT.zarr", type=click.Path(path_type=Path))
@click.argument("keys", metavar="KEY=VALUE...", nargs=-1, required=True)
@click.option("--layout", type=click.Choice(["cf", "anemoi"]), default="cf", show_default=True)
@click.option("--chunks", type=click.Choice(["maps", "series"]), help="With cf.  [default: maps]")
@click.option("--float32", is_flag=True, help="With cf: round the values, to halve their size.")
@click.option(
    "--feature",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A region or points, as for extract.",
)
@units_option
def export(
    lake: str,
    site: str | None,
    out: Path,
    keys: tuple[str, ...],
    layout: str,
    chunks: str | None,
    float32: bool,
    feature: Path | None,
    units: dict[str, str],
) -> None:
    """Write fields to a Zarr store. Repeat it to resume.

    A key that is left out means all, and a simulation's name may stand for the keys.
    area=N/W/S/E takes a region, and grid=1/1 another grid.
    """
    with open_lake(lake, site) as connected:
        done = connected.export(
            ",".join(keys),
            out,
            layout,
            chunks=chunks,
            float32=float32,
            feature=feature,
            units=units,
            progress=sys.stderr.isatty(),
        )
    click.echo(printable(f"{done.path}: {size_text(done.bytes)}, of the snapshot {done.snapshot}"))
    click.echo(done.rounding or "Every value is exact.")
