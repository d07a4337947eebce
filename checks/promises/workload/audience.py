"""Those who read, follow and pry into the simulations of changes.py."""

import itertools
import json
import random
import time
from collections.abc import Sequence
from functools import partial
from typing import Any
from urllib.parse import urlencode

import msgspec

from checks.promises import record
from checks.promises.record import (
    Fetch,
    Follow,
    Grant,
    JobFollow,
    Pry,
    Simulation,
    Told,
    date_text,
    day_of,
)
from checks.promises.workload.changes import PARAMS, Board, Running, send
from checks.promises.workload.clients import Clients
from checks.promises.workload.fields import SHARED_KEYS
from checks.promises.workload.readers import NO_KEY, box, key_of
from checks.promises.workload.subscribers import QUIET

OUTRIGHT = ("extract", "download", "keys", "events")
AROUND = ("streams", "simulations", "status", "cost", "events")


def fetch_and_repeat(clients: Clients, dice: random.Random, pace: float, board: Board) -> None:
    """Reads a run as it changes, and asks for earlier answers again by their snapshots."""
    answers: list[Fetch] = []
    while clients.rest(dice, 2 * pace):
        if answers and dice.random() < 0.3:
            repeat(clients, dice, dice.choice(dice.choice([answers[-20:], answers])))
        elif run := board.pick(dice):
            first = max(run.first, run.last - dice.choice([2, 5, 40]))
            days = [*range(first, run.last + dice.choice([-1, 0, 1, 1, 2]))]
            params = dice.choice([PARAMS, PARAMS, None])
            call = fetch(clients, dice, run.simulation, params, dice.choice([days, days, None]))
            answers += [call] if call.snapshot and call.fields else []


def fetch(
    clients: Clients,
    dice: random.Random,
    simulation: Simulation,
    params: list[int] | None,
    days: list[int] | None,
) -> Fetch:
    request = (SHARED_KEYS if dice.random() < 0.7 else {}) | simulation.selector()
    request |= {"param": params or "all", "date": list(map(date_text, days)) if days else "all"}
    if dice.random() < 0.6:
        request["feature"] = box(dice, 80, 340)  # A few missing cells would not tell the version.
    entry = clients.pick_entry(dice)
    call = Fetch(
        simulation=simulation.id, entry=entry, params=params, days=days or None, request=request
    )
    call.by_outsider = clients.subject is not None
    return _ask(clients, call)


def repeat(clients: Clients, dice: random.Random, first: Fetch) -> None:
    blank: dict[str, Any] = {"fields": [], "missing": [], "snapshot": None}
    entry = clients.pick_entry(dice)
    _ask(clients, msgspec.structs.replace(first, entry=entry, as_of=first.snapshot, **blank))


def _ask(clients: Clients, call: Fetch) -> Fetch:
    lake = clients.lakes[call.entry]
    with clients.calling(call):
        answer: Any
        if "feature" in call.request:
            answer = lake.extract(call.request, True, as_of=call.as_of)
            call.fields = [(key_of(f.key), record.digest_values(f.values)) for f in answer.fields()]
        else:
            answer = lake.download(call.request, partial=True, as_of=call.as_of)
            call.fields = [(NO_KEY, record.digest(message)) for message in answer.messages()]
        call.marked_partial, call.missing = answer.partial, answer.missing
        call.unheard, call.filled_in = answer.unheard, answer.filled_in
        call.snapshot = answer.snapshot
    return call


def follow(clients: Clients, dice: random.Random, pace: float, board: Board, name: str) -> None:
    """By name or by selector. It crashes often, and resumes by position through any site."""
    for number in itertools.count():
        if not clients.rest(dice, pace):
            return
        if not (run := board.pick(dice)):
            continue
        followed, after = dice.choice([run.name, None]), None
        for _ in range(dice.choice([2, 6, 20])):
            most = dice.choice([1, 3, 8, 100])
            after = live(clients, dice, run.simulation, f"{name}-{number}", followed, after, most)
            if not clients.rest(dice, pace) or (run.finished and dice.random() < 0.5):
                break


def follow_late(clients: Clients, dice: random.Random, pace: float, board: Board) -> None:
    """Hears a run from its start, when the sites' logs have long been written."""
    for number in itertools.count():
        if not clients.rest(dice, 5 * pace):
            return
        if begun := [run for run in board.runs if run.name]:
            run = begun[number % len(begun)]
            live(
                clients,
                dice,
                run.simulation,
                f"again-{number}",
                dice.choice([run.name, None]),
                None,
            )


def live(
    clients: Clients,
    dice: random.Random,
    simulation: Simulation,
    subscriber: str,
    name: str | None,
    after: str | None,
    most: int | None = None,
) -> str | None:
    """Returns the position that it reached."""
    entry = clients.pick_entry(dice)
    call = Follow(
        simulation=simulation.id, subscriber=subscriber, entry=entry, name=name, after=after
    )
    return hear(clients, call, name or simulation.selector(), most)


def hear(
    clients: Clients, call: Follow | JobFollow, followed: str | dict[str, Any], most: int | None
) -> str | None:
    """Returns the position that it reached."""
    with clients.calling(call):
        events = clients.lakes[call.entry].subscribe(
            followed, after=call.after, timeout=0 if clients.final else QUIET
        )
        for e in itertools.islice(events, most):
            day, now = day_of(e.key["date"]), time.monotonic()
            call.events.append(
                Told(now, e.sequence, e.kind, day, e.site, e.expired, e.reason, e.position, e.key)
            )
    return call.events[-1].position if call.events else call.after


def pry(clients: Clients, dice: random.Random, pace: float, board: Board) -> None:
    """A reader who is in another project. What is published, it must be given as anyone is."""
    subject, outsider = f"check-{clients.expver}-outsider", None
    while not outsider and clients.rest(dice, pace):
        with clients.calling(grant := Grant(subject=subject, site=clients.pick_entry(dice))):
            issued = clients.lakes[grant.site].issue_token(subject, "read", projects=["another"])
            outsider = clients.acting_as(subject, issued["token"])
    questions = [partial(_ask_around, route=route) for route in AROUND]
    questions += [partial(_ask_outright, verb=verb) for verb in OUTRIGHT]
    unasked = questions.copy()
    while outsider and clients.rest(dice, 2 * pace):
        of_projects = [run for run in board.runs if run.name and run.simulation.project]
        if published := [run for run in of_projects if run.published]:
            fetch(outsider, dice, dice.choice(published[-2:]).simulation, None, None)
        if secret := [run for run in of_projects if not run.published]:
            for ask in unasked or dice.choices(questions):  # At first, all of them.
                ask(outsider, dice, dice.choice(dice.choice([secret[-2:], secret])))
            unasked = []


def _ask_outright(outsider: Clients, dice: random.Random, run: Running, verb: str) -> None:
    """By its keys or its name, which the answer may repeat."""
    entry = outsider.pick_entry(dice)
    lake, selector = outsider.lakes[entry], run.simulation.selector()
    request = selector | {"param": "all", "date": "all"}
    followed: Any = dice.choice([{"stream": run.name}, {"selector": json.dumps(selector)}])
    question = f"{verb} {followed if verb == 'events' else request}"
    call = Pry(simulation=run.simulation.id, entry=entry, question=question)
    with outsider.calling(call):
        answer: Any
        if verb == "events":
            answer = lake.call("GET", "/v1/events?" + urlencode(followed | {"wait": 0}))
            call.found, call.answer = len(answer["events"]), str(answer.get("notice"))
            return
        if verb == "extract":
            answer = lake.extract(request, True, feature=box(dice, 40, 90))
            call.found = len(list(answer.fields()))
        elif verb == "download":
            answer = lake.download(request, partial=True)
            call.found = len(list(answer.messages()))
        else:
            answer = lake.keys(request, True)
            call.found = len(list(answer))
        call.answer = str(list(map(str, answer.missing)))


def _ask_around(outsider: Clients, dice: random.Random, run: Running, route: str) -> None:
    """Listings, and requests that are a little off and so draw suggestions."""
    near = run.simulation.selector() | {"expver": "t" + run.simulation.expver[1:]}
    request = {"request": near | {"param": "all", "date": "all"}, "partial": False}
    path, body = f"/v1/{route}", request if route == "cost" else None
    if route == "events":
        path += "?" + urlencode({"selector": json.dumps(near), "wait": 0})
    call = Pry(simulation=run.simulation.id, entry=outsider.pick_entry(dice), question=path)
    with outsider.calling(call):
        call.answer = str(outsider.lakes[call.entry].call("POST" if body else "GET", path, body))


def sweep_simulations(
    clients: Clients, dice: random.Random, entries: Sequence[record.Entry]
) -> None:
    """Finishes the last changes, reads all, and lets every subscriber hear the rest."""
    simulations = {entry.id: entry for entry in entries if isinstance(entry, Simulation)}
    sends = [entry for entry in entries if isinstance(entry, record.Send)]
    done = {(call.simulation, call.change) for call in sends if not call.error}
    for entry in entries:
        if isinstance(entry, record.Change) and (entry.simulation, entry.number) not in done:
            sends.append(send(clients, dice, simulations[entry.simulation], entry))
    for number, name in {call.simulation: call.name for call in sends if call.name}.items():
        fetch(clients, dice, simulations[number], None, None)
        live(clients, dice, simulations[number], f"late-{number}", dice.choice([name, None]), None)
    lives = {entry.subscriber: entry for entry in entries if isinstance(entry, Follow)}
    for subscriber, last in lives.items():
        after = last.events[-1].position if last.events else last.after
        live(clients, dice, simulations[last.simulation], subscriber, last.name, after)
    answers = [e for e in entries if isinstance(e, Fetch) and e.snapshot and e.fields]
    for first in dice.sample(answers, min(len(answers), 20)):
        repeat(clients, dice, first)
