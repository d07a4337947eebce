"""Before format 4, a site takes every claim as one that hides what lower attempts saved."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.catalog.records import Upgrade
from cubelake.errors import Unavailable
from cubelake.gateway.simulations.calls import Held, Run, Surveyed
from cubelake.gateway.simulations.comparing import Comparer
from cubelake.gateway.simulations.reconciling import Reconciler
from cubelake.model.moments import DAY
from tests.simulations.paper import NAME, Site
from tests.simulations.test_between_sites import UNHEARD, Catalog


@pytest.mark.parametrize("version", [3, 4])
def test_an_unnamed_upload_claims_no_step_that_a_silent_older_site_may_have_saved(version):
    orca = Site("orca", version=version)
    orca.save(0, 1, attempt=2)
    with pytest.raises(Unavailable, match="being upgraded"):
        orca.save(1, 2, beside_older=True)
    assert orca.save(1, 3, sees_others=True) == 2


def test_a_restart_goes_on_while_an_older_site_is_silent():
    orca = Site("orca")
    assert orca.save(0, 1, beside_older=True) == 0
    assert orca.save(0, 2, restart=True, beside_older=True) == 1
    assert orca.save(1, 3, beside_older=True) == 1


def look_from_a_new_gateway(orca, answers):
    """Returns a look for one day's step. Lynx is cut off once it has given its answers."""

    async def ask(site, call, work=0.0):
        if not answers:
            raise Unavailable("lynx is cut off")
        return answers.pop()

    asker = SimpleNamespace(others=["lynx"], ask=ask, reads=lambda site, version: version < 4)
    catalog, gateways = Catalog(orca), SimpleNamespace(site="orca", by_site={"lynx": []})
    catalog.format = 4
    comparer = Comparer(catalog, gateways, asker, 0, 0, UNHEARD)

    async def silent_at(day):
        keys = {Run(NAME, None): [(0, (day * DAY, 0))]}
        found = await comparer.look_elsewhere(keys, False, False)
        return found.silent, found.perhaps_older

    return lambda day: asyncio.run(silent_at(day))


def test_an_older_site_counts_as_silent_before_its_cut_is_noticed():
    (orca := Site("orca")).save(0, 1, attempt=2)
    look = look_from_a_new_gateway(orca, [Surveyed([Held(False, False, None)], [], 3)])
    assert [look(1), look(2)] == [([], set()), (["lynx"], {"lynx"})]


def test_an_older_site_is_known_to_be_so_after_a_gateway_restarts():
    orca, answers = Site("orca"), [Surveyed([Held(False, False, None)], [], 3)]
    orca.save(0, 1, attempt=2)
    look_from_a_new_gateway(orca, answers)(1)
    assert look_from_a_new_gateway(orca, answers)(2) == (["lynx"], {"lynx"})


def test_a_site_counts_as_older_from_this_ones_upgrade_until_it_answers_in_the_new_format():
    (orca := Site("orca", version=3)).save(0, 1, attempt=2)
    orca.apply(Upgrade(4))
    assert look_from_a_new_gateway(orca, [])(1) == (["lynx"], {"lynx"})
    look_from_a_new_gateway(orca, [Surveyed([Held(False, False, None)], [], 4)])(1)
    assert look_from_a_new_gateway(orca, [])(1) == (["lynx"], set())


def test_an_idle_site_learns_that_another_has_been_upgraded():
    (orca := Site("orca", version=3)).save(0, 1, attempt=2)
    orca.apply(Upgrade(4))
    formats = [3, 3, 4]

    async def ask(site, call, work=0.0):
        return Surveyed([Held(False, False, None)] * len(call.spans), [], formats.pop(0))

    catalog, gateways = Catalog(orca), SimpleNamespace(site="orca", leads=lambda: True)
    catalog.format, catalog.ready = 4, True
    comparer = Comparer(catalog, gateways, SimpleNamespace(others=["lynx"], ask=ask), 0, 0, UNHEARD)
    reconciler = Reconciler(catalog, gateways, SimpleNamespace(here="orca"), 0, comparer)
    for _ in range(5):
        asyncio.run(reconciler.look_for_rivals())
    assert look_from_a_new_gateway(orca, [])(1) == (["lynx"], set())
