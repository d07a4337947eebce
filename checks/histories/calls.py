"""The calls of a history, and their text."""

from dataclasses import dataclass, fields
from itertools import combinations, product
from typing import Any, NamedTuple

SITES = ("orca", "lynx", "kestrel")
MEMBERS, PARAMS, DAYS = (1, 2), (165, 167), (1, 2, 3, 4)
EVERY_PARAM = (165, 166, 167)  # A run has the third only if one of its calls names it.
LONG = 9  # an expiry that no history reaches
MOST_WAITS = 2
Link = frozenset[str]
LINKS = [frozenset(pair) for pair in combinations(SITES, 2)]


class Key(NamedTuple):
    member: int
    param: int
    day: int

    @property
    def step(self) -> tuple[int, int]:
        return self.member, self.day

    def __repr__(self) -> str:
        return f"{self.member}/{self.param}/{self.day}"


EVERY_KEY = frozenset(Key(*each) for each in product(MEMBERS, EVERY_PARAM, DAYS))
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
    named: bool = False  # An upload gives a stream name of its own.
    peer: str | None = None  # A cut or a heal is only of the link to this site.
    stopped: tuple[str, ...] = ()  # These sites are stopped while a maintenance ends.

    @property
    def keys(self) -> list[Key]:
        days = DAYS[self.days[0] - 1 :] if self.onwards else self.days
        params = EVERY_PARAM if self.kind == "restart" else self.params
        return [Key(*each) for each in product(self.members, params, days)]

    @property
    def links(self) -> set[Link]:
        """Those that a cut or a heal means."""
        return {link for link in LINKS if {self.site, self.peer} - {None} <= link}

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
            elif name == "stopped":
                given[name] = tuple(value.split("/"))
            else:
                given[name] = int(value) if value.isdigit() else value or True
        return cls(kind, **given)


FORECAST = Call("forecast")  # As the first call, it makes the days the steps of one forecast.
EVERY_EVENT = Call("every-event")  # After it, a subscriber must hear of rivals that are gone.


def parse(text: str) -> list[Call]:
    return [Call.parse(each) for each in text.split(";")]


def spell(history: list[Call]) -> str:
    return "; ".join(map(str, history))
