"""Judges what subscribers heard. That an announced step is readable is judged with the reads."""

import math
from collections import defaultdict
from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import CLOCK_TOLERANCE, History
from checks.promises.record import Ack, Heard, Listen, Rollback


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
        yield from _wrong(history, listen, event)

    life = history.lives.get((listen.stream, most + 1))
    next_saved = min(
        history.step(listen.stream, most + 1).visible, life.saved if life else math.inf
    )
    if listen.final and next_saved < listen.start:
        yield "a step is never announced"


def _wrong(history: History, listen: Listen, event: Heard) -> Iterator[str]:
    step = history.step_announced(listen.stream, event)
    life = history.lives.get((listen.stream, event.sequence))
    days = {step.stream.day(step.sequence), life.day if life else event.day}
    if step.sent > event.at or days != {event.day} or event.sequence < step.sequence:
        yield "an event names a step that was not sent as that sequence"
    elif event.expired:
        is_kept = life and event.at + CLOCK_TOLERANCE <= life.kept_until
        if is_kept or not step.may_have_expired(event.at):
            yield "a live step is announced as expired"
    else:
        is_first = event.sequence == step.sequence or not history.may_be_back(step, event.at)
        gone = min(
            step.seen_expired if is_first else math.inf, history.saved_again(listen.stream, event)
        )
        if gone < listen.start:
            yield "an expired step is announced as live"
