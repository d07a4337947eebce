"""What a gateway keeps between requests gives the answers of one that has kept nothing."""

import asyncio
import gc
import tracemalloc
from random import Random

import pytest
from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.gateway.coordinator import judging
from cubelake.gateway.coordinator.judging import Evidence, Judge
from cubelake.gateway.reading.calls import ResultHistory
from cubelake.gateway.reading.planning import plans
from cubelake.gateway.reading.planning.history import history_of
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.gateway.reading.planning.plans import Plans
from cubelake.model.slices import expand
from cubelake.query import parse_request
from cubelake.query.completeness.reasons import Gone
from tests.gateway.changing_sites import HARMFUL, HARMLESS, PROJECT, ChangingSite
from tests.simulations.paper import date

SELECTIONS = [
    "expver=0001, param=167, number=1/2",
    "expver=0001, param=167, number=1",
    "expver=0001, param=all, number=all",
    "expver=all, param=167, number=2",
    "expver=0001/0002, param=167, number=1",
    "expver=0003, param=all, number=1",
    "param=167, number=1",
]
SHARE = 8  # days of the run at the first site


class Inline:
    async def run_mostly_short(self, work, *arguments):
        return work(*arguments)


class Gateways:
    """One at each site, as far as they keep anything."""

    def __init__(self, sites):
        self.plans = {site: Plans(site.name, 10**6) for site in sites}
        self.judge = Judge(Inline(), None)

    async def answer(self, request, projects, marks, with_later_orders=False):
        results, histories, addresses = [], {}, []
        for site, kept in self.plans.items():
            view = site.view.narrowed(projects, marks.get(site))
            if marks and with_later_orders:
                view.later_orders = frozenset(order.name for order in view.orders("0001"))
            plan = await kept.plan(view, request)
            results.append(result := plan.site_result)
            histories[site.name] = history_of(view, view.mark(), request, result, plan.past)
            addresses += [expand(slices).addresses() for slices in plan.slices.values()]
        try:
            evidence = Evidence(request, False, results, [], {}, histories, projects)
            ruling = await self.judge.rule(evidence)
            verdict = ruling.missing, ruling.omitted, ruling.hints, ruling.inferred
        except BadRequest as error:
            verdict = str(error)
        return [replace(one, whole_bytes=0) for one in results], histories, addresses, verdict


def draw_times(dice, form, last):
    """Mostly within the run, which ends on day `last`."""
    first, last = dice.choice([-1, 0, 0, 0, 1, 3, SHARE]), last - dice.choice([-1, 0, 0, 0, 1, 5])
    return form.format(date(min(first, last)), date(last))


async def compare(seed):
    dice = Random(seed)
    sites = [ChangingSite("kestrel", dice, 0), running := ChangingSite("orca", dice, SHARE)]
    for site in sites:
        site.ingest(SHARE)
    kept, earlier = Gateways(sites), {}
    forms = ["date={}/to/{}", "valid={}/to/..", "date=all", f"date={date(0)}/to/{date(12)}"]
    asked = [(keys, dice.choice(forms)) for keys in dice.sample(SELECTIONS, 3)]
    for turn in range(24):
        change = dice.choice(HARMLESS + HARMFUL * (turn > 8))
        getattr(running if change == "ingest" else dice.choice(sites), change)()
        if turn == 6:
            earlier = {site: site.state.index for site in sites}
        snapshots = [[earlier], [earlier, True]]
        for keys, form in asked:
            times = draw_times(dice, form, running.next_day["0001"] - 1)
            reader = dice.choice([(), (), (PROJECT,)]), *dice.choice([[{}]] * 4 + snapshots)
            request = parse_request(f"{keys}, {times}")
            fresh = await Gateways(sites).answer(request, *reader)
            assert await kept.answer(request, *reader) == fresh, (turn, change, keys, times)


@pytest.mark.parametrize("seed", range(24))
def test_a_kept_answer_is_the_fresh_one_after_every_kind_of_change(seed):
    asyncio.run(compare(seed))


def test_a_ruling_is_made_afresh_if_steps_have_gone_for_another_reason():
    site = ChangingSite("orca", Random(1), 0)
    site.write("0001", [2], range(SHARE), expires=site.now)
    site.expire()
    site.write("0001", [0], range(SHARE))
    request, judge = parse_request("expver=0001, param=all, date=all"), Judge(Inline(), None)
    result = Planner(site.view, "orca", request, 100).plan().site_result
    withdrawn = Gone("withdrawn", "", {1: result.timelines[result.series[1].expired]})
    for gone in [], [withdrawn]:
        evidence = Evidence(request, False, [result], [], {}, {"orca": ResultHistory(gone=gone)})
        assert bool(asyncio.run(judge.rule(evidence)).missing) == bool(gone)


def test_new_dates_new_steps_and_changes_elsewhere_leave_a_selection_prepared():
    site = ChangingSite("orca", Random(1), 0)
    site.ingest(SHARE)
    kept = Gateways([site])
    changes = ["ingest_briefly", "seal", "ingest", "expire", "repair", "ingest_briefly", "ingest"]
    for day, change in enumerate(changes):
        getattr(site, change)()
        asyncio.run(kept.answer(parse_request(f"{SELECTIONS[0]}, valid={date(day)}/to/.."), (), {}))
    assert kept.plans[site].outcomes == {"new": 1, "extended": 2, "kept": 4}
    assert kept.judge.outcomes == {"new": 1, "kept": 6}


def test_dates_that_differ_only_beyond_a_sites_steps_share_its_plan():
    site, kept = ChangingSite("orca", Random(1), SHARE), Plans("orca", 10**6)
    site.ingest(SHARE)

    def plan_from(day, more=""):
        text = f"{SELECTIONS[0]}, date={date(day)}/to/{date(3 * SHARE)}{more}"
        return asyncio.run(kept.plan(site.view, parse_request(text)))

    first, second = plan_from(0), plan_from(1)
    assert second.slices is first.slices
    assert second.past.bounds != first.past.bounds
    whole = first.site_result.rows
    assert plan_from(1, "/by/2").site_result.rows != whole
    assert plan_from(SHARE + 1).site_result.rows != whole


def test_selections_that_never_repeat_take_no_more_than_their_bound(monkeypatch):
    bound, site = 200_000, ChangingSite("orca", Random(1), 0)
    site.ingest(SHARE)
    for module in plans, judging:
        monkeypatch.setattr(module, "KEPT_BYTES", bound)
    kept = Gateways([site])

    async def ask(count):
        for number in range(count):
            text = f"{SELECTIONS[0]}, date=all, source=0001/{number}"
            await kept.answer(parse_request(text), (), {})

    asyncio.run(ask(1))
    tracemalloc.start()
    try:
        asyncio.run(ask(200))
        gc.collect()
        assert bound // 2 < tracemalloc.get_traced_memory()[0] < 2 * bound
    finally:
        tracemalloc.stop()


def test_an_unused_plan_lapses_once_its_room_is_needed_and_one_in_use_stays(monkeypatch):
    monkeypatch.setattr(plans, "KEPT_BYTES", 200_000)
    site, kept = ChangingSite("orca", Random(1), 0), Plans("orca", 10**6)
    site.ingest(SHARE)

    def slices_of(text):
        return asyncio.run(kept.plan(site.view, parse_request(f"{text}, date=all"))).slices

    used, unused = map(slices_of, SELECTIONS[:2])
    assert slices_of(SELECTIONS[1]) is unused
    for number in range(200_000 // plans.LEAST_BYTES):
        slices_of(f"{SELECTIONS[0]}, source=0001/{number}")
        assert slices_of(SELECTIONS[0]) is used
    assert slices_of(SELECTIONS[1]) is not unused
