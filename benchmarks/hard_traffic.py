"""Requests that analysts really send, and that once cost far more than the main job.

    python -m benchmarks.hard_traffic [starts] [hours] [frames] [runs] [--scale 0.1]

Each case starts a lake of its own. A figure is the mean of several requests for other dates and
places, after one that warms up. Every value is checked against what ecCodes decodes, but a frame's
only by its global mean.
"""

import contextlib
import functools
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from struct import pack_into
from typing import Any

import click
import eccodes
import numpy as np
import psutil

from cubelake.bench.layout import true_size_settings
from cubelake.client.lake import Lake
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.grib.synthetic.fields import healpix, labelled, pack
from cubelake.local import LocalCluster

FIRST, KINDS, ANALYSTS = datetime(1990, 1, 1), 251, 48
random = np.random.default_rng()


class Pool:
    """A field's number picks one of some random fields, so that every value is known."""

    def __init__(self, nside: int, kinds: int = KINDS) -> None:
        self._grid = healpix(nside)
        noise = (random.normal(0, 0.1, 12 * nside**2).cumsum() % 40 + 260 for _ in range(kinds))
        self._packed = [pack(values, self._grid, 16) for values in noise]
        self._picks = random.integers(kinds, size=1 << 21)
        self.decoded = np.array([decode(self._message(own, FIRST, {})) for own in self._packed])

    def field(self, number: int, when: datetime, **keys: str) -> bytes:
        return self._message(self._packed[self._picks[number]], when, keys)

    def values(self, numbers: Any, cell: int) -> np.ndarray:
        return self.decoded[self._picks[numbers], cell]

    def _message(self, packed: Any, when: datetime, keys: dict[str, str]) -> bytes:
        return labelled(packed, "icon", "2t", when, self._grid, keys)


@contextlib.contextmanager
def new_lake(sites: tuple[str, ...] = ("orca",), **shape: Any) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        yield cluster.up(sites=sites, gateways=1, **shape)


def measure(cluster: LocalCluster, label: str, ask: Callable[[], object], count: int = 1) -> None:
    def family(role: str) -> list[psutil.Process]:
        return [one for name in cluster.names(role=role) for one in cluster.processes.family(name)]

    def spent() -> np.ndarray:
        roles = "gateway", "node"
        return np.array([sum(sum(one.cpu_times()[:4]) for one in family(role)) for role in roles])

    before, began = spent(), np.array([time.monotonic(), time.process_time()])
    for _ in range(count):
        ask()
    wait, client = (np.array([time.monotonic(), time.process_time()]) - began) * 1000 / count
    gateways, nodes = (spent() - before) * 1000 / count
    memory = max(one.memory_info().rss for one in family("gateway")) >> 20
    print(
        f"{label}: {wait:.0f} ms. CPU: gateways {gateways:.0f}, nodes {nodes:.0f}, client and check"
        f" {client:.0f} ms. Gateway: {memory} MiB",
        flush=True,
    )


def at_a_point(lake: Lake, request: dict[str, Any], **more: Any) -> tuple[np.ndarray, int]:
    point = {"type": "timeseries", "points": [[random.uniform(-70, 70), random.uniform(0, 360)]]}
    (series,) = lake.extract({"param": "2t", **request}, feature=point, **more).series()
    return series.values.ravel(), int(series.index[0])


def dates(first: int, last: int) -> str:
    return f"{FIRST + timedelta(first):%Y%m%d}/to/{FIRST + timedelta(last):%Y%m%d}"


def starts(scale: float) -> None:
    """One lead time along two years of forecasts, which start twice a day and have 100 steps."""
    days, pool = round(730 * scale), Pool(8)

    def field(start: int, step: int) -> bytes:
        message = bytearray(pool.field(start * 100 + step, FIRST + timedelta(hours=12 * start)))
        pack_into(">I", message, product + 18, 3 * step + 3)
        return bytes(message)

    def lead_time(lake: Lake) -> None:
        first, step = int(random.integers(days // 10)), int(random.integers(100))
        request = {"date": dates(first, days - 1), "time": "0/12", "step": 3 * step + 3}
        values, cell = at_a_point(lake, request)
        expected = pool.values(np.arange(2 * first, 2 * days) * 100 + step, cell)
        assert np.array_equal(values, expected)

    def one_forecast(lake: Lake) -> float:
        began = time.monotonic()
        values, cell = at_a_point(lake, {"date": dates(0, 0), "time": 0, "step": "all"})
        assert np.array_equal(values, pool.values(np.arange(100), cell))
        return time.monotonic() - began

    handle = eccodes.codes_new_from_message(pool.field(0, FIRST))
    product = eccodes.codes_get(handle, "offsetSection4")
    with new_lake() as cluster:
        lake, keys = cluster.connect(), {"class": "od", "stream": "oper"}
        for some in np.array_split(np.arange(2 * days), days // 50 + 1):
            fields = (field(start, step) for start in some.tolist() for step in range(100))
            lake.ingest(b"".join(fields), set=keys)
        lake.seal()
        lead_time(lake)
        measure(cluster, f"A lead time along {2 * days} starts", lambda: lead_time(lake), 20)
        tokens = (lake.issue_token(f"analyst-{n}", "read")["token"] for n in range(ANALYSTS))
        analysts, done = list(map(lake.with_token, tokens)), threading.Event()

        def stand_by() -> float:
            waits = [one_forecast(lake)]
            while not done.wait(0.02):
                waits.append(one_forecast(lake))
            return max(waits)

        with ThreadPoolExecutor(ANALYSTS + 1) as threads:
            longest = threads.submit(stand_by)
            try:
                list(threads.map(lead_time, analysts))
            finally:
                done.set()
        print(f"A bystander's longest wait, beside {ANALYSTS} such: {longest.result():.2f} s")


def hours(scale: float) -> None:
    """Statistics of 30 hourly years at a point."""
    days, pool = round(10957 * scale), Pool(8)

    def ask(lake: Lake, reduce: str | None) -> None:
        first = int(random.integers(days // 30))
        request = {"date": dates(first, days - 1), "time": "all"}
        values, cell = at_a_point(lake, request, reduce=reduce)
        hourly = pool.values(np.arange(24 * first, 24 * days), cell)
        # These values have so few bits that their sums are exact.
        sums = np.diff(np.append(0, hourly.cumsum())[::24])
        if reduce == "running-24-mean":
            sums = np.convolve(hourly, np.ones(24), "valid")
        assert np.array_equal(values, sums / 24 if reduce else hourly)

    with new_lake() as cluster:
        lake = cluster.connect()
        for some in np.array_split(np.arange(24 * days), days // 365 + 1):
            lake.ingest(b"".join(pool.field(n, FIRST + timedelta(hours=n)) for n in some.tolist()))
        lake.seal()
        for reduce, count in (None, 40), ("daily-mean", 100), ("running-24-mean", 5):
            ask(lake, reduce)
            label = f"{reduce or 'The values'} of {24 * days} hours"
            measure(cluster, label, functools.partial(ask, lake, reduce), count)


def frames(scale: float) -> None:
    """A viewer's map of 1° boxes, one day after another."""
    nside = 1 << round(np.log2(512 * scale**0.5))
    pool, days = Pool(nside, 8), iter(range(32))

    def ask(lake: Lake, day: int) -> Any:
        request = {"param": "2t", "date": dates(day, day), "area": "global"}
        return lake.extract(request, grid="1/1", interpolation="conservative").series()[0]

    with new_lake(nodes=6, settings=true_size_settings(12 * nside**2)) as cluster:
        lake, shown = cluster.connect(), []
        lake.ingest(b"".join(pool.field(day, FIRST + timedelta(day)) for day in range(32)))
        lake.seal()
        for label, count in ("The first", 1), ("A further", 8):
            label += f" conservative frame of {12 * nside**2} cells"
            measure(cluster, label, lambda: shown.append(ask(lake, next(days))), count)
    for day, series in enumerate(shown):  # Boxes keep the global mean.
        edges = np.radians((series.latitude + np.array([[0.5], [-0.5]])).clip(-90, 90))
        mean = np.average(series.values[0], weights=np.subtract(*np.sin(edges)))
        assert abs(mean / pool.values(day, slice(None)).mean() - 1) < 1e-6


def runs(scale: float) -> None:
    """Listing 10,000 runs at three sites."""
    names = [np.base_repr(36**3 * 10 + run, 36).lower() for run in range(round(10_000 * scale))]
    steps = b"".join(
        climate_field("icon", param, FIRST + timedelta(day), nside=1, keys={"expver": "zzzz"})
        for day in range(4)
        for param in ("2t", "msl")
    )

    def ask(lake: Lake) -> None:
        listed = lake.simulations().simulations
        assert [(one.keys["expver"], one.fields) for one in listed] == [(n, 8) for n in names]

    with new_lake(("orca", "lynx", "kestrel")) as cluster:
        lake = cluster.connect("orca")
        for part, first in enumerate(range(0, len(names), 100)):
            own = (steps.replace(b"zzzz", name.encode()) for name in names[first : first + 100])
            lake.ingest(b"".join(own), site=list(lake.sites)[part % 3])
        time.sleep(15)
        for label in "Listing", "Listing again":
            measure(cluster, f"{label} {len(names)} runs", lambda: ask(lake))
        cluster.stop("orca-gateway-1")
        cluster.start("orca-gateway-1")
        measure(cluster, "Listing them after a restart", lambda: ask(lake))


CASES = {case.__name__: case for case in (starts, hours, frames, runs)}


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--scale", default=1.0, help="Of each case's data.")
def main(cases: tuple[str, ...], scale: float) -> None:
    for name in cases or CASES:
        CASES[name](scale)


if __name__ == "__main__":
    main()
