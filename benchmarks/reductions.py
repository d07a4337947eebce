"""Times reductions of a basin on a local lake that `cubelake bench load` has filled."""

import time
from statistics import median

import click
import psutil
from geometry import basin

from cubelake.demo.archive import Archive
from cubelake.local import LocalCluster

REDUCTIONS = [None, "area-mean", "area-min/area-max", "area-mean/monthly-mean", "monthly-mean"]
REDUCTIONS += ["yearly-max"]
POINT = {"type": "timeseries", "points": [[48.86, 2.35]]}


def lake_times(cluster: LocalCluster, runs: int) -> None:
    lake, every = cluster.connect(), Archive().request()
    asks = [(str(reduce), basin(500, 16.6), reduce) for reduce in REDUCTIONS]
    asks.append(("monthly-mean of a point", POINT, "monthly-mean"))
    nodes = [psutil.Process(cluster.pid(name)) for name in cluster.names(role="node")]
    print("| `reduce` | Seconds | The first time | Node CPU, s | Between sites, MB |")
    for name, feature, reduce in asks:
        request, began = every | {"feature": feature}, time.perf_counter()
        lake.extract(request, reduce=reduce)
        first = time.perf_counter() - began
        before, times = sum(sum(node.cpu_times()[:2]) for node in nodes), []
        for _ in range(runs):
            began = time.perf_counter()
            result = lake.extract(request, reduce=reduce)
            assert all(len(each.values) for each in result.series())
            times.append(time.perf_counter() - began)
        cpu = (sum(sum(node.cpu_times()[:2]) for node in nodes) - before) / runs
        spread = f"{median(times):.3f} [{min(times):.3f}-{max(times):.3f}]"
        moved = result.site_bytes / 1e6
        print(f"| {name} | {spread} | {first:.3f} | {cpu:.2f} | {moved:.1f} |", flush=True)


@click.command(help=__doc__)
@click.argument("folder")
@click.option("--runs", default=7)
def main(folder: str, runs: int) -> None:
    lake_times(LocalCluster(folder), runs)


if __name__ == "__main__":
    main()
