"""Judges receipts and extensions."""

from collections import defaultdict
from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import AFTERSHOCK, CLOCK_TOLERANCE, History, Step
from checks.promises.record import Extend, Saved, Write

PARTS_WAIT = 10.0  # for this long at least, a site must keep a saved part of an unfinished step


def judge_writes(history: History) -> Iterator[Finding]:
    for write in history.all(Write):
        for promise, rule in _receipt_breaches(history, write):
            yield Finding(promise, rule, str(write), write.start)
    for extension in history.all(Extend):
        steps = [history.step(extension.stream, sequence) for sequence in extension.sequences]
        if extension.error not in (None, "incomplete"):
            continue
        if bool(extension.error) != bool(extension.expired):
            rule = "an extension fails without an expired step, or succeeds with one"
            yield Finding(Promise.NEVER_SILENT, rule, str(extension), extension.start)
        if extension.expired > sum(step.may_have_expired(extension.end) for step in steps):
            rule = "an extension calls a live step expired"
            yield Finding(Promise.SAVED, rule, str(extension), extension.start)
        wanted = extension.start + extension.lifetime - CLOCK_TOLERANCE
        if not extension.error and history.from_wall(extension.expires) < wanted:
            rule = "an extension is shorter than asked"
            yield Finding(Promise.SAVED, rule, str(extension), extension.start)
    yield from _commits(history)


def _receipt_breaches(history: History, write: Write) -> Iterator[tuple[Promise, str]]:
    if write.error == "conflict" and write.intent != "conflict" and not rivals_of(history, write):
        yield Promise.SAVED, "a step that conflicts with nothing is refused"
    if write.error or write.intent == "abort":
        return
    if _passes_a_rival(history, write):
        yield Promise.EXACT, "other bytes than another site holds are accepted"
    stream = history.streams[write.stream]
    receipt = sorted(write.receipt, key=lambda saved: saved.day)
    if [saved.day for saved in receipt] != list(map(stream.day, write.sequences)):
        yield Promise.SAVED, "a receipt names other steps than were sent"
        return
    for sequence, saved in zip(write.sequences, receipt, strict=True):
        step = history.step(write.stream, sequence)
        if saved.status == "expired":
            if not step.may_have_expired(write.end):
                yield Promise.SAVED, "a replay calls a live step expired"
        elif write.intent == "conflict":
            if not step.is_rewritten:
                yield Promise.EXACT, "different bytes for a saved key are accepted"
        elif saved.status == "pending":
            if write.parts == 1 or (step.visible < write.start and write.end < step.sent_anew):
                yield Promise.SAVED, "a committed or whole step is called pending"
        else:
            restores = any(history.may_be_lost(key, write) for key in stream.keys(sequence))
            anew = history.may_be_back(step, write.end)
            if saved.status == "saved" and step.visible < write.start and not (restores or anew):
                yield Promise.EXACTLY_ONCE, "a step is saved a second time"
            if step.sent > write.end:
                yield Promise.SNAPSHOT, "a step is committed before all of it was sent"
            if not _is_numbered_rightly(history, step, saved):
                yield Promise.EXACTLY_ONCE, "a step has the wrong sequence"
            if step.seen_expired < write.start and not anew:
                yield Promise.EXPIRY, "a replay revives an expired step"
            yield from _expiry_breaches(history, write, sequence, saved)


def _is_numbered_rightly(history: History, step: Step, saved: Saved) -> bool:
    """A step that is saved again takes a further number, and shifts those of later steps."""
    if step.stream.id not in history.saved_twice:
        return saved.sequence == step.sequence
    number = saved.sequence or 0
    return number >= step.sequence and history.lives[step.stream.id, number].day == saved.day


def rivals_of(history: History, write: Write) -> list[Step]:
    """Other sites' steps with other bytes for one of its keys, unless they are known to be gone."""
    stream = history.streams[write.stream]
    keys = (key for sequence in write.sequences for key in stream.keys(sequence))
    return [
        step
        for step in filter(None, (history.step_of.get(key.rival()) for key in keys))
        if step.stream.gridspec == stream.gridspec
        and step.sent < write.end
        and write.start < step.seen_expired
    ]


def _passes_a_rival(history: History, write: Write) -> bool:
    """Though its site could be asked."""
    site, faults = history.streams[write.stream].site, history.faults_near(write, AFTERSHOCK)
    return any(saved.status == "saved" for saved in write.receipt) and any(
        step.visible < write.start
        and not step.may_have_expired(write.end)
        and not any(fault.may_part(site, step.stream.site) for fault in faults)
        for step in rivals_of(history, write)
    )


def _expiry_breaches(
    history: History, write: Write, sequence: int, saved: Saved
) -> Iterator[tuple[Promise, str]]:
    step = history.step(write.stream, sequence)
    stated = history.from_wall(saved.expires or 0)
    asked_at = write.start if write.parts == 1 else min(step.parts_sent.values())
    if stated < asked_at + write.lifetime - CLOCK_TOLERANCE:
        yield Promise.SAVED, "the stated expiry is earlier than asked"
    if any(at < write.start and stated < expiry - CLOCK_TOLERANCE for at, expiry in step.promises):
        yield Promise.SAVED, "the stated expiry is earlier than one stated before"
    if stated > write.end + step.longest_lifetime + CLOCK_TOLERANCE:
        yield Promise.EXPIRY, "the stated expiry is later than ever asked"


def _commits(history: History) -> Iterator[Finding]:
    """A step commits once each of its parts has been acknowledged."""
    pending: dict[tuple[int, int], list[Write]] = defaultdict(list)
    for write in history.all(Write):
        if [saved.status for saved in write.receipt] == ["pending"]:
            pending[write.stream, write.sequences[0]].append(write)
    for place, writes in pending.items():
        until = min(writes[0].start + PARTS_WAIT, history.step(*place).sent_anew)
        prompt = [write for write in writes if write.end < until]
        if len({write.part for write in prompt}) == writes[0].parts:
            rule = "every part of a step is called pending"
            yield Finding(Promise.SAVED, rule, f"{history.step(*place)}: {prompt}", writes[0].start)
