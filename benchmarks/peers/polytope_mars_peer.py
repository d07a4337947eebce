"""Time polytope-mars on GribJump for the main point series, in process and without a server.

    pip install polytope-mars==0.3.14 pyfdb==5.25.0.33 pygribjump==0.13.1.33 gribjumplib==0.13.1.33
    python polytope_mars_peer.py GRIBS STORE

GRIBS are the files of `cubelake bench load --keep`. STORE holds fdb.yaml and gribjump.yaml for an
FDB of them, with GribJump's indexes built.
"""

import json
import os
import statistics
import sys
import time
from pathlib import Path

RUNS = 3
MODELS, FIELDS = ("icon", "ifs-nemo"), 87_656
SIMULATION = {
    "class": "d1",
    "dataset": "climate-dt",
    "activity": "scenariomip",
    "experiment": "ssp3-7.0",
    "generation": "2",
    "realization": "1",
    "expver": "0001",
    "stream": "clte",
    "resolution": "standard",
    "type": "fc",
    "levtype": "sfc",
}
SERIES = {
    "param": "167/235055/151/165",
    "date": "19900101/to/20191231",
    "time": "0000",
    "feature": {"type": "timeseries", "points": [[48.86, 2.35]], "time_axis": "date"},
}


def grid_hash(gribs):
    import eccodes

    with next(gribs.glob("*.grib2")).open("rb") as file:
        return eccodes.codes_get(eccodes.codes_grib_new_from_file(file), "md5GridSection")


def config(model, md5):
    mapper = {"name": "mapper", "type": "healpix_nested", "resolution": 64, "md5_hash": md5}
    axes = {
        "date": {"name": "type_change", "type": "date"},
        "time": {"name": "type_change", "type": "time"},
        "values": mapper | {"axes": ["latitude", "longitude"]},
        "latitude": {"name": "reverse", "is_reverse": True},
        "longitude": {"name": "cyclic", "range": [0, 360]},
    }
    options = {
        "axis_config": [{"axis_name": k, "transformations": [v]} for k, v in axes.items()],
        "compressed_axes_config": [*SIMULATION, *axes, "model", "param"],
        "pre_path": SIMULATION | {"model": model},
    }
    return {"options": options}


def main(gribs, store):
    os.environ["FDB5_CONFIG_FILE"] = str(store / "fdb.yaml")
    os.environ["GRIBJUMP_CONFIG_FILE"] = str(store / "gribjump.yaml")
    from polytope_mars.api import PolytopeMars

    md5, seconds = grid_hash(gribs), []
    for _ in range(1 + RUNS):  # The first run fills the caches.
        began, values = time.perf_counter(), 0
        for model in MODELS:  # Its CoverageJSON has no place for a second model.
            got = PolytopeMars(config(model, md5)).extract(SIMULATION | SERIES | {"model": model})
            json.dumps(got)
            ranges = [own for coverage in got["coverages"] for own in coverage["ranges"].values()]
            values += sum(value is not None for own in ranges for value in own["values"])
        seconds.append(time.perf_counter() - began)
        assert values == FIELDS, values
    first, *rest = seconds
    spread = f"({min(rest):.1f} to {max(rest):.1f})"
    print(f"{statistics.median(rest):.1f} s {spread}, first {first:.1f} s")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
