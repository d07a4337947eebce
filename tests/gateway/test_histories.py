"""What a site's result tells the others of restarts."""

import pytest

from cubelake.errors import Unavailable
from cubelake.gateway.coordinator.histories import Lag, lagging, refuse_two_owners
from cubelake.gateway.reading.calls import Opened, ResultHistory, RunHistory
from cubelake.gateway.reading.packing import pack
from cubelake.gateway.reading.planning.history import history_of
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.protocol.answer import SiteResult
from cubelake.protocol.api import SiteCost
from cubelake.query import parse_request
from cubelake.runs.record import RunName
from tests.simulations.paper import NAME, RUN, Site, date


def test_a_restart_is_told_even_if_the_new_run_has_not_reached_the_days_asked():
    """Another site may still hold the old run's steps for them."""
    orca = Site("orca")
    orca.save(8, 1, restart=True)
    request = parse_request({"expver": NAME, "number": "1", "date": date(10)})
    plan = Planner(orca.view, "orca", request, 100).plan()
    history = history_of(orca.view, orca.view.mark(), request, plan.site_result, plan.past)
    assert [list(run.facts_applied) for run in history.runs] == [["orca"]]


def test_steps_in_doubt_wait_for_an_attempt_though_its_author_delivers_nothing():
    """That attempt may have superseded the steps in doubt."""

    def opened(run, facts_applied):
        history = ResultHistory("1.1", runs=[RunHistory(run, facts_applied, b"")])
        return Opened(pack(SiteResult("site")), SiteCost(), 0, history=history)

    results = {"orca": opened(RunName(NAME, "?p"), {}), "lynx": opened(RUN, {"lynx": 1.0})}
    with pytest.raises(Unavailable, match="without knowing its project"):
        refuse_two_owners(results, parse_request({"expver": NAME}))


def test_a_site_that_delivers_a_joined_run_must_have_heard_of_its_attempts():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1)
    lynx.save(1, 2, attempt=1)
    request = parse_request({"expver": f"{NAME}/0002", "join": "expver", "number": "1"})

    def opened(site):
        plan = Planner(site.view, site.name, request, 100).plan()
        history = history_of(site.view, site.view.mark(), request, plan.site_result, plan.past)
        return Opened(pack(plan.site_result), SiteCost(), 0, history=history)

    assert lagging({"orca": opened(orca), "lynx": opened(lynx)}) == {"orca": [Lag(RUN, "lynx")]}
