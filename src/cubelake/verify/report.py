"""What the check of one file has found."""

from dataclasses import dataclass, field


class Mismatch(Exception):
    pass


@dataclass
class Report:
    file: str
    fields: int = 0
    cuts: int = 0
    values: int = 0
    times: int = 0
    grids: set[str] = field(default_factory=set)
    notes: set[str] = field(default_factory=set)
    failure: str = ""
    referee: str = "ecCodes"
