"""What a request asks to have reduced: over the area first, and then over each period."""

from typing import Literal

import msgspec

Statistic = Literal["mean", "sum", "min", "max"]
Period = Literal["day", "month", "year"]
INCOMPLETE = "incomplete"  # the reason that is given for a period that lacks steps


class Reduction(msgspec.Struct, frozen=True, omit_defaults=True):
    area: tuple[Statistic, ...] = ()
    time: tuple[Statistic, ...] = ()
    period: Period | None = None  # given exactly when `time` is

    @property
    def weighs_cells(self) -> bool:
        return "mean" in self.area or "sum" in self.area

    def width(self, cells: int) -> int:
        """The numbers left of each field."""
        return len(self.area) or cells
