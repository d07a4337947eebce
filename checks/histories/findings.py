"""What playing a history finds."""

from collections import Counter
from dataclasses import dataclass, field

from checks.histories.calls import Call


class Disagreement(Exception):
    """`rule` is the same for all disagreements of one kind."""

    def __init__(self, rule: str, detail: str = "") -> None:
        super().__init__(rule, detail)
        self.rule, self.detail = rule, detail


@dataclass
class Verdict:
    history: list[Call]  # the calls that were made
    rule: str | None = None
    detail: str = ""
    counts: Counter[str] = field(default_factory=Counter)
