"""A portfolio of 50,000 points over 30 years of days, through each interface. Answers are checked.

Run it as `python -m benchmarks.portfolio FOLDER`. The lake there is loaded once, and then reused.
"""

import io
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import click
import numpy as np
import pandas as pd
import requests
import xarray as xr

from cubelake import grib
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

NSIDE, DAYS, FIRST_DAY = 64, 10_957, datetime(1990, 1, 1)
REQUEST = {"model": "icon", "param": "2t", "date": "19900101/to/20191231"}
TEXT = ",".join(f"{name}={value}" for name, value in REQUEST.items())
YEARLY = "yearly-max"


def field(day: int) -> bytes:
    return climate_field("icon", "2t", FIRST_DAY + timedelta(day), nside=NSIDE)


def load(lake: Any) -> None:
    with ProcessPoolExecutor(3) as pool:
        for first in range(0, DAYS, 1024):
            lake.ingest(b"".join(pool.map(field, range(first, min(first + 1024, DAYS)))))
    lake.seal()


def portfolio(count: int) -> pd.DataFrame:
    random = np.random.default_rng(0)
    north, east = random.uniform(-55, 70, count), random.uniform(-180, 180, count)
    columns = {"lat": north.round(5), "lon": east.round(5), "sum": random.integers(1, 10**7, count)}
    return pd.DataFrame({"asset_id": [f"{number:07}" for number in range(count)]} | columns)


def cases(cluster: LocalCluster, assets: pd.DataFrame) -> dict[str, Callable[[], Any]]:
    """Each gives the last point's values, of every day or of every year."""
    lake, folder = cluster.connect(), cluster.folder
    assets.to_csv(folder / "assets.csv", index=False)
    assets.to_parquet(folder / "assets.parquet")
    assets.to_excel(folder / "assets.xlsx", index=False)
    points = assets[["lat", "lon"]].values.tolist()
    feature = {"type": "timeseries", "points": points, "names": list(assets.asset_id)}

    def read(path: Path | io.BytesIO, suffix: str) -> Callable[[], Any]:
        if suffix == "nc":
            return lambda: next(iter(xr.open_dataset(path).data_vars.values()))[..., -1].values
        table = pd.read_csv if suffix == "csv" else pd.read_parquet
        options = {"float_precision": "round_trip"} if suffix == "csv" else {}
        return lambda: table(path, **options).value.values[len(assets) - 1 :: len(assets)]

    def python(given: Any, **options: Any) -> Any:
        return lake.extract(REQUEST, feature=given, **options).series()[0].values[:, -1]

    def view(statistic: Callable[[Any], Any]) -> Any:
        north, east = (xr.DataArray(assets[name].values, dims="asset") for name in ("lat", "lon"))
        whole = lake.open_dataset(REQUEST)["2t"]
        return statistic(whole.sel(latitude=north, longitude=east, method="nearest")).values[
            ..., -1
        ]

    def shell(suffix: str, *options: str) -> Any:
        command = [sys.executable, "-m", "cubelake", "extract", folder, TEXT, *options]
        path = folder / f"answer.{suffix}"
        subprocess.run([*command, "--feature", folder / "assets.csv", "-o", path], check=True)
        return read(path, suffix)

    def http(form: str, suffix: str, **more: Any) -> Any:
        body = {"request": REQUEST | {"feature": feature} | more}
        headers = {"Authorization": f"Bearer {cluster.token}"}
        answer = requests.post(
            f"{cluster.url()}/v1/extract?format={form}", json=body, headers=headers
        )
        if not answer.ok:
            raise RuntimeError(answer.text)
        (path := folder / f"answer.{suffix}").write_bytes(answer.content)
        return read(path, suffix)

    valid = feature | {"nearest": "valid"}
    return {
        "yearly, Python, a list": lambda: python(feature, reduce=YEARLY),
        "yearly, Python, a DataFrame": lambda: python(assets, reduce=YEARLY),
        "yearly, Python, CSV": lambda: python(folder / "assets.csv", reduce=YEARLY),
        "yearly, Python, Parquet": lambda: python(folder / "assets.parquet", reduce=YEARLY),
        "yearly, Python, Excel": lambda: python(folder / "assets.xlsx", reduce=YEARLY),
        "yearly, Python, nearest: valid": lambda: python(valid, reduce=YEARLY),
        "yearly, the lazy view": lambda: view(lambda own: own.resample(time="YS").max()),
        "yearly, shell, to CSV": lambda: shell("csv", "--reduce", YEARLY),
        "yearly, shell, to Parquet": lambda: shell("parquet", "--reduce", YEARLY),
        "yearly, shell, to NetCDF": lambda: shell("nc", "--reduce", YEARLY),
        "yearly, HTTP, CSV": lambda: http("csv", "csv", reduce=YEARLY),
        "yearly, HTTP, NetCDF": lambda: http("netcdf", "nc", reduce=YEARLY),
        "daily, Python, a list": lambda: python(feature),
        "daily, the lazy view": lambda: view(lambda own: own),
        "daily, shell, to NetCDF": lambda: shell("nc"),
        "daily, HTTP, NetCDF": lambda: http("netcdf", "nc"),
    }


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--points", default=50_000)
@click.option("--repeats", default=3)
@click.option("--only", default="", help="Words of the cases to time.")
def main(folder: Path, points: int, repeats: int, only: str) -> None:
    is_new, assets = not folder.exists(), portfolio(points)
    with LocalCluster(folder) as cluster:
        cluster.up(**{"sites": ("kestrel",), "gateways": 1, "nodes": 3} if is_new else {})
        lake = cluster.connect()
        if is_new:
            load(lake)
        last = {"type": "position", "points": assets[["lat", "lon"]].values[-1:].tolist()}
        [alone] = lake.extract(REQUEST, feature=last).series()
        daily = alone.values[:, 0]
        assert all(daily[day] == grib.decode(field(day))[alone.index[0]] for day in (0, DAYS - 1))
        yearly = pd.Series(daily, alone.times).resample("YS").max().values
        for name, case in cases(cluster, assets).items():
            seconds = []
            for _ in range(repeats if only in name else 0):
                began = time.perf_counter()
                try:
                    answer = case()
                except RuntimeError as refusal:
                    click.echo(f"{name}: {refusal}")
                    break
                seconds.append(time.perf_counter() - began)
                answer = np.ravel(answer() if callable(answer) else answer)
                assert np.array_equal(answer, yearly if "yearly" in name else daily), name
            if seconds:
                click.echo(f"| {name} | {', '.join(f'{own:.1f}' for own in sorted(seconds))} |")


if __name__ == "__main__":
    main()
