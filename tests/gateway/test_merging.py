"""One order of several sites' logs, when a run that moved is restarted."""

import itertools

import pytest

from cubelake.gateway.following.calls import Entry, SiteSource
from cubelake.gateway.following.merging import Doubt, Log, merge
from cubelake.gateway.following.position import Position
from cubelake.model.moments import DAY, Moments

RESTART = 10.0


def change(kind, day, saved_at=None, **more):
    return Entry(0, kind, {"day": day}, (day * DAY, 0), saved_at=saved_at, stream="run", **more)


def superseded(day, known=RESTART):
    return change("withdrawn", day, hidden=True, restart=known, superseded_by=RESTART)


def heard(sites):
    logs = []
    for site, entries in sites:
        for number, entry in enumerate(entries, 1):
            entry.number = number
        source = SiteSource("run", "run", 0, len(entries), entries)
        source.variables = {"run": bytes(8)}
        withdrawn = [entry.moment for entry in entries if entry.kind == "withdrawn"]
        source.withdrawing = Moments.of(withdrawn).pack()
        logs.append(Log(site, source, "", len(entries)))
    events = filter(None, merge(logs, Position(), Doubt()))
    return [(event.kind, event.key["day"], event.site) for event in events]


@pytest.mark.parametrize(
    "known", [RESTART, 2 * RESTART], ids=["heard at once", "after a later one"]
)
@pytest.mark.parametrize("hidden", [False, True], ids=["live", "hidden since"])
def test_a_step_is_withdrawn_before_its_replacement_whatever_a_third_site_holds(known, hidden):
    sites = {
        "orca": [change("step", 5, 1.0, hidden=True), superseded(5, known)],
        "lynx": [change("step", 5, 11.0, restart=RESTART, hidden=hidden)],
        "kestrel": [change("step", 2, 12.0, restart=RESTART, behind=True)],
    }
    for order in itertools.permutations(sites.items()):
        assert heard(order) == [
            ("step", 5, "orca"),
            ("withdrawn", 5, "orca"),
            ("step", 5, "lynx"),
            ("backfill", 2, "kestrel"),
        ]


def test_a_backfill_saved_behind_a_cut_lets_no_later_step_ahead():
    sites = {
        "orca": [change("step", 5, 1.0), change("step", 6, 2.0)],
        "lynx": [change("step", 4, 3.0, behind=True), change("step", 7, 4.0)],
        "kestrel": [change("step", 3, 5.0)],
    }
    for order in itertools.permutations(sites.items()):
        assert [day for kind, day, _ in heard(order) if kind == "step"] == [3, 5, 6, 7]


def test_a_day_that_is_withdrawn_at_two_sites_in_turn_is_told_in_turn():
    def gone(kind, day, saved_at):
        return change(kind, day, saved_at, hidden=True)

    orca = [gone("step", 4, 1.0), gone("step", 5, 2.0)]
    orca += [gone("withdrawn", 4, 3.0), gone("withdrawn", 5, 3.0)]
    lynx = [gone("step", 4, 4.0), gone("withdrawn", 4, 5.0)]
    events = heard([("lynx", lynx), ("orca", orca)])
    assert [site for _, _, site in events] == ["orca"] * 4 + ["lynx"] * 2
