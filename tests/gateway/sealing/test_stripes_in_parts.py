"""A deep stripe that is sealed again volume by volume frees nothing until its last has left."""

import dataclasses
from collections import Counter

import pytest
from msgspec.structs import replace

from cubelake.catalog import applying as rules
from cubelake.catalog import records
from cubelake.errors import StorageFull
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.gateway.upkeep.sealing.resealing import Reviewer
from cubelake.host.process import Failures
from cubelake.node.calls import ShardInfo
from cubelake.node.storage.room import Reserves
from tests.gateway.placement.paper_site import VOLUME, PaperSite, report

DATA_SHARDS, VOLUMES = 4, 14  # The shard is then as large as merging allows.


class FullSite(PaperSite):
    """Ingest has left only the reserves. A fourth of the steps of each deep stripe have expired."""

    def __init__(self, stripes):
        super().__init__(6)
        self.names, self.backlog = list(self.nodes.all), Backlog(self, Failures())
        self.reviewer = Reviewer(self.backlog, Locator(self, self.nodes, None), self.settings)
        self.used = Counter()
        for _ in range(stripes):
            volumes = [self.closed_volume() for _ in range(VOLUMES)]
            info = self.seal(volumes, self.names, DATA_SHARDS, VOLUMES * VOLUME, 32 * VOLUMES)
            self.backlog.live_fields |= dict.fromkeys(volumes, 24)
            self.backlog.review(info.stripe, broken=True)
            self.backlog.broken_since[info.stripe] = -1e9  # That makes it due, without a stream.
        self.largest = info.sealing_bytes, info.room_in_parts
        self.size = self.used["n0"] + 100 * VOLUME
        self.size -= self.room("n0").for_ingest

    def closed_volume(self):
        self.close(number := self.open(self.names[:3]))
        self.state.put_volume(number, replace(self.view.volumes[number], fields=32, bytes=VOLUME))
        return number

    def seal(self, volumes, disks, data, size, fields):
        stripe = rules.apply(self.state, records.BeginStripe(list(disks), data, 0))
        code, length = (data, len(disks) - data), size // data
        info = ShardInfo(stripe, 0, *code, length, 1, [], volumes, 0, fields, size, True, fields)
        rules.apply(self.state, records.Seal.of(info))
        self.used.update(dict.fromkeys(disks, length))
        return info

    def room(self, disk):
        used = self.used[disk]
        return Reserves(VOLUME, 0).divide(used, self.size - used, *self.largest)

    def look(self):
        for disk, node in self.nodes.all.items():
            free, for_repair, for_sealing, _ = self.room(disk)
            used = self.used[disk]
            report(node, free=free, for_repair=for_repair, for_sealing=for_sealing, used=used)
        site = Round(self.view, self.nodes, self.backlog, self.settings, cubes=True)
        for family, unit in list(self.reviewer.due_again(site, 0)):
            site.assign(family, [unit])

    def finish(self, job):
        self.backlog.jobs.remove(job)
        self.backlog.busy.difference_update(job.volumes)
        self.seal(job.volumes, job.layout.disks, job.layout.data_shards, job.bytes, 24)
        for number in self.view.empty_stripes():
            old = self.view.volumes[number]
            self.used.subtract(dict.fromkeys(old.disks, old.stripe.shard_bytes))
            self.state.put_volume(number, None)
            self.backlog.forget(number)


def test_a_full_site_ends_one_before_it_borrows_for_the_next():
    site = FullSite(stripes=8)
    full = site.used.total()
    site.look()
    while site.backlog.jobs:
        site.finish(site.backlog.jobs[0])
        site.look()
    assert site.used.total() == 0.75 * full


def test_a_site_whose_reserves_an_earlier_release_used_up_needs_room_to_free_what_has_expired():
    site = FullSite(stripes=8)
    with_reserves, site.size = site.size, site.used["n0"]
    site.look()
    assert not site.backlog.jobs  # New shards come before the old ones go.
    site.size = with_reserves
    site.look()
    assert site.backlog.jobs


def test_sealing_and_ingest_leave_a_new_disk_the_room_that_repair_has_yet_to_fill():
    site = FullSite(stripes=2)
    site.look()
    health = site.nodes.health()
    disks = dict(health.disks)
    old, shards = disks.pop("n5"), site.used["n5"]
    disks["new"] = replace(old, name="new", free=shards + 5, replaces={"n5"})
    site.nodes.health = lambda: dataclasses.replace(health, disks=disks)
    for disk in "n0", "n1", "n2", "n3", "n4":
        disks[disk] = replace(disks[disk], free=100 * VOLUME)
    look = Round(site.view, site.nodes, site.backlog, site.settings, cubes=True)
    closed, stripe = site.closed_volume(), min(site.backlog.to_review)
    assert not look.has_room([site.backlog.unit(closed, (closed,))])
    assert look.has_room([site.backlog.unit(stripe, site.view.volumes[stripe].stripe.volumes[:1])])
    site.nodes.by_disk["new"] = site.nodes.all["n5"]
    for disk in "n2", "n3", "n4":
        disks[disk] = replace(disks[disk], free=0)
    with pytest.raises(StorageFull):
        site.choose(1000)
    del disks["n3"], disks["n4"]  # Nothing can be rebuilt now, so nothing needs the room.
    assert "new" in site.choose(1000)
