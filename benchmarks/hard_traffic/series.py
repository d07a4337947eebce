"""Long series at a place."""

import functools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from struct import pack_into
from typing import Any

import eccodes
import numpy as np

from benchmarks.hard_traffic.rig import (
    FIRST,
    HOUR,
    Checked,
    Pool,
    Trial,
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
    days, pool = round(730 * trial.scale), Pool(8, trial.seed)

    def field(start: int, step: int) -> bytes:
        message = bytearray(pool.field(start * 100 + step, FIRST + timedelta(hours=12 * start)))
        pack_into(">I", message, product + 18, 3 * step + 3)
        return bytes(message)

    def load(lake: Lake) -> None:
        for some in np.array_split(np.arange(2 * days), days // 50 + 1):
            fields = (field(start, step) for start in some.tolist() for step in range(100))
            lake.ingest(b"".join(fields), set={"class": "od", "stream": "oper"})

    def ask(lake: Lake, request: dict[str, Any], numbers: np.ndarray) -> Checked:
        result = lake.extract({"param": "2t", **request}, feature=point())
        return checked(result, lambda series: pool.values(numbers, series.index))

    def lead_time(lake: Lake) -> Checked:
        first, step = int(random.integers(days // 10)), int(random.integers(100))
        request = {"date": dates(first, days - 1), "time": "0/12", "step": 3 * step + 3}
        return ask(lake, request, np.arange(2 * first, 2 * days) * 100 + step)

    def one_forecast(lake: Lake) -> float:
        began = time.monotonic()
        _, check = ask(lake, {"date": dates(0, 0), "time": 0, "step": "all"}, np.arange(100))
        wait = time.monotonic() - began
        check()
        return wait

    handle = eccodes.codes_new_from_message(pool.field(0, FIRST))
    product = eccodes.codes_get(handle, "offsetSection4")
    with trial.lake("starts", load) as cluster:
        lead_time(lake := cluster.connect())
        measure(cluster, f"Lead time, {2 * days} starts", lambda: lead_time(lake), 20)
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
    """Statistics of 30 hourly years, cold, at a point and over 125 cells."""
    days, pool = round(10957 * trial.scale), Pool(8, trial.seed)

    def ask(lake: Lake, reduce: str, cells: int) -> Checked:
        first = int(random.integers(days // 30))
        request = {"param": "2t", "date": dates(first, days - 1), "time": "all"}
        feature = disc(cells / pool.cells) if cells > 1 else point()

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

    def load(lake: Lake) -> None:
        pool.load(lake, np.arange(24 * days), HOUR)

    with trial.lake("hours", load, settings=true_size_settings(pool.cells)) as cluster:
        lake = cluster.connect()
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
