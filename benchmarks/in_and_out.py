"""Bringing an archive in and reading it out: `import` beside `ingest`, Zarr beside `extract`, and
`export` beside `download`. Every value is checked. It starts a lake of its own.
It needs the extra `dev`, and about 12 times the archive in TMPDIR.
"""

import argparse
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path

import numpy as np
import psutil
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
    folder.mkdir()
    jobs = [(param, first) for param in PARAMS for first in range(0, days, 32)]
    with ProcessPoolExecutor() as pool:
        list(pool.map(partial(write_file, folder, nside, days), jobs))
    return sum(path.stat().st_size for path in folder.iterdir())


def size_of(folder: Path, param: str) -> int:
    return sum(path.stat().st_size for path in folder.glob(f"{param}-*"))


def fields_in(folder: Path, param: str) -> list[bytes]:
    return [bytes(one) for path in sorted(folder.glob(f"{param}-*")) for one in scan(path)]


def run(cluster: LocalCluster, *commands: list) -> tuple[float, float, float]:
    """Runs them side by side. Returns the seconds, their CPU seconds, and those of the lake."""
    servers = [psutil.Process(cluster.pid(name)) for name in cluster.names()]

    def of_the_lake() -> float:
        return sum(sum(one.cpu_times()[:2]) for one in servers)

    def cpu() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    began, before, lakes = time.monotonic(), cpu(), of_the_lake()
    started = [
        subprocess.Popen([sys.executable, "-m", "cubelake", *one], stdout=subprocess.DEVNULL)
        for one in commands
    ]
    assert not any([one.wait() for one in started])
    return time.monotonic() - began, cpu() - before, of_the_lake() - lakes


def show(name: str, size: int, seconds: float, cpu: float, lakes: float) -> None:
    rate = f"{size / 1e6 / seconds:4.0f} MB/s"
    print(f"{name:18} {seconds:5.1f} s {rate}; CPU seconds: client {cpu:.1f}, lake {lakes:.1f}")


def bring_in(cluster: LocalCluster, lake: Lake, archive: Path, size: int) -> None:
    def command(verb: str, expver: str, *more: str) -> list:
        return [verb, cluster.folder, archive, "--site", SITE, "--set", f"expver={expver}", *more]

    ways = {
        "ingest": [command("ingest", "w001")],
        "import": [command("import", "w002")],
        "import, 4 workers": [command("import", "w003", "--worker", f"{n}/4") for n in range(1, 5)],
    }
    for number, (name, commands) in enumerate(ways.items(), 1):
        show(name, size, *run(cluster, *commands))
        lake.seal()
        request = {"expver": f"w00{number}", "param": PARAMS[1], "date": "all"}
        assert lake.download(request).messages() == fields_in(archive, PARAMS[1])
        cost = lake.cost(request, feature={"type": "timeseries", "points": [[50, 10]]})
        print(f"{'':20} a series then takes {cost.sites[SITE].disk_reads} reads")
    print(f"a repeat takes {run(cluster, command('import', 'w002'))[0]:.1f} s")


def read_out(cluster: LocalCluster, archive: Path, out: Path) -> None:
    keys, size = (
        "expver=w002,param=2t/msl,date=all",
        size_of(archive, "2t") + size_of(archive, "msl"),
    )
    show(
        "download", size, *run(cluster, ["download", cluster.folder, keys, "-o", out / "out.grib"])
    )
    last = decode(fields_in(archive, "2t")[-1])
    for name, options in {
        "maps": ["--chunks", "maps"],
        "series": ["--chunks", "series"],
        "anemoi": ["--layout", "anemoi"],
    }.items():
        path = out / f"{name}.zarr"
        show(
            f"export, {name}", size, *run(cluster, ["export", cluster.folder, path, keys, *options])
        )
        store = zarr.open_group(path, mode="r")
        if name == "anemoi":
            found = store["data"][-1, store.attrs["variables"].index("2t"), 0]
        else:
            found = store["2t"][-1]
        assert found.tobytes() == last.astype(found.dtype).tobytes()
        shutil.rmtree(path)


def read_series(lake: Lake, archive: Path) -> None:
    lake.import_archive(archive, set={"expver": "long"})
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
        print(f"a series by {name:14} {statistics.median(own) * 1e3:6.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nside", type=int, default=256)
    parser.add_argument("--days", type=int, default=768)
    parser.add_argument("--series-days", type=int, default=10957, help="at nside 8")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "lake")) as cluster:
        folder = Path(name)
        size = make_archive(folder / "archive", options.nside, options.days)
        make_archive(folder / "long", 8, options.series_days)
        lake = cluster.up(sites=[SITE], gateways=8, nodes=6).connect()
        print(f"{size / 1e9:.2f} GB of GRIB")
        bring_in(cluster, lake, folder / "archive", size)
        read_out(cluster, folder / "archive", folder)
        read_series(lake, folder / "long")


if __name__ == "__main__":
    main()
