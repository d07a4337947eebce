"""Asks nodes which shards they have, before anything is rebuilt or anything else is freed."""

import asyncio
from collections.abc import Iterable

from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.node.calls import InspectShard, ShardReport

CALL_WAIT = 60.0


async def inspect(
    site: Site, stripe: int, disks: Iterable[str], *, reread: bool = False
) -> dict[str, ShardReport]:
    """Of those that answer."""

    async def ask(disk: str) -> ShardReport | None:
        try:
            call = InspectShard(stripe, reread)
            return await nodes[disk].control.ask(call, None if reread else CALL_WAIT)
        except Unavailable:
            return None

    nodes = site.nodes.answering(disks)
    reports = await asyncio.gather(*map(ask, nodes))
    return {disk: report for disk, report in zip(nodes, reports, strict=True) if report}


async def sound_shards(
    site: Site, stripe: int, *, reread: bool, only: int | None = None
) -> list[bool | None]:
    """For each shard, whether its holder has all of it. None if that was not learnt."""
    volume = site.view.volumes.get(stripe)
    if not (volume and volume.stripe):
        return [None]
    asked = volume.disks if only is None else volume.disks[only : only + 1]
    reports, mark = await inspect(site, stripe, asked, reread=reread), volume.stripe.mark
    return [
        reports[disk].shard(mark) == index and not reports[disk].damaged
        if disk in reports
        else None
        for index, disk in enumerate(volume.disks)
    ]
