"""Whether ingest and sealing keep a node's reads waiting, now that they share its interpreter.

Points are asked of a sealed series while the site is idle, while it takes large fields, and while
it seals them. With --apart, each disk has a process of its own, as it must in earlier releases.
"""

import multiprocessing
import random
import shutil
import struct
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import click
import numpy as np

import cubelake
from cubelake.config import save_config
from cubelake.grib import decode
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SITE, FIRST_DAY = "orca", datetime(2020, 1, 1)
DATE_AT = 12  # in section 1
DAYS, RUNS = 64, [f"r{number:03}" for number in range(8)]  # of the series that are read
POINTS_A_SECOND = 100  # at most, since each waits for the last


@click.command()
@click.option("--folder", type=click.Path(path_type=Path), default="busy-lake", show_default=True)
@click.option("--machines", default=3, show_default=True)
@click.option("--disks", default=4, show_default=True, help="Of each machine.")
@click.option("--apart", is_flag=True, help="A node for each disk.")
@click.option("--nside", default=1024, show_default=True, help="Of the fields. 2048 gives 100 MB.")
@click.option("--writers", default=4, show_default=True)
@click.option("--steps", default=16, show_default=True, help="Of each writer.")
@click.option("--rate", default=67.0, show_default=True, help="MB/s for each machine.")
def main(
    folder: Path,
    machines: int,
    disks: int,
    apart: bool,
    nside: int,
    writers: int,
    steps: int,
    rate: float,
) -> None:
    folder.mkdir()
    try:
        with start(folder, machines, disks, apart) as cluster:
            points = Points(cluster.connect())
            field = climate_field("icon", "t", FIRST_DAY, nside=nside)
            pause = writers * len(field) / (rate * 1e6 * machines)
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as other:
                other.submit(seal, cluster.folder).result()
                for name, *work in [
                    ("Idle", time.sleep, 10),
                    ("Ingest", write, cluster.folder, field, writers, steps, pause),
                    ("Sealing", seal, cluster.folder),
                ]:
                    began, working, waits = time.monotonic(), other.submit(*work), []  # type: ignore
                    while not working.done():
                        waits.append(points.time_one())
                        time.sleep(random.expovariate(POINTS_A_SECOND))
                    working.result()
                    p50, p90, p99 = np.percentile(waits, [50, 90, 99]) * 1e3
                    click.echo(
                        f"{name} for {time.monotonic() - began:.0f} s: {len(waits)} points,"
                        f" p50 {p50:.1f} ms, p90 {p90:.1f} ms, p99 {p99:.1f} ms"
                    )
    finally:
        shutil.rmtree(folder)


def start(folder: Path, machines: int, disks: int, apart: bool) -> LocalCluster:
    cluster = LocalCluster(folder)
    shape = {"nodes": machines * disks} if apart else {"nodes": machines, "disks": disks}
    cluster.configure(sites=[SITE], gateways=1, tls=True, settings={"seal_after": 3600}, **shape)
    config = cluster.config
    for at, node in enumerate(config.sites[SITE].nodes):
        node.domain = f"machine-{at % machines}"
    save_config(config, cluster.config_path)
    return cluster.up()


class Points:
    def __init__(self, lake: cubelake.Lake) -> None:
        days = [FIRST_DAY + timedelta(day) for day in range(DAYS)]
        fields = [climate_field("icon", "2t", day, nside=32) for day in days]
        for run in RUNS:
            lake.ingest(b"".join(fields), set={"expver": run})
        lake.seal()
        self._lake, self._values = lake, np.array([decode(field) for field in fields])
        dates = f"{days[0]:%Y%m%d}/to/{days[-1]:%Y%m%d}"
        self._request = {"param": "2t", "expver": RUNS, "date": dates}

    def time_one(self) -> float:
        place = [random.uniform(-80, 80), random.uniform(0, 360)]
        began = time.monotonic()
        result = self._lake.extract(
            self._request | {"feature": {"type": "timeseries", "points": [place]}}
        )
        waited, series = time.monotonic() - began, list(result.series())
        assert len(series) == len(RUNS)
        assert all(one.values.tobytes() == self._values[:, one.index].tobytes() for one in series)
        return waited


def write(folder: Path, field: bytes, writers: int, steps: int, pause: float) -> None:
    began = time.monotonic()

    def run(writer: int) -> None:
        lake, message = cubelake.connect(folder), memoryview(bytearray(field))
        for day in range(steps):
            time.sleep(max(0.0, began + (day + writer / writers) * pause - time.monotonic()))
            date = (FIRST_DAY + timedelta(day)).timetuple()[:3]
            struct.pack_into(">H2B", only_field(message).identification, DATE_AT, *date)
            with lake.step(set={"expver": f"w{writer:03}"}) as step:
                step.put(message)

    with ThreadPoolExecutor(writers) as threads:
        list(threads.map(run, range(writers)))


def seal(folder: Path) -> None:
    cubelake.connect(folder).seal()


if __name__ == "__main__":
    main()
