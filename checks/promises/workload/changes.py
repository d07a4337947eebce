"""Writers whose simulations move between sites, restart, and are backfilled and withdrawn."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from checks.promises.record import Change, Key, Send, Simulation, Try, date_text
from checks.promises.workload import fields
from checks.promises.workload.clients import Clients, send_step
from checks.promises.workload.writers import KEPT, RETRY_PAUSE
from cubelake import Conflict, Overloaded, StorageFull, Unavailable
from cubelake.protocol.api import Receipt

PARAMS = list(fields.PARAMS[:2])
FIRST_DAY = 100  # leaves room for backfills
REALIZATIONS = 250


class Habits(NamedTuple):
    moves: bool = False
    restarts: bool = False
    roams: bool = False


HABITS = [
    Habits(moves=True),
    Habits(moves=True, restarts=True),
    Habits(restarts=True),
    Habits(moves=True, restarts=True, roams=True),
]


@dataclass
class Running:
    """It only steers clients; the judge works from the record."""

    simulation: Simulation
    name: str | None = None  # once a step is saved
    first: int = FIRST_DAY
    last: int = FIRST_DAY  # that was ever sent
    finished: bool = False
    published: bool = False


@dataclass
class Board:
    runs: list[Running] = field(default_factory=list)

    def pick(self, dice: random.Random) -> Running | None:
        """Mostly one that is being written."""
        begun = [run for run in self.runs if run.name]
        running = [run for run in begun if not run.finished] or begun
        return dice.choice(dice.choice([running, running, running, begun])) if begun else None


def write_changes(
    clients: Clients, dice: random.Random, pace: float, board: Board, project: str | None
) -> None:
    while clients.rest(dice, pace):
        run = begin(clients, dice, board, project)
        author = Author(clients, dice, run)
        for _ in range(dice.randint(10, 30)):
            if not author.make(author.next_change()) or not clients.rest(dice, pace / 2):
                return
        run.finished = True


def begin(
    clients: Clients,
    dice: random.Random,
    board: Board,
    project: str | None,
    habits: Habits | None = None,
    *,
    is_to_be_published: bool = False,
) -> Running:
    with clients.lock:
        number = len(board.runs)
        generation, realization = divmod(number, REALIZATIONS)
        # These letters begin no word, such as "read", that an answer could hold by chance.
        letter = "x" if is_to_be_published else "z" if project else "q"
        expver = letter + clients.expver[1:]
        simulation = Simulation(
            id=number,
            expver=expver,
            generation=generation + 1,
            realization=realization + 1,
            name=dice.choice([None, f"{expver}-run-{number}"]),
            project=project,
            **(habits or HABITS[number % len(HABITS)])._asdict(),
        )
        clients.recorder.add(simulation)
        board.runs.append(run := Running(simulation))
        return run


def send(clients: Clients, dice: random.Random, simulation: Simulation, change: Change) -> Send:
    """A site that has not heard of a restart may refuse its steps, so a conflict is tried again."""
    call = Send(simulation=simulation.id, change=change.number)
    with clients.calling(call):
        while True:
            began = time.monotonic()
            try:
                call.name = _send_once(clients, simulation, change)
                break
            except (Conflict, Overloaded, StorageFull, Unavailable) as error:
                call.refusals.append(Try(began, time.monotonic(), error.code))
                if isinstance(error, Conflict):
                    call.conflicts.append((time.monotonic(), str(error)))
                if clients.final or not clients.rest(dice, RETRY_PAUSE):
                    raise
    return call


def _send_once(clients: Clients, simulation: Simulation, change: Change) -> str | None:
    lake = clients.lakes[change.site]
    selector = simulation.selector() | {"date": list(map(date_text, change.days))}
    if change.kind == "withdrawal":
        lake.withdraw(selector, change.reason)
    elif change.kind == "reinstatement":
        lake.reinstate(selector)
    elif change.kind == "publication":
        lake.publish(simulation.selector())
    else:
        return _upload(clients, simulation, change)
    return None


def _upload(clients: Clients, simulation: Simulation, change: Change) -> str:
    lake, terms = clients.lakes[change.site], dict[str, Any](attempt=change.attempt)
    if change.restarts_from is not None and change.attempt is not None:
        onwards = {"date": f"{date_text(change.restarts_from)}/to/.."}
        lake.restart(simulation.selector() | onwards, attempt=change.attempt)
    terms |= {"expires": f"{KEPT}s", "stream": simulation.name}

    def send(asked: str | None) -> Receipt:
        project = asked or (simulation.project if change.names_project else None)
        if change.kind == "backfill":  # Only files may add a variable to a step.
            return lake.ingest(b"".join(change.messages.values()), project=project, **terms)
        return send_step(lake, list(change.messages.values()), project, **terms)

    run = "changes", simulation.id
    return clients.upload(run, change.site, send, simulation.project or "-").steps[0].stream


class Author:
    """Decides each change, taking the one before as done."""

    def __init__(self, clients: Clients, dice: random.Random, run: Running) -> None:
        self._clients, self._dice, self._run = clients, dice, run
        self._noise = np.random.default_rng(dice.getrandbits(64))
        self._form = dice.choice(fields.SMALL_GRIDS), dice.choice(fields.PACKINGS)
        self._site, self._count = clients.pick_entry(dice), 0
        self._live: dict[int, str] = {}  # by day, its site
        self._holes: dict[int, str] = {}  # withdrawn days, before the last live one
        self._widened: set[int] = set()
        self._added: dict[
            int, Change
        ] = {}  # the last added variable, unless an attempt replaced it
        self._saves: dict[int, Change] = {}  # by day, the latest
        self._reinstatable: dict[int, Change] = {}  # those that were withdrawn, and not replaced
        self._highest: dict[int, int] = {}  # by day, the highest attempt that saved it
        self._restarted_at: str | None = None
        self._restarts: list[int] = []  # the first day of each
        self._planned: list[Callable[[], Change]] = []
        # Every other simulation with the same habits numbers its first attempt.
        self._attempt = 1 if sum(divmod(run.simulation.id, len(HABITS))) % 2 else None

    def make(self, change: Change) -> bool:
        """False if the run ended before it was acknowledged."""
        self._clients.recorder.add(change)
        call = send(self._clients, self._dice, self._run.simulation, change)
        self._run.name = self._run.name or call.name
        self._run.published |= change.kind == "publication" and not call.error
        return not call.error

    def next_change(self) -> Change:
        if self._planned:
            return self._planned.pop(0)()
        if len(self._live) < 3:
            return self._step()
        choices: list[Callable[[], Change]] = [self._step] * 4 + [self._move] * 2
        choices += [self.withdraw, self._widen, self.precede]
        choices += [self.restart] * 2 * self._run.simulation.restarts
        choices += [self._mix_versions] * (self._dice.random() < 0.3)
        choices += [self.reinstate] * bool(self._reinstatable)
        return self._dice.choice(choices + [self._refill] * bool(self._holes))()

    def _may_move(self) -> bool:
        return self._run.simulation.moves and (self._run.simulation.roams or not self._restarted_at)

    def _any_site(self) -> str:
        return self._clients.pick_entry(self._dice) if self._may_move() else self._site

    def _step(self) -> Change:
        """The job repeats its `restart` where it moves to, since that site may have missed it."""
        again = None
        if self._restarts and (self._restarted_at != self._site or self._dice.random() < 0.3):
            self._restarted_at, again = self._site, self._restarts[-1]
        day = max(self._live, default=self._run.first - 1) + 1
        return self._save("step", self._site, day, PARAMS, again)

    def step_at(self, site: str) -> Change:
        self._site = site
        return self._step()

    def _move(self) -> Change:
        if self._may_move():
            others = [site for site in self._clients.lakes if site != self._site]
            self._site = self._dice.choice(others or [self._site])
        return self._step()

    def restart(self, day: int | None = None) -> Change:
        day = day or self._dice.choice(sorted(self._live)[-5:])
        self._forget([other for other in self._live if other >= day])
        self._site = self._restarted_at = self._any_site()
        self._attempt = (self._attempt or 0) + 1
        self._restarts.append(day)
        for replaced in range(day, self._run.last + 1):
            self._reinstatable.pop(replaced, None)
            self._added.pop(replaced, None)
        return self._save("restart", self._site, day, PARAMS, restarts_from=day)

    def withdraw(self, days: list[int] | None = None) -> Change:
        """The last steps, or one from the middle."""
        later = sorted(self._live)[1:]
        days = days or self._dice.choice([later[-2:], later[-1:], [self._dice.choice(later)]])
        self._holes |= {day: self._live[day] for day in days}
        self._reinstatable |= {day: self._saves[day] for day in days}
        self._forget(days)
        return self._change("withdrawal", self._clients.pick_entry(self._dice), days)

    def reinstate(self) -> Change:
        day, saved = self._reinstatable.popitem()
        self._live[day] = saved.site
        self._holes.pop(day, None)
        change = self._change("reinstatement", saved.site, [day], messages=saved.messages)
        if added := self._added.get(day):  # even if it was added to an earlier version of the step
            change.added, change.added_at = added.messages, added.site
            self._widened.add(day)
        return change

    def publish(self) -> Change:
        return self._change("publication", self._clients.pick_entry(self._dice), [])

    def _mix_versions(self) -> Change:
        """Reinstates a step's second version, beside a variable that its first was given."""
        if not (narrow := sorted(set(sorted(self._live)[1:-1]) - self._widened)):
            return self._step()
        day = self._dice.choice(narrow)
        withdraw = partial(self.withdraw, [day])
        self._planned = [withdraw, self._refill, withdraw, self.reinstate]
        return self._widen(day)

    def _widen(self, day: int | None = None) -> Change:
        if not (narrow := sorted(self._live.keys() - self._widened)):
            return self._step()
        self._widened.add(day := day or self._dice.choice(narrow))
        self._added[day] = self._save("backfill", self._live[day], day, [fields.EXTRA_PARAM])
        return self._added[day]

    def precede(self) -> Change:
        self._run.first -= 1
        return self._save("backfill", self._any_site(), self._run.first, PARAMS)

    def _refill(self) -> Change:
        day, site = self._holes.popitem()
        return self._save("backfill", site, day, PARAMS)

    def _forget(self, days: list[int]) -> None:
        self._live = {day: site for day, site in self._live.items() if day not in days}
        self._widened.difference_update(days)
        head = max(self._live, default=0)
        self._holes = {day: site for day, site in self._holes.items() if day < head}

    def _save(
        self, kind: str, site: str, day: int, params: list[int], restarts_from: int | None = None
    ) -> Change:
        self._live[day], self._run.last = site, max(self._run.last, day)
        own = self._run.simulation
        keys = [Key(own.generation, own.realization, param, day) for param in params]
        messages = {
            key.param: fields.make_field(own.expver, key, *self._form, self._noise) for key in keys
        }
        attempt = self._attempt_of_backfill(day) if kind == "backfill" else self._attempt
        change = self._change(kind, site, [day], messages=messages, restarts_from=restarts_from)
        change.attempt, change.names_project = (
            attempt,
            change.number == 1 or self._dice.random() < 0.5,
        )
        self._reinstatable.pop(day, None)
        if (attempt or 0) > self._highest.get(day, 0):
            self._highest[day] = attempt or 0
            self._added.pop(day, None)
        if params == PARAMS:
            self._saves[day] = change
        return change

    def _attempt_of_backfill(self, day: int) -> int | None:
        """It names one only where it must, in a range that a restart has taken."""
        return self._highest[day] if any(first <= day for first in self._restarts) else None

    def _change(self, kind: Any, site: str, days: list[int], **rest: Any) -> Change:
        self._count += 1
        return Change(
            simulation=self._run.simulation.id,
            number=self._count,
            kind=kind,
            site=site,
            days=days,
            at=time.monotonic(),
            **rest,
        )
