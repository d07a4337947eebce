"""Consumers that follow a stream through any site, crash, and resume."""

import itertools
import random
import time
from urllib.parse import urlencode

from checks.promises.record import Ack, Heard, Listen, day_of
from checks.promises.workload.clients import Clients, Progress
from checks.promises.workload.readers import read, whole_stream
from cubelake.client.subscription import StepEvent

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
            for listen in (_live_once, poll):
                heard = listen(clients, dice, progress, done, cursor)
                done = heard.events[-1].sequence if heard.events else done


def poll(
    clients: Clients, dice: random.Random, progress: Progress, after: int, cursor: str | None
) -> Listen:
    """Over bare HTTP, because the Python client drops repeats and so could hide them."""
    call = _listen(clients, dice, progress, after, cursor)
    start = {"cursor": cursor} if cursor else {"after": after}
    query = {"site": progress.stream.site, "stream": progress.name, **start}
    with clients.calling(call):
        path = "/v1/events?" + urlencode(
            query | {"wait": 0 if clients.final else dice.choice([0, QUIET])}
        )
        events = clients.lakes[call.entry].call("GET", path)["events"]
        call.events = [
            Heard(
                time.monotonic(), e["sequence"], day_of(e["key"]["date"]), e.get("expired", False)
            )
            for e in events
        ]
    return call


def _live_once(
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
    selection = whole_stream(progress, range(event.sequence, event.sequence + 1))
    read(clients, dice, "extract", selection, request=event.key | {"param": selection.params})
    if cursor:
        with clients.calling(
            Ack(stream=progress.stream.id, cursor=cursor, sequence=event.sequence)
        ):
            event.ack()
    return time.monotonic() - began < QUIET


def _listen(
    clients: Clients, dice: random.Random, progress: Progress, after: int, cursor: str | None
) -> Listen:
    entry = clients.pick_entry(dice)
    return Listen(
        stream=progress.stream.id, entry=entry, after=None if cursor else after, cursor=cursor
    )
