"""Memory of a request, as a user meets it on real processes."""

import contextlib
import glob
import json
import os
import threading
import time
import urllib.error
import urllib.request

import cubelake
from tests.as_a_user import POINT, attempt, day, grib, lake, open_bug, show


@open_bug(1601, is_race=True)
def test_two_long_windows_take_little_memory():
    def peak(pid):
        with open(f"/proc/{pid}/status") as file:
            return next(int(line.split()[1]) >> 10 for line in file if line.startswith("VmHWM"))

    stages = [{"time": "mean", "window": 91}] * 2 + [{"time": "mean", "period": "year"}]
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as c:
        L, pid = (c.connect(), c.pid("orca-gateway-1"))
        L.ingest([grib(day(i)) for i in range(1281)])
        reader, before = (L.with_token(L.issue_token("ana", "read")["token"]), peak(pid))
        got = attempt(
            lambda: (
                reader.extract(
                    {"param": 167, "date": "all", "feature": POINT}, partial=True, reduce=stages
                )
                .series()[0]
                .values.size
            )
        )
        print("values in the answer:", show(got))
        after = peak(pid)
    assert not after - before > 400, (
        f"one point took the gateway's peak memory from {before} to {after} MiB"
    )


@open_bug(2120, is_race=True)
def test_many_regions_take_bounded_memory():
    REGIONS, MOST_GB, PATIENCE = (10000, 3.0, 240)

    def catchment(number):
        x, y = (-125 + number // 80 * 0.6, -40 + number % 80 * 0.6)
        ring = [[x, y], [x + 0.6, y], [x + 0.6, y + 0.6], [x, y + 0.6], [x, y]]
        return {
            "type": "Feature",
            "properties": {"id": number},
            "geometry": {"type": "Polygon", "coordinates": [ring]},
        }

    def gigabytes(pid):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/statm") as file:
            return int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1000000000.0
        return 0.0

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        analyst = cluster.connect(timeouts=cubelake.Timeouts(retry=0))
        analyst.ingest([grib(day(i, 1991), ni=72, nj=37) for i in range(10958)])
        analyst.seal()
        feature = {
            "type": "FeatureCollection",
            "features": [catchment(number) for number in range(REGIONS)],
        }
        request = {
            "param": 167,
            "date": "all",
            "feature": feature,
            "reduce": [{"area": "mean", "by": "id"}, "yearly-mean"],
        }
        gateway, answers, peak, deadline = (
            cluster.pid("orca-gateway-1"),
            [],
            0.0,
            time.time() + PATIENCE,
        )
        asking = threading.Thread(
            target=lambda: answers.append(attempt(lambda: analyst.extract(request))), daemon=True
        )
        asking.start()
        while asking.is_alive() and peak <= MOST_GB and (time.time() < deadline):
            time.sleep(0.02)
            peak = max(peak, gigabytes(gateway))
        is_answered = bool(answers) and (not isinstance(answers[0], Exception))
        outcome = (
            "was answered"
            if is_answered
            else f"got {show(answers[0])}"
            if answers
            else "was not yet answered"
        )
        cluster.kill(*cluster.names())
    assert not peak > MOST_GB and is_answered, (
        f"the request for {REGIONS:,} regions {outcome}, and the gateway took {peak:.1f} GB"
    )


@open_bug(2121, is_race=True)
def test_a_finer_map_takes_bounded_memory():
    GRID, MOST_GB, PATIENCE = ("2/2", 3.5, 240)

    def family(pid):
        children = []
        for path in glob.glob(f"/proc/{pid}/task/*/children"):
            with contextlib.suppress(OSError), open(path) as file:
                children += map(int, file.read().split())
        return [pid, *children]

    def gigabytes(pid):
        """Only memory that no file backs."""
        with contextlib.suppress(OSError), open(f"/proc/{pid}/status") as file:
            return sum(
                int(line.split()[1]) * 1024 / 1000000000.0
                for line in file
                if line.startswith("RssAnon")
            )
        return 0.0

    def ask(cluster, statuses):
        body = json.dumps(
            {"request": {"param": 167, "date": "all", "grid": GRID, "reduce": "overall-p90"}}
        ).encode()
        call = urllib.request.Request(
            cluster.url() + "/v1/extract?format=netcdf",
            body,
            {"Authorization": f"Bearer {cluster.token}"},
        )
        try:
            with urllib.request.urlopen(call, timeout=PATIENCE) as answer:
                statuses.append(answer.status)
        except OSError as error:
            statuses.append(getattr(error, "code", None))

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        cluster.connect().ingest([grib(day(i, 1991), ni=72, nj=37) for i in range(10958)])
        cluster.connect().seal()
        gateway, statuses, peak, deadline = (
            cluster.pid("orca-gateway-1"),
            [],
            (0.0, 0),
            time.time() + PATIENCE,
        )
        threading.Thread(target=ask, args=(cluster, statuses), daemon=True).start()
        while not statuses and peak[0] <= MOST_GB and (time.time() < deadline):
            time.sleep(0.02)
            peak = max(peak, *((gigabytes(pid), pid) for pid in family(gateway)))
        status = statuses[0] if statuses else "no answer yet"
        if peak[0] > MOST_GB:
            os.kill(peak[1], 9)
    assert not peak[0] > MOST_GB and status in (200, 413), (
        f"grid={GRID} got {status}, and one process of the gateway took {peak[0]:.1f} GB"
    )


@open_bug(2122, is_race=True)
def test_a_small_map_of_many_steps_is_answered():
    last = 2020
    request = {
        "param": 167,
        "date": f"19910101/to/{last}1231",
        "grid": "1/1",
        "reduce": "overall-mean",
    }
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        analyst = cluster.connect()
        analyst.ingest([grib(day(i, 1991)) for i in range(10958)])
        body, headers = (
            json.dumps({"request": request}).encode(),
            {"Authorization": f"Bearer {cluster.token}"},
        )
        try:
            with urllib.request.urlopen(
                urllib.request.Request(cluster.url() + "/v1/extract?format=netcdf", body, headers),
                timeout=240,
            ) as answer:
                status, text = (answer.status, f"{len(answer.read()):,} bytes")
        except urllib.error.HTTPError as error:
            status, text = (error.code, error.read().decode()[:200])
    assert status == 200, f"a map of 65,160 means got {status}: {text}"
