"""Where stripes go on machines of many hard disks, and who rebuilds them."""

import itertools
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cubelake.catalog.state.rows import Stripe, Volume
from cubelake.gateway.upkeep.sealing import balance
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.host.process import Failures
from cubelake.membership.node_link import UsualDisk
from cubelake.placement import DiskHealth, SealedLayout, SiteHealth
from cubelake.placement.rebuilding import RebuildLoad
from cubelake.placement.ring import STRIPES_A_HARD_DISK, Series, choose_shard_disks
from cubelake.placement.sealed import site_code
from tests.gateway.placement.paper_site import VOLUME, PaperSite

DOWN = {"up": False, "writable": False}


def site(machines, disks, change=lambda disk: {}):
    usual = {"free": 1 << 30, "used": 1 << 30, "capacity": 2 << 30, "room": 0.5}
    places = itertools.product(range(machines), range(disks))
    made = [DiskHealth(f"m{m}-{d}", f"m{m}", node=f"m{m}", **usual) for m, d in places]
    return SiteHealth({disk.name: replace(disk, **change(disk)) for disk in made})


def stripes_of(health, run, family, count, each=STRIPES_A_HARD_DISK):
    earlier = []
    for number in range(count):
        series, seed = Series(run, family, earlier, each), (run, family, number)
        earlier.append(choose_shard_disks(health, site_code(health, 3), 1, series, seed))
    return earlier


def machine(disk):
    return disk.partition("-")[0]


def test_a_series_takes_each_disk_of_one_machine_before_it_goes_on_to_the_next():
    stripes = stripes_of(site(60, 12), "run", 0, 30)
    for shards in zip(*stripes, strict=True):
        assert len(set(shards)) == 30
        assert len(set(map(machine, shards[:12]))) == 1
        assert len(set(map(machine, shards))) == 3


@pytest.mark.parametrize(("machines", "disks", "most"), [(60, 12, 6), (13, 8, 3), (9, 12, 3)])
def test_a_run_has_a_region_on_few_machines_but_writes_evenly_to_all(machines, disks, most):
    health = site(machines, disks)
    stripes = [stripes_of(health, "run", family, 1)[0] for family in range(0, 256, 4)]
    for shard in range(site_code(health, 3).data):
        assert len({machine(disks[shard]) for disks in stripes}) <= most
    written = Counter(map(machine, itertools.chain(*stripes)))
    assert len(written) == machines and max(written.values()) < 1.5 * written.total() / machines


def test_runs_have_a_region_on_different_machines():
    health = site(60, 12)
    assert len({machine(stripes_of(health, run, 0, 1)[0][0]) for run in range(60)}) > 30


def test_nodes_with_one_hard_disk_share_a_series():
    stripes = stripes_of(site(14, 1), "run", 0, 8)
    assert all(len({disks[shard] for disks in stripes}) >= 7 for shard in range(10))


def test_on_flash_a_series_keeps_its_disks_for_so_many_stripes():
    assert list(Counter(stripes_of(site(20, 4), "run", 0, 70, each=64)).values()) == [64, 6]


@pytest.mark.parametrize("racks", [4, 7, 14, 20])
def test_no_two_shards_share_a_domain_of_several_machines(racks):
    health = site(40, 3, lambda disk: {"domain": f"r{int(disk.node[1:]) % racks}"})
    for disks in stripes_of(health, "run", 0, 40):
        assert len({health.disks[name].domain for name in disks}) == len(disks)


def test_a_machine_gets_shards_by_its_capacity():
    health = site(40, 4, lambda disk: {"capacity": 1 + int(disk.node[1:]) % 2})
    stripes = [stripes_of(health, family // 10, family, 1)[0] for family in range(200)]
    given = Counter(health.disks[name].capacity for name in itertools.chain(*stripes))
    assert given[2] / given[1] == pytest.approx(2, rel=0.15)


def test_a_reboot_moves_shards_only_nearby_and_only_while_it_lasts():
    health = site(60, 12)
    code, (first,) = site_code(health, 3), stripes_of(health, "run", 0, 1)
    rebooting = site(60, 12, lambda disk: DOWN if disk.node == machine(first[4]) else {})
    second = choose_shard_disks(rebooting, code, 1, Series("run", 0, [first], 1), 1)
    third = choose_shard_disks(health, code, 1, Series("run", 0, [first, second], 1), 2)
    assert {4} <= {at for at in range(13) if machine(first[at]) != machine(second[at])} <= {4, 5}
    assert list(map(machine, third)) == list(map(machine, first))


def test_sealing_asks_for_no_room_while_it_waits_for_a_machine(monkeypatch):
    def alarm(change):
        paper, health = PaperSite(0), site(4, 3, change)
        monkeypatch.setattr(paper.nodes, "health", lambda: health)
        backlog = Backlog(paper, Failures())
        look = Round(paper.view, paper.nodes, backlog, paper.settings, cubes=True)
        look._note_no_room(look.code, VOLUME)
        return look.alarm

    assert alarm(lambda disk: {"free": 1})
    assert not alarm(lambda disk: DOWN if disk.node == "m0" else {})


def test_passing_shallow_stripes_push_neither_a_deep_nor_a_small_one_away(monkeypatch):
    def disks_of(*sizes):
        paper = PaperSite(100)
        monkeypatch.setattr(type(paper.nodes), "usual_disk", UsualDisk(1 / 150), raising=False)
        vars(paper.nodes).pop("usual_disk", None)
        look = Round(
            paper.view, paper.nodes, Backlog(paper, Failures()), paper.settings, cubes=True
        )
        look.is_hurried = True
        for at, size in enumerate(sizes):
            number = paper.open([f"n{at}"])
            look.assign(0, [Unit(number, (number,), 32, size)])
        return [job.layout.disks for job in look.assigned]

    for size in VOLUME // 1000, 8 * VOLUME:
        *shallow, last = disks_of(*[VOLUME // 4] * 5, size)
        assert len({disks[0] for disks in shallow}) == 5
        assert [last] == disks_of(size)


def test_no_disk_does_much_more_than_its_share_of_a_rebuild():
    health, load, moved = site(30, 3), RebuildLoad(), Counter()
    after = site(30, 3, lambda disk: DOWN | {"overdue": True} if disk.name == "m0-0" else {})
    for family in range(200):
        for disks in stripes_of(health, family // 20, family, 3):
            if "m0-0" in disks:
                sources = [name if after.is_up(name) else None for name in disks]
                found = {name: at for at, name in enumerate(sources) if name}
                plan = load.plan(SealedLayout(disks, 10), after, found, 1, together=False)
                spared = load.spared(sources, [], 10, 1)
                assert len(spared) == 2 and len(set(map(machine, plan))) == 13
                moved[plan[sources.index(None)]] += 2
                moved.update(name for name, at in found.items() if at not in spared)
    assert len(moved) == 89 and max(moved.values()) < 1.4 * moved.total() / 89


def test_a_slow_disk_is_spared_first():
    assert RebuildLoad().spared([None, "a", "b", "c"], [1], 2, 1) == [1]


def test_a_new_disk_is_filled_from_its_own_machine():
    health = site(7, 3, lambda disk: {"used": 0} if disk.name == "m5-2" else {})
    stripe = Stripe(4, 0, volumes=(1,), shard_bytes=1 << 20)
    disks = tuple(f"m{at}-0" for at in range(6))
    volumes = dict.fromkeys(range(100), Volume(disks, 0, None, stripe=stripe))
    volumes_on = {name: volumes if name in disks else () for name in health.disks}
    moves = balance.moves(SimpleNamespace(volumes=volumes, volumes_on=volumes_on), health)
    assert {move[1:] for move in moves} == {("m5-0", "m5-2")}
