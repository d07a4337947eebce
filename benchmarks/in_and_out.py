"""Bringing an archive in and reading it out: `import` beside `ingest`, Zarr beside `extract`, and
`export` beside `download`. Every value is checked. Each way in has a new lake, and each of its
clients one core. The lake's CPU counts until all is sealed. An earlier release only ingests.
It needs the extra `dev`, and about seven times the archive in TMPDIR.
"""

import argparse
import contextlib
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

from cubelake import Lake
from cubelake.grib import decode, scan
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

PARAMS = ("2t", "msl", "10u", "10v")
SITE = "orca"


def write_file(folder: Path, nside: int, days: int, job: tuple[str, int]) -> None:
    param, first = job
    with (folder / f"{param}-{first:05}.grib2").open("wb") as file:
        for day in range(first, min(first + 32, days)):
            when = datetime(1990, 1, 1) + timedelta(day)
            file.write(climate_field("icon", param, when, nside=nside))


def make_archive(folder: Path, nside: int, days: int) -> int:
    """A file for each variable and 32 days. Returns the bytes."""
    if not folder.exists():
        folder.mkdir(parents=True)
        jobs = [(param, first) for param in PARAMS for first in range(0, days, 32)]
        with ProcessPoolExecutor() as pool:
            list(pool.map(partial(write_file, folder, nside, days), jobs))
    return sum(path.stat().st_size for path in folder.iterdir())


def fields_in(folder: Path, param: str) -> list[bytes]:
    return [bytes(one) for path in sorted(folder.glob(f"{param}-*")) for one in scan(path)]


@contextlib.contextmanager
def new_lake() -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "lake")) as cluster:
        yield cluster.up(sites=[SITE], gateways=8, nodes=6)


def run(cluster: LocalCluster, name: str, size: int, *commands: list, writes: bool = False) -> None:
    """Runs them side by side."""

    def of_the_lake() -> float:
        servers = (one for own in cluster.names() for one in cluster.processes.family(own))
        return sum(sum(one.cpu_times()[:4]) for one in servers)

    def cpu() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    lakes, before, began = of_the_lake(), cpu(), time.monotonic()
    started = [
        subprocess.Popen([sys.executable, "-m", "cubelake", *one], stdout=subprocess.DEVNULL)
        for one in commands
    ]
    for one, core in zip(started, sorted(os.sched_getaffinity(0))[::-2], strict=False):
        if writes:
            os.sched_setaffinity(one.pid, [core])
    assert not any([one.wait() for one in started])
    seconds, clients = time.monotonic() - began, cpu() - before
    if writes:
        cluster.connect().seal()
    spent = f"CPU s: client {clients:.1f}, lake {of_the_lake() - lakes:.0f}"
    print(f"{name}: {seconds:.1f} s, {size / 1e6 / seconds:.0f} MB/s; {spent}")


def bring_in(cluster: LocalCluster, archive: Path, size: int, verb: str, workers: int = 1) -> None:
    command = [verb, cluster.folder, archive, "--site", SITE]
    shares = [["--worker", f"{n + 1}/{workers}"] * (workers > 1) for n in range(workers)]
    run(cluster, f"{verb} x {workers}", size, *(command + own for own in shares), writes=True)
    request = {"param": PARAMS[1], "date": "all"}
    assert cluster.connect().download(request).messages() == fields_in(archive, PARAMS[1])


def read_out(cluster: LocalCluster, archive: Path, size: int) -> None:
    keys, out = "param=all,date=all", cluster.folder / "out"
    run(cluster, "download", size, ["download", cluster.folder, keys, "-o", out])
    out.unlink()
    last = decode(bytes([*scan(max(archive.glob("2t-*")))][-1]))
    for options in ["--chunks", "maps"], ["--chunks", "series"], ["--layout", "anemoi"]:
        run(cluster, f"export {options[1]}", size, ["export", cluster.folder, out, keys, *options])
        store = zarr.open_group(out, mode="r")
        if "anemoi" in options:
            found = store["data"][-1, store.attrs["variables"].index("2t"), 0]
        else:
            found = store["2t"][-1]
        assert found.tobytes() == last.astype(found.dtype).tobytes()
        shutil.rmtree(out)


def read_series(lake: Lake, archive: Path) -> None:
    lake.import_archive(archive, set={"expver": "long"}, select={"param": "2t"})
    lake.seal()
    values, keys = np.array(list(map(decode, fields_in(archive, "2t")))), {"expver": "long"}
    view = lake.open_dataset(keys)
    stores = {"lake.zarr": lake.zarr(keys), "lake.zarr_url": lake.zarr_url(keys)}
    ways = {name: xr.open_zarr(own, chunks=None)["2t"] for name, own in stores.items()}
    waits: dict[str, list[float]] = {name: [] for name in ("extract", *ways)}
    for cell in np.random.default_rng(1).integers(values.shape[1], size=40):
        point = [float(view[name][cell]) for name in ("latitude", "longitude")]
        feature = {"type": "timeseries", "points": [point]}
        for name, own in waits.items():
            began = time.monotonic()
            if name == "extract":
                result = lake.extract(keys | {"param": "2t", "date": "all"}, feature=feature)
                found = result.series()[0].values
            else:
                found = ways[name][:, cell].values
            own.append(time.monotonic() - began)
            assert found.tobytes() == values[:, cell].tobytes()
    for name, own in waits.items():
        print(f"a series by {name}: {statistics.median(own) * 1e3:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nside", type=int, default=256)
    parser.add_argument("--days", type=int, default=768)
    parser.add_argument("--series-days", type=int, default=10957, help="at nside 8")
    parser.add_argument("--keep", type=Path, help="a folder for the archives, for later runs")
    parser.add_argument("--ingest", action="store_true", help="also where there is `import`")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        archive, long = ((options.keep or Path(name)) / own for own in ("archive", "long"))
        size = make_archive(archive, options.nside, options.days)
        print(f"{size / 1e9:.2f} GB of GRIB")
        if options.ingest or not hasattr(Lake, "import_archive"):
            with new_lake() as cluster:
                bring_in(cluster, archive, size, "ingest")
        if hasattr(Lake, "import_archive"):
            with new_lake() as cluster:
                bring_in(cluster, archive, size, "import", workers=4)
            with new_lake() as cluster:
                bring_in(cluster, archive, size, "import")
                read_out(cluster, archive, size)
                make_archive(long, 8, options.series_days)
                read_series(cluster.connect(), long)


if __name__ == "__main__":
    main()
