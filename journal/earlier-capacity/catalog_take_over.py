"""How long a gateway that takes over the upkeep needs to know that every volume is whole.

    PYTHONPATH=. python journal/earlier-capacity/catalog_take_over.py FOLDER

Unlike `benchmarks.catalog`, the volumes are real: each holds one small field.
"""

import shutil
import time
from datetime import datetime, timedelta
from pathlib import Path

import click

from cubelake import Lake
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

CALM_FOR = 5.0


def seconds_until_calm(lake: Lake) -> float:
    began = busy = time.monotonic()
    while time.monotonic() - busy < CALM_FOR:
        if lake.status()["repairs_waiting"]:
            busy = time.monotonic()
        time.sleep(0.02)
    return busy - began


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--volumes", default=1000)
def main(folder: Path, volumes: int) -> None:
    folder.mkdir(parents=True)
    with LocalCluster(folder) as cluster:
        cluster.up(sites=["kestrel"], nodes=6, gateways=2, settings={"abandon_after": 1})
        lake = cluster.connect()
        for number in range(volumes):
            day = datetime(1990, 1, 1) + timedelta(days=number)
            lake.ingest(climate_field("icon", "2t", day, nside=8), stream=f"run{number}")
        seconds_until_calm(lake)
        cluster.kill("kestrel-gateway-1")
        print(f"{volumes:,} volumes: nothing left to check after {seconds_until_calm(lake):.1f} s")
    shutil.rmtree(folder / "data")


if __name__ == "__main__":
    main()
