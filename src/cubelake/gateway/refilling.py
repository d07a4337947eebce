"""The room that repair has yet to fill on a disk that replaces a lost one. No I/O.

Repair is paced, so ingest and sealing would take that room first.
"""

import itertools
from collections.abc import Mapping
from dataclasses import replace

from cubelake.catalog.view import View
from cubelake.layout import SiteHealth

SAMPLED_VOLUMES = 500  # of a lost disk, for the size of all


def heirs_of(view: View, health: SiteHealth) -> dict[str, str]:
    """For each lost disk whose volumes wait for repair, the disk that its node has now."""
    return {lost: heir for lost, heir in health.heirs.items() if view.volumes_on.get(lost)}


def after_repair(view: View, health: SiteHealth, heirs: Mapping[str, str]) -> SiteHealth:
    """The site without that room. What too few disks are left to rebuild needs none."""
    disks = dict(health.disks)
    for lost, heir in heirs.items():
        numbers = view.volumes_on[lost]
        some = [view.volumes[number] for number in itertools.islice(numbers, SAMPLED_VOLUMES)]
        size = sum(
            one.stripe.shard_bytes if one.stripe else one.bytes
            for one in some
            if sum(name in disks for name in one.disks)
            >= (one.stripe.data_shards if one.stripe else 1)
        )
        owed = size * len(numbers) // len(some)
        disks[heir] = replace(disks[heir], free=max(0, disks[heir].free - owed))
    return replace(health, disks=disks) if heirs else health
