"""Times polytope-mars on FDB and GribJump, up to CoverageJSON: no server, no HTTP.

    pip install polytope-mars==0.3.14 pyfdb==5.25.0.33 pygribjump==0.13.1.33 gribjumplib==0.13.1.33
    python polytope_peer.py series GRIBS STORE
    python polytope_peer.py features GRIB_FILE SCRATCH MAPPER RESOLUTION < requests.json

`series` is the main point series. GRIBS are the files of `cubelake bench load --keep`. STORE holds
fdb.yaml and gribjump.yaml for an FDB of them, with GribJump's indexes built.
`features` is run by journal/earlier-figures/features.py, and prints JSON for each request.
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
SERIES_RUNS, SERIES_FIELDS = 3, 87_656
SIMULATION = {"class": "d1", "dataset": "climate-dt", "activity": "scenariomip", "type": "fc"}
SIMULATION |= {"experiment": "ssp3-7.0", "generation": "2", "realization": "1", "expver": "0001"}
SIMULATION |= {"stream": "clte", "resolution": "standard", "levtype": "sfc"}
SERIES = {"param": "167/235055/151/165", "date": "19900101/to/20191231", "time": "0000"}
SERIES |= {"feature": {"type": "timeseries", "points": [[48.86, 2.35]], "time_axis": "date"}}


def fill_store(grib: Path, scratch: Path) -> None:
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


def mapper_for(grib: Path, kind: str, resolution: int) -> dict:
    import eccodes

    with grib.open("rb") as file:
        md5 = eccodes.codes_get(eccodes.codes_grib_new_from_file(file), "md5GridSection")
    return {"name": "mapper", "type": kind, "resolution": resolution, "axes": AXES, "md5_hash": md5}


def configuration(request: dict, mapper: dict, fixed=("class", "dataset", "levtype")) -> dict:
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
        "pre_path": {key: request[key] for key in fixed},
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
    return {"seconds": median(times[1:] or times), "values": len(values_of(answer))}


def values_of(answer: dict) -> list:
    ranges = [own for coverage in answer["coverages"] for own in coverage["ranges"].values()]
    return [value for own in ranges for value in own["values"]]


def series(gribs: str, store: str) -> None:
    os.environ["FDB5_CONFIG_FILE"] = f"{store}/fdb.yaml"
    os.environ["GRIBJUMP_CONFIG_FILE"] = f"{store}/gribjump.yaml"
    from polytope_mars.api import PolytopeMars

    mapper, seconds = mapper_for(next(Path(gribs).glob("*.grib2")), "healpix_nested", 64), []
    for _ in range(1 + SERIES_RUNS):  # The first run fills the caches.
        began, count = time.perf_counter(), 0
        for model in ("icon", "ifs-nemo"):  # Its CoverageJSON has no place for a second model.
            simulation = SIMULATION | {"model": model}
            request = simulation | SERIES
            answer = PolytopeMars(configuration(request, mapper, simulation)).extract(request)
            json.dumps(answer)
            count += sum(value is not None for value in values_of(answer))
        seconds.append(time.perf_counter() - began)
        assert count == SERIES_FIELDS, count
    first, *rest = seconds
    spread = f"({min(rest):.1f} to {max(rest):.1f})"
    print(f"{median(rest):.1f} s {spread}, first {first:.1f} s", flush=True)


def features(grib: str, scratch: str, kind: str, resolution: str) -> None:
    requests = json.load(sys.stdin)
    results = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)  # The libraries log to standard output.
    fill_store(Path(grib), Path(scratch))
    mapper = mapper_for(Path(grib), kind, int(resolution))
    for name, request in requests.items():
        try:
            outcome = timed(request, mapper)
        except Exception as error:
            outcome = {"failure": f"{type(error).__name__}: {error}"[:200]}
        print(json.dumps({"name": name} | outcome), file=results, flush=True)


if __name__ == "__main__":
    job, *arguments = sys.argv[1:]
    del sys.argv[1:]  # Polytope reads the command line for its own settings.
    {"series": series, "features": features}[job](*arguments)
    os._exit(0)  # The libraries can crash while they unload.
