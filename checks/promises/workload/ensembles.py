"""A modeller whose ensemble is copied, moved, corrected and withdrawn, a few members at a time.

Each call waits for the one before, so the judge knows where each field lies.
"""

import contextlib
import itertools
import random
from collections.abc import Sequence
from typing import Any

import numpy as np

from checks.promises import record
from checks.promises.record import (
    EnsembleChange,
    EnsembleFollow,
    EnsembleRead,
    Key,
    Piece,
    date_text,
)
from checks.promises.workload import fields
from checks.promises.workload.audience import hear
from checks.promises.workload.changes import PARAMS, REALIZATIONS
from checks.promises.workload.clients import Clients
from checks.promises.workload.mistakes import Stopped, insist
from checks.promises.workload.writers import KEPT
from cubelake import NotFound, Unavailable

MEMBERS = [
    251,
    252,
    253,
]  # A number that equals its run's realization would be left out of its key.
DAYS = [0, 1, 2]


def keep_ensembles(clients: Clients, dice: random.Random, pace: float) -> None:
    for run in itertools.takewhile(lambda _: clients.rest(dice, pace), itertools.count()):
        modeller, position = _Modeller(clients, dice, run), None
        with contextlib.suppress(Stopped):
            for change in modeller.plan():
                modeller.make(change)
                modeller.read()
                if dice.random() < 0.4:
                    position = modeller.follow("early", position, dice.choice([1, 3, 100]))
                if not clients.rest(dice, pace / 2):
                    return


def sweep_ensembles(clients: Clients, dice: random.Random, entries: Sequence[record.Entry]) -> None:
    """Finishes each run's last change, reads it, and has it heard to the end and from the start."""
    lives = [entry for entry in entries if isinstance(entry, EnsembleFollow) and entry.events]
    positions = {life.run: life.events[-1].position for life in lives}
    for run, last in {e.run: e for e in entries if isinstance(e, EnsembleChange)}.items():
        modeller = _Modeller(clients, dice, run)
        with contextlib.suppress(Stopped):
            if last.error:
                modeller.make(last.again())
            modeller.read()
            modeller.follow("early", positions.get(run), None)
            modeller.follow("late", None, None)


class _Modeller:
    def __init__(self, clients: Clients, dice: random.Random, run: int) -> None:
        self._clients, self._dice, self._run = clients, dice, run
        self._noise = np.random.default_rng(dice.getrandbits(64))
        self._form = dice.choice(fields.SMALL_GRIDS), dice.choice(fields.PACKINGS)
        self._generation, self._expver = run // REALIZATIONS + 1, "e" + clients.expver[1:]
        self._realization = run % REALIZATIONS + 1

    def plan(self) -> list[EnsembleChange]:
        """Some members are copied while the run goes on. Later all is, and the originals go."""
        dice, sites = self._dice, list(self._clients.lakes)
        home, away = dice.sample(sites, 2) if len(sites) > 1 else sites * 2
        some = sorted(dice.sample(MEMBERS, dice.choice([1, 2])))
        wrong, corrected = dice.sample(list(itertools.product(MEMBERS, DAYS[:2])), 2)
        mender = dice.choice(sites)
        changes = [self._upload("save", home, MEMBERS, DAYS[0], PARAMS)]
        changes += [self._upload("save", home, [member], DAYS[1], PARAMS) for member in MEMBERS]
        changes += [self._change("copy", away, some, DAYS[: dice.choice([1, 2])], source=home)]
        rest = [
            self._upload("save", home, MEMBERS, DAYS[2], PARAMS),
            self._upload("correct", mender, [corrected[0]], corrected[1], PARAMS[:1]),
            self._change("withdraw", dice.choice(sites), [wrong[0]], [wrong[1]]),
        ]
        changes += dice.sample(rest, len(rest))
        changes += [self._change("copy", away, MEMBERS, DAYS, source=home)]
        changes += [self._change("release", home, dice.choice([MEMBERS, some]), DAYS)]
        return [one for one in changes if home != away or one.kind not in ("copy", "release")]

    def make(self, change: EnsembleChange) -> None:
        insist(self._clients, self._dice, change, self._send)

    def read(self) -> None:
        entry = self._clients.pick_entry(self._dice)
        pieces = [Piece(*one) for one in itertools.product(MEMBERS, PARAMS, DAYS)]
        call = EnsembleRead(run=self._run, entry=entry, keys=[], pieces=pieces)
        with self._clients.calling(call):
            request = self._selector(MEMBERS, DAYS) | {"param": PARAMS}
            answer: Any = self._clients.lakes[entry].download(request, partial=True)
            call.digests, call.missing = [*map(record.digest, answer.messages())], answer.missing

    def follow(self, subscriber: str, after: str | None, most: int | None) -> str | None:
        entry = self._clients.pick_entry(self._dice)
        call = EnsembleFollow(run=self._run, entry=entry, after=after, subscriber=subscriber)
        return hear(self._clients, call, self._whole_run(), most)

    def _send(self, change: EnsembleChange) -> None:
        lake, selector = (
            self._clients.lakes[change.site],
            self._selector(change.members, change.days),
        )
        if change.kind == "copy":
            lake.copy(selector | {"site": change.source}, change.site, f"{KEPT}s", progress=False)
        elif change.messages:
            grib = b"".join(message for _, message in change.messages)
            run, corrects = ("ensemble", self._run), change.kind == "correct"
            receipt = self._clients.ingest(
                lake, run, change.site, grib, expires=f"{KEPT}s", replace=corrects
            )
            if change.kind == "correct" and receipt.unasked:
                raise Unavailable(f"{receipt.unasked} have not heard of it")
        else:
            with contextlib.suppress(NotFound):  # An earlier try may have done it by now.
                if change.kind == "release":
                    lake.release(selector, site=change.site)
                else:
                    lake.withdraw(selector, change.kind)

    def _upload(
        self, kind: Any, site: str, members: list[int], day: int, params: list[int]
    ) -> EnsembleChange:
        def make(member: int, param: int) -> bytes:
            key = Key(self._generation, self._realization, param, day)
            return fields.as_member(
                fields.make_field(self._expver, key, *self._form, self._noise), member
            )

        messages = [(Piece(m, p, day), make(m, p)) for m, p in itertools.product(members, params)]
        return self._change(kind, site, members, [day], messages=messages)

    def _change(
        self, kind: Any, site: str, members: list[int], days: list[int], **rest: Any
    ) -> EnsembleChange:
        return EnsembleChange(
            run=self._run, kind=kind, site=site, members=members, days=days, **rest
        )

    def _whole_run(self) -> dict[str, Any]:
        return {
            "expver": self._expver,
            "generation": self._generation,
            "realization": self._realization,
        }

    def _selector(self, members: list[int], days: list[int]) -> dict[str, Any]:
        return self._whole_run() | {"number": members, "date": list(map(date_text, days))}
