import numpy as np

from cubelake.gateway.coordinator.judging import Evidence, rule
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.delivery import deliveries
from cubelake.query import Schedule, Verdict, parse_request
from cubelake.query.completeness.gaps import Gap, with_gaps


def test_an_unreachable_field_takes_its_step_and_a_lost_one_only_itself():
    days = Moments(np.arange(3) * 86400, np.zeros(3, np.int64)).pack()
    series = [
        SeriesRows(Variable({"param": param, "gridspec": "g"}, ("date",)), stream, 1, 0, 0, 3 * at)
        for at, (param, stream) in enumerate([("1", "a"), ("2", "a"), ("3", "b")])
    ]
    site_result = SiteResult("orca", series, [b"", days], rows={"g": 9})
    gaps = [
        Gap("g", np.array([0, 1]).tobytes(), "lost"),
        Gap("g", np.array([2, 1]).tobytes(), "unreachable"),
    ]
    verdict = with_gaps(Verdict([], [], []), [site_result], {"orca": gaps})
    assert [(one.reason, one.key, one.count) for one in verdict.missing] == [
        ("lost", {"param": "1", "date": "19700101"}, 1),
        ("unreachable", {"param": "1/2", "date": "19700103"}, 2),
    ]
    beside_silent = with_gaps(Verdict([], [], []), [site_result], {"orca": gaps}, ["lynx"])
    assert [(one.reason, one.key, one.site) for one in beside_silent.missing[2:]] == [
        ("unreachable", one.key, "lynx") for one in verdict.missing
    ]
    rows = [own.rows.tolist() for own in deliveries([site_result], verdict.omitted)]
    assert rows == [[1], [3, 4], [6, 7, 8]]


def test_what_one_site_cannot_read_is_also_unreachable_at_a_silent_one():
    key = {"param": "167", "gridspec": "g"}
    days = Moments(np.arange(2) * 86400, np.zeros(2, np.int64)).pack()
    site_result = SiteResult(
        "orca", [SeriesRows(Variable(key, ("date",)), "a", 1, 0, 0, 0)], [b"", days]
    )
    site_result.rows, site_result.cadences = {"g": 2}, [Schedule.of(Moments.unpack(days)).pack()]
    gaps = {"orca": [Gap("g", np.array([1, 1]).tobytes(), "unreachable")]}
    request = parse_request({"param": "167", "date": "19700101/19700102"})
    ruling = rule(
        Evidence(request, False, [site_result], ["lynx"], gaps), {"lynx": []}, {"lynx": 0.0}
    )
    assert [(one.site, one.key["date"]) for one in ruling.missing] == [
        ("orca", "19700102"),
        ("lynx", "19700102"),
    ]
