"""The second workload: runs that are mirrored and released, while sites go into maintenance.

Each site is the home of one run, and the target of another's mirror. A run has a writer, which
goes on behind a cut, and moves to another site while its own is closed. A second client changes
saved steps, each at most once.
"""

import itertools
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any
from urllib.parse import urlencode

import numpy as np
from msgspec.structs import replace

from checks.promises import record
from checks.promises.health import await_no_complaint
from checks.promises.record import (
    Key,
    Maintenance,
    MirroredChange,
    MirroredFollow,
    MirroredRead,
    MirrorLook,
    MirrorOrder,
    date_text,
    day_of,
)
from checks.promises.workload import fields
from checks.promises.workload.changes import PARAMS
from checks.promises.workload.clients import Clients, Role
from checks.promises.workload.subscribers import QUIET
from checks.promises.workload.writers import KEPT, RETRY_PAUSE

AMENDMENTS: list[record.MirroredKind] = ["correct", "correct", "withdraw", "release"]
BETWEEN_MAINTENANCES = 4.0  # mean seconds, and as many for each to last
REFUSALS = ("unavailable", "overloaded", "storage_full")


@dataclass
class _Run:
    number: int
    home: str
    target: str
    selector: dict[str, Any]
    days: int = 0  # that are acknowledged
    unchanged: dict[int, str] = field(default_factory=dict)  # the site of each such day


def roles(clients: Clients, analysts: int) -> tuple[dict[str, Role], dict[str, Role]]:
    """Those that write, and those that read."""
    runs, closed = _runs(clients), set[str]()
    writing: dict[str, Role] = {"operator": partial(_maintain, closed=closed)}
    reading: dict[str, Role] = {
        f"analyst-{number}": partial(_analyse, runs=runs) for number in range(analysts)
    }
    for run in runs:
        write = partial(_write, run=run, closed=closed)
        writing[f"writer-{run.number}"] = partial(write, amends=False)
        writing[f"amender-{run.number}"] = partial(write, amends=True)
        writing[f"mirror-{run.number}"] = partial(_order_and_watch, run=run)
        reading[f"subscriber-{run.number}"] = partial(_follow, run=run)
    return writing, reading


def reopen_sites(clients: Clients) -> None:
    for site in clients.lakes:
        await_no_complaint(partial(_set_maintenance, clients, site, ends=True))


def sweep_mirrored(clients: Clients, dice: random.Random, entries: Sequence[record.Entry]) -> None:
    positions = {e.run: e.position for e in entries if isinstance(e, MirroredFollow)}
    begun = {e.run for e in entries if isinstance(e, MirroredChange) and not e.error}
    ordered = {e.run for e in entries if isinstance(e, MirrorOrder) and not e.error}

    def lag_of(run: _Run, since: float) -> str | None:
        look = _look(clients, run)
        return None if look.lag is not None and look.start - look.lag > since else str(look)

    for run in (run for run in _runs(clients) if run.number in begun):
        if run.number in ordered:
            if complaint := await_no_complaint(partial(lag_of, run, time.monotonic())):
                clients.recorder.trouble(f"a mirror never catches up: {complaint}")
            _read(clients, run, run.target, None, run.target)
        for entry in clients.lakes:
            _read(clients, run, entry, None, None)
        _poll(clients, dice, run, "live", positions.get(run.number, "0"))
        _poll(clients, dice, run, "late", "0")


def _runs(clients: Clients) -> list[_Run]:
    sites, keys = sorted(clients.lakes), {"expver": clients.expver, "generation": 1}
    return [
        _Run(number, home, sites[number % len(sites)], keys | {"realization": number})
        for number, home in enumerate(sites, start=1)
    ]


def _until_done(clients: Clients, dice: random.Random, attempt: Callable[[], str | None]) -> None:
    while attempt() and clients.rest(dice, RETRY_PAUSE):
        pass


def _maintain(clients: Clients, dice: random.Random, pace: float, closed: set[str]) -> None:
    """The writers learn of a maintenance only once it has begun, so their steps race with it."""
    for site in itertools.cycle(dice.sample(sorted(clients.lakes), len(clients.lakes))):
        if clients.stopping.wait(dice.uniform(0.5, 1.5) * BETWEEN_MAINTENANCES):
            return
        _until_done(clients, dice, partial(_set_maintenance, clients, site, ends=False))
        closed.add(site)
        if clients.stopping.wait(dice.uniform(0.5, 1.5) * BETWEEN_MAINTENANCES):
            return
        _until_done(clients, dice, partial(_set_maintenance, clients, site, ends=True))
        closed.remove(site)


def _set_maintenance(clients: Clients, site: str, *, ends: bool) -> str | None:
    with clients.calling(call := Maintenance(site=site, ends=ends)):
        clients.lakes[site].maintenance(site, end=ends)
    return call.error


def _write(
    clients: Clients, dice: random.Random, pace: float, run: _Run, closed: set[str], amends: bool
) -> None:
    """A step that took several tries is never changed, since one of them may yet arrive."""
    form = fields.SMALL_GRIDS[run.number % len(fields.SMALL_GRIDS)], dice.choice(fields.PACKINGS)
    noise = np.random.default_rng(dice.getrandbits(64))
    while clients.rest(dice, pace / 2 if amends else pace / 4):
        if amends and not run.unchanged:
            continue
        kind = dice.choice(AMENDMENTS) if amends else "save"
        day = run.days if kind == "save" else dice.choice([*run.unchanged][-6:])
        change = MirroredChange(run=run.number, kind=kind, day=day, site=run.unchanged.get(day, ""))
        if kind == "release":
            if change.site not in (run.target, *closed):
                _send(clients, run, change)
            continue
        run.unchanged.pop(day, None)
        for param in PARAMS if kind != "withdraw" else ():
            key = Key(1, run.number, param, day)
            change.messages[param] = fields.make_field(clients.expver, key, *form, noise)
        for tries in itertools.count(1):
            sites = sorted(clients.lakes.keys() - closed)
            site = run.home if run.home in sites and tries == 1 else dice.choice(sites)
            error = _send(clients, run, replace(change, site=site))
            if error not in REFUSALS or not clients.rest(dice, RETRY_PAUSE):
                break
        if error:
            return
        if kind == "save":
            run.days += 1
            run.unchanged |= {day: site} if tries == 1 else {}


def _send(clients: Clients, run: _Run, call: MirroredChange) -> str | None:
    lake, step = clients.lakes[call.site], run.selector | {"date": date_text(call.day)}
    with clients.calling(call):
        if call.kind == "release":
            lake.release(step, call.site)
        elif call.kind == "withdraw":
            lake.withdraw(step, "a check")
        else:
            gribs, corrects = list(call.messages.values()), call.kind == "correct"
            receipt = clients.ingest(
                lake,
                ("mirrored", call.run),
                call.site,
                gribs,
                call.site,
                f"{KEPT}s",
                replace=corrects,
            )
            call.unasked = list(receipt.unasked)
    return call.error


def _order_and_watch(clients: Clients, dice: random.Random, pace: float, run: _Run) -> None:
    """Whenever the mirror says how far it has come, its target is asked for all that."""

    def order() -> str | None:
        with clients.calling(call := MirrorOrder(run=run.number, site=run.target)):
            clients.lakes[run.target].mirror(run.selector, run.target, expires=f"{KEPT}s")
        return call.error

    _until_done(clients, dice, order)
    while clients.rest(dice, pace):
        if not _look(clients, run).error and run.days:
            _read(clients, run, clients.pick_entry(dice), [*range(run.days)], run.target)


def _look(clients: Clients, run: _Run) -> MirrorLook:
    with clients.calling(call := MirrorLook(run=run.number, site=run.target)):
        (mirror,) = clients.lakes[run.target].mirrors(run.target)
        call.lag, call.trouble = mirror.lag if mirror.caught_up else None, mirror.trouble
    return call


def _analyse(clients: Clients, dice: random.Random, pace: float, runs: list[_Run]) -> None:
    while clients.rest(dice, pace):
        if (run := dice.choice(runs)).days:
            days = [*range(dice.randrange(run.days), run.days + dice.randint(0, 1))]
            site = dice.choice([None, None, None, clients.pick_entry(dice)])
            _read(clients, run, clients.pick_entry(dice), dice.choice([days, None]), site)


def _read(
    clients: Clients, run: _Run, entry: str, days: list[int] | None, site: str | None
) -> None:
    request = run.selector | {"param": PARAMS, "date": [*map(date_text, days)] if days else "all"}
    request |= {"site": site} if site else {}
    with clients.calling(call := MirroredRead(run=run.number, entry=entry, days=days, site=site)):
        answer: Any = clients.lakes[entry].download(request, partial=True)
        call.digests, call.missing = list(map(record.digest, answer.messages())), answer.missing


def _follow(clients: Clients, dice: random.Random, pace: float, run: _Run) -> None:
    position = "0"
    while clients.rest(dice, pace):
        if run.days:
            position = _poll(clients, dice, run, "live", position)


def _poll(clients: Clients, dice: random.Random, run: _Run, name: str, after: str) -> str:
    """Over bare HTTP, because the Python client drops repeats and so could hide them."""
    entry = clients.pick_entry(dice)
    call = MirroredFollow(run=run.number, entry=entry, subscriber=name, position=after)
    selector = ",".join(f"{key}={value}" for key, value in run.selector.items())
    query = {"selector": selector, "wait": 0 if clients.final else QUIET}
    with clients.calling(call):
        while True:
            path = "/v1/events?" + urlencode(query | {"after": call.position})
            reply = clients.lakes[entry].call("GET", path)
            for event in reply["events"]:
                params = [*map(int, event["key"]["param"].split("/"))]
                call.events.append((event["kind"], day_of(event["key"]["date"]), params))
            call.position = reply["position"]
            if not (clients.final and reply["events"]):
                break
    return call.position
