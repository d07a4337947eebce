"""Asks nodes which shards they have, before anything is rebuilt or anything else is freed."""

from collections.abc import Iterable

from cubelake.catalog.log.replica import Replica
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import InspectShard, ShardReport
from cubelake.scheduling.tasks import answers_from

CALL_WAIT = 60.0


async def inspect(
    nodes: Nodes, stripe: int, disks: Iterable[str], *, reread: bool = False, entry: int = 0
) -> dict[str, ShardReport]:
    """Of those that answer."""
    holders, call = nodes.answering(disks), InspectShard(stripe, reread, entry)
    timeout = None if reread else CALL_WAIT
    return await answers_from(holders, lambda disk: holders[disk].control.ask(call, timeout))


async def sound_shards(
    catalog: Replica, nodes: Nodes, stripe: int, *, reread: bool
) -> list[bool | None]:
    """For each shard, whether its holder has all of it. None if that was not learnt."""
    volume = catalog.view.volumes.get(stripe)
    if not (volume and volume.stripe):
        return [None]
    reports, mark = await inspect(nodes, stripe, volume.disks, reread=reread), volume.stripe.mark
    return [
        reports[disk].is_sound(mark, index) if disk in reports else None
        for index, disk in enumerate(volume.disks)
    ]
