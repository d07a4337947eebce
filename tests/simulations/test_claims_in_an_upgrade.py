"""Before format 6, an upload's claims hid fields by themselves."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.runs.learning import Learner
from cubelake.runs.record import news_since
from tests.simulations.paper import Site
from tests.simulations.test_between_sites import Catalog


def learn(site, other, theirs=None):
    """The site's fields all have the digest `same`. With no `theirs`, the other is silent."""

    async def ask(name, call, work):
        if not theirs:
            raise Unavailable("cut off")
        return dict.fromkeys(range(len(call.fields.which) // 8), theirs)

    catalog, asker = Catalog(site), SimpleNamespace(others=[other.name], ask=ask)
    reader = SimpleNamespace(digests=lambda asked: asyncio.sleep(0, [b"same"] * len(asked)))
    learner = Learner(catalog, asker, reader, SimpleNamespace(spawn=asyncio.create_task), None)
    asyncio.run(learner.learn(news_since(other.record, site.record.seen)))


def test_a_stored_claim_of_format_5_still_hides_what_it_took():
    orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    orca.save(0, 1, attempt=1)
    lynx.save(0, 2, attempt=2)
    orca.hear(lynx)
    orca.upgrade()
    assert not orca.holds(0)


@pytest.mark.parametrize("theirs", [b"same", b"other"])
def test_a_migrated_site_compares_an_upload_of_format_5_before_it_takes_its_restart(theirs):
    orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    orca.save(0, 1, attempt=1)
    lynx.save(0, 2, attempt=2)
    lynx.restart(0, 3, attempt=2)
    orca.upgrade(), lynx.upgrade()
    learn(orca, lynx, theirs)
    assert not orca.record.lacks(lynx.record.seen)
    assert bool(orca.holds(0)) == (theirs == b"same")


def test_an_unheard_takeover_of_format_5_waits_for_its_site_and_a_later_one_hides_nothing():
    orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    for day in 0, 1:
        orca.save(day, 1, attempt=1)
    lynx.save(0, 2, attempt=2)
    orca.upgrade(), lynx.upgrade()
    lynx.save(1, 3, attempt=2)
    learn(orca, lynx)
    assert orca.holds(0) and orca.record.lacks(lynx.record.seen)
    learn(orca, lynx, b"other")
    assert not orca.holds(0) and orca.holds(1) and not orca.record.lacks(lynx.record.seen)


def test_new_steps_go_on_with_claims_that_a_migrated_site_obeys():
    orca, lynx = Site("orca"), Site("lynx", version=5)
    lynx.save(2, 1)
    lynx.upgrade()
    for day, attempt in enumerate([0, 2, None]):
        orca.save(day, 2, attempt=attempt)
    learn(lynx, orca)
    assert lynx.holds(2)
    with pytest.raises(Conflict, match="belongs to attempt 2"):
        lynx.save(1, 3, attempt=1)


def test_a_job_that_passed_supersede_before_the_upgrade_goes_on_with_no_number():
    (orca := Site("orca", version=4)).save(0, 1, attempt=2, restart=True)
    orca.upgrade()
    assert orca.save(1, 2) == 0
    with pytest.raises(Conflict, match="belongs to attempt 2"):
        orca.save(2, 3, attempt=1)
