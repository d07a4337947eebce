"""Writes archives, fingerprinting each file on its way to the lake."""

import itertools
import os
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import asdict, dataclass
from pathlib import Path

import msgspec

from cubelake.bench.driving.target import Target, process_pool
from cubelake.bench.workload.oracle import SUFFIX, OraclePart
from cubelake.demo.archive import Archive, Year, load
from cubelake.errors import BadRequest, Forbidden

EXPIRES = "365d"


class Loaded(msgspec.Struct):
    fields: int = 0
    bytes: int = 0
    seconds: float = 0.0
    copying_seconds: float = 0.0  # after that, until all was sealed


def numbered_archives(count: int, *, years: int, nside: int, seed: int) -> list[Archive]:
    expvers = (f"{number:04}" for number in range(1, count + 1))
    return [Archive(nside=nside, years=years, seed=seed, keys={"expver": e}) for e in expvers]


def load_archives(
    target: Target | None,
    archives: list[Archive],
    oracle_folder: Path,
    *,
    sites: Sequence[str] = (),
    keep: Path | None = None,
    processes: int | None = None,
) -> Loaded:
    """With `sites`, only their shares. Without a target, the files go to no lake."""
    began, report = time.perf_counter(), Loaded()
    if target:
        sites = [target.connect(site).site for site in sites]
    with process_pool(processes or os.cpu_count() or 1) as pool:
        for archive in archives:
            with tempfile.TemporaryDirectory(prefix="cubelake-bench-") as name:
                folder = Path(name)
                source = _Source(**asdict(archive), plain=archive, only=tuple(sites), keep=keep)
                report.bytes += source.deliver(target, pool, folder)
                part = OraclePart.total(archive, map(OraclePart.read, folder.glob(f"*{SUFFIX}")))
            part.save(oracle_folder, "-".join([archive.keys["expver"], *sites]))
            days = sum(len(archive.days(file.year)) for file in part.files)
            report.fields += days * len(archive.params)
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
class _Source(Archive):
    """An archive that leaves fingerprints beside each file that it writes."""

    plain: Archive
    only: tuple[str, ...]  # sites; all if empty
    keep: Path | None

    def deliver(self, target: Target | None, pool: Executor, folder: Path) -> int:
        if target is None:
            return sum(pool.map(self._size, self.files(), itertools.repeat(folder)))
        with target.connect() as lake:
            return load(self, lake, pool, folder, expires=EXPIRES)

    def shares(self, sites: Sequence[str]) -> dict[str, list[Year]]:
        shares = super().shares(sites)
        return {site: shares[site] for site in self.only or sites}

    def write(self, file: Year, folder: Path) -> Path:
        path = (
            self._link_to_kept(file, self.keep, folder)
            if self.keep
            else super().write(file, folder)
        )
        OraclePart.of_file(self.plain, file, path).save(folder, path.stem)
        return path

    def _link_to_kept(self, file: Year, keep: Path, folder: Path) -> Path:
        """A link, because the caller deletes what it is given."""
        label = f"{self.keys['expver']}-nside{self.nside}-seed{self.seed}-{file.model}-{file.year}"
        kept = keep.resolve() / f"{label}.grib2"
        if not kept.exists():
            keep.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=keep) as draft:
                super().write(file, Path(draft)).rename(kept)
        link = folder / kept.name
        link.symlink_to(kept)
        return link

    def _size(self, file: Year, folder: Path) -> int:
        path = self.write(file, folder)
        size = path.stat().st_size
        path.unlink()
        return size
