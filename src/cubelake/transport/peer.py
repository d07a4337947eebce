"""Makes calls to one process, over kept connections."""

import asyncio
import itertools
from collections.abc import Hashable, Sequence
from operator import attrgetter
from typing import Any, Generic, TypeVar

import msgspec

from cubelake.errors import CubelakeError, PeerBug, Problem, Unavailable
from cubelake.model.arrays import Buffer
from cubelake.protocol.messages import FOR_A_CREW, MessageKind
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import abandon, note_seen
from cubelake.transport.bundles import Bundle, Bundling, split_replies
from cubelake.transport.call import (
    Call,
    Credentials,
    Reply,
    encode_address,
    encode_call,
    reply_decoder,
)
from cubelake.transport.congestion import stop_pacing
from cubelake.transport.connection import CONNECT_WAIT, Connection, Outcome, framed, is_worn
from cubelake.transport.encrypted import Encrypted, HandshakeRefused
from cubelake.transport.spreading import NAME_BYTES, PARTS, Gathering, Sections

R = TypeVar("R")
RUNS_ANOTHER_RELEASE = "runs another release"
NOT_UNDERSTOOD = ("ValidationError", "the call needs format")  # begin such releases' replies
CREW_LINES = 2  # to a node, so that two of its threads can send at once
LARGE_BYTES = 1 << 20  # of a body, from which on a call has a connection to itself
LARGE_CALLS = 4  # at a time to one addressee, which thus holds at most so many bodies
_CALLS = attrgetter("calls")


def _reply_to(call: Call[R], peer: str, outcome: Outcome, held: float = 0.0) -> Reply[R]:
    if outcome is None:
        raise Unavailable(f"{peer} cannot be reached")
    kind, head, body = outcome
    if kind == MessageKind.PROBLEM:
        problem = msgspec.msgpack.decode(head, type=Problem)
        if problem.message.startswith(NOT_UNDERSTOOD):
            raise Unavailable(f"{peer} {RUNS_ANOTHER_RELEASE}: {problem.message}")
        if problem.error == PeerBug.code:
            raise PeerBug(problem.message)
        raise CubelakeError.from_problem(problem)
    return Reply(reply_decoder(type(call)).decode(head), [body], held)


def _distrust(error: HandshakeRefused) -> str:
    return (
        f"runs, but {error}. Its certificate, or the caller's, may have expired or be of"
        " another authority: deploy, and restart it"
    )


class Awaited(msgspec.Struct, Generic[R]):
    call: Call[R]
    callee: "Callee"
    reply: asyncio.Future[Reply[R]]
    parts: Gathering | None = None
    sections: Sections | None = None
    is_answered: bool = False

    def settle(self, outcome: Outcome, held: float = 0.0, buffers: Sequence[Buffer] = ()) -> None:
        """`buffers` are its body, if that came in several."""
        if not self.reply.done():
            self.is_answered = outcome is not None
            try:
                reply = _reply_to(self.call, self.callee.name, outcome, held)
                reply.buffers = buffers or reply.buffers
                self.reply.set_result(reply)
            except Exception as error:
                self.reply.set_exception(error.with_traceback(None))


class Asking(Connection):
    def __init__(self) -> None:
        super().__init__()
        self.name = b""  # if the server may spread replies over it
        self.waiting: dict[int, Awaited[Any]] = {}
        self.greeted = asyncio.Event()  # by a crew, or else lost
        self._bundles: dict[Hashable, tuple[Bundle, list[Buffer]]] = {}  # that are yet to be sent

    def bundle(self, call_id: int, head: bytes, body: Sequence[Buffer], bundling: Bundling) -> None:
        if bundling.key not in self._bundles:
            self._bundles[bundling.key] = Bundle(bundling.hold, {}), []
            self.loop.call_soon(self._send_bundle, bundling.key)
        bundle, bodies = self._bundles[bundling.key]
        bundle.hold = min(bundle.hold, bundling.hold)
        bundle.calls[call_id] = head, sum(map(len, body))
        bodies += body

    def _send_bundle(self, key: Hashable) -> None:
        bundle, bodies = self._bundles.pop(key)
        if len(bundle.calls) == 1:
            call_id, (head, _) = bundle.calls.popitem()
            self.send(MessageKind.CALL, call_id, head, bodies)
        else:
            self.send(MessageKind.BUNDLE, 0, msgspec.msgpack.encode(bundle), bodies)

    def on_message(self, kind: int, call_id: int, head: memoryview, body: memoryview) -> None:
        if kind == MessageKind.REPLIES:
            for reply, own in split_replies(head, body):
                if awaited := self.waiting.get(reply.call_id):
                    awaited.settle((reply.kind, memoryview(reply.value), own), reply.held)
            return
        if kind == MessageKind.GREETING:
            return self.greeted.set()
        awaited = self.waiting.get(call_id)
        if not awaited or awaited.reply.done():
            return
        if kind == MessageKind.PART:
            awaited.parts = awaited.parts or Gathering()
            if whole := awaited.parts.add(head, body):
                awaited.settle((MessageKind.REPLY, *whole))
        elif kind == MessageKind.SECTION:
            awaited.sections = awaited.sections or Sections()
            if gathered := awaited.sections.add(head, body):
                awaited.settle((MessageKind.REPLY, gathered[0], body), buffers=gathered[1])
        elif kind in (MessageKind.REPLY, MessageKind.PROBLEM):
            awaited.settle((kind, head, body))

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.greeted.set()
        for awaited in self.waiting.values():
            awaited.settle(None)


class Line:
    """A connection that is made when needed, and made again when lost."""

    def __init__(self, *, for_a_crew: bool = False) -> None:
        self.for_a_crew = for_a_crew
        self.connection: Asking | None = None
        self.dialling: asyncio.Task[Asking | None] | None = None
        self.calls = 0


class Callee:
    """A process, or one of a node's disks. Any failure to reach it is Unavailable."""

    def __init__(self, name: str, address: bytes) -> None:
        self.name, self.address = name, address
        self.large_calls: list[asyncio.Task[Any]] = []  # running or waiting
        self.large_turns = asyncio.Semaphore(LARGE_CALLS)

    @property
    def peer(self) -> "Peer":
        """Whose connections carry its calls."""
        raise NotImplementedError

    async def ask(self, call: Call[R], timeout: float | None = None) -> R:
        return (await self.call(call, timeout=timeout)).value

    async def call(
        self,
        call: Call[R],
        body: Sequence[Buffer] = (),
        timeout: float | None = None,
        *,
        large_reply: bool = False,
        bundling: Bundling | None = None,
    ) -> Reply[R]:
        """A large call has a connection to itself, and so is in no bundle."""
        try:
            exchange = self.peer.exchange(self, call, body, large_reply, bundling)
            if timeout is None:
                return await exchange
            async with asyncio.timeout(timeout):
                return await exchange
        except TimeoutError:
            raise Unavailable(f"{self.name} did not answer in {timeout:g} s") from None

    def begin(self, call: Call[R], bundling: Bundling | None = None) -> asyncio.Future[Reply[R]]:
        """As `call`, but it needs no task while it is connected, and so costs less."""
        sent = self.peer.send_at_once(self, call, bundling if self.address else None)
        return sent or asyncio.ensure_future(self.call(call))

    def address_as(self, addressee: str) -> None:
        """From now on it reaches only a server that also goes by that name."""
        raise NotImplementedError

    def warm(self) -> None:
        """Connects now, so that no call pays for a handshake."""
        self.peer.warm()

    def close(self) -> None:
        """Fails every running call. Later ones are made as usual."""
        raise NotImplementedError


class Member(Callee):
    """One of several addressees in a process, which all share the connections to it."""

    def __init__(self, name: str, peer: "Peer") -> None:
        self._peer = peer
        super().__init__(name, encode_address(name))

    @property
    def peer(self) -> "Peer":
        return self._peer

    def address_as(self, addressee: str) -> None:
        self.close()
        self.address = encode_address(addressee)

    def close(self) -> None:
        self.peer.fail_calls_to(self)


class Peer(Callee):
    """A process, and the connections to it. Each call takes the least busy of `lines`.

    `distant`: it is across a long link, where each line's TCP window is kept open, to at least
    `window` bytes. With `spread`, replies come over several lines. Those that want a `window`
    are spread only if their call takes sections, and others only between machines.
    """

    def __init__(
        self,
        name: str,
        host: str,
        port: int,
        credentials: Credentials,
        *,
        lines: int = 1,
        certified_as: str | None = None,
        distant: bool = False,
        spread: bool = False,
        window: int = 0,
    ) -> None:
        self.host, self.port = host, port
        self._credentials = credentials
        self._certified_as = certified_as or host
        self._distant, self._spread = distant, spread
        self._lines = [Line() for _ in range(lines)]
        self._crew_lines, self._window = [Line(for_a_crew=True) for _ in range(CREW_LINES)], window
        self._addressee = name
        self._idle: list[Asking] = []  # for large calls
        self._replaced: set[Asking] = set()  # worn connections that still have calls
        self._ids, self._turns = itertools.count(), itertools.count(0, PARTS)
        self.refused = False  # the last dial found the machine up and nothing listening
        self.distrust: str | None = None  # why the last dial's TLS handshake was refused
        self.certificate_end: float | None = None  # of the peer's, when it was last reached
        super().__init__(name, b"")

    @property
    def peer(self) -> "Peer":
        return self

    def send_at_once(
        self, callee: Callee, call: Call[R], bundling: Bundling | None
    ) -> asyncio.Future[Reply[R]] | None:
        """None if it would have to wait for a connection."""
        line = self._line_for(call)
        if not (line.connection and line.connection.transport) or line.connection.is_full:
            return None
        return self._send(line, line.connection, callee, call, (), bundling)

    def address_as(self, addressee: str) -> None:
        self.close()
        self._addressee = addressee

    def warm(self) -> None:
        for line in self._lines:
            if not (line.connection and line.connection.transport):
                self._dial(line)

    @property
    def is_connected(self) -> bool:
        return any(connection.transport for connection in self._connections())

    @property
    def load(self) -> float:
        """Its running calls for each line."""
        return sum(map(_CALLS, self._lines)) / len(self._lines)

    @property
    def received(self) -> int:
        """A count that changes whenever any bytes arrive."""
        return sum(connection.received for connection in self._connections())

    def close(self) -> None:
        """Fail every running call, and drop the connections. A later call dials again."""
        abandon(self.large_calls)
        self.drop_idle()
        for connection in self._connections():
            connection.abort()

    def drop_idle(self) -> None:
        """Later large calls make new connections."""
        while self._idle:
            self._idle.pop().abort()

    def fail_calls_to(self, callee: Callee) -> None:
        abandon(callee.large_calls)
        for connection in self._connections():
            for awaited in connection.waiting.values():
                if awaited.callee is callee:
                    awaited.settle(None)

    def _connections(self) -> list[Asking]:
        lines = self._lines + self._crew_lines
        return [*(line.connection for line in lines if line.connection), *self._replaced]

    def _line_for(self, call: Call[Any]) -> Line:
        """A line for a crew is made when it is first wanted, and no call waits for that."""
        if call.suits_a_crew:
            line = min(self._crew_lines, key=_CALLS)
            if line.connection and line.connection.transport:
                return line
            self._dial(line)
        return min(self._lines, key=_CALLS)

    def _close_replaced(self) -> None:
        for connection in [one for one in self._replaced if not one.waiting]:
            self._replaced.remove(connection)
            connection.abort()

    async def _connection_of(self, line: Line) -> Asking | None:
        """One that can take a call now. A worn one serves until its successor is connected."""
        if not (line.connection and line.connection.transport):
            await asyncio.shield(self._dial(line))
        while line.connection and line.connection.is_full:
            await line.connection.drain()
        return line.connection

    async def exchange(
        self,
        callee: Callee,
        call: Call[R],
        body: Sequence[Buffer],
        large_reply: bool,
        bundling: Bundling | None,
    ) -> Reply[R]:
        if large_reply or (body and sum(map(len, body)) >= LARGE_BYTES):
            callee.large_calls.append(task := asyncio.create_task(self._alone(callee, call, body)))
            try:
                await asyncio.wait([task])
            finally:
                callee.large_calls.remove(task)
                abandon([task])
            if task.cancelled():
                raise self._unreachable(callee)
            return task.result()
        line = self._line_for(call)
        line.calls += 1
        try:
            connection = await self._connection_of(line)
        finally:
            line.calls -= 1
        if not (connection and connection.transport):
            raise self._unreachable(callee)
        return await self._send(line, connection, callee, call, body, bundling)

    async def _alone(self, callee: Callee, call: Call[R], body: Sequence[Buffer]) -> Reply[R]:
        """Cancelling it drops the connection, and with that the rest of either body."""
        async with callee.large_turns:
            self._idle = [one for one in self._idle if one.transport]
            connection = self._idle.pop() if self._idle else await self._open()
            if not (connection and connection.transport):
                raise self._unreachable(callee)
            if not self._distant:
                stop_pacing(connection.transport.get_extra_info("socket"))
            is_kept = True
            try:
                return await self._send(Line(), connection, callee, call, body)
            except asyncio.CancelledError:
                is_kept = False
                raise
            finally:
                if is_kept and not is_worn(connection.sent + connection.received):
                    self._idle.append(connection)
                else:
                    connection.abort()

    def _unreachable(self, callee: Callee) -> Unavailable:
        why = f": it {self.distrust}" if self.distrust else ""
        return Unavailable(f"{callee.name} cannot be reached{why}")

    def _send(
        self,
        line: Line,
        connection: Asking,
        callee: Callee,
        call: Call[R],
        body: Sequence[Buffer],
        bundling: Bundling | None = None,
    ) -> asyncio.Future[Reply[R]]:
        """Cancelling the future cancels the call."""
        call_id, head = next(self._ids) & 0xFFFFFFFF, encode_call(call, callee.address)
        awaited = Awaited(call, callee, connection.loop.create_future())
        is_spread = connection.name and (call.takes_sections or not self._window)
        spread = self._to_spread_over() if is_spread else []
        for one in (listening := [connection, *spread]):
            one.waiting[call_id] = awaited

        def forget(reply: "asyncio.Future[Reply[R]]") -> None:
            note_seen(reply)
            line.calls -= 1
            if not awaited.is_answered:
                connection.send(MessageKind.CANCEL, call_id, b"")
            for one in listening:
                one.waiting.pop(call_id, None)
                if is_worn(one.sent + one.received):
                    self._renew(one)

        line.calls += 1
        awaited.reply.add_done_callback(forget)
        if bundling:
            connection.bundle(call_id, head, body, bundling)
            return awaited.reply
        names = b"".join([one.name for one in spread])
        preface = framed(MessageKind.SPREAD, call_id, names) if names else b""
        connection.send(MessageKind.CALL, call_id, head, body, preface)
        if self._distant and connection.leaves_machine:
            connection.trail()
        return awaited.reply

    def _renew(self, worn: Asking) -> None:
        for line in self._lines + self._crew_lines:
            if line.connection is worn and worn.transport:
                self._dial(line)
        self._close_replaced()

    def _to_spread_over(self) -> list[Asking]:
        live = [own for line in self._lines if (own := line.connection) and own.transport]
        return (live * 2)[next(self._turns) % len(live) :][:PARTS] if len(live) >= PARTS else []

    def _dial(self, line: Line) -> asyncio.Task[Asking | None]:
        if line.dialling is None or line.dialling.done():
            line.dialling = asyncio.create_task(self._connect(line))
        return line.dialling

    async def _open(self, *, for_a_crew: bool = False) -> Asking | None:
        tls, connection = self._credentials.tls, Asking()
        session = tls.calling(self._certified_as) if tls else None
        secured = session and Encrypted(session, connection)
        try:
            async with asyncio.timeout(CONNECT_WAIT):
                loop = asyncio.get_running_loop()
                await loop.create_connection(lambda: secured or connection, self.host, self.port)
                if secured:
                    await secured.shaken()
        except OSError as error:
            self.refused = isinstance(error, ConnectionRefusedError)
            self.distrust = _distrust(error) if isinstance(error, HandshakeRefused) else None
            return None
        self.refused, self.distrust = False, None
        self.certificate_end = session.peer_end() if session else None
        greeting = self._credentials.greeting(self._addressee)
        connection.send(MessageKind.GREETING, 0, greeting, [FOR_A_CREW * for_a_crew])
        return connection

    async def _connect(self, line: Line) -> Asking | None:
        if not (connection := await self._open(for_a_crew=line.for_a_crew)):
            return None
        if line.for_a_crew:  # What it sent before would be read by the wrong thread.
            try:
                async with asyncio.timeout(CONNECT_WAIT):
                    await connection.greeted.wait()
            except TimeoutError:
                connection.abort()
                return None
        if self._distant:
            name = runtime().random.randbytes(NAME_BYTES)
            is_spread = self._spread and (self._window or connection.leaves_machine)
            connection.name = name if is_spread else b""
            connection.send(MessageKind.FILLER, self._window, name)
        if line.connection and line.connection.transport:
            self._replaced.add(line.connection)
            self._close_replaced()
        line.connection = connection
        return connection
