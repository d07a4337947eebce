"""Judges all that one subscriber heard, over its lives, against its simulation's changes."""

from collections import defaultdict, deque
from collections.abc import Iterator
from typing import NamedTuple

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.gaps import values_of
from checks.promises.judge.simulations.timeline import Timeline
from checks.promises.record import Change, Follow, Told

OUT_OF_ORDER = "backfill", "reinstatement"  # The writer itself makes these after later steps.


class Due(NamedTuple):
    change: Change
    hides: bool
    params: set[int]
    site: str = ""  # of the fields that it saves


def judge_subscriber(timeline: Timeline, lives: list[Follow]) -> Iterator[Finding]:
    """Only its first breach, from which others would follow."""
    heard: list[Told] = []
    for rule, at in _breaches(timeline, lives, heard):
        events = ", ".join(f"{event.kind} {event.day} {event.site}" for event in heard)
        detail = f"{lives[0].subscriber} of {lives[0].name} heard {events}; {timeline}"
        yield Finding(Promise.EXACTLY_ONCE, rule, detail, at)
        return


def _breaches(
    timeline: Timeline, lives: list[Follow], heard: list[Told]
) -> Iterator[tuple[str, float]]:
    due, standing = _due(timeline), set[int]()
    for life in lives:
        if life.error == "conflict":
            yield "a subscriber is refused, though no step was lost", life.start
        for event in life.events:
            heard.append(event)
            if event.sequence != len(heard):
                yield "a simulation's events are not counted from 1", event.at
            if not due[event.day] or event.at < due[event.day][0][0].at:
                yield "a change is announced again, or before it is made", event.at
            change, hides, *_ = told = _take(due[event.day], event)
            if rule := _wrong(timeline, event, told):
                yield rule, event.at
            if not _selects_just(timeline, life, event, told):
                yield "an event's key selects other fields than were changed", event.at
            if event.kind == "step" and any(day >= event.day for day in standing):
                yield "a backfill is announced as a step", event.at
            if event.kind == "backfill" and change.kind not in OUT_OF_ORDER:
                yield "a simulation's steps are announced out of order", event.at
            standing = standing - {event.day} if hides else standing | {event.day}
        if life.final and not life.error:
            for change, hides, *_ in (left[0] for left in due.values() if left):
                if timeline.acknowledged(change) < life.start:
                    what = "withdrawal" if hides else change.kind
                    yield f"a {what} of a simulation is never announced", life.start


def _due(timeline: Timeline) -> dict[int, deque[Due]]:
    """By day, the changes that save or hide it, in order."""
    due: dict[int, deque[Due]] = defaultdict(deque)
    for change in timeline.changes:
        hidden: dict[int, set[int]] = defaultdict(set)
        for version in (one for one in timeline.versions if one.hidden_by is change):
            hidden[version.day].update(version.messages)
        for day, params in hidden.items():
            due[day].append(Due(change, True, params))
        for version in (one for one in timeline.versions if one.change is change):
            due[version.day].append(Due(change, False, set(version.messages), version.site))
    return due


def _take(due: deque[Due], event: Told) -> Due:
    """The two parts of a step that one reinstatement brings back come in either order."""
    named = values_of(event.key.get("param"), int)
    alike = (one for one in due if one.change is due[0].change and one.hides == due[0].hides)
    due.remove(taken := next((one for one in alike if one.params == named), due[0]))
    return taken


def _selects_just(timeline: Timeline, life: Follow, event: Told, due: Due) -> bool:
    """A key that names no parameter selects all that its step surely had when it was made."""
    own = {name: str(value) for name, value in timeline.simulation.selector().items()}
    standing = {
        param
        for one in timeline.versions
        if one.day == event.day
        and not (one.hidden_by and one.hidden_by.at < event.at)
        and (
            one.change.number <= due.change.number or timeline.acknowledged(one.change) < life.start
        )
        for param in one.messages
    }
    selected = values_of(event.key.get("param"), int) or standing | due.params
    return own.items() <= event.key.items() and selected == due.params


def _wrong(timeline: Timeline, event: Told, due: Due) -> str | None:
    change, hides, _, site = due
    if hides != (event.kind == "withdrawn"):
        return "a step and its withdrawal are announced out of turn"
    if hides:
        stated = change.kind == "restart" or event.reason == change.reason
        return None if stated else "a withdrawal is announced without its reason"
    if event.site != site:
        return "a step is announced at the wrong site"
    hider = next(v.hidden_by for v in timeline.versions if v.change is change)
    if event.expired and not (hider and hider.at < event.at):
        return "a live step is announced as expired"
    return None
