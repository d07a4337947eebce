"""The same steps get the same verdict, in whatever order and at whatever sites they arrive."""

from itertools import product
from random import Random

import pytest

from cubelake import BadRequest
from cubelake.catalog import records
from cubelake.catalog.applying import apply
from cubelake.catalog.view import View
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.query import judge, parse_request
from cubelake.query.completeness import runs
from cubelake.query.parse.schedules import declarations_for, read_schedule
from tests.catalog.test_schedules import RUNS, site, write
from tests.query.lake import every, variable

SCHEDULES = [None, None, None, "1d", "date=20000101/to/.., every=12h"]
TIMES = ["date=all, time=all", "date=20000102/to/20000107, time=all", "valid=2000-01-02/to/.."]


def random_bases(dice):
    """Output that may become denser or sparser."""
    bases = every(f"2000-01-0{dice.randint(1, 3)}", 1)
    for hours in dice.choices([12, 24, 48], k=2):
        bases += [(bases[-1][0] + n * hours * 3600, 0) for n in range(1, dice.choice([1, 3, 7]))]
    return bases


def random_run(dice, is_forecast):
    """Some of its variables are constants, begin late, end early or have lost steps."""
    steps, run = random_bases(dice), []
    if is_forecast:
        hours = dice.choices([range(0, 25, 6), [0, 6, 12, 24, 36], range(0, 37, 12)], k=2)
        bases = enumerate(steps[: dice.randint(1, 5)])
        steps = [(base, 3600 * hour) for at, (base, _) in bases for hour in hours[at > 1]]
    for param, number in product([167, 151, 129], [1, 2][: dice.randint(1, 2)]):
        uneven = [steps[:1], steps[-1:], steps[2:], steps[:-1], steps[::2]]
        uneven.append([step for step in steps if dice.random() < 0.8])
        own = dice.choice(uneven) if dice.random() < 0.3 else steps
        run.append(
            (variable(RUNS if is_forecast else "date time", param=param, number=number), own)
        )
    if dice.random() < 0.3:
        run.append(
            (variable(" ".join(run[0][0].axes), param=172, number=1), every("1999-12-25", 1))
        )
    return run


def saved(run, uploads, schedule):
    """Each upload is a site, and the fields as places in the run with a moment."""
    sites = {}
    for number, (name, fields) in enumerate(uploads):
        held = [(own, [m for at, m in fields if at == place]) for place, (own, _) in enumerate(run)]
        write(sites.setdefault(name, site()), [one for one in held if one[1]], f"run-{number}")
    for state in sites.values() if schedule else ():
        declared = declarations_for(read_schedule(schedule), run[0][0], 1).pack()
        apply(state, records.Declare(list(range(len(state.tables.variables))), declared))
    return sites


def scattered(dice, fields):
    """In order, backwards or shuffled, and cut into uploads anywhere."""
    orders = [fields, fields[::-1], sorted(fields), dice.sample(fields, len(fields))]
    fields, names = dice.choice(orders), "abc"[: dice.randint(1, 3)]
    cuts = sorted({0, *dice.choices(range(len(fields)), k=dice.choice([2, 8, 25]))})
    return [(dice.choice(names), fields[a:b]) for a, b in zip(cuts, [*cuts[1:], None], strict=True)]


def verdict(sites, raw):
    def result(name, request, listing=False):
        return Planner(View(sites[name]), name, request, 10**6, listing=listing).plan().site_result

    request = parse_request(raw)
    results = [result(name, request) for name in sites]
    listings = [result(name, own, True) for name, own in runs.inquiries(request, results).items()]
    try:
        found = judge(request, runs.with_lone_steps(results, listings), {})
    except BadRequest:
        return "ambiguous", []
    return {key for entry in found.missing for key in fields_of(entry)}, found.inferred


def fields_of(entry):
    request = parse_request(entry.key)
    values = {name: own.terms for name, own in request.keys.items()}
    values |= {name: own.listed.tolist() or [own.spans] for name, own in request.axes.items()}
    values["reason"] = [entry.reason]
    return (frozenset(zip(values, one, strict=True)) for one in product(*values.values()))


@pytest.mark.parametrize("seed", [0, 1, 2, 12, 19])
def test_the_verdict_depends_on_neither_the_order_nor_the_sites_of_the_steps(seed):
    dice, are_whole = Random(seed), set()
    for _ in range(15):
        is_forecast, schedule = dice.random() < 0.4, dice.choice(SCHEDULES)
        run = random_run(dice, is_forecast)
        fields = [(place, moment) for place, (_, own) in enumerate(run) for moment in own]
        fields.sort(key=lambda field: field[1])
        at_once = saved(run, [("a", fields)], schedule)
        others = [saved(run, scattered(dice, fields), schedule) for _ in range(4)]
        for keys, times in product(["param=167, number=1", "param=all, number=all"], TIMES):
            steps = dice.choice([", step=all", ", step=0/to/24"])
            raw = f"{keys}, {times}" + steps * (is_forecast and "valid" not in times)
            expected = verdict(at_once, raw)
            are_whole.add(not expected[0])
            for sites in others:
                assert verdict(sites, raw) == expected, (raw, schedule)
    assert are_whole == {True, False}
