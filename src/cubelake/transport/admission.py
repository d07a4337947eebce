"""Which calls a caller's greeting opens, and the answer to each."""

import functools
import hmac
import logging
import math
import operator
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Any, NamedTuple

import msgspec

from cubelake.errors import CubelakeError, Forbidden, PeerBug, Problem, Unavailable
from cubelake.protocol.formats import FORMAT
from cubelake.protocol.messages import MessageKind
from cubelake.runtime import runtime
from cubelake.scheduling.crew import Crew, Job
from cubelake.transport.call import Reply, split_address
from cubelake.transport.connection import Connection

log = logging.getLogger(__name__)

# Takes the call and its body. Gives the reply's value, or a Reply with a body.
Handler = Callable[[Any, memoryview], Awaitable[Any]]
Answered = tuple[MessageKind, Reply[Any]]
OTHER_RELEASE = (
    f"{{name}} runs format {FORMAT}, and was called by a release of another format, which cannot"
    " work beside this one. Stop the whole lake, and start one release everywhere"
)
GREETING_BYTES = 64
GREETING_WAIT = 30.0


class Prompt(msgspec.Struct, frozen=True):
    """A handler that can mostly reply as soon as the call arrives, and then needs no task."""

    begin: Callable[[Any], Reply[Any] | Callable[[], Awaitable[Any]]]  # or gives what is left to do

    async def __call__(self, call: Any, body: memoryview) -> Any:
        begun = self.begin(call)
        return begun if isinstance(begun, Reply) else await begun()


class Queued(msgspec.Struct, frozen=True):
    """A call that is a job for a crew. `finish` answers with what that leaves to the event loop."""

    job: Job
    finish: Callable[[Callable[[], Awaitable[Any]]], Awaitable[Answered]]

    def __call__(self) -> Awaitable[Answered]:
        return self.finish(self.job)


class Grant(NamedTuple):
    """What a greeting opens."""

    services: Mapping[str, Mapping[type, Handler]]  # by addressee
    addressee: str  # of the calls that name none
    size_limit: int = Connection.size_limit  # of a message
    lasts: float | None = None  # seconds, after which the connection is dropped


class Dispatcher:
    def __init__(self, name: str, admit_guest: Callable[[bytes], Grant | None]) -> None:
        self.name, self._admit_guest = name, admit_guest
        self.crew: Crew | None = None  # a node's
        self.grants: dict[bytes, Grant] = {}  # by greeting
        self.absent: dict[str, str] = {}  # why an addressee is not served
        self._other_release_heard = -math.inf
        self._calls: set[type] = set()
        self._decode: Callable[[memoryview], object] = msgspec.msgpack.decode

    def understand(self, calls: Iterable[type]) -> None:
        if not self._calls.issuperset(calls):
            self._calls.update(calls)
            any_call = functools.reduce(operator.or_, self._calls)
            self._decode = msgspec.msgpack.Decoder(any_call).decode

    def require_one_release(self, seconds: float) -> None:
        """Raises Unavailable if another has called that lately. Its site would only seem silent."""
        if runtime().monotonic() - self._other_release_heard < seconds:
            raise Unavailable(OTHER_RELEASE.format(name=self.name))

    def admit(self, kind: int, greeting: memoryview) -> Grant | None:
        for known, grant in self.grants.items():
            if kind == MessageKind.GREETING and hmac.compare_digest(bytes(greeting), known):
                return grant
        if kind == MessageKind.GREETING and (guest := self._admit_guest(bytes(greeting))):
            return guest
        log.warning("refused a peer with another secret, version, address list or disk in mind")
        return None

    async def answer(self, grant: Grant, head: memoryview, body: memoryview) -> Answered:
        begun = self.begin(grant, head, body)
        return begun if isinstance(begun, tuple) else await begun()

    def begin(
        self, grant: Grant, head: memoryview, body: memoryview
    ) -> Answered | Callable[[], Awaitable[Answered]]:
        """The answer if it takes no waiting, and else what a task must do for it."""
        call = None
        try:
            addressee, head = split_address(head)
            addressee = addressee or grant.addressee
            call = self._decode(head if grant.lasts else self._without_format(head))
            if (handlers := grant.services.get(addressee)) is None:
                raise self._absence_of(addressee)
            if not (handler := handlers.get(type(call))):
                raise Forbidden(f"this caller may not ask {self.name} for {type(call).__name__}")
            work = (
                handler.begin(call)
                if isinstance(handler, Prompt)
                else functools.partial(handler, call, body)
            )
        except Exception as error:
            return self.problem(error, is_understood=call is not None)
        if isinstance(work, Reply):
            return MessageKind.REPLY, work
        finish = functools.partial(self._finish, grant, addressee, handlers)
        return Queued(work, finish) if isinstance(work, Job) else functools.partial(finish, work)

    def _without_format(self, head: memoryview) -> memoryview:
        """A client's deposit has none, since the gateway that gave its ticket has checked it."""
        if head[0] != FORMAT:
            if self._other_release_heard == -math.inf:  # The caller may never show the reason.
                log.warning(OTHER_RELEASE.format(name=self.name))
            self._other_release_heard = runtime().monotonic()
            raise Unavailable(OTHER_RELEASE.format(name=self.name))
        return head[1:]

    async def _finish(
        self, grant: Grant, addressee: str, handlers: object, work: Callable[[], Awaitable[Any]]
    ) -> Answered:
        try:
            result = await work() if grant.services.get(addressee) is handlers else None
            if grant.services.get(addressee) is not handlers:  # What it found or did is void.
                raise self._absence_of(addressee)
            return MessageKind.REPLY, result if isinstance(result, Reply) else Reply(result)
        except Exception as error:
            return self.problem(error, is_understood=True)

    def problem(self, error: Exception, *, is_understood: bool) -> Answered:
        if isinstance(error, CubelakeError):
            return MessageKind.PROBLEM, Reply(error.to_problem())
        log.error("a call failed", exc_info=error)
        message = f"{type(error).__name__}: {error}".encode(errors="backslashreplace").decode()
        if not is_understood or isinstance(error, OSError):  # another release's call, or a disk
            return MessageKind.PROBLEM, Reply(Problem(Unavailable.code, message))
        return MessageKind.PROBLEM, Reply(Problem(PeerBug.code, f"a bug in {self.name}: {message}"))

    def _absence_of(self, addressee: str) -> Unavailable:
        return Unavailable(self.absent.get(addressee, f"{self.name} does not have that disk now"))
