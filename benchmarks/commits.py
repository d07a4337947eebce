"""How many small steps a site saves a second, as its writers are spread over more gateways.

    python benchmarks/commits.py 2 13

Each number is a trial on a new site with so many gateways. Every writer has its own simulation,
keeps to one gateway, and sends its next step as soon as the last is acknowledged, or at `--rate`.
Every receipt's sequence is checked, and every step is read back through another gateway.
To time another release, run this file with that release's Python.
"""

import asyncio
import itertools
import random
import struct
import tempfile
import time
from collections import Counter
from datetime import datetime, timedelta

import aiohttp
import click
import numpy as np
import psutil
import uvloop

import cubelake
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SITE, FIRST_DAY = "kestrel", datetime(2020, 1, 1)
DAYS_APART = 1000  # between the writers' first dates
DATE_AT = 12  # in section 1
WARM_UP = 8.0  # seconds, in which each writer begins its simulation
FIELD = climate_field("icon", "t", FIRST_DAY, nside=4)


def step_of(day: int) -> bytes:
    message = memoryview(bytearray(FIELD))
    date = (FIRST_DAY + timedelta(day)).timetuple()[:3]
    struct.pack_into(">H2B", only_field(message).identification, DATE_AT, *date)
    return bytes(message)


def usage(cluster: LocalCluster) -> Counter[str]:
    """Returns each role's CPU time in milliseconds, with that of its children."""
    spent = Counter[str]()
    for role in ("gateway", "node", "catalog"):
        for process in map(psutil.Process, map(cluster.pid, cluster.names(role=role))):
            family = process, *process.children(recursive=True)
            spent[role] += round(1000 * sum(sum(one.cpu_times()[:4]) for one in family))
    return spent


class Trial:
    def __init__(self, cluster: LocalCluster, writers: int, rate: float | None) -> None:
        self._cluster, self._urls = cluster, cluster.config.urls()[SITE]
        self._pause = writers / rate if rate else 0.0
        self._saved = [0] * writers
        self._waits: list[float] = []
        self._refusals = 0  # after which the step was sent again
        self._is_over = False

    async def run(self, seconds: float) -> str:
        headers = {"Authorization": f"Bearer {self._cluster.token}"}
        connector = aiohttp.TCPConnector(limit=0)
        async with (
            aiohttp.ClientSession(connector=connector, headers=headers) as session,
            asyncio.TaskGroup() as writers,
        ):
            for writer in range(len(self._saved)):
                writers.create_task(self._write(session, writer))
            await asyncio.sleep(WARM_UP)
            while not all(self._saved):
                await asyncio.sleep(1)
            report = await asyncio.to_thread(self._measure, seconds)
            self._is_over = True
        return report

    def read_back(self) -> None:
        lakes = [cubelake.connect(url, token=self._cluster.token) for url in self._urls]
        feature = {"type": "timeseries", "points": [[48, 11]]}
        values = set[float]()
        for writer, steps in enumerate(self._saved):
            request = {"expver": f"{writer:04}", "date": "all"}
            [series] = lakes[(writer + 1) % len(lakes)].extract(request, feature=feature).series()
            assert series.values.size == steps, f"writer {writer} saved {steps} steps"
            values.update(series.values.ravel().tolist())
        assert len(values) == 1, "every step was the same field"

    def _measure(self, seconds: float) -> str:
        before, first_entry = usage(self._cluster), self._last_entry()
        self._waits, began = [], time.perf_counter()
        time.sleep(seconds)
        spent, entries = usage(self._cluster) - before, self._last_entry() - first_entry
        waits, took = np.array(self._waits), time.perf_counter() - began
        median, worst = np.percentile(waits, [50, 99])
        cpu = ", ".join(f"{role} {total / len(waits):.2f}" for role, total in spent.items())
        return (
            f"{len(self._urls):3} gateways: {len(waits) / took:5.0f} steps a second,"
            f" p50 {median:.3f} s, p99 {worst:.3f} s, {len(waits) / entries:.1f} steps an entry,"
            f" {self._refusals} refusals, CPU ms a step: {cpu}"
        )

    def _last_entry(self) -> int:
        return self._cluster.call("GET", "/v1/status")["catalog"]["index"]

    async def _write(self, session: aiohttp.ClientSession, writer: int) -> None:
        url = f"{self._urls[writer % len(self._urls)]}/v1/ingest"
        options, dice = {"set": f"expver={writer:04}"}, random.Random(writer)
        for day in itertools.takewhile(lambda _: not self._is_over, itertools.count()):
            began, step = time.perf_counter(), step_of(DAYS_APART * writer + day)
            while True:
                async with session.post(url, params=options, data=step) as reply:
                    receipt = await reply.json()
                if reply.status != 503:
                    break
                self._refusals += 1
            assert reply.ok and receipt["steps"][0]["sequence"] == day + 1, receipt
            self._waits.append(took := time.perf_counter() - began)
            self._saved[writer] += 1
            await asyncio.sleep(self._pause * dice.uniform(0.5, 1.5) - took)


@click.command()
@click.argument("gateways", type=int, nargs=-1, required=True)
@click.option("--writers", default=200, show_default=True)
@click.option("--nodes", default=6, show_default=True)
@click.option("--catalog", default="etcd", show_default=True)
@click.option("--seconds", default=20.0, show_default=True)
@click.option("--rate", type=float, help="Steps a second, of all writers together.")
def main(
    gateways: list[int], writers: int, nodes: int, catalog: str, seconds: float, rate: float | None
) -> None:
    for count in gateways:
        with tempfile.TemporaryDirectory() as folder, LocalCluster(f"{folder}/lake") as cluster:
            cluster.up(sites=[SITE], gateways=count, nodes=nodes, catalog=catalog)
            trial = Trial(cluster, writers, rate)
            report = uvloop.run(trial.run(seconds))
            trial.read_back()
            click.echo(report)


if __name__ == "__main__":
    main()
