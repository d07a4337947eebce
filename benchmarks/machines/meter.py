"""Records what a machine is doing, and sums up the records of many."""

import contextlib
import json
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np
import psutil

OPERATIONS, MEGABYTES = 150, 200  # a second, of a hard disk


def totals(device: str, interface: str) -> dict[str, float]:
    cpu, net = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
    disk = psutil.disk_io_counters(perdisk=True)[device]
    operations = disk.read_count + disk.write_count
    moved = (disk.read_bytes + disk.write_bytes) / 1e6
    return {
        "cores": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "stolen cores": cpu.steal,
        "MB/s in": net.bytes_recv / 1e6,
        "MB/s out": net.bytes_sent / 1e6,
        "MB/s read": disk.read_bytes / 1e6,
        "MB/s written": disk.write_bytes / 1e6,
        "disk operations/s": operations,
        "% of a hard disk": 100 * (operations / OPERATIONS + moved / MEGABYTES),
    }


def servers() -> Iterator[tuple[str, psutil.Process]]:
    for process in psutil.process_iter(["cmdline", "memory_info", "cpu_times"]):
        words = process.info["cmdline"] or []
        for role in "node", "gateway":
            if process.info["memory_info"] and "serve" in words and f"-{role}-" in words[-1]:
                yield role, process


def work(running: list[tuple[str, psutil.Process]]) -> dict[str, float]:
    """Seconds of each role. An event loop is its process's first thread."""
    seconds = Counter[str]()
    for role, process in running:
        with contextlib.suppress(OSError):
            ran, queued, _ = Path(f"/proc/{process.pid}/schedstat").read_text().split()
            seconds[f"{role}s' cores"] += sum(process.info["cpu_times"][:2])
            seconds["- loops running"] += int(ran) / 1e9
            seconds["- loops runnable"] += int(queued) / 1e9
    return seconds


def memory(running: list[tuple[str, psutil.Process]]) -> dict[str, float]:
    """Of the largest server of each role."""
    largest = Counter[str]()
    for role, process in running:
        largest |= {f"{role}'s GB": process.info["memory_info"].rss / 1e9}
    return largest


@click.command()
@click.option("--device", required=True, help="The disk, as /proc/diskstats names it.")
@click.option("--interface", required=True, help="Of the network.")
@click.option("--every", default=2.0, help="Seconds.")
def meter(device: str, interface: str, every: float) -> None:
    """Print this machine's counters as lines of JSON, until stopped."""
    while True:
        running = list(servers())
        counts = totals(device, interface) | work(running)
        click.echo(json.dumps([time.time(), counts, memory(running)]))
        time.sleep(every)


@click.command()
@click.argument("files", nargs=-1, type=Path)
@click.option("--start-at", type=float, required=True, help="Seconds since 1970.")
@click.option("--seconds", type=float, required=True)
def usage(files: list[Path], start_at: float, seconds: float) -> None:
    """Give the mean rates and the peak memory of the machines whose `meter` wrote FILES."""
    columns: dict[str, list[float]] = {}
    for file in files:
        lines = map(json.loads, file.read_text().splitlines())
        samples = [line for line in lines if start_at <= line[0] <= start_at + seconds]
        if len(samples) < 2:
            continue
        (began, first, _), (ended, last, _) = samples[0], samples[-1]
        for name in filter(last.__contains__, first):
            columns.setdefault(name, []).append((last[name] - first[name]) / (ended - began))
        for name in {name for *_, held in samples for name in held}:
            columns.setdefault(name, []).append(max(held.get(name, 0) for *_, held in samples))
    click.echo(f"{'':20} machines    least     mean     most")
    for name, values in columns.items():
        figures = "".join(f"{pick(values):9.2f}" for pick in (min, np.mean, max))
        click.echo(f"{name:20} {len(values):8}{figures}")
