"""Gives a lake the true-size layout, writes archives, and ingests them."""

import itertools
import os
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from cubelake.bench.driving.target import Target, process_pool
from cubelake.bench.workload.archive import BenchArchive
from cubelake.bench.workload.oracle import Oracle
from cubelake.bench.workload.places import TRUE_CELLS
from cubelake.config import Settings
from cubelake.demo.archive import Year, load
from cubelake.errors import BadRequest, Forbidden

TRUE_SIZE, OTHER, UNKNOWN = "true size", "NOT true size", "unknown"
EXPIRES = "365d"


def true_size_settings(cells: int) -> dict[str, int]:
    scale, usual = max(1, round(TRUE_CELLS / cells)), Settings()
    return {
        "volume_bytes": max(1, usual.volume_bytes // scale),
        "lane_step_bytes": max(1, usual.lane_step_bytes // scale),
        "piece_scale": scale,
    }


def layout_of(target: Target, cells: int) -> str:
    """It is unknown where the lake's config is not at hand."""
    if not (config := target.config()):
        return UNKNOWN
    wanted = true_size_settings(cells).items()
    return TRUE_SIZE if all(getattr(config.settings, n) == v for n, v in wanted) else OTHER


def adopt_true_size(target: Target, cells: int) -> None:
    """Restarts a local cluster with those settings, but only one that holds nothing yet."""
    cluster = target.cluster()
    if not cluster or layout_of(target, cells) == TRUE_SIZE:
        return
    with target.connect() as lake:
        if any(lake.status(site)["catalog"]["volumes"] for site in lake.sites):
            return
    cluster.stop(*cluster.names(role="gateway"), *cluster.names(role="node"))
    cluster.up(settings=true_size_settings(cells))


class Loaded(msgspec.Struct):
    fields: int = 0
    bytes: int = 0
    seconds: float = 0.0
    copying_seconds: float = 0.0  # after that, until all was sealed
    layout: str = UNKNOWN


def numbered_archives(count: int, **shape: Any) -> list[BenchArchive]:
    expvers = (f"{number:04}" for number in range(1, count + 1))
    return [BenchArchive(**shape, keys={"expver": expver}) for expver in expvers]


def load_archives(
    target: Target | None,
    archives: list[BenchArchive],
    oracle_folder: Path,
    *,
    sites: Sequence[str] = (),
    keep: Path | None = None,
    processes: int | None = None,
) -> Loaded:
    """With `sites`, only their shares. Without a target, only the files to `keep` are written."""
    began, report = time.perf_counter(), Loaded()
    if target:
        sites = [target.connect(site).site for site in sites]
        report.layout = layout_of(target, archives[0].cells)
    with process_pool(processes or os.cpu_count() or 1) as pool:
        for archive in archives:
            source = _Source(**asdict(archive), only=tuple(sites), keep=keep)
            with tempfile.TemporaryDirectory(prefix="cubelake-bench-") as folder:
                files, size = source.deliver(target, pool, Path(folder))
            Oracle(archive).save(oracle_folder)
            steps = sum(len(archive.days(file.year)) for file in files)
            report.fields += steps * max(len(archive.params), archive.variables)
            report.bytes += size
    report.seconds = time.perf_counter() - began
    if target:
        await_sealing(target, sites)
        report.copying_seconds = time.perf_counter() - began - report.seconds
    return report


def await_sealing(target: Target, sites: Sequence[str] = ()) -> None:
    """Of all that these sites have, or any. Only an admin can hurry it."""
    with target.connect() as lake:
        for site in sites or lake.sites:
            try:
                lake.seal(site)
            except (Forbidden, BadRequest):
                while (seen := lake.status(site))["code"] and seen["unsealed_bytes"]:
                    time.sleep(0.5)


@dataclass(frozen=True, kw_only=True)
class _Source(BenchArchive):
    """An archive of which only some sites' shares are wanted, and whose files may be kept."""

    only: tuple[str, ...]  # sites; all if empty
    keep: Path | None

    def deliver(
        self, target: Target | None, pool: Executor, folder: Path
    ) -> tuple[list[Year], int]:
        """Returns the files that it wrote, and their size."""
        if target is None:
            files = self.files() if self.keep else []
            return files, sum(pool.map(self._size, files, itertools.repeat(folder)))
        with target.connect() as lake:
            files = list(itertools.chain(*self.shares(list(lake.sites)).values()))
            return files, load(self, lake, pool, folder, expires=EXPIRES)

    def shares(self, sites: Sequence[str]) -> dict[str, list[Year]]:
        shares = super().shares(sites)
        return {site: shares[site] for site in self.only or sites}

    def write(self, file: Year, folder: Path) -> Path:
        """A kept file is given as a link, because the caller deletes what it gets."""
        if not self.keep:
            return super().write(file, folder)
        shape = self.nside, self.seed, self.order, self.packing, self.variables, self.params
        mark = xxhash.xxh32_hexdigest(repr((shape, len(self.days(file.year)))).encode())
        kept = self.keep.resolve() / f"{self.keys['expver']}-{file.model}-{file.year}-{mark}.grib2"
        if not kept.exists():
            self.keep.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=self.keep) as draft:
                super().write(file, Path(draft)).rename(kept)
        link = folder / kept.name
        link.symlink_to(kept)
        return link

    def _size(self, file: Year, folder: Path) -> int:
        return self.write(file, folder).stat().st_size
