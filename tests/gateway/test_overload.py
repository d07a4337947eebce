"""A gateway's admission and hedges, before a model of a lake and in a time of their own."""

import asyncio
import contextlib
import contextvars
import selectors
from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest

from cubelake.errors import Overloaded
from cubelake.gateway.coordinator.admission import AWAITING_SITES, Admission, Quota
from cubelake.host.process import request_id
from cubelake.membership.waits import EXTRA_RATE, EXTRA_SHARE, HELPER_COST, MOST_SAVED, Pending
from cubelake.runtime import runtime
from cubelake.scheduling.admission import Load, Ticket, on_reaching_machines
from tests.gateway.paper_machines import DISKS, LEND, READ, Site
from tests.gateway.placement.paper_site import PaperSite

CAPACITY, AREA_COST = 20, 8  # points a second, and those that one area displaces


@pytest.fixture
def run(monkeypatch):
    """On an event loop that skips its waits."""
    clock = SimpleNamespace(now=0.0)

    class Skipping(selectors.DefaultSelector):
        def select(self, timeout=None):
            clock.now += timeout or 0.0
            return []

    loop = asyncio.SelectorEventLoop(Skipping())
    loop.time = lambda: clock.now
    monkeypatch.setattr(type(runtime()), "monotonic", lambda _: clock.now)
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        yield runner.run


async def offer(*phases, counted_from=None):
    """Each phase is a rate and its seconds. Returns the last half's waits, by kind and outcome."""
    admission, lake, clock = Admission(), asyncio.Lock(), runtime().monotonic
    waits = defaultdict(list)
    if counted_from is None:
        counted_from = sum(own for _, own in phases) - phases[-1][1] / 2

    async def work(points):
        for _ in range(points):
            async with lake:
                await asyncio.sleep(1 / CAPACITY)

    async def ask(analyst, kind):
        began, outcome = clock(), "answered"
        request_id.set(analyst)
        try:
            async with admission.opening(analyst) as opening:
                if kind == "area":
                    admission.admit_large(opening)
                    place = await admission.places["small"].wait_for(analyst)
                await work(1)
            if kind == "area":
                await work(AREA_COST - 1)
                admission.places["small"].leave(place)
        except Overloaded:
            outcome = "refused"
        if began >= counted_from:
            waits[kind, outcome].append(clock() - began)

    async with asyncio.TaskGroup() as asking:
        for rate, seconds in phases:
            for number in range(int(rate * seconds)):
                asking.create_task(ask(f"analyst-{number}", "point" if number % 10 else "area"))
                await asyncio.sleep(1 / rate)
    return waits


@pytest.mark.parametrize("rate", [1.5 * CAPACITY, 5 * CAPACITY])
def test_past_its_capacity_the_lake_answers_points_and_refuses_the_rest_at_once(run, rate):
    waits = run(offer((rate, 60)))
    assert len(waits["point", "answered"]) > 0.75 * CAPACITY * 30
    assert max(waits["point", "answered"]) < 2
    assert max(waits["point", "refused"]) == 0
    assert 0 < len(waits["area", "answered"]) < len(waits["area", "refused"])


def test_nothing_is_refused_soon_after_an_overload(run):
    waits = run(offer((5 * CAPACITY, 20), (CAPACITY / 2, 10)))
    assert waits.keys() == {("point", "answered"), ("area", "answered")}


def test_a_burst_waits_and_is_not_refused(run):
    waits = run(offer((1, 5), (50 * CAPACITY, 0.5)))
    assert ("point", "refused") not in waits
    assert max(waits["point", "answered"]) > 20


def test_the_start_of_an_overload_leaves_no_long_line(run):
    waits = run(offer((1, 5), (10 * CAPACITY, 10), counted_from=0))
    assert max(waits["point", "answered"]) < 3.5  # Its first second is 17 s of work.


def test_a_burst_is_not_sent_away_because_a_few_follow_it(run):
    waits = run(offer((1, 5), (20 * CAPACITY, 0.5), (2, 5), counted_from=0))
    assert len(waits["point", "answered"]) >= 180
    assert max(waits["point", "refused"]) == 0


async def points(rate, seconds, answer):
    """The wait of each, or None if it was refused."""

    async def ask(number):
        await asyncio.sleep(number / rate)
        began = runtime().monotonic()
        request_id.set(f"request-{number}")
        with contextlib.suppress(Overloaded):
            await answer(f"analyst-{number}")
            return runtime().monotonic() - began

    return await asyncio.gather(*map(ask, range(int(rate * seconds))))


@pytest.mark.parametrize("round_trip", [0.6, 2.0])
def test_waiting_for_another_site_takes_no_turn(run, round_trip):
    admission = Admission()

    async def answer(analyst):
        async with admission.opening(analyst) as opening:
            await asyncio.sleep(0.01)
            opening.await_other_sites()
            await asyncio.sleep(round_trip)

    assert run(points(100, 20, answer)) == [pytest.approx(round_trip + 0.01)] * 2000


@pytest.mark.parametrize("round_trip", [0.0, 0.6])
def test_an_overloaded_site_behind_a_long_link_answers_all_that_it_can(run, round_trip):
    entry, far, ends = Admission(), Site(6, 4, 1), []

    async def answer(analyst):
        async with entry.opening(analyst) as opening:
            opening.await_other_sites()
            await asyncio.sleep(round_trip / 2)
            try:
                await asyncio.create_task(far.ask(analyst), context=contextvars.Context())
            finally:
                await asyncio.sleep(round_trip / 2)
        ends.append(runtime().monotonic())

    for machine in far.machines:
        machine.slowness = far.capacity / CAPACITY
    waits = [wait for wait in run(points(5 * CAPACITY, 40, answer))[2000:] if wait]
    needed = len(ends) * READ * len(far.machines)
    assert sum(machine.worked for machine in far.machines) < 1.01 * needed
    assert len(waits) > 0.95 * CAPACITY * 20
    assert max(waits) < 0.7 + round_trip
    assert None not in run(points(CAPACITY / 2, 10, answer))


def test_those_that_wait_for_other_sites_are_bounded(run):
    admission, inside, counts = Admission(), set(), []

    async def answer(analyst):
        async with admission.opening(analyst) as opening:
            opening.await_other_sites()
            inside.add(analyst)
            counts.append(len(inside))
            await asyncio.sleep(5)
            inside.remove(analyst)

    run(points(500, 12, answer))
    assert AWAITING_SITES < max(counts) < 3 * AWAITING_SITES


def test_slow_disks_that_a_crowd_makes_no_slower_are_no_overload(run):
    admission = Admission()

    async def answer(analyst):
        async with admission.opening(analyst):
            on_reaching_machines.get()()
            await asyncio.sleep(0.7)

    assert run(points(35, 20, answer))[350:] == [pytest.approx(0.7)] * 350


def test_a_long_line_that_moves_quickly_is_no_overload(run):
    async def scenario():
        load = Load(fewest=1, patience=0.2)
        for number in range(160):
            load.enter(str(number))
        for number in range(5000):
            load.leave(str(number), served=True)
            assert not load.refuses(Ticket.of(str(number)))
            load.enter(str(number + 160))
            await asyncio.sleep(0.001)

    run(scenario())


def test_large_answers_do_not_pile_up_either(run):
    async def scenario():
        places, waits = Admission().places["small"], []

        async def ask(analyst):
            began = runtime().monotonic()
            request_id.set(analyst)
            with contextlib.suppress(Overloaded):
                place = await places.wait_for(analyst)
                waits.append(runtime().monotonic() - began)
                await asyncio.sleep(4)
                places.leave(place)

        async with asyncio.TaskGroup() as asking:
            for number in range(1200):
                asking.create_task(ask(f"analyst-{number}"))
                await asyncio.sleep(1 / 30)
        return waits

    waits = run(scenario())
    assert len(waits) > 400
    assert max(waits) < 5


def test_answers_that_began_first_do_not_keep_all_the_reading_ahead():
    quota, held = Quota(72, 27), Counter()
    for analysts in range(1, 13):
        for analyst in [*range(analysts)] * 27:  # Each gets a batch, and asks for all it may.
            if held[analyst]:
                quota.give_back(str(analyst))
                held[analyst] -= 1
            while quota.take(str(analyst)):
                held[analyst] += 1
    assert set(held.values()) == {5}


@pytest.mark.parametrize("shape", [(6, 4, 2), (13, 9, 13)])
def test_slow_machines_get_nothing_refused_that_the_others_have_room_for(run, shape):
    site = Site(*shape)
    site.machines[0].slowness = site.machines[3].slowness = 4
    waits, refused = run(site.offer(0.35 * site.capacity, 7))
    assert not refused
    assert max(waits) < 1.5


@pytest.mark.parametrize("begins_healthy", [False, True])
@pytest.mark.parametrize(("stopped", "period", "load"), [(0.6, 1.2, 0.3), (0.4, 0.7, 0.35)])
def test_waiting_for_machines_that_cannot_be_gone_round_is_no_load(
    run, stopped, period, load, begins_healthy
):
    site = Site(7, 6, 1)
    if begins_healthy:
        run(site.offer(0.3 * site.capacity, 1))
    for machine in site.machines[:2]:
        machine.stopped, machine.period = stopped, period
    _, refused = run(site.offer(load * site.capacity, 8))
    assert not refused


def test_machines_that_cannot_keep_up_or_be_gone_round_still_end_in_refusals(run):
    site = Site(7, 6, 1)
    site.machines[0].slowness = site.machines[1].slowness = 10
    run(site.offer(0.3 * site.capacity, 8))
    waits, refused = run(site.offer(0.3 * site.capacity, 8))
    assert refused
    assert len(waits) > 0.7 * 8 * site.capacity / 10
    assert max(waits) < 4


@pytest.mark.parametrize("shape", [(6, 4, 2), (13, 9, 13)])
def test_an_overload_is_soon_rationed_and_hedges_do_not_add_to_it(run, shape):
    site = Site(*shape)
    waits, _ = run(site.offer(5 * site.capacity, 8))
    needed = len(waits) * READ * len(site.machines)
    assert sum(machine.worked for machine in site.machines) < 1.12 * needed
    assert len(waits) > 0.95 * 8 * site.capacity
    assert max(waits[-int(2 * site.capacity) :]) < 1


def test_a_passing_stall_does_not_have_its_machine_gone_round(run):
    site = Site(13, 9, 2)
    for number, machine in enumerate(site.machines):
        machine.stopped, machine.period = 0.12 + 0.05 * (number % 5), 1.3 + 0.37 * number
    waits, refused = run(site.offer(0.55 * site.capacity, 8))
    assert not refused
    needed = len(waits) * READ * len(site.machines)
    assert sum(machine.worked for machine in site.machines) < 1.2 * needed


def test_a_paused_machine_holds_up_only_the_reads_of_its_first_moments(run):
    site = Site(13, 10, 4)
    site.machines[0].stopped, site.machines[0].period = 3.0, 100.0
    waits, refused = run(site.offer(0.4 * site.capacity, 3))
    assert not refused
    assert max(waits) < 0.4
    assert max(waits[len(waits) // 4 :]) < 0.1


def test_one_slow_disk_is_gone_round_and_its_machines_other_disks_are_not(run):
    site = Site(13, 10, 2)
    site.disk_delays[site.stripes[0][0]] = 5.0
    waits, refused = run(site.offer(0.2 * site.capacity, 5))
    assert not refused
    assert max(waits) < 0.4
    assert site.machines[0].worked > 0.5 * site.machines[1].worked


@pytest.mark.parametrize("fault", ["paused machine", "slow disk"])
def test_a_rebuild_goes_round_a_helper_that_no_gateway_has_called(run, fault):
    site = Site(13, 10, 1)
    site.kill(0)
    for helper in site.stripes[0][4], site.stripes[0][9]:
        if fault == "slow disk":
            site.disk_delays[helper] = 5.0
        else:
            site.machines[helper // DISKS].stopped = site.machines[helper // DISKS].period = 5.0
    waits, refused = run(site.offer(10, 3, stripes=[0], cell=0))
    assert not refused
    assert max(waits) < 0.8


def test_going_round_adds_only_its_share_to_the_work(run):
    """Every request needs the paused machine, so going round it would take ten times the reads."""
    site = Site(13, 10, 1)
    site.machines[0].stopped, site.machines[0].period = 20.0, 100.0
    waits, _ = run(site.offer(100, 20, stripes=[0], cell=0))
    helping = sum(machine.worked for machine in site.machines[1:]) / (LEND + READ / 10)
    allowed = (MOST_SAVED + 20 * EXTRA_RATE + EXTRA_SHARE * len(waits)) / HELPER_COST + len(waits)
    assert 0.5 < helping / allowed < 1


def test_a_full_machine_gets_only_the_requests_refused_that_need_it(run):
    site = Site(7, 6, 1)
    site.kill(6)  # Nothing can be gone round.
    site.machines[0].slowness = 100

    async def both():
        offers = (site.offer(50, 6, stripes=[number], cell=0) for number in (0, 1))
        return await asyncio.gather(*offers)

    (_, needing_it), (waits, others) = run(both())
    assert needing_it.total() > 200
    assert not others
    assert max(waits) < 0.1


def test_too_many_rebuilds_get_only_the_requests_refused_that_need_the_dead_machine(run):
    site = Site(13, 10, 2)
    site.kill(0)
    for machine in site.machines:
        machine.slowness = 10

    def offer():
        rates = {0: 150, 1: 10}  # Only the first stripe has that cell on the dead machine.
        return asyncio.gather(*(site.offer(r, 2, stripes=[n], cell=0) for n, r in rates.items()))

    async def scenario():
        start = offer()
        await asyncio.sleep(2)
        second = offer()
        await asyncio.sleep(2)
        return await asyncio.gather(offer(), second, start)

    ((rebuilt, needing_it), (_, others)), *_ = run(scenario())
    assert needing_it.total() > len(rebuilt) > 50
    assert not others


def test_a_sites_nodes_refuse_large_answers_before_points(run):
    site = Site(6, 4, 2)

    def offer(share, is_large):
        return site.offer(share * site.capacity, 5, is_large=is_large)

    async def scenario():
        start = asyncio.gather(offer(0.7, is_large=False), offer(0.8, is_large=True))
        await asyncio.sleep(5)
        return await asyncio.gather(offer(0.7, is_large=False), offer(0.8, is_large=True), start)

    (points, refused_points), (areas, refused_areas), _ = run(scenario())
    assert refused_points.total() < 0.01 * len(points)
    assert refused_areas.total() > len(areas) > 0


def test_sites_that_are_all_full_refuse_mostly_the_same_requests(run):
    sites = [Site(6, 4, gateways) for gateways in (2, 3, 4)]

    async def answer(analyst):
        asked = (site.ask(analyst) for site in sites)
        for refusal in filter(None, await asyncio.gather(*asked, return_exceptions=True)):
            raise refusal

    capacity = sites[0].capacity
    waits = run(points(3 * capacity, 10, answer))
    assert sum(map(bool, waits[len(waits) // 2 :])) > 0.85 * 5 * capacity


def test_a_sites_nodes_recover_within_two_seconds_of_an_overload(run):
    site = Site(6, 4, 4)

    async def scenario():
        overload = asyncio.create_task(site.offer(2 * site.capacity, 6))
        await asyncio.sleep(6)
        recovery = asyncio.create_task(site.offer(0.7 * site.capacity, 2))
        await asyncio.sleep(2)
        return await site.offer(0.7 * site.capacity, 2), await overload, await recovery

    (waits, refused), (answered, _), _ = run(scenario())
    assert len(answered) > 0.9 * 6 * site.capacity
    assert not refused
    assert max(waits) < 0.1


def test_a_greedy_analyst_gets_nobody_else_refused(run):
    site = Site(6, 4, 4)

    async def both():
        greedy = site.offer(3 * site.capacity, 6, analyst="greedy")
        return await asyncio.gather(greedy, site.offer(0.3 * site.capacity, 6))

    (_, of_the_greedy), (waits, refused) = run(both())
    assert set(of_the_greedy) == {"too many requests are waiting"}
    assert not refused
    assert max(waits) < 0.3


def test_reads_that_may_rightly_take_long_are_load_only_once_they_are_late(run):
    nodes, full = PaperSite(3).nodes, []
    disk, waits = nodes.all["n0"], nodes.waits
    disk.reads = SimpleNamespace(begin=lambda _: asyncio.Future())

    async def scenario():
        due = runtime().monotonic() + 5
        for number in range(40):
            waits.begin(Pending("n0", [disk], due, is_bulk=False, analyst=f"analyst-{number}"))
        for _ in range(8):
            await asyncio.sleep(0.9)
            waits.inquire(disk)
            full.append(waits.full_machines(Ticket(0.0, runtime().monotonic())))

    run(scenario())
    assert full == [set()] * 6 + [{"n0"}] * 2
