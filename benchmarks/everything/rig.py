"""A local lake behind its three interfaces, and the clock."""

import http.client
import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import Any, TypeVar
from urllib.parse import urlsplit

import click
import numpy as np

from cubelake.local import LocalCluster

T = TypeVar("T")
RUNS, ENOUGH_SECONDS, PATIENCE = 7, 2.0, 120
PARIS = {"type": "timeseries", "points": [[48.86, 2.35]]}


class Rig:
    def __init__(self, cluster: LocalCluster, scratch: Path) -> None:
        self.cluster, self.scratch = cluster, scratch
        self.lake = cluster.connect()
        self.gateways = self.lake.sites[self.lake.site]
        self._headers = {"Authorization": f"Bearer {cluster.token}"}

    def command(self, name: str, *arguments: Any) -> bytes:
        words = [json.dumps(one) if isinstance(one, dict) else str(one) for one in arguments]
        return cubelake(name, str(self.cluster.folder), *words)

    def http(self, path: str, body: Any = None, gateway: int = 0) -> bytes:
        """On a new connection, as curl would."""
        if isinstance(body, dict):
            body = json.dumps(body).encode()
        connection = http.client.HTTPConnection(urlsplit(self.gateways[gateway]).netloc)
        connection.request("GET" if body is None else "POST", path, body, self._headers)
        response = connection.getresponse()
        content = response.read()
        connection.close()
        check(response.status == 200, f"{path}: {content[:300]!r}")
        return content

    def await_sealing(self) -> None:
        if self.cluster.config.settings.sealing:
            self.lake.seal()

    def polytope(self, request: dict) -> bytes:
        from polytope.api import Client

        where = {"address": self.gateways[0], "insecure": True, "config_path": self.scratch}
        client = Client(user_key=self.cluster.token, quiet=True, log_level="ERROR", **where)
        client.retrieve("any", request, str(path := self.scratch / "polytope.json"))
        return path.read_bytes()


def wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > deadline:
            raise click.ClickException(f"the lake did not settle in {PATIENCE} s")
        time.sleep(0.1)


def cubelake(*arguments: str) -> bytes:
    done = subprocess.run([sys.executable, "-m", "cubelake", *arguments], capture_output=True)
    check(not done.returncode, done.stderr.decode()[-500:])
    return done.stdout


def timed(name: str, work: Callable[[], T], count: int = 0, runs: int = RUNS) -> T:
    """Prints the median, and what that is for each of `count` items. Slow work runs once."""
    times: list[float] = []
    while len(times) < runs and sum(times) < ENOUGH_SECONDS:
        began = time.perf_counter()
        result = work()
        times.append(time.perf_counter() - began)
    report(name, median(times[1:] or times), count)
    return result


def once(name: str, work: Callable[[], T], count: int = 0) -> T:
    return timed(name, work, count, runs=1)


def report(name: str, seconds: float, count: int = 0) -> None:
    each = f"{count:,} | {seconds / count * 1e6:,.2f}" if count else " | "
    print(f"| {name} | {seconds * 1e3:,.1f} | {each} |", flush=True)


def check(holds: object, complaint: str) -> None:
    if not holds:
        raise click.ClickException(f"wrong answer: {complaint}")


def check_values(got: Any, expected: np.ndarray) -> None:
    check(np.asarray(got, np.float64).tobytes() == expected.tobytes(), "the values differ")
