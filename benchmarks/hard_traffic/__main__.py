"""Requests that analysts really send, and that once cost far more than the main job.

    python -m benchmarks.hard_traffic [CASE...] [--scale 0.1] [--seed 2] [--keep FOLDER]

Each case has a lake of its own. A line gives the median wait and the longest, the CPU at gateways,
nodes and the client, and a gateway's memory. Every value is checked against what ecCodes decodes,
but a frame's only by its global mean. It runs on earlier releases too.
"""

import tempfile
from pathlib import Path

import click

from benchmarks.hard_traffic.crowds import herd, runs
from benchmarks.hard_traffic.rig import Trial
from benchmarks.hard_traffic.series import hours, members, starts
from benchmarks.hard_traffic.wide import climate, frames, places

ALL = starts, members, hours, frames, climate, places, runs, herd
CASES = {case.__name__: case for case in ALL}


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--scale", default=1.0, help="Of each case's data.")
@click.option("--seed", default=1, help="Of the fields.")
@click.option("--keep", type=Path, help="Leave the lakes in this folder, for later runs.")
def main(cases: tuple[str, ...], scale: float, seed: int, keep: Path | None) -> None:
    with tempfile.TemporaryDirectory() as folder:
        for name in cases or CASES:
            CASES[name](Trial(scale, seed, keep or Path(folder)))


main()
