import asyncio
import random
from collections import Counter

import pytest

from cubelake.scheduling.fair_queue import FairQueue


def order_of(turns):
    """Ends each as soon as it starts."""
    left, order = list(turns), []
    while left:
        turn = next(turn for turn in left if turn.started)
        left.remove(turn)
        order.append(turn.subject)
        turn.end()
    return order


def test_a_newcomer_passes_a_greedy_subjects_queue():
    queue = FairQueue(1)
    turns = [queue.turn(*one) for one in [("greedy", 5)] * 4 + [("modest", 2)] * 3]
    assert order_of(turns) == ["greedy"] + ["modest"] * 3 + ["greedy"] * 3


@pytest.mark.parametrize("costs", [(1, 1), (1, 1, 1, 1), (5,)])
def test_a_stream_of_newcomers_passes_a_turn_only_for_as_long_as_it_costs(costs):
    queue, crowd = FairQueue(1), 20
    others = [queue.turn(f"early-{number}") for number in range(crowd)]
    own, served = [queue.turn("ana", cost) for cost in costs], 0
    while not own[-1].started:
        turn = next(turn for turn in own + others if turn.started and not turn.ended)
        if turn not in own:
            others.append(queue.turn(f"late-{served}"))
        turn.end()
        served += 1
        assert served <= (crowd + 2) * sum(costs)


def test_equals_take_turns():
    queue = FairQueue(1)
    turns = [queue.turn(subject) for subject in "aaabbbccc"]
    assert "".join(order_of(turns)[:3]) == "abc"


def test_a_flood_leaves_room_for_another_subject():
    queue = FairQueue(3, each=2)
    flood = [queue.turn("ana") for _ in range(50)]
    bob, cleo = queue.turn("bob"), queue.turn("cleo")
    assert [turn for turn in [*flood, bob, cleo] if turn.started] == [*flood[:2], bob]
    flood[0].end()
    assert cleo.started and not flood[2].started


def test_a_wait_that_is_cancelled_gives_up_no_turn():
    async def scenario():
        queue = FairQueue(1)
        async with queue.turn("a"):
            waiting = asyncio.create_task(queue.turn("b").__aenter__())
            await asyncio.sleep(0)
            waiting.cancel()
            await asyncio.wait([waiting])
        return [queue.turn(subject).started for subject in "bc"]

    assert asyncio.run(scenario()) == [True, False]


def test_limits_hold_and_no_turn_is_left_unused_whatever_comes_and_goes():
    rng, queue, turns = random.Random(1), FairQueue(4, each=2), []
    for _ in range(5000):
        if turns and rng.random() < 0.5:
            turns.pop(rng.randrange(len(turns))).end()
        else:
            turns.append(queue.turn(rng.choice("abcd"), rng.random()))
        present = Counter(turn.subject for turn in turns)
        running = Counter(turn.subject for turn in turns if turn.started)
        assert max(running.values(), default=0) <= 2
        assert running.total() == min(4, sum(min(2, count) for count in present.values()))
