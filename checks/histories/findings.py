"""What playing a history finds."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from checks.histories.calls import Call, Key


class Disagreement(Exception):
    """`rule` is the same for all disagreements of one kind."""

    def __init__(self, rule: str, detail: str = "", keys: Iterable[Key] = ()) -> None:
        super().__init__(rule, detail)
        self.rule, self.detail, self.keys = rule, detail, set(keys)


@dataclass
class Verdict:
    history: list[Call]  # the calls that were made
    rule: str | None = None
    detail: str = ""
    known: dict[str, str] = field(default_factory=dict)  # the issues that it met, and how
    counts: Counter[str] = field(default_factory=Counter)
