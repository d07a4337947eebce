"""Judges all that one subscriber heard, over its lives, against its simulation's changes."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import AFTERSHOCK, History
from checks.promises.judge.simulations.timeline import Timeline
from checks.promises.record import Change, Follow, Told


class _Step(NamedTuple):
    change: Change
    silent: list[str]  # the sites that a fault may have parted from the subscriber when it heard


@dataclass
class _Reading:
    """One way to pair events with changes. A site may save a day again that was left out."""

    guesses: list[bool]  # whether each doubtful step was left out. Further ones were not.
    doubts: int = 0
    heard: list[Told] = field(default_factory=list)

    def is_left_out(self) -> bool:
        self.doubts += 1
        return self.doubts <= len(self.guesses) and self.guesses[self.doubts - 1]

    def others(self) -> Iterator["_Reading"]:
        for more in range(self.doubts - len(self.guesses)):
            yield _Reading([*self.guesses, *[False] * more, True])


def judge_subscriber(
    history: History, timeline: Timeline, lives: list[Follow]
) -> Iterator[Finding]:
    """Only if no reading fits, and only its first breach, from which others would follow."""
    readings, breaches = [_Reading([])], []
    for reading in readings:
        if not (breach := next(_breaches(history, timeline, lives, reading), None)):
            return
        breaches.append(breach)
        readings += reading.others()
    rule, at = breaches[0]
    events = ", ".join(f"{event.kind} {event.day} {event.site}" for event in readings[0].heard)
    detail = f"{lives[0].subscriber} of {lives[0].name} heard {events}; {timeline}"
    yield Finding(Promise.EXACTLY_ONCE, rule, detail, at)


def _breaches(
    history: History, timeline: Timeline, lives: list[Follow], reading: _Reading
) -> Iterator[tuple[str, float]]:
    due = _due(timeline)
    standing: dict[int, _Step] = {}  # by day
    passed: Counter[str] = Counter()  # by site: the latest change heard while it may be silent
    for life in lives:
        faults = history.faults_near(life, AFTERSHOCK)
        silent = [s for s in history.run.sites if any(f.may_part(life.entry, s) for f in faults)]
        if life.error == "conflict":
            yield "a subscriber is refused, though no step was lost", life.start
        for event in life.events:
            reading.heard.append(event)
            if event.sequence != len(reading.heard):
                yield "a simulation's events are not counted from 1", event.at
            if event.day not in standing:
                replaced = {site: math.inf for site in silent if site != event.site}
                _pass_over(due[event.day], event, {**passed, **replaced}, reading)
            if not due[event.day] or event.at < due[event.day][0][0].at:
                yield "a change is announced again, or before it is made", event.at
            change, hides = due[event.day].popleft()
            passed |= Counter(dict.fromkeys(silent, change.number))
            ahead = [step for day, step in standing.items() if day >= event.day]
            if rule := _wrong(timeline, event, change, hides):
                yield rule, event.at
            if event.kind == "step" and ahead:
                yield "a backfill is announced as a step", event.at
            is_late = event.kind == "backfill" and change.kind != "backfill"
            if is_late and not _was_overtaken(timeline, change, ahead):
                yield "a simulation's steps are announced out of order", event.at
            if hides:
                standing.pop(event.day, None)
            else:
                standing.setdefault(event.day, _Step(change, silent))
        if life.final and not life.error:
            for day in due.keys() - standing.keys():
                _pass_over(due[day], None, passed, reading)
            for change, hides in (left[0] for left in due.values() if left):
                if timeline.acknowledged(change) < life.start:
                    what = "withdrawal" if hides else change.kind
                    yield f"a {what} of a simulation is never announced", life.start


def _due(timeline: Timeline) -> dict[int, deque[tuple[Change, bool]]]:
    """By day, the changes that save or hide it, in order, each with whether it hides."""
    due: dict[int, deque[tuple[Change, bool]]] = defaultdict(deque)
    for change in timeline.changes:
        for day in {version.day for version in timeline.versions if version.hidden_by is change}:
            due[day].append((change, True))
        if change.messages:
            due[change.days[0]].append((change, False))
    return due


def _pass_over(
    due: deque[tuple[Change, bool]],
    event: Told | None,
    passed: Mapping[str, float],
    reading: _Reading,
) -> None:
    """A silent site's step is not told once the subscriber has gone on past what hid it."""
    while hidings := [place for place, (_, hides) in enumerate(due) if hides]:
        site, hider = due[0][0].site, due[hidings[0]][0]
        if hider.number > passed.get(site, 0) or (event and event.at <= hider.at):
            return
        if event and event.site == site and not reading.is_left_out():
            return
        for _ in range(hidings[0] + 1):
            due.popleft()


def _wrong(timeline: Timeline, event: Told, change: Change, hides: bool) -> str | None:
    if hides != (event.kind == "withdrawn"):
        return "a step and its withdrawal are announced out of turn"
    if hides:
        stated = change.kind == "restart" or event.reason == change.reason
        return None if stated else "a withdrawal is announced without its reason"
    if event.site != change.site:
        return "a step is announced at the wrong site"
    hider = next(v.hidden_by for v in timeline.versions if v.change is change)
    if event.expired and not (hider and hider.at < event.at):
        return "a live step is announced as expired"
    return None


def _was_overtaken(timeline: Timeline, change: Change, ahead: list[_Step]) -> bool:
    """A step that replaces another is not waited for behind a cut, since none is known to lack."""
    earlier = (v for v in timeline.versions if v.change.number < change.number)
    hiders = [v.hidden_by for v in earlier if v.day == change.days[0] and v.hidden_by]
    return bool(hiders and ahead) and all(
        step.change.number > change.number and change.site in step.silent for step in ahead
    )
