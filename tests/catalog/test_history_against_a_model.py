"""Random backfills, withdrawals and restarts, beside a dictionary for each past entry.

They are made as format 2 made them, and must read the same once the site has moved on.
"""

import random

import pytest

from cubelake.catalog import records
from cubelake.catalog.applying import apply
from cubelake.catalog.migrations.upgrading import supersedes, with_epochs
from cubelake.catalog.runs import changes
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.summaries.listing import list_streams, tally
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.steps import appends_for, number_steps
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.gateway.runs.calls import StepQuery
from cubelake.gateway.runs.selecting import select
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import Moments, time_key
from cubelake.model.slices import expand
from cubelake.query import parse_request
from cubelake.runs.record import RunName, news_since

DAY, NAME = 86400, "0001"
VARIABLES = [
    Variable({"expver": NAME, "number": member, "param": param, "gridspec": "g"}, ("date",))
    for member in "12"
    for param in ("167", "151")
]


class Site:
    def __init__(self):
        self.state, self.position = State(), 0
        self.apply(records.Upgrade(2))
        self.apply(records.Define(VARIABLES, [GridSpec("g", "healpix", 12)]))
        self.volume = self.apply(records.Open(["n"], "g", 0))

    @property
    def view(self):
        return View(self.state)

    def apply(self, record):
        self.state.index += 1
        return apply(self.state, record)

    def commit(self, keys, expires=100.0, restarts=()):
        fields = []
        for variable, day in keys:
            self.position += 1
            address = self.volume, variable, self.position
            fields.append(UploadedField(variable, NAME, (day * DAY, 0), address, 1, None))
        steps = number_steps(self.view, fields, Terms(), ())
        sizes = {self.volume: len(fields)}
        assert self.apply(
            records.Commit(appends_for(steps, expires), [], sizes, None, [], [*restarts])
        )
        return {(one.variable, one.moment[0] // DAY): one.address for one in fields}

    def read(self, as_of=None):
        view = self.view.narrowed(as_of=as_of)
        plan = Planner(view, "site", parse_request({"expver": NAME}), 10**6).plan()
        addresses = expand(plan.slices["g"]).addresses() if plan.slices else []
        found = [
            ((VARIABLES.index(series.variable), base // DAY), addresses[row])
            for series in plan.site_result.series
            for timeline in [Moments.unpack(plan.site_result.timelines[series.timeline])]
            for row, base in enumerate(timeline.base.tolist(), series.row)
        ]
        assert len(dict(found)) == len(found)
        return dict(found)


def restart(day, issued, site="here", members=None):
    return records.Restart(NAME, None, members, (day * DAY, 0), site, issued)


def withdraw(site, selector):
    chosen = select(site.view, StepQuery(request=parse_request(selector)))
    selections = [
        records.FieldSelection(c.stream.name, ranges_of(c.steps), c.variables) for c in chosen
    ]
    site.apply(records.Withdraw(selections, "why"))


@pytest.mark.parametrize("seed", range(25))
def test_every_snapshot_and_the_log_follow_the_model(seed):
    dice, site, live, past = random.Random(seed), Site(), {}, {}
    for turn in range(25):
        first, action = dice.randrange(20), dice.choice(["save"] * 3 + ["withdraw", "restart"])
        days, some = (
            range(first, first + dice.randint(1, 4)),
            dice.sample(range(4), dice.randint(1, 4)),
        )
        heard, before = site.view.last_change(NAME), dict(live)
        keys = [(variable, day) for variable in sorted(some) for day in days]
        saved = {}
        if action == "withdraw":
            param = dice.choice([["167"], ["167", "151"]])
            dates = [time_key(("date",), day * DAY, 0)["date"] for day in days]
            withdraw(site, {"expver": NAME, "param": param, "date": dates})
            asked = {n for n, variable in enumerate(VARIABLES) if variable.key["param"] in param}
            live = {k: at for k, at in live.items() if not (k[0] in asked and k[1] in days)}
        elif action == "restart":
            members = tuple(sorted({VARIABLES[n].key["number"] for n in some}))
            again = restart(first, float(turn), members=members)
            saved = site.commit(keys, restarts=[again])
            live = {
                (n, day): at
                for (n, day), at in live.items()
                if not supersedes(again, VARIABLES[n], (day * DAY, 0))
            }
        elif keys := [key for key in keys if key not in live]:
            saved = site.commit(keys)
        hidden, kept = {day for _, day in before.keys() - live}, {day for _, day in live}
        live |= saved
        past[site.state.index] = dict(live)

        expected = [("withdrawn", day) for day in sorted(hidden)] + [
            ("step" if day > max(kept, default=-1) else "backfill", day)
            for day in sorted({day for _, day in saved})
        ]
        assert [
            (c.kind, c.moment[0] // DAY)
            for c in site.view.changes(NAME, Bookmark(heard).unheard(site.view.last_change(NAME)))
        ] == expected
        if seed % 2:
            site.state = State(0, site.state.index, site.state.pack())
        assert site.read() == live
        for entry in dice.sample(sorted(past), min(3, len(past))):
            assert site.read(entry) == past[entry]
        if simulation := site.view.simulation(NAME):
            listed = list_streams(
                NAME, 0, [*map(tally, site.view.streams_in(simulation.name))], ({}, {})
            )
            assert (listed.fields, listed.steps) == (len(live), len({day for _, day in live}))
    numbers = Bookmark().unheard(site.view.last_change(NAME))
    row, streams = with_epochs(site.state, site.view.simulation(NAME)), site.view.streams_in(NAME)
    in_format_2 = changes.read(site.state.tables, row, streams, numbers)
    told = [(c.kind, c.moment, c.hiding, c.epoch) for c in in_format_2]
    site.apply(records.Upgrade(3))
    site.state = State(0, site.state.index, site.state.pack())
    assert site.read() == live and all(site.read(entry) == then for entry, then in past.items())
    assert [(c.kind, c.moment, c.hiding, c.epoch) for c in site.view.changes(NAME, numbers)] == told


def test_late_news_of_a_restart_spares_what_a_later_one_saved():
    site = Site()
    old = site.commit([(0, day) for day in range(10)])
    new = site.commit([(0, 8), (0, 9)], restarts=[restart(8, issued=2.0)])
    assert site.apply(restart(6, issued=1.0, site="there"))
    assert not site.apply(restart(6, issued=1.0, site="there"))
    assert site.read() == {key: at for key, at in old.items() if key[1] < 6} | new


def test_a_step_that_gains_variables_expires_as_one():
    site = Site()
    site.commit([(0, day) for day in range(3)], expires=10.0)
    site.commit([(1, 1)], expires=20.0)
    site.commit([(2, 2)], expires=5.0)
    site.apply(records.Expire(7.0))
    assert len(site.read()) == 5
    site.apply(records.Expire(15.0))
    assert sorted(site.read()) == [(0, 1), (1, 1)]


def test_a_site_that_missed_a_restart_of_format_2_applies_it_once_both_have_moved_on():
    here, there = Site(), Site()
    old = here.commit([(0, day) for day in range(10)])
    first = restart(8, issued=1.0)
    new = here.commit([(0, 8)], restarts=[first])
    there.apply(first)
    there.commit([(0, 5)], restarts=[restart(5, issued=0.5, site="there")])
    for site in here, there:
        site.apply(records.Upgrade(3))
    seen = here.view.record(RunName(NAME)).seen
    here.apply(records.Learn(news_since(there.view.record(RunName(NAME)), seen)))
    assert here.read() == {key: at for key, at in old.items() if key[1] < 5} | new
    assert here.view.record(RunName(NAME)) == there.view.record(RunName(NAME))
