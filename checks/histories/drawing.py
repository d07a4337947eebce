"""How a seed draws a history."""

import random
from dataclasses import dataclass, replace
from itertools import takewhile
from typing import Any, TypeVar

from checks.histories.calls import (
    DAYS,
    FORECAST,
    LONG,
    MEMBERS,
    MOST_WAITS,
    PARAMS,
    SITES,
    UPLOADS,
    Call,
)

Value = TypeVar("Value", int, str)
WEIGHTS = {
    **{"ingest": 5, "step": 1, "part": 2, "replace": 2, "restart": 2, "withdraw": 2},
    **{"reinstate": 1, "copy": 2, "release": 0.5, "extend": 1, "declare": 1, "wait": 1.5},
    "cut": 1.5,
}


def draw(seed: int, length: int = 12) -> list[Call]:
    """Each seed leaves out some kinds of call, so that the others meet more often."""
    author = Author(random.Random(seed))
    while len(author.history) < length:
        author.add()
    return [FORECAST] * (author.dice.random() < 0.2) + author.history


def with_mirror(seed: int, history: list[Call]) -> list[Call]:
    """Adds an order to its first half, and sometimes the order's end to the second."""
    history, dice = history.copy(), random.Random(f"{seed}/mirror")
    members, params = (dice.choice([each, each, each[:1], each[1:]]) for each in (MEMBERS, PARAMS))
    order = Call("mirror", members, params, site=dice.choice(SITES))
    half = len(history) // 2 + 1
    if dice.random() < 0.3:
        history.insert(dice.randint(half, len(history)), Call("unmirror", site=order.site))
    order = replace(order, expires=dice.choice([2, LONG, LONG]))
    history.insert(dice.randint(int(history[0] == FORECAST), half), order)
    return history


def with_maintenance(seed: int, history: list[Call]) -> list[Call]:
    """Closes a site for some calls between two cuts. Most of its writers move to another."""
    dice, uncut, is_cut = random.Random(f"{seed}/maintenance"), [], False
    for at, call in enumerate(history, start=1):
        is_cut = call.kind == "cut" or (is_cut and call.kind != "heal")
        uncut += [at] * (not is_cut and call != FORECAST)
    start = dice.choice(uncut[: len(uncut) * 2 // 3 + 1])
    calls = [*takewhile(lambda call: call.kind != "cut", history[start:][: dice.randint(2, 7)])]
    site = dice.choice([*SITES, *(call.site for call in history[:start] * 3 if call.site)])
    spare = dice.choice([other for other in SITES if other != site])
    for at, call in enumerate(calls):
        if call.site == site and call.kind in (*UPLOADS, "restart") and dice.random() < 0.9:
            calls[at] = replace(call, site=spare)
    close = Call("close", site=site, off=dice.random() < 0.5)
    return [*history[:start], close, *calls, Call("reopen"), *history[start + len(calls) :]]


@dataclass
class _Writer:
    """One of two has a parameter of its own, and counts its attempts by itself."""

    naming: float  # the share of its uploads that give a number
    param: int | None = None
    highest: int = 1


class Author:
    params: tuple[int, ...] = PARAMS

    def __init__(self, dice: random.Random) -> None:
        self.dice = dice
        self.history: list[Call] = []
        self.kinds = [kind for kind in WEIGHTS if kind == "ingest" or dice.random() < 0.65]
        self.sites = SITES[: dice.choice([1, 2, 2, 2, 3])]
        self.whole = dice.choice([0.2, 0.5, 0.8])
        shares = self.params if dice.random() < 0.3 else [None]
        self.writers = [_Writer(dice.choice([0, 0.5, 0.8, 1]), param) for param in shares]
        self.waits = 0
        self.silent: str | None = None
        self.owed: list[Call] = []  # calls that would finish what another began

    def add(self) -> None:
        dice = self.dice
        if self.silent and self.history[-1].kind in ("ingest", "step") and dice.random() < 0.5:
            call = self._on_the_other_side(self.history[-1])
        elif self.owed and self.history[-1].kind != "cut" and dice.random() < 0.4:
            call = self.owed.pop(0 if dice.random() < 0.6 else -1)
        else:
            kinds = self.kinds if self.history else ["ingest"]
            if self.silent and dice.random() < 0.7:  # Most other calls need every site.
                kinds = [kind for kind in kinds if kind in (*UPLOADS, "restart")]
            call = self._call(dice.choices(kinds, [WEIGHTS[kind] for kind in kinds])[0])
        if call.kind == "heal":
            self.silent = None
            if dice.random() < 0.5:  # The last upload may have a rival.
                self._owe_a_choice(next(c for c in reversed(self.history) if c.kind in UPLOADS))
        self.history.append(call)

    def _on_the_other_side(self, upload: Call) -> Call:
        sites = [site for site in SITES if (site == self.silent) != (upload.site == self.silent)]
        call = replace(upload, site=self.dice.choice(sites))
        if self.dice.random() < 0.5:
            return call
        return self._upload(replace(call, params=self._some(self.params), attempt=None))

    def _owe_a_choice(self, upload: Call) -> None:
        choice = Call("withdraw", upload.members, upload.params, upload.days)
        self.owed.append(replace(choice, site=self.dice.choice([upload.site, *self.sites, None])))
        if "reinstate" in self.kinds:
            site = self.dice.choice([upload.site, None, None])
            self.owed.append(replace(choice, kind="reinstate", site=site))

    def _some(self, values: tuple[Value, ...]) -> tuple[Value, ...]:
        if self.dice.random() < self.whole:
            return values
        return tuple(sorted(self.dice.sample(values, self.dice.randint(1, len(values) - 1))))

    def _call(self, kind: str) -> Call:
        dice = self.dice
        site, first = dice.choice(self.sites), dice.choice(DAYS)
        days = DAYS[first - 1 :][: dice.randint(1, 3)] if dice.random() < 0.7 else self._some(DAYS)
        call = Call(kind, self._some(MEMBERS), self._some(self.params), days)
        source: str | None = site
        if self.history and dice.random() < (0.3 if kind in UPLOADS else 0.5):
            earlier = dice.choice([each for each in self.history if each.kind in UPLOADS])
            call, source = Call(kind, earlier.members, earlier.params, earlier.days), earlier.site
        expires = LONG
        if "wait" in self.kinds:
            expires = dice.choice([self.waits + 1, self.waits + 1, self.waits + 2, LONG])
        seldom = site if dice.random() < 0.1 else None
        match kind:
            case "wait" if self.waits < MOST_WAITS and not self.silent:
                self.waits += 1
                return Call(kind)
            case "cut" if not self.silent:
                self.silent = dice.choice([*self.sites, *SITES])
                self.owed.append(Call("heal"))
                return Call(kind, site=self.silent)
            case "wait" | "cut":
                return self._call("ingest")
            case "restart":
                return self._restart(replace(call, params=PARAMS, site=site))
            case "withdraw":
                if "reinstate" in self.kinds:
                    self.owed.append(Call("reinstate", days=call.days))
                return replace(call, site=seldom, free=dice.random() < 0.3)
            case "reinstate":
                return replace(call, site=seldom)
            case "extend":
                return replace(call, site=dice.choice([None, site]), expires=expires)
            case "copy":
                if "release" in self.kinds:
                    self.owed.append(replace(call, kind="release", site=source))
                targets = [each for each in SITES if each != source or dice.random() < 0.3]
                return replace(call, site=dice.choice(targets), expires=expires)
            case "release":
                return replace(call, site=site)
            case "declare":
                days = dice.choice([DAYS, DAYS[first - 1 :][:2]])
                return replace(call, days=days, irregular=dice.random() < 0.5)
        return self._upload(replace(call, site=site, expires=expires))

    def _restart(self, call: Call) -> Call:
        attempt = self._number(self.dice.choice(self.writers), [-1, 0, 1, 1, 1, 1])
        if self.dice.random() < 0.5:
            call = replace(call, days=call.days[:1], onwards=True)
        return replace(call, attempt=max(1, attempt))

    def _number(self, writer: _Writer, moves: list[int]) -> int:
        attempt = writer.highest + self.dice.choice(moves)
        writer.highest = max(writer.highest, attempt)
        return attempt

    def _upload(self, call: Call) -> Call:
        dice, kind = self.dice, call.kind
        writer, sameness = dice.choice(self.writers), dice.random()
        call = replace(call, again=sameness < 0.25, partly=sameness > 0.85)
        if kind == "part" or dice.random() < writer.naming:
            call = replace(call, attempt=self._number(writer, [-1, 0, 0, 0, 1, 1]))
        if kind == "part":
            return self._first_part(replace(call, days=call.days[:1]))
        if writer.param and dice.random() < 0.85:
            call = replace(call, params=(writer.param,))
        if kind == "step":
            return replace(call, days=call.days[:1])
        return replace(call, kind="ingest", replace=kind == "replace")

    def _first_part(self, call: Call) -> Call:
        axis, parts = self.dice.choice(["members", "params"]), []
        for part, value in enumerate(MEMBERS if axis == "members" else PARAMS):
            share: dict[str, Any] = {axis: (value,), "part": part}
            parts.append(replace(call, **share))
        self.dice.shuffle(parts)
        self.owed.append(replace(parts[1], expires=self.dice.choice([call.expires, LONG])))
        return parts[0]
