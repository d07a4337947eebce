"""Long series at a place."""

import functools
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from struct import pack_into
from typing import Any

import eccodes
import numpy as np

from benchmarks.hard_traffic.rig import (
    DAY,
    FIRST,
    HOUR,
    Checked,
    Pool,
    Trial,
    all_checked,
    checked,
    dates,
    disc,
    measure,
    point,
    random,
)
from cubelake.bench.load import true_size_settings
from cubelake.client.lake import Lake

ANALYSTS = 48


def starts(trial: Trial) -> None:
    """One lead time along two years of forecasts, which start twice a day and have 100 steps."""
    _lead_times(trial, Pool(8, trial.seed), round(730 * trial.scale), steps=100, members=1)


def members(trial: Trial) -> None:
    """The same for half a year of an ensemble, with 50 members and four steps."""
    _lead_times(trial, Pool(2, trial.seed), round(180 * trial.scale), steps=4, members=50)


def _lead_times(trial: Trial, pool: Pool, days: int, steps: int, members: int) -> None:
    run = {"param": "2t"} | ({"number": "all"} if members > 1 else {})

    def field(start: int, step: int, member: int) -> bytes:
        keys = {"type": "pf", "eps": "1", "perturbationNumber": str(member + 2)}
        number, when = (start * steps + step) * members + member, FIRST + 12 * start * HOUR
        message = bytearray(pool.field(number, when, **keys if members > 1 else {}))
        pack_into(">I", message, product + 18, 3 * step + 3)
        return bytes(message)

    def load(lake: Lake) -> None:
        for some in np.array_split(np.arange(2 * days), days // 50 + 1):
            fields = itertools.starmap(
                field, itertools.product(some.tolist(), range(steps), range(members))
            )
            stream = "enfo" if members > 1 else "oper"
            lake.ingest(b"".join(fields), set={"class": "od", "stream": stream})

    def ask(lake: Lake, request: dict[str, Any], numbers: np.ndarray) -> Checked:
        result = lake.extract(run | request, feature=point())
        return all_checked(result, pool, [numbers * members + own for own in range(members)])

    def lead_time(lake: Lake) -> Checked:
        first, step = int(random.integers(days // 10)), int(random.integers(steps))
        request = {"date": dates(first, days - 1), "time": "0/12", "step": 3 * step + 3}
        return ask(lake, request, np.arange(2 * first, 2 * days) * steps + step)

    def one_forecast(lake: Lake) -> float:
        began = time.monotonic()
        _, check = ask(lake, {"date": dates(0, 0), "time": 0, "step": "all"}, np.arange(steps))
        wait = time.monotonic() - began
        check()
        return wait

    handle = eccodes.codes_new_from_message(pool.field(0, FIRST))
    product = eccodes.codes_get(handle, "offsetSection4")
    with trial.lake(f"starts-{members}", load) as cluster:
        lead_time(lake := cluster.connect())
        measure(cluster, f"Lead time, {2 * days} starts x {members}", lambda: lead_time(lake), 20)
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
                checks = [check for _, check in threads.map(lead_time, analysts)]
            finally:
                done.set()
        for check in checks:
            check()
        print(f"A bystander beside {ANALYSTS} such: at most {longest.result() * 1000:.0f} ms")


def hours(trial: Trial) -> None:
    """Statistics of 30 hourly years, cold, at a point and over 125 cells, beside the main job.

    The last of them come over a link of 60 ms, as the main job's targets do.
    """
    days, pool = round(10957 * trial.scale), Pool(8, trial.seed)

    hourly = {"param": "2t", "expver": "0001", "time": "all", "site": "orca"}
    daily = {"param": "2t", "expver": "days", "realization": "all", "site": "orca"}

    def place(cells: int) -> dict[str, Any]:
        return disc(cells / pool.cells) if cells > 1 else point()

    def ask(lake: Lake, reduce: str, cells: int) -> Checked:
        first = int(random.integers(days // 30))
        request, feature = hourly | {"date": dates(first, days - 1)}, place(cells)

        def expected(
            series: Any,
        ) -> np.ndarray:  # These values have so few bits that sums are exact.
            hours = np.arange(24 * first, 24 * days)
            if series.region:
                kinds = pool.decoded[:, series.region.index]
                values = np.average(kinds, 1, series.region.weights)[pool.picks[hours], None]
            else:
                values = pool.values(hours, series.index)
            if reduce == "running-24-mean":
                return np.convolve(values[:, 0], np.ones(24), "valid")[:, None] / 24
            return values.reshape(-1, 24, values.shape[1]).mean(1) if reduce else values

        result = lake.extract(request, feature=feature, reduce=reduce or None)
        return checked(result, expected, 1e-9 * ("area" in reduce))

    def main_job(lake: Lake, cells: int) -> Checked:
        first = int(random.integers(days // 30))
        request = daily | {"date": dates(first, days - 1)}
        result = lake.extract(request, feature=place(cells))
        return all_checked(result, pool, [np.arange(first, days) + n * days for n in range(8)])

    def load(lake: Lake) -> None:
        def daily(run: int) -> None:
            keys = {"expver": "days", "realization": str(run + 1)}
            fields = (pool.field(n + run * days, FIRST + n * DAY, **keys) for n in range(days))
            lake.ingest(b"".join(fields), "orca")

        with ThreadPoolExecutor(3) as threads:
            hourly = threads.submit(pool.load, lake, np.arange(24 * days), HOUR, "orca")
            list(threads.map(daily, range(8)))
            hourly.result()

    settings = true_size_settings(pool.cells)
    with trial.lake("hours", load, ("orca", "lynx"), settings=settings) as cluster:
        lake = cluster.connect("orca")
        for reduce, cells, count in [
            ("", 1, 20),
            ("daily-mean", 1, 40),
            ("running-24-mean", 1, 5),
            ("", 125, 3),
            ("daily-mean", 125, 5),
            ("area-mean/daily-mean", 125, 5),
        ]:
            ask(lake, reduce, cells)
            label = f"{reduce or 'Values'}, {24 * days} hours x {cells}"
            measure(cluster, label, functools.partial(ask, lake, reduce, cells), count, cold=True)
        for request in daily, hourly:
            cost = lake.cost(request | {"date": "all"}, feature=point()).sites["orca"]
            print(f"A point of {cost.fields} fields takes {cost.disk_reads} reads")
        cluster.links.set("orca", "lynx", delay=0.06)
        time.sleep(5)  # The sites connect anew.
        far = cluster.connect("lynx")
        for cells, count in (1, 15), (125, 5):
            ways = {"main job": (main_job, far), "daily-mean": (ask, far, "daily-mean")}
            for label, call in ways.items():
                (call := functools.partial(*call, cells))()
                measure(cluster, f"Far {label} x {cells}", call, count, cold=True)
        cluster.links.set("orca", "lynx", delay=0)
