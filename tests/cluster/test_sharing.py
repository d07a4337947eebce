import asyncio
import contextlib
import http.client
import json
import socket

import pytest
import uvloop

import cubelake
from cubelake.client.read.assembly import assemble
from cubelake.errors import Overloaded
from cubelake.gateway.http.listening import listen
from cubelake.gateway.reading.admission import Admission, FairQueue, Places
from tests.lake import BOX, Simulation, eventually

WHOLE = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}


def test_a_newcomer_passes_a_greedy_analysts_queue():
    async def scenario():
        queue, served = FairQueue(1), []

        async def ask(analyst, cost):
            async with queue.turn(analyst, cost):
                served.append(analyst)
                await asyncio.sleep(0)

        asks = [ask("greedy", 5) for _ in range(4)] + [ask("modest", 2) for _ in range(3)]
        await asyncio.gather(*asks)
        return served

    assert asyncio.run(scenario()) == ["greedy"] + ["modest"] * 3 + ["greedy"] * 3


def test_a_wait_that_ends_gives_up_no_turn():
    async def scenario():
        queue = FairQueue(1, longest_wait=0.01)
        async with queue.turn("a", 1):
            for _ in range(2):
                with pytest.raises(Overloaded):
                    async with queue.turn("b", 1):
                        pass
        async with queue.turn("b", 1):
            return True

    assert asyncio.run(scenario())


def test_a_strained_gateway_refuses_the_greedy_first():
    async def scenario():
        admission = Admission()
        async with contextlib.AsyncExitStack() as running:
            for number in range(16):
                await running.enter_async_context(admission.opening(f"busy-{number % 8}"))
            admission.note_lateness(0.001)
            admission.note_lateness(5)  # one stall is no strain
            await running.enter_async_context(admission.opening("busy-0"))
            for _ in range(9):
                admission.note_lateness(0.1)
            for number in range(8):
                await running.enter_async_context(admission.opening(f"modest-{number}"))
                with pytest.raises(Overloaded):
                    await running.enter_async_context(admission.opening("busy-1"))
            with pytest.raises(Overloaded):
                await running.enter_async_context(admission.opening("one too many"))

    asyncio.run(scenario())


def test_a_surge_is_refused_from_its_first_late_turn():
    async def scenario():
        admission = Admission()
        for _ in range(9):
            admission.note_lateness(0.001)
        async with contextlib.AsyncExitStack() as running:
            for number in range(40):  # as while a site is slow to answer
                await running.enter_async_context(admission.opening(f"analyst-{number}"))
            admission.note_lateness(0.1)
            with pytest.raises(Overloaded):
                admission.refuse_if_strained("late")
            admission.note_lateness(0.001)
            admission.refuse_if_strained("later")

    asyncio.run(scenario())


def test_a_late_loop_accepts_a_crowd_of_connections_in_a_few_turns():
    accepted = []

    class Counting(asyncio.Protocol):
        def connection_made(self, transport):
            accepted.append(transport)
            transport.close()

    async def scenario():
        with contextlib.ExitStack() as stack:
            servers = await listen(Counting, "127.0.0.1", 0, None)
            for server in servers:
                stack.callback(server.close)
            for _ in range(100):  # The loop does not turn meanwhile.
                stack.enter_context(socket.create_connection(servers[0].sockets[0].getsockname()))
            for _ in range(20):
                await asyncio.sleep(0)

    uvloop.run(scenario())
    assert len(accepted) == 100


def test_a_late_loop_reads_less_ahead_and_refuses_large_answers_first():
    async def scenario():
        admission = Admission()
        for number in range(8):
            assert admission.large_answers.take(f"basin-{number}")
        async with admission.opening("calm", large=True):
            pass
        for _ in range(9):
            admission.note_lateness(0.05)
        assert sum(admission.read_ahead.take("greedy") for _ in range(27)) == 2
        assert admission.read_ahead.take("modest")
        with pytest.raises(Overloaded):
            async with admission.opening("ninth", large=True):
                pass
        async with admission.opening("point"):
            pass
        for _ in range(9):
            admission.note_lateness(0.0)
        assert sum(admission.read_ahead.take("greedy") for _ in range(27)) == 25

    asyncio.run(scenario())


def test_stalled_readers_are_capped_and_hold_up_nobody_else(make_cluster):
    cluster, run, days = make_cluster(), Simulation(nside=64), range(200)
    lake = cluster.connect()
    lake.ingest(run.steps(days))
    greedy, request = lake.issue_token("greedy", "read")["token"], run.request(days, feature=WHOLE)
    gateway = cluster.config.sites["kestrel"].gateways[0]

    def begin():
        connection = http.client.HTTPConnection(gateway.host, gateway.port)
        headers = {"Authorization": f"Bearer {greedy}"}
        connection.request("POST", "/v1/extract", json.dumps({"request": request}), headers)
        return connection, connection.getresponse()

    stalled = [begin() for _ in range(24)]
    assert {response.status for _, response in stalled} == {200}
    with pytest.raises(cubelake.Overloaded) as refusal:
        lake.with_token(greedy).extract(request)
    assert refusal.value.retry_after
    run.check(lake.extract(request), days)
    run.check(assemble(stalled[0][1]), days)
    for connection, response in stalled:
        response.close()
        connection.close()
    eventually(lambda: all(response.status == 200 for _, response in [begin(), begin(), begin()]))


def test_the_cost_is_known_beforehand(shared_cluster):
    lake, run = shared_cluster.connect(), Simulation("c001")
    lake.ingest(run.steps([0, 1]), site="orca")
    lake.ingest(run.steps([2]), site="lynx")
    cost = lake.cost(run.request(range(4), feature=BOX))
    result = lake.extract(run.request(range(3), feature=BOX))
    assert cost.total.values == sum(series.values.size for series in result.series())
    assert {site: own.fields for site, own in cost.sites.items()} == {
        "kestrel": 0,
        "orca": 4,
        "lynx": 2,
    }
    assert [(missing.reason, missing.count) for missing in cost.missing] == [("absent", 2)]
    assert lake.cost(run.request(range(3))).total.whole_bytes == len(run.steps(range(3)))


def test_an_idle_download_gives_way_and_a_busy_one_does_not():
    class Client:
        idle_for, aborted = 0.0, False

        def abort(self):
            self.aborted = True

    places, clients = Places(total=4, each=3), [Client() for _ in range(4)]
    for analyst, client in zip("aaab", clients, strict=True):
        places.enter(analyst, 1).client = client
    with pytest.raises(Overloaded):
        places.enter("c", 1)
    clients[1].idle_for = clients[3].idle_for = 0.1  # Slow, which only the greedy pay for.
    places.enter("c", 1)
    with pytest.raises(Overloaded):
        places.enter("d", 1)
    clients[3].idle_for = 60
    places.enter("d", 1)
    assert [client.aborted for client in clients] == [False, True, False, True]
