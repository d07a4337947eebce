"""How soon an overloaded lake answers or refuses, on new connections and on kept ones.

    cubelake up DIR --copies 1 --detach && cubelake bench load DIR
    python benchmarks/overload.py DIR --rate 300

The answers are read and not decoded, so that the generator needs one core and is never late.
"""

import asyncio
import json
import time
from collections import Counter, defaultdict
from types import SimpleNamespace

import aiohttp
import click
import numpy as np
import uvloop

from cubelake.demo.archive import Archive
from cubelake.local import LocalCluster

ANALYSTS = 2000
SIDES = {0: 0.90, 20: 0.09, 57: 0.01}  # of a square in degrees, and its share; 0 is a point


def feature(side: int, random: np.random.Generator) -> dict:
    y, x = random.uniform(-40, 20), random.uniform(-170, 120)
    if side:
        return {"type": "boundingbox", "points": [[y, x], [y + side, x + side]]}
    return {"type": "timeseries", "points": [[y, x]]}


async def offer(urls: list[str], tokens: list[str], dues: np.ndarray, seed: int) -> None:
    random, request = np.random.default_rng(seed), Archive().request()
    waits, causes = defaultdict(list), Counter()

    async def note_new(_session, context, _details) -> None:
        context.trace_request_ctx.connection = "new"

    async def ask(session: aiohttp.ClientSession, due: float) -> None:
        side, facts = random.choice(list(SIDES), p=list(SIDES.values())), SimpleNamespace()
        body = json.dumps({"request": request | {"feature": feature(int(side), random)}})
        headers = {"Authorization": f"Bearer {tokens[random.integers(len(tokens))]}"}
        url, facts.connection = f"{random.choice(urls)}/v1/extract", "kept"
        async with session.post(url, data=body, headers=headers, trace_request_ctx=facts) as got:
            if not got.ok:
                causes[(await got.json())["message"]] += 1
            while await got.content.readany():
                pass
        outcome = "answered" if got.ok else "refused"
        for connection in () if side else (facts.connection, "any"):
            waits[outcome, connection].append(time.perf_counter() - due)

    tracing = aiohttp.TraceConfig()
    tracing.on_connection_create_end.append(note_new)
    options = {"connector": aiohttp.TCPConnector(limit=0), "trace_configs": [tracing]}
    async with aiohttp.ClientSession(**options) as session, asyncio.TaskGroup() as asking:
        for due in time.perf_counter() + dues:
            await asyncio.sleep(due - time.perf_counter())
            asking.create_task(ask(session, due))
    for (outcome, connection), own in sorted(waits.items()):
        p50, p99 = np.percentile(own, [50, 99])
        print(f"{len(own):5} points {outcome}, {connection:4} connection: {p50:.2f}/{p99:.2f} s")
    print(dict(causes))


@click.command(help=__doc__)
@click.argument("folder", metavar="DIR")
@click.option("--rate", default=300.0, show_default=True, help="Requests a second.")
@click.option("--seconds", default=10.0, show_default=True)
@click.option("--gateways", default=1, show_default=True, help="How many to enter by.")
@click.option("--seed", default=0, show_default=True)
def main(folder: str, rate: float, seconds: float, gateways: int, seed: int) -> None:
    lake = LocalCluster(folder).connect()
    tokens = [lake.issue_token(f"overload-{n}", "read", lifetime="1h") for n in range(ANALYSTS)]
    urls = [url for own in lake.sites.values() for url in own][:gateways]
    gaps = np.random.default_rng([seed, 1]).exponential(1 / rate, int(rate * seconds))
    uvloop.run(offer(urls, [each["token"] for each in tokens], gaps.cumsum(), seed))


if __name__ == "__main__":
    main()
