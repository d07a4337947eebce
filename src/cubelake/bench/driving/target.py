"""The lake under test, in a form that can be handed to worker processes."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from cubelake.client import Lake, connect
from cubelake.config import LakeConfig, load_config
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

    def config(self) -> LakeConfig | None:
        """None unless the lake was named by its folder."""
        path = Path(self.lake, "lake.yaml")
        return load_config(path) if "://" not in self.lake and path.is_file() else None

    def node_folders(self) -> list[Path]:
        """Empty unless every node's data is on this machine."""
        sites = config.sites.values() if (config := self.config()) else ()
        folders = [Path(disk.data) for site in sites for _, disk in site.disks()]
        return folders if all(map(Path.is_dir, folders)) else []

    def usual_cache(self) -> str:
        """Reads are cold wherever the benchmark can make them so."""
        return "cold" if self.node_folders() else "warm"

    def folders_to_evict(self, cache: str) -> list[Path]:
        if cache == "cold" and not self.node_folders():
            raise BadRequest("a cold run needs the nodes' folders; run `bench evict` beside them")
        return self.node_folders() if cache == "cold" else []

    def local_cluster(self, purpose: str) -> LocalCluster:
        if cluster := self.cluster():
            return cluster
        raise BadRequest(f"{purpose} needs the folder of a local cluster")


def process_pool(size: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(size, PROCESSES)
