"""Times Polytope's slicer beside ours, from a feature to the index ranges of one field.

Needs `pip install polytope-mars==0.3.14`. Nothing is read: Polytope is stopped when it
hands its ranges to the store. Both sides are timed with their grid already set up.
"""

import contextlib
import time
from statistics import median
from typing import Any

from polytope_feature import shapes
from polytope_feature.polytope import Polytope, Request

from benchmarks.geometry import FEATURES, GRIDS, basin, seconds, stations
from cubelake.geometry import parse_feature, select
from cubelake.model.field import GridSpec

AXES = ["latitude", "longitude"]


class Sliced(Exception):
    """The ranges are known."""


class GribJump:  # Polytope tells stores apart by their class name
    cells = 0

    def axes(self, request: Any, ctx: Any = None) -> dict[str, list[str]]:
        return {"param": ["167"]}

    def extract(self, requests: Any, ctx: Any = None) -> None:
        self.cells = sum(stop - start for request in requests for start, stop in request[1])
        raise Sliced


def shape_of(raw: dict[str, Any]) -> Any:
    """The shapes that polytope-mars makes of each feature."""
    match raw["type"]:
        case "timeseries":
            return shapes.Point(AXES, [list(point) for point in raw["points"]], method="nearest")
        case "boundingbox":
            return shapes.Box(AXES, *raw["points"])
        case "circle":
            return shapes.Disk(AXES, raw["center"][0], [raw["radius"]] * 2)
        case "trajectory":
            disc = shapes.Disk(AXES, [0, 0], [raw["inflation"]] * 2)
            return shapes.Path(AXES, disc, *raw["points"])
    return shapes.Union(AXES, shapes.Polygon(AXES, raw["shape"]))


def polytope_seconds(grid: GridSpec, raw: dict[str, Any]) -> tuple[float, int]:
    mapper = {
        "name": "mapper",
        "type": "healpix_nested" if grid.kind == "healpix" else "octahedral",
        "resolution": grid.parameters.get("nside") or grid.parameters["n"],
        "axes": AXES,
        "md5_hash": "unused",
    }
    transformations = {
        "values": mapper,
        "latitude": {"name": "reverse", "is_reverse": True},
        "longitude": {"name": "cyclic", "range": [0, 360]},
    }
    options = {
        "axis_config": [
            {"axis_name": axis, "transformations": [how]} for axis, how in transformations.items()
        ],
        "compressed_axes_config": [*AXES, "param"],
        "pre_path": {},
    }
    store = GribJump()
    slicer = Polytope(datacube=store, options=options)
    start = time.perf_counter()
    with contextlib.suppress(Sliced):
        slicer.retrieve(Request(shapes.Select("param", ["167"]), shape_of(raw)))
    return time.perf_counter() - start, store.cells


def compare(grid: GridSpec, raw: dict[str, Any]) -> str:
    runs = [polytope_seconds(grid, raw) for _ in range(3)]
    theirs = median(taken for taken, _ in runs)
    ours = seconds(lambda: select(grid, parse_feature(raw)[0]))
    cells = len(select(grid, parse_feature(raw)[0]).index)
    return f"{theirs * 1e3:,.1f} ms, {theirs / ours:,.0f}x ({runs[0][1]:,} / {cells:,} cells)"


def main() -> None:
    grids = [grid for grid in GRIDS if grid.name != "H2048"]
    names = ("one point", "box, 10 degrees", "circle, radius 5", "trajectory")
    features = {name: FEATURES[name] for name in names}
    features |= {"100 stations": stations(100), "basin, 200 vertices": basin(200, 4)}
    print("| Feature |", " | ".join(grid.name for grid in grids), "|")
    print("| --- " * (len(grids) + 1) + "|")
    for name, raw in features.items():
        print(f"| {name} |", " | ".join(compare(grid, raw) for grid in grids), "|", flush=True)


if __name__ == "__main__":
    main()
