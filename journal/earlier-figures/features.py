"""Times every feature from the client to arrays on a local lake, beside polytope-mars."""

import json
import subprocess
import tempfile
import tracemalloc
from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import click
import eccodes
import numpy as np

import cubelake
from benchmarks.geometry import FEATURES, basin, seconds, stations
from cubelake.grib.messages.sections import join_grib2, only_field
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

Requests = dict[str, dict[str, Any]]

START = datetime(2020, 1, 1)
LEVELS = (1000, 925, 850, 700, 500, 400, 300, 200, 100, 50)
GRIDS = {"H64": ("healpix_nested", 64), "H1024": ("healpix_nested", 1024)}
GRIDS |= {"O1280": ("octahedral", 1280)}
SIMULATION = {"class": "d1", "dataset": "climate-dt", "activity": "scenariomip", "model": "icon"}
SIMULATION |= {"experiment": "ssp3-7.0", "generation": "2", "realization": "1", "expver": "0001"}
SIMULATION |= {"stream": "clte", "resolution": "standard", "type": "fc", "time": "0000"}
SURFACE = SIMULATION | {"levtype": "sfc", "param": "167"}
ALOFT = SIMULATION | {"levtype": "pl", "param": "130", "date": "20200101"}
PARIS = [[48.86, 2.35]]
MAP = {"axes": ["latitude", "longitude"]}
CLIMB = {"points": [[40, 0, 1000], [45, 9, 500], [55, 12, 200]], "inflation": [1, 1, 50]}
CLIMB |= {"type": "trajectory", "axes": ["latitude", "longitude", "levelist"]}
PROFILE = {"type": "verticalprofile", "points": PARIS}
SHARED = {
    "timeseries": SURFACE
    | {"feature": {"type": "timeseries", "points": PARIS, "time_axis": "date"}},
    "position": SURFACE | {"feature": {"type": "position", "points": PARIS}},
    "verticalprofile": ALOFT | {"levelist": "/".join(map(str, LEVELS)), "feature": PROFILE},
    "20 stations": SURFACE | {"feature": stations(20) | {"time_axis": "date"}},
    "boundingbox": SURFACE | {"feature": FEATURES["box, 10 degrees"]},
    "circle": SURFACE | {"feature": FEATURES["circle, radius 5"]},
    "polygon": SURFACE | {"feature": basin(200, 4)},
    "trajectory": SURFACE | {"feature": FEATURES["trajectory"] | MAP},
    "trajectory through levels": ALOFT | {"feature": CLIMB},
}
OURS_ALONE = {
    "frame": FEATURES["frame"],
    "10,000 stations": stations(10_000),
    "100,000 stations": stations(100_000),
    "basin, 2,000 vertices": basin(2_000, 4),
    "basin, 10x the vertices and area": basin(20_000, 4 * 10**0.5),
}


def octahedral_grid(n: int) -> int:
    handle = eccodes.codes_grib_new_from_samples(f"reduced_gg_pl_{n}_grib2")
    lengths = [20 + 4 * min(row, 2 * n - 1 - row) for row in range(2 * n)]
    eccodes.codes_set_array(handle, "pl", lengths)
    eccodes.codes_set(handle, "longitudeOfLastGridPointInDegrees", 360 - 360 / max(lengths))
    eccodes.codes_set(handle, "numberOfDataPoints", sum(lengths))
    eccodes.codes_set_values(handle, np.arange(sum(lengths), dtype=float))
    eccodes.codes_set(handle, "packingType", "grid_ccsds")
    return handle


def fields(kind: str, resolution: int, days: int) -> Iterator[bytes]:
    """On the octahedral grid, synthetic keys go with a random walk along the rows."""
    asked = [("2t", START + timedelta(day), {}) for day in range(days)]
    asked += [("t", START, {"levelist": level}) for level in LEVELS]
    handle = octahedral_grid(resolution) if kind == "octahedral" else None
    for number, (param, when, keys) in enumerate(asked):
        message = climate_field("icon", param, when, nside=1 if handle else resolution, keys=keys)
        if handle:
            size = eccodes.codes_get(handle, "numberOfDataPoints")
            walk = np.random.default_rng(number).normal(0, 0.02, size).cumsum()
            eccodes.codes_set(handle, "bitsPerValue", 16)
            eccodes.codes_set_values(handle, 280 + walk)
            head, body = only_field(message), only_field(eccodes.codes_get_message(handle))
            message = join_grib2(*head[1:4], body.grid, head.product, *body[6:9])
        yield message


def ours(lake: cubelake.Lake, request: dict[str, Any]) -> tuple[float, int, float]:
    """Seconds, values, and the client's peak megabytes."""

    def arrays() -> int:
        return sum(series.values.size for series in lake.extract(request).series())

    arrays()
    taken = seconds(arrays)
    tracemalloc.start()
    values, peak = arrays(), tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    return taken, values, peak / 1e6


def theirs(
    python: str, grib: Path, requests: Requests, kind: str, resolution: int
) -> dict[str, dict[str, Any]]:
    script = Path(__file__).parents[2] / "benchmarks" / "peers" / "polytope_peer.py"
    command = [python, script, "features", grib, grib.parent / "peer", kind, str(resolution)]
    done = subprocess.run(command, input=json.dumps(requests), capture_output=True, text=True)
    if done.returncode:
        raise click.ClickException(f"the peer failed:\n{done.stderr[-2000:]}")
    return {line["name"]: line for line in map(json.loads, done.stdout.splitlines())}


def compare(grid: str, days: int, python: str | None, shapes: tuple[Path, ...]) -> None:
    alone = OURS_ALONE | {path.name: path for path in shapes}
    requests = SHARED | {name: SURFACE | {"feature": own} for name, own in alone.items()}
    dates = {"date": f"{START:%Y%m%d}/to/{START + timedelta(days - 1):%Y%m%d}"}
    requests = {name: dates | request for name, request in requests.items()}
    with tempfile.TemporaryDirectory() as folder:
        grib = Path(folder, "fields.grib2")
        with grib.open("wb") as file:
            file.writelines(fields(*GRIDS[grid], days))
        shared = {name: requests[name] for name in SHARED}
        peer = theirs(python, grib, shared, *GRIDS[grid]) if python else {}
        with LocalCluster(Path(folder, "lake")) as cluster:
            lake = cluster.up(sites=["kestrel"], gateways=1, nodes=3, copies=1).connect()
            lake.ingest(grib)
            print(f"\n| {grid} | Values | ms | Client MB | Peer's values | Peer's ms | Ratio |")
            for name, request in requests.items():
                taken, values, peak = ours(lake, request)
                other = peer.get(name, {})
                beside = other.get("failure", "")
                if slower := other.get("seconds"):
                    beside = f"{other['values']:,} | {slower * 1e3:,.0f} | {slower / taken:,.1f}"
                own = f"{values:,} | {taken * 1e3:,.1f} | {peak:.1f}"
                print(f"| {name} | {own} | {beside} |", flush=True)


@click.command(help=__doc__)
@click.argument("shapes", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option("--peer", metavar="PYTHON", help="An interpreter that can run polytope_peer.py.")
@click.option("--grid", "grids", multiple=True, type=click.Choice(list(GRIDS)), default=[*GRIDS])
@click.option("--days", default=30, help="Daily fields in each request at the surface.")
def main(shapes: tuple[Path, ...], peer: str | None, days: int, grids: tuple[str, ...]) -> None:
    for grid in grids:
        compare(grid, days, peer, shapes)


if __name__ == "__main__":
    main()
