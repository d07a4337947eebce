"""Consumers that follow a stream through any site, crash, and resume."""

import contextlib
import itertools
import json
import random
import time
from collections.abc import Iterable, Iterator
from typing import Any
from urllib.parse import urlencode

from checks.promises.record import Ack, Grant, Heard, Listen, day_of
from checks.promises.workload.clients import Clients, Progress, error_of
from checks.promises.workload.readers import read, whole_stream
from cubelake.client.read.subscription import StepEvent

QUIET = 1.5  # seconds without a step, after which a subscriber gives up


def consume(clients: Clients, dice: random.Random, pace: float, name: str) -> None:
    """Keeps a position of its own, or a named cursor, in each stream that it takes up."""
    for number in itertools.count():
        progress = clients.pick_stream(dice)
        cursor = f"{name}-{number}" if dice.random() < 0.5 else None
        done = 0
        for _ in range(dice.randint(1, 6)):
            if not clients.rest(dice, pace):
                return
            if progress.name is None:
                break
            for listen in (live_once, poll):
                heard = listen(clients, dice, progress, done, cursor)
                done = heard.events[-1].sequence if heard.events else done


def share_cursor_names(clients: Clients, dice: random.Random, pace: float) -> None:
    """Two analysts who copied one example, and so call their cursors the same."""
    analysts: list[Clients] = []
    while len(analysts) < 2 and clients.rest(dice, pace):
        subject = f"check-{clients.expver}-analyst-{len(analysts)}"
        with clients.calling(grant := Grant(subject=subject, site=clients.pick_entry(dice))):
            issued = clients.lakes[grant.site].issue_token(subject, "read")
            analysts.append(clients.acting_as(subject, issued["token"]))
    while clients.rest(dice, 3 * pace):
        progress = clients.pick_stream(dice)
        for analyst in dice.sample(analysts, 2) if progress.name else []:
            dice.choice([live_once, live_once, poll])(analyst, dice, progress, 0, "basin-files")


def poll(
    clients: Clients, dice: random.Random, progress: Progress, after: int, cursor: str | None
) -> Listen:
    """Over bare HTTP, because the Python client drops repeats and so could hide them.

    A reply may end before a step that was saved again, so the sweep asks until one is empty.
    """
    call = _listen(clients, dice, progress, after, cursor)
    start = {"cursor": cursor} if cursor else {"after": after}
    wait = 0 if clients.final else dice.choice([0, QUIET])
    query = {"site": progress.stream.site, "stream": progress.name, "wait": wait}
    with clients.calling(call):
        while True:
            reply = clients.lakes[call.entry].call("GET", "/v1/events?" + urlencode(query | start))
            call.events += map(_heard, reply["events"])
            start = {"after": reply["position"]}
            if not (clients.final and reply["events"]):
                break
    return call


def follow_event_streams(clients: Clients, dice: random.Random, pace: float) -> None:
    """As a browser does: each new connection, to any gateway, gives the last id that it heard."""
    while clients.rest(dice, pace):
        progress, last_id, after = clients.pick_stream(dice), "0", 0
        for _ in range(dice.randint(1, 4) if progress.name else 0):
            call = _listen(clients, dice, progress, after, None)
            call.server_sent = True
            stream = _event_stream(clients, dice, progress, call, last_id)
            with clients.calling(call), stream as lines:
                for event_id, event in _server_sent(lines):
                    last_id, after = event_id, event["sequence"]
                    call.events.append(_heard(event))
                    if dice.random() < 0.15 or clients.stopping.is_set():
                        break


@contextlib.contextmanager
def _event_stream(
    clients: Clients, dice: random.Random, progress: Progress, call: Listen, last_id: str
) -> Iterator[Iterable[bytes]]:
    path = "/v1/events?" + urlencode({"site": progress.stream.site, "stream": progress.name})
    headers = {"Accept": "text/event-stream", "Last-Event-ID": last_id}
    with contextlib.ExitStack() as stack:

        def connect(url: str) -> Iterable[bytes]:
            return stack.enter_context(clients.target.get(url, path, headers, QUIET))

        yield clients.at_any_gateway(dice, call.entry, connect)


def _server_sent(lines: Iterable[bytes]) -> Iterator[tuple[str, dict[str, Any]]]:
    """Each whole event with its id, until the stream ends or is quiet."""
    event: dict[bytes, bytes] = {}
    with contextlib.suppress(TimeoutError):
        for line in lines:
            name, _, value = line.rstrip(b"\n").partition(b": ")
            event[name] = value
            if line != b"\n":
                continue
            if event.get(b"event") == b"error":
                raise error_of(event[b"data"])
            if b"data" in event and event.get(b"event") not in (b"notice", b"waiting"):
                yield event[b"id"].decode(), json.loads(event[b"data"])
            event = {}


def _heard(event: dict[str, Any]) -> Heard:
    day = day_of(event["key"]["date"])
    return Heard(time.monotonic(), event["sequence"], day, event.get("expired", False))


def live_once(
    clients: Clients, dice: random.Random, progress: Progress, after: int, cursor: str | None
) -> Listen:
    call = _listen(clients, dice, progress, after, cursor)
    assert progress.name
    with clients.calling(call):
        lake = clients.lakes[call.entry]
        for event in lake.subscribe(progress.name, progress.stream.site, call.after, cursor, QUIET):
            day = day_of(event.key["date"])
            call.events.append(Heard(time.monotonic(), event.sequence, day, event.expired))
            served = dice.random() < 0.5 or _process(clients, dice, progress, event, cursor)
            if not served or dice.random() < 0.1 or clients.stopping.is_set():
                break  # a crash
    return call


def _process(
    clients: Clients, dice: random.Random, progress: Progress, event: StepEvent, cursor: str | None
) -> bool:
    """Read the step by the event's own key, then move the cursor. False if that was slow."""
    began = time.monotonic()
    # Not by the event's sequence, which is higher once a step has been saved again.
    step = day_of(event.key["date"]) - progress.stream.first_day + 1
    selection = whole_stream(progress, range(step, step + 1))
    read(clients, dice, "extract", selection, request=event.key | {"param": selection.params})
    if cursor:
        ack = Ack(stream=progress.stream.id, cursor=cursor, sequence=event.sequence)
        ack.subject = clients.subject
        with clients.calling(ack):
            event.ack()
    return time.monotonic() - began < QUIET


def _listen(
    clients: Clients, dice: random.Random, progress: Progress, after: int, cursor: str | None
) -> Listen:
    entry = clients.pick_entry(dice)
    return Listen(
        stream=progress.stream.id,
        entry=entry,
        after=None if cursor else after,
        cursor=cursor,
        subject=clients.subject,
    )
