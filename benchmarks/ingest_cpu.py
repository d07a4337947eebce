"""CPU seconds for each GB of 100 MB fields: to save them with TLS and three copies, and to seal."""

import struct
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import click
import psutil

import cubelake
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field
from cubelake.protocol import deposits

FIRST_DAY = datetime(2020, 1, 1)
DATE_AT = 12  # in section 1
WRITERS = ("aaaa", "bbbb")
WARM_UP = 2  # steps


def family_seconds(process: psutil.Process) -> float:
    """With its children, living or not."""
    return sum(sum(one.cpu_times()[:4]) for one in (process, *process.children(recursive=True)))


def cpu_seconds(folder: Path) -> Counter[str]:
    """By role. A process's event loop is its first thread, and counts in its role too."""
    seconds = Counter[str]()
    for process in psutil.process_iter(["cmdline"]):
        words = process.info["cmdline"] or []
        if "serve" in words and any(word.startswith(str(folder)) for word in words):
            role = "gateways" if "gateway" in words[-1] else "nodes"
            spent = family_seconds(process)
            (loop,) = (thread for thread in process.threads() if thread.id == process.pid)
            seconds["site"] += spent
            seconds[role] += spent
            seconds[f"{role}' loops"] += loop.user_time + loop.system_time
    return seconds


def write(folder: Path, field: bytes, days: range) -> None:
    def run(expver: str) -> None:
        lake, message = cubelake.connect(folder), memoryview(bytearray(field))
        for day in days:
            date = (FIRST_DAY + timedelta(day)).timetuple()[:3]
            struct.pack_into(">H2B", only_field(message).identification, DATE_AT, *date)
            with lake.step(expires="10m", set={"expver": expver}) as step:
                step.put(message)

    with ThreadPoolExecutor(len(WRITERS)) as threads:
        list(threads.map(run, WRITERS))


def report(name: str, seconds: Counter[str], size: int) -> None:
    parts = ", ".join(f"{role} {spent / size * 1e9:.2f}" for role, spent in seconds.items())
    click.echo(f"{name}, CPU s a GB: {parts}")


@click.command()
@click.argument("folder", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--steps", default=10, help="Of each of two writers.")
@click.option("--through-gateway", is_flag=True, help="As a writer that cannot reach the nodes.")
def main(folder: Path, steps: int, through_gateway: bool) -> None:
    """FOLDER is that of a new local cluster with one site."""
    if through_gateway:
        deposits.LARGEST = 0
    field = climate_field("icon", "t", FIRST_DAY, nside=2048)
    step_bytes = len(WRITERS) * len(field)
    write(folder, field, range(WARM_UP))
    before, began = cpu_seconds(folder), time.perf_counter()
    write(folder, field, range(WARM_UP, WARM_UP + steps))
    saved = cpu_seconds(folder)
    click.echo(f"{steps * step_bytes / (time.perf_counter() - began) / 1e6:.0f} MB/s")
    report("Saving", saved - before, steps * step_bytes)
    cubelake.connect(folder).seal()
    sealed = cpu_seconds(folder)
    report("Sealing", sealed - saved, (WARM_UP + steps) * step_bytes)
    both = (saved - before)["site"] / steps + (sealed - saved)["site"] / (WARM_UP + steps)
    click.echo(f"Both: {both / step_bytes * 1e9:.2f}")


if __name__ == "__main__":
    main()
