"""The site's health, for operators."""

import asyncio
import time

from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.membership.nodes import NodeLink
from cubelake.model.status import CatalogStatus, LinkStatus, NodeStatus, SiteStatus

CATALOG_WAIT = 1.0


async def site_status(site: Site, own_repairs: int, ingest_lag: float) -> SiteStatus:
    try:
        await asyncio.wait_for(site.catalog.sync(), CATALOG_WAIT)
        available = True
    except (Unavailable, TimeoutError):
        available = False
    state, now = site.state, site.nodes.now()
    tables = state.tables
    held = sum(len(state.volumes_on[node.name]) for node in site.nodes.up())
    presences = [link.presence for link in site.gateways.siblings if link.up and link.presence]
    last_step = site.catalog.last_step
    return SiteStatus(
        site=site.name,
        gateway=site.gateway,
        time=now,
        catalog=CatalogStatus(
            available=available,
            index=state.index,
            checkpoint=site.catalog.checkpointed,
            streams=len(tables.streams),
            live_steps=sum(len(tables.streams[name].expiries) // 8 for name in state.live_streams),
            pending_steps=len(tables.staged),
            volumes=len(tables.volumes),
        ),
        nodes=[_node_status(site, node, now) for node in site.nodes.all.values()],
        links=[
            LinkStatus(name, link.name, link.serving, link.round_trip)
            for name, links in site.gateways.by_site.items()
            for link in links
            if link.serving or name == site.name or len(site.gateways.partners(name)) < 2
        ],
        missing_copies=max(0, len(tables.volumes) * site.nodes.copies - held),
        repairs_waiting=own_repairs + sum(presence.repairs_waiting for presence in presences),
        since_last_step=None if last_step is None else time.monotonic() - last_step,
        ingest_lag=ingest_lag,
    )


def _node_status(site: Site, node: NodeLink, now: float) -> NodeStatus:
    vitals = node.vitals
    return NodeStatus(
        name=node.name,
        up=node.up,
        domain=node.domain,
        draining=node.name in site.state.tables.draining,
        volumes=len(site.state.volumes_on[node.name]),
        used_bytes=vitals.used if vitals else 0,
        free_bytes=node.free,
        damaged_volumes=len(vitals.damaged) if vitals else 0,
        clock_offset=vitals.clock + time.monotonic() - node.heard - now if vitals else 0.0,
        counters=vitals.counters if vitals else {},
    )
