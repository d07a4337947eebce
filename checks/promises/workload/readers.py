"""Analysts: extractions, downloads and listings, most of them at the head of a running stream."""

import random
import time
from collections.abc import Mapping
from typing import Any, Literal

import msgspec
import numpy as np

from checks.promises.record import Key, Read, Selection, date_text, day_of, digest, digest_values
from checks.promises.workload.clients import Clients, Progress
from checks.promises.workload.fields import PAIRS_GENERATION, SHARED_KEYS
from checks.promises.workload.writers import LONGEST_BRIEF
from cubelake.errors import Missing

Verb = Literal["extract", "download", "keys"]
VERBS: list[Verb] = ["extract", "extract", "extract", "extract", "download", "download", "keys"]
CROWD = 6
NO_KEY = Key(0, 0, 0, 0)  # a download's messages are known by their digests


def analyse(clients: Clients, dice: random.Random, pace: float) -> None:
    while clients.rest(dice, pace):
        selection = _any_selection(clients, dice)
        read(clients, dice, dice.choice(VERBS), selection, allow_partial=dice.random() < 0.7)


def crowd_of(clients: Clients) -> list[Clients]:
    """Enough analysts to make a series popular. They see all that the others do."""
    lake, subjects = next(iter(clients.lakes.values())), (f"crowd-{n}" for n in range(CROWD))
    tokens = {one: lake.issue_token(one, "admin", lifetime="1y")["token"] for one in subjects}
    return [clients.acting_as(subject, token) for subject, token in tokens.items()]


def read_as_a_crowd(
    clients: Clients, dice: random.Random, pace: float, people: list[Clients]
) -> None:
    """Each in turn extracts all that one stream has so far."""
    while not clients.stopping.is_set():
        progress = clients.pick_stream(dice)
        for person in people:
            if clients.rest(dice, pace / 2) and progress.saved:
                read(person, dice, "extract", whole_stream(progress, range(1, progress.saved + 1)))


def read_json(clients: Clients, dice: random.Random, pace: float) -> None:
    """Through a gateway's worker process, as for every format but frames."""
    while clients.rest(dice, 3 * pace):
        selection, allow_partial = _any_selection(clients, dice), dice.random() < 0.7
        read(clients, dice, "extract", selection, allow_partial=allow_partial, as_json=True)


def reduce_areas(clients: Clients, dice: random.Random, pace: float) -> None:
    """Asks the nodes for one number a field."""
    while clients.rest(dice, pace):
        selection = _any_selection(clients, dice)
        request = spell(selection, clients.expver, dice)
        request["reduce"] = dice.choice(["area-mean", "area-sum", "area-min", "area-max"])
        read(
            clients, dice, "extract", selection, allow_partial=dice.random() < 0.7, request=request
        )


def read_slowly(clients: Clients, dice: random.Random, pace: float) -> None:
    """Stops reading the newest bulky stream at its first values, until they have expired."""
    while clients.rest(dice, 10 * pace):
        for progress in [each for each in clients.streams if each.bulky and each.finished][-1:]:
            selection = whole_stream(progress, range(1, progress.saved + 1))
            selection.site = progress.stream.site
            verb: Verb = dice.choice(["extract", "download"])
            read(clients, dice, verb, selection, stall=dice.uniform(0.5, 1) * LONGEST_BRIEF)


def whole_stream(progress: Progress, sequences: range) -> Selection:
    stream = progress.stream
    days = [stream.day(sequence) for sequence in sequences]
    selection = Selection(stream.generation, [stream.realization], stream.params, days)
    if stream.gridspec:
        selection.site, selection.gridspec = stream.site, stream.gridspec
    return selection


def read(
    clients: Clients,
    dice: random.Random,
    verb: Verb,
    selection: Selection,
    *,
    allow_partial: bool = True,
    request: Mapping[str, Any] | None = None,
    stall: float = 0.0,
    as_json: bool = False,
    entry: str | None = None,
) -> None:
    """`request` is another spelling of `selection`."""
    asked = dict(request or spell(selection, clients.expver, dice))
    if "reduce" in asked:
        asked["feature"] = box(dice, dice.uniform(15, 80), dice.uniform(25, 200))
    elif verb == "extract":
        # A few missing cells would not tell two versions apart.
        wide = stall or selection.generation == PAIRS_GENERATION
        asked["feature"] = box(dice, 80, 340) if wide else any_feature(dice)
    entry = entry or clients.pick_entry(dice)
    lake = clients.lakes[entry]
    call = Read(
        verb=verb, entry=entry, selection=selection, request=asked, allow_partial=allow_partial
    )
    call.as_json = as_json
    call.spells_every_key = all(selection.axes()) and asked.keys() >= SHARED_KEYS.keys()

    def linger(done: int, _: int) -> None:
        if stall and done and call.first_values is None:
            call.first_values = time.monotonic()
            time.sleep(stall)

    with clients.calling(call):
        if as_json:
            body = {"request": asked, "partial": allow_partial}
            _note_json(call, lake.call("POST", "/v1/extract?format=json", body))
            return
        answer: Any
        if verb == "extract":
            answer = lake.extract(asked, allow_partial, progress=linger)
            call.fields = [(key_of(f.key), digest_values(f.values)) for f in answer.fields()]
            call.gridspecs = sorted({field.key["gridspec"] for field in answer.fields()})
        elif verb == "download":
            answer = lake.download(asked, partial=allow_partial, progress=linger)
            call.fields = [(NO_KEY, digest(message)) for message in answer.messages()]
        else:
            answer = lake.keys(asked, allow_partial)
            call.fields = [(key_of(key), 0) for key in answer]
        call.marked_partial, call.missing = answer.partial, answer.missing
        if verb != "keys":
            call.unheard, call.filled_in = answer.unheard, answer.filled_in


def _note_json(call: Read, answer: dict[str, Any]) -> None:
    call.marked_partial = answer["partial"]
    call.unheard, call.filled_in = answer["unheard"], answer["filled_in"]
    call.missing = msgspec.convert(answer["missing"], list[Missing])
    call.fields = [
        (key_of(series["key"] | {"date": when[:10]}), digest_values(np.array(values, float)))
        for series in answer["series"]
        for when, values in zip(series["times"], series["values"], strict=True)
    ]


def key_of(key: Mapping[str, str]) -> Key:
    return Key(
        int(key["generation"]), int(key["realization"]), int(key["param"]), day_of(key["date"])
    )


def _any_selection(clients: Clients, dice: random.Random) -> Selection:
    progress = clients.pick_stream(dice)
    stream = progress.stream
    last = max(1, progress.saved + dice.choice([0, 0, 0, 1, 2, -3]))
    first = last - dice.choice([0, 1, 4, 12, 40])
    # A sequence below 1 is a day of the stream that this one continues.
    selection = whole_stream(progress, range(max(1 - stream.first_day, first), last + 1))
    kin = [p.stream for p in clients.streams if p.stream.generation == stream.generation]
    breadth = dice.random()
    if breadth < 0.2:
        selection.realizations = None
    elif breadth < 0.45:
        others = (each.realization for each in dice.choices(kin, k=3))
        selection.realizations = sorted({stream.realization, *others})
    selection.params = dice.choice([None, stream.params, stream.params, stream.params[::2]])
    if dice.random() < 0.2:
        selection.days = None
    if dice.random() < 0.1:
        selection.site = stream.site
    return selection


def spell(selection: Selection, expver: str, dice: random.Random) -> dict[str, Any]:
    """While a site is silent, only a request with every key can be whole. So try both."""
    request: dict[str, Any] = dict(SHARED_KEYS) if dice.random() < 0.7 else {}
    request |= {
        "expver": expver,
        "generation": selection.generation,
        "realization": selection.realizations or "all",
        "param": selection.params or "all",
        "date": "all",
    }
    if selection.days:
        dates = list(map(date_text, selection.days))
        span = f"{dates[0]}/to/{dates[-1]}"
        request["date"] = dice.choice([dates, span, f"{span}/by/1"])
    if selection.site:
        request["site"] = selection.site
    if selection.gridspec:
        request["gridspec"] = selection.gridspec
    return request


def any_feature(dice: random.Random) -> dict[str, Any]:
    kind = dice.random()
    if kind < 0.2:
        return box(dice, dice.uniform(15, 40), dice.uniform(25, 90))
    if kind < 0.35:
        south, west = dice.uniform(-60, 20), dice.uniform(0, 280)
        corners = [[south, west], [south + dice.uniform(0, 5), west + 70], [south + 40, west + 30]]
        return {"type": "polygon", "shape": [*corners, corners[0]]}
    points = [[dice.uniform(-89, 89), dice.uniform(-180, 360)] for _ in range(dice.randint(1, 4))]
    return {"type": "timeseries", "points": dice.choices(points, k=len(points))}


def box(dice: random.Random, height: float, width: float) -> dict[str, Any]:
    south, west = dice.uniform(-60, 60 - height), dice.uniform(0, 360 - width)
    return {"type": "boundingbox", "points": [[south, west], [south + height, west + width]]}
