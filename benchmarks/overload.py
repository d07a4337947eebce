"""What a lake answers and refuses as the offered load rises past its capacity.

    cubelake up DIR --detach --nodes 4 --tls --catalog etcd && cubelake bench load DIR --nside 32
    python benchmarks/overload.py DIR 20 40 80 160 320

Each number is a trial of so many requests a second, of the mix, with new dates and warm reads.
The answers are read and not decoded, so that the generator needs one core. Give it its own.
Goodput counts the answers that arrived whole within the trial's second half.
With --kill, those nodes die a quarter into each trial, and start again after --away seconds.
"""

import asyncio
import functools
import json
import ssl
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import aiohttp
import click
import numpy as np
import uvloop

from cubelake.bench.driving.machine import Meter
from cubelake.bench.workload.classes import SHARES
from cubelake.bench.workload.oracle import Oracle, read_oracles
from cubelake.bench.workload.schedule import Arrival, Traffic, draw_arrivals
from cubelake.local import LocalCluster
from cubelake.protocol.answer import NEWEST_TILES, STRAYS_HEADER, TILES_HEADER

ANALYSTS = 2000
PERIOD = 10  # seconds, of a line of the report
PATIENCE = 30.0  # seconds, after which an analyst hangs up
HEADERS = {TILES_HEADER: str(NEWEST_TILES), STRAYS_HEADER: "1"}


class Outcome(NamedTuple):
    kind: str
    status: str
    due: float  # seconds into the trial
    wait: float
    late: float  # of that wait, before it was sent


class Generator:
    def __init__(
        self, cluster: LocalCluster, oracle: Oracle, analysts: int = ANALYSTS, gained: int = 0
    ) -> None:
        """`gained` is as in `Oracle.draw_dates`."""
        lake, tls = cluster.connect(), cluster.config.tls
        with ThreadPoolExecutor(32) as pool:
            issue = functools.partial(lake.issue_token, role="read", lifetime="1h")
            issued = pool.map(issue, (f"overload-{number}" for number in range(analysts)))
            self._tokens = [each["token"] for each in issued]
        self._urls = [url for own in lake.sites.values() for url in own]
        self._trust = ssl.create_default_context(cafile=tls and Path(tls.folder, "ca.pem"))
        self._oracle, self._gained = oracle, gained

    async def offer(self, arrivals: list[Arrival]) -> list[Outcome]:
        connector = aiohttp.TCPConnector(limit=0, ssl=self._trust)
        async with aiohttp.ClientSession(connector=connector, read_bufsize=1 << 20) as session:
            start, asking = time.perf_counter(), []
            for arrival in arrivals:
                await asyncio.sleep(start + arrival.due - time.perf_counter())
                asking.append(asyncio.create_task(self._time(session, arrival, start)))
            return await asyncio.gather(*asking)

    async def _time(self, session: aiohttp.ClientSession, one: Arrival, start: float) -> Outcome:
        late = time.perf_counter() - start - one.due
        try:
            async with asyncio.timeout(PATIENCE):
                status = await self._ask(session, one)
        except (TimeoutError, aiohttp.ClientError):
            status = "no answer"
        return Outcome(one.kind, status, one.due, time.perf_counter() - start - one.due, late)

    async def _ask(self, session: aiohttp.ClientSession, arrival: Arrival) -> str:
        request = self._oracle.request_for(self._oracle.draw_dates(arrival.turn, self._gained))
        body = json.dumps({"request": request | {"feature": arrival.place.feature}})
        headers = HEADERS | {"Authorization": f"Bearer {self._tokens[arrival.identity]}"}
        url, tail = f"{self._urls[arrival.turn % len(self._urls)]}/v1/extract", b""
        async with session.post(url, data=body, headers=headers) as reply:
            while chunk := await reply.content.readany():
                tail = (tail + chunk[-1000:])[-1000:]
        if not reply.ok:
            return str(reply.status)
        return "answered" if b"snapshot" in tail else "cut short"  # Only an End frame has one.


def report(outcomes: list[Outcome], seconds: float, cpu_seconds: dict[str, float]) -> str:
    answered = [one for one in outcomes if one.status == "answered"]
    in_time = sum(seconds / 2 <= one.due + one.wait < seconds for one in answered)
    costs = (f"{role} {1e3 * own / len(answered):.1f}" for role, own in cpu_seconds.items())
    lines = [f"goodput {2 * in_time / seconds:.1f}/s; CPU ms an answer: {', '.join(costs)}"]
    lines[0] += f"; sent up to {max(one.late for one in outcomes):.2f} s late"
    for group, count in sorted(Counter((one.kind, one.status) for one in outcomes).items()):
        waits = [one.wait for one in outcomes if (one.kind, one.status) == group]
        figures = "/".join(f"{wait:.3f}" for wait in np.percentile(waits, [50, 90, 99, 100]))
        lines.append(f"  {count:5} {' '.join(group)}: p50/90/99/100 {figures} s")
    for start in range(0, int(seconds), PERIOD):
        own = [one for one in outcomes if start <= one.due < start + PERIOD]
        waits = [one.wait for one in own if one.status == "answered"] or [np.nan]
        figures = "/".join(f"{wait:.2f}" for wait in np.percentile(waits, [50, 99]))
        counts = dict(sorted(Counter(one.status for one in own).items()))
        lines.append(f"  due from {start:3} s: p50/99 {figures} s, {counts}")
    return "\n".join(lines)


def strike(cluster: LocalCluster, nodes: list[str], after: float, away: float) -> None:
    time.sleep(after)
    cluster.kill(*nodes)
    time.sleep(away)
    cluster.start(*nodes)


@click.command(help=__doc__)
@click.argument("folder", metavar="DIR", type=click.Path(path_type=Path))
@click.argument("rates", nargs=-1, type=float)
@click.option("--seconds", default=20.0, show_default=True, help="Of each trial.")
@click.option("--only", type=click.Choice(list(SHARES)), help="One class, in place of the mix.")
@click.option("--seed", default=0, show_default=True)
@click.option("--kill", multiple=True, metavar="NODE")
@click.option("--away", default=8.0, show_default=True)
def main(
    folder: Path,
    rates: list[float],
    seconds: float,
    only: str | None,
    seed: int,
    kill: list[str],
    away: float,
) -> None:
    cluster, oracle = LocalCluster(folder), read_oracles(folder / "bench")[0]
    generator, shares = Generator(cluster, oracle), {only: 1.0} if only else SHARES
    for number, rate in enumerate(rates):
        traffic = Traffic(3600 * rate, seconds, seed + number, shares, ANALYSTS)
        arrivals = draw_arrivals(traffic, oracle.atlas(), 1)
        fault = threading.Thread(target=strike, args=(cluster, kill, seconds / 4, away))
        with Meter(cluster) as meter:
            if kill:
                fault.start()
            began, outcomes = time.process_time(), uvloop.run(generator.offer(arrivals))
        if kill:
            fault.join()
        usage = meter.usage(time.process_time() - began)
        print(f"{rate:g}/s offered: {report(outcomes, seconds, usage.cpu_seconds)}", flush=True)


if __name__ == "__main__":
    main()
