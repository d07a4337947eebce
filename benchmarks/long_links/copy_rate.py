"""A copy from site1 to site2 beside plain TCP on the same link, with an analyst's points.

python copy_rate.py LAKE NSIDE STEPS    (trial.sh runs it, as `copy:STEPS`)
"""

import contextlib
import ctypes
import socket
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import cubelake

sys.path.append(str(Path(__file__).parents[1]))
from whole_fields import Archive, evict

ROUNDS = 3
POINT = {"type": "timeseries", "points": [[48.0, 2.0]]}


def enter(site: int) -> None:
    """Moves this thread, and those that it starts, into the site's network."""
    with open(f"/run/netns/site{site}") as network:
        assert ctypes.CDLL(None).setns(network.fileno(), 0) == 0


def plain_tcp(size: int, connections: int) -> None:
    """With BBR, as between gateways."""

    def send() -> None:
        with server.accept()[0] as sock:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
            for _ in range(size // connections // len(block)):
                sock.sendall(block)

    def receive() -> None:
        with socket.create_connection(server.getsockname()) as sock:
            room = bytearray(len(block))
            while sock.recv_into(room):
                pass

    enter(1)
    server, block = socket.create_server(("10.9.0.1", 0)), bytes(1 << 20)
    enter(2)
    with server, ThreadPoolExecutor(2 * connections) as threads:
        for work in [threads.submit(own) for own in [send, receive] * connections]:
            work.result()


def timed(label: str, size: int, analyst: Any, work: Callable[[], object]) -> None:
    """The analyst is at site2, and asks for a point of a small run at site1."""
    with ThreadPoolExecutor(1) as thread:
        began, waits = time.perf_counter(), []
        running = thread.submit(lambda: (work(), time.perf_counter() - began)[1])
        while not running.done():
            asked = time.perf_counter()
            analyst.extract({"expver": "tiny", "date": "all", "feature": POINT})
            waits.append(time.perf_counter() - asked)
            time.sleep(0.05)
    p50, p90, p99 = np.percentile(waits, [50, 90, 99])
    rate = size / running.result() / 1e6
    print(f"| {label} | {rate:.0f} | {p50:.3f} | {p90:.3f} | {p99:.3f} |", flush=True)


@contextlib.contextmanager
def kept_briefly(lake: Any, archive: Archive, steps: int) -> Iterator[None]:
    """Checks the copy's bytes, and makes way for the next."""
    yield
    for day in range(steps):
        assert lake.download(archive.request(day, 1) | {"site": "site2"}) == archive.message(day)
    lake.release({"expver": "huge"}, site="site2")
    time.sleep(10)


def main(folder: str, nside: int, steps: int) -> None:
    home = Path(folder).parent
    enter(1)
    source = cubelake.connect(folder, site="site1")
    archive = Archive(source, home, nside)
    archive.fill(steps, seal=False)
    (home / "tiny").mkdir(exist_ok=True)
    tiny = Archive(source, home / "tiny", 8)
    source.ingest([bytes(tiny.message(day)) for day in range(1000)], set={"expver": "tiny"})
    enter(2)
    target, size = cubelake.connect(folder, site="site2"), steps * len(archive.message(0))
    print(f"| {size / 1e6:,.0f} MB in {steps} fields | MB/s | A point's p50 | p90 | p99 |")
    timed("Idle", 0, target, lambda: time.sleep(5))
    for form in "unsealed", "sealed":
        if form == "sealed":
            target.seal("site1")
        for _ in range(ROUNDS):
            timed("Plain TCP", size, target, lambda: plain_tcp(size, 1))
            timed("Plain TCP, 8 connections", size, target, lambda: plain_tcp(size, 8))
            time.sleep(45 * (form == "sealed"))  # Nodes keep a decoded layer for a minute.
            evict(home)
            with kept_briefly(target, archive, steps):
                timed(
                    f"Copy, {form}", size, target, lambda: target.copy({"expver": "huge"}, "site2")
                )


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
