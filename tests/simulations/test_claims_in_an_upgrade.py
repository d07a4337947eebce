"""Before format 5, a site takes every claim as one on whole steps."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.catalog.older_formats import format_needed
from cubelake.catalog.records import Learn, Upgrade
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.calls import Held, Occupants, Run, Surveyed
from cubelake.gateway.simulations.comparing import Comparer, Elsewhere
from cubelake.gateway.simulations.reconciling import Reconciler
from cubelake.gateway.writing.committing.claiming import Likeness, RunUpload
from cubelake.gateway.writing.fields import Terms, UploadedField
from cubelake.model.moments import DAY, Moments
from cubelake.simulations.attempts import member_of
from tests.simulations.paper import NAME, VARIABLES, Site
from tests.simulations.test_between_sites import Catalog

BESIDE_OLDER = pytest.mark.parametrize(("version", "beside_older"), [(4, False), (5, True)])


@BESIDE_OLDER
def test_new_steps_go_on_with_claims_that_an_older_site_can_read(version, beside_older):
    orca, lynx = Site("orca", version=version), Site("lynx", version=4)
    lynx.save(2, 1)
    for day, attempt in enumerate([0, 2, None]):
        orca.save(day, 2, attempt=attempt, beside_older=beside_older)
    assert format_needed(Learn(orca.record)) == 4
    lynx.hear(orca)
    assert lynx.holds(2)
    with pytest.raises(Conflict, match="belongs to attempt 2"):
        lynx.save(1, 3, attempt=1)


@BESIDE_OLDER
def test_a_saved_step_passes_to_no_other_attempt_until_the_upgrade_ends(version, beside_older):
    (orca := Site("orca", version=version)).save(0, 1, attempt=1, beside_older=beside_older)
    with pytest.raises(Unavailable, match="until every site is upgraded"):
        orca.save(0, 2, attempt=2, beside_older=beside_older)
    orca.apply(Upgrade(5))
    assert orca.save(0, 3, attempt=2) == 2


@BESIDE_OLDER
def test_no_attempt_claims_a_whole_step_that_a_silent_site_may_have(version, beside_older):
    orca, other = Site("orca", version=version), Site("elsewhere", version=4)
    other.save(0, 1)
    orca.hear(other)
    with pytest.raises(Unavailable, match="until every site is upgraded"):
        orca.save(0, 2, attempt=1, beside_older=beside_older)


def test_a_rerun_waits_for_an_older_site_that_does_not_tell_a_steps_fields():
    orca, run, step = Site("orca", version=4), Run(NAME, None), (DAY, 0)
    unknown = Occupants(member_of(VARIABLES[0]), Moments.of([step]).pack(), None)
    upload = RunUpload(
        orca.view, run, [UploadedField(0, NAME, step, None, 1, None)], Terms(attempt=2)
    )
    with pytest.raises(Unavailable, match="until every site is upgraded"):
        upload.judge(Likeness({(0, step)}, set()), Elsewhere(occupants={run: [unknown]}))


def test_a_job_that_passed_supersede_before_the_upgrade_goes_on_with_no_number():
    (orca := Site("orca", version=4)).save(0, 1, attempt=2, restart=True)
    orca.apply(Upgrade(5))
    assert orca.save(1, 2) == 0
    with pytest.raises(Conflict, match="belongs to attempt 2"):
        orca.save(2, 3, attempt=1)


def look_from_a_new_gateway(orca, answers):
    """Returns a look for one day's step. Lynx is cut off once it has given its answers."""

    async def ask(site, call, work=0.0):
        if not answers:
            raise Unavailable("lynx is cut off")
        return answers.pop()

    asker = SimpleNamespace(others=["lynx"], ask=ask, reads=lambda site, version: version < 5)
    catalog, gateways = Catalog(orca), SimpleNamespace(site="orca", by_site={"lynx": []})
    catalog.format = 5
    comparer = Comparer(catalog, gateways, asker, 0, 0)

    async def silent_at(day):
        keys = {Run(NAME, None): [(0, (day * DAY, 0))]}
        found = await comparer.look_elsewhere(keys, False, False)
        return found.silent, set(found.not_upgraded).intersection(found.silent)

    return lambda day: asyncio.run(silent_at(day))


def test_an_older_site_counts_as_silent_before_its_cut_is_noticed():
    (orca := Site("orca")).save(0, 1, attempt=2)
    look = look_from_a_new_gateway(orca, [Surveyed([Held(False, False, None)], [], 4)])
    assert [look(1), look(2)] == [([], set()), (["lynx"], {"lynx"})]


def test_an_older_site_is_known_to_be_so_after_a_gateway_restarts():
    orca, answers = Site("orca"), [Surveyed([Held(False, False, None)], [], 4)]
    orca.save(0, 1, attempt=2)
    look_from_a_new_gateway(orca, answers)(1)
    assert look_from_a_new_gateway(orca, answers)(2) == (["lynx"], {"lynx"})


def test_a_site_counts_as_older_from_this_ones_upgrade_until_it_answers_in_the_new_format():
    (orca := Site("orca", version=4)).save(0, 1, attempt=2)
    orca.apply(Upgrade(5))
    assert look_from_a_new_gateway(orca, [])(1) == (["lynx"], {"lynx"})
    look_from_a_new_gateway(orca, [Surveyed([Held(False, False, None)], [], 5)])(1)
    assert look_from_a_new_gateway(orca, [])(1) == (["lynx"], set())


def test_an_idle_site_learns_that_another_has_been_upgraded():
    (orca := Site("orca", version=4)).save(0, 1, attempt=2)
    orca.apply(Upgrade(5))
    formats = [4, 4, 5]

    async def ask(site, call, work=0.0):
        return Surveyed([Held(False, False, None)] * len(call.spans), [], formats.pop(0))

    catalog, gateways = Catalog(orca), SimpleNamespace(site="orca", leads=lambda: True)
    catalog.format, catalog.ready = 5, True
    comparer = Comparer(catalog, gateways, SimpleNamespace(others=["lynx"], ask=ask), 0, 0)
    reconciler = Reconciler(catalog, gateways, SimpleNamespace(here="orca"), 0, comparer)
    for _ in range(5):
        asyncio.run(reconciler.look_for_rivals())
    assert look_from_a_new_gateway(orca, [])(1) == (["lynx"], set())
