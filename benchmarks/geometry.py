"""Times turning a request's feature into cells, on one core, with each grid already built."""

import json
import time
import tracemalloc
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import Any

import click
import numpy as np

from cubelake.geometry import parse_feature, select
from cubelake.model.field import GridSpec

GRIDS = [
    *(
        GridSpec(f"H{nside}", "healpix", 12 * nside**2, {"nside": nside, "order": "nested"})
        for nside in (64, 1024, 2048)
    ),
    GridSpec(
        "O1280",
        "reduced_gg",
        6_599_680,
        dict(n=1280, nj=2560, top_row=0, west=0.0, width=360.0, scan=0, octahedral=True),
    ),
]


def stations(count: int) -> dict[str, Any]:
    points = np.random.default_rng(0).uniform([-90, -180], [90, 180], (count, 2))
    return {"type": "timeseries", "points": points.tolist()}


def basin(vertices: int, radius: float) -> dict[str, Any]:
    angle = np.linspace(0, 2 * np.pi, vertices, endpoint=False)
    reach = radius * (1 + 0.2 * np.sin(7 * angle) + 0.05 * np.sin(61 * angle))
    ring = np.c_[15 + reach * np.sin(angle), 5 + reach * np.cos(angle)]
    return {"type": "polygon", "shape": ring.tolist()}


FEATURES = {
    "one point": stations(1),
    "10,000 stations": stations(10_000),
    "100,000 stations": stations(100_000),
    "box, 10 degrees": {"type": "boundingbox", "points": [[40, 0], [50, 10]]},
    "frame": {"type": "frame", "outer_box": [[40, 0], [50, 10]], "inner_box": [[42, 2], [48, 8]]},
    "circle, radius 5": {"type": "circle", "center": [[45, 5]], "radius": 5},
    "trajectory": {"type": "trajectory", "points": [[40, 0], [45, 9], [55, 12]], "inflation": 1},
    "basin, 500 vertices": basin(500, 16),
    "basin, 20,000 vertices": basin(20_000, 16),
    "basin, 200,000 vertices, 10x the area": basin(200_000, 16 * 10**0.5),
}


def seconds(work: Callable[[], object]) -> float:
    """The median over about half a second, and at least five runs."""
    times: list[float] = []
    while len(times) < 5 or sum(times) < 0.5:
        start = time.perf_counter()
        work()
        times.append(time.perf_counter() - start)
    return median(times)


def measure(grid: GridSpec, raw: dict[str, Any]) -> str:
    taken = seconds(lambda: select(grid, parse_feature(raw)[0]))
    tracemalloc.start()
    cells = len(select(grid, parse_feature(raw)[0]).index)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    return f"{taken * 1e3:.3g} ms ({cells:,} cells, {peak / 1e6:.2g} MB)"


@click.command(help=__doc__)
@click.argument("geojson", nargs=-1, type=click.Path(exists=True, path_type=Path))
def main(geojson: tuple[Path, ...]) -> None:
    features = FEATURES | {path.stem: json.loads(path.read_bytes()) for path in geojson}
    print("| Feature |", " | ".join(grid.name for grid in GRIDS), "|")
    print("| --- " * (len(GRIDS) + 1) + "|")
    for name, raw in features.items():
        print(f"| {name} |", " | ".join(measure(grid, raw) for grid in GRIDS), "|", flush=True)


if __name__ == "__main__":
    main()
