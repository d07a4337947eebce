"""Times every feature through each interface, on a lake of its own, and checks the answers.

Run it from the repository's root: python -m benchmarks.everything [CASE...]
"""

import tempfile
from pathlib import Path

import click

from benchmarks.everything.operating import operations
from benchmarks.everything.reading import long_stream
from benchmarks.everything.rig import Rig, once
from benchmarks.everything.writing import disorder, ensemble, files, levels, packings, steps
from cubelake.local import LocalCluster

CASES = {
    case.__name__: case
    for case in (files, disorder, steps, ensemble, levels, packings, long_stream, operations)
}


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice(list(CASES)))
def main(cases: tuple[str, ...]) -> None:
    print("| What | ms | Items | µs each |\n| --- | --- | --- | --- |")
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder, "lake")) as cluster:
        once("First start", lambda: cluster.up(sites=["kestrel", "orca"], gateways=2, nodes=4))
        rig = Rig(cluster, Path(folder))
        for name in cases or CASES:
            CASES[name](rig)


main()
