"""The calls of a history, their text, and how a seed draws them."""

import random
from dataclasses import dataclass, fields, replace
from itertools import product
from typing import Any, NamedTuple

SITES = ("orca", "lynx", "kestrel")
MEMBERS, PARAMS, DAYS = (1, 2), (165, 167), (1, 2, 3, 4)
LONG = 9  # an expiry that no history reaches
MOST_WAITS = 2


class Key(NamedTuple):
    member: int
    param: int
    day: int

    def __repr__(self) -> str:
        return f"{self.member}/{self.param}/{self.day}"


EVERY_KEY = frozenset(Key(*each) for each in product(MEMBERS, PARAMS, DAYS))
UPLOADS = ("ingest", "step", "part")


@dataclass(frozen=True)
class Call:
    """Time passes only in a `wait`. An expiry of 1 falls in the first, and one of 2 in the next."""

    kind: str
    members: tuple[int, ...] = MEMBERS
    params: tuple[int, ...] = PARAMS
    days: tuple[int, ...] = DAYS
    site: str | None = None
    attempt: int | None = None
    job: int | None = None  # Without one, the call connects anew.
    part: int | None = None  # of two
    expires: int = LONG
    supersede: bool = False
    replace: bool = False
    again: bool = False  # sends each key's last bytes, if it has any
    free: bool = False
    irregular: bool = False  # Otherwise a declaration says daily.

    @property
    def keys(self) -> list[Key]:
        return [Key(*each) for each in product(self.members, self.params, self.days)]

    def __str__(self) -> str:
        words = [self.kind]
        for each in fields(self)[1:]:
            value = getattr(self, each.name)
            if value != each.default:
                text = "/".join(map(str, value)) if isinstance(value, tuple) else value
                words.append(each.name if value is True else f"{each.name}={text}")
        return " ".join(words)

    @classmethod
    def parse(cls, text: str) -> "Call":
        kind, *words = text.split()
        given: dict[str, Any] = {}
        for name, _, value in (word.partition("=") for word in words):
            if name in ("members", "params", "days"):
                given[name] = tuple(map(int, value.split("/")))
            else:
                given[name] = int(value) if value.isdigit() else value or True
        return cls(kind, **given)


def parse(text: str) -> list[Call]:
    return [Call.parse(each) for each in text.split(";")]


def spell(history: list[Call]) -> str:
    return "; ".join(map(str, history))


WEIGHTS = {
    **{"ingest": 5, "step": 1, "part": 2, "supersede": 2, "replace": 2, "withdraw": 3},
    **{"reinstate": 2, "copy": 2, "extend": 1, "declare": 1, "wait": 1.5, "cut": 1},
}


def draw(seed: int, length: int = 12) -> list[Call]:
    """Each seed leaves out some kinds of call, so that the others meet more often."""
    author = _Author(random.Random(seed))
    while len(author.history) < length:
        author.add()
    return author.history


class _Author:
    def __init__(self, dice: random.Random) -> None:
        self.dice = dice
        self.history: list[Call] = []
        self.kinds = [kind for kind in WEIGHTS if kind == "ingest" or dice.random() < 0.65]
        self.sites = SITES[: dice.choice([1, 2, 2, 2, 3])]
        self.naming, self.whole = dice.choice([0, 0.5, 0.5, 1]), dice.choice([0.2, 0.5, 0.8])
        self.highest, self.waits = 1, 0
        self.silent: str | None = None
        self.owed: list[Call] = []  # calls that would finish what another began

    def add(self) -> None:
        dice = self.dice
        if self.owed and dice.random() < 0.4:
            call = self.owed.pop(dice.randrange(len(self.owed)))
        else:
            (kind,) = dice.choices(self.kinds, [WEIGHTS[kind] for kind in self.kinds])
            call = self._call(kind if self.history else "ingest")
        if call.kind == "heal":
            self.silent = None
        self.history.append(call)

    def _some(self, values: tuple[int, ...]) -> tuple[int, ...]:
        if self.dice.random() < self.whole:
            return values
        return tuple(sorted(self.dice.sample(values, self.dice.randint(1, len(values) - 1))))

    def _call(self, kind: str) -> Call:
        dice = self.dice
        site = dice.choice([each for each in self.sites if each != self.silent] or SITES[1:2])
        first = dice.choice(DAYS)
        days = DAYS[first - 1 :][: dice.randint(1, 3)] if dice.random() < 0.7 else self._some(DAYS)
        call = Call(kind, self._some(MEMBERS), self._some(PARAMS), days)
        expires = LONG
        if "wait" in self.kinds:
            expires = dice.choice([self.waits + 1, self.waits + 1, self.waits + 2, LONG])
        match kind:
            case "wait" if self.waits < MOST_WAITS:
                self.waits += 1
                return Call(kind)
            case "cut" if not self.silent:
                self.silent = dice.choice(SITES)
                self.owed.append(Call("heal"))
                return Call(kind, site=self.silent)
            case "wait" | "cut":
                return self._call("ingest")
            case "withdraw":
                call = replace(call, site=dice.choice([None, site]), free=dice.random() < 0.3)
                if "reinstate" in self.kinds:
                    self.owed.append(Call("reinstate", days=days))
                return call
            case "reinstate":
                return replace(call, site=dice.choice([None, site]))
            case "extend":
                return replace(call, site=dice.choice([None, site]), expires=expires)
            case "copy":
                targets = [each for each in SITES if each != self.silent]
                return replace(call, site=dice.choice(targets), expires=expires)
            case "declare":
                days = dice.choice([DAYS, DAYS[first - 1 :][:2]])
                return replace(call, days=days, irregular=dice.random() < 0.5)
        return self._upload(replace(call, site=site, expires=expires))

    def _upload(self, call: Call) -> Call:
        dice, kind = self.dice, call.kind
        if kind == "part" or dice.random() < self.naming:
            attempt = max(1, self.highest + dice.choice([-1, 0, 0, 0, 1, 1]))
            self.highest, call = max(self.highest, attempt), replace(call, attempt=attempt)
        if kind == "part":
            call, axis = replace(call, days=call.days[:1]), dice.choice(["members", "params"])
            parts = []
            for part, value in enumerate(MEMBERS if axis == "members" else PARAMS):
                share: dict[str, Any] = {axis: (value,), "part": part}
                parts.append(replace(call, **share))
            dice.shuffle(parts)
            self.owed.append(replace(parts[1], expires=dice.choice([call.expires, LONG])))
            return parts[0]
        call = replace(call, job=dice.choice([None, None, 1, 2]), again=dice.random() < 0.25)
        if kind == "step":
            restart = "supersede" in self.kinds and dice.random() < 0.3
            return replace(call, days=call.days[:1], supersede=restart)
        return replace(
            call, kind="ingest", supersede=kind == "supersede", replace=kind == "replace"
        )
