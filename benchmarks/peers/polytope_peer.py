"""Times polytope-mars on FDB and GribJump. `benchmarks/features.py` runs it.

    python polytope_peer.py GRIB_FILE SCRATCH MAPPER RESOLUTION < requests.json

Needs polytope-mars, pyfdb, pygribjump, gribjumplib and eccodes. Prints a line of JSON for each
request. The clock covers `extract`, which ends with CoverageJSON as a dict: no server, no HTTP.
"""

import contextlib
import importlib.util
import json
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path
from statistics import median

SCHEMA = """date: Date; time: Time; expver: Expver; param: Param; levelist: Double;
[ class, dataset, activity, experiment, generation, model, realization, expver, stream
  [ resolution, type, levtype [ date, time, levelist?, param ]]]
"""
AXES = ["latitude", "longitude"]
THREADS = 16
ENOUGH_SECONDS = 10


def fill_store(grib: Path, scratch: Path) -> str:
    """Returns the grid's hash."""
    (scratch / "fdb").mkdir(parents=True)
    (scratch / "schema").write_text(SCHEMA)
    roots = [{"handler": "Default", "roots": [{"path": str(scratch / "fdb")}]}]
    settings = {
        "FDB5": {"type": "local", "engine": "toc", "schema": f"{scratch}/schema", "spaces": roots},
        "GRIBJUMP": {"type": "local", "threads": THREADS, "cache": {"lazy": False}},
    }
    for name, own in settings.items():
        (scratch / f"{name}.yaml").write_text(json.dumps(own))
        os.environ[f"{name}_CONFIG_FILE"] = str(scratch / f"{name}.yaml")
    import eccodes
    import pyfdb

    store = pyfdb.FDB()
    store.archive(grib.read_bytes())
    store.flush()
    wheels = ("gribjumplib", "fdb5lib", "metkitlib", "eccodeslib", "eckitlib")
    homes = [Path(importlib.util.find_spec(wheel).origin).parent for wheel in wheels]
    libraries = {"LD_LIBRARY_PATH": ":".join(str(home / "lib64") for home in homes)}
    for data in (scratch / "fdb").rglob("*.data"):
        scan = [homes[0] / "bin" / "gribjump-scan-files", data]
        subprocess.run(scan, env=os.environ | libraries, check=True, stdout=subprocess.DEVNULL)
    with grib.open("rb") as file:
        return eccodes.codes_get(eccodes.codes_grib_new_from_file(file), "md5GridSection")


def configuration(request: dict, mapper: dict) -> dict:
    """Climate DT series and polygons keep date and time apart; other features merge them."""
    changes = {
        "values": mapper,
        "latitude": {"name": "reverse", "is_reverse": True},
        "longitude": {"name": "cyclic", "range": [0, 360]},
        "levelist": {"name": "type_change", "type": "int"},
    }
    if request["feature"]["type"] in ("timeseries", "polygon"):
        changes |= {axis: {"name": "type_change", "type": axis} for axis in ("date", "time")}
    else:
        changes["date"] = {"name": "merge", "other_axis": "time", "linkers": ["T", "00"]}
    options = {
        "axis_config": [{"axis_name": a, "transformations": [how]} for a, how in changes.items()],
        "compressed_axes_config": [*AXES, *(key for key in request if key != "feature")],
        "pre_path": {key: request[key] for key in ("class", "dataset", "levtype")},
    }
    return {"datacube": {"type": "gribjump"}, "options": options}


def timed(request: dict, mapper: dict) -> dict:
    from polytope_mars.api import PolytopeMars

    times: list[float] = []
    while len(times) < 6 and sum(times) < ENOUGH_SECONDS:
        peer = PolytopeMars(configuration(request, mapper))
        began = time.perf_counter()
        try:
            with contextlib.redirect_stdout(None):
                answer = peer.extract(request)
        except (TypeError, IndexError) as error:
            # The values were read, and only the encoder failed. Its time so far is a lower bound.
            if "covjsonkit" not in traceback.extract_tb(error.__traceback__)[-1].filename:
                raise
            answer = {"coverages": []}
        times.append(time.perf_counter() - began)
    ranges = [own for coverage in answer["coverages"] for own in coverage["ranges"].values()]
    return {"seconds": median(times[1:] or times), "values": sum(len(r["values"]) for r in ranges)}


def main() -> None:
    grib, scratch, kind, resolution = sys.argv[1:]
    requests = json.load(sys.stdin)
    del sys.argv[1:]  # Polytope reads the command line for its own settings.
    results = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)  # The libraries log to standard output.
    mapper = {"name": "mapper", "type": kind, "resolution": int(resolution), "axes": AXES}
    mapper["md5_hash"] = fill_store(Path(grib), Path(scratch))
    for name, request in requests.items():
        try:
            outcome = timed(request, mapper)
        except Exception as error:
            outcome = {"failure": f"{type(error).__name__}: {error}"[:200]}
        print(json.dumps({"name": name} | outcome), file=results, flush=True)


if __name__ == "__main__":
    main()
