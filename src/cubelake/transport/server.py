"""Answers calls. A call ends when its caller cancels it or goes away."""

import asyncio
import contextvars
import functools
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence

import msgspec

from cubelake.model.arrays import Buffer
from cubelake.protocol.messages import FOR_A_CREW, MessageKind
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import abandon
from cubelake.transport.admission import (
    GREETING_BYTES,
    GREETING_WAIT,
    Answered,
    Dispatcher,
    Grant,
    Handler,
)
from cubelake.transport.bundles import Bundle, HeldReplies, decode_bundle, is_bundled
from cubelake.transport.call import Credentials
from cubelake.transport.congestion import BURST_BYTES, LongLink, stop_pacing
from cubelake.transport.connection import NO_CALL, TRAILER_DELAY, Connection
from cubelake.transport.crew_server import CrewConnection
from cubelake.transport.encrypted import Encrypted, behind
from cubelake.transport.filler import LEAST_WINDOW, Filler
from cubelake.transport.spreading import (
    FEWEST_PARTS,
    NAME_BYTES,
    PARTS,
    SECTION_BYTES,
    in_sections,
    spread,
)

Handlers = dict[type, Handler]  # by the type of call
LATER_TRAILERS = 3  # after a large reply, while it has not all arrived
CUT_OFF = "cut off"  # the message with which a handler is cancelled when its connection is lost


class Server:
    def __init__(
        self,
        name: str,
        credentials: Credentials,
        handlers: Mapping[type, Handler],
        *,
        for_nodes: Collection[type] = (),
        admit_guest: Callable[[bytes], Grant | None] = lambda greeting: None,
    ):
        """`for_nodes` are the calls that the site's storage nodes may make."""
        self.dispatcher = Dispatcher(name, admit_guest)
        self.connections: set[Connection] = set()
        self.passed_on: set[asyncio.Task[None]] = set()  # connections, to the crew
        self.named: dict[bytes, Answering] = {}
        self.filler = Filler()
        self._credentials = credentials
        self._listener: asyncio.Server | None = None
        self._for_nodes = for_nodes
        self._services: dict[str, Mapping[type, Handler]] = {}
        self._services_for_nodes: dict[str, Mapping[type, Handler]] = {}
        self.serve(name, handlers)

    def serve(self, addressee: str, handlers: Mapping[type, Handler]) -> None:
        """A caller names the addressee in its greeting, or else in each call."""
        self.dispatcher.understand(handlers)
        self.dispatcher.absent.pop(addressee, None)
        self._services[addressee] = handlers
        if greeting := self._credentials.full_greeting(addressee):
            self.dispatcher.grants[greeting] = Grant(self._services, addressee)
        if greeting := self._credentials.storage_greeting(addressee):
            allowed = {kind: handlers[kind] for kind in self._for_nodes if kind in handlers}
            self._services_for_nodes[addressee] = allowed
            self.dispatcher.grants[greeting] = Grant(self._services_for_nodes, addressee)

    def stop_serving(self, addressee: str, why: str) -> None:
        """Its calls fail from now on, even those that have begun."""
        self.dispatcher.absent[addressee] = why
        self._services.pop(addressee, None)
        self._services_for_nodes.pop(addressee, None)

    async def start(self, host: str, port: int, *, distant: bool = False) -> None:
        """`distant`: callers come over long links."""
        tls, is_node = self._credentials.tls, bool(self._credentials.storage_site)
        protocol = behind(tls, lambda: Answering(self, distant), mutual=not is_node)
        loop = asyncio.get_running_loop()
        self._listener = await loop.create_server(protocol, host, port, backlog=1024)

    def close(self) -> None:
        if self._listener:
            self._listener.close()
        self.filler.close()
        abandon(self.passed_on)
        for connection in list(self.connections):
            connection.abort()


class Answering(Connection):
    size_limit = GREETING_BYTES

    def __init__(self, server: Server, distant: bool) -> None:
        super().__init__()
        self._server = server
        self._distant = distant
        self._long_link: LongLink | None = None
        self._asks_window = False  # Only such a caller takes a reply in sections.
        self.last_long = 0.0  # when it last carried one
        self._grant: Grant | None = None
        self._lost = asyncio.Event()
        self._name = self._spread_over = b""  # the latter for the next call
        self._running: dict[int, asyncio.Task[None]] = {}
        self._bundled: dict[int, HeldReplies] = {}  # for those of them that came in a bundle

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)
        if self._distant:
            self._long_link = LongLink.under(transport)
        else:
            stop_pacing(transport.get_extra_info("socket"))
        self._eviction = self.loop.call_later(GREETING_WAIT, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._server.connections.discard(self)
        self._server.named.pop(self._name, None)
        self._eviction.cancel()
        for task in self._running.values():
            task.cancel(CUT_OFF)
        self._lost.set()

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        if not self._grant:
            self._admit(kind, head)
            if self._grant and body == FOR_A_CREW:
                self._pass_on(self._grant)
        elif kind == MessageKind.CALL:
            names, self._spread_over = self._spread_over, b""
            self._begin(call_id, head, body, names)
        elif kind == MessageKind.BUNDLE:
            self._begin_all(decode_bundle(head), body)
        elif kind == MessageKind.SPREAD:
            self._spread_over = bytes(head)
        elif kind == MessageKind.CANCEL and call_id in self._running:
            self._running.pop(call_id).cancel()
            if held := self._bundled.pop(call_id, None):
                held.end(call_id)
        elif kind == MessageKind.FILLER and self._distant:
            self._name, self._asks_window = bytes(head), bool(call_id)
            self._server.named[self._name] = self
            if self._long_link:
                self._long_link.keep_wide()
                self._server.filler.widen(self, self._long_link, wanted=call_id)

    def _admit(self, kind: int, greeting: memoryview) -> None:
        self._grant = self._server.dispatcher.admit(kind, greeting)
        if self._grant:
            self.size_limit = self._grant.size_limit
            self._eviction.cancel()
            if lasts := self._grant.lasts:
                self._eviction = self.loop.call_later(lasts, self.abort)
        else:
            self.abort()

    def _pass_on(self, grant: Grant) -> None:
        """To the node's crew, once the loop has sent its last byte. The caller waits meanwhile."""
        dispatcher, transport = self._server.dispatcher, self.transport
        if not (transport and dispatcher.crew and runtime().has_descriptors) or grant.lasts:
            return self.send(MessageKind.GREETING, NO_CALL, b"")
        sock, tls = transport.get_extra_info("socket").dup(), transport.get_extra_info("sslcontext")
        successor = CrewConnection(dispatcher.crew, dispatcher, sock, tls)
        self._server.passed_on.add(task := asyncio.create_task(successor.serve(grant, self._lost)))
        task.add_done_callback(self._server.passed_on.discard)
        if isinstance(transport, Encrypted):
            transport.leave()
        else:
            transport.close()

    def _begin_all(self, bundle: Bundle, body: memoryview) -> None:
        held, context = HeldReplies(self, bundle), contextvars.copy_context()
        for call_id, (head, size) in bundle.calls.items():
            self._bundled[call_id] = held
            context.run(self._begin, call_id, memoryview(head), body[:size], b"")
            context.run(is_bundled.set, True)
            body = body[size:]

    def _begin(self, call_id: int, head: memoryview, body: memoryview, names: bytes) -> None:
        assert self._grant
        dispatcher, call = self._server.dispatcher, (self._grant, head, body)
        begun = (
            functools.partial(dispatcher.answer, *call) if self.is_full else dispatcher.begin(*call)
        )
        if isinstance(begun, tuple):
            self._reply(call_id, begun, names)
        else:
            self._running[call_id] = self.loop.create_task(self._answer(call_id, begun, names))

    async def _answer(
        self, call_id: int, work: Callable[[], Awaitable[Answered]], names: bytes
    ) -> None:
        try:
            answered = await work()
            if self.is_full:
                await self.drain()
        finally:
            self._running.pop(call_id, None)
        self._reply(call_id, answered, names)

    def _reply(self, call_id: int, answered: Answered, names: bytes) -> None:
        kind, reply = answered
        value, size = msgspec.msgpack.encode(reply.value), sum(map(len, reply.buffers))
        if held := self._bundled.pop(call_id, None):
            held.add(call_id, kind, value, reply.buffers)
            return
        lines = self._lines(names) if names else []
        if size in BURST_BYTES and sum(not line.is_full for line in lines) == PARTS:
            are_open = self._long_link and self._long_link.has_bbr  # their windows
            count = FEWEST_PARTS if are_open and size < (FEWEST_PARTS - 1) * LEAST_WINDOW else PARTS
            for line, (label, part) in zip(
                lines, spread(value, reply.buffers, count), strict=False
            ):
                line.send_burst(MessageKind.PART, call_id, label, [part], len(part))
        elif size > SECTION_BYTES and lines and self._asks_window:
            lines.sort(key=lambda line: line.last_long)
            sections = in_sections(value, reply.buffers, len(lines))
            for line, (label, own) in zip(lines, sections, strict=False):
                line.last_long = runtime().monotonic()
                line.send_trailed(MessageKind.SECTION, call_id, label, own, size // len(sections))
        else:
            self.send_trailed(kind, call_id, value, reply.buffers, size)

    def send_trailed(
        self, kind: MessageKind, call_id: int, head: bytes, body: Sequence[Buffer], size: int
    ) -> None:
        self.send_burst(kind, call_id, head, body, size)
        if self._long_link:
            self.trail()
            if size >= BURST_BYTES.start:
                self._trail_again(LATER_TRAILERS)

    def _trail_again(self, times: int, is_due: bool = False) -> None:
        """A packet that is sent again may be lost again. Only a later one shows that at once."""
        link = self._long_link
        if not (link and self.transport and (state := link.state())) or (is_due and link.is_idle()):
            return
        if is_due:
            self.send(MessageKind.TRAILER, NO_CALL, b"")
        if times:
            delay = state.least_round_trip + 2 * TRAILER_DELAY
            self.loop.call_later(delay, self._trail_again, times - 1, True)

    def send_burst(
        self, kind: MessageKind, call_id: int, head: bytes, body: Sequence[Buffer], size: int
    ) -> None:
        if self._long_link and self.transport:
            self._long_link.before_sending(size)
        self.send(kind, call_id, head, body)

    def _lines(self, names: bytes) -> list["Answering"]:
        named = self._server.named
        found = (named.get(names[at : at + NAME_BYTES]) for at in range(0, len(names), NAME_BYTES))
        return [line for line in found if line]
