"""What runs in a local cluster, seen from outside the processes."""

from typing import Any

import msgspec

from cubelake.config import NodeConfig
from cubelake.local.cluster import LocalCluster


def process_report(cluster: LocalCluster) -> dict[str, Any]:
    """A dead process keeps its last pid, with `alive` false."""
    config = cluster.config

    def describe(name: str) -> dict[str, Any]:
        _, role, section = config.locate(name)
        entry = {"name": name, "role": role, "data": section.data, **liveness(cluster, name)}
        if isinstance(section, NodeConfig) and section.disks:
            entry["disks"] = {disk.name: disk.data for disk in section.disks}
        if role == "catalog":
            children = cluster.processes.family(name)[1:]
            entry["etcd_pid"] = children[0].pid if children else None
        return entry

    return {
        "sites": {
            site: {"url": cluster.url(site), "processes": list(map(describe, cluster.names(site)))}
            for site in config.sites
        },
        "link_processes": [
            {
                "name": spec.name,
                "sites": list(spec.sites),
                **liveness(cluster, spec.name),
                **msgspec.structs.asdict(spec.conditions),
                "cut_from": sorted(spec.cut_from),
            }
            for spec in cluster.links.specs()
        ],
    }


def liveness(cluster: LocalCluster, name: str) -> dict[str, Any]:
    record = cluster.processes.record(name)
    return {
        "pid": record.pid if record else None,
        "alive": cluster.pid(name) is not None,
        "paused": cluster.processes.is_paused(name),
    }
