"""What the network gives without the lake."""

import socket
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np

from cubelake.bench.driving.crew import sleep_until

BLOCK = memoryview(bytes(1 << 20))
GRACE = 5  # seconds for which a machine goes on answering those that finish later


def answer(end: socket.socket) -> None:
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while left := int.from_bytes(end.recv(8, socket.MSG_WAITALL)):
        while left:
            left -= end.send(BLOCK[:left])


def listen(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=answer, args=[listener.accept()[0]], daemon=True).start()


def fetch_until(host: str, port: int, size: int, stop: float, pause: float) -> list[float]:
    """Returns the seconds that each fetch took."""
    waits, buffer = [], bytearray(len(BLOCK))
    with socket.create_connection((host, port), timeout=30) as end:
        while (began := time.time()) < stop:
            end.sendall(size.to_bytes(8))
            left = size
            while left and (got := end.recv_into(buffer)):
                left -= got
            if not left:
                waits.append(time.time() - began)
            time.sleep(pause)
    return waits


@click.command()
@click.argument("hosts", nargs=-1)
@click.option("--start-at", type=float, required=True, help="Seconds since 1970, the same on all.")
@click.option("--seconds", default=5.0, help="For each size.")
@click.option("--size", "sizes", multiple=True, default=[100, 10_000_000], help="Of a fetch.")
@click.option("--pause", default=0.0, help="Seconds between fetches, to run beside a lake.")
@click.option("--port", default=7399)
def tcp(
    hosts: list[str], start_at: float, seconds: float, sizes: list[int], pause: float, port: int
) -> None:
    """Fetch from all HOSTS at once, each of which must run this command too."""
    listener = socket.create_server(("", port))
    threading.Thread(target=listen, args=[listener], daemon=True).start()
    sleep_until(start_at)
    for turn, size in enumerate(sizes if hosts else [], start=1):
        stop = start_at + turn * seconds
        with ThreadPoolExecutor(len(hosts)) as pool:
            flows = [pool.submit(fetch_until, host, port, size, stop, pause) for host in hosts]
        waits = [flow.result() for flow in flows if flow.result()]
        rate = sum(size / statistics.mean(own) for own in waits) / 1e6
        p50, p90, p99 = np.percentile(np.concatenate(waits), [50, 90, 99])
        click.echo(f"{size} bytes: p50 {p50:.4f} s, p90 {p90:.4f}, p99 {p99:.4f}; {rate:.0f} MB/s")
    sleep_until(start_at + len(sizes) * seconds + GRACE)
