"""A modeller who makes one kind of mistake on each day of a run, mends it, and reads the run.

Each call waits for the one before, so the judge knows what every answer must hold.
"""

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Hashable, Sequence
from typing import Any, TypeVar

import numpy as np

from checks.promises import record
from checks.promises.record import Key, Mend, MendedRead, MendKind, date_text
from checks.promises.workload import fields
from checks.promises.workload.changes import PARAMS, REALIZATIONS
from checks.promises.workload.clients import Clients
from checks.promises.workload.writers import KEPT, RETRY_PAUSE
from cubelake import NotFound, Overloaded, StorageFull, Unavailable
from cubelake.client import Lake

C = TypeVar("C", bound=record.Repeated)
Messages = dict[int, bytes]  # by parameter


class Stopped(Exception):
    """A call was not acknowledged, so nothing more may be done to its run."""


def insist(clients: Clients, dice: random.Random, call: C, send: Callable[[C], None]) -> None:
    with clients.calling(call):
        while True:
            began = time.monotonic()
            try:
                send(call)
                break
            except (Overloaded, StorageFull, Unavailable) as error:
                call.refusals.append(record.Try(began, time.monotonic(), error.code))
                if clients.final or not clients.rest(dice, RETRY_PAUSE):
                    raise
    if call.error:
        raise Stopped


def make_mistakes(clients: Clients, dice: random.Random, pace: float) -> None:
    for run in itertools.takewhile(lambda _: clients.rest(dice, pace), itertools.count()):
        modeller = _Modeller(clients, dice, run)
        mistakes = [modeller.correct, modeller.free, modeller.mix, modeller.free_and_regret]
        with contextlib.suppress(Stopped):
            modeller.save(0, clients.pick_entry(dice))
            for day, mistake in enumerate(dice.sample(mistakes, len(mistakes)), 1):
                mistake(day, clients.pick_entry(dice))
                if not clients.rest(dice, pace / 2):
                    return


def sweep_mistakes(clients: Clients, dice: random.Random, entries: Sequence[record.Entry]) -> None:
    """Reads each run, asks for all that was withdrawn from it, and reads it again."""
    done = [entry for entry in entries if isinstance(entry, Mend) and not entry.error]
    for run, last in {one.run: one.day for one in done}.items():
        modeller = _Modeller(clients, dice, run)
        modeller.read(last)
        with contextlib.suppress(Stopped):
            for freed in (one for one in done if (one.run, one.kind) == (run, "free")):
                modeller.reinstate(freed.day, freed.site, last)


class _Modeller:
    def __init__(self, clients: Clients, dice: random.Random, run: int) -> None:
        self._clients, self._dice, self._run = clients, dice, run
        self._noise = np.random.default_rng(dice.getrandbits(64))
        self._form = dice.choice(fields.SMALL_GRIDS), dice.choice(fields.PACKINGS)
        self._expver = "m" + clients.expver[1:]

    def save(self, day: int, site: str) -> None:
        self._upload("save", day, site, self._make(day, PARAMS))

    def correct(self, day: int, site: str) -> None:
        """Tries each way to replace the step, and then corrects one field from any site."""
        self.save(day, site)
        other, fixed = self._clients.pick_entry(self._dice), self._make(day, PARAMS[:1])
        self._try_restart(day, other)
        self._upload("try replace", day, other, fixed, replace=True, dry_run=True)
        self._withdraw("try withdraw", day, site, dry_run=True)
        self.read(day)
        self._upload("replace", day, other, fixed, replace=True, until_heard_at=site)
        self.read(day)

    def free(self, day: int, site: str) -> None:
        self.save(day, site)
        self._withdraw("free", day, site, free=True)
        self.read(day)

    def free_and_regret(self, day: int, site: str) -> None:
        self.free(day, site)
        self.reinstate(day, site, day)

    def mix(self, day: int, site: str) -> None:
        """A job dies after its first part. Its restart sends that part last."""
        self._send_part("dead part", day, site, 0)
        self._send_part("other part", day, site, 1)
        self.read(day)
        self._send_part("same part", day, site, 0)
        self.reinstate(day, site, day)

    def reinstate(self, day: int, site: str, last: int) -> None:
        def send(call: Mend) -> None:
            with contextlib.suppress(NotFound):
                self._clients.lakes[site].reinstate(self._selector([day]))

        self._insist(Mend(run=self._run, kind="reinstate", day=day, site=site), send)
        self.read(last)

    def read(self, last: int) -> None:
        days, entry = range(last + 1), self._clients.pick_entry(self._dice)
        keys = [self._key(param, day) for day in days for param in PARAMS]
        call = MendedRead(run=self._run, entry=entry, keys=keys)
        with self._clients.calling(call):
            request = self._selector(days) | {"param": PARAMS}
            answer: Any = self._clients.lakes[entry].download(request, partial=True)
            call.digests, call.missing = [*map(record.digest, answer.messages())], answer.missing

    def _upload(
        self,
        kind: MendKind,
        day: int,
        site: str,
        messages: Messages,
        until_heard_at: str | None = None,
        **terms: Any,
    ) -> None:
        def send(call: Mend) -> None:
            grib = b"".join(messages.values())
            receipt = self._clients.ingest(*self._place(site), grib, expires=f"{KEPT}s", **terms)
            call.hidden, call.unasked = sum(one.fields for one in receipt.hidden), receipt.unasked
            if until_heard_at in receipt.unasked:
                raise Unavailable(f"{until_heard_at} has not heard of it")

        call = Mend(run=self._run, kind=kind, day=day, site=site, messages=messages)
        self._insist(call, send)

    def _try_restart(self, day: int, site: str) -> None:
        def send(call: Mend) -> None:
            plan = self._clients.lakes[site].restart(self._selector([day]), attempt=3, dry_run=True)
            call.hidden, call.unasked = sum(one.fields for one in plan.hidden), plan.unasked

        self._insist(Mend(run=self._run, kind="try restart", day=day, site=site), send)

    def _withdraw(self, kind: MendKind, day: int, site: str, **terms: Any) -> None:
        def send(call: Mend) -> None:
            lake, selector = self._clients.lakes[site], self._selector([day])
            with contextlib.suppress(NotFound):  # An earlier try may have freed it by now.
                done = lake.withdraw(selector, "a mistake", **terms)
                call.hidden, call.free_at = sum(one.fields for one in done.hidden), done.free_at

        self._insist(Mend(run=self._run, kind=kind, day=day, site=site), send)

    def _send_part(self, kind: MendKind, day: int, site: str, part: int) -> None:
        messages, attempt = self._make(day, [PARAMS[part]]), 1 if kind == "dead part" else 2

        def send(call: Mend) -> None:
            terms = {"expires": f"{KEPT}s", "part": part, "of": len(PARAMS), "attempt": attempt}
            self._clients.step(*self._place(site), [messages[PARAMS[part]]], **terms)

        self._insist(Mend(run=self._run, kind=kind, day=day, site=site, messages=messages), send)

    def _place(self, site: str) -> tuple[Lake, Hashable, str]:
        return self._clients.lakes[site], ("mistakes", self._run), site

    def _insist(self, call: Mend, send: Callable[[Mend], None]) -> None:
        insist(self._clients, self._dice, call, send)

    def _make(self, day: int, params: list[int]) -> Messages:
        return {
            param: fields.make_field(self._expver, self._key(param, day), *self._form, self._noise)
            for param in params
        }

    def _key(self, param: int, day: int) -> Key:
        generation, realization = divmod(self._run, REALIZATIONS)
        return Key(generation + 1, realization + 1, param, day)

    def _selector(self, days: Sequence[int]) -> dict[str, Any]:
        key = self._key(PARAMS[0], 0)
        run = {"expver": self._expver, "generation": key.generation, "realization": key.realization}
        return run | {"date": list(map(date_text, days))}
