"""The lake under test, in a form that can be handed to worker processes."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from cubelake.client import Lake, connect
from cubelake.errors import BadRequest
from cubelake.local import LocalCluster

# Fresh interpreters: the benchmark has threads running, which a fork would copy half-way.
PROCESSES = multiprocessing.get_context("spawn")


@dataclass(frozen=True)
class Target:
    lake: str
    token: str | None = field(default=None, repr=False)
    ca: Path | None = None

    def connect(self, site: str | None = None) -> Lake:
        return connect(self.lake, site=site, token=self.token, ca=self.ca)

    def sites(self) -> list[str]:
        with self.connect() as lake:
            return list(lake.sites)

    def cluster(self) -> LocalCluster | None:
        """None unless its processes and files are on this machine."""
        local = "://" not in self.lake and Path(self.lake, "run").is_dir()
        return LocalCluster(self.lake) if local else None

    def local_cluster(self, purpose: str) -> LocalCluster:
        if cluster := self.cluster():
            return cluster
        raise BadRequest(f"{purpose} needs the folder of a local cluster")


def process_pool(size: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(size, PROCESSES)
