"""The demo's steps, and what it says about each."""

import contextlib
import multiprocessing
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path

from rich.console import Console
from rich.filesize import decimal as size_text
from rich.progress import MofNCompleteColumn, Progress

from cubelake.client import Lake, Result
from cubelake.demo.archive import Archive, load
from cubelake.demo.picture import draw
from cubelake.demo.places import BASIN, CITY, FEATURES
from cubelake.demo.referee import check
from cubelake.errors import StorageFull
from cubelake.local import LocalCluster

MOST_WORKERS = 8
DISK_PER_VALUE = 5.5  # bytes: three copies, their indexes and the files on their way in
# The demo saturates a small machine, where a busy process must not be taken for a dead one.
SETTINGS = {"silence": 6, "site_deadline": 30}

console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)


def tour(cluster: LocalCluster, archive: Archive, plot: Path) -> None:
    _require_space(cluster.folder, archive)
    began = time.monotonic()
    cluster.up(gateways=1, settings=SETTINGS)
    console.print(
        f"Started {', '.join(cluster.config.sites)}: {len(cluster.names())} processes"
        f" in {time.monotonic() - began:.1f} s."
    )
    with _workers() as pool, cluster.connect(token=cluster.token) as lake:
        _ingest(archive, lake, pool, cluster.folder)
        results = {place: _extract(archive, lake, place) for place in FEATURES}
        _check(archive, results, pool, cluster.folder)
    draw(results[CITY], results[BASIN], plot)
    console.print(f"Saved the plot as {plot.resolve()}")


def _ingest(archive: Archive, lake: Lake, pool: Executor, folder: Path) -> None:
    cadence = "daily" if archive.every == 1 else f"every {archive.every} days"
    console.print(
        f"\nWriting and ingesting {archive.fields:,} synthetic fields:"
        f" {len(archive.models) * len(archive.params)} series of {archive.years} years, {cadence},"
        f" at HEALPix nside {archive.nside}.",
        style="bold",
    )
    totals = {
        site: sum(len(archive.days(year)) for _, year in files) * len(archive.params)
        for site, files in archive.shares(list(lake.sites)).items()
    }
    began = time.monotonic()
    with _bars(totals) as advance:
        size = load(archive, lake, pool, folder, progress=advance)
    console.print(f"Saved {size_text(size)}, in three copies, in {time.monotonic() - began:.1f} s.")


def _extract(archive: Archive, lake: Lake, place: str) -> Result:
    console.print(f"\nExtracting {archive.years} years for {place}, in one request.", style="bold")
    first, result = (lake.extract(archive.request(), feature=FEATURES[place]) for _ in range(2))
    sites = sorted({site for series in result.series() for site in series.sites})
    console.print(
        f"{sum(series.values.size for series in result.series()):,} values from {', '.join(sites)}"
        f" in {first.seconds:.3f} s, and again in {result.seconds:.3f} s.\n"
        f"Moved {size_text(result.bytes_moved)}, against {size_text(result.whole_bytes)} of whole"
        f" fields: {result.whole_bytes / result.bytes_moved:,.0f} times less."
    )
    return result


def _check(archive: Archive, results: Mapping[str, Result], pool: Executor, folder: Path) -> None:
    console.print("\nChecking: downloading every field, to decode it with ecCodes.", style="bold")
    began = time.monotonic()
    with _bars({"fields": archive.fields}) as advance:
        size = check(folder, archive, results, pool, lambda count: advance("fields", count))
    console.print(
        "Both answers are identical to ecCodes, bit for bit."
        f" This way took {time.monotonic() - began:.1f} s and moved {size_text(size)}.\n"
    )


def _require_space(folder: Path, archive: Archive) -> None:
    needed = int(archive.fields * 12 * archive.nside**2 * DISK_PER_VALUE)
    if (free := shutil.disk_usage(folder).free) < needed:
        raise StorageFull(
            f"the demo needs {size_text(needed)} in {folder.parent}, which has {size_text(free)}"
            " free; set TMPDIR to a folder on a larger disk"
        )


@contextlib.contextmanager
def _bars(totals: Mapping[str, int]) -> Iterator[Callable[[str, int], None]]:
    with Progress(*Progress.get_default_columns(), MofNCompleteColumn(), console=console) as bars:
        tasks = {name: bars.add_task(name, total=total) for name, total in totals.items()}
        yield lambda name, count: bars.advance(tasks[name], count)


@contextlib.contextmanager
def _workers() -> Iterator[Executor]:
    """They ignore Ctrl-C, which reaches them too, and are ended by this process."""
    pool = ProcessPoolExecutor(
        min(len(os.sched_getaffinity(0)), MOST_WORKERS),
        multiprocessing.get_context("spawn"),
        initializer=signal.signal,
        initargs=(signal.SIGINT, signal.SIG_IGN),
    )
    try:
        yield pool
    finally:
        pool.shutdown(cancel_futures=True)
