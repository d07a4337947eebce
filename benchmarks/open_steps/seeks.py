"""What hard disks do for each point that is asked of running simulations' unsealed steps.

Each simulation adds a step, then points are asked at new places, and so on. The simulation is
drawn by Zipf's law. Fields are cut, read whole and charged to memory as if they had 100 MB.
Every value is checked, and nothing is scrubbed. It also runs on earlier releases.
"""

import os
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, TextIO

import click
import numpy as np

import cubelake
from cubelake.bench.driving.page_cache import evict_page_cache
from cubelake.config import Settings
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

FIRST_DAY, TRUE_NSIDE = datetime(2020, 1, 1), 2048
FOLLOWED, UNREAD = "2t", "msl"
SEEKS_A_SECOND, BYTES_A_SECOND, REQUESTS_A_SECOND = 150, 200e6, 50_000 / 3600


class Runs:
    def __init__(self, lake: cubelake.Lake, count: int, nside: int, seed: int) -> None:
        self._lake, self._nside, self._rng = lake, nside, np.random.default_rng(seed)
        self._values: list[dict[str, list[Any]]] = [
            {FOLLOWED: [], UNREAD: []} for _ in range(count)
        ]
        self._shares = (weights := 1 / np.arange(1, count + 1)) / weights.sum()

    def add_step(self, step: int) -> None:
        for run, values in enumerate(self._values):
            day = FIRST_DAY + timedelta(40 * run + step)  # so that no two runs have the same values
            with self._lake.step(set={"expver": f"r{run:03}"}) as writer:
                for param, series in values.items():
                    writer.put(field := climate_field("icon", param, day, nside=self._nside))
                    series.append(decode(field))

    def ask_one(self) -> None:
        self._ask(int(self._rng.choice(len(self._shares), p=self._shares)), FOLLOWED)

    def scan(self) -> None:
        for run in range(len(self._shares)):
            self._ask(run, UNREAD)

    def _ask(self, run: int, param: str) -> None:
        place = [self._rng.uniform(-80, 80), self._rng.uniform(0, 360)]
        request = {"param": param, "expver": f"r{run:03}", "date": "all"}
        result = self._lake.extract(
            request | {"feature": {"type": "timeseries", "points": [place]}}
        )
        (series,) = result.series()
        expected = np.array([values[series.index] for values in self._values[run][param]])
        assert series.values.tobytes() == expected.tobytes()


def report(label: str, log: TextIO, requests: int, lake: cubelake.Lake) -> None:
    node, seeks, size = np.array(log.read().split(), int).reshape(-1, 3).T
    seconds = np.bincount(node, seeks / SEEKS_A_SECOND + size / BYTES_A_SECOND, 1)
    kept = max(one["counters"].get("open_steps_bytes", 0) for one in lake.status()["nodes"])
    click.echo(
        f"{label}: {seeks.sum() / requests:.1f} seeks and {size.sum() / requests / 1e6:.1f} MB a"
        f" request; the busiest disk needs {seconds.max() / requests * REQUESTS_A_SECOND:.0%} of"
        f" its time at 50,000 an hour; a node keeps up to {kept / 2**30:.1f} GiB"
    )


@click.command(context_settings={"show_default": True})
@click.option("--runs", default=20)
@click.option("--steps", default=24, help="Of each run. A volume closes at 32.")
@click.option("--requests", default=60, help="Between steps. The full site has 1,800 at 20 runs.")
@click.option("--nodes", default=3)
@click.option("--memory", default=32.0, help="GiB of `open_steps_memory`.")
@click.option("--nside", default=64, help="Of the fields. 2048 gives 100 MB.")
@click.option("--warm", is_flag=True, help="Do not empty the page cache before each request.")
@click.option("--seed", default=0)
def main(
    runs: int,
    steps: int,
    requests: int,
    nodes: int,
    memory: float,
    nside: int,
    warm: bool,
    seed: int,
) -> None:
    scale = (TRUE_NSIDE // nside) ** 2
    settings = {"seal_after": 3600, "scrub_pause": 86400, "piece_scale": scale}
    if hasattr(Settings, "open_steps_memory"):
        settings["open_steps_memory"] = int(memory * 2**30)
    with (
        tempfile.TemporaryDirectory() as folder,
        tempfile.NamedTemporaryFile("r") as file,
        Path(file.name).open() as log,
        LocalCluster(folder) as cluster,
    ):
        paths = str(Path(__file__).with_name("counting").resolve()), os.getenv("PYTHONPATH")
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        os.environ.update(DISK_READS=file.name, FIELD_SCALE=str(scale))
        cluster.up(sites=("orca",), gateways=1, nodes=nodes, settings=settings)
        running = Runs(lake := cluster.connect(), runs, nside, seed)
        for span in np.array_split(range(steps), 3):
            for step in span.tolist():
                running.add_step(step)
                for _ in range(requests):
                    began = time.monotonic()
                    if not warm:
                        evict_page_cache([Path(folder)])
                    running.ask_one()
                    time.sleep(max(0, began + 1 / REQUESTS_A_SECOND - time.monotonic()))
            report(f"Steps {span[0] + 1} to {span[-1] + 1}", log, len(span) * requests, lake)
            running.scan()
            log.read()  # The scan's own reads are left out, but not any that it causes later.


if __name__ == "__main__":
    main()
