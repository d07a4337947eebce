"""One variable at its real size: 1,024 steps of 100 MB, written, merged and read, all checked.

    python -m benchmarks.deep_stripe write URL --jobs 8 --job 0    # and so on, side by side
    python -m benchmarks.deep_stripe merge URL
    python -m benchmarks.deep_stripe read URL

CUBELAKE_TOKEN must be an admin's. A writer needs 3 GB of memory. Run `cubelake bench evict`
beside each node for cold reads.
"""

import statistics
import time
from collections.abc import Callable
from typing import Any

import click
import numpy as np

import cubelake
from cubelake.bench.workload.archive import BenchArchive, same_bits

MODEL, PARAM, MONTH = "icon", "2t", 32
COUNTERS = ("sealed_bytes", "merged_bytes", "shard_written_bytes", "shard_read_bytes")


class Trial:
    def __init__(self, url: str, ca: str | None, nside: int, steps: int, packing: Any) -> None:
        self.lake, self.steps = cubelake.connect(url, ca=ca), steps
        self.archive = BenchArchive(nside=nside, packing=packing, keys={"expver": "deep"})

    def message(self, day: int) -> bytes:
        return self.archive.message(MODEL, PARAM, self.archive.date(day))

    def request(self, first: int, count: int) -> dict[str, str]:
        start, end = self.archive.date(first), self.archive.date(first + count - 1)
        return {"expver": "deep", "param": PARAM, "date": f"{start:%Y%m%d}/to/{end:%Y%m%d}"}

    def time_extract(self, first: int, count: int, feature: dict[str, Any]) -> float:
        began = time.perf_counter()
        (series,) = self.lake.extract(self.request(first, count), feature=feature).series()
        values, seconds = series.values, time.perf_counter() - began
        days = np.arange(first, first + count)
        if not same_bits(values, self.archive.values(MODEL, PARAM, days, series.index)):
            raise click.ClickException(f"wrong values for {feature}")
        return seconds

    def time_download(self, first: int, count: int) -> float:
        began = time.perf_counter()
        messages = self.lake.download(self.request(first, count)).messages()
        seconds = time.perf_counter() - began
        if list(map(bytes, messages)) != [self.message(first + at) for at in range(count)]:
            raise click.ClickException(f"wrong messages from day {first} on")
        return seconds


@click.group()
def main() -> None:
    pass


def command(work: Callable[..., None]) -> click.Command:
    @main.command(work.__name__, help=work.__doc__)
    @click.argument("url")
    @click.option("--ca")
    @click.option("--nside", default=2048)
    @click.option("--steps", default=1024)
    @click.option("--packing", default="noisy-16")
    def run(url: str, ca: str | None, nside: int, steps: int, packing: str, **more: int) -> None:
        work(Trial(url, ca, nside, steps, packing), **more)

    return run


@click.option("--jobs", default=1)
@click.option("--job", default=0)
@command
def write(trial: Trial, jobs: int, job: int) -> None:
    """Saves this job's share of the months, a step at a time."""
    for first in range(job * MONTH, trial.steps, jobs * MONTH):
        began, size = time.perf_counter(), 0
        for day in range(first, min(first + MONTH, trial.steps)):
            size += len(message := trial.message(day))
            trial.lake.ingest(message, schedule="24h")
        click.echo(f"day {first}: {size / 1e9:.2f} GB in {time.perf_counter() - began:.0f} s")


@command
def merge(trial: Trial) -> None:
    """Returns once everything is sealed and merged."""
    began = time.perf_counter()
    trial.lake.seal()
    nodes = trial.lake.status()["nodes"]
    click.echo(f"sealed and merged after {time.perf_counter() - began:.0f} s")
    for name in COUNTERS:
        click.echo(f"{name}: {sum(node['counters'].get(name, 0) for node in nodes) / 1e9:.1f} GB")


@click.option("--seed", default=0)
@command
def read(trial: Trial, seed: int) -> None:
    """Times series at new places, one step's map, and whole fields."""
    rng, cell = np.random.default_rng(seed), (41253 / trial.archive.cells) ** 0.5

    def series_of(cells: int) -> float:
        corner = [rng.uniform(-40, 40), rng.uniform(-170, 170)]
        box = {"type": "boundingbox", "points": [corner, [x + cell * cells**0.5 for x in corner]]}
        point = {"type": "timeseries", "points": [corner]}
        return trial.time_extract(0, trial.steps, box if cells > 1 else point)

    def some_day() -> int:
        return int(rng.integers(trial.steps - 8))

    europe = {"type": "boundingbox", "points": [[35, -10], [70, 40]]}
    cases: list[tuple[str, int, Callable[[], float]]] = [
        ("point", 30, lambda: series_of(1)),
        ("125 cells", 15, lambda: series_of(125)),
        ("1,000 cells", 15, lambda: series_of(1000)),
        ("Europe in one step", 3, lambda: trial.time_extract(some_day(), 1, europe)),
        ("one whole field", 3, lambda: trial.time_download(some_day(), 1)),
        ("eight whole fields", 1, lambda: trial.time_download(some_day(), 8)),
    ]
    for name, repeats, case in cases:
        waits = [case() for _ in range(repeats)]
        click.echo(f"{name}: median {statistics.median(waits):.3f} s, worst {max(waits):.3f} s")


if __name__ == "__main__":
    main()
