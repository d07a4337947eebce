"""Times the same requests through each interface, until the values are in the caller's memory.

    cubelake up lake --detach && cubelake bench load lake --nside 32
    python -m benchmarks.interfaces lake

Each request is for one simulation's four series at a new place, since an EDR collection is one
simulation. Formats order their values differently, so all are sorted before they are checked.
"""

import io
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import median
from typing import Any
from urllib.parse import urlencode

import click
import netCDF4
import numpy as np
import orjson
import pyarrow.csv
import xarray as xr

from benchmarks.everything.rig import Rig, check
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import Oracle, read_oracles
from cubelake.local import LocalCluster

Feature = dict[str, Any]
Way = Callable[[Feature], list[np.ndarray]]


def from_dataset(dataset: xr.Dataset) -> list[np.ndarray]:
    return [one.values for one in dataset.data_vars.values() if one.dtype.kind == "f"]


def from_netcdf(content: bytes) -> list[np.ndarray]:
    with netCDF4.Dataset("answer", memory=content) as file:
        store = xr.backends.NetCDF4DataStore(file)
        return from_dataset(xr.open_dataset(store, decode_coords="all"))


def from_coverages(content: bytes) -> list[np.ndarray]:
    coverages = orjson.loads(content)["coverages"]
    return [np.array(one["values"], float) for each in coverages for one in each["ranges"].values()]


def from_csv(content: bytes) -> list[np.ndarray]:
    return [pyarrow.csv.read_csv(io.BytesIO(content))["value"].to_numpy()]


def interfaces(rig: Rig, request: dict[str, str]) -> dict[str, Way]:
    collections = orjson.loads(rig.http("/edr/collections"))["collections"]
    collection = next(one["id"] for one in collections if request["model"] in one["id"])
    view = rig.lake.open_dataset(request)

    def python(feature: Feature) -> list[np.ndarray]:
        return [one.values for one in rig.lake.extract(request, feature=feature).series()]

    def lazily(feature: Feature) -> list[np.ndarray]:
        if "shape" in feature:
            return from_dataset(rig.lake.open_dataset(request | {"feature": feature}))
        [(latitude, longitude)] = feature["points"]
        return from_dataset(view.sel(latitude=latitude, longitude=longitude, method="nearest"))

    def shell(feature: Feature, name: str) -> bytes:
        rig.command("extract", request | {"feature": feature}, "-o", path := rig.scratch / name)
        return path.read_bytes()

    def edr(feature: Feature, kind: str) -> bytes:
        places = feature.get("points") or [*feature["shape"], feature["shape"][0]]
        text = ",".join(f"{longitude!r} {latitude!r}" for latitude, longitude in places)
        query, shape = (
            ("area", "POLYGON(({}))") if "shape" in feature else ("position", "POINT({})")
        )
        asked = urlencode({"coords": shape.format(text), "f": kind})
        return rig.http(f"/edr/collections/{collection}/{query}?{asked}")

    return {
        "Python": python,
        "The lazy view": lazily,
        "The shell, NetCDF": lambda feature: from_netcdf(shell(feature, "answer.nc")),
        "The shell, CSV": lambda feature: from_csv(shell(feature, "answer.csv")),
        "EDR, NetCDF": lambda feature: from_netcdf(edr(feature, "NetCDF")),
        "EDR, CoverageJSON": lambda feature: from_coverages(edr(feature, "CoverageJSON")),
        "Polytope": lambda feature: from_coverages(rig.polytope(request | {"feature": feature})),
    }


def in_order(arrays: Iterable[np.ndarray]) -> np.ndarray:
    return np.sort(np.concatenate([array.ravel() for array in arrays]))


def waits(way: Way, oracle: Oracle, model: str, cells: int, runs: int) -> list[float]:
    archive, atlas, dice, seconds = oracle.archive, oracle.atlas(), np.random.default_rng(), []
    for _ in range(runs):
        cell = int(dice.integers(len(atlas)))
        place = atlas.basin(cells, dice) if cells > 1 else atlas.point_near(cell, dice)
        began = time.perf_counter()
        got = way(place.feature)
        seconds.append(time.perf_counter() - began)
        days = np.arange(archive.steps)
        expected = (archive.values(model, param, days, place.cells) for param in archive.params)
        check(np.array_equal(in_order(got), in_order(expected), equal_nan=True), "other values")
    return seconds


@click.command(help=__doc__)
@click.argument("lake", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--class", "kinds", type=click.Choice(list(CLASSES)), multiple=True)
@click.option("--only", default="", help="A part of the interface's name.")
@click.option("--runs", default=3)
def main(lake: Path, kinds: tuple[str, ...], only: str, runs: int) -> None:
    oracle = read_oracles(lake / "bench")[0]
    model = oracle.archive.models[0]
    with tempfile.TemporaryDirectory() as scratch:
        ways = interfaces(Rig(LocalCluster(lake), Path(scratch)), oracle.request | {"model": model})
        for name in (name for name in ways if only in name):
            waits(ways[name], oracle, model, cells=1, runs=1)  # Imports, and starts a worker.
            for kind in kinds or CLASSES:
                own = waits(ways[name], oracle, model, CLASSES[kind].cells, runs)
                click.echo(f"{name}, {kind}: {median(own):.3f} s ({min(own):.3f}-{max(own):.3f})")


if __name__ == "__main__":
    main()
