"""What format 4 published by name, and whose runs it forgot, is in the records of format 5."""

from cubelake.catalog import records
from cubelake.catalog.runs.publications import SingleRun
from cubelake.gateway.ingest.committing.steps import appends_for, number_steps
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.model.field import Variable
from cubelake.model.moments import DAY
from cubelake.runs.record import RunName, RunRecord
from tests.simulations.paper import NAME, Site

FORECAST = Variable(
    {"class": "od", "type": "fc", "param": "167", "gridspec": "g"}, ("date", "time", "step")
)


def save(site, name, day):
    volume = site.apply(records.Open(["n"], "g", 0))
    field = UploadedField(0, name, (day * DAY, 0), (volume, 0, 0), 1, None)
    appends = appends_for(number_steps(site.view, [field], Terms(), set()), 1e9)
    ownership = records.Ownership({name: records.Owner("p")})
    assert site.apply(records.Commit(appends, [], {volume: 1}, ownership=ownership))


def publish(site, default_name, name):
    site.apply(records.Learn(RunRecord(RunName(default_name, "p"), published=frozenset([name]))))


def open_names(site):
    return [*filter(site.view.narrowed(()).may_see, ("first", "second"))]


def test_a_run_that_was_half_published_opens_whole():
    site = Site("orca", version=4)
    save(site, "first", 1)
    save(site, "second", 2)
    publish(site, NAME, "first")
    assert open_names(site) == ["first"]
    site.apply(records.Upgrade(5))
    assert open_names(site) == ["first", "second"]


def test_only_the_forecasts_under_a_published_name_are_published():
    site = Site("orca", variables=[FORECAST], version=4)
    for day, name in enumerate(["first", "second", "first"]):
        save(site, name, day)
    publish(site, "od", "first")
    site.apply(records.Upgrade(5))
    published = [site.view.is_published("p", SingleRun("od", day * DAY)) for day in range(4)]
    assert published == [True, False, True, False] and open_names(site) == ["first"]


def test_a_forgotten_private_run_gets_its_record_back():
    site = Site("orca", version=4)
    save(site, NAME, 1)
    (volume,) = site.view.volumes
    for record in records.Close([volume]), records.Expire(2e9), records.Drop(volume):
        site.apply(record)
    site.apply(records.Forget([NAME]))
    assert not site.view.recorded_owners(NAME)
    site.apply(records.Upgrade(5))
    assert site.view.recorded_owners(NAME) == ["p"]
