"""CPU, bytes and disk operations for each byte that is saved, sealed and merged."""

import os
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

from benchmarks.write_path.rig import Run, counted, site
from cubelake.bench.load import true_size_settings
from cubelake.local import LocalCluster

LAYER, LAYERS = 32, 32
QUIET = {"seal_after": 3000, "scrub_rate": 1000, "scrub_pause": 3000}
# The full site. Each byte is kept for 29 days, and scrubbed every 21.
DISKS, INGEST, OPERATIONS, SPEED, SCRUBS = 700, 4e9, 150, 200e6, 29 / 21
KINDS = "reads", "writes", "syncs"


class Meter:
    def __init__(self, cluster: LocalCluster, profiles: Path | None) -> None:
        self._processes = [psutil.Process(cluster.pid(name)) for name in cluster.names()]
        self._nodes = [cluster.pid(name) for name in cluster.names(role="node")]
        self._folder, self._profiles = cluster.folder, profiles

    @contextmanager
    def phase(self, name: str, size: float) -> Iterator[dict[str, float]]:
        """Fills in the figures for each byte. The page cache has none of the lake at first."""
        for path in self._folder.glob("data/**/volumes/*"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for process in self._processes:
            Path(f"/proc/{process.pid}/clear_refs").write_text("5")  # resets its peak of memory
        with self._profiled(name):
            figures, before = dict[str, float](), self._totals()
            yield figures
            figures |= {key: (own - before[key]) / size for key, own in self._totals().items()}
        figures["peak"] = max(map(_peak_bytes, self._processes))

    def _totals(self) -> Counter[str]:
        found = Counter[str]()
        for process in self._processes:
            for one in process, *process.children(recursive=True):
                io, cpu = one.io_counters(), int(sum(one.cpu_times()[:4]) * 1e9)
                found.update(cpu=cpu, written=io.write_bytes, read=io.read_bytes)
        if folder := os.environ.get("COUNT_OPERATIONS_IN"):
            for pid in self._nodes:
                counts = np.fromfile(Path(folder, str(pid)), np.int64).tolist()
                found.update(dict(zip(KINDS, counts, strict=True)))
        return found

    @contextmanager
    def _profiled(self, name: str) -> Iterator[None]:
        if not self._profiles:
            yield
            return
        pids = ",".join(str(process.pid) for process in self._processes)
        record = f"perf record -q -N -B -g -F 999 -e cpu-clock -p {pids} -o".split()
        with subprocess.Popen([*record, self._profiles / f"{name}.perf"]) as perf:
            try:
                time.sleep(0.5)
                yield
            finally:
                perf.terminate()


def _peak_bytes(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])


def await_sealing(cluster: LocalCluster) -> None:
    """Until only the open volume has copies."""
    while len({path.name for path in cluster.folder.glob("data/**/volumes/*.data")}) > 1:
        time.sleep(0.2)


def take_off_one(figures: dict[str, float], earlier: dict[str, float]) -> None:
    """A phase begins with the last of the 32 parts of the one before it."""
    for key in figures.keys() - {"peak"}:
        figures[key] -= earlier[key] / 32


def save_and_seal(nside: int, shape: dict[str, Any], profiles: Path | None) -> list[Any]:
    """Returns the figures of a second layer. The first also pays for connections and memory."""
    run = Run(nside)
    size = LAYER * run.field_bytes
    with site(settings=true_size_settings(run.cells) | QUIET, **shape) as (cluster, lake):
        meter = Meter(cluster, profiles)

        def seal_by_writing(day: int, name: str) -> dict[str, float]:
            with meter.phase(name, size) as figures:
                run.write(lake, [day])
                await_sealing(cluster)
            return figures

        run.write(lake, range(LAYER), expires=f"{10 + size / 60e6:.0f}s")
        first = seal_by_writing(LAYER, "first")
        while any(cluster.folder.glob("data/**/*.shard")):
            time.sleep(0.5)
        with meter.phase("save", size - run.field_bytes) as saving:
            run.write(lake, range(LAYER + 1, 2 * LAYER))
        sealing = seal_by_writing(2 * LAYER, "seal")
        run.check(lake, range(LAYER, 2 * LAYER))
    take_off_one(first, saving)
    take_off_one(sealing, saving)
    report("(first seal)", first)
    return [saving, sealing]


def merge_and_scrub(nside: int, shape: dict[str, Any], profiles: Path | None) -> list[Any]:
    run, days = Run(nside), range(LAYERS * LAYER)
    settings, size = true_size_settings(run.cells) | QUIET, len(days) * run.field_bytes
    with site(settings=settings, **shape) as (cluster, lake):
        run.write(lake, days)
        await_sealing(cluster)
        with Meter(cluster, profiles).phase("merge", size) as merging:
            lake.seal()
        if not 0.95 < (merged := counted(lake, "merged_bytes") / size) < 1.05:
            raise click.ClickException(f"each byte was merged {merged:.2f} times")
        run.check(lake, days)
        stored = sum(path.stat().st_size for path in cluster.folder.glob("data/**/*.shard"))
        cluster.stop(*cluster.names())
        cluster.up(settings=settings | {"scrub_rate": 50e6, "scrub_pause": 1})
        before = counted(lake, "scrubbed_bytes")
        with Meter(cluster, profiles).phase("scrub", 1) as scrubbing:
            while counted(lake, "scrubbed_bytes") < before + stored:
                time.sleep(0.5)
    each = SCRUBS * stored / size / scrubbing["read"]
    return [merging, {key: own * each for key, own in scrubbing.items() if key != "peak"}]


def report(name: str, figures: dict[str, float]) -> None:
    line = f"{name:12} CPU {figures['cpu']:5.2f} s/GB"
    line += f", written {figures['written']:.2f}, read {figures['read']:.2f}"
    if "syncs" in figures:
        seconds = sum(map(figures.__getitem__, KINDS)) / OPERATIONS
        seconds += (figures["written"] + figures["read"]) / SPEED
        line += "".join(f", {figures[kind] * 1e9:.0f} {kind}" for kind in KINDS)
        line += f" a GB: {seconds * INGEST / DISKS:.1%} of {DISKS} hard disks"
    if "peak" in figures:
        line += f"; largest process {figures['peak'] / 1e6:.0f} MB"
    click.echo(line)


@click.command()
@click.option("--nside", default=2048, help="Of the layer that is saved and sealed: 98 MB a field.")
@click.option("--merge-nside", default=512, help="Of the 1,024 fields that are merged: 6 MB each.")
@click.option("--operations", is_flag=True, help="Count disk operations too, which takes some CPU.")
@click.option("--profiles", type=Path, help="A folder for what `perf` records of each phase.")
def cost(nside: int, merge_nside: int, operations: bool, profiles: Path | None) -> None:
    """What a byte costs 14 nodes with TLS. It takes 17 GB of disk. An nside of 0 skips a part."""
    shape, phases = {"nodes": 14, "tls": True}, dict[str, dict[str, float]]()
    with tempfile.TemporaryDirectory() as folder:
        if operations:
            library = Path(folder, "operations.so")
            source = Path(__file__).with_name("operations.c")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
            os.environ.update(LD_PRELOAD=str(library), COUNT_OPERATIONS_IN=folder)
        if nside:
            phases["save"], phases["seal"] = save_and_seal(nside, shape, profiles)
        if merge_nside:
            phases["merge"], phases["scrub"] = merge_and_scrub(merge_nside, shape, profiles)
    total = Counter[str]()
    for name, figures in phases.items():
        if name == "merge" and nside:
            take_off_one(figures, phases["seal"])
        report(name, figures)
        total.update({key: own for key, own in figures.items() if key != "peak"})
        if name in ("merge", "scrub") and nside:
            report("so far", dict(total))
