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


def lake_times(cluster: LocalCluster, runs: int) -> None:
    lake, request = cluster.connect(), Archive().request() | {"feature": basin(500, 16.6)}
    nodes = [psutil.Process(cluster.pid(name)) for name in cluster.names(role="node")]
    print("| `reduce` | Seconds | Node CPU, s | Between sites, MB |\n| --- | --- | --- | --- |")
    for reduce in REDUCTIONS:
        lake.extract(request, reduce=reduce)
        before, times = sum(sum(node.cpu_times()[:2]) for node in nodes), []
        for _ in range(runs):
            began = time.perf_counter()
            result = lake.extract(request, reduce=reduce)
            assert all(len(each.values) for each in result.series())
            times.append(time.perf_counter() - began)
        cpu = (sum(sum(node.cpu_times()[:2]) for node in nodes) - before) / runs
        spread = f"{median(times):.3f} [{min(times):.3f}-{max(times):.3f}]"
        print(f"| {reduce} | {spread} | {cpu:.2f} | {result.site_bytes / 1e6:.1f} |", flush=True)


@click.command(help=__doc__)
@click.argument("folder")
@click.option("--runs", default=7)
def main(folder: str, runs: int) -> None:
    lake_times(LocalCluster(folder), runs)


if __name__ == "__main__":
    main()
