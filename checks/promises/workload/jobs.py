"""Numbered attempts at one run, which write side by side at any sites, and those who read it.

A second run fills the same days, as a scenario would, so that the two can be joined.
"""

import copy
import itertools
import random
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np

from checks.promises import record
from checks.promises.record import JobFollow, JobRead, JobStep, Key, date_text
from checks.promises.workload import fields
from checks.promises.workload.audience import hear
from checks.promises.workload.changes import PARAMS, REALIZATIONS
from checks.promises.workload.clients import Clients
from checks.promises.workload.writers import KEPT, RETRY_PAUSE
from cubelake import Overloaded, StorageFull, Unavailable
from cubelake.client import Lake
from cubelake.client.net.connection import Endpoint
from cubelake.client.net.exchange import Exchange

DAYS = range(6)
ATTEMPTS = range(1, 4)


def run_jobs(clients: Clients, dice: random.Random, pace: float) -> None:
    for run in itertools.takewhile(lambda _: clients.rest(dice, pace), itertools.count()):
        form = dice.choice(fields.SMALL_GRIDS), dice.choice(fields.PACKINGS)
        _Job(clients, dice, run, record.SECOND_RUN, form).write(DAYS[2:], pace / 8)
        jobs = [_Job(clients, dice, run, attempt, form) for attempt in ATTEMPTS]
        with ThreadPoolExecutor(len(jobs) + 1) as threads:
            writing = [threads.submit(job.live, pace) for job in jobs]
            following = threads.submit(_follow, clients, dice.random(), run, jobs, writing)
            while not all(job.done() for job in writing) and clients.rest(dice, pace / 4):
                read_jobs(clients, dice, run, joined=dice.random() < 0.4)
            for job in (*writing, following):
                job.result()


def sweep_jobs(clients: Clients, dice: random.Random, entries: Sequence[record.Entry]) -> None:
    for run in sorted({e.run for e in entries if isinstance(e, JobStep) and e.saved}):
        _settle_rivals(clients, dice, run)
        for joined in (False, True):
            read_jobs(clients, dice, run, joined=joined)
    saved = {e.run for e in entries if isinstance(e, JobStep) and e.saved and e.attempt in ATTEMPTS}
    positions = {e.run: e.events[-1].position for e in entries if type(e) is JobFollow and e.events}
    for run in sorted(saved):
        _hear(clients, dice, run, positions.get(run))


def _settle_rivals(clients: Clients, dice: random.Random, run: int) -> None:
    """Restarts each step that gets a conflict, with the lowest number that helps."""
    key = _key(run, PARAMS[0], 0)
    keys = {"generation": key.generation, "realization": key.realization}
    for day in DAYS:
        step = keys | {"expver": _expver(clients, 1), "date": date_text(day)}
        for attempt in ATTEMPTS[1:]:
            if _read(clients, dice, run, [day], joined=False).error != "conflict":
                break
            clients.lakes[clients.pick_entry(dice)].restart(step, attempt)


def _follow(
    clients: Clients, seed: float, run: int, jobs: list["_Job"], writing: list[Future[None]]
) -> None:
    """From when the run has a step, since a selector that matches nothing is an error."""
    dice, after = random.Random(seed), None
    while not all(job.done() for job in writing) and clients.rest(dice, RETRY_PAUSE):
        if any(job.has_saved for job in jobs):
            after = _hear(clients, dice, run, after)


def _hear(clients: Clients, dice: random.Random, run: int, after: str | None) -> str | None:
    key = _key(run, PARAMS[0], 0)
    selector = {"generation": key.generation, "realization": key.realization}
    call = JobFollow(run=run, entry=clients.pick_entry(dice), after=after)
    most = None if clients.final else dice.choice([1, 3, 100])
    return hear(clients, call, selector | {"expver": _expver(clients, 1)}, most)


def read_jobs(clients: Clients, dice: random.Random, run: int, *, joined: bool) -> None:
    first = 0 if clients.final else dice.choice(DAYS)
    days = list(DAYS[first : None if clients.final else dice.randint(first + 1, len(DAYS))])
    _read(clients, dice, run, days, joined=joined)


def _read(
    clients: Clients, dice: random.Random, run: int, days: list[int], *, joined: bool
) -> JobRead:
    key = _key(run, PARAMS[0], days[0])
    request: dict[str, Any] = dict(fields.SHARED_KEYS if dice.random() < 0.7 else {})
    request |= {"generation": key.generation, "realization": key.realization}
    request |= {"expver": _expver(clients, 1), "param": PARAMS, "date": list(map(date_text, days))}
    if joined:
        both = [_expver(clients, attempt) for attempt in (1, record.SECOND_RUN)]
        request |= {"expver": both, "join": "expver"}
    keys = [_key(run, param, day) for day in days for param in PARAMS]
    call = JobRead(run=run, entry=clients.pick_entry(dice), keys=keys, joined=joined)
    with clients.calling(call):
        lake, tried = _noting_sites(clients.lakes[call.entry])
        answer: Any = lake.download(request, partial=True)
        call.answered_by = tried[-1]
        call.digests, call.missing = list(map(record.digest, answer.messages())), answer.missing
    return call


def _noting_sites(lake: Lake) -> tuple[Lake, list[str]]:
    """The same client, and a list that gets the site of each gateway that it posts to."""
    twin, tried = copy.copy(lake), list[str]()
    gateways = twin._gateways = copy.copy(lake._gateways)

    def open_noting(endpoint: Endpoint, method: str, *rest: Any, **options: Any) -> Exchange:
        if method == "POST":
            tried.extend(site for site, own in gateways.sites.items() if endpoint in own)
        return lake._gateways.open(endpoint, method, *rest, **options)

    gateways.open = open_noting  # type: ignore[method-assign]
    return twin, tried


class _Job:
    """It stays at one site, and sends each step whole or in one part for each parameter."""

    def __init__(
        self, clients: Clients, dice: random.Random, run: int, attempt: int, form: tuple[str, str]
    ) -> None:
        self._clients, self._run, self._attempt, self._form = clients, run, attempt, form
        self._dice = random.Random(dice.random())
        self._noise = np.random.default_rng(dice.getrandbits(64))
        self._site, self._in_parts = clients.pick_entry(dice), dice.random() < 0.6
        self.has_saved = False

    def live(self, pace: float) -> None:
        """Any attempt may be the first to start. Some die in the middle of their last step."""
        first = self._dice.choice(DAYS[:3])
        days = DAYS[first : first + self._dice.randint(3, len(DAYS))]
        if self._clients.rest(self._dice, pace):
            self.write(days, pace / 2, dies=self._in_parts and self._dice.random() < 0.5)

    def write(self, days: range, pace: float, *, dies: bool = False) -> None:
        for day in days:
            self._save(day, PARAMS[:1] if dies and day == days[-1] else PARAMS)
            if not self._clients.rest(self._dice, pace):
                return

    def _save(self, day: int, params: list[int]) -> None:
        """Until it is saved, or refused with a conflict."""
        expver = _expver(self._clients, self._attempt)
        messages = {
            param: fields.make_field(expver, _key(self._run, param, day), *self._form, self._noise)
            for param in params
        }
        call = JobStep(
            run=self._run, attempt=self._attempt, site=self._site, day=day, messages=messages
        )
        with self._clients.calling(call):
            while True:
                try:
                    call.saved = self._send(messages)
                    if call.saved or params != PARAMS or not self._rest():
                        break
                except (Overloaded, StorageFull, Unavailable):
                    if not self._rest():
                        raise
        self.has_saved |= call.saved

    def _rest(self) -> bool:
        return self._clients.rest(self._dice, RETRY_PAUSE)

    def _send(self, messages: dict[int, bytes]) -> bool:
        """Whether a receipt says that the step is saved."""
        uploads = [[grib] for grib in messages.values()] if self._in_parts else [messages.values()]
        statuses = set()
        for part, gribs in enumerate(uploads):
            parts: dict[str, Any] = {"part": part, "of": len(PARAMS)} if self._in_parts else {}
            unnamed = 0 if self._in_parts else None  # Parts have to name one.
            attempt = unnamed if self._attempt == record.SECOND_RUN else self._attempt
            lake = self._clients.lakes[self._site]
            run = "jobs", self._run, self._attempt == record.SECOND_RUN  # which has other keys
            terms = {"expires": f"{KEPT}s", "attempt": attempt} | parts
            statuses.add(self._clients.step(lake, run, self._site, gribs, **terms).steps[0].status)
            if self._in_parts and not part:  # so that other attempts' parts come in between
                self._clients.rest(self._dice, RETRY_PAUSE)
        return statuses != {"pending"}


def _expver(clients: Clients, attempt: int) -> str:
    return ("k" if attempt == record.SECOND_RUN else "j") + clients.expver[1:]


def _key(run: int, param: int, day: int) -> Key:
    generation, realization = divmod(run, REALIZATIONS)
    return Key(generation + 1, realization + 1, param, day)
