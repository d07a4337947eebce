"""Nobody is held up, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.
# ruff: noqa: B023

import asyncio
import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import eccodes as ec

from tests.as_a_user import POINT, attempt, day, grib, lake, show
from tests.lake import eventually


def test_an_unread_log_holds_up_no_request(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    analyst, (name,) = cluster.connect(), cluster.names(role="gateway")
    analyst.ingest(grib(day(0)))
    cluster.stop(name)
    command = [sys.executable, "-m", "cubelake", "serve", cluster.config_path, name]
    request = {"param": 167, "date": day(0), "feature": POINT}
    with subprocess.Popen(command, stderr=subprocess.PIPE) as gateway:
        try:
            eventually(lambda: not isinstance(attempt(lambda: analyst.extract(request)), Exception))
            for _ in range(1000):
                analyst.extract(request)
        finally:
            gateway.kill()


def test_nodes_that_pause_in_turn_hold_up_no_point():
    RATE, RUNS, NODES, ANALYSTS = (40, 12, 7, 100)
    STALLED, SLOW = ([i % NODES for i in range(28)], 1.5)

    async def trial(url, tokens, pids):
        """Returns the seconds and the status of each point."""
        clock, answers, asking, places = (asyncio.get_running_loop().time, [], [], random.Random(1))

        async def ask(session, token):
            feature = {
                "type": "timeseries",
                "points": [[places.uniform(-88, 88), places.uniform(0, 359)]],
            }
            request = {"param": 167, "expver": f"1/to/{RUNS}", "date": "all", "feature": feature}
            sent, status = (clock(), None)
            with contextlib.suppress(TimeoutError, aiohttp.ClientError):
                async with session.post(
                    url, json={"request": request}, headers={"Authorization": f"Bearer {token}"}
                ) as answer:
                    await answer.read()
                    status = answer.status
            answers.append((clock() - sent, status))

        async def keep_asking(session):
            began = clock()
            for i in itertools.count():
                await asyncio.sleep(began + i / RATE - clock())
                asking.append(asyncio.create_task(ask(session, tokens[i % ANALYSTS])))

        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=30)
        ) as session:
            load = asyncio.create_task(keep_asking(session))
            await asyncio.sleep(2)
            for node in STALLED:
                os.kill(pids[node], signal.SIGSTOP)
                await asyncio.sleep(2)
                os.kill(pids[node], signal.SIGCONT)
                await asyncio.sleep(0.2)
            load.cancel()
            await asyncio.gather(*asking)
        return answers

    with lake(sites=["orca"], nodes=NODES, gateways=1) as cluster:
        admin, fields = (cluster.connect(), [grib(day(i)) for i in range(128)])
        for run in range(1, RUNS + 1):
            admin.ingest(fields, set={"expver": f"{run:04}"})
        admin.seal()
        tokens = [admin.issue_token(f"analyst-{i}", "read")["token"] for i in range(ANALYSTS)]
        pids = [cluster.pid(name) for name in cluster.names(role="node")]
        points = asyncio.run(trial(cluster.url() + "/v1/extract", tokens, pids))
    refused, held = (
        sum((status != 200 for _, status in points)),
        sum((took > SLOW and status == 200 for took, status in points)),
    )
    assert refused + held <= 0.1 * len(points), (
        f"of {len(points):,} points, {held} waited over {SLOW} s and {refused} were refused"
    )


def test_points_do_not_starve_a_basin():
    RUNS, AT_ONCE, ANALYSTS, PATIENCE = (6, 8, 40, 45)
    KEY = {"param": 167, "expver": f"1/to/{RUNS}", "date": "all"}

    def basin(north, east):
        return {
            "feature": {
                "type": "polygon",
                "shape": [[north, east], [north + 3, east], [north + 3, east + 3]],
            },
            "reduce": "area-mean",
        }

    def point(north, east):
        return {"feature": {"type": "timeseries", "points": [[north, east]]}}

    with lake(
        sites=["orca"], nodes=1, copies=1, gateways=1, settings={"disk_operations": 100}
    ) as cluster:
        admin, fields = (cluster.connect(), [grib(day(i), ni=360, nj=181) for i in range(64)])
        for run in range(1, RUNS + 2):
            admin.ingest(fields, set={"expver": f"{run:04}"})
        admin.seal()
        asker, *others = [
            admin.with_token(admin.issue_token(f"analyst-{i}", "read")["token"])
            for i in range(ANALYSTS + 1)
        ]
        done, served, outcome = (threading.Event(), [], [])

        def keep_cold():
            """A real archive is far larger than the page cache."""
            while not done.wait(0.05):
                for path in cluster.data("orca-node-1").rglob("*.shard"):
                    with contextlib.suppress(OSError), open(path, "rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

        def keep_asking():
            place = point
            while not done.is_set():
                request = KEY | place(random.uniform(-80, 80), random.uniform(0, 350))
                if isinstance(attempt(lambda: random.choice(others).extract(request)), Exception):
                    time.sleep(0.1)
                else:
                    served.append(time.time())

        def ask_for_the_basin():
            outcome.append(
                (
                    attempt(lambda: asker.extract(KEY | {"expver": RUNS + 1} | basin(45, 5))),
                    time.time(),
                )
            )

        threads = [
            threading.Thread(target=work, daemon=True)
            for work in [keep_cold] + [keep_asking] * AT_ONCE
        ]
        for thread in threads:
            thread.start()
        time.sleep(3)
        sent, waiter = (time.time(), threading.Thread(target=ask_for_the_basin, daemon=True))
        waiter.start()
        waiter.join(PATIENCE)
        is_starved, stopped = (not outcome, time.time())
        done.set()
        for thread in [waiter, *threads]:
            thread.join(20)
    answer, ended = outcome[0] if outcome else ("nothing", time.time())
    passed = sum(sent < at < ended for at in served)
    got = show(answer) if isinstance(answer, (Exception, str)) else "its answer"
    after = f", {ended - stopped:.1f} s after the others stopped" if is_starved else ""
    assert not is_starved, (
        f"the basin got {got} after {ended - sent:.1f} s{after}; {passed} other requests were"
        f" answered meanwhile"
    )


def ensemble_step(levels):
    handle = ec.codes_new_from_message(grib(day(0), number=1, level=500, param=130, ni=8, nj=5))
    for param, level in itertools.product((130, 131, 132, 133, 135, 138), levels):
        ec.codes_set_key_vals(handle, {"paramId": param, "level": level})
        for number in range(1, 51):
            ec.codes_set(handle, "number", number)
            yield ec.codes_get_message(handle)


def test_an_ensemble_s_subscribers_hold_up_no_point(make_cluster):
    """Its clock is the gateway's time on the processor, which a busy machine does not stretch."""
    cluster, levels = make_cluster(nodes=1, copies=1), range(7, 960, 7)
    admin, pid = cluster.connect(), cluster.pid(*cluster.names(role="gateway"))
    admin.ingest([grib(day(i), expver="0002") for i in range(10)])
    admin.ingest(b"".join(ensemble_step(levels)))
    tokens = [admin.issue_token(f"analyst-{i}", "read")["token"] for i in range(12)]

    def used():
        ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    def first_event(token, lowest):
        selector = {"expver": "0001", "levelist": f"{lowest}/to/{levels[-1]}"}
        return next(iter(admin.with_token(token).subscribe(selector, timeout=600)), None)

    point = {"expver": "0002", "param": 167, "date": "all", "feature": POINT}
    waits = []
    with ThreadPoolExecutor(len(tokens)) as pool:
        events = [pool.submit(first_event, *own) for own in zip(tokens, levels[1:], strict=False)]
        while not all(event.done() for event in events):
            began = used()
            assert len(admin.extract(point)) == 10
            waits.append(used() - began)
            time.sleep(0.05)
    assert all(event.result() for event in events)
    assert sum(wait for wait in waits if wait > 0.5) <= 8
