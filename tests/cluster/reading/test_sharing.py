import asyncio
import contextlib
import http.client
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import uvloop

import cubelake
from cubelake.client.read.assembly import assemble
from cubelake.gateway.coordinator.admission import (
    MOST_TURNS,
    OPENING_EACH,
    WAITING_EACH,
    Admission,
    Slots,
)
from cubelake.gateway.server import listen
from cubelake.runtime import runtime
from tests.lake import BOX, Simulation, eventually

WHOLE = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}


def test_a_crowd_waits_its_turn_and_only_the_greedy_are_refused(monkeypatch):
    """The clock stands still. By the real one, a slow machine makes this burst an overload."""
    monkeypatch.setattr(type(runtime()), "monotonic", lambda _: 0.0)

    async def scenario():
        admission, inside, most = Admission(), set(), 0

        async def ask(analyst):
            nonlocal most
            async with admission.opening(analyst):
                inside.add(asyncio.current_task())
                most = max(most, len(inside))
                for _ in range(2 * MOST_TURNS):  # so long that all could have begun
                    await asyncio.sleep(0)
                inside.remove(asyncio.current_task())

        analysts = ["greedy"] * 100 + [f"analyst-{number}" for number in range(2000)]
        outcomes = await asyncio.gather(*map(ask, analysts), return_exceptions=True)
        refused = [who for who, outcome in zip(analysts, outcomes, strict=True) if outcome]
        assert (refused, most) == (["greedy"] * (100 - WAITING_EACH), MOST_TURNS)

    asyncio.run(scenario())


def test_listings_are_bounded_too_and_do_not_wait_for_their_analysts_reads():
    async def scenario():
        admission = Admission()

        async def survey():
            async with admission.surveying("ana"):
                await asyncio.sleep(0)

        async with contextlib.AsyncExitStack() as reads, asyncio.timeout(30):
            for _ in range(OPENING_EACH):
                await reads.enter_async_context(admission.opening("ana"))
            return await asyncio.gather(*(survey() for _ in range(100)), return_exceptions=True)

    assert asyncio.run(scenario()).count(None) == WAITING_EACH


def test_requests_that_wait_for_a_site_hold_up_no_others():
    async def scenario():
        admission = Admission()
        async with contextlib.AsyncExitStack() as waiting, asyncio.timeout(30):
            for number in range(MOST_TURNS + 1):
                await waiting.enter_async_context(admission.opening(f"analyst-{number}"))
        return True

    assert asyncio.run(scenario())


def test_a_late_loop_accepts_a_crowd_of_connections_in_a_few_turns():
    accepted = []

    class Counting(asyncio.Protocol):
        def connection_made(self, transport):
            accepted.append(transport)
            transport.close()

    async def scenario():
        with contextlib.ExitStack() as stack:
            servers = await listen(Counting, "127.0.0.1", 0, 60)
            for server in servers:
                stack.callback(server.close)
            for _ in range(100):  # The loop does not turn meanwhile.
                stack.enter_context(socket.create_connection(servers[0].sockets[0].getsockname()))
            for _ in range(20):
                await asyncio.sleep(0)

    uvloop.run(scenario())
    assert len(accepted) == 100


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


def test_a_site_whose_nodes_are_behind_refuses_until_they_have_caught_up(make_cluster):
    """Requests come so seldom that the gateway's own queue stays empty."""
    cluster, run = make_cluster(settings={"silence": 120}), Simulation()
    lake, request = cluster.connect(), run.request([0], feature=BOX)
    lake.ingest(run.steps([0]))
    tokens = [lake.issue_token(f"analyst-{number}", "read")["token"] for number in range(60)]
    nodes, asked = cluster.names(role="node"), []
    with ThreadPoolExecutor(len(tokens)) as threads:
        cluster.pause(*nodes)
        try:
            while tokens and not any(one.done() for one in asked):
                asked.append(threads.submit(lake.with_token(tokens.pop()).extract, request))
                time.sleep(0.25)
        finally:
            cluster.resume(*nodes)
    refused = [one.exception() for one in asked if one.exception()]
    assert {(error.code, str(error)) for error in refused} == {
        ("overloaded", "the nodes of kestrel are too busy")
    }
    run.check(asked[0].result(), [0])
    run.check_readable(lake, [0])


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

    async def is_let_in(analyst):
        entering = asyncio.create_task(places.wait_for(analyst))
        await asyncio.sleep(0)
        return not entering.cancel()

    async def scenario():
        for analyst, client in zip("aaab", clients, strict=True):
            places.send_to(places.take_if_free(analyst), client)
        assert not await is_let_in("c")
        clients[1].idle_for = clients[3].idle_for = 0.1  # Slow, which only the greedy pay for.
        assert await is_let_in("c")
        clients[3].idle_for = 60
        assert await is_let_in("d")

    places, clients = Slots(total=4, each=3), [Client() for _ in range(4)]
    asyncio.run(scenario())
    assert [client.aborted for client in clients] == [False, True, False, True]
