"""Times every feature through each interface, on a lake of its own, and checks the answers.

Run it from the repository's root: python -m benchmarks.everything [CASE...]
"""

import tempfile
from pathlib import Path

import click

from benchmarks.everything.operating import operations
from benchmarks.everything.reading import forecasts, long_stream
from benchmarks.everything.rig import Rig, once
from benchmarks.everything.writing import disorder, ensemble, files, levels, packings, steps
from cubelake.local import LocalCluster

WRITING = files, disorder, steps, ensemble, levels, packings
CASES = {case.__name__: case for case in (*WRITING, long_stream, forecasts, operations)}


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--unsealed", is_flag=True, help="Keep every field as copies.")
def main(cases: tuple[str, ...], unsealed: bool) -> None:
    print("| What | ms | Items | µs each |\n| --- | --- | --- | --- |")
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder, "lake")) as cluster:
        sites, settings = ["kestrel", "orca"], {"sealing": not unsealed}
        once("First start", lambda: cluster.up(sites=sites, gateways=2, nodes=4, settings=settings))
        rig = Rig(cluster, Path(folder))
        for name in cases or CASES:
            CASES[name](rig)


main()
