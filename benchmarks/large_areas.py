"""Times the means of large areas, each a shape that was never asked before.

It uses only the public client, so it runs on any version. FOLDER keeps its lake between runs.
"""

import json
import math
import time
from datetime import datetime, timedelta
from pathlib import Path
from struct import pack_into
from typing import NamedTuple

import click
import numpy as np
import psutil

from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

DISTINCT = 4
REQUEST = {"param": "2t", "date": "all", "reduce": "area-mean"}
# Latitude, longitude, half-height, half-width and vertices, for about the area of each.
OUTLINES = {
    "Danube-sized": (46, 19, 3.3, 9, 8_000),
    "Nile-sized": (13, 32, 15, 5.3, 19_000),
    "Africa-sized": (3, 18, 31, 26, 5_000),
}


def outline(north: float, east: float, tall: float, wide: float, vertices: int) -> dict:
    """Ragged at every scale, as a watershed is."""
    angle, random = np.linspace(0, 2 * np.pi, vertices, endpoint=False), np.random.default_rng(1)
    waves = (3 * 1.6 ** np.arange(15)).astype(int)[:, None]
    ripples = np.sin(waves * angle + random.uniform(0, 7, waves.shape)) * 0.4 / waves**0.9
    reach = 1 + ripples.sum(axis=0)
    ring = np.c_[east + wide * reach * np.cos(angle), north + tall * reach * np.sin(angle)]
    return {"type": "Polygon", "coordinates": [ring.round(5).tolist()]}


def moved(shape: dict, by: float) -> dict:
    def shift(part):
        return [part[0] + by, part[1]] if isinstance(part[0], float | int) else [*map(shift, part)]

    if "features" in shape:
        return moved(shape["features"][0]["geometry"], by)
    return (
        moved(shape["geometry"], by)
        if "geometry" in shape
        else shape | {"coordinates": shift(shape["coordinates"])}
    )


def load(cluster: LocalCluster, nside: int, fields: int) -> None:
    lake, first = cluster.connect(), datetime(2001, 1, 1)
    made = [
        climate_field("icon", "2t", first + timedelta(90 * n), nside=nside) for n in range(DISTINCT)
    ]

    def dated(day: int) -> bytes:
        message = bytearray(made[day % DISTINCT])
        pack_into(">H2B", message, 28, *(first + timedelta(day)).timetuple()[:3])
        return bytes(message)

    lake.ingest(map(dated, range(fields)))
    if hasattr(lake, "seal"):
        return lake.seal()
    while True:  # The first release has a series copy instead.
        time.sleep(2)
        [node] = lake.status()["nodes"]
        counters = node["counters"]
        if counters.get("series_built_fields", 0) >= fields and not counters["series_backlog"]:
            return


def cpu_seconds(cluster: LocalCluster, role: str) -> float:
    """To the nanosecond, which the process table is not."""
    threads = (
        t for n in cluster.names(role=role) for t in psutil.Process(cluster.pid(n)).threads()
    )
    return (
        sum(
            int(Path(f"/proc/{t.id}/task/{t.id}/schedstat").read_text().split()[0]) for t in threads
        )
        / 1e9
    )


class Timing(NamedTuple):
    """In seconds. All but the first are of CPU."""

    wall: float
    node: float
    gateway: float
    client: float


def ask(cluster: LocalCluster, lake, request: dict, feature: dict) -> tuple[Timing, object]:
    roles = ("node", "gateway")
    before = [cpu_seconds(cluster, role) for role in roles]
    began, own = time.perf_counter(), time.process_time()
    result = lake.extract(request, feature=feature)
    [series] = result.series()
    assert series.values.shape == (len(series), 1)
    wall, client = time.perf_counter() - began, time.process_time() - own
    cpu = [cpu_seconds(cluster, role) - t for role, t in zip(roles, before, strict=True)]
    return Timing(wall, *cpu, client), result


def check(lake, feature: dict, series) -> None:
    """Against the definition, on the cells of a plain extraction."""
    first = {"param": "2t", "date": f"20010101/to/2001010{DISTINCT}"}
    [plain], weights = lake.extract(first, feature=feature).series(), series.region.weights
    means = [math.fsum((own * weights).tolist()) / math.fsum(weights) for own in plain.values]
    assert np.array_equal(series.values[:, 0], np.resize(means, len(series)))


def measure(cluster: LocalCluster, name: str, shape: dict, runs: int, fields: int) -> None:
    lake, rows, few = cluster.connect(), [], []
    last = datetime(2001, 1, 1) + timedelta(fields // 4 - 1)
    quarter = REQUEST | {"date": f"20010101/to/{last:%Y%m%d}"}
    for run in range(runs + 1):
        feature = moved(shape, 0.013 * run + time.time() % 1e-3)
        timing, result = ask(cluster, lake, REQUEST, feature)
        rows.append(timing)
        few.append(ask(cluster, lake, quarter, moved(feature, 0.007))[0])
        if name != "globe" or not run:
            check(lake, feature, *result.series())
        if timing.wall > 20:
            break
    walls = [own.wall for own in rows[1:] or rows]
    whole, part = (Timing(*np.median(own[1:] or own, axis=0)) for own in (rows, few))
    further = (sum(whole[1:]) - sum(part[1:])) / (fields - fields // 4)
    cells = lake.cost(REQUEST, feature=feature).total.values // fields
    cpu_text = " | ".join(f"{own * 1e3:.1f}" for own in whole[1:])
    print(
        f"| {name} | {cells:,} | {whole.wall:.4f} [{min(walls):.4f}-{max(walls):.4f}] | {cpu_text}"
        f" | {further * 1e3:.3f} | {result.read_bytes / 1e6:.1f}"
        f" | {result.bytes_moved / 1e3:,.1f} |",
        flush=True,
    )


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.argument("shapes", nargs=-1, type=Path)
@click.option("--nside", default=1024)
@click.option("--fields", default=128)
@click.option("--runs", default=7, help="0 only loads the lake.")
@click.option("--globe/--no-globe", default=True)
def main(
    folder: Path, shapes: tuple[Path], nside: int, fields: int, runs: int, globe: bool
) -> None:
    named = {path.stem: json.loads(path.read_text()) for path in shapes}
    named |= {name: outline(*facts) for name, facts in OUTLINES.items()}
    if globe:
        corners = [[-180.0, -90], [180.0, -90], [180.0, 90], [-180.0, 90]]
        named["globe"] = {"type": "Polygon", "coordinates": [corners]}
    fresh = not folder.exists()
    with LocalCluster(folder).up(sites=["a"], nodes=1, gateways=1, copies=1) as cluster:
        if fresh:
            load(cluster, nside, fields)
        print("| Area | Cells | Seconds | CPU, ms: node | gateway | client", end=" ")
        print("| all, for a further field | Read, MB | Moved, kB |")
        for name, shape in named.items() if runs else ():
            measure(cluster, name, shape, runs, fields)


if __name__ == "__main__":
    main()
