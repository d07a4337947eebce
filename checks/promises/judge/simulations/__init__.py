"""Judges the simulations that move, restart, and are backfilled and withdrawn."""

import re
from collections import defaultdict
from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import History
from checks.promises.judge.simulations.answers import judge_answers
from checks.promises.judge.simulations.ensembles import judge_ensembles
from checks.promises.judge.simulations.events import judge_subscriber
from checks.promises.judge.simulations.jobs import judge_jobs
from checks.promises.judge.simulations.mistakes import judge_mistakes
from checks.promises.judge.simulations.timeline import Timeline, timelines_of
from checks.promises.record import Follow, Pry, Send, Simulation


def judge_simulations(history: History) -> Iterator[Finding]:
    timelines = timelines_of(history)
    yield from judge_answers(history, timelines)
    yield from judge_jobs(history)
    yield from judge_mistakes(history)
    yield from judge_ensembles(history)
    subscribers: dict[str, list[Follow]] = defaultdict(list)
    for life in history.all(Follow):
        subscribers[life.subscriber].append(life)
    for lives in subscribers.values():
        yield from judge_subscriber(timelines[lives[0].simulation], lives)
    for send in history.all(Send):
        if send.conflicts and (send.final or not _may_miss_a_site(history, timelines, send)):
            detail = f"{send}; {timelines[send.simulation]}"
            yield Finding(Promise.PROGRESS, "a sound change is refused", detail, send.start)
    for pry in history.all(Pry):
        own = timelines[pry.simulation]
        of_project = [
            t for t in timelines.values() if t.simulation.project == own.simulation.project
        ]
        is_named = _secrets_in(pry, own.simulation) and all(_is_private(t, pry) for t in of_project)
        if is_named or (pry.found and _is_private(own, pry)):
            yield Finding(Promise.ACCESS, "an outsider learns of a project", str(pry), pry.start)


def _may_miss_a_site(history: History, timelines: dict[int, Timeline], send: Send) -> bool:
    """One at which its run was changed before, and which may know of a restart."""
    changes = [c for c in timelines[send.simulation].changes if c.number <= send.change]
    return history.may_be_parted(send, changes[-1].site, {change.site for change in changes})


def _is_private(timeline: Timeline, pry: Pry) -> bool:
    return not any(c.kind == "publication" and c.at < pry.end for c in timeline.changes)


def _secrets_in(pry: Pry, simulation: Simulation) -> bool:
    """Every name of the project's simulations holds their `expver`."""
    said = pry.answer + pry.message
    secrets = [one for one in (simulation.expver, simulation.project) if one]
    unasked = (secret for secret in secrets if secret not in pry.question)
    return any(re.search(rf"(?<![^\W_]){secret}(?![^\W_])", said) for secret in unasked)
