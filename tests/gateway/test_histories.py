"""What a site's result tells the others of restarts."""

from cubelake.gateway.reading.planning.history import history_of
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.query import parse_request
from tests.simulations.paper import NAME, Site, date


def test_a_restart_is_told_even_if_the_new_run_has_not_reached_the_days_asked():
    """Another site may still hold the old run's steps for them."""
    orca = Site("orca")
    orca.save(8, 1, restart=True)
    request = parse_request({"expver": NAME, "number": "1", "date": date(10)})
    plan = Planner(orca.view, "orca", request, 100).plan()
    history = history_of(orca.view, orca.view.mark(), request, plan.site_result, plan.past)
    assert [list(run.heeded) for run in history.runs] == [["orca"]]
