"""Several addressees on one connection, as the disks of a node are."""

import asyncio
import contextlib
from collections import Counter

import pytest
import uvloop

from cubelake.errors import Forbidden, Unavailable
from cubelake.local.ports import reserve_port
from cubelake.protocol.messages import MessageKind
from cubelake.transport import Bundling, Call, Credentials, Member, Peer, Reply, Server
from cubelake.transport.connection import Connection
from cubelake.transport.peer import LARGE_BYTES, LARGE_CALLS

NAMES = ["a 1", "b 2", "c 3"]
GATEWAY = Credentials(b"secret")
FOR_EVER = Bundling("request", 3600)


class Name(Call[str]):
    hang: bool = False


class Erase(Call[str]):
    hang: bool = False


@pytest.fixture
def sent(monkeypatch):
    """Counts the messages of both sides, by kind."""
    counts, send = Counter(), Connection.send
    monkeypatch.setattr(Connection, "send", lambda *own: (counts.update([own[1]]), send(*own)))
    return counts


@contextlib.asynccontextmanager
async def serving(caller=GATEWAY):
    server = Server("node", Credentials(b"secret", storage_site="site"), {}, for_nodes=[Name])
    server.serve("node disks", {})
    let_go = asyncio.Event()

    def handlers(name):
        async def answer(call, _):
            if call.hang:
                await let_go.wait()
            return Reply(name, [name.encode(), b"!"])

        return {Name: answer, Erase: answer}

    for name in NAMES:
        server.serve(name, handlers(name))
    await server.start("127.0.0.1", port := reserve_port())
    with contextlib.closing(server):
        peer = Peer("node disks", "127.0.0.1", port, caller)
        members = [Member(name, peer) for name in NAMES]
        await members[0].ask(Name())
        yield members, server, let_go
        peer.close()


def test_a_bundle_is_one_message_each_way(sent):
    async def scenario():
        async with serving() as (members, _, _):
            sent.clear()
            replies = await asyncio.gather(*[one.begin(Name(), FOR_EVER) for one in members])
            assert [(r.value, r.body) for r in replies] == [(n, f"{n}!".encode()) for n in NAMES]
            assert sent == {MessageKind.BUNDLE: 1, MessageKind.REPLIES: 1}

    uvloop.run(scenario())


def test_a_slow_member_holds_the_others_only_so_long_and_is_not_blamed_on_them():
    async def scenario():
        async with serving() as ((slow, *others), _, let_go):
            late = slow.begin(Name(hang=True), FOR_EVER)
            briefly = FOR_EVER._replace(hold=0.05)
            replies = await asyncio.gather(*[one.begin(Name(), briefly) for one in others])
            assert all(reply.held for reply in replies) and not late.done()
            let_go.set()
            assert (await late).value == slow.name

    uvloop.run(scenario())


@pytest.mark.parametrize("how", ["cancelled", "closed", "of another request"])
def test_no_reply_waits_for_a_call_that_is(how):
    async def scenario():
        async with serving() as ((slow, other, _), _, _):
            key = "other" if how == "of another request" else FOR_EVER.key
            late = slow.begin(Name(hang=True), FOR_EVER._replace(key=key))
            prompt = other.begin(Name(), FOR_EVER)
            if how == "cancelled":
                late.cancel()
            elif how == "closed":
                slow.close()
                assert isinstance(late.exception(), Unavailable)
            assert (await asyncio.wait_for(prompt, 60)).value == other.name

    uvloop.run(scenario())


def test_a_hung_member_does_not_keep_large_calls_from_the_others():
    async def scenario():
        async with serving() as ((hung, other, _), _, _):
            large = [bytes(LARGE_BYTES)]
            calls = [hung.call(Name(hang=True), large) for _ in range(2 * LARGE_CALLS)]
            waiting = asyncio.gather(*calls, return_exceptions=True)
            await asyncio.sleep(0)
            assert (await other.call(Name(), large, 60)).value == other.name
            hung.close()
            assert all(isinstance(error, Unavailable) for error in await waiting)

    uvloop.run(scenario())


def test_what_a_member_answers_after_it_has_left_is_void():
    async def scenario():
        async with serving() as ((leaving, other, _), server, let_go):
            begun = leaving.begin(Name(hang=True))
            await other.ask(Name())
            server.stop_serving(leaving.name, "it was pulled")
            let_go.set()
            for call in (begun, leaving.call(Name())):
                with pytest.raises(Unavailable, match="it was pulled"):
                    await call

    uvloop.run(scenario())


def test_another_node_may_ask_a_member_no_more_than_it_may_ask_a_disk():
    async def scenario():
        async with serving(Credentials(b"secret", storage_site="site")) as (members, _, _):
            with pytest.raises(Forbidden):
                await members[0].ask(Erase())

    uvloop.run(scenario())
