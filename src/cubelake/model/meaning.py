"""What a variable's values mean. Results, reductions and front ends all ask here.

The answer follows from the Variable alone, so every site and client comes to the same one.
Whatever only a message can tell, `grib/naming` has put into the key or the step type.
"""

import re
from dataclasses import dataclass
from functools import lru_cache
from typing import Literal

from cubelake.model.dating import Dating, dating_of
from cubelake.model.field import ACROSS_RUNS, Variable

Statistic = Literal["instant", "total", "mean", "max", "min", "other"]
Quantity = Literal["number", "direction", "category"]

_STATISTICS: dict[str, Statistic] = {"accum": "total", "sum": "total", "max": "max", "min": "min"}
_DEGREES = re.compile(r"deg(\.|rees?)?( true| coming from)?")
_NO_DIRECTION = re.compile(r"directional|deviation|spread|difference|anomaly|gradient")
_CODED_UNITS = re.compile(r"code|categor|flag table")
_NO_UNITS = re.compile(r"|-|numeric|index|dimensionless|integer.*")
_CATEGORY = re.compile(r"\b(type|categor(y|ical)|weather interpretation)\b")


@dataclass(frozen=True, slots=True)
class Meaning:
    """Variables with equal meanings can be treated alike."""

    dating: Dating
    statistic: Statistic  # what each value is of its period; `other` is a deviation, a mode...
    quantity: Quantity  # a direction is in degrees, and a category is a code
    along_grid: bool  # a vector's component along the grid's x or y axis, not east or north


def meaning_of(variable: Variable) -> Meaning:
    along_grid = variable.key.get("components") == "grid"
    names = variable.step_type, variable.long_name, variable.units
    return _meaning(dating_of(variable), *names, along_grid)


@lru_cache(maxsize=4096)
def _meaning(dating: Dating, step_type: str, name: str, units: str, along_grid: bool) -> Meaning:
    statistic = _statistic(step_type.removesuffix(ACROSS_RUNS), dating)
    return Meaning(dating, statistic, _quantity(name.lower(), units.lower()), along_grid)


def _statistic(step_type: str, dating: Dating) -> Statistic:
    if step_type != "instant":
        return "mean" if step_type.startswith("avg") else _STATISTICS.get(step_type, "other")
    if dating.calendar_month is not None:
        return "mean"  # Monthly and seasonal means are often coded as instants.
    return "other" if dating.has_period else "instant"


def _quantity(name: str, units: str) -> Quantity:
    if _DEGREES.fullmatch(units) and "direction" in name and not _NO_DIRECTION.search(name):
        return "direction"
    if _CODED_UNITS.search(units) or (_NO_UNITS.fullmatch(units) and _CATEGORY.search(name)):
        return "category"
    return "number"
