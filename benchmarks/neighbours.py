"""What a point waits beside one analyst's worst requests, or beside a crowd of subscribers.

    python benchmarks/neighbours.py DIR [KIND ...]

It starts three sites with one gateway each, and all requests enter by the first. Points arrive
20 a second, and each answer is checked. The analyst keeps eight requests of a kind in flight.
Memory is the peak of that gateway, and of it together with its child processes.
"""

import asyncio
import contextlib
import json
import multiprocessing
import resource
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import aiohttp
import click
import numpy as np
import psutil

from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SITES, DAYS, RATE, IN_FLIGHT, SUBSCRIBERS = ["kestrel", "orca", "lynx"], 3000, 20, 8, 2000
ARRIVAL = 5  # seconds in which a crowd arrives. Of those, only the longest wait counts.
FIRST = datetime(2000, 1, 1)
RUN = {"expver": "0001", "param": "2t", "date": "20000101/to/20080318"}
FINE = {"expver": "0002", "param": "2t", "date": "20000101/to/20000103"}  # a field at each site
POINT = {"type": "timeseries", "points": [[50, 10]]}
FRACTIONS = {"area": "mean", "weights": "fraction"}
Json = dict[str, Any]


def scattered(count: int, reach: float = 80) -> list[list[float]]:
    return np.random.default_rng(1).uniform(-reach, reach, (count, 2)).round(4).tolist()


def polygon(vertices: list[list[float]]) -> Json:
    return {"type": "polygon", "shape": vertices}


def ring(count: int) -> Json:
    turn = np.linspace(0, 2 * np.pi, count, endpoint=False)
    return polygon((5 * np.column_stack([np.sin(turn), np.cos(turn)])).round(7).tolist())


def box(side: float) -> Json:
    return {"type": "boundingbox", "points": [[-side / 2, 0], [side / 2, 2 * side]]}


def squares(count: int) -> Json:
    def square(number: int, x: float, y: float) -> Json:
        corners = [[x, y], [x + 0.2, y], [x + 0.2, y + 0.2], [x, y + 0.2], [x, y]]
        geometry = {"type": "Polygon", "coordinates": [corners]}
        return {"type": "Feature", "properties": {"n": number}, "geometry": geometry}

    features = [square(number, *at) for number, at in enumerate(scattered(count))]
    return {"type": "FeatureCollection", "features": features}


CENTURIES = "15000101/to/20691231/by/1"
ZIGZAG = [[round(10 + i / 16000, 5), 170 * (i % 2)] for i in range(80_000)]
WORST: dict[str, Callable[[], Json]] = {
    "grid": lambda: FINE | {"grid": "0.13/0.13"},
    "globe": lambda: FINE | {"feature": box(180)},
    "continent": lambda: FINE | {"feature": box(42)},
    "country": lambda: FINE | {"feature": box(14)},
    "zigzag": lambda: FINE | {"feature": polygon(ZIGZAG), "reduce": FRACTIONS},
    "tangle": lambda: FINE | {"feature": polygon(scattered(20_000, 2)), "reduce": FRACTIONS},
    "vertices": lambda: FINE | {"feature": ring(999_000)},
    "regions": lambda: FINE | {"feature": squares(99_000), "reduce": FRACTIONS | {"by": "n"}},
    "points": lambda: FINE | {"feature": POINT | {"points": scattered(100_000)}},
    "levels": lambda: FINE | {"feature": POINT, "realization": "1/to/100000/by/1"},
    "times": lambda: RUN | {"feature": POINT, "date": CENTURIES, "time": "0/to/23/by/1"},
    "steps": lambda: FINE | {"feature": POINT, "step": list(range(0, 200_000, 2))},
}
CROWDS = "subscribers", "selectors"  # of one simulation: all alike, and each with its own selector


def field(day: int, expver: str = "0001", nside: int = 8) -> bytes:
    return climate_field("icon", "2t", FIRST + timedelta(day), nside=nside, keys={"expver": expver})


async def ask_the_worst(http: aiohttp.ClientSession, body: bytes, outcomes: Counter) -> None:
    while True:
        async with http.post("/v1/extract", data=body) as answer:
            text = "" if answer.ok else f" {(await answer.json())['message'][:60]}"
            while await answer.content.readany():
                pass
        outcomes[f"{answer.status}{text}"] += 1


async def follow(http: aiohttp.ClientSession, token: str, selector: str, outcomes: Counter) -> None:
    query, heard = {"selector": selector, "wait": 30}, 0
    while True:
        headers = {"Authorization": f"Bearer {token}"}
        async with http.get("/v1/events", params=query, headers=headers) as answer:
            if not answer.ok:
                outcomes[str(answer.status)] += 1
                await asyncio.sleep(1)
                continue
            batch = await answer.json()
        sequences = [event["sequence"] for event in batch["events"]]
        outcomes["out of order"] += sequences != [*range(heard + 1, heard + 1 + len(sequences))]
        outcomes["events"] += len(sequences)
        query["after"], heard = batch["position"], heard + len(sequences)


async def disturb(kind: str, url: str, tokens: list[str], seconds: float, ready: Any) -> Counter:
    outcomes: Counter = Counter()
    headers = {"Authorization": f"Bearer {tokens[0]}", "Cubelake-Tiles": "4"}
    options = {"connector": aiohttp.TCPConnector(limit=0), "timeout": aiohttp.ClientTimeout()}
    async with aiohttp.ClientSession(url, headers=headers, **options) as http:
        if kind in WORST:
            body = json.dumps({"request": WORST[kind]()}).encode()
            work = [ask_the_worst(http, body, outcomes) for _ in range(IN_FLIGHT)]
        else:
            own = ",param=2t/{}" if kind == "selectors" else ""
            work = [
                follow(http, token, "expver=0003" + own.format(200 + number), outcomes)
                for number, token in enumerate(tokens if kind in CROWDS else ())
            ]
        ready.set()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*work, asyncio.sleep(seconds)), seconds)
    return outcomes


def run_disturber(results: Any, *arguments: Any) -> None:
    try:
        results.put(dict(asyncio.run(disturb(*arguments))))
    except aiohttp.ClientError as error:
        results.put(repr(error))


def trial(cluster: LocalCluster, kind: str, tokens: list[str], seconds: float) -> str:
    lake, gateway = cluster.connect(SITES[0]), psutil.Process(cluster.pid("kestrel-gateway-1"))

    def series(request: Json) -> np.ndarray:
        return np.concatenate(
            [own.values for own in lake.extract(request, feature=POINT, partial=True).series()]
        )

    expected, next_day = series(RUN), len(series({"expver": "0003", "date": "all"}))

    def point(due: float) -> float:
        with contextlib.suppress(Exception):
            if np.array_equal(series(RUN), expected):
                return time.monotonic() - due
        return np.inf

    for _ in range(3):  # so that every connection is open
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(point, [0.0] * 16))
    context = multiprocessing.get_context("spawn")
    results, ready = context.Queue(), context.Event()
    arguments = results, kind, cluster.url(SITES[0]), tokens, seconds, ready
    context.Process(target=run_disturber, args=arguments).start()
    ready.wait()
    waits, alone, together, began = [], 0, 0, time.monotonic()
    with ThreadPoolExecutor(64) as threads, ThreadPoolExecutor(1) as writer:
        for number in range(int(seconds * RATE)):
            time.sleep(max(0.0, (due := began + number / RATE) - time.monotonic()))
            waits.append(threads.submit(point, due))
            if number % (5 * RATE) == 4 * RATE:
                writer.submit(lake.ingest, [field(next_day, "0003")])
                next_day += 1
            if number % 2:
                with contextlib.suppress(psutil.NoSuchProcess):
                    sizes = [one.memory_info().rss for one in [gateway, *gateway.children()]]
                    alone, together = max(alone, sizes[0]), max(together, sum(sizes))
    took = [1000 * wait.result() for wait in waits]
    settled = took[ARRIVAL * RATE :] if kind in CROWDS else took
    (p50, p99), most = np.percentile(settled, [50, 99], method="lower"), max(took)
    return (
        f"{kind:12} p50 {p50:6.0f}  p99 {p99:6.0f}  longest {most:6.0f} ms"
        f"  {alone / 1e9:.2f} GB, {together / 1e9:.2f} in all  {results.get()}"
    )


@click.command(help=__doc__)
@click.argument("folder", metavar="DIR")
@click.argument("kinds", nargs=-1, type=click.Choice(["nothing", *WORST, *CROWDS]))
@click.option("--seconds", default=20.0, show_default=True, help="Of each kind.")
@click.option("--delay", default=0.06, show_default=True, help="Round trip between sites.")
def main(folder: str, kinds: tuple[str, ...], seconds: float, delay: float) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    is_new = not Path(folder).exists()
    with LocalCluster(folder) as cluster:
        cluster.up(sites=SITES, gateways=1, links={"delay": delay} if delay else {})
        lake = cluster.connect(SITES[0])
        for number, site in enumerate(SITES if is_new else ()):
            days = range(number * DAYS // 3, (number + 1) * DAYS // 3)
            lake.ingest([*map(field, days), field(number, "0002", 1024)], site=site)
            lake.ingest([field(number, "0003")], site=site)
            lake.seal(site)
        tokens = [lake.issue_token(f"analyst-{n}", "read")["token"] for n in range(SUBSCRIBERS)]
        for kind in kinds or ["nothing", *WORST, *CROWDS]:
            print(trial(cluster, kind, tokens, seconds), flush=True)
            cluster.kill(*(gateways := cluster.names(role="gateway")))
            cluster.start(*gateways)
            cluster.wait_acquainted(*gateways)


if __name__ == "__main__":
    main()
