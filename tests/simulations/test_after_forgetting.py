"""A run that goes on after its site has forgotten its streams is still the same run."""

import asyncio
from types import SimpleNamespace

from cubelake.catalog import records
from cubelake.errors import CubelakeError
from cubelake.gateway.ingest.committing.owners import find_owners
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.runs.owning import FindOwners, Holder, Holders, Registry
from cubelake.query.parse.schedules import read_schedule
from cubelake.runs import schedules
from cubelake.runs.record import RunName, RunRecord
from tests.simulations.paper import NAME, RUN, VARIABLES, Site
from tests.simulations.test_between_sites import Catalog


def forget(site):
    (volume,) = site.view.volumes
    for record in records.Expire(2e9), records.Drop(volume), records.Forget([NAME]):
        site.apply(record)
    site.apply(records.Define(VARIABLES, []))


def owner_for(site, projects, holders=None):
    """Of an upload that names no project, by a writer in these. None if it is refused."""
    field = UploadedField(site.view.numbers[VARIABLES[0].identity], NAME, (0, 0), None, 1, None)
    registry = SimpleNamespace(
        is_alone=True,
        owners_elsewhere=lambda names: asyncio.sleep(0, holders or Holders()),
        reserve=lambda runs: asyncio.sleep(0, True),
    )
    summaries = SimpleNamespace(owner_of=lambda name: None)
    found = find_owners(Catalog(site), registry, summaries, [field], Terms(projects=projects))
    try:
        return asyncio.run(found).project_of(field)
    except CubelakeError:
        return None


def test_an_outsiders_upload_does_not_open_a_forgotten_runs_later_steps():
    (orca := Site("orca")).save(1, 1, owner="p")
    forget(orca)
    assert [owner_for(orca, own) for own in ((), ("q",), ("p",))] == [None, None, "p"]


def test_a_site_that_first_hears_of_a_forgotten_run_keeps_its_keys_behind_a_cut():
    (orca := Site("orca")).save(1, 1, owner="p")
    forget(orca)
    (lynx := Site("lynx")).apply(records.Learn(orca.view.record(RunName(NAME, "p"))))
    assert [owner_for(lynx, own, Holders(silent=True)) for own in ((), ("p",))] == [None, "p"]


def test_open_data_under_a_forgotten_runs_keys_elsewhere_does_not_open_it():
    (orca := Site("orca")).save(1, 1, owner="p")
    forget(orca)
    assert owner_for(orca, ("p",), Holders({NAME: [Holder("", [])]})) == "p"


def test_a_site_tells_others_whose_keys_it_has_forgotten():
    (orca := Site("orca")).save(1, 1, owner="p")
    forget(orca)
    registry = Registry(Catalog(orca), None, SimpleNamespace(site="orca"), None, None)
    found = asyncio.run(registry.handlers[FindOwners](FindOwners([NAME]), b""))
    assert found[NAME].project == "p"


def test_a_forgotten_run_keeps_its_declared_schedule():
    orca = Site("orca")
    declared = schedules.pack([schedules.Order(1.0, {}, read_schedule("every=1d"))])
    orca.save(1, 1, sees_others=True)
    orca.apply(records.AddFacts(RunRecord(RUN, schedule=declared), "orca", 1.0))
    forget(orca)
    assert orca.record.schedule == declared
