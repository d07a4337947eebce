"""What can be seen from outside a cluster that runs on this machine."""

import contextlib
import ctypes
import os
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, Self

import psutil

from cubelake.bench.figures.records import Usage
from cubelake.local import LocalCluster

SAMPLE_EVERY = 0.1


class Spent(NamedTuple):
    """By one process, since it started."""

    cpu_seconds: float
    disk_bytes: int  # that it has read from a disk, and not from the page cache


class Meter:
    """Within `with`, follows what the cluster's processes spend, and its gateways' memory."""

    def __init__(self, cluster: LocalCluster | None) -> None:
        self._roles: dict[psutil.Process, str] = dict(_processes(cluster)) if cluster else {}
        self._first: dict[psutil.Process, Spent] = {}
        self._last: dict[psutil.Process, Spent] = {}  # outlives a process that is killed midway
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
        cpu, disk_bytes = dict.fromkeys(self._roles.values(), 0.0), 0
        for process, last in self._last.items():
            role, first = self._roles[process], self._first[process]
            cpu[role] += last.cpu_seconds - first.cpu_seconds
            disk_bytes += last.disk_bytes - first.disk_bytes if role == "node" else 0
        return Usage(cpu | {"client": client_seconds}, self._peak or None, self._load, disk_bytes)

    def _follow(self) -> None:
        while not self._done.wait(SAMPLE_EVERY):
            self._sample()

    def _sample(self) -> None:
        for process, role in self._roles.items():
            with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied, OSError):
                self._last[process] = Spent(_cpu_seconds(process), process.io_counters().read_bytes)
                self._first.setdefault(process, self._last[process])
                if role == "gateway":
                    self._peak = max(self._peak, process.memory_info().rss)


def _cpu_seconds(process: psutil.Process) -> float:
    """By the process's own clock, since /proc counts only in hundredths of a second."""
    clock = ctypes.c_int()
    if error := ctypes.CDLL(None).clock_getcpuclockid(process.pid, ctypes.byref(clock)):
        raise OSError(error, "the process has no clock")
    return time.clock_gettime(clock.value)


def stored_bytes(cluster: LocalCluster) -> int:
    """The disk blocks that the nodes' files take up."""
    total = 0
    for path in files_in([cluster.data(name) for name in cluster.names(role="node")]):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def files_in(folders: Iterable[Path]) -> list[Path]:
    walks = (step for folder in folders for step in os.walk(folder))
    return [Path(parent, name) for parent, _, names in walks for name in names]


def _processes(cluster: LocalCluster) -> Iterator[tuple[psutil.Process, str]]:
    for role in ("gateway", "node", "catalog"):
        for pid in filter(None, map(cluster.pid, cluster.names(role=role))):
            parent = psutil.Process(pid)
            for process in (parent, *parent.children(recursive=True)):
                yield process, role
