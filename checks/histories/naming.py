"""The model's keys as MARS keys, and back."""

from collections.abc import Iterable, Mapping
from itertools import product

from checks.histories.calls import DAYS, MEMBERS, PARAMS, Call, Key

EVE = 20200100  # the date of day 0


def selector(call: Call) -> dict[str, str]:
    """It leaves out each key of which the call means every value."""
    given = listed(call)
    whole = listed(Call(call.kind))
    return {name: values for name, values in given.items() if values != whole[name]}


def listed(call: Call) -> dict[str, str]:
    def joined(values: Iterable[int]) -> str:
        return "/".join(map(str, values))

    dates = joined(EVE + day for day in call.days)
    return {"number": joined(call.members), "param": joined(call.params), "date": dates}


def keys_in(given: Mapping[str, str]) -> set[Key]:
    def values(name: str, every: Iterable[int], offset: int = 0) -> Iterable[int]:
        match str(given.get(name, "all")).split("/"):
            case ["all"]:
                return every
            case [first, "to", last, *by]:
                return range(int(first) - offset, int(last) - offset + 1, int(by[1]) if by else 1)
            case words:
                return [int(word) - offset for word in words]

    axes = values("number", MEMBERS), values("param", PARAMS), values("date", DAYS, EVE)
    return {Key(*each) for each in product(*axes)}
