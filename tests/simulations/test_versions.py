"""Versions keep their identity, and orders and releases act on it."""

import asyncio
import itertools
import random

import numpy as np
import pytest

from cubelake.catalog.records import AddFacts, Expire, Keep, Lengthen, Release, Upgrade
from cubelake.catalog.state import lifetimes
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.versions import NO_VERSIONS, ROW
from cubelake.errors import BadRequest, Conflict
from cubelake.model.moments import DAY
from cubelake.runs.orders import Order, Origin, Version, fields_of
from cubelake.runs.record import FieldSelection, RunRecord
from tests.simulations.paper import NAME, RUN, VARIABLES, Site
from tests.simulations.paper_lake import Lake


def version_at(site, day, member=0):
    saved = site.holds(day, member)
    return saved.stream.version(member, saved.sequence)


def expiry_at(site, day):
    saved = site.holds(day)
    return saved.stream.expiry(saved.sequence)


def three_sites(seed=0, version=5):
    sites = [Site(name, version=version) for name in ("orca", "lynx", "kestrel")]
    return Lake(*sites, seed=seed), *sites


def test_a_regular_run_and_its_copies_need_one_row_each():
    lake, orca, lynx, kestrel = three_sites()
    for day in range(20):
        orca.save(day, day + 1)
    for day in range(0, 20, 2):
        lake.copy(orca, lynx, day)
        lake.copy(lynx, kestrel, day)
        assert version_at(kestrel, day) == Version(Origin("orca", NAME), day + 1)
    for site in lake.sites.values():
        stream = State(0, site.state.index, site.state.pack()).tables.streams[NAME]
        assert stream.versions == site.view.stream(NAME).versions
        assert len(stream.versions.of_steps) == ROW.itemsize


@pytest.mark.parametrize("seed", range(5))
def test_any_mixture_of_versions_is_read_back(seed):
    dice, table, expected = random.Random(seed), NO_VERSIONS, {}
    for step in range(1, 60):
        for variables in None, *dice.choice([[], [frozenset([0])], [frozenset([0, 1])]]):
            version = Version(
                Origin(dice.choice("aaab"), NAME), dice.choice([step, step, 99 - step])
            )
            table = table.plus([(step, variables, version)])
            expected |= {(variable, step): version for variable in variables or range(3)}
    assert {place: table.at(*place) for place in expected} == expected
    assert expected == {
        (variable, step): Version(origin, number)
        for variable in range(3)
        for origin, steps, numbers in table.of(variable, np.arange(1, 60))
        for step, number in zip(steps, numbers, strict=True)
    }


@pytest.mark.parametrize("count", [2, 3])
def test_the_highest_order_decides_in_whatever_sequence_they_come_and_whatever_the_clocks(count):
    kinds = "withdrawn", "reinstated", "withdrawn"
    for sequence in itertools.permutations(range(count)):
        (orca := Site("orca")).save(1, 1)
        fields = fields_of([(VARIABLES[0], (DAY, 0), version_at(orca, 1))])
        for rank in sequence:
            other, order = Site(f"site{rank}"), Order(kinds[rank], fields, rank=rank + 1)
            other.apply(
                AddFacts(RunRecord(RUN, orders={other.name: (order,)}), other.name, 9 - rank)
            )
            orca.hear(other)
        assert bool(orca.holds(1)) == (count == 2) and orca.holds(1, 1)


def test_one_order_has_one_name_at_every_site():
    lake, orca, lynx, _ = three_sites()
    orca.save(1, 1)
    lake.copy(orca, lynx, 1)
    lake.withdraw([1], at="kestrel")
    lake.reinstate([1], at="lynx")
    names = [[one.order for one in site.view.stream(NAME).hidings] for site in (orca, lynx)]
    assert set(names[0]) == set(names[1])
    assert [(one.rank, one.site) for one in names[1]] == [(1, "kestrel"), (2, "lynx")]


def test_a_late_withdrawal_follows_a_move_and_spares_what_was_reinstated():
    lake, orca, lynx, _ = three_sites()
    for day in 1, 2:
        orca.save(day, day, members=[0])
    seen = lake.withdraw([1, 2], dry_run=True)
    for day in 1, 2:
        lake.copy(orca, lynx, day)
    asyncio.run(lake.release([1, 2], "orca"))
    orca.apply(Expire(100.0))
    lake.withdraw([2])
    lake.reinstate([2])
    lake.withdraw([1, 2], as_of=seen.snapshot)
    assert (lake.holders(1), lake.holders(2)) == ([], ["lynx"])


@pytest.mark.parametrize("seed", range(36))
@pytest.mark.parametrize("expiries", [(2e9, 5e8), (1e9, 1e9)])
def test_releases_that_race_leave_one_copy_with_the_latest_expiry(seed, expiries):
    lake, orca, lynx, kestrel = three_sites(seed)
    orca.save(1, 1, members=[0])
    lake.copy(orca, lynx, 1, expires=expiries[0])
    lake.copy(orca, kestrel, 1, expires=expiries[1])
    changes, latest = [site.view.last_change(NAME) for site in lake.sites.values()], max(expiries)

    async def extend_at_orca():
        nonlocal latest
        for _ in range(seed % 12):
            await lake.pause()
        if orca.holds(1):
            orca.apply(Lengthen(NAME, 1, 1, latest := 3e9))

    async def race():
        calls = [lake.release([1], name) for name in lake.sites]
        return await asyncio.gather(*calls, extend_at_orca(), return_exceptions=True)

    assert [type(one) for one in asyncio.run(race()) if isinstance(one, Exception)] == [Conflict]
    (left,) = lake.holders(1)
    assert expiry_at(lake.sites[left], 1) == latest
    assert [site.view.last_change(NAME) for site in lake.sites.values()] == changes


def test_a_site_either_keeps_a_field_for_another_or_releases_it():
    fields, steps = (FieldSelection(NAME, ((1, 1),), None),), [Lengthen(NAME, 1, 1, 1e9)]
    for turn in 1, -1:
        (orca := Site("orca")).save(1, 1)
        mark = str(orca.view.mark())
        both = Keep(fields, mark, steps), Release(fields, mark, 2.0, steps)
        assert [orca.apply(record) for record in both[::turn]] == [True, False]


def test_a_release_leaves_replaced_steps_for_their_snapshots():
    lake, orca, lynx, _ = three_sites()
    for attempt in 1, 2:
        before = orca.view.index
        orca.save(1, attempt, members=[0], attempt=attempt)
    lake.copy(orca, lynx, 1)
    assert asyncio.run(lake.release([1], "orca")).fields == 1
    orca.apply(Expire(100.0))
    assert orca.state.locate(0, (DAY, 0), before) and orca.view.count_live_steps() == 1


def test_a_rival_is_withdrawn_with_its_copies_and_the_last_withdrawn_comes_back():
    lake, orca, lynx, kestrel = three_sites()
    orca.save(1, 1)
    orca.save(2, 2)
    lynx.save(1, 1, members=[0])
    lake.copy(orca, kestrel, 1)
    lake.copy(orca, lynx, 1, member=1)
    with pytest.raises(BadRequest, match="date=19700103"):
        lake.withdraw([1, 2], site="orca")
    lake.withdraw([1], site="orca")
    assert lake.withdraw([1], site="orca").hidden == []
    assert (lake.holders(1), lake.holders(1, member=1)) == (["lynx"], ["lynx", "orca"])
    assert lake.reinstate([1]).steps == 0
    lake.withdraw([1])
    lake.reinstate([1])
    assert lake.holders(1) == ["lynx"]
    lake.withdraw([1])
    lake.reinstate([1], site="orca")
    assert (lake.holders(1), lake.holders(1, member=1)) == (["kestrel", "orca"], ["lynx", "orca"])


def test_copies_from_before_format_5_are_known_by_their_bytes():
    lake, orca, lynx, kestrel = three_sites(version=4)
    for day in 1, 2:
        orca.save(day, day, members=[0])
        lake.copy(orca, lynx, day)
    for site in orca, lynx:
        site.withdraw([1], 6)
    for site in orca, lynx, kestrel:
        site.apply(Upgrade(5))
    assert version_at(lynx, 2).origin.untraced and not version_at(orca, 2).origin.untraced
    with pytest.raises(BadRequest, match="release"):
        lake.withdraw([2], site="orca")
    lake.reinstate([1])
    assert lake.holders(1) == ["lynx", "orca"]
    assert asyncio.run(lake.release([1, 2], "orca")).fields == 2


@pytest.mark.xfail(reason="a stream remembers only its last 1,024 expiries", strict=True)
def test_a_stream_knows_after_any_number_of_expiries_that_a_snapshot_lacked_a_step():
    known, snapshot = lifetimes.Lifetimes().plus(np.array([1]), np.array([1]), 2, 2), 3
    for step in range(2, 3 + lifetimes.ROWS_KEPT):
        known = known.plus(np.array([step]), np.array([2 * step]), 2 * step + 1, 2 * step + 1)
    assert not known.may_have_lived(np.array([1]), snapshot).any()


@pytest.mark.parametrize("kept", [3, 1024])
def test_a_stream_knows_which_snapshots_had_its_expired_steps(monkeypatch, kept):
    monkeypatch.setattr(lifetimes, "ROWS_KEPT", kept)
    dice, orca, live = random.Random(1), Site("orca"), {}
    for day in range(1, 16):
        orca.save(day, day)
        orca.apply(Lengthen(NAME, day, day, 1e9 + day + dice.randrange(6)))
        stream = orca.view.stream(NAME)
        live[orca.view.index] = set(stream.readable(None, stream.all_steps()))
        orca.apply(Expire(1e9 + day))
    for entry, step in itertools.product(live, range(1, 16)):
        if not stream.expiry(step):
            is_lost = stream.has_lost_since(entry, np.array([step]))
            assert is_lost == (step in live[entry]) or (is_lost and kept == 3)
