"""Each change of a simulation, once and in order."""

import math
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import msgspec

from cubelake.client.inputs.requests import RequestLike, encode_query
from cubelake.client.net.connection import Endpoint
from cubelake.client.net.gateways import Endpoints, target
from cubelake.client.result import Result
from cubelake.errors import BadRequest, CubelakeError, NotFound, Overloaded, Unavailable
from cubelake.protocol.api import CursorMove, Event, EventKind, Events
from cubelake.protocol.positions import LINK, LINKS_HEADER
from cubelake.query import parse_request
from cubelake.query.events import (
    Extraction,
    check_reached,
    has_too_few,
    lists_gone,
    split_selector,
    whereabouts,
)

LONG_POLL = 20.0  # seconds
PAUSE = 0.25  # after every gateway has failed
LONGEST_URL = 4000


@dataclass(frozen=True)
class StepEvent:
    sequence: int
    key: dict[str, str]  # a selector for the step's fields
    stream: str
    site: str
    expired: bool
    kind: EventKind
    reason: str | None  # of a withdrawal
    _links: tuple[str, ...] = field(repr=False)  # of its position, which other events share
    result: Result | None = field(compare=False)
    _subscription: "Subscription" = field(repr=False, compare=False)

    @property
    def position(self) -> str:
        """Where to resume from, as `after`."""
        return "".join(self._links)

    def ack(self) -> None:
        """Move the named cursor past this step and all before it."""
        self._subscription.ack(self.sequence, self.position, self.site)


@dataclass(frozen=True)
class Interest:
    """A name or a selector, and what to extract from each step."""

    stream: str | None
    selector: str | None  # as JSON
    site: str | None
    extraction: Extraction | None

    @classmethod
    def of(
        cls, name: str | None, selector: RequestLike, site: str | None, feature: Any, reduce: Any
    ) -> "Interest":
        """The selector counts only if there is no name."""
        query = encode_query({} if name else selector, False, feature, reduce)
        keys, given = split_selector(msgspec.json.decode(query)["request"])
        extraction = (
            Extraction.of(given, name, None if name else parse_request(keys)) if given else None
        )
        return cls(name, None if name else msgspec.json.encode(keys).decode(), site, extraction)


class Subscription(Iterator[StepEvent]):
    """Waits through any outage. With `timeout`, it ends once no step has come for that long."""

    def __init__(
        self,
        gateways: Endpoints,
        followed: Interest,
        after: int | str | None,
        cursor: str | None,
        timeout: float | None,
        extract: Callable[[dict[str, Any]], Result],
    ) -> None:
        if cursor is not None and after:
            raise BadRequest("start from after= or from cursor=, not both")
        after = int(after) if isinstance(after, str) and after.isdecimal() else after
        after = None if cursor is not None else after or 0
        self._gateways, self._followed, self._cursor = gateways, followed, cursor
        self._extract = extract
        self._timeout = math.inf if timeout is None else timeout
        self._waiting: deque[Event] = deque()
        self._fetched = after  # where the next batch starts
        self._began = after  # where the last batch did
        self._links: tuple[str, ...] = ()  # of the position of its last event that was taken
        self._sites: list[str] = []  # of their batch
        self._doubted: object = None
        self._acknowledged: tuple[int, str | None] = -1, None
        self._notice: str | None = None
        # The last sequence yielded. None until the cursor or the position has been read.
        self.after = after if isinstance(after, int) else None

    def __next__(self) -> StepEvent:
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                if not self._waiting:
                    self._fetch(deadline)
                if self._waiting:
                    if event := self._take():
                        return event
                    continue
            except (Unavailable, Overloaded) as error:
                # Ending quietly here would say that there is nothing new, which nobody knows.
                _pause_or_raise(error, deadline)
                continue
            if time.monotonic() >= deadline:
                if self._notice and self._followed.selector:
                    raise NotFound(self._notice)
                raise StopIteration

    def ack(self, sequence: int, position: str | None = None, site: str | None = None) -> None:
        if self._cursor is None:
            raise BadRequest("ack() moves a named cursor: subscribe with cursor=NAME")
        followed, (reached, since) = self._followed, self._acknowledged
        move = CursorMove(self._cursor, followed.stream, followed.selector, followed.site)
        if position and since and position.startswith(since + LINK):
            move.position = position.removeprefix(since + LINK)
        elif position and not position.isdigit():
            move.position, move.since = position, since
        else:
            move.sequence, move.site = sequence, followed.site or site or self._gateways.entry
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                self._gateways.json(object, "PUT", "/v1/cursors", move)
                break
            except (Unavailable, Overloaded) as error:
                _pause_or_raise(error, deadline)
        if sequence >= reached:
            self._acknowledged = sequence, move.position and position

    def _take(self) -> StepEvent | None:
        """None if the events must be fetched again, since their fields may have moved meanwhile."""
        event, extraction, result, gone = self._waiting[0], self._followed.extraction, None, False
        if extraction and (asked := extraction.request_for(event, self._sites)):
            found = self._result_of(asked)
            check_reached(missing := found.missing if found is not None else [])
            is_short = extraction.falls_short(event, len(found or ()), missing)
            if is_short and whereabouts(event) != self._doubted:
                self._doubted = whereabouts(event)
                self._fetched = "".join(self._links) or self._began
                self._waiting.clear()
                return None
            result, gone = (found, False) if len(found or ()) else (None, lists_gone(missing))
        self.after = self._waiting.popleft().sequence
        text = event.position or str(event.sequence)
        self._links = (*self._links, text) if text.startswith(LINK) else (text,)
        return StepEvent(
            event.sequence,
            event.key,
            event.stream,
            event.site,
            event.expired or gone,
            event.kind,
            event.reason,
            self._links,
            result,
            self,
        )

    def _result_of(self, request: dict[str, Any]) -> Result | None:
        try:
            return self._extract(request)
        except BadRequest as error:
            if has_too_few(error):
                return None
            raise

    def _fetch(self, deadline: float) -> None:
        followed, start = self._followed, self._fetched

        def poll(endpoint: Endpoint) -> Events:
            query = {
                "stream": followed.stream,
                "selector": followed.selector,
                "site": followed.site,
                "after": start,
                "cursor": None if isinstance(start, int) else self._cursor,
                "wait": round(min(LONG_POLL, max(0.0, deadline - time.monotonic())), 3),
            }
            call = "GET", target("/v1/events", **query), b""
            if len(call[1]) > LONGEST_URL:
                given = {name: value for name, value in query.items() if value is not None}
                call = "POST", "/v1/events", msgspec.json.encode(given)
            with self._gateways.open(endpoint, *call, headers={LINKS_HEADER: "1"}) as exchange:
                return exchange.read_json(Events)

        batch = self._gateways.call(poll, retry=0, relayed=True)
        if batch.notice and not self._notice:
            warnings.warn(batch.notice, stacklevel=3)
        self._notice = batch.notice
        last = self.after = batch.after if self.after is None else self.after
        fresh = batch.events
        if followed.stream and not batch.position:  # Without one, only sequences show the order.
            fresh = [event for event in batch.events if event.sequence > last]
            if [event.sequence for event in fresh] != list(range(last + 1, last + 1 + len(fresh))):
                raise CubelakeError(f"the events of {followed.stream} skip a step after {last}")
        if start is None and batch.start:
            self._acknowledged = batch.after, batch.start
        self._fetched = batch.position or last + len(fresh)
        self._sites, self._began, self._links = batch.sites, start, ()
        self._waiting.extend(fresh)


def _pause_or_raise(error: Unavailable | Overloaded, deadline: float) -> None:
    time.sleep(max(0.0, min(error.retry_after or PAUSE, deadline - time.monotonic())))
    if time.monotonic() >= deadline:
        raise error
