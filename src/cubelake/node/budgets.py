"""How a node divides its machine's memory. See journal/node-memory.md."""

from typing import NamedTuple

from cubelake.config import LakeConfig, NodeConfig
from cubelake.host.limits import memory_allowed

FOR_OTHER_WORK = 8 << 30  # covers the budgets that are the same on every machine
LEAST, MOST_BY_DEFAULT = 1 << 30, 32 << 30


class Budgets(NamedTuple):
    """Bytes for the whole node, however many disks it has."""

    sealing: int
    open_steps: int
    shard_tables: int

    @classmethod
    def of(cls, config: LakeConfig, node: NodeConfig) -> "Budgets":
        nodes = sum(one.host == node.host for site in config.sites.values() for one in site.nodes)
        rest, settings = (memory_allowed() - FOR_OTHER_WORK) // nodes, config.settings
        half, quarter = max(rest // 2, LEAST), max(rest // 4, LEAST)
        open_steps = settings.open_steps_memory
        return cls(
            sealing=settings.sealing_memory or min(half, MOST_BY_DEFAULT),
            open_steps=min(quarter, MOST_BY_DEFAULT) if open_steps is None else open_steps,
            shard_tables=quarter,
        )
