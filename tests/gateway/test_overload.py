"""A gateway's admission and hedges, before a model of a lake and in a time of their own."""

import asyncio
import contextlib
import selectors
from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest

from cubelake.errors import Overloaded
from cubelake.flow.gate import Gate
from cubelake.flow.hedging import HedgeBudget, Hedging, first_of
from cubelake.flow.machine_waits import MachineWaits
from cubelake.flow.overload import Backlog, Door, Restraint
from cubelake.flow.silence import Silences
from cubelake.flow.stragglers import Stragglers
from cubelake.gateway.coordinator.admission import AWAITING_SITES, Admission, Quota
from cubelake.gateway.reading.fetching.fanout import LOOKS_GROW, Watch
from cubelake.runtime import runtime
from tests.gateway.paper_machines import READ, Site

CAPACITY, AREA_COST = 20, 8  # points a second, and those that one area displaces


@pytest.fixture
def run(monkeypatch):
    """On an event loop that skips its waits."""
    clock = SimpleNamespace(now=0.0)

    class Skipping(selectors.DefaultSelector):
        def select(self, timeout=None):
            clock.now += timeout
            return []

    loop = asyncio.SelectorEventLoop(Skipping())
    loop.time = lambda: clock.now
    monkeypatch.setattr(type(runtime()), "monotonic", lambda _: clock.now)
    yield loop.run_until_complete
    loop.close()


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
        try:
            async with admission.opening(analyst) as opening:
                admission.put_points_first(opening, is_point=kind == "point")
                if kind == "area":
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
            await asyncio.sleep(0.7)

    assert run(points(35, 20, answer))[350:] == [pytest.approx(0.7)] * 350


@pytest.mark.parametrize("round_trip", [0.0, 0.6])
def test_a_busy_site_is_sent_only_what_it_can_do(run, round_trip):
    far, nodes, restraint, sent = Gate(), asyncio.Lock(), Restraint(), []

    async def answer(analyst):
        if restraint.turns_away():
            raise Overloaded("")
        sent.append(runtime().monotonic())
        with restraint.calling():
            await asyncio.sleep(round_trip)
            async with far.reading(analyst), nodes:
                await asyncio.sleep(1 / CAPACITY)

    waits = [wait for wait in run(points(5 * CAPACITY, 40, answer))[2000:] if wait]
    assert len(waits) == sum(at >= 20 for at in sent) > 0.95 * CAPACITY * 20
    assert max(waits) < 0.7 + round_trip
    assert None not in run(points(CAPACITY / 2, 10, answer))


def test_a_long_line_that_moves_quickly_is_no_overload(run):
    async def scenario():
        door = Door(patience=0.5)
        for _ in range(5000):
            door.note_served()
            assert door.lets_in(400)
            await asyncio.sleep(0.001)

    run(scenario())


def test_large_answers_do_not_pile_up_either(run):
    async def scenario():
        places, waits = Admission().places["small"], []

        async def ask(analyst):
            began = runtime().monotonic()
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


@pytest.mark.parametrize(("is_silent", "outcome"), [(True, "elsewhere"), (False, "here")])
def test_calls_that_pile_up_excuse_a_node_only_while_it_answers_some(run, is_silent, outcome):
    class Node:
        section = SimpleNamespace(name="node")
        read_at = property(lambda _: -1 if is_silent else runtime().monotonic())

    node, stragglers, budget = Node(), Stragglers(), HedgeBudget()
    nodes = SimpleNamespace(
        waits=MachineWaits(lambda: 3),
        stragglers=stragglers,
        silences=Silences(),
        gone_round=lambda: stragglers.worst(runtime().monotonic()),
    )
    while budget.spend():
        pass

    async def read():
        watch = Watch(nodes, node, runtime().monotonic(), 5.0, is_small=True)
        hedging = Hedging(0.05, LOOKS_GROW, is_useful=watch.is_late, is_free=watch.is_stuck)
        attempts = [lambda: asyncio.sleep(0.4, "here"), lambda: asyncio.sleep(0, "elsewhere")]
        return await first_of(attempts, hedging, budget)

    async def crowd():
        return await asyncio.gather(*(read() for _ in range(100)))

    assert Counter(run(crowd())) == {outcome: 100}


def test_fewer_large_answers_run_while_a_crowd_is_slow(run):
    async def scenario():
        admission = Admission()

        async def ask(analyst):
            async with admission.opening(analyst):
                await asyncio.sleep(1)

        async with asyncio.TaskGroup() as asking:
            for number in range(100):
                asking.create_task(ask(f"analyst-{number}"))
        return [admission.places["small"].take_if_free(f"analyst-{n}") for n in range(48)]

    assert sum(map(bool, run(scenario()))) < 12


@pytest.mark.parametrize(
    ("analysts", "takes", "is_behind"), [(3, 5, True), (2, 5, False), (3, 1.8, False)]
)
def test_only_a_crowds_work_that_stays_overdue_is_a_backlog(run, analysts, takes, is_behind):
    async def scenario():
        backlog, looks = Backlog(), []

        async def read(number):
            with backlog.awaiting(f"analyst-{number % analysts}", 1.0):
                await asyncio.sleep(takes)

        reads = asyncio.gather(*map(read, range(20)))
        while not reads.done():
            looks.append(backlog.is_behind(crowd=3))
            await asyncio.sleep(0.1)
        return any(looks), backlog.is_behind(crowd=3)

    assert run(scenario()) == (is_behind, False)


@pytest.mark.parametrize(
    ("here", "elsewhere", "is_behind"),
    [("a", "bc", True), ("ab", "abab", False), ("", "abc", False)],
)
def test_the_gateways_of_a_site_count_each_late_analyst_once(run, here, elsewhere, is_behind):
    async def scenario():
        backlog = Backlog()
        with contextlib.ExitStack() as reads:
            for analyst in here:
                reads.enter_context(backlog.awaiting(analyst, 1.0))
            for _ in range(30):
                backlog.is_behind(3, elsewhere)
                await asyncio.sleep(0.1)
            return backlog.is_behind(3, elsewhere)

    assert run(scenario()) == is_behind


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


def test_an_overload_is_soon_rationed_and_hedges_do_not_add_to_it(run):
    site = Site(13, 9, 13)
    waits, _ = run(site.offer(5 * site.capacity, 8))
    needed = len(waits) * READ * len(site.machines)
    assert sum(machine.worked for machine in site.machines) < 1.12 * needed
    assert max(waits[-int(2 * site.capacity) :]) < 1


def test_a_passing_stall_does_not_have_its_machine_gone_round(run):
    site = Site(13, 9, 2)
    for number, machine in enumerate(site.machines):
        machine.stopped, machine.period = 0.12 + 0.05 * (number % 5), 1.3 + 0.37 * number
    waits, refused = run(site.offer(0.55 * site.capacity, 8))
    assert not refused
    needed = len(waits) * READ * len(site.machines)
    assert sum(machine.worked for machine in site.machines) < 1.2 * needed
