"""`demo`: the main job from start to finish."""

import tempfile
import time
from pathlib import Path

import click

from cubelake.cli.data.extract import OutputPath
from cubelake.cli.trying.cluster import interrupt_on_termination, stay_up
from cubelake.local import LocalCluster


@click.command()
@click.option("--full", is_flag=True, help="87,656 daily fields at nside 64. Needs 24 GB of disk.")
@click.option("--stay", is_flag=True, help="Keep the lake up afterwards, until Ctrl-C.")
@click.option("--years", type=click.IntRange(2, 100), default=30, show_default=True)
@click.option(
    "--plot",
    type=OutputPath(".png", ".svg", ".pdf"),
    default="cubelake-demo.png",
    show_default=True,
)
def demo(full: bool, stay: bool, years: int, plot: Path) -> None:
    """Show the main job on a cluster of its own.

    Starts three sites, loads them, extracts a city and a basin, checks both, and stops.
    """
    from cubelake.demo.archive import Archive
    from cubelake.demo.tour import tour

    interrupt_on_termination()
    began = time.monotonic()
    archive = Archive(years=years) if full else Archive(years=years, nside=32, every=5)
    with (
        tempfile.TemporaryDirectory(prefix="cubelake-demo-") as folder,
        LocalCluster(folder) as lake,
    ):
        tour(lake, archive, plot)
        click.echo(f"Done in {time.monotonic() - began:.0f} s.")
        if stay:
            click.echo(f"\nAddress: {lake.url()}\nToken:   {lake.token}")
            click.echo(f"Open the address in a browser, or try: cubelake ls {lake.folder}")
            stay_up(lake)
    click.echo("Stopped everything, and removed the data.")
