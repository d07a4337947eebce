"""The calls of a history, and their text."""

from dataclasses import dataclass, fields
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

    @property
    def step(self) -> tuple[int, int]:
        return self.member, self.day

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
    part: int | None = None  # of two
    expires: int = LONG
    replace: bool = False
    again: bool = False  # sends each key's last bytes, if it has any
    partly: bool = False  # does so only for the first parameter
    onwards: bool = False  # A restart leaves the end of its range open.
    free: bool = False
    irregular: bool = False  # Otherwise a declaration says daily.
    off: bool = False  # A site that closes for maintenance is then switched off.

    @property
    def keys(self) -> list[Key]:
        days = DAYS[self.days[0] - 1 :] if self.onwards else self.days
        return [Key(*each) for each in product(self.members, self.params, days)]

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


FORECAST = Call("forecast")  # As the first call, it makes the days the steps of one forecast.


def parse(text: str) -> list[Call]:
    return [Call.parse(each) for each in text.split(";")]


def spell(history: list[Call]) -> str:
    return "; ".join(map(str, history))
