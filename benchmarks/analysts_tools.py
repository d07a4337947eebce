"""Time a point series through the lazy view and from the shell, interpolation, and saving.

cubelake up DIR --copies 1 --detach && cubelake bench load DIR
python benchmarks/analysts_tools.py DIR
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import cubelake
from cubelake.demo.archive import Archive

random = np.random.default_rng(0)


def point():
    """A new one each time."""
    return {"latitude": random.uniform(-60, 60), "longitude": random.uniform(-180, 180)}


def at_a_point():
    return {"feature": {"type": "timeseries", "points": [list(point().values())]}}


def timed(ways, runs):
    """In turns, so that a busy machine slows all alike."""
    seconds = {name: [] for name in ways}
    for _ in range(runs + 1):
        for name, way in ways.items():
            began = time.perf_counter()
            way()
            seconds[name].append(time.perf_counter() - began)
    for name, (_, *own) in seconds.items():
        median, least, most = (1e3 * how(own) for how in (statistics.median, min, max))
        print(f"{name:48} {median:7.1f} ms  ({least:.1f} to {most:.1f})")


def main(folder, scratch):
    lake, every = cubelake.connect(folder), Archive().request()
    one = every | {"param": "2t"}
    view, chunked = lake.open_dataset(one), lake.open_dataset(one, chunks={"time": 365})
    print(dict(view["2t"].sizes))

    def shell(*words):
        command = [Path(sys.executable).with_name("cubelake"), "extract", folder]
        request = json.dumps(every | at_a_point())
        subprocess.run([*command, request, *words], check=True, capture_output=True)

    timed(
        {
            "extract, to arrays": lambda: [
                s.values for s in lake.extract(one | at_a_point()).series()
            ],
            "the view": lambda: view["2t"].sel(**point(), method="nearest").values,
        },
        41,
    )
    linear, box = {"interpolation": "linear"}, {"area": "55/0/45/15"}
    timed(
        {
            "extract, to xarray": lambda: lake.extract(one | at_a_point()).to_xarray(),
            "opening the view": lambda: lake.open_dataset(one),
            "the view in chunks of 365": lambda: (
                chunked["2t"].sel(**point(), method="nearest").values
            ),
            "a point, interpolated": lambda: [
                s.values for s in lake.extract(one | at_a_point() | linear).series()
            ],
            "a box, to xarray": lambda: lake.extract(one | box).to_xarray(),
            "that box on 1/1": lambda: lake.extract(one | box | {"grid": "1/1"}).to_xarray(),
            "shell, CSV to a pipe": shell,
            "shell, -o a.json": lambda: shell("-o", scratch / "a.json"),
            "shell, -o a.nc": lambda: shell("-o", scratch / "a.nc"),
        },
        9,
    )
    for name, where in (("a point", at_a_point()), ("a box", box)):
        result = lake.extract(every | where)
        values = sum(each.values.nbytes for each in result.series())
        for suffix in (".nc", ".csv")[: 1 + (name == "a point")]:
            path = scratch / f"saved{suffix}"
            timed({f"saving {name} as {suffix}": lambda: result.save(path)}, 5)  # noqa: B023
            print(f"  {path.stat().st_size / 1e6:.1f} MB, of {values / 1e6:.1f} MB of values")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        main(sys.argv[1], Path(temporary))
