"""Stops a lake of two sites that an earlier release wrote, and starts it as this checkout.

    python -m checks.upgrade [--format 4] [--catalog etcd] [--seed 1]

The release of that format writes the lake, and from format 2 on seals it. If it is the last one,
it also carries the load below until it is stopped. The migration is then cut short after each of
its durable steps in turn, by killing every process, before it may finish.

As a load, a writer saves one run's steps at both sites, short streams expire, a reader compares
what it gets and a subscriber counts. Another run is run again, corrected, withdrawn, reinstated and
restarted. After format 2, nodes are killed in turn until every stripe is rewritten as cubes. It
exits with 1 if any call failed, any answer was wrong, or an upgraded site lacks anything.
"""

import contextlib
import fcntl
import functools
import io
import os
import random
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import click

import cubelake
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster
from cubelake.node.shards.file import DamagedShard, Shard
from cubelake.protocol.formats import FORMAT

RELEASES = {1: "5a6c5d5", 2: "5957533", 3: "69555ef5", 4: "238e1e2e", 5: "00f00b94", 6: "8d14093c"}
SITES = ("kestrel", "lynx")
SETTLE_WAIT, REWRITE_WAIT = 120.0, 600.0
BOX = {"type": "boundingbox", "points": [[10, 10], [40, 60]]}
STORES = {"embedded": "sqlite:SqliteStore", "etcd": "etcd.store:EtcdStore"}
NODES = "cubelake.catalog.log.log_replicas:LogReplicas"


def when(day: int) -> datetime:
    return datetime(1990, 1, 1) + timedelta(days=day)


@functools.cache
def field(run: str, day: int, version: int = 0) -> bytes:
    seed = int(run) + version
    return climate_field("icon", "2t", when(day), nside=16, seed=seed, keys={"expver": run})


def request(run: str, days: int) -> dict[str, str]:
    return {"expver": run, "param": "2t", "date": f"{when(0):%Y%m%d}/to/{when(days - 1):%Y%m%d}"}


def check_run(lake: cubelake.Lake, run: str, days: int) -> None:
    sent = [field(run, day) for day in range(days)]
    got = lake.download(request(run, days))
    assert isinstance(got, bytes) and got == b"".join(sent), f"{run}: other messages"
    (series,) = lake.extract(request(run, days), feature=BOX).series()
    expected = b"".join(decode(message)[series.index].tobytes() for message in sent)
    assert series.values.tobytes() == expected, f"{run}: other values"


class Load:
    """Each job runs over and over in a thread, with a client that has the default timeouts."""

    def __init__(self, cluster: LocalCluster, seed: int, streams: int, steps: int) -> None:
        self.saved = {f"{number:04}": steps for number in range(1, streams + 1)}
        self.old_steps = steps
        self.heard: list[int] = []
        self.done: Counter[str] = Counter()
        self.failures: list[str] = []
        self.longest_wait = 0.0
        self._cluster = cluster
        self._dice = random.Random(seed)
        self._stopped = threading.Event()
        jobs = [self._write, self._write_short_lived, self._read, self._listen, self._amend]
        jobs += [self._write_numbered]
        self._jobs, self._threads = jobs, list[threading.Thread]()

    def write_old_streams(self) -> None:
        with self._cluster.connect() as lake:
            for run, days in self.saved.items():
                lake.ingest([field(run, day) for day in range(days)], stream=run)

    def __enter__(self) -> "Load":
        self._stopped.clear()
        self._threads = [threading.Thread(target=self._repeat, args=[job]) for job in self._jobs]
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def _repeat(self, job: Callable[[cubelake.Lake], None]) -> None:
        with self._cluster.connect(SITES[0]) as one, self._cluster.connect(SITES[1]) as other:
            while not self._stopped.wait(0.1):
                lake = self._dice.choice([one, other])
                began = time.monotonic()
                try:
                    job(lake)
                except (cubelake.CubelakeError, AssertionError) as error:
                    self.failures.append(f"{job.__name__}: {error!r}"[:300])
                self.done[job.__name__.lstrip("_")] += 1
                self.longest_wait = max(self.longest_wait, time.monotonic() - began)

    def _write(self, lake: cubelake.Lake) -> None:
        with lake.step(site=SITES[self.saved["0001"] % 2], stream="0001") as step:
            step.put(field("0001", self.saved["0001"]))
        self.saved["0001"] += 1

    def _write_short_lived(self, lake: cubelake.Lake) -> None:
        lake.ingest(field("9999", self.done["write_short_lived"]), expires="3s")

    def _write_numbered(self, lake: cubelake.Lake) -> None:
        day = self.saved.get("9997", 0)
        lake.ingest(field("9997", day), SITES[0], attempt=1)
        self.saved["9997"] = day + 1

    def _amend(self, lake: cubelake.Lake) -> None:
        run, attempt = "9998", self.done["amend"] + 1
        sent = [field(run, day, 2 * attempt) for day in range(3)]

        def change(call: Callable[[], object], days: int) -> None:
            call()
            got = lake.download(request(run, 3), partial=True)
            assert isinstance(got, bytes) and got == b"".join(sent[:days]), f"attempt {attempt}"

        change(lambda: lake.ingest(sent, SITES[attempt % 2], attempt=2 * attempt), days=3)
        sent[1] = field(run, 1, 2 * attempt + 1)
        change(lambda: lake.ingest(sent[1], replace=True), days=3)
        last = {"expver": run, "date": f"{when(2):%Y%m%d}"}
        change(lambda: lake.withdraw(last, "a trial"), days=2)
        change(lambda: lake.reinstate(last), days=3)
        change(lambda: lake.restart(last, attempt=2 * attempt + 1), days=2)

    def _read(self, lake: cubelake.Lake) -> None:
        check_run(lake, *self._dice.choice(list(self.saved.items())))

    def _listen(self, lake: cubelake.Lake) -> None:
        for event in lake.subscribe("0001", after=len(self.heard), timeout=0):
            assert event.key["date"] == f"{when(len(self.heard)):%Y%m%d}", "another step came"
            self.heard.append(event.sequence)


def running(stored_format: int) -> dict[str, str]:
    """Returns the environment in which a process runs the release of that format.

    It is built from this repository's history, once, and kept under `build`.
    """
    repository, commit = Path(__file__).parents[1], RELEASES[stored_format]
    folder = repository / "build" / "releases" / f"{commit}-{sys.implementation.cache_tag}"
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "built").exists():
            packed = subprocess.check_output(["git", "archive", commit], cwd=repository)
            with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
                archive.extractall(folder, filter="data")
            build = [sys.executable, "setup.py", "-q", "build_ext", "--inplace"]
            subprocess.run(build, cwd=folder, check=True)
            (folder / "built").touch()
    return {"PYTHONPATH": str(folder.resolve() / "src")}


def configure(cluster: LocalCluster, env: dict[str, str], **shape: object) -> None:
    """Has that release write the config."""
    script = "from cubelake.local import LocalCluster; LocalCluster({!r}).configure(**{!r})"
    command = [sys.executable, "-c", script.format(str(cluster.folder), shape)]
    subprocess.run(command, env=os.environ | env, check=True)


def settle(cluster: LocalCluster) -> None:
    """As the manual's rolling restart does between machines."""
    command = ["cubelake", "settle", str(cluster.folder), "--timeout", str(SETTLE_WAIT)]
    done = subprocess.run([sys.executable, "-m", *command], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


def formats_of(lake: cubelake.Lake) -> set[int]:
    return {lake.status(site)["catalog"].get("format", 1) for site in SITES}


def kill_after_each_step(cluster: LocalCluster, catalog: str) -> None:
    """Each start goes on from what the last one left. Only one gateway of each site runs."""
    store = f"cubelake.catalog.stores.{STORES[catalog]}"
    steps = [f"{NODES}.save_checkpoint", f"{store}.append", f"{NODES}.save_entry"]
    steps += [f"{store}.commit", f"{NODES}.save_checkpoint", f"{store}.save_checkpoint"]
    gateways = [cluster.names(site, "gateway")[0] for site in SITES]
    others = [*cluster.names(role="catalog"), *cluster.names(role="node")]
    path = [str(Path(__file__).parent / "killing"), os.environ.get("PYTHONPATH", "")]
    for step in steps:
        env = {"PYTHONPATH": os.pathsep.join(path), "KILL_AFTER": step}
        cluster.start(*others, wait=False)
        cluster.start(*gateways, env=env, wait=False)
        deadline = time.monotonic() + SETTLE_WAIT
        while any(map(cluster.pid, gateways)):
            assert time.monotonic() < deadline, f"the migration never came to {step}"
            time.sleep(0.02)
        cluster.kill(*others)
        click.echo(f"killed every process after {step.rpartition(':')[2]}")


def wait_for_the_format(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + SETTLE_WAIT
    with cluster.connect() as lake:
        while formats_of(lake) != {FORMAT}:
            assert time.monotonic() < deadline, "the sites did not move on"
            time.sleep(0.2)


def seal(cluster: LocalCluster, stored_format: int) -> None:
    settle(cluster)
    with cluster.connect() as lake:
        assert formats_of(lake) == {stored_format}, "the site is not at the last release's format"
        lake.seal()
    assert list(cluster.folder.glob("data/*/v1/volumes/*.shard")), "the last release sealed nothing"
    assert stored_format > 2 or stripes_of_records(cluster), "format 2 has no cubes"


def stripes_of_records(cluster: LocalCluster) -> set[str]:
    found = set()
    for path in cluster.folder.glob("data/*/v1/volumes/*.shard"):
        with contextlib.suppress(FileNotFoundError, DamagedShard):  # The node is running.
            if not Shard(path, int(path.stem)).info.cubes:
                found.add(path.stem)
    return found


def kill_nodes_until_rewritten(cluster: LocalCluster, dice: random.Random) -> None:
    deadline = time.monotonic() + REWRITE_WAIT
    while left := len(stripes_of_records(cluster)):
        assert time.monotonic() < deadline, f"{left} stripes are not rewritten as cubes"
        cluster.kill(name := dice.choice(cluster.names(role="node")))
        click.echo(f"killed {name}, with {left} stripes of records left")
        time.sleep(dice.uniform(0, 4))
        cluster.start(name)
        time.sleep(dice.uniform(1, 4))


def check_afterwards(cluster: LocalCluster, load: Load) -> None:
    settle(cluster)
    with cluster.connect() as lake:
        for run, days in load.saved.items():
            check_run(lake, run, days)
        for site in SITES:
            check_site(cluster, lake.status(site))
    assert load.heard == list(range(1, len(load.heard) + 1)), "steps were heard out of order"
    assert len(load.heard) > load.old_steps, "no new step was heard"


def check_site(cluster: LocalCluster, status: dict[str, Any]) -> None:
    assert status["catalog"]["format"] == FORMAT and status["catalog"]["lake"], (
        "the site did not move on"
    )
    assert not status["failing_jobs"], status["failing_jobs"]
    for node in status["nodes"]:
        assert node["disk"] == node["name"], f"{node['name']} was taken for {node['disk']}"
        assert not node["held_volumes"], f"the clean-up of {node['name']} has stopped"
        assert list(cluster.data(node["name"]).glob("v1/disk.*")), f"{node['name']} has no label"


def last_tracebacks(cluster: LocalCluster) -> list[str]:
    """Returns the last one in each log, since the logs go with the lake."""
    logs = {path.name: path.read_text() for path in sorted((cluster.folder / "logs").iterdir())}
    starts = {name: text.rfind("Traceback") for name, text in logs.items()}
    return [f"{name}: {logs[name][at : at + 4000]}" for name, at in starts.items() if at >= 0]


@click.command(help=__doc__)
@click.option("--catalog", type=click.Choice(["embedded", "etcd"]), default="embedded")
@click.option("--nodes", default=5)
@click.option("--seed", default=0)
@click.option("--streams", default=12, help="That the earlier release writes.")
@click.option("--steps", default=20, help="Of each. With more, kills meet more of the rewriting.")
@click.option("--format", "stored", default=max(RELEASES), help="That of the earlier release.")
def main(catalog: str, nodes: int, seed: int, streams: int, steps: int, stored: int) -> None:
    with tempfile.TemporaryDirectory() as scratch, LocalCluster(Path(scratch, "lake")) as cluster:
        earlier = running(stored)
        configure(cluster, earlier, sites=SITES, nodes=nodes, catalog=catalog)
        cluster.start(*cluster.names(), env=earlier)
        with cluster.connect() as lake:
            assert formats_of(lake) == {stored}, f"{earlier} is not that release"
        load = Load(cluster, seed, streams, steps)
        load.write_old_streams()
        with load if stored == max(RELEASES) else contextlib.nullcontext():
            if stored > 1:
                seal(cluster, stored)
        cluster.down()
        kill_after_each_step(cluster, catalog)
        cluster.up()
        with load:
            wait_for_the_format(cluster)
            kill_nodes_until_rewritten(cluster, random.Random(seed))
            time.sleep(5)
        click.echo(f"{dict(load.done)}; the longest call took {load.longest_wait:.1f} s")
        if load.failures:
            heading = f"{len(load.failures)} calls failed"
            raise click.ClickException(
                "\n".join([heading, *load.failures[:9], *last_tracebacks(cluster)])
            )
        check_afterwards(cluster, load)
    click.echo("The lake is whole.")


if __name__ == "__main__":
    main()
