"""Fields whose values are known, a lake, and a meter."""

import contextlib
import math
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from cubelake.bench.driving.page_cache import evict_page_cache
from cubelake.client.lake import Lake
from cubelake.client.result import Result
from cubelake.client.results.series import Series
from cubelake.grib import decode
from cubelake.grib.synthetic.fields import healpix, labelled, pack
from cubelake.local import LocalCluster

FIRST, KINDS = datetime(1990, 1, 1), 251
DAY, HOUR = timedelta(days=1), timedelta(hours=1)
Checked = tuple[Any, Callable[[], object]]
random = np.random.default_rng()


@dataclass(frozen=True)
class Trial:
    scale: float  # of each case's data
    seed: int  # of the fields. Places and dates are new in each run.
    folder: Path  # in which each case has its lake

    @contextlib.contextmanager
    def lake(
        self,
        name: str,
        load: Callable[[Lake], object],
        sites: Sequence[str] = ("orca",),
        **shape: Any,
    ) -> Iterator[LocalCluster]:
        """Loaded and sealed, unless an earlier run has left it so."""
        with LocalCluster(folder := self.folder / f"{name}-{self.scale}-{self.seed}") as cluster:
            if (folder / "loaded").exists():
                cluster.up()
            else:
                load(lake := cluster.up(sites=sites, **{"gateways": 1} | shape).connect())
                lake.seal()
                (folder / "loaded").touch()
            yield cluster


class Pool:
    """A field's number picks one of some random fields, so that every value is known."""

    def __init__(self, nside: int, seed: int, kinds: int = KINDS) -> None:
        self._grid, random = healpix(nside), np.random.default_rng(seed)
        self.cells = 12 * nside**2
        noise = (random.normal(0, 0.1, self.cells).cumsum() % 40 + 260 for _ in range(kinds))
        self._packed = [pack(values, self._grid, 16) for values in noise]
        self.picks = random.integers(kinds, size=1 << 21)
        self.decoded = np.array([decode(self._message(own, FIRST, {})) for own in self._packed])

    def field(self, number: int, when: datetime, **keys: str) -> bytes:
        return self._message(self._packed[self.picks[number]], when, keys)

    def load(self, lake: Lake, numbers: Any, step: timedelta, site: str | None = None) -> None:
        for some in np.array_split(numbers, len(numbers) * self.decoded[0].nbytes // 10**8 + 1):
            lake.ingest(b"".join(self.field(n, FIRST + n * step) for n in some.tolist()), site)

    def values(self, numbers: Any, cells: Any = slice(None)) -> np.ndarray:
        return self.decoded[:, cells][self.picks[numbers]]

    def _message(self, packed: Any, when: datetime, keys: dict[str, str]) -> bytes:
        return labelled(packed, "icon", "2t", when, self._grid, keys)


def measure(
    cluster: LocalCluster,
    label: str,
    ask: Callable[[], Checked],
    count: int = 1,
    cold: bool = False,
) -> None:
    """`ask` returns its result and a function that checks it, which is not timed.

    CPU is the mean at gateways, at nodes and in the client. Memory is a gateway's, afterwards.
    """

    def family(role: str) -> list[psutil.Process]:
        return [one for name in cluster.names(role=role) for one in cluster.processes.family(name)]

    def at_the_lake() -> np.ndarray:
        roles = family("gateway"), family("node")
        return np.array([sum(sum(one.cpu_times()[:4]) for one in own) for own in roles])

    spent, client, waits = np.zeros(2), 0.0, []
    for _ in range(count):
        if cold:
            evict_page_cache([cluster.data(name) for name in cluster.names(role="node")])
        before, own, began = at_the_lake(), time.process_time(), time.monotonic()
        result, check = ask()
        waits.append(time.monotonic() - began)
        client += (time.process_time() - own) * 1000 / count
        spent += at_the_lake() - before
        check()
    gateways, nodes = spent * 1000 / count
    memory = max(one.memory_info().rss for one in family("gateway")) >> 20
    line = f"{label}: {np.median(waits) * 1000:.0f} ms, at most {max(waits) * 1000:.0f}."
    line += f" CPU {gateways:.0f}+{nodes:.0f}+{client:.0f} ms, {memory} MiB."
    if isinstance(result, Result):
        sent = result.bytes_moved + result.site_bytes
        line += f" MB read {result.read_bytes / 1e6:.1f}, sent {sent / 1e6:.1f}"
    print(line, flush=True)


def dates(first: int, last: int) -> str:
    return f"{FIRST + timedelta(first):%Y%m%d}/to/{FIRST + timedelta(last):%Y%m%d}"


def point() -> dict[str, Any]:
    return {"type": "timeseries", "points": [[random.uniform(-70, 70), random.uniform(0, 360)]]}


def disc(share: float) -> dict[str, Any]:
    """A basin that covers this share of the globe."""
    centre = [[random.uniform(-30, 30), random.uniform(0, 360)]]
    return {"type": "circle", "center": centre, "radius": math.degrees(math.acos(1 - 2 * share))}


def checked(result: Result, expected: Callable[[Series], Any], within: float = 0) -> Checked:
    """Takes the values now, and compares every one later."""
    (series,) = result.series()
    values = series.values
    return result, lambda: np.testing.assert_allclose(values, expected(series), 0, within)


def all_checked(result: Result, pool: Pool, numbers: list[np.ndarray]) -> Checked:
    """Likewise, for series of these of the pool's fields."""
    found = [(series.values, series.index) for series in result.series()]

    def check() -> None:
        for (values, cells), own in zip(found, numbers, strict=True):
            np.testing.assert_array_equal(values, pool.values(own, cells))

    return result, check
