"""Which of a request's statistics a series holds, in words, in units and in CF's terms."""

from dataclasses import dataclass

import msgspec

from cubelake.client.results.regions import Region
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.field import Variable
from cubelake.model.meaning import Meaning
from cubelake.model.reduction import Branch, Stage, joins_steps, quantile_of
from cubelake.reductions.planning.calendar import date_text
from cubelake.reductions.planning.sense import total_units

METHODS = {"total": "sum", "sum": "sum", "mean": "mean", "max": "maximum", "min": "minimum"}
_METHODS = METHODS | {"std": "standard_deviation", "p50": "median"}
# CF has no word for these. The nearest is given, and a comment says what was done.
_NEAREST = {"count": "sum", "fraction": "mean", "spell": "maximum", "trend": "mean"}
_ADJECTIVES = {"day": "daily", "month": "monthly", "season": "seasonal", "year": "yearly"}
_ADJECTIVES |= {"all": "overall", "calendar_month": "calendar-month", "number": "ensemble"}
_ADJECTIVES |= {"calendar_season": "calendar-season", "model": "multi-model"}
_NOUNS = {"std": "standard deviation", "spell": "longest spell"}
_TOTALS = {"precipitation_flux": "precipitation_amount", "snowfall_flux": "snowfall_amount"}
_ANOMALIES = {"air_temperature", "air_pressure", "geopotential_height", "surface_temperature"}


@dataclass(frozen=True, slots=True, eq=False)
class Reduced:
    stages: Branch
    meaning: Meaning  # of the stored fields
    region: Region | None = None
    share: Floats | None = None
    bounds: tuple[Ints, Ints] | None = None  # of its periods
    steps: Ints | None = None
    whole: Flags | None = None

    @property
    def suffix(self) -> str:
        """Tells it from the others."""
        several = [(stage, how) for stage, how in self.stages if len(stage.statistics) > 1]
        return "".join(f"_{stage.period or stage.over}_{how}" for stage, how in several)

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
        units, standard, renamed = variable.units, variable.standard_name, False
        for stage, how in self.stages:
            before = units, standard
            if stage.over == "area" and how == "sum":
                units, standard = f"{units} m**2".strip(), ""
            elif how == "total" and (amount := total_units(units)):
                units, standard = amount, _TOTALS.get(standard, "")
            elif how in ("count", "fraction", "spell"):
                units, standard = "1", ""
            elif how == "trend":
                units, standard = f"{units} year**-1".removeprefix("1 ").strip(), ""
            elif how == "anomaly":
                standard = f"{standard}_anomaly" * (standard in _ANOMALIES)
            renamed |= (before != (units, standard) or how == "anomaly") and stage.over != "area"
        name = f"{variable.long_name}: {self.words}" if renamed else variable.long_name
        return msgspec.structs.replace(
            variable, key=dict(variable.key), units=units, standard_name=standard, long_name=name
        )


def _words(stage: Stage, statistic: str) -> str:
    over = stage.period or stage.over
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
    notes = [_noun(stage, statistic)] * (statistic not in _METHODS)
    notes += ["over models"] * (stage.over == "model")
    notes += [f"in local time, UTC{stage.utc_offset / 3600:+g}"] * bool(stage.utc_offset)
    if joins_steps(stage) and str(stage.period).startswith("calendar_"):
        notes.append(f"of each {str(stage.period).replace('_', ' ')} over the years")
    method = _METHODS.get(statistic) or _NEAREST.get(statistic, "point")
    return f"{over}: {method}" + f" ({', '.join(notes)})" * bool(notes)
