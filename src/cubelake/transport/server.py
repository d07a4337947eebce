"""Answers calls. A call ends when its caller cancels it or goes away."""

import asyncio
import functools
import hmac
import logging
import operator
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import Any, NamedTuple

import msgspec

from cubelake.errors import CubelakeError, Forbidden, PeerBug, Problem, Unavailable
from cubelake.transport.call import Credentials, Reply, without_format
from cubelake.transport.congestion import FILLER_BYTES, LongLink
from cubelake.transport.connection import Connection, MessageKind

log = logging.getLogger(__name__)

# Takes the call and its body. Gives the reply's value, or a Reply with a body.
Handler = Callable[[Any, memoryview], Awaitable[Any]]
Handlers = dict[type, Handler]  # by the type of call
GREETING_BYTES = 64
GREETING_WAIT = 30.0


class Admission(NamedTuple):
    """What a greeting opens."""

    handlers: Mapping[type, Handler]
    size_limit: int = Connection.size_limit  # of a message


class Server:
    def __init__(
        self,
        name: str,
        credentials: Credentials,
        handlers: Mapping[type, Handler],
        *aliases: str,
        for_nodes: Collection[type] = (),
    ):
        """`for_nodes` are the calls that the site's storage nodes may make."""
        self.name = name
        self._admissions = {
            greeting: Admission(handlers)
            for addressee in (name, *aliases)
            for greeting in credentials.full_greetings(addressee)
        }
        for greeting in filter(None, map(credentials.storage_greeting, aliases)):
            self._admissions[greeting] = Admission({kind: handlers[kind] for kind in for_nodes})
        any_call = functools.reduce(operator.or_, handlers)
        self._decode: Callable[[memoryview], object] = msgspec.msgpack.Decoder(any_call).decode
        self.connections: set[Connection] = set()
        self._tls = credentials.server_tls
        self._listener: asyncio.Server | None = None

    async def start(self, host: str, port: int, *, distant: bool = False) -> None:
        """`distant`: callers come over long links."""
        self._listener = await asyncio.get_running_loop().create_server(
            lambda: Answering(self, distant), host, port, ssl=self._tls, backlog=1024
        )

    def close(self) -> None:
        if self._listener:
            self._listener.close()
        for connection in list(self.connections):
            connection.abort()

    def admit(self, kind: int, greeting: memoryview) -> Admission | None:
        for known, admission in self._admissions.items():
            if kind == MessageKind.GREETING and hmac.compare_digest(bytes(greeting), known):
                return admission
        log.warning("refused a peer with another secret, version, address list or disk in mind")
        return None

    async def answer(
        self, admission: Admission, head: memoryview, body: memoryview
    ) -> tuple[MessageKind, Reply[Any]]:
        call = None
        try:
            call = self._decode(without_format(head))
            if not (handler := admission.handlers.get(type(call))):
                raise Forbidden(f"this caller may not ask {self.name} for {type(call).__name__}")
            result = await handler(call, body)
            return MessageKind.REPLY, result if isinstance(result, Reply) else Reply(result)
        except CubelakeError as error:
            return MessageKind.PROBLEM, Reply(error.to_problem())
        except Exception as error:
            log.exception("a call failed")
            message = f"{type(error).__name__}: {error}".encode(errors="backslashreplace").decode()
            if call is None or isinstance(error, OSError):  # another release's call, or a disk
                return MessageKind.PROBLEM, Reply(Problem(Unavailable.code, message))
            return MessageKind.PROBLEM, Reply(
                Problem(PeerBug.code, f"a bug in {self.name}: {message}")
            )


class Answering(Connection):
    size_limit = GREETING_BYTES

    def __init__(self, server: Server, distant: bool) -> None:
        super().__init__()
        self._server = server
        self._distant = distant
        self._long_link: LongLink | None = None
        self._admission: Admission | None = None
        self._running: dict[int, asyncio.Task[None]] = {}

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)
        if self._distant:
            self._long_link = LongLink.under(transport)
        self._eviction = asyncio.get_running_loop().call_later(GREETING_WAIT, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._server.connections.discard(self)
        self._eviction.cancel()
        for task in self._running.values():
            task.cancel()

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        if not self._admission:
            self._admit(kind, head)
        elif kind == MessageKind.CALL:
            task = self._running[call_id] = asyncio.create_task(self._answer(call_id, head, body))
            task.add_done_callback(lambda _: self._running.pop(call_id, None))
        elif kind == MessageKind.CANCEL and call_id in self._running:
            self._running[call_id].cancel()
        elif kind == MessageKind.FILLER and self._long_link:
            self._long_link.keep_wide()
            self.send(MessageKind.FILLER, 0, b"", [bytes(FILLER_BYTES)])

    def _admit(self, kind: int, greeting: memoryview) -> None:
        self._admission = self._server.admit(kind, greeting)
        if self._admission:
            self.size_limit = self._admission.size_limit
            self._eviction.cancel()
        else:
            self.abort()

    async def _answer(self, call_id: int, head: memoryview, body: memoryview) -> None:
        assert self._admission
        kind, reply = await self._server.answer(self._admission, head, body)
        await self.drain()
        if self._long_link and self.transport:
            self._long_link.before_sending(sum(map(len, reply.buffers)))
            self.trail()
        self.send(kind, call_id, msgspec.msgpack.encode(reply.value), reply.buffers)
