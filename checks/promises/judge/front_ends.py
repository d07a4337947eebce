"""Judges what only EDR says: which collections there are. Its values are judged with the reads."""

from collections.abc import Iterable, Iterator

from checks.promises.judge.findings import Breach, Finding, Promise
from checks.promises.judge.history import History, Step
from checks.promises.record import Call, Collections, Read


def judge_collections(history: History) -> Iterator[Finding]:
    for listing in history.all(Collections):
        if listing.error or listing.marked_partial:
            continue
        listed = set(listing.simulations)
        for step in _owed(history.steps.values(), listing):
            if (step.stream.generation, step.stream.realization) not in listed:
                rule = "EDR's list of collections is short without a word"
                detail = f"{step}, by {listing.entry}"
                yield Finding(Promise.NEVER_SILENT, rule, detail, listing.start)
                break


def judge_denial(history: History, read: Read) -> Iterator[Breach]:
    """That there is no such collection or parameter. Right only if all of it may have expired."""
    for step in _owed(history.asked(read.selection).values(), read):
        rule = "a request for stored fields is called mistaken"
        yield Promise.NEVER_SILENT, rule, f"{step}: {read.message}"


def _owed(steps: Iterable[Step], call: Call) -> Iterator[Step]:
    return (s for s in steps if s.visible < call.start and not s.may_have_expired(call.end))
