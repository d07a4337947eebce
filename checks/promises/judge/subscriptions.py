"""Judges what subscribers heard. That an announced step is readable is judged with the reads."""

from collections import defaultdict
from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import History
from checks.promises.record import Ack, Listen, Rollback


def judge_subscriptions(history: History) -> Iterator[Finding]:
    acks: dict[tuple[int, str | None, str | None], list[Ack]] = defaultdict(list)
    for ack in history.all(Ack):
        acks[ack.stream, ack.subject, ack.cursor].append(ack)
    for listen in history.all(Listen):
        own = acks[listen.stream, listen.subject, listen.cursor]
        for rule in set(_breaches(history, listen, own)):
            whose = ", on a cursor whose name another subject uses" if listen.subject else ""
            yield Finding(Promise.EXACTLY_ONCE, rule + whose, str(listen), listen.start)


def is_past_the_head(history: History, listen: Listen) -> bool:
    return any(
        rollback.stream == listen.stream
        and rollback.at < listen.start
        and rollback.head < (listen.after or 0)
        for rollback in history.all(Rollback)
    )


def _breaches(history: History, listen: Listen, acks: list[Ack]) -> Iterator[str]:
    if is_past_the_head(history, listen):
        if listen.error != "conflict":
            yield "a subscriber past the head of a restored site is not told"
    elif listen.error == "conflict":
        yield "a subscriber is refused, though no step was lost"

    # A cursor stands between its last acknowledged move and the last that was tried.
    least = most = listen.after or 0
    for ack in acks:
        if ack.end < listen.start and not ack.error:
            least = max(least, ack.sequence)
        if ack.start < (listen.events[0].at if listen.events else listen.end):
            most = max(most, ack.sequence)

    for event in listen.events:
        if event.sequence <= least:
            yield "a step is announced again"
        elif event.sequence > most + 1:
            yield "a step is skipped"
        least = most = event.sequence
        if listen.stream in history.saved_twice:  # Only receipts now say which step it is.
            if history.announced.get((listen.stream, event.sequence), event.day) != event.day:
                yield "an event names a step that was not sent as that sequence"
            continue
        step = history.step(listen.stream, event.sequence)
        if step.sent > event.at or event.day != step.stream.day(event.sequence):
            yield "an event names a step that was not sent as that sequence"
        elif event.expired and not step.may_have_expired(event.at):
            yield "a live step is announced as expired"
        elif not event.expired and step.seen_expired < listen.start:
            yield "an expired step is announced as live"

    if listen.final and history.step(listen.stream, most + 1).visible < listen.start:
        yield "a step is never announced"
