"""Codes, placement, repair plans and merging, as pure functions."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cubelake.catalog.state.rows import Stripe, Volume
from cubelake.gateway.upkeep.decisions import is_short, safety
from cubelake.gateway.upkeep.sealing import balance, plan
from cubelake.gateway.upkeep.sealing.plan import Decay, Unit
from cubelake.node.storage.removal import USUAL_VOLUMES
from cubelake.placement import DiskHealth, ReplicatedLayout, SealedLayout, SiteHealth
from cubelake.placement.rebuilding import RebuildLoad
from cubelake.placement.ring import Series, choose_shard_disks
from cubelake.placement.sealed import StripeCode, code_for, site_code, underfilled


def site(count, domains=None, **changes):
    disks = {
        f"n{at}": DiskHealth(
            f"n{at}", f"d{at % (domains or count)}", free=1000, room=0.5, used=1000
        )
        for at in range(count)
    }
    return SiteHealth(disks | {name: replace(disks[name], **own) for name, own in changes.items()})


GONE = {"up": False, "writable": False, "overdue": True}
REBOOTING = {"up": False, "writable": False, "silent_for": 120}


@pytest.mark.parametrize(
    ("domains", "code"), [(3, (1, 2)), (4, (2, 2)), (6, (4, 2)), (7, (4, 2)), (14, (10, 3))]
)
def test_the_code_follows_the_domains(domains, code):
    assert site_code(site(domains), 3) == site_code(site(3 * domains, domains), 3) == code


def test_no_code_survives_less_than_copies_or_narrows_as_a_site_grows():
    for copies in range(1, 6):
        codes = [code_for(domains, copies) for domains in range(1, 40)]
        assert all(code.parity >= copies - 1 for code in codes)
        assert [code.data for code in codes] == sorted(code.data for code in codes)
        assert all(c.data == 1 or c.shards <= domains for domains, c in enumerate(codes, 1))


def test_shards_are_in_domains_of_their_own_and_follow_their_family():
    health, code = site(42, 14), StripeCode(10, 3)
    first = choose_shard_disks(health, code, 10, Series(0, 0), seed=1)
    assert len({health.disks[name].domain for name in first}) == 13
    series = Series(0, 0, [first])
    assert choose_shard_disks(health, code, 10, series, seed=2) == first
    next_one = choose_shard_disks(site(42, 14, **{first[4]: GONE}), code, 10, series, seed=1)
    assert [at for at in range(13) if next_one[at] != first[at]] == [4]


def test_a_node_that_is_briefly_down_is_waited_for_and_one_that_is_gone_is_not():
    down = site(6, n0={"up": False, "writable": False})
    assert choose_shard_disks(down, site_code(down, 3), 10, Series(0, 0), 1) is None
    assert site_code(site(6, n0=GONE), 3) == (3, 2)


def test_sealing_does_not_wait_for_a_reboot():
    assert site_code(site(6, n0=REBOOTING), 3) == (3, 2)
    assert site_code(site(14, n0=REBOOTING), 3) == (10, 3)


@pytest.mark.parametrize(
    ("layout", "fewest"),
    [
        (SealedLayout(tuple(f"n{at}" for at in range(13)), 10), 2),
        (SealedLayout(tuple(f"n{at}" for at in range(6)), 4), 2),
        (ReplicatedLayout(("n0", "n1", "n2"), 3), 2),
        (ReplicatedLayout(("n0", "n1"), 2), 1),
    ],
)
def test_rebooting_nodes_are_waited_for_unless_they_leave_little_margin(layout, fewest):
    def is_repaired(down, state=REBOOTING):
        return is_short(layout, site(20, **{f"n{at}": state for at in range(down)}))

    assert is_repaired(fewest)
    assert not is_repaired(fewest - 1)
    assert not is_repaired(fewest, REBOOTING | {"silent_for": 1})


def test_repair_goes_by_what_disks_have_and_never_overwrites_a_shard():
    layout = SealedLayout(("n0", "n1", "n2", "n3"), 2)
    swapped = {"n0": 1, "n1": 0, "n2": 2}
    assert layout.repaired(site(4), swapped, 10, len) == ["n1", "n0", "n2", "n3"]
    found = {"n1": 1, "n2": 2, "n3": 3, "n4": 1}
    assert layout.repaired(site(5, n0=GONE), found, 10, len) == [None, "n1", "n2", "n3"]
    assert layout.repaired(site(6, n0=GONE), found, 10, len) == ["n5", "n1", "n2", "n3"]
    assert layout.placed(["n1", None, "n2", "n3"]) == ("n1", "n0", "n2", "n3")


def test_only_the_disk_that_replaces_a_full_one_may_repair_into_its_room_for_sealing():
    layout, found = SealedLayout(("n0", "n1", "n2", "old"), 2), {"n0": 0, "n1": 1, "n2": 2}
    full = {"free": 0, "for_sealing": 500}
    for replaces, taker in (["old"], "n3"), ([], None):
        health = site(4, n3=full | {"replaces": frozenset(replaces)}).for_repair_of(layout)
        assert RebuildLoad().plan(layout, health, found, 400) == ["n0", "n1", "n2", taker]


def test_the_most_endangered_stripe_is_put_foremost():
    names = [f"n{at}" for at in range(8)]
    layouts = {
        1: SealedLayout((*names[:6],), 3),
        2: SealedLayout((*names[2:],), 3),
        3: SealedLayout((*names[1:7],), 3),
    }
    assert sorted(layouts, key=lambda n: safety(n, layouts[n], names[3:])) == [1, 3, 2]


def test_a_lost_disks_homes_are_shared_evenly_and_each_goes_to_one_disk():
    health, takers = site(40, n0=GONE), RebuildLoad()
    others = [name for name in health.disks if name != "n0"]
    homes = [("n0", *random.Random(seed).sample(others, 12)) for seed in range(10 * 39)]

    def taker(home):
        found = {name: at for at, name in enumerate(home) if at}
        return takers.plan(SealedLayout(home, 10), health, found, 10)[0]

    first = list(map(taker, homes))
    assert max(map(first.count, others)) <= 11
    assert list(map(taker, homes)) == first


def test_only_a_much_emptier_disk_is_given_shards():
    assert not underfilled(site(5, n0={"used": 800, "free": 1200}).up())
    assert [disk.name for disk in underfilled(site(5, n0={"used": 0}).up())] == ["n0"]


def test_a_thousand_runs_end_in_few_stripes_and_each_is_rewritten_a_few_times():
    dice, stripes, written, total = random.Random(1), [], 0, 0
    for number in range(1000):
        stripes.append(Unit(number, (number,), 10, dice.randint(900, 1100)))
        total += stripes[-1].bytes
        small = [unit for unit in stripes if plan.is_small(unit, 1 << 30)]
        if chosen := plan.to_merge(small, 1 << 30, plan.USUALLY):
            _, volumes, fields, sizes, *_ = zip(*chosen, strict=True)
            stripes = [unit for unit in stripes if unit not in chosen]
            stripes.append(Unit(number, sum(volumes, ()), sum(fields), sum(sizes)))
            written += sum(sizes)
    assert len(stripes) <= 16
    assert written < 6 * total


def test_dead_bytes_are_rewritten_only_where_that_pays():
    def is_worth(dead, size, dead_for=0, lives_for=1e6):
        return plan.is_worth_rewriting(Decay(dead, size, dead_for, lives_for), pause=20, grace=3600)

    assert is_worth(0.25, 1 << 35)
    assert not is_worth(0.2, 1 << 35, dead_for=1e5)
    assert not is_worth(0.9, 1 << 35, lives_for=600)
    assert is_worth(0.01, 1 << 20, dead_for=20)


def test_a_full_site_rewrites_a_stripe_for_any_dead_bytes():
    for decay in (Decay(0.01, 1 << 35, 20, 1e6), Decay(0.9, 1 << 35, 0, 600)):
        assert plan.is_worth_rewriting(decay, pause=20, grace=3600, site_is_full=True)


def test_a_round_of_moves_cannot_stop_the_clean_up_of_a_disk_that_gives():
    old = tuple(f"n{at}" for at in range(6))
    sizes = {f"n{at}": {"free": 1 << 40, "used": (at < 6) << 30} for at in range(30)}
    stripe = Stripe(4, 0, volumes=(1,), shard_bytes=1 << 20)
    volumes = dict.fromkeys(range(1000), Volume(old, 0, None, stripe=stripe))
    view = SimpleNamespace(volumes=volumes, volumes_on=dict.fromkeys(old, volumes))
    given = Counter(giver for _, giver, _ in balance.moves(view, site(30, **sizes)))
    assert given.keys() == set(old) and max(given.values()) < USUAL_VOLUMES


def test_no_stripe_is_sealed_onto_one_machine_while_the_others_take_no_writes():
    def choose(writable):
        disks = [DiskHealth(name, "one", free=1000) for name in "abc"]
        disks.append(DiskHealth("d", "another", free=1000, writable=writable))
        health = SiteHealth({disk.name: disk for disk in disks})
        return choose_shard_disks(health, StripeCode(1, 2), 10, Series(0, 0, [("a", "b", "c")]), 0)

    assert "d" in choose(writable=True)
    assert choose(writable=False) is None
