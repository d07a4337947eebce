"""A site's catalog at 100 million fields, in etcd, under real gateways and nodes with TLS.

    python -m benchmarks.catalog FOLDER [--shape forecast --seconds 0]

The catalog holds entries without their data. The nodes are empty, so the leading gateway
tries to repair all the while, at its full pace. This process is a third gateway, which writes.
"""

import asyncio
import secrets
import shutil
import statistics
import time
from collections import deque
from pathlib import Path

import click
import psutil
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from benchmarks import catalog_shapes as shapes
from cubelake.catalog.records import Define, Expire
from cubelake.catalog.state.indexed import State
from cubelake.catalog.stores import open_store
from cubelake.catalog.stores.base import Checkpoint
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.assembly import Gateway
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.local import LocalCluster
from cubelake.local.control import fetch_from_gateway
from cubelake.query import parse_request
from cubelake.transport import Server

SITE = "kestrel"
LEADER, FOLLOWER, WRITER = (f"{SITE}-gateway-{n}" for n in (1, 2, 3))
REPORT_EVERY = 30.0
SHORT_LIFE = 30.0
PARIS = {"type": "timeseries", "points": [[48.86, 2.35]]}


def ms(seconds: float) -> str:
    return f"{seconds * 1e3:.2f} ms"


def mb(size: float) -> str:
    return f"{size / 1e6:,.1f} MB"


def time_plans(small: State, large: State, requests: dict[str, dict]) -> None:
    """In turns, so that a busy machine slows both alike."""
    for place, (name, raw) in enumerate(requests.items()):
        request = parse_request(raw)
        times: dict[State, list[float]] = {large: []} if place else {small: [], large: []}
        for _ in range(51):
            for state, taken in times.items():
                began = time.perf_counter()
                plan = Planner(View(state), SITE, request, 10**7).plan()
                taken.append(time.perf_counter() - began)
        medians = " against ".join(ms(statistics.median(t)) for t in reversed(times.values()))
        print(f"plan {name} ({sum(plan.site_result.rows.values()):,} fields): {medians}")


async def install(cluster: LocalCluster, index: int, packed: bytes) -> None:
    """As a rebuild would."""
    store = open_store(cluster.config, SITE, WRITER)
    page = await store.read(0)
    checkpoint = Checkpoint(secrets.randbits(62) + 1, page.head + index, packed)
    assert await store.restore(page.generation, checkpoint, page.committed)
    await store.close()


def restart(cluster: LocalCluster, name: str) -> None:
    cluster.kill(name)
    began = time.monotonic()
    cluster.start(name, wait=False)
    section = cluster.config.locate(name)[2]
    config = cluster.config
    while True:
        try:
            fetch_from_gateway(config, section, "GET", "/v1/health")
            break
        except Unavailable:
            if cluster.pid(name) is None:
                raise cluster.failure(name, "exited") from None
            time.sleep(0.05)
    took, cpu = time.monotonic() - began, sum(psutil.Process(cluster.pid(name)).cpu_times()[:2])
    print(f"start {name}: {took:.1f} s ({cpu:.1f} s of CPU), {mb(peak_memory(cluster, name))}")


def peak_memory(cluster: LocalCluster, name: str) -> int:
    lines = Path(f"/proc/{cluster.pid(name)}/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM"))


def scrape(cluster: LocalCluster, name: str) -> dict[str, float]:
    """The metrics that have no labels."""
    config = cluster.config
    text = fetch_from_gateway(
        config, config.locate(name)[2], "GET", "/metrics", token=cluster.token
    )
    samples = [
        s for family in text_string_to_metric_families(text.decode()) for s in family.samples
    ]
    return {s.name.removeprefix("cubelake_"): s.value for s in samples if not s.labels}


class Watch:
    """What gateway processes and etcd did since the last report."""

    def __init__(self, cluster: LocalCluster, *gateways: str) -> None:
        self._cluster = cluster
        self._processes = {name: psutil.Process(cluster.pid(name)) for name in gateways}
        self._members = cluster.names(role="catalog")
        self.report(None)

    def report(self, label: str | None) -> None:
        parts = []
        for name, process in self._processes.items():
            seen = scrape(self._cluster, name)
            parts.append(
                f"{name[-9:]}: stall {seen['loop_worst_stall_seconds'] * 1e3:.0f} ms,"
                f" {process.cpu_percent():.0f}% CPU, {mb(process.memory_info().rss)}"
            )
        cluster = self._cluster
        files = [cluster.data(name).glob("*.etcd/member/snap/db") for name in self._members]
        on_disk = max(path.stat().st_size for found in files for path in found)
        memory = max(cluster.processes.family(n)[-1].memory_info().rss for n in self._members)
        if label:
            print(
                f"{label}: {seen['catalog_volumes']:,.0f} volumes,"
                f" {seen['catalog_live_steps']:,.0f} steps, entry {seen['catalog_index']:.0f},"
                f" checkpoint {seen['catalog_checkpoint_index']:.0f}",
                f"etcd {mb(on_disk)} on disk, {mb(memory)} in memory",
                *parts,
                f"machine load {psutil.getloadavg()[0]:.0f}",
                sep=" | ",
            )


async def simulate(
    gateway: Gateway, number: int, fields: int, rate: float, life: float, waits: deque[float]
) -> None:
    """A writer's steps through the gateway's own placement and commit, without the upload."""
    name = f"{shapes.LABEL}_live{number}"
    variables = shapes.climate_variables(number, fields)
    await gateway.catalog.propose(Define(variables, [shapes.GRID]))
    identities, began, step = [one.identity for one in variables], time.monotonic(), 0
    while True:
        await asyncio.sleep(began + step / rate - time.monotonic())
        moment, placed = (shapes.START + step * shapes.DAY, 0), []
        for identity in identities:
            size = shapes.FIELD_BYTES
            volume = await gateway.ingest.volumes.volume_for((name, None, 0), identity, size)
            volume.uploads += 1
            await volume.until_open()
            address = volume.number, *volume.allot(identity, size)
            placed.append(
                (
                    volume,
                    UploadedField(
                        gateway.catalog.view.numbers[identity], name, moment, address, size, None
                    ),
                )
            )
        committing = time.monotonic()
        step_fields, expires = [one for _, one in placed], time.time() + life
        await gateway.ingest.committer.commit(step_fields, Terms(running=True), Owners(), expires)
        waits.append(time.monotonic() - committing)
        for volume, _ in placed:
            volume.uploads -= 1
        step += 1


async def expire_oldest(gateway: Gateway) -> None:
    """Moves the archive's clock, which is in the far future: four steps expire a second."""
    began = time.monotonic()
    while True:
        await asyncio.sleep(0.5)
        await gateway.catalog.propose(Expire(shapes.FIRST_EXPIRY + time.monotonic() - began))


async def load(cluster: LocalCluster, seconds: float) -> None:
    gateway = Gateway(cluster.config_path, WRITER)
    section = cluster.config.locate(WRITER)[2]
    gateway.start()
    server = Server(WRITER, gateway.credentials, gateway.routes.handlers)
    await server.start(section.host, section.peer_port)
    while not gateway.catalog.ready:
        await asyncio.sleep(0.1)
    watch, waits = await asyncio.to_thread(Watch, cluster, LEADER, FOLLOWER), deque[float]()
    phases = {
        "4 steps/s of 100": lambda: [
            expire_oldest(gateway),
            *(simulate(gateway, 2000 + n, 100, 2, shapes.FIRST_EXPIRY, waits) for n in range(2)),
        ],
        "50 steps/s of 8": lambda: [
            simulate(gateway, 3000 + n, 8, 10, SHORT_LIFE, waits) for n in range(5)
        ],
    }
    for name, start in phases.items():
        tasks, began = [asyncio.create_task(work) for work in start()], time.monotonic()
        waits.clear()
        while time.monotonic() - began < seconds:
            for task in (await asyncio.wait(tasks, timeout=REPORT_EVERY))[0]:
                task.result()
            await asyncio.to_thread(watch.report, f"{name}, {time.monotonic() - began:.0f} s")
        cuts = statistics.quantiles(waits, n=100)
        rate = len(waits) / (time.monotonic() - began)
        print(f"{name}: {rate:.1f} steps/s, commit p50 {ms(cuts[49])}, p99 {ms(cuts[98])}")
        for task in tasks:
            task.cancel()
        packed = await asyncio.to_thread(gateway.catalog.state.pack)
        print(f"{name}: a checkpoint takes {mb(len(packed))}")
    server.close()
    await gateway.stop()


def ask(cluster: LocalCluster, requests: dict[str, dict]) -> None:
    watch = Watch(cluster, LEADER, FOLLOWER)
    with cluster.connect() as lake:
        for _ in range(4):
            began = time.monotonic()
            streams = len(lake.ls().sites[0].streams)
            print(f"list {streams:,} streams: {ms(time.monotonic() - began)}")
        watch.report("listings")
        for name, request in requests.items():
            times = []
            for _ in range(11):
                began = time.monotonic()
                cost = lake.cost(request, feature=PARIS)
                times.append(time.monotonic() - began)
            assert not cost.missing, cost.missing
            watch.report(f"/v1/cost of {name}, {ms(statistics.median(times))}")


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--shape", type=click.Choice(list(shapes.SHAPES)), default="climate")
@click.option("--streams", default=1000, help="Of 100,000 fields each.")
@click.option("--nodes", default=100)
@click.option("--seconds", default=300.0, help="Of each kind of writing.")
def main(folder: Path, shape: str, streams: int, nodes: int, seconds: float) -> None:
    folder.mkdir(parents=True)
    cluster = LocalCluster(folder)
    cluster.configure(sites=[SITE], nodes=nodes, gateways=3, catalog="etcd", tls=True)
    names, requests = cluster.names(role="node"), shapes.REQUESTS[shape]
    small, large = (shapes.build(shapes.SHAPES[shape](count), names) for count in (1, streams))
    tables, packed, index = large.tables, large.pack(), large.index
    print(
        f"{shape}, entries without their data:"
        f" {sum(stream.live_fields for stream in tables.streams.values()):,} fields,"
        f" {len(tables.variables):,} variables, {len(tables.volumes):,} volumes,"
        f" checkpoint {mb(len(packed))}"
    )
    del large, tables
    time_plans(State(0, 0, small.pack()), State(0, 0, packed), requests)
    with cluster:
        cluster.start(*cluster.names(role="catalog"), *names)
        uvloop.run(install(cluster, index, packed))
        cluster.start(LEADER)
        restart(cluster, FOLLOWER)
        ask(cluster, requests)
        if seconds:
            uvloop.run(load(cluster, seconds))
        print(f"peak memory of {LEADER}: {mb(peak_memory(cluster, LEADER))}")
        watch = Watch(cluster, FOLLOWER)
        cluster.kill(LEADER)
        time.sleep(15)
        watch.report("taking over the upkeep")
        restart(cluster, LEADER)
    shutil.rmtree(folder / "data")


if __name__ == "__main__":
    main()
