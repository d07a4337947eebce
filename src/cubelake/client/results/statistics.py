"""Which of a request's statistics a series holds, in words, in units and in CF's terms."""

from dataclasses import dataclass

import msgspec

from cubelake.client.results.regions import Region
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.field import Variable
from cubelake.model.meaning import Meaning
from cubelake.model.measures import ADJECTIVES, Measure, measure_of, period_words
from cubelake.model.reduction import (
    COUNTS,
    EXCESSES,
    POOLED,
    Branch,
    Stage,
    joins_steps,
    quantile_of,
)
from cubelake.reductions.planning.calendar import date_text

METHODS = {"total": "sum", "sum": "sum", "mean": "mean", "max": "maximum", "min": "minimum"}
_METHODS = METHODS | {"std": "standard_deviation", "p50": "median"}
# CF has no word for these. The nearest is given, and a comment says what was done.
_NEAREST = {"count": "sum", "fraction": "mean", "spell": "maximum", "trend": "mean"}
_NEAREST |= dict.fromkeys(("spells", "spell_steps", *EXCESSES), "sum")
_ADJECTIVES = {"all": "overall", "calendar_month": "calendar-month", "number": "ensemble"}
_ADJECTIVES |= {"calendar_season": "calendar-season", "model": "multi-model"}
_ADJECTIVES |= {"day_of_year": "day-of-year", "hour_of_day": "hour-of-day", "1h": "hourly"}
_ADJECTIVES.update(ADJECTIVES.items())
_NOUNS = {"std": "standard deviation", "spell": "longest spell", "degree_days": "degree days"}
_NOUNS |= {"spells": "number of spells", "spell_steps": "steps in spells"}


@dataclass(frozen=True, slots=True, eq=False)
class Reduced:
    stages: Branch
    meaning: Meaning  # of the stored fields
    measure: Measure  # of the results
    region: Region | None = None
    share: Floats | None = None
    bounds: tuple[Ints, Ints] | None = None  # of its periods
    steps: Ints | None = None
    whole: Flags | None = None

    @property
    def suffix(self) -> str:
        """Tells it from the others."""
        several = [(stage, how) for stage, how in self.stages if len(stage.statistics) > 1]
        return "".join(f"_{_over(stage)}_{how}" for stage, how in several)

    @property
    def words(self) -> str:
        """Such as `monthly sum of area mean`."""
        named = [(stage, how) for stage, how in reversed(self.stages) if stage.over != "fields"]
        return " of ".join(_words(stage, how) for stage, how in named)

    @property
    def methods(self) -> list[str]:
        """Entries of CF's `cell_methods`."""
        return [_method(stage, how) for stage, how in self.stages if stage.over != "fields"]

    def describe(self, variable: Variable) -> Variable:
        """With the names and units of the result."""
        measure, stored = self.measure, measure_of(variable, self.meaning)
        over_area_only = all(stage.over in ("area", "fields") for stage, _ in self.stages)
        labels = measure.units, measure.standard_name, measure.is_difference
        name = variable.long_name
        if labels != (stored.units, stored.standard_name, stored.is_difference):
            name = name if over_area_only else f"{name}: {self.words}"
        elif measure.per and measure.accrual != "total":
            name = f"{name}: {self.words} of the amounts per {measure.per}"
        return relabelled(variable, measure, name)


def relabelled(variable: Variable, measure: Measure, long_name: str) -> Variable:
    return msgspec.structs.replace(
        variable,
        key=dict(variable.key),
        long_name=long_name,
        units=measure.units,
        standard_name=measure.standard_name,
    )


def _over(stage: Stage) -> str:
    if stage.window:
        return "running"
    if hours := stage.length // 3600:
        return f"{hours}h" if hours % 24 else f"{hours // 24}d"
    return "zonal" if stage.zonal else stage.period or stage.over


def _words(stage: Stage, statistic: str) -> str:
    over = f"{stage.window}-step running" if stage.window else _over(stage)
    return f"{_ADJECTIVES.get(over, over)} {_noun(stage, statistic)}"


def _noun(stage: Stage, statistic: str) -> str:
    if stage.baseline:
        return f"{statistic.replace('_', ' ')} from {_dates(stage.baseline)}"
    if quantile_of(statistic) is not None:
        return f"percentile {statistic[1:]}"
    noun = _NOUNS.get(statistic, statistic)
    if statistic not in COUNTS | EXCESSES:
        return noun
    limits = [f"{how.replace('_', ' ')} {limit:.15g}" for how, limit in stage.thresholds]
    if stage.base_period:
        limits += [
            f"{how.replace('_', ' ')} the day's percentile {100 * share:.9g}"
            f" in {_dates(stage.base_period)}"
            for how, share in stage.percentiles
        ]
    if stage.min_length > 1 and statistic in ("spells", "spell_steps"):
        noun += f" of {stage.min_length} or more steps"
    return f"{noun} {' and '.join(limits)}"


def _dates(period: tuple[int, int]) -> str:
    return f"{date_text(period[0])}-{date_text(period[1] - 1)}"


def _method(stage: Stage, statistic: str) -> str:
    over = stage.over if stage.over in ("area", "time") else "realization"
    over = "longitude" if stage.zonal else over
    notes = [_noun(stage, statistic)] * (statistic not in _METHODS)
    notes += ["over models"] * (stage.over == "model")
    notes += [f"in local time, UTC{stage.utc_offset / 3600:+g}"] * bool(stage.utc_offset)
    notes += [f"years from month {stage.year_starts}"] * (stage.year_starts != 1)
    notes += [f"over each {period_words(stage)}"] * bool(stage.length)
    notes += [f"over a running window of {stage.window} steps"] * bool(stage.window)
    if joins_steps(stage) and stage.period in POOLED:
        cycles = "days" if stage.period == "hour_of_day" else "years"
        notes.append(f"of each {str(stage.period).replace('_', ' ')} over the {cycles}")
    method = _METHODS.get(statistic) or _NEAREST.get(statistic, "point")
    return f"{over}: {method}" + f" ({', '.join(notes)})" * bool(notes)
