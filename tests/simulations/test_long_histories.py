"""A step, a read and a new subscription run no more Python after a long history than at first.

Work is counted as lines run. What NumPy does within one call is not counted.
"""

import sys

import pytest

from cubelake.catalog.records import Commit, Lengthen
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.gateway.reading.planning.history import history_of
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.sources import SourceReader, names_of
from cubelake.model.field import Variable
from cubelake.query import parse_request
from tests.simulations.paper import NAME, Site, date

HISTORY, EARLY, START, BATCH = 10_000, 100, 20_000, 50


def restart(site, number):
    """Each goes back by a step, in turn with `restart` and with only a number."""
    site.save(START + (number - 1) // 2, number, restart=number % 2, attempt=2 * number)


def restart_in_place(site, number):
    site.save(START, number, restart=True)


def withdraw(site, number):
    """A step and its withdrawal: in turn of one member, and of all."""
    site.save(START + number, number)
    site.withdraw([START + number], number, **({"number": 1} if number % 2 else {}))


def backfill(site, number):
    site.save(START - number, number)


def lines_run(work):
    count = 0

    def trace(frame, event, argument):
        nonlocal count
        count += event == "line"
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
    return count


def read(site):
    request = parse_request({"expver": NAME, "date": f"{date(START - 5)}/to/{date(START + 5)}"})
    plan = Planner(site.view, site.name, request, 10**6).plan()
    history_of(site.view, site.view.mark(), request, plan.site_result, plan.past)
    assert sum(plan.site_result.rows.values())


def subscribe(site):
    followed = Followed(request=parse_request({"expver": NAME}))
    (name,) = names_of(site.view, followed)
    for in_full in False, True:
        source = SourceReader(site.view, followed, in_full=in_full).read(name, Bookmark(), BATCH)
        assert len(source.entries) == BATCH


def costs(site, change, number):
    subscribe(site)  # A gateway reads each change once, for all its subscribers.
    return {
        "step": lines_run(lambda: change(site, number)),
        "read": lines_run(lambda: read(site)),
        "subscription": lines_run(lambda: subscribe(site)),
    }


class History:
    """Several tests each add a part, since the whole takes minutes."""

    def __init__(self, change):
        self.change, self.orca, self.lynx = change, Site("orca"), Site("lynx")
        self.lynx.save(START - 5, 0.5)
        self.length, self.first = 0, {}

    def lengthen(self, length):
        """Returns what its last step cost."""
        for number in range(self.length + 1, length + 1):
            if number == EARLY:
                self.first = costs(self.orca, self.change, number)
            elif number == length:
                lines = lines_run(lambda: self.change(self.orca, length))
            else:
                self.change(self.orca, number)
            if number < HISTORY // 2 and number % 10 == 0:  # After that, the other site is silent.
                self.lynx.hear(self.orca)
        self.length = length
        return lines


@pytest.fixture(scope="module", params=[restart, restart_in_place, withdraw, backfill])
def history(request):
    return History(request.param)


@pytest.mark.parametrize("length", [4000, 6500, 8500])
def test_no_step_on_the_way_costs_more_than_twice_as_much(history, length):
    assert history.lengthen(length) <= 2 * history.first["step"]


def test_nothing_costs_more_than_twice_as_much(history):
    history.lengthen(HISTORY)
    change, orca, lynx, first = history.change, history.orca, history.lynx, history.first
    pages = []
    while lynx.record.lacks(orca.record.seen):
        pages.append(lines_run(lambda: lynx.hear(orca, 50)))
    assert max(pages, default=0) <= 2 * min(pages[:-1], default=0)
    last = costs(orca, change, HISTORY + 2)
    assert all(last[what] <= 2 * first[what] for what in first), (first, last)


def with_a_step_saved_by_levels(count):
    keys = [{"expver": NAME, "levelist": str(n), "param": "130"} for n in range(count + 1)]
    orca = Site("orca", variables=[Variable(k | {"gridspec": "g"}, ("date",)) for k in keys])
    for level in range(count):
        orca.save(START, level, members=[level])
    return orca


def test_an_upload_costs_little_for_each_earlier_upload_of_its_step():
    def lines(count):
        orca = with_a_step_saved_by_levels(count)
        return lines_run(lambda: orca.save(START, count, members=[count]))

    assert lines(100) <= 5 * lines(10)


def test_an_extension_costs_each_upload_of_a_step_no_more_if_there_are_many():
    def lines_for_each(count):
        orca = with_a_step_saved_by_levels(count)
        streams = list(orca.state.tables.streams.values())
        assert len(streams) == count
        extension = Commit([], [Lengthen(one.name, 1, 1, 2e9) for one in streams], {})
        lines = lines_run(lambda: orca.apply(extension))
        assert {one.next_expiry for one in streams} == {2e9}
        return lines / count

    assert lines_for_each(60) <= 2 * lines_for_each(6)
