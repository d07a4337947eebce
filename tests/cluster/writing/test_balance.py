"""Writers of large steps leave a busy gateway, and seldom."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from cubelake.client.write.step import LONGEST_STAY, Affinity
from cubelake.client.write.upload import OutgoingUpload
from cubelake.gateway.ingest import ingest
from cubelake.gateway.ingest.fields import Terms
from cubelake.runtime import Runtime, runtime
from tests.cluster.failures.test_unlucky_timing import body, gateway_here, until
from tests.lake import Simulation

STEP = 100_000_000


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(Runtime, "monotonic", lambda _: clock.now)
    monkeypatch.setattr(runtime(), "random", random.Random(0))
    return clock


def moves_and_spread(clock, writers, step=STEP):
    """Ten minutes in which each gateway's writers send a step every four seconds."""
    intakes, moves = {url: ingest.Intake() for url in writers}, 0
    for _ in range(150):
        for _ in range(8):
            clock.now += 0.5
            for url, intake in intakes.items():
                intake.count(writers[url] * step // 8)
        for url, count in list(writers.items()):
            rates = {other: each.rate() for other, each in intakes.items() if other != url}
            if count and (lighter := intakes[url].lighter(step, count * step, rates)):
                writers[url] -= 1
                writers[lighter] += 1
                moves += 1
    return moves, sorted(writers.values())


def test_writers_spread_out_and_then_stay(clock):
    moves, spread = moves_and_spread(clock, {"a": 9, "b": 0, "c": 0})
    assert spread[0] >= 2 and spread[-1] <= 4
    assert moves <= 8


@pytest.mark.parametrize(
    ("writers", "step"),
    [({"a": 1, "b": 0}, STEP), ({"a": 2, "b": 1}, STEP), ({"a": 99, "b": 0}, 10**6)],
)
def test_no_writer_moves_for_no_gain_or_with_small_steps(clock, writers, step):
    assert moves_and_spread(clock, writers, step)[0] == 0


def test_a_writer_that_is_always_sent_away_moves_ever_more_slowly():
    affinity, urls, moved = Affinity(0), ["a", "b"], []
    for number in range(2000):
        turn = affinity.turn
        affinity.after_step(urls[1 - turn], urls)
        if affinity.turn != turn:
            moved.append(number)
    assert moved[:3] == [0, 5, 14]
    assert moved[-1] - moved[-2] == LONGEST_STAY + 1


def test_a_receipt_names_the_idle_gateway_only_if_another_upload_competed(
    make_cluster, monkeypatch
):
    monkeypatch.setattr(ingest, "LARGE_STEP", 1)
    monkeypatch.setattr(ingest, "MARGIN_RATE", 0)
    cluster, run, terms = make_cluster(gateways=2), Simulation(), Terms(running=True)

    async def main():
        async with gateway_here(cluster) as gateway:

            async def beside_another():
                await gateway.ingest.save(body(Simulation("0002").field(0)), terms)
                yield run.field(1)

            await until(lambda: gateway.gateways.siblings[0].serving)
            alone = await gateway.ingest.save(body(run.field(0)), terms)
            return alone, await gateway.ingest.save(beside_another(), terms)

    alone, crowded = asyncio.run(main())
    assert alone.lighter_gateway is None
    assert crowded.lighter_gateway == cluster.connect().sites["kestrel"][1]


@pytest.mark.parametrize("stream", [None, "named"])
def test_the_client_takes_the_advice_and_its_steps_stay_one_stream(
    make_cluster, monkeypatch, patient_client, stream
):
    lake, run, used = make_cluster(gateways=2).connect(), Simulation(), []
    finish = OutgoingUpload.finish

    def advising(upload, exchange):
        used.append(exchange._endpoint.url)
        receipt = finish(upload, exchange)
        (receipt.lighter_gateway,) = set(lake.sites["kestrel"]) - {used[-1]}
        return receipt

    monkeypatch.setattr(OutgoingUpload, "finish", advising)
    for day in range(7):
        with lake.step(stream=stream) as step:
            step.put(run.field(day))
        assert step.receipt.steps[0].sequence == day + 1
    assert [url == used[0] for url in used] == [True, *[False] * 5, True]
    run.check_readable(lake, range(7), ["2t"])
