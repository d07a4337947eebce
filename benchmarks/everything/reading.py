"""Ways to get fields out of a long hourly stream and of many forecasts, and to manage them."""

import io
import json
from datetime import timedelta
from functools import partial
from itertools import islice

import numpy as np
import pandas

from benchmarks.everything import samples
from benchmarks.everything.rig import PARIS, Rig, check, check_values, once, timed
from cubelake.grib import decode

STEPS = 24 * 4200
BOX = {"type": "boundingbox", "points": [[30, -10], [60, 30]]}
FEATURES = {
    "100 stations": {"type": "position", "points": [[n - 50, 3 * n] for n in range(100)]},
    "box": BOX,
    "circle": {"type": "circle", "center": [[45, 10]], "radius": 15},
    "polygon": {"type": "polygon", "shape": [[30, -10], [60, 0], [45, 35], [30, -10]]},
    "trajectory": {"type": "trajectory", "points": [[0, 0], [50, 40]], "inflation": 4},
}


def long_stream(rig: Rig) -> None:
    run = samples.healpix(16, timedelta(hours=1))
    grib = run.fields(STEPS)
    save = partial(rig.lake.ingest, grib, stream="hourly", set={"case": "hourly"})
    once("Ingest an hourly stream", save, STEPS)
    once("Sealing it", rig.await_sealing)
    request = {"case": "hourly", "param": "2t", "date": run.dates(STEPS), "time": "all"}
    extractions(rig, run, request)
    formats(rig, run, request)
    front_ends(rig, "hourly", request, STEPS)
    downloads(rig, grib, request)
    bookkeeping(rig)


def forecasts(rig: Rig) -> None:
    messages = samples.forecasts(runs=1009, steps=8)
    count = len(messages)
    once("Ingest forecasts", partial(rig.lake.ingest, messages, set={"case": "runs"}), count)
    once("Sealing the forecasts", rig.await_sealing)
    request = {"case": "runs", "param": "2t", "date": "all", "step": "all"}
    ask = partial(rig.lake.extract, request, feature=PARIS)
    [series] = timed("Point series of forecasts", lambda: ask().series(), count)
    check_values(series.values, np.array([decode(one)[series.index] for one in messages]))
    front_ends(rig, "runs", request, count)


def front_ends(rig: Rig, case: str, request: dict, count: int) -> None:
    ask = partial(rig.polytope, request | {"feature": PARIS})
    coverages = json.loads(timed(f"Polytope, point, {case}", ask, count))["coverages"]
    check(sum(len(one["ranges"]["2t"]["values"]) for one in coverages) == count, "Polytope's")
    listed = json.loads(timed(f"EDR's collections, {case}", partial(rig.http, "/edr/collections")))
    name = next(one["id"] for one in listed["collections"] if case in one["id"])
    ask = partial(rig.http, f"/edr/collections/{name}/position?coords=POINT(2.35%2048.86)")
    check(json.loads(timed(f"EDR, point, {case}", ask))["coverages"], "EDR's")


def extractions(rig: Rig, run: samples.Run, request: dict) -> None:
    def series(name: str, numbers: range, feature: dict = PARIS, **keys: str) -> None:
        ask = partial(rig.lake.extract, request | keys, feature=feature, partial=True)
        [got] = timed(name, lambda: ask().series(), len(numbers))
        check_values(got.values, run.values(numbers, got.index))

    series("Point, one field", range(1), date=run.dates(1), time="0000")
    series("Point series", range(STEPS))
    series("Daily series from hourly output", range(12, STEPS, 24), time="1200")
    three = [n for n in range(STEPS) if n % 24 in (3, 4, 17)]
    series("Three uneven hours of each day", three, time="0300/0400/1700")
    series("Half missing: dates", range(STEPS), date=run.dates(2 * STEPS))
    minutes = "/".join(f"{hour:02}{minute}" for hour in range(24) for minute in ("00", "30"))
    series("Half missing: every other time", range(STEPS), time=minutes)
    days = range(0, STEPS, 24 * 2)
    listed = "/".join(run.dates(n + 1)[-8:] for n in days)
    series("2,100 listed dates", days, date=listed, time="0000")
    for name, feature in FEATURES.items():
        series(f"Series of {name}", range(STEPS), feature)
    cells = rig.lake.extract(request | {"date": run.dates(1)}, feature=BOX).series()[0].index
    values = run.values(range(STEPS), cells)
    for how, expected in {
        "area-max": values.max(axis=1),
        "daily-max": values.reshape(-1, 24, len(cells)).max(axis=1),
        "area-min/daily-min": values.reshape(STEPS // 24, -1).min(axis=1),
    }.items():
        ask = partial(rig.lake.extract, request, feature=BOX, reduce=how)
        check_values(timed(f"Box, {how}", ask, STEPS).series()[0].values, expected)
    cost = timed("cost", partial(rig.lake.cost, request, feature=BOX), STEPS)
    check(str(STEPS) in repr(cost), "the cost")


def formats(rig: Rig, run: samples.Run, request: dict) -> None:
    for name, feature, count in (("point", PARIS, STEPS), ("box", BOX, 24 * 1000)):
        asked = request | {"feature": feature, "date": run.dates(count)}
        result = rig.lake.extract(asked)
        expected = run.values(range(count), result.series()[0].index)
        size = expected.size
        result.to_xarray()  # imports
        check_values(timed(f"to_xarray, {name}", result.to_xarray, size)["2t"].values, expected)
        check_values(timed(f"to_pandas, {name}", result.to_pandas, size)["value"], expected)
        for suffix in ("nc", "zarr", "parquet", "json", "csv"):
            path = rig.scratch / f"{name}.{suffix}"
            timed(f"save .{suffix}, {name}", partial(result.save, path), size, runs=3)
        timed(f"plot, {name}", partial(result.plot, rig.scratch / "plot.png"), size, runs=3)
        for suffix in ("nc", "csv"):
            ask = partial(rig.command, "extract", asked, "-o", rig.scratch / f"out.{suffix}")
            timed(f"extract to .{suffix}, {name}, command", ask, size, runs=3)
        for kind in ("frames", "netcdf", "parquet", "json", "covjson", "csv"):
            ask = partial(rig.http, f"/v1/extract?format={kind}", {"request": asked})
            text = timed(f"extract to {kind}, {name}, http", ask, size, runs=3)
        for csv in (io.BytesIO(text), rig.scratch / "out.csv"):
            check_values(pandas.read_csv(csv, float_precision="round_trip")["value"], expected)


def downloads(rig: Rig, grib: bytes, request: dict) -> None:
    path, lake = rig.scratch / "download.grib", rig.lake
    check(timed("download, python", partial(lake.download, request), STEPS) == grib, "download")
    timed("download, command", partial(rig.command, "download", request, "-o", path), STEPS)
    check(path.read_bytes() == grib, "the downloaded file")
    ask = partial(rig.http, "/v1/download?format=grib", {"request": request})
    check(timed("download, http", ask, STEPS) == grib, "the downloaded body")


def bookkeeping(rig: Rig) -> None:
    lake = rig.lake
    timed("ls, python", lake.ls)
    timed("ls, command", partial(rig.command, "ls"), runs=3)
    timed("ls, http", partial(rig.http, "/v1/streams"))
    keys = timed("keys, python", lambda: list(lake.keys({"case": "hourly"})), STEPS)
    lines = timed("keys, command", partial(rig.command, "ls", "case=hourly", "--keys"), STEPS)
    check(len(keys) == lines.count(b"\n") == STEPS, "the keys")
    events = timed("Catch up, python", lambda: list(islice(lake.subscribe("hourly"), STEPS)), STEPS)
    check(np.array_equal([event.sequence for event in events], range(1, STEPS + 1)), "the events")
    follow = partial(rig.command, "subscribe", "hourly", "--count")
    lines = timed("Catch up, command", partial(follow, STEPS), STEPS)
    check(json.loads(lines.splitlines()[-1])["sequence"] == STEPS, "the printed events")
    once("Catch up with a cursor, command", partial(follow, 1000, "--cursor", "mine"), 1000)
    check(timed("extend, python", partial(lake.extend, "hourly", "90d"), STEPS), "extend")
    timed("extend, command", partial(rig.command, "extend", "hourly", "--expires", "99d"), runs=3)
