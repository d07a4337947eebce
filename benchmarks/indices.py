"""Climate indices of 5,000 assets over 30 years: at the data, against extracting and xclim.

Run it as `python -m benchmarks.indices FOLDER`. The lake there is loaded once, and then reused.
Each run has a client process of its own, whose peak memory is given. Imports are not timed, nor is
a first call for three assets, in which xclim compiles its code. All answers are compared.
"""

import multiprocessing
import re
import time
import warnings
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from functools import partial
from pathlib import Path
from statistics import median
from typing import Any

import click
import numpy as np

import cubelake
from benchmarks.portfolio import DAYS, FIRST_DAY, NSIDE, REQUEST, portfolio
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

YEARLY = {"period": "year"}
INDICES: dict[str, tuple[str, Any]] = {
    "heating degree days": ("2t", {"time": "degree_days", "below": 290.15} | YEARLY),
    "hot spells": ("2t", {"time": "spells", "above": 298.15, "min_length": 3} | YEARLY),
    "Rx5day": ("avg_tprate", "centred-5-total/yearly-max"),
    "TX90p": ("2t", {"time": "count", "above": "p90", "baseline": "1990/to/2019"} | YEARLY),
}


def fields(day: int) -> bytes:
    when = FIRST_DAY + timedelta(day)
    return b"".join(climate_field("icon", name, when, nside=NSIDE) for name in ("2t", "avg_tprate"))


def load(lake: Any, sites: list[str]) -> None:
    with ProcessPoolExecutor(4) as pool:
        for site, days in zip(sites, np.array_split(range(DAYS), len(sites)), strict=True):
            for first in range(0, len(days), 512):
                lake.ingest(b"".join(pool.map(fields, days[first : first + 512].tolist())), site)
            lake.seal(site)


def at_the_data(lake: Any, name: str, assets: Any) -> np.ndarray:
    param, reduce = INDICES[name]
    # The first and the last year lack two windows each, for xclim too.
    result = lake.extract(
        REQUEST | {"param": param}, name == "Rx5day", feature=assets, reduce=reduce
    )
    return result.series()[0].values


def with_xclim(lake: Any, name: str, assets: Any) -> np.ndarray:
    import xclim
    from xclim.compute import run_length as runs

    dataset = lake.extract(REQUEST | {"param": INDICES[name][0]}, feature=assets).to_xarray()
    series = max(dataset.data_vars.values(), key=np.size)
    with xclim.set_options(cf_compliance="log", as_dataset=False):
        if name == "heating degree days":
            found = xclim.atmos.heating_degree_days(series, thresh="290.15 K")
        elif name == "hot spells":
            found = runs.resample_and_rl(
                series > 298.15, True, runs.windowed_run_events, window=3, freq="YS"
            )
        elif name == "Rx5day":
            found = xclim.atmos.max_n_day_precipitation_amount(series, window=5, freq="YS")
        else:
            high = xclim.core.calendar.percentile_doy(series, per=90).squeeze(drop=True)
            found = xclim.atmos.tx90p(series, high)
    return found.transpose("time", ...).values


def timed(way: Any, folder: Path, name: str, points: int) -> tuple[float, float, np.ndarray]:
    """Seconds, the process's peak in MB, and the answer."""
    warnings.simplefilter("ignore")
    compute, assets = partial(way, cubelake.connect(folder), name), portfolio(points)
    compute(assets[:3])
    began = time.perf_counter()
    values, seconds = compute(assets), time.perf_counter() - began
    [peak] = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())
    return seconds, int(peak) * 1024 / 1e6, values


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--points", default=5_000)
@click.option("--sites", default=1, help="Of a new lake. Each holds a part of the years.")
@click.option("--repeats", default=3)
@click.option("--only", default="", help="Words of the indices to time.")
@click.option("--xclim/--no-xclim", default=True)
def main(folder: Path, points: int, sites: int, repeats: int, only: str, xclim: bool) -> None:
    ways = (at_the_data, with_xclim) if xclim else (at_the_data,)
    is_new, names = not folder.exists(), ["kestrel", "orca", "lynx"][:sites]
    fresh = multiprocessing.get_context("spawn")
    with LocalCluster(folder) as cluster:
        cluster.up(**{"sites": names, "gateways": 1, "nodes": 3} if is_new else {})
        if is_new:
            load(cluster.connect(), names)
        click.echo("| Index | At the data, s | MB | Extracting and xclim, s | MB | Times faster |")
        for name in (name for name in INDICES if only in name):
            runs = []
            for way in ways * repeats:
                with ProcessPoolExecutor(1, fresh) as client:
                    runs.append(client.submit(timed, way, folder, name, points).result())
                np.testing.assert_allclose(runs[-1][2], runs[0][2], rtol=1e-9, atol=1e-9)
            cells, medians = [name], []
            for at in range(len(ways)):
                seconds, peaks, _ = zip(*runs[at :: len(ways)], strict=True)
                cells += [", ".join(f"{own:.2f}" for own in seconds), f"{max(peaks):.0f}"]
                medians.append(median(seconds))
            cells += [f"{medians[-1] / medians[0]:.1f}"] * xclim
            click.echo(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
