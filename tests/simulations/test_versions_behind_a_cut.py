"""Whether a withdrawn field comes back, if a site that could not be told has saved its key too."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.catalog.records import Drop, Expire, Upgrade
from cubelake.catalog.rules import forgetting
from cubelake.catalog.simulations.stamps import STAMPS_KEPT
from cubelake.gateway.simulations import reinstating
from cubelake.gateway.simulations.reinstating import VersionChooser
from tests.simulations.paper import Site
from tests.simulations.test_between_sites import Catalog, Reader, Routes


@pytest.fixture
def sites():
    """Orca has saved a step at time 1, and withdrawn it at 2."""
    (orca := Site("orca")).save(1, 1)
    orca.withdraw([1], 2)
    return orca, Site("lynx")


def returns_at_orca(sites, reinstating=("orca",)):
    (order,) = sites[0].order("reinstate", [1], 5).facts.withdrawals["orca"]
    catalog = Catalog(sites[0])
    catalog.format = 4
    asker = SimpleNamespace(others=["lynx"], ask=Routes(sites).ask, reads=lambda *_: True)
    chooser = VersionChooser(catalog, asker, Reader(sites[0]), "orca")
    return bool(asyncio.run(chooser.unrivalled([*order.fields], [*reinstating])))


@pytest.mark.parametrize(("saved_at", "returns"), [(1.5, True), (3, False)])
def test_reinstating_at_one_site_yields_only_to_a_version_saved_since(sites, saved_at, returns):
    sites[1].save(1, saved_at)
    sites[1].withdraw([1], 4)
    assert returns_at_orca(sites) == returns


@pytest.mark.parametrize("reinstating", [["orca"], ["orca", "lynx"]])
@pytest.mark.parametrize("version", [3, 4])
def test_a_later_version_counts_once_it_has_expired_and_lost_its_stamp(sites, version, reinstating):
    lynx = Site("lynx", version=version)
    lynx.save(0, 0.5, sees_others=True)
    for day in range(1, 2 * STAMPS_KEPT):
        lynx.save(day, 2 + day, sees_others=day > 1)
    lynx.apply(Expire(2e9))
    lynx.apply(Upgrade(4))
    assert not returns_at_orca((sites[0], lynx), reinstating)


@pytest.mark.parametrize("behind_a_cut", [True, False])
def test_an_earlier_version_that_has_expired_keeps_nothing_out(sites, behind_a_cut):
    lynx = sites[1]
    lynx.save(0, 0.1, sees_others=True)
    lynx.save(1, 0.5, sees_others=not behind_a_cut)
    for day in range(2, 2 * STAMPS_KEPT):
        lynx.save(day, 2 + day, sees_others=True)
    lynx.apply(Expire(2e9))
    assert returns_at_orca(sites)


@pytest.mark.parametrize(("saved_at", "returns"), [(1.5, True), (3, False)])
def test_a_lost_version_counts_if_it_was_saved_since(sites, monkeypatch, saved_at, returns):
    async def digests(reader, addresses):
        return [b"sound" if reader._site.name == "orca" else None] * len(addresses)

    monkeypatch.setattr(Reader, "digests", digests)
    monkeypatch.setattr(reinstating, "are_same", lambda *_: asyncio.sleep(0, {}))
    sites[1].save(1, saved_at)
    assert returns_at_orca(sites) == returns


@pytest.mark.parametrize("behind_a_cut", [True, False])
def test_a_site_forgets_no_version_that_may_be_a_successor(sites, monkeypatch, behind_a_cut):
    monkeypatch.setattr(forgetting, "SPENT_KEPT", 1)
    monkeypatch.setattr(forgetting, "FORGOTTEN_AT_ONCE", 1)
    orca, lynx = sites
    for day in 1, 0:  # Each has a stream of its own.
        lynx.save(day, 4 - day, sees_others=not behind_a_cut)
    lynx.hear(orca)
    for record in Expire(2e9), Drop(1), Drop(2):
        lynx.apply(record)
    assert bool(forgetting.due(lynx.state)) != behind_a_cut
