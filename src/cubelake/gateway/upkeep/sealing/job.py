"""Seals some volumes into one stripe. Until its last record, nothing depends on it."""

import logging
from collections.abc import Callable
from dataclasses import dataclass

from cubelake.catalog.records import BeginStripe, Seal
from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.gateway.stripes import sealed_origins
from cubelake.gateway.upkeep.readers import await_readers
from cubelake.host.process import Pacer
from cubelake.layout import SealedLayout
from cubelake.membership.node_link import NodeLink
from cubelake.node.calls import BuildStripe, Origin, StripeMember

log = logging.getLogger(__name__)


@dataclass(eq=False)
class SealJob:
    family: int
    volumes: list[int]
    bytes: int
    layout: SealedLayout
    builder: NodeLink
    is_small: bool
    stripe: int = 0  # once the catalog has numbered it


async def run(
    site: Site, job: SealJob, on_sealed: Callable[[dict[int, tuple[str, ...]]], None]
) -> None:
    """`on_sealed` gets each volume's disks, whose copies the stripe has replaced."""
    members, has_expired = await _members(site, job)
    if not members:
        return
    taken_at, layout = site.view.index, job.layout
    record = BeginStripe(list(layout.disks), layout.data_shards, job.family)
    job.stripe = await site.catalog.propose(record)
    nodes = site.nodes.answering(layout.disks)
    if len(nodes) < len(layout.disks):
        raise Unavailable("a node went down")
    targets = [node.source for node in nodes.values()]
    call = BuildStripe(job.stripe, job.family, layout.data_shards, targets, members, job.bytes)
    info = await job.builder.control.ask(call)
    if has_expired:  # An older request may still read what the stripe leaves out.
        await await_readers(site, taken_at)
    volumes = site.view.volumes
    replaced = {number: volumes[number].disks for number in info.volumes if number in volumes}
    if await site.catalog.propose(Seal.of(info)):
        code = "+".join(map(str, layout.code))
        log.info("sealed %d volumes as stripe %d (%s)", len(info.volumes), job.stripe, code)
        on_sealed(replaced)


async def _members(site: Site, job: SealJob) -> tuple[list[StripeMember], bool]:
    """Those with live fields, and whether any has expired ones."""
    members, has_expired, pacer = [], False, Pacer()
    for number in job.volumes:
        if volume := site.view.volumes.get(number):
            kept, expired = site.view.contents(number)
            has_expired |= len(expired) > 0
            copies = site.nodes.answering(volume.disks).values()
            origins = [Origin(node.source, number) for node in copies if node is not job.builder]
            origins += sealed_origins(site, number, first=job.builder)
            if len(kept):
                members.append(StripeMember(number, kept.tobytes(), origins))
        await pacer.rest()
    return members, has_expired
