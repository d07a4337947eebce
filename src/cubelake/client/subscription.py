"""Each new step of a stream, once and in order."""

import math
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from cubelake.client.net.connection import Endpoint
from cubelake.client.net.gateways import Gateways, target
from cubelake.errors import BadRequest, CubelakeError, Overloaded, Unavailable
from cubelake.model.api import Cursor, Event, Events

LONG_POLL = 20.0  # seconds
PAUSE = 0.25  # after every gateway has failed


@dataclass(frozen=True)
class StepEvent:
    sequence: int
    key: dict[str, str]  # a selector for the step's fields
    stream: str
    site: str
    expired: bool
    _subscription: "Subscription" = field(repr=False, compare=False)

    def ack(self) -> None:
        """Move the named cursor past this step and all before it."""
        self._subscription.ack(self.sequence)


class Subscription(Iterator[StepEvent]):
    """Waits through any outage. With `timeout`, it ends once no step has come for that long."""

    def __init__(
        self,
        gateways: Gateways,
        site: str,
        stream: str,
        after: int | None,
        cursor: str | None,
        timeout: float | None,
    ) -> None:
        self._gateways, self._site, self._stream, self._cursor = gateways, site, stream, cursor
        self._timeout = math.inf if timeout is None else timeout
        self._waiting: deque[Event] = deque()
        self._history: str | None = None
        self.after = after  # the last sequence yielded; None until the named cursor is read

    def __next__(self) -> StepEvent:
        deadline = time.monotonic() + self._timeout
        while not self._waiting:
            self._fetch(deadline)
            if not self._waiting and time.monotonic() >= deadline:
                raise StopIteration
        event = self._waiting.popleft()
        self.after = event.sequence
        return StepEvent(event.sequence, event.key, event.stream, event.site, event.expired, self)

    def ack(self, sequence: int) -> None:
        if self._cursor is None:
            raise BadRequest("ack() moves a named cursor: subscribe with cursor=NAME")
        moved = Cursor(self._site, self._stream, self._cursor, sequence)
        self._gateways.json(Cursor, "PUT", "/v1/cursors", moved)

    def _fetch(self, deadline: float) -> None:
        def poll(endpoint: Endpoint) -> Events:
            start: dict[str, object] = (
                {"cursor": self._cursor} if self.after is None else {"after": self.after}
            )
            wait = round(min(LONG_POLL, max(0.0, deadline - time.monotonic())), 3)
            start |= {"site": self._site, "stream": self._stream, "history": self._history}
            path = target("/v1/events", wait=wait, **start)
            with self._gateways.open(endpoint, "GET", path, b"") as exchange:
                return exchange.read_json(Events)

        try:
            batch = self._gateways.call(poll, retry=0, relayed=True)
        except (Unavailable, Overloaded) as error:
            time.sleep(max(0.0, min(error.retry_after or PAUSE, deadline - time.monotonic())))
            # Ending quietly here would say that there is nothing new, which nobody knows.
            if time.monotonic() >= deadline:
                raise
            return
        last = self.after = batch.after if self.after is None else self.after
        fresh = [event for event in batch.events if event.sequence > last]
        if [event.sequence for event in fresh] != list(range(last + 1, last + 1 + len(fresh))):
            raise CubelakeError(f"the events of {self._stream} skip a step after {last}")
        self._history = batch.history
        self._waiting.extend(fresh)
