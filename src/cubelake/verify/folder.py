"""A folder of GRIB files and polygons, tried file by file in worker processes."""

import secrets
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import shapely

from cubelake.client import Lake
from cubelake.client.inputs.features import read_text
from cubelake.client.write.sources import holds_arrays
from cubelake.errors import BadRequest
from cubelake.grib import is_compressed
from cubelake.grib.codes import keep_eccodes_geometry
from cubelake.host.pool import ChildEnded, ProcessPool
from cubelake.verify.report import Report
from cubelake.verify.trial import Trial

HEAD_BYTES = 4096  # room for a bulletin header
GRIB_SUFFIXES = (".grib", ".grib1", ".grib2", ".grb", ".grb1", ".grb2")


def verify(connect: Callable[[], Lake], folder: Path, jobs: int) -> Iterator[Report]:
    """A report for each file or Zarr store, in name order. `connect` must be picklable."""
    paths = sorted(path for path in folder.rglob("*") if path.is_file())
    stores = [path for path in (folder, *folder.rglob("*/")) if holds_arrays(path)]
    found = sorted(stores + [path for path in paths if _is_grib(path) or holds_arrays(path)])
    files = [path for path in found if set(path.parents).isdisjoint(stores)]
    if not files:
        raise BadRequest(f"{folder} holds no GRIB file, NetCDF file or Zarr store")
    shapes = {path.name: _shape(path) for path in paths if path.suffix.lower() == ".geojson"}
    attempt = partial(_attempt, connect, secrets.token_hex(4), shapes)
    keep_eccodes_geometry()
    workers = ProcessPool(jobs)
    threads = ThreadPoolExecutor(jobs)
    try:
        yield from threads.map(partial(_report, workers, attempt), range(len(files)), files)
    finally:
        threads.shutdown(wait=False, cancel_futures=True)
        workers.close()


def _report(
    workers: ProcessPool, attempt: Callable[[int, Path], Report], number: int, path: Path
) -> Report:
    """A file that crashes ecCodes takes no other with it."""
    try:
        return workers.call(attempt, number, path)
    except ChildEnded:
        return Report(path.name, failure="the process that checked it crashed or was killed")


def _attempt(
    connect: Callable[[], Lake],
    run: str,
    shapes: dict[str, shapely.Geometry],
    number: int,
    path: Path,
) -> Report:
    with connect() as lake:
        sites = list(lake.sites)
        return Trial(lake, path, f"v{run}-{number}", shapes).run(sites[number % len(sites)])


def _is_grib(path: Path) -> bool:
    if (path.with_suffix("") if is_compressed(path) else path).suffix.lower() in GRIB_SUFFIXES:
        return True
    try:
        with path.open("rb") as file:
            _, mark, rest = file.read(HEAD_BYTES).partition(b"GRIB")
    except OSError:
        return True  # Its report will give the cause.
    return bool(mark) and rest[3:4] in (b"\1", b"\2")


def _shape(path: Path) -> shapely.Geometry:
    try:
        shape = shapely.from_geojson(read_text(path))
    except shapely.GEOSException as error:
        raise BadRequest(f"{path} is not GeoJSON: {error}") from error
    if shape.geom_type == "GeometryCollection":
        shape = shapely.union_all(shapely.make_valid(shapely.get_parts(shape)))
    if not shape.area:
        raise BadRequest(f"{path} holds no polygon")
    return shape
