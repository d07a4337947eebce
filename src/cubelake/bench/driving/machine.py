"""What can be seen and set from outside a cluster that runs on this machine."""

import contextlib
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import psutil

from cubelake.bench.figures.records import Usage
from cubelake.local import LocalCluster

SAMPLE_EVERY = 0.1


class Meter:
    """Within `with`, follows the CPU time of the cluster's processes and its gateways' memory."""

    def __init__(self, cluster: LocalCluster | None) -> None:
        self._roles: dict[psutil.Process, str] = dict(_processes(cluster)) if cluster else {}
        self._first: dict[psutil.Process, float] = {}
        self._last: dict[psutil.Process, float] = {}  # outlives a process that is killed midway
        self._peak = 0
        self._load = os.getloadavg()[0]
        self._done = threading.Event()
        self._sampler = threading.Thread(target=self._follow, daemon=True)

    def __enter__(self) -> Self:
        self._sample()
        self._sampler.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()
        self._sampler.join()
        self._sample()

    def usage(self, client_seconds: float) -> Usage:
        cpu = dict.fromkeys(self._roles.values(), 0.0)
        for process, last in self._last.items():
            cpu[self._roles[process]] += last - self._first[process]
        return Usage(cpu | {"client": client_seconds}, self._peak or None, self._load)

    def _follow(self) -> None:
        while not self._done.wait(SAMPLE_EVERY):
            self._sample()

    def _sample(self) -> None:
        for process, role in self._roles.items():
            with contextlib.suppress(psutil.NoSuchProcess):
                self._last[process] = sum(process.cpu_times()[:2])
                self._first.setdefault(process, self._last[process])
                if role == "gateway":
                    self._peak = max(self._peak, process.memory_info().rss)


def warm_page_cache(cluster: LocalCluster) -> None:
    """Some kernels drop idle pages, so a cluster that was loaded a while ago may not be warm."""
    buffer = bytearray(1 << 20)
    for path in _node_files(cluster):
        with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            while file.readinto(buffer):
                pass


def evict_page_cache(cluster: LocalCluster) -> None:
    for path in _node_files(cluster):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def stored_bytes(cluster: LocalCluster) -> int:
    """The disk blocks that the nodes' files take up."""
    total = 0
    for path in _node_files(cluster):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def _node_files(cluster: LocalCluster) -> list[Path]:
    folders = [cluster.data(name) for name in cluster.names(role="node")]
    return [path for folder in folders for path in folder.rglob("*") if path.is_file()]


def _processes(cluster: LocalCluster) -> Iterator[tuple[psutil.Process, str]]:
    for role in ("gateway", "node", "catalog"):
        for pid in filter(None, map(cluster.pid, cluster.names(role=role))):
            parent = psutil.Process(pid)
            for process in (parent, *parent.children(recursive=True)):
                yield process, role
