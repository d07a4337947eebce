"""Yearly NetCDF files of daily `noleap` float32, beside the same values as 24-bit GRIB.

It times both ingests, a point's series from each once sealed, and that point by `open_mfdataset`.
"""

import contextlib
import multiprocessing
import os
import resource
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np
import xarray as xr

import cubelake
from cubelake.grib.synthetic import fields, weather
from cubelake.local import LocalCluster

FIRST_DAY = datetime(1990, 1, 1)
TIME = {"units": "days since 1990-01-01", "calendar": "noleap"}


def write_year(folder: Path, year: int, nside: int, series: int, for_series: bool) -> None:
    days, grid = range(365 * year, 365 * year + 365), fields.healpix(nside)
    dates = [FIRST_DAY + timedelta(day) for day in days]
    mapping = {"grid_mapping_name": "healpix", "healpix_order": "nest"}
    coordinates = {"time": ("time", days, TIME), "crs": ((), 0, mapping)}
    for member in map(str, range(1, series + 1)):
        values = np.array([weather.values("icon", "2t", at, nside, 0, member) for at in dates])
        with (folder / "grib" / f"{member}-{year:03}.grib").open("wb") as file:
            for at, own in zip(dates, values, strict=True):
                packed = fields.pack(own, grid, 24)
                file.write(fields.labelled(packed, "icon", "2t", at, grid, {"realization": member}))
        tas = ("time", "cell"), values.astype(np.float32), {"units": "K", "grid_mapping": "crs"}
        run = xr.Dataset({"tas": tas}, coordinates, {"source_id": "cf", "variant_label": member})
        chunks = (365, 64) if for_series else (1, values.shape[1])
        encoding = {"tas": {"zlib": True, "complevel": 4, "shuffle": True, "chunksizes": chunks}}
        run.to_netcdf(folder / "netcdf" / f"{member}-{year:03}.nc", encoding=encoding)


def ingest(lake: Path, files: Path) -> str:
    """In a process of its own, so that the memory is that of this ingest."""
    began, cpu = time.perf_counter(), time.process_time()
    receipt = cubelake.connect(lake).ingest(files)
    took, cpu = time.perf_counter() - began, time.process_time() - cpu
    size = sum(path.stat().st_size for path in files.iterdir()) / 1e6
    memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    return (
        f"{size:,.0f} MB of files, {receipt.bytes / 1e6:,.0f} MB sent, {took:.1f} s,"
        f" {size / took:.1f} MB/s; the client took {cpu:.1f} s of CPU and {memory} MiB"
    )


def from_lake(lake: cubelake.Lake, model: str, place: list[float]) -> tuple[int, Any]:
    point = {"type": "timeseries", "points": [place]}
    series = lake.extract(
        {"model": model, "realization": "all", "date": "all"}, feature=point
    ).series()
    return series[0].index.item(), np.array([one.values[:, 0] for one in series])


def from_files(folder: Path, series: int, cell: int) -> Any:
    runs = (xr.open_mfdataset(f"{folder}/{n + 1}-*.nc", data_vars="minimal") for n in range(series))
    return np.array([run.tas[:, cell].values for run in runs])


def cold(folder: Path, read: Callable[[], Any]) -> tuple[float, Any]:
    for path in filter(Path.is_file, folder.rglob("*")):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began, found = time.perf_counter(), read()
    return 1e3 * (time.perf_counter() - began), found


@click.command(help=__doc__)
@click.option("--years", default=30)
@click.option("--series", default=8)
@click.option("--nside", default=16)
@click.option("--points", default=5)
@click.option("--for-series", is_flag=True, help="Chunk the files for series, and not for maps.")
def main(years: int, series: int, nside: int, points: int, for_series: bool) -> None:
    with TemporaryDirectory() as name, LocalCluster(Path(name, "lake")) as cluster:
        folder, lake = Path(name), cluster.up(sites=["kestrel"], gateways=1).connect()
        for kind in "grib", "netcdf":
            (folder / kind).mkdir()
        for year in range(years):
            write_year(folder, year, nside, series, for_series)
        for kind in "grib", "netcdf":
            with ProcessPoolExecutor(1, multiprocessing.get_context("forkserver")) as process:
                print(
                    f"ingest of {kind}:",
                    process.submit(ingest, folder / "lake", folder / kind).result(),
                )
        if points:
            lake.seal()
        for place in np.random.default_rng(0).uniform([-60, 0], [60, 360], (points, 2)).tolist():
            grib, (_, packed) = cold(folder, partial(from_lake, lake, "icon", place))
            floats, (cell, ours) = cold(folder, partial(from_lake, lake, "cf", place))
            files, theirs = cold(folder, partial(from_files, folder / "netcdf", series, cell))
            assert np.array_equal(ours, theirs) and np.allclose(packed, theirs, 0, 1e-3)
            print(f"cold point, ms: GRIB {grib:.0f}, NetCDF {floats:.0f}, xarray {files:,.0f}")


if __name__ == "__main__":
    main()
