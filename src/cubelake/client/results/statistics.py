"""Which of a request's statistics a series holds, in words, in units and in CF's terms."""

from dataclasses import dataclass

import msgspec

from cubelake.client.results.regions import Region
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.field import Variable
from cubelake.model.meaning import Meaning
from cubelake.model.measures import ADJECTIVES, Measure, measure_of
from cubelake.model.reduction import Branch, Stage, joins_steps, quantile_of
from cubelake.reductions.planning.calendar import date_text

METHODS = {"total": "sum", "sum": "sum", "mean": "mean", "max": "maximum", "min": "minimum"}
_METHODS = METHODS | {"std": "standard_deviation", "p50": "median"}
# CF has no word for these. The nearest is given, and a comment says what was done.
_NEAREST = {"count": "sum", "fraction": "mean", "spell": "maximum", "trend": "mean"}
_ADJECTIVES = {"all": "overall", "calendar_month": "calendar-month", "number": "ensemble"}
_ADJECTIVES |= {"calendar_season": "calendar-season", "model": "multi-model"}
_ADJECTIVES.update(ADJECTIVES.items())
_NOUNS = {"std": "standard deviation", "spell": "longest spell"}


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
    return "zonal" if stage.zonal else stage.period or stage.over


def _words(stage: Stage, statistic: str) -> str:
    over = _over(stage)
    return f"{_ADJECTIVES.get(over, over)} {_noun(stage, statistic)}"


def _noun(stage: Stage, statistic: str) -> str:
    if stage.baseline:
        return f"anomaly from {date_text(stage.baseline[0])}-{date_text(stage.baseline[1] - 1)}"
    if quantile_of(statistic) is not None:
        return f"percentile {statistic[1:]}"
    noun = _NOUNS.get(statistic, statistic)
    if statistic not in ("count", "fraction", "spell"):
        return noun
    limits = [f"{how.replace('_', ' ')} {limit:.15g}" for how, limit in stage.thresholds]
    return f"{noun} {' and '.join(limits)}"


def _method(stage: Stage, statistic: str) -> str:
    over = stage.over if stage.over in ("area", "time") else "realization"
    over = "longitude" if stage.zonal else over
    notes = [_noun(stage, statistic)] * (statistic not in _METHODS)
    notes += ["over models"] * (stage.over == "model")
    notes += [f"in local time, UTC{stage.utc_offset / 3600:+g}"] * bool(stage.utc_offset)
    notes += [f"years from month {stage.year_starts}"] * (stage.year_starts != 1)
    if joins_steps(stage) and str(stage.period).startswith("calendar_"):
        notes.append(f"of each {str(stage.period).replace('_', ' ')} over the years")
    method = _METHODS.get(statistic) or _NEAREST.get(statistic, "point")
    return f"{over}: {method}" + f" ({', '.join(notes)})" * bool(notes)
