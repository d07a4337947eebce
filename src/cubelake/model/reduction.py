"""What a request asks to have reduced: stages, each of which takes the last one's results."""

from itertools import product
from typing import Literal, get_args

import msgspec

from cubelake.errors import Missing

Pooled = Literal["calendar_month", "calendar_season", "day_of_year", "hour_of_day"]
Period = Literal["day", "month", "season", "year", "all", "fixed", Pooled]
Comparison = Literal["above", "below", "at_least", "at_most"]
Threshold = tuple[Comparison, float]

MEMBER_KEYS = ("number", "realization", "model")
POOLED = get_args(Pooled)  # periods that recur, and whose occurrences make one result
SPELLS = {"spell", "spells", "spell_steps"}  # the longest, their number, and the steps in them
ANOMALIES = ("anomaly", "percent_change")  # from a baseline
COUNTS = {"count", "fraction", *SPELLS}  # statistics of whether values meet thresholds
EXCESSES = {"excess", "degree_days"}  # and of how far they lie beyond one
INCOMPLETE = "incomplete"  # the reason that is given for a result that lacks steps or members
UNCOVERED = "uncovered"  # and for an area that a grid covers in part, or not at all
SHARE_COVERED = "share_covered"  # the key that then says how much


class Mask(msgspec.Struct, frozen=True):
    """The cells at which one stored field meets the thresholds."""

    selector: dict[str, str]
    thresholds: tuple[Threshold, ...]
    units: tuple[str, ...] = ()  # of each, if any has some


class Stage(msgspec.Struct, frozen=True, omit_defaults=True):
    over: str  # `area`, `time`, one of MEMBER_KEYS, or `fields` for what is derived from several
    statistics: tuple[str, ...]
    thresholds: tuple[Threshold, ...] = ()  # all of which a value must meet
    units: tuple[str, ...] = ()  # of each, if any has some. The planner converts them.
    period: Period | None = None
    utc_offset: int = 0  # seconds by which local time is ahead
    year_starts: int = 1  # the month in which the period `year` begins
    baseline: tuple[int, int] | None = None  # an anomaly's, as [start, stop) in seconds
    members: tuple[str, ...] = ()  # those that the request lists
    by: str | None = None  # the property that names each polygon
    fractions: bool = False  # a cell counts by its share in the polygon, not by its centre
    mask: Mask | None = None
    onto: str | None = None  # the regions are the boxes of this `grid`
    zonal: bool = False  # the regions are rows: those of `onto`, or else the stored ones
    length: int = 0  # the seconds of a `fixed` period
    origin: int | None = None  # a day at whose start one of those begins
    window: int = 0  # the steps of a running window, which takes the place of a period
    centred: bool = False  # a window stands for its middle step, and not for its last
    min_length: int = 1  # the steps from which a spell counts
    percentiles: tuple[Threshold, ...] = ()  # further thresholds, as quantiles by day of the year
    base_period: tuple[int, int] | None = None  # of those quantiles, as [start, stop) in seconds
    whole_only: bool = False  # results that are not whole are left out, from this stage on
    by_param: "tuple[tuple[str, Stage], ...]" = ()  # what takes its place for each parameter
    # The planner sets these, by what it finds stored.
    uneven: bool = False  # the inputs differ in length, and fractions and spreads weigh them
    rising: str = ""  # in a difference, the names of running totals that must not fall
    may_be_signed: bool = False  # Those may fall if they have a negative value, as a balance has.
    from_zero: bool = False  # the inputs are what those added, so below zero is only rounding

    @property
    def makes_boxes(self) -> bool:
        """Whether it is a conservative interpolation, whose results are a map."""
        return self.onto is not None and not self.zonal


DIFFERENCE = Stage("fields", ("difference",))
WIND_SPEED = Stage("fields", ("wind_speed",))
Branch = tuple[tuple[Stage, str], ...]  # one statistic of each stage


class Reduction(msgspec.Struct, frozen=True, omit_defaults=True):
    stages: tuple[Stage, ...]
    dates_given: bool = False  # so a gap is either the request's choice, or a missing key
    spans: tuple[tuple[int, int], ...] = ()  # if any, what begins in no [start, stop) is left out
    months: tuple[int, ...] = ()  # of each year, if the request selects only some
    hours: tuple[tuple[int, int], ...] = ()  # likewise of each day in UTC, as [start, stop) seconds
    blended: bool = False  # the places are interpolated between cells, before any stage
    at_sites: bool = False  # that is done at the sites, and not by the client

    @property
    def area(self) -> Stage | None:
        """The stage whose results are regions."""
        return next((s for s in self.stages if s.over == "area" and not s.makes_boxes), None)

    @property
    def is_mapped(self) -> bool:
        """Whether the sites send places, and not stored cells."""
        return self.at_sites or self.stages[0].makes_boxes

    @property
    def first_period(self) -> Stage | None:
        """The first stage that joins steps."""
        return next((stage for stage in self.stages if joins_steps(stage)), None)


def joins_steps(stage: Stage) -> bool:
    return stage.over == "time" and stage.baseline is None


def branches(stages: tuple[Stage, ...]) -> list[Branch]:
    """Every way through the stages. The last stage's statistic changes slowest."""
    choices = [[(stage, name) for name in stage.statistics] for stage in reversed(stages)]
    return [backwards[::-1] for backwards in product(*choices)]


def weighs_by_length(statistic: str) -> bool:
    """Whether a longer step counts for more in it, when it is taken over time."""
    return statistic in ("mean", "fraction", "std") or quantile_of(statistic) is not None


def quantile_of(statistic: str) -> float | None:
    """0.9 for `p90`."""
    return float(statistic[1:] + "e-2") if statistic[0] == "p" and statistic[1].isdigit() else None


def is_of_a_place(entry: Missing) -> bool:
    """Whether it lists a point or a part of a shape that is off a grid, and no field."""
    return entry.reason == UNCOVERED and not entry.key.keys().isdisjoint(("point", SHARE_COVERED))
