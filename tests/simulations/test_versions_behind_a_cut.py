"""Whether a withdrawn field comes back, if a site that could not be told has saved its key too."""

import itertools

import pytest

from cubelake.catalog.records import Drop, Expire, Forget, Upgrade
from cubelake.catalog.rules import forgetting
from cubelake.errors import Conflict, Unavailable
from tests.simulations.paper import NAME, Site
from tests.simulations.paper_lake import Lake


def expire(lake, lynx):
    lynx.apply(Expire(2e9))


def forget(lake, lynx):
    for record in Expire(2e9), Drop(1), Forget([NAME]):
        lynx.apply(record)
    assert not lynx.view.stream(NAME)


def lose(lake, lynx):
    lake.lose(lynx, 1)


def withdraw(lake, lynx):
    lake.withdraw([1])


@pytest.mark.parametrize("site", [None, "orca"])
@pytest.mark.parametrize("clock", [0.5, 99])
@pytest.mark.parametrize("fate", [expire, forget, lose, withdraw])
def test_a_later_version_keeps_it_out_whatever_its_fate_and_its_clock(fate, clock, site):
    lake = Lake(orca := Site("orca"), lynx := Site("lynx"))
    orca.save(1, 1)
    lake.withdraw([1])
    lynx.save(1, clock)
    fate(lake, lynx)
    lake.reinstate([1], site)
    assert not orca.holds(1)


@pytest.mark.parametrize("fate", [expire, forget, withdraw])
def test_an_earlier_version_keeps_nothing_out(fate):
    lake = Lake(orca := Site("orca"), lynx := Site("lynx"))
    lynx.save(1, 99)
    fate(lake, lynx)
    orca.save(1, 1)
    lake.withdraw([1])
    lake.reinstate([1])
    assert lake.holders(1) == ["orca"]


def test_a_lost_rival_keeps_it_out_and_a_lost_copy_comes_back_with_it():
    lake = Lake(orca := Site("orca"), lynx := Site("lynx"))
    for day in 1, 2:
        orca.save(day, day, members=[0])
    lynx.save(1, 1, members=[0])
    lake.copy(orca, lynx, 2)
    lake.withdraw([1], site="orca")
    for day in 1, 2:
        lake.lose(lynx, day)
    lake.withdraw([2])
    lake.reinstate([1, 2])
    assert (lake.holders(1), lake.holders(2)) == (["lynx"], ["lynx", "orca"])


def test_the_only_sound_version_is_not_withdrawn_in_favour_of_one_that_cannot_be_compared():
    lake = Lake(orca := Site("orca"), lynx := Site("lynx"))
    for site in orca, lynx:
        site.save(1, 1, members=[0])
    lake.lose(lynx, 1)
    with pytest.raises(Unavailable, match="cannot tell whether lynx has other bytes"):
        lake.withdraw([1], site="orca")
    assert lake.holders(1) == ["lynx", "orca"]


def test_a_version_that_its_site_has_yet_to_hide_keeps_nothing_out():
    lake = Lake(orca := Site("orca"), lynx := Site("lynx"))
    lynx.save(1, 1, attempt=1)
    orca.save(1, 2, attempt=2, restart=True)
    orca.withdraw([1], 3)
    lake.reinstate([1])
    assert lake.holders(1) == ["orca"]


@pytest.fixture
def older():
    """In format 4, Orca has saved a step at time 1, and withdrawn it at 2."""
    (orca := Site("orca", version=4)).save(1, 1)
    orca.withdraw([1], 2)
    return orca, Site("lynx", version=4)


@pytest.mark.parametrize("saved_in", [4, 5])
def test_the_caller_chooses_if_a_withdrawal_of_format_4_may_have_had_a_successor(older, saved_in):
    orca, lynx = older
    lynx.apply(Upgrade(saved_in))
    lynx.save(1, 3)
    lynx.apply(Expire(2e9))
    for site in older:
        site.apply(Upgrade(5))
    lake = Lake(orca, lynx)
    with pytest.raises(Conflict, match="Choose one with `site`: orca"):
        lake.reinstate([1])
    assert not orca.holds(1) and lake.reinstate([1], "orca").steps == 1


@pytest.mark.parametrize("behind_a_cut", [True, False])
def test_a_site_forgets_no_version_that_may_be_such_a_successor(older, monkeypatch, behind_a_cut):
    monkeypatch.setattr(forgetting, "SPENT_KEPT", 1)
    monkeypatch.setattr(forgetting, "FORGOTTEN_AT_ONCE", 1)
    orca, lynx = older
    for day in 1, 0:  # Each has a stream of its own.
        lynx.save(day, 4 - day, sees_others=not behind_a_cut)
    lynx.hear(orca)
    for record in Expire(2e9), Drop(1), Drop(2):
        lynx.apply(record)
    assert bool(forgetting.due(lynx.state)) != behind_a_cut


@pytest.mark.parametrize("moment", range(24))
def test_an_older_withdrawal_is_not_undone_beside_a_key_that_is_saved_meanwhile(moment):
    lake = Lake(orca := Site("orca", version=4), lynx := Site("lynx", version=4))
    orca.save(1, 1)
    orca.withdraw([1], 2)
    lynx.hear(orca)
    for site in orca, lynx:
        site.apply(Upgrade(5))
    pauses = itertools.count()

    async def save_once():
        if next(pauses) == moment:
            orca.hear(lynx)
            if not orca.holds(1):
                lynx.save(1, 60)

    lake.pause = save_once
    lake.reinstate([1], at="lynx")
    orca.hear(lynx)
    assert len(lake.holders(1)) == 1
