"""The default name of the run that a field belongs to, which follows from its key."""

import functools
import re
from collections.abc import Mapping, Sequence
from datetime import datetime

from cubelake.model.calendars import GREGORIAN
from cubelake.model.field import CELL_METHODS, Variable
from cubelake.model.moments import EPOCH, time_key

SIMULATION_KEYS = {
    "class": "{}",
    "dataset": "{}",
    "centre": "{}",
    "subcentre": "sub{}",
    "generator": "p{}",
    "origin": "{}",
    "activity": "{}",
    "experiment": "{}",
    "generation": "g{}",
    "model": "{}",
    "realization": "r{}",
    "system": "system{}",
    "method": "method{}",
    "domain": "{}",
    "stream": "{}",
    "type": "{}",
    "expver": "{}",
}
# These tell runs apart only in fields that state their own keys, so no GRIB run is renamed.
_OF_CF_RUNS = ("sub_experiment_id", "cordex_domain", "driving_model_id", "rcm_version_id")
_OF_ALL_RUNS = tuple(SIMULATION_KEYS)
SIMULATION_KEYS |= dict.fromkeys(_OF_CF_RUNS, "{}")
_OPERATIONAL_CLASSES = ("od", "ai")
ANALYSES = ("an", "4v", "ia", "oi", "3v", "ea", "cl", "ob")
EXACTLY = "the keys "  # No default name begins so.
EACH_START = "_\0"  # In an answer, it stands for the date and time in a forecast's name.
_UNSAFE = re.compile(r"[^A-Za-z0-9.-]+")


def is_operational_forecast(variable: Variable) -> bool:
    """Each run of one is a simulation of its own, named by its date and time."""
    return (
        variable.key.get("class") in _OPERATIONAL_CLASSES
        and variable.key.get("type") not in ANALYSES
        and variable.axes == ("date", "time", "step")
        and variable.calendar == GREGORIAN
    )


def may_be_of_forecasts(name: str) -> bool:
    """Whether a default name may be that of operational forecasts."""
    return name.partition("_")[0] in _OPERATIONAL_CLASSES and words_in(name).isdisjoint(ANALYSES)


def simulation_keys(variable: Variable) -> dict[str, str]:
    names = SIMULATION_KEYS if CELL_METHODS in variable.step_type else _OF_ALL_RUNS
    return {name: variable.key[name] for name in names if name in variable.key}


@functools.lru_cache(1 << 15)
def run_name(simulation: str, base: int) -> str:
    return simulation + "_" + "-".join(time_key(("date", "time"), base, 0).values())


def base_in_name(name: str, simulation: str) -> int | None:
    """The base for which `run_name` gives that name, if there is one."""
    try:
        begins = datetime.strptime(name.removeprefix(simulation), "_%Y%m%d-%H%M")
    except ValueError:
        return None
    return int((begins - EPOCH).total_seconds())


def simulation_name(variable: Variable) -> str:
    return "_".join(map(_safe, _name_parts(variable).values()))


@functools.lru_cache(1024)
def _safe(part: str) -> str:
    return _UNSAFE.sub("-", part)


def exact_name(variable: Variable) -> str:
    """Tells apart the keys that one default name stands for, such as `sst+4k` and `sst-4k`."""
    return EXACTLY + ", ".join(f"{name}={part}" for name, part in _name_parts(variable).items())


def _name_parts(variable: Variable) -> dict[str, str]:
    key = simulation_keys(variable)
    if "realization" in key and CELL_METHODS in variable.step_type:
        key["realization"] = key["realization"].removeprefix("r")  # as in r1i1p1f1
    if key.get("domain") == "g":
        del key["domain"]
    if is_operational_forecast(variable) or ("dataset" in key and key.get("type") == "fc"):
        key.pop("type", None)  # a run's control and members share their steps
    return {name: SIMULATION_KEYS[name].format(value) for name, value in key.items()}


def may_have_keys(name: str, choices: Mapping[str, Sequence[str]]) -> bool:
    """Whether a simulation of that default name may have one of the values given for each key."""
    return not any(map(words_in(name).isdisjoint, words_for(choices)))


def words_in(name: str) -> set[str]:
    return set(name.lower().split("_"))


def words_for(choices: Mapping[str, Sequence[str]]) -> list[set[str]]:
    """Returns, for each key that default names must show, the words that its values would give."""
    return [
        {_UNSAFE.sub("-", SIMULATION_KEYS[key].format(one)).lower() for one in values}
        | {one for one in values if key == "realization" and one.startswith("r")}
        for key, values in choices.items()
        if values and key in _OF_ALL_RUNS and key not in ("domain", "type")
    ]
