"""Monthly rain for 300 sub-basins, and tropical nights for 200 cities, over 30 years.

`lake` runs in cubelake's environment. `rechunk` and `peers` run in that of requirements.txt, and
`peers` compares its results with those that `lake` saved. FOLDER is from `climate_data.py`.
"""

import argparse
import os
import time
import warnings
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median

import numpy as np

DATES = "19900101/to/20191231"
# Time, latitude and longitude.
CHUNKS = {"large": (3653, 20, 20), "small": (43_828, 4, 4), "tiny": (43_828, 2, 2)}


def timed(name: str, work: Callable, runs: int, cpu: Callable[[], float] = time.process_time):
    """After one run that is not timed, for imports, compilers and caches."""
    found, rows = work(), []
    for _ in range(runs):
        began, before = time.perf_counter(), cpu()
        work()
        rows.append((time.perf_counter() - began, cpu() - before))
    wall, used = zip(*rows, strict=True)
    print(
        f"| {name} | {median(wall):.3f} [{min(wall):.3f}-{max(wall):.3f}] | {median(used):.2f} |",
        flush=True,
    )
    return found


def lake(folder: Path, runs: int) -> None:
    import psutil

    from cubelake.local import LocalCluster

    nights = [
        {"time": "min", "period": "day"},
        {"time": "count", "above": 293.15, "period": "year"},
    ]
    asks = {
        "rain": (
            "tp",
            "basins.geojson",
            {"area": "mean", "by": "id", "time": "sum", "period": "month"},
        ),
        "nights": ("2t", "cities.csv", nights),
    }
    with LocalCluster(folder / "lake").up() as cluster:
        client, names = (
            cluster.connect(),
            cluster.names(role="node") + cluster.names(role="gateway"),
        )
        servers = [psutil.Process(cluster.pid(name)) for name in names]

        def cpu() -> float:
            return time.process_time() + sum(sum(each.cpu_times()[:2]) for each in servers)

        for name, (param, file, reduce) in asks.items():
            request = {"param": param, "date": DATES, "time": "all", "reduce": reduce}
            result = timed(
                f"{name}: cubelake",
                lambda r=request, f=file: client.extract(r, feature=folder / f),
                runs,
                cpu,
            )
            np.save(folder / f"{name}.npy", values := result.series()[0].values)
            print(f"  {result.site_bytes:,} bytes between sites, for {values.nbytes:,} of results")


def repository(folder: Path):
    import icechunk

    icechunk.set_logs_filter("error")
    return icechunk.Repository.open_or_create(
        icechunk.local_filesystem_storage(str(folder / "icechunk"))
    )


def rechunk(folder: Path, runs: int) -> None:
    import xarray as xr
    import zarr

    session = repository(folder).writable_session("main")
    for param, hours in (("tp", 24), ("2t", 6)):
        values = np.load(folder / f"{param}.npy")
        times = np.datetime64("1990-01-01", "ns") + np.arange(len(values)) * np.timedelta64(
            hours, "h"
        )
        places = {"time": times, "lat": 60 - 0.25 * np.arange(100), "lon": 0.25 * np.arange(160)}
        dataset = xr.DataArray(values, places, name="v").to_dataset()
        for name, chunks in CHUNKS.items():
            codec = zarr.codecs.BloscCodec(cname="zstd", clevel=1, shuffle="shuffle")
            encoding = {
                "v": {"chunks": np.minimum(chunks, values.shape).tolist(), "compressors": codec}
            }
            dataset.to_zarr(
                session.store, group=f"{param}/{name}", encoding=encoding, consolidated=False
            )
    session.commit("rechunked")


def peers(folder: Path, runs: int) -> None:
    import geopandas
    import xagg
    import xarray as xr
    import xclim
    import zarr
    from exactextract import exact_extract
    from exactextract.raster import NumPyRasterSource

    xagg.set_options(silent=True)
    xr.set_options(use_flox=False)  # It is slower for so few groups.
    store = repository(folder).readonly_session("main").store

    def opened(group: str, chunks: dict | None) -> xr.DataArray:
        return xr.open_zarr(store, group=group, consolidated=False, chunks=chunks)["v"]

    def monthly(chunks: str) -> tuple:
        """Months first, and only the basin's box, which is the quickest order for both."""
        basins = geopandas.read_file(folder / "basins.geojson")
        west, south, east, north = basins.total_bounds + np.array([-0.5, -0.5, 0.5, 0.5])
        rain = opened(f"tp/{chunks}", None).sel(lat=slice(north, south), lon=slice(west, east))
        return basins, rain.load().resample(time="MS").sum(skipna=False, dtype=float)

    def rasters(rain: xr.DataArray) -> list:
        """As plain arrays. Given the DataArray itself, exactextract takes minutes."""
        edges = rain.lon[0] - 0.125, rain.lat[-1] - 0.125, rain.lon[-1] + 0.125, rain.lat[0] + 0.125
        edges = list(map(float, edges))
        return [NumPyRasterSource(own, *edges, name=str(at)) for at, own in enumerate(rain.values)]

    def by_exactextract(chunks: str) -> np.ndarray:
        basins, rain = monthly(chunks)
        operation = "mean(coverage_weight=area_spherical_m2)"
        return exact_extract(rasters(rain), basins, operation, output="pandas").to_numpy().T

    def by_weights(chunks: str) -> np.ndarray:
        """Tuned by hand: exactextract gives only the weights, and NumPy applies them."""
        basins, rain = monthly(chunks)
        operations = ["cell_id", "coverage(coverage_weight=area_spherical_m2)"]
        found = exact_extract(rasters(rain[:1]), basins, operations, output="pandas")
        months = rain.values.reshape(len(rain), -1)
        pairs = zip(found.cell_id, found.coverage, strict=True)
        return np.stack([months[:, cells] @ own / own.sum() for cells, own in pairs], axis=1)

    def by_xagg(chunks: str) -> np.ndarray:
        basins, rain = monthly(chunks)
        rain = rain.to_dataset()
        found = xagg.aggregate(rain, xagg.pixel_overlaps(rain, basins), impl="numba")
        return found.to_dataset()["v"].transpose("time", ...).values

    def tropical_nights(series: xr.DataArray) -> np.ndarray:
        coldest = series.coarsen(time=4, coord_func="min").min().assign_attrs(units="K")
        nights = xclim.atmos.tropical_nights(coldest, thresh="293.15 K", freq="YS")
        return nights["tropical_nights"].transpose("time", ...).values

    def by_xclim(chunks: str) -> np.ndarray:
        """Without Dask, xarray reads every chunk in the cities' rows and columns."""
        north, east = np.loadtxt(folder / "cities.csv", delimiter=",", skiprows=1).T
        cities = {"lat": xr.DataArray(north, dims="city"), "lon": xr.DataArray(east, dims="city")}
        return tropical_nights(opened(f"2t/{chunks}", {}).sel(cities, method="nearest").load())

    def by_threads(chunks: str) -> np.ndarray:
        """Tuned by hand: threads read each city's series straight from Zarr."""
        north, east = np.loadtxt(folder / "cities.csv", delimiter=",", skiprows=1).T
        labels = opened(f"2t/{chunks}", None).indexes
        places = (
            labels["lat"].get_indexer(north, "nearest"),
            labels["lon"].get_indexer(east, "nearest"),
        )
        array = zarr.open_array(store, path=f"2t/{chunks}/v", mode="r")
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            series = np.stack(list(pool.map(lambda row, column: array[:, row, column], *places)))
        return tropical_nights(xr.DataArray(series, {"time": labels["time"]}, ("city", "time")))

    for chunks in CHUNKS:
        ways = {
            "rain: exactextract": by_exactextract,
            "rain: xagg": by_xagg,
            "rain: exactextract's weights and NumPy": by_weights,
            "nights: xclim and Dask": by_xclim,
            "nights: xclim and threads": by_threads,
        }
        for name, way in ways.items():
            theirs = timed(f"{name}, {chunks} chunks", partial(way, chunks), runs)
            ours = np.load(folder / f"{name.partition(':')[0]}.npy")
            worst = np.abs(theirs - ours).max()
            print(f"  differs by at most {worst:.2g}, of {ours.mean():.3g} on average")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["lake", "rechunk", "peers"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--runs", type=int, default=5)
    given = parser.parse_args()
    warnings.simplefilter("ignore")
    {"lake": lake, "rechunk": rechunk, "peers": peers}[given.command](given.folder, given.runs)
