"""Times reductions of a basin on a local lake that `cubelake bench load` has filled."""

import time
from itertools import combinations
from statistics import median

import click
import psutil
from geometry import basin

from cubelake.demo.archive import Archive
from cubelake.local import LocalCluster

REDUCTIONS = [None, "area-mean", "area-min/area-max", "area-mean/monthly-mean", "monthly-mean"]
REDUCTIONS += ["yearly-max"]
POINT = {"type": "timeseries", "points": [[48.86, 2.35]]}
GAPS = list(combinations(range(1991, 2019, 2), 3))


def unseen() -> dict[str, str]:
    """27 of the 30 years, which no request has named since the lake started."""
    gaps = GAPS.pop()
    spans = zip([1989, *gaps], [*gaps, 2020], strict=True)
    return {"date": "/".join(f"{after + 1}0101/to/{before - 1}1231" for after, before in spans)}


def lake_times(cluster: LocalCluster, runs: int) -> None:
    lake, every = cluster.connect(), Archive().request()
    asks = [(str(reduce), basin(500, 16.6), reduce) for reduce in REDUCTIONS]
    asks.append(("monthly-mean of a point", POINT, "monthly-mean"))
    nodes = [psutil.Process(cluster.pid(name)) for name in cluster.names(role="node")]
    print("| `reduce` | ms | New stages | New keys | Node CPU, s | Between sites, MB |")

    def timed(request: dict, reduce: str | None) -> float:
        began = time.perf_counter()
        assert all(len(each.values) for each in lake.extract(request, reduce=reduce).series())
        return 1e3 * (time.perf_counter() - began)

    for name, feature, reduce in asks:
        request = every | {"feature": feature} | unseen()
        moved = [lake.extract(request, reduce=reduce).site_bytes / 1e6 for _ in range(3)][-1]
        before = sum(sum(node.cpu_times()[:2]) for node in nodes)
        again = median(timed(request, reduce) for _ in range(runs))
        cpu = (sum(sum(node.cpu_times()[:2]) for node in nodes) - before) / runs
        new_keys = median(timed(request | unseen(), reduce) for _ in range(runs))
        times = []
        for _ in range(runs):
            known = request | unseen()
            for _ in range(2):  # A client takes turns between its site's two gateways.
                timed(known | {"feature": POINT}, None)
            times.append(timed(known, reduce))
        figures = f"{again:.0f} | {median(times):.0f} | {new_keys:.0f} | {cpu:.2f} | {moved:.1f}"
        print(f"| {name} | {figures} |", flush=True)


@click.command(help=__doc__)
@click.argument("folder")
@click.option("--runs", default=7)
def main(folder: str, runs: int) -> None:
    lake_times(LocalCluster(folder), runs)


if __name__ == "__main__":
    main()
