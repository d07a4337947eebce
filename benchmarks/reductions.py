"""Times reductions of a basin on a local lake that `cubelake bench load` has filled."""

import math
import time
from statistics import median

import click
import numpy as np
import psutil
from geometry import basin

from cubelake.client.results.series import Series
from cubelake.demo.archive import Archive
from cubelake.kernel.sums import weighted_sums
from cubelake.local import LocalCluster
from cubelake.reductions.area import row_sums

REDUCTIONS = [None, "area-mean", "area-min/area-max", "area-mean/monthly-mean", "monthly-mean"]
REDUCTIONS += ["yearly-max"]


def lake_times(cluster: LocalCluster, runs: int) -> None:
    lake, request = cluster.connect(), Archive().request() | {"feature": basin(500, 16.6)}
    nodes = [psutil.Process(cluster.pid(name)) for name in cluster.names(role="node")]
    print("| `reduce` | Seconds | Node CPU, s | Between sites, MB |\n| --- | --- | --- | --- |")
    for reduce in REDUCTIONS:
        [series, *_] = lake.extract(request, reduce=reduce).series()
        before, times = sum(sum(node.cpu_times()[:2]) for node in nodes), []
        for _ in range(runs):
            began = time.perf_counter()
            result = lake.extract(request, reduce=reduce)
            assert all(len(each.values) for each in result.series())
            times.append(time.perf_counter() - began)
        cpu = (sum(sum(node.cpu_times()[:2]) for node in nodes) - before) / runs
        spread = f"{median(times):.3f} [{min(times):.3f}-{max(times):.3f}]"
        print(f"| {reduce} | {spread} | {cpu:.2f} | {result.site_bytes / 1e6:.1f} |", flush=True)
        if reduce is None:
            values = series.values[:1826].copy()
        else:
            check(series, values)
    sum_times(values)


def check(series: Series, values: np.ndarray) -> None:
    """The first five years of one series, against plain Python."""
    ways = {"mean": lambda v: math.fsum(v) / len(v), "min": min, "max": max}
    how = series.reduced
    if how.area == "mean":
        weights = series.region.weights
        values = np.array([[math.fsum(row * weights) / math.fsum(weights)] for row in values])
    elif how.area:
        values = np.array([[ways[how.area](row)] for row in values])
    if how.time:
        ends = series.steps.cumsum()
        runs = np.split(values, ends[ends < len(values)])
        values = np.array([[ways[how.time](cell) for cell in run.T] for run in runs])
    if series.values[: len(values)].tobytes() != values.tobytes():
        raise click.ClickException(f"the {how.words} is wrong")


def sum_times(values: np.ndarray) -> None:
    weights = np.full(values.shape[1], np.float32(1.0378e10), np.float64)
    ways = {
        "np.sum": lambda: (values * weights).sum(axis=1),
        "np.cumsum": lambda: (values * weights).cumsum(axis=1),
        "math.fsum": lambda: [math.fsum(row) for row in (values * weights).tolist()],
        "exact, NumPy": lambda: [row_sums(block * weights) for block in np.array_split(values, 40)],
        "exact, C": lambda: weighted_sums(values, weights),
    }
    print(f"\nWeighted sums of {values.shape[1]:,} cells, in ns a value:")
    for name, way in ways.items():
        times = []
        for _ in range(5):
            began = time.perf_counter()
            way()
            times.append(time.perf_counter() - began)
        print(f"{name}: {median(times) / values.size * 1e9:.1f}")


@click.command(help=__doc__)
@click.argument("folder")
@click.option("--runs", default=7)
def main(folder: str, runs: int) -> None:
    lake_times(LocalCluster(folder), runs)


if __name__ == "__main__":
    main()
