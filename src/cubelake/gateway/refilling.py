"""The room that repair has yet to fill on a disk that replaces a lost one. No I/O.

Repair is paced, so ingest and sealing would take that room first.
"""

import itertools
from collections.abc import Mapping

from msgspec.structs import replace

from cubelake.catalog.view import View
from cubelake.placement import DiskHealth, SiteHealth

SAMPLED_VOLUMES = 500  # of a lost disk, for the size of all


def replacements_of(view: View, health: SiteHealth) -> dict[str, str]:
    """For each lost disk whose volumes wait for repair, the disk that its node has now."""
    return {lost: new for lost, new in health.replacements.items() if view.volumes_on.get(lost)}


def after_repair(view: View, health: SiteHealth, replacements: Mapping[str, str]) -> SiteHealth:
    """The site without that room. What too few disks are left to rebuild needs none."""
    changed: dict[str, DiskHealth] = {}
    for lost, new in replacements.items():
        numbers = view.volumes_on[lost]
        some = [view.volumes[number] for number in itertools.islice(numbers, SAMPLED_VOLUMES)]
        size = sum(
            one.stripe.shard_bytes if one.stripe else one.bytes
            for one in some
            if sum(name in health.disks for name in one.disks)
            >= (one.stripe.data_shards if one.stripe else 1)
        )
        disk, owed = changed.get(new, health.disks[new]), size * len(numbers) // len(some)
        changed[new] = replace(disk, free=max(0, disk.free - owed))
    return health.with_disks(changed) if changed else health
