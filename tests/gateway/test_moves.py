"""Which results are in question once fields have gone at another site, and which still stand."""

import pytest

from cubelake.gateway.coordinator import moves
from cubelake.gateway.reading.calls import ResultHistory
from cubelake.protocol.answer import SeriesRows, SiteResult
from tests.query.lake import as_moments, every, variable

DAYS = every("2000-01-01", 6)


def result(site, live, gone=()):
    timelines = [as_moments([DAYS[day] for day in days]).pack() for days in (live, gone)]
    return SiteResult(site, [SeriesRows(variable(), "run", 0, 1, 0, 0)], timelines)


@pytest.mark.parametrize(
    ("live", "gone", "has_gained"),
    [
        pytest.param([3, 4], [], False, id="nothing changed"),
        pytest.param([3, 4, 5], [], False, id="the run went on"),
        pytest.param([4], [3], False, id="a day was withdrawn"),
        pytest.param([1, 3, 4], [], False, id="a day came that its source still gave"),
        pytest.param([0, 3, 4], [], True, id="a day moved here"),
        pytest.param([3, 4], [0], True, id="a day moved here and on"),
    ],
)
def test_a_result_stands_unless_its_site_has_since_got_a_day_that_is_gone(live, gone, has_gained):
    results = [result("orca", [1, 2], [0]), result("lynx", [3, 4])]
    assert moves.has_gained(result("lynx", live, gone), results) == has_gained


@pytest.mark.parametrize(("seen", "asked"), [("7.a", []), ("6.a", ["lynx"]), ("90.b", ["lynx"])])
def test_a_result_is_in_question_unless_the_others_losses_were_known_before(seen, asked):
    known = {}
    moves.learn(known, "orca", ResultHistory(seen))
    histories = {"orca": ResultHistory("9.a", last_gone=7), "lynx": ResultHistory("3.c")}
    assert moves.in_question(histories, dict.fromkeys(histories, known)) == asked
