"""What one site's trouble costs the requests that need none of its data.

    python -m benchmarks.site_trouble [--seconds 60] [--rate 30] [TROUBLE...]

It starts eight sites with links of 60 ms. Seven hold a run each, and points for those runs arrive
at those sites, open loop and with new dates. The eighth holds another run. A quiet trial comes
before each trouble, which begins a twentieth into its own trial and lasts to the end.
It exits with 1 if an answer is refused, partial or wrong, or if a trouble doubles the p99.
"""

import contextlib
import functools
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import click
import numpy as np

import cubelake
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SOUND, TROUBLED = ["kestrel", "orca", "lynx", "heron", "ibex", "marten", "otter"], "wren"
TROUBLES = "killed", "paused", "emptied", "slow"
DAYS, DAYS_ASKED, ANALYSTS, ROUND_TRIP = 400, 200, 100, 0.06


def day(number: int) -> datetime:
    return datetime(1990, 1, 1) + timedelta(days=number)


class Load:
    def __init__(self, cluster: LocalCluster) -> None:
        self._values, self._dice = [], np.random.default_rng()
        for run, site in enumerate([*SOUND, TROUBLED]):
            make = functools.partial(climate_field, nside=8, seed=run, keys={"expver": f"run{run}"})
            fields = [make("icon", "2t", day(number)) for number in range(DAYS)]
            cluster.connect(site).ingest(fields)
            self._values.append(np.array(list(map(decode, fields))))
        self._keys = next(cluster.connect().keys())
        self._lakes = [cluster.connect(site, timeouts=cubelake.Timeouts(retry=0)) for site in SOUND]
        issued = (self._lakes[0].issue_token(f"analyst{n}", "read") for n in range(ANALYSTS))
        self._tokens = [each["token"] for each in issued]

    def trial(self, rate: float, seconds: float) -> np.ndarray:
        """Returns each request's wait from when it was due. A miss waits for ever."""
        count, began = round(rate * seconds), time.monotonic()
        limits = len(SOUND), ANALYSTS, len(SOUND), DAYS - DAYS_ASKED, 360
        draws = self._dice.integers(limits, size=(count, len(limits))).tolist()
        times, asked = began + np.sort(self._dice.uniform(0, seconds, count)), []
        with ThreadPoolExecutor(400) as pool:
            for due, drawn in zip(times, draws, strict=True):
                time.sleep(max(0.0, due - time.monotonic()))
                asked.append(pool.submit(self._wait, due, *drawn))
        return np.array([one.result() for one in asked])

    def _wait(self, due: float, entry: int, analyst: int, run: int, first: int, east: int) -> float:
        dates = f"{day(first):%Y%m%d}/to/{day(first + DAYS_ASKED - 1):%Y%m%d}"
        request = self._keys | {"expver": f"run{run}", "param": "2t", "date": dates}
        point = {"type": "timeseries", "points": [[first % 80, east]]}
        lake = self._lakes[entry].with_token(self._tokens[analyst])
        try:
            [series] = lake.extract(request, feature=point).series()
        except cubelake.CubelakeError:
            return np.inf
        wait, stored = time.monotonic() - due, self._values[run][first:][:DAYS_ASKED, series.index]
        return wait if np.array_equal(series.values, stored) else np.inf


@contextlib.contextmanager
def troubled(cluster: LocalCluster, trouble: str) -> Iterator[None]:
    names = cluster.names(TROUBLED, "node" if trouble == "emptied" else None)

    def set_round_trip(seconds: float) -> None:
        for site in SOUND:
            cluster.links.set(site, TROUBLED, delay=seconds)

    if trouble == "slow":
        set_round_trip(2.0)
        yield
        set_round_trip(ROUND_TRIP)
    else:
        (cluster.pause if trouble == "paused" else cluster.kill)(*names)
        yield
        (cluster.resume if trouble == "paused" else cluster.start)(*names)


def report(name: str, waits: np.ndarray) -> float:
    median, p99, worst = 1e3 * np.quantile(waits, [0.5, 0.99, 1], method="higher")
    missed = np.isinf(waits).sum()
    click.echo(f"{name:8} {len(waits):8} {missed:6} {median:9.0f} {p99:7.0f} {worst:9.0f}")
    return np.inf if missed else float(p99)


@click.command(help=__doc__)
@click.argument("troubles", nargs=-1, type=click.Choice(TROUBLES))
@click.option("--seconds", default=60.0, help="Of each trial.")
@click.option("--rate", default=30.0, help="Requests a second.")
def main(troubles: tuple[str, ...], seconds: float, rate: float) -> None:
    is_met = True
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        shape = {"sites": [*SOUND, TROUBLED], "gateways": 1, "nodes": 1, "copies": 1}
        cluster.up(links={"delay": ROUND_TRIP}, **shape)  # type: ignore[arg-type]
        load = Load(cluster)
        click.echo("trial    requests missed median ms  p99 ms  worst ms")
        for trouble in troubles or TROUBLES:
            time.sleep(10)  # for the links to settle
            usual = report("quiet", load.trial(rate, seconds))
            with ThreadPoolExecutor(1) as pool:
                waits = pool.submit(load.trial, rate, seconds)
                time.sleep(seconds / 20)
                with troubled(cluster, trouble):
                    is_met &= report(trouble, waits.result()) <= 2 * usual < np.inf
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
