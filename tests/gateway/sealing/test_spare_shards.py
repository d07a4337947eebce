"""A shard that the catalog has no use for stays while a live field is the safer for it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cubelake.catalog import applying as rules
from cubelake.catalog import records
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.caching import Caching
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.gateway.upkeep.strays import Strays
from cubelake.node.calls import Delete, InspectShard, ShardInfo, ShardReport, Verify
from tests.gateway.placement.paper_site import PaperSite

DISKS = ["n0", "n1", "n2"]


class Site(PaperSite):
    """One closed volume, on disks that answer from `held`."""

    format = 2

    def __init__(self):
        super().__init__(5)
        self.volume = self.open(DISKS)
        self.close(self.volume)
        self.held = {disk: {self.volume: None} if disk in DISKS else {} for disk in self.nodes.all}
        self.calls = []
        for disk, node in self.nodes.all.items():
            node.vitals.held = 0
            node.control = SimpleNamespace(ask=lambda call, *_, disk=disk: self.ask(disk, call))
        self.building = set()
        sealing = Mock(is_using=self.building.__contains__, is_building=self.building.__contains__)
        jobs = Mock(wait_aside=lambda _, waiting: waiting)
        scheduler = Mock(sealing=sealing, reclaims=jobs, strays=jobs)
        parts = self, self.nodes, Locator(self, self.nodes, None), AsyncMock(), scheduler
        self.strays = Strays(*parts, Caching(self, self.nodes, None, []))
        self.reclaimer = Reclaimer(*parts, self.strays)

    async def sync(self):
        return self.view

    async def propose(self, record):
        return self.apply(record)

    def apply(self, record):
        self.state.index += 1
        return rules.apply(self.state, record)

    async def ask(self, disk, call, *_):
        self.calls.append((disk, call))
        match call:
            case InspectShard():
                return ShardReport(self.held[disk].get(call.stripe), 0)
            case Verify():
                return int(call.volume not in self.held[disk])
            case Delete():
                self.held[disk].pop(*call.volumes, None)

    def build(self, disks=DISKS, data_shards=1, *, seal=True):
        stripe = self.apply(records.BeginStripe(disks, data_shards, 0))
        code = data_shards, len(disks) - data_shards
        for index, disk in enumerate(disks):
            info = ShardInfo(stripe, index, *code, 9, stripe, [], [self.volume], 0, 1, 9)
            self.held[disk][stripe] = info
        if seal:
            self.apply(records.Seal.of(info))
        return stripe

    def tidy(self, stripe):
        """The disks that still have a shard of it."""
        if stripe in self.view.empty_stripes():
            asyncio.run(self.reclaimer._reclaim(stripe))
        else:
            self.strays.left_behind(stripe, [d for d in self.held if stripe in self.held[d]])
            asyncio.run(self.strays._settle(stripe))
        return [disk for disk, held in self.held.items() if stripe in held]


def failed_seal_of_copies(site):
    return site.build(seal=False), site.volume


def failed_seal_of_a_stripe(site):
    present = site.build()
    return site.build(seal=False), present


def replaced(site):
    return site.build(), site.build()


def dropped_while_its_nodes_were_down(site):
    old, present = site.build(), site.build()
    site.apply(records.Drop(old))
    return old, present


def replaced_by_one_that_is_dropped(site):
    old, between, present = site.build(), site.build(), site.build()
    site.apply(records.Drop(between))
    return old, present


@pytest.mark.parametrize(
    "history",
    [
        failed_seal_of_copies,
        failed_seal_of_a_stripe,
        replaced,
        dropped_while_its_nodes_were_down,
        replaced_by_one_that_is_dropped,
    ],
)
def test_an_unused_stripe_goes_only_once_its_volumes_are_whole(history):
    site = Site()
    unused, present = history(site)
    lost = site.held["n0"].pop(present)
    assert site.tidy(unused) == DISKS
    site.held["n0"][present] = lost
    assert site.tidy(unused) == []


@pytest.mark.parametrize(
    ("data_shards", "doubled", "stay"), [(1, 1, True), (2, 2, True), (2, 1, False)]
)
def test_a_second_copy_of_a_shard_stays_while_it_adds_to_the_margin(data_shards, doubled, stay):
    site, strays = Site(), ["n3", "n4"][:doubled]
    stripe = site.build(DISKS, data_shards)
    for stray, holder in zip(strays, DISKS, strict=False):
        site.held[stray][stripe] = site.held[holder][stripe]
    lost = site.held["n2"].pop(stripe)
    assert site.tidy(stripe) == ["n0", "n1", *(strays if stay else [])]
    site.held["n2"][stripe] = lost
    assert site.tidy(stripe) == DISKS


def empty_during_a_reread(site, disk):
    """It is emptied once all have been asked, but before the slowest has answered."""
    ask = site.ask

    async def slowly(asked, call, *_):
        answer = await ask(asked, call)
        if getattr(call, "reread", False):
            await asyncio.sleep(0)
            site.held[disk].clear()
        return answer

    site.ask = slowly


@pytest.mark.parametrize("spare", ["shard", "stripe", "copy"])
def test_nothing_spare_goes_if_a_disk_is_lost_while_the_others_are_reread(spare):
    site = Site()
    number = site.volume if spare == "copy" else site.build()
    if spare == "stripe":
        site.build()
    else:
        site.held["n3"][number] = site.held["n0"][number]
    empty_during_a_reread(site, "n2")
    site.tidy(number)
    assert any(getattr(call, "reread", False) for _, call in site.calls)
    assert not [call for _, call in site.calls if isinstance(call, Delete)]


def test_repair_still_knows_of_a_second_copy_that_a_stopped_clean_up_keeps():
    """It would else give that disk the missing shard, fail for ever, and never seal anew."""
    site = Site()
    stripe = site.build(DISKS, 2)
    site.held["n3"][stripe] = site.held["n0"][stripe]
    site.nodes.all["n3"].vitals.held = 1
    site.tidy(stripe)
    assert site.strays.disks_with(stripe) == ["n3"]
    assert not [call for _, call in site.calls if isinstance(call, Delete)]
    site.nodes.all["n3"].vitals.held = 0
    assert site.tidy(stripe) == DISKS


def test_a_holder_that_vouches_for_a_shard_is_told_to_ignore_older_deletions():
    site = Site()
    stripe = site.build()
    site.held["n3"][stripe] = site.held["n0"][stripe]
    site.apply(records.Place(stripe, site.view.volumes[stripe].placed, ["n3", "n1", "n2"]))
    assert site.tidy(stripe) == ["n1", "n2", "n3"]
    assert ("n3", InspectShard(stripe, True, site.view.index)) in site.calls


@pytest.mark.parametrize(("moved", "reason"), [(True, "replaced"), (False, "surplus")])
def test_any_janitor_frees_a_moved_shard_without_counting_it_as_a_clean_up(moved, reason):
    site = Site()
    stripe = site.build()
    site.held["n3"][stripe] = site.held["n0"][stripe]
    site.apply(records.Place(stripe, site.view.volumes[stripe].placed, ["n3", "n1", "n2"], moved))
    site.tidy(stripe)
    assert [call.reason for _, call in site.calls if isinstance(call, Delete)] == [reason]


def test_a_stripe_that_is_being_built_leaves_no_job_unfinished():
    site = Site()
    site.building.add(stripe := site.build(seal=False))
    assert asyncio.run(site.reclaimer._reclaim(stripe))
    assert stripe in site.view.volumes and not site.calls
