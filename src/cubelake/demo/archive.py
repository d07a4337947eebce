"""A synthetic archive that one request covers, spread over sites, as files of a year."""

import itertools
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from cubelake.client import Lake
from cubelake.grib.synthetic import climate_field

FILES_AHEAD = 4  # of each site: written, or being written, and not yet ingested


class Year(NamedTuple):
    """One file: all params of one model for one year, in time order."""

    model: str
    year: int


@dataclass(frozen=True, kw_only=True)
class Archive:
    """By default eight daily series of 30 years: 87,656 fields."""

    nside: int = 64
    first_year: int = 1990
    years: int = 30
    every: int = 1  # days between steps
    models: tuple[str, ...] = ("icon", "ifs-nemo")
    params: tuple[str, ...] = ("2t", "avg_tprate", "msl", "10u")
    seed: int = 0
    keys: Mapping[str, str] = field(default_factory=dict)  # such as expver

    @property
    def fields(self) -> int:
        return sum(len(self.days(year)) for _, year in self.files()) * len(self.params)

    def files(self) -> list[Year]:
        years = range(self.first_year, self.first_year + self.years)
        return [Year(model, year) for model in self.models for year in years]

    def shares(self, sites: Sequence[str]) -> dict[str, list[Year]]:
        """Equal runs of years, so that a simulation begins at one site and goes on at the next."""
        files = self.files()
        cuts = [len(files) * n // len(sites) for n in range(len(sites) + 1)]
        return {site: files[cuts[n] : cuts[n + 1]] for n, site in enumerate(sites)}

    def days(self, year: int) -> list[datetime]:
        origin = datetime(self.first_year, 1, 1)
        start, stop = ((datetime(y, 1, 1) - origin).days for y in (year, year + 1))
        return [origin + timedelta(day) for day in range(start, stop) if day % self.every == 0]

    def request(self, only: Year | None = None) -> dict[str, str]:
        """For every field, or for those of one file."""
        files = [only] if only else self.files()
        first, last = self.days(files[0].year)[0], self.days(files[-1].year)[-1]
        return {
            **self.keys,
            "model": only.model if only else "/".join(self.models),
            "param": "/".join(self.params),
            "date": f"{first:%Y%m%d}/to/{last:%Y%m%d}" + f"/by/{self.every}" * (self.every > 1),
        }

    def message(self, model: str, param: str, day: datetime) -> bytes:
        return climate_field(model, param, day, nside=self.nside, seed=self.seed, keys=self.keys)

    def write(self, file: Year, folder: Path) -> Path:
        path = folder / f"{file.model}-{file.year}.grib2"
        with path.open("wb") as out:
            for day, param in itertools.product(self.days(file.year), self.params):
                out.write(self.message(file.model, param, day))
        return path


def load(
    archive: Archive,
    lake: Lake,
    pool: Executor,
    folder: Path,
    *,
    expires: str | None = None,
    progress: Callable[[str, int], object] = lambda site, fields: None,
) -> int:
    """Ingest the archive at all sites at once, and return its size in bytes.

    `pool` writes the files into `folder` a little ahead, and each is deleted once it is saved.
    """
    stopped = False

    def written(files: list[Year]) -> Iterator[Path]:
        ahead: deque[Future[Path]] = deque()
        for file in files:
            ahead.append(pool.submit(archive.write, file, folder))
            if len(ahead) == FILES_AHEAD:
                yield ahead.popleft().result()
        yield from (future.result() for future in ahead)

    def load_site(site: str, files: list[Year]) -> int:
        size = 0
        for path in written(files):
            if stopped:
                break
            receipt = lake.ingest(path, site=site, expires=expires)
            path.unlink()
            size += receipt.bytes
            progress(site, receipt.fields)
        return size

    shares = archive.shares(list(lake.sites))
    with ThreadPoolExecutor(len(shares)) as threads:
        try:
            return sum(threads.map(load_site, shares, shares.values()))
        finally:
            stopped = True
