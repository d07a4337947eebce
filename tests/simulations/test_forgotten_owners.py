"""A run's keys keep their project when a site forgets its expired streams."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.catalog import records
from cubelake.errors import BadRequest
from cubelake.gateway.ingest.committing.owners import find_owners
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.runs.owning import Holders
from tests.simulations.paper import NAME, VARIABLES, Site
from tests.simulations.test_between_sites import Catalog


@pytest.mark.parametrize(("projects", "owner"), [(("p", "q"), "p"), (None, "p")])
def test_a_forgotten_run_goes_on_in_its_project(projects, owner):
    (orca := Site("orca")).save(1, 1, owner="p")
    (volume,) = orca.view.volumes
    for record in records.Expire(2e9), records.Drop(volume), records.Forget([NAME]):
        orca.apply(record)
    assert not orca.view.owner_by_name(NAME)
    orca.apply(records.Define(VARIABLES, []))
    field = UploadedField(orca.view.numbers[VARIABLES[0].identity], NAME, (0, 0), None, 1, None)
    registry = SimpleNamespace(
        is_alone=True,
        owners_elsewhere=lambda names: asyncio.sleep(0, Holders()),
        starts_elsewhere=lambda starts: asyncio.sleep(0, {}),
        reserve=lambda runs: asyncio.sleep(0, True),
    )
    summaries = SimpleNamespace(owner_of=lambda name: None)
    found = find_owners(Catalog(orca), registry, summaries, [field], Terms(projects=projects))
    assert asyncio.run(found).project_of(field) == owner


@pytest.mark.parametrize("terms", [Terms(projects=None), Terms(has_rescued=True)])
def test_a_run_that_a_rescue_may_have_lost_names_its_project_though_a_site_is_silent(terms):
    orca = Site("orca")
    orca.state.tables.may_lack_runs = True
    registry = SimpleNamespace(
        is_alone=False,
        owners_elsewhere=lambda names: asyncio.sleep(0, Holders(silent=True, unacquainted=True)),
        starts_elsewhere=lambda starts: asyncio.sleep(0, {}),
    )
    summaries = SimpleNamespace(owner_of=lambda name: None)
    field = UploadedField(0, NAME, (0, 0), None, 1, None)
    with pytest.raises(BadRequest, match="rescue has lost"):
        asyncio.run(find_owners(Catalog(orca), registry, summaries, [field], terms))
