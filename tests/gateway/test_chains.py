"""Many forecast starts are planned as one series, with the fields that they have one by one."""

import random

import numpy as np
import pytest

from cubelake.catalog import records
from cubelake.catalog.applying import apply_entry
from cubelake.catalog.entries import encode_entry
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.steps import appends_for
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.grib import decode
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import DAY, Moments, time_key
from cubelake.model.run_names import run_name
from cubelake.model.slices import expand
from cubelake.protocol.delivery import sources_of
from cubelake.query import parse_request
from tests import gribs

HOUR = 3600
KEYS = {"class": "od", "stream": "oper", "type": "fc", "expver": "0001"}
VARIABLES = [
    Variable(KEYS | {"param": str(n), "gridspec": "g"}, ("date", "time", "step")) for n in (1, 2, 3)
]


class Site:
    """`fields` has the address, the run, the entry and the expiry of each (variable, moment)."""

    def __init__(self):
        self.state, self.fields, self.position = State(), {}, 0
        self.apply(records.Upgrade(2))
        self.apply(records.Define(VARIABLES, [GridSpec("g", "healpix", 12)]))
        self.volume = self.apply(records.Open(["n"], "g", 0))

    def apply(self, record):
        return apply_entry(self.state, encode_entry([record]))[0]

    def save(self, run, steps, expires=1e9):
        """Steps are moments with their variables."""
        known, numbered = self.state.tables.streams.get(run), {}
        for sequence, (moment, variables) in enumerate(steps, (known.last if known else 0) + 1):
            self.position += 1
            for variable in variables:
                address = self.volume, variable, self.position
                self.fields[variable, moment] = address, run, self.state.index + 1, expires
                field = UploadedField(variable, run, moment, address, 100, None)
                numbered.setdefault((run, sequence), []).append(field)
        assert self.apply(records.Commit(appends_for(numbered, expires), [], {self.volume: 100}))

    def plan(self, request, as_of=None, most=10**6):
        view = View(self.state).narrowed(as_of=as_of)
        return Planner(view, "site", parse_request(request), most).plan()


def taken(plan):
    """The address and the run of each field that is delivered, and those that have expired."""
    result, live, gone = plan.site_result, {}, set()
    addresses = expand(plan.slices.get("g", np.zeros((0, 6), int))).addresses()
    for series in result.series:
        variable = VARIABLES.index(series.variable)
        gone |= {
            (variable, one) for one in Moments.unpack(result.timelines[series.expired]).pairs()
        }
        moments = Moments.unpack(result.timelines[series.timeline]).pairs()
        for row, moment in enumerate(moments, series.row):
            (run,) = sources_of(series.stream, Moments.of([moment]).pack())
            live[variable, moment] = addresses[row], run
    assert len(live) == len(addresses)
    return live, gone


def start(base):
    return run_name("od_oper_0001", base)


def date(day):
    return time_key(("date",), day * DAY, 0)["date"]


@pytest.mark.parametrize("seed", range(40))
def test_chains_take_the_fields_of_their_streams(seed):
    dice, site, later = random.Random(seed), Site(), []
    for base in dice.sample(range(0, 30 * DAY, DAY // 2), 50):
        hours = [*range(dice.choice([0, 0, 1]), 6), *range(6, dice.choice([7, 24, 25]), 3), 48]
        steps = [
            ((base, hour * HOUR), [v for v in range(3) if v < 2 or (hour and hour % 6 == 0)])
            for hour in hours
        ]
        run, half = dice.choice([start(base)] * 19 + [f"own-{base}"]), dice.randint(1, len(steps))
        site.save(run, steps[:half], dice.choice([1e9] * 19 + [5]))
        later += [(run, steps[half:])] * (half < len(steps))
    for run, steps in later:
        site.save(run, steps)
    marks, now = range(site.state.index - len(later), site.state.index), 10 * (seed % 2)
    site.apply(records.Expire(now))
    for _ in range(12):
        days = range(dice.randrange(5), dice.randrange(20, 32), dice.choice([1, 1, 2]))
        hours = dice.sample([0, 1, 5, 6, 12, 13, 24, 48, 60], dice.choice([1, 1, 2, 9]))
        times, as_of = dice.choice([[0], [0, 12]]), dice.choice([None, dice.choice(marks)])
        request = {"date": [*map(date, days)], "time": times, "step": hours}
        plan = site.plan(request, as_of, most=dice.choice([1500, 10**6]))
        bases = {day * DAY + time * HOUR for day in days for time in times}
        asked = {
            (variable, (base, lead)): (address, run, expires > now)
            for (variable, (base, lead)), (address, run, entry, expires) in site.fields.items()
            if base in bases and lead // HOUR in hours and entry <= (as_of or entry)
        }
        live, gone = taken(plan)
        assert plan.links or as_of or 48 not in hours
        assert live == {key: own[:2] for key, own in asked.items() if own[2]}
        assert gone == {key for key, own in asked.items() if not own[2]}


def test_what_is_known_of_the_starts_ends_when_one_changes():
    site, request = Site(), {"date": f"{date(0)}/to/{date(19)}", "time": 0, "step": 1}
    for day in range(20):
        site.save(start(day * DAY), [((day * DAY, HOUR), [0])], 5 if day == 7 else 1e9)
    assert len(taken(site.plan(request | {"date": f"{date(2)}/to/{date(11)}"}))[0]) == 10
    assert len(taken(site.plan(request))[0]) == 20
    site.apply(records.Expire(10))
    live, gone = taken(site.plan(request))
    assert (len(live), gone) == (19, {(0, (7 * DAY, HOUR))})


def test_one_lead_of_many_starts_is_one_series_and_counts_only_its_own_fields():
    site = Site()
    for base in range(0, 200 * DAY, DAY):
        site.save(start(base), [((base, hour * HOUR), [0]) for hour in range(30)])
    request = {"date": f"{date(0)}/to/{date(199)}", "time": 0}
    assert len(site.plan(request | {"step": 12}).site_result.series) == 1
    assert len(taken(site.plan(request | {"step": [0, 29]}, most=400))[0]) == 400


@pytest.mark.parametrize(("step", "hours"), [("all", 5), ("0/to/12", 5), ("0/to/7", 3)])
def test_starts_with_names_of_their_own_are_cut_one_by_one(step, hours):
    site = Site()
    for base in range(0, 10 * DAY, DAY // 2):
        site.save(f"own-{base}", [((base, hour * HOUR), [0]) for hour in range(0, 13, 3)])
    live, _ = taken(site.plan({"date": f"{date(1)}/to/{date(8)}", "time": 12, "step": step}))
    asked = [(0, (day * DAY + DAY // 2, 3 * n * HOUR)) for day in range(1, 9) for n in range(hours)]
    assert live == {key: site.fields[key][:2] for key in asked}


def test_a_lake_answers_for_many_starts_of_which_some_have_copies(shared_cluster):
    lake, keys = shared_cluster.connect(), KEYS | {"expver": "c001"}
    days = range(20200101, 20200121)
    messages = {
        (day, step): gribs.message({"dataDate": day, "step": step}, seed=day % 100 * 100 + step)
        for day in days
        for step in (0, 6, 12)
    }
    lake.ingest(b"".join(messages.values()), "kestrel", set=keys)
    request = keys | {"date": "20200101/to/20200120", "step": 6}
    point = {"type": "timeseries", "points": [[10, 10]]}

    def check(lake):
        (series,) = lake.extract(request, feature=point).series()
        expected = [decode(messages[day, 6])[series.index] for day in days]
        assert series.values.tobytes() == b"".join(row.tobytes() for row in expected)

    check(lake)
    assert lake.keys(request).streams == {("kestrel", f"od_oper_c001_{day}-0000") for day in days}
    lake.copy(keys | {"date": "20200105/to/20200116"}, "orca")
    for site in ("kestrel", "orca", "lynx"):
        check(shared_cluster.connect(site))
