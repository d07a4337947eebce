"""Whether a withdrawn field comes back, if a site that could not be told has saved its key too."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.catalog.records import Expire
from cubelake.gateway.simulations.reinstating import VersionChooser
from tests.simulations.paper import Site
from tests.simulations.test_between_sites import Catalog, Reader, Routes


@pytest.fixture
def sites():
    """Orca has saved a step at time 1, and withdrawn it at 2."""
    (orca := Site("orca")).save(1, 1)
    orca.withdraw([1], 2)
    return orca, Site("lynx")


def returns_at_orca(sites):
    (order,) = sites[0].order("reinstate", [1], 5).facts.withdrawals["orca"]
    catalog = Catalog(sites[0])
    catalog.format = 4
    asker = SimpleNamespace(others=["lynx"], ask=Routes(sites).ask, reads=lambda *_: True)
    chooser = VersionChooser(catalog, asker, Reader(sites[0]), "orca")
    return bool(asyncio.run(chooser.unrivalled([*order.fields], ["orca"])))


@pytest.mark.parametrize(("saved_at", "returns"), [(1.5, True), (3, False)])
def test_reinstating_at_one_site_yields_only_to_a_version_saved_since(sites, saved_at, returns):
    sites[1].save(1, saved_at)
    sites[1].withdraw([1], 4)
    assert returns_at_orca(sites) == returns


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="expired bytes cannot be compared")
def test_reinstating_at_one_site_yields_to_a_later_version_that_has_expired(sites):
    sites[1].save(1, 3)
    sites[1].apply(Expire(2e9))
    assert not returns_at_orca(sites)
