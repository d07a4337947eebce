"""Asks nodes which shards they have, before anything is rebuilt or anything else is freed."""

from collections.abc import Iterable

from cubelake.catalog.log.replica import Replica
from cubelake.flow.tasks import answers_from
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import InspectShard, ShardReport

CALL_WAIT = 60.0


async def inspect(
    nodes: Nodes, stripe: int, disks: Iterable[str], *, reread: bool = False
) -> dict[str, ShardReport]:
    """Of those that answer."""
    holders, call = nodes.answering(disks), InspectShard(stripe, reread)
    timeout = None if reread else CALL_WAIT
    return await answers_from(holders, lambda disk: holders[disk].control.ask(call, timeout))


async def sound_shards(
    catalog: Replica, nodes: Nodes, stripe: int, *, reread: bool, only: int | None = None
) -> list[bool | None]:
    """For each shard, whether its holder has all of it. None if that was not learnt."""
    volume = catalog.view.volumes.get(stripe)
    if not (volume and volume.stripe):
        return [None]
    asked = volume.disks if only is None else volume.disks[only : only + 1]
    reports, mark = await inspect(nodes, stripe, asked, reread=reread), volume.stripe.mark
    return [
        reports[disk].shard(mark) == index and not reports[disk].damaged
        if disk in reports
        else None
        for index, disk in enumerate(volume.disks)
    ]
