"""Seals some volumes into one stripe. Until its last record, nothing depends on it."""

import logging
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import BeginStripe, Seal
from cubelake.catalog.state.rows import Volume
from cubelake.errors import Unavailable
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.sealing.inspection import inspect
from cubelake.gateway.upkeep.sealing.zoning import fit_aprons
from cubelake.host.process import Pacer
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.slices import COUNT, table_of
from cubelake.node.calls import BuildStripe, Holders, Origin, StripeMember
from cubelake.placement import SealedLayout
from cubelake.runtime import runtime

log = logging.getLogger(__name__)


@dataclass(eq=False)
class SealJob:
    family: int
    volumes: list[int]
    bytes: int
    layout: SealedLayout
    builder: NodeLink
    builder_disk: str
    frees: Counter[str] = field(default_factory=Counter)  # the bytes on each disk, once it is done
    fields: int = 0  # that were live when it was planned
    is_small: bool = False
    is_followed: bool = False  # by analysts, who seek to its steps or fill memory with them
    cubes: bool = False
    by_copying: bool = False  # the layers of stripes of cubes
    has_failed: bool = False  # more than once, perhaps for a released field that is lost
    waits_for_readers: bool = False  # and leaves its node to other jobs meanwhile
    has_begun: bool = False  # It has asked the catalog for a stripe.
    stripe: int = 0  # once the catalog has numbered it


def scratch_bytes(size: int, *, by_copying: bool) -> int:
    """Copying keeps only notes on the builder's disk, of which cubes' lengths are the most."""
    return size // 256 if by_copying else size


async def fields_to_keep(catalog: Replica, job: SealJob) -> tuple[dict[int, bytes], bool]:
    """The slices of each volume, and whether any expired or released fields are left out."""
    slices, leaves_out, pacer = {}, False, Pacer()
    for number in job.volumes:
        if number in catalog.view.volumes:
            kept, expired = catalog.view.contents(number)
            leaves_out |= len(expired) > 0
            may_shed = job.has_failed and catalog.view.count_released(number)
            if may_shed and len(needed := catalog.view.needed_in(number)):
                kept, leaves_out = needed, True
            if len(kept):
                slices[number] = kept.tobytes()
        await pacer.rest()
    return slices, leaves_out


async def run(
    catalog: Replica, nodes: Nodes, locator: Locator, job: SealJob, kept: dict[int, bytes]
) -> dict[int, tuple[str, ...]] | None:
    """Returns the disks of each volume's replaced copies, or None if nothing was sealed."""
    members, layout = list(_members(catalog, nodes, locator, job, kept)), job.layout
    if not members or not all(map(nodes.health().is_staying, layout.disks)):
        return None  # The next look plans it anew.
    record = BeginStripe(list(layout.disks), layout.data_shards, job.family)
    job.has_begun, began = True, runtime().monotonic()
    job.stripe = await catalog.propose(record)
    holders = nodes.answering(layout.disks)
    if len(holders) < len(layout.disks):
        raise Unavailable("a node went down")
    targets = [node.source for node in holders.values()]
    call = BuildStripe(job.stripe, job.family, layout.data_shards, targets, members, job.bytes)
    call.cubes = job.cubes
    call.is_followed = job.is_followed
    if job.by_copying:
        call.copy_from = _stripes_of(members, catalog.view.volumes, locator)
    else:
        call.same_as = _stripe_of_just(members, catalog.view.volumes, locator, job.cubes)
    info = await job.builder.control.ask(call)
    sealing = Seal.of(info)
    place = job.stripe, info.mark, layout.disks, layout.data_shards
    if zones := await fit_aprons(nodes, locator, *place):
        sealing = replace(sealing, cuts=zones[0], ends=zones[1])
    elif layout.data_shards > 1:
        await _require_shards(nodes, job, info.mark)
    volumes = catalog.view.volumes
    replaced = {number: volumes[number].disks for number in info.volumes if number in volumes}
    if not await catalog.propose(sealing):
        return None
    code = "+".join(map(str, layout.code))
    done = "merged" if job.by_copying else "sealed", len(info.volumes), job.stripe, code
    took = info.bytes / 1e6, runtime().monotonic() - began
    log.info("%s %d volumes as stripe %d (%s): %.0f MB in %.1f s", *done, *took)
    return replaced


async def _require_shards(nodes: Nodes, job: SealJob, mark: int) -> None:
    """Repair keeps what a stripe is to replace whole, but not a stripe that is being built."""
    reports = await inspect(nodes, job.stripe, job.layout.disks)
    for index, disk in enumerate(job.layout.disks):
        if disk not in reports or not reports[disk].is_sound(mark, index):
            raise Unavailable(f"the shard on {disk} went while its stripe was built")


def _stripes_of(
    members: list[StripeMember], volumes: Mapping[int, Volume], locator: Locator
) -> list[tuple[Holders, int]]:
    """The stripes that the members lie in, each with its mark."""
    found = {}
    for member in members:
        number = member.origins[-1].volume if member.origins else 0
        if not ((old := volumes.get(number)) and old.stripe):
            raise Unavailable(f"no node has volume {member.volume}")
        found[number] = locator.holders_of([number], old.disks), old.stripe.mark
    return list(found.values())


def _stripe_of_just(
    members: list[StripeMember], volumes: Mapping[int, Volume], locator: Locator, cubes: bool
) -> tuple[Holders, int] | None:
    """If only the code or the disks are to change, its body can be used as it is."""
    numbers = tuple(member.volume for member in members)
    number = volumes[numbers[0]].sealed_in if numbers[0] in volumes else 0
    if not ((old := volumes.get(number)) and old.stripe and old.stripe.volumes == numbers):
        return None
    if cubes != old.stripe.cubes:
        return None
    fields = sum(int(table_of(member.slices)[:, COUNT].sum()) for member in members)
    if fields != old.fields or any(volumes[member].disks for member in numbers):
        return None
    return locator.holders_of([number], old.disks), old.stripe.mark


def _members(
    catalog: Replica, nodes: Nodes, locator: Locator, job: SealJob, kept: dict[int, bytes]
) -> Iterator[StripeMember]:
    for number, slices in kept.items():
        if volume := catalog.view.volumes.get(number):
            copies = nodes.answering(volume.disks).values()
            origins = [Origin(node.source, number) for node in copies if node is not job.builder]
            origins += locator.sealed_origins(number, first=job.builder)
            yield StripeMember(number, slices, origins)
