"""The model's keys as MARS keys, and back."""

from collections.abc import Iterable, Mapping
from itertools import product
from typing import NamedTuple

from checks.histories.calls import DAYS, MEMBERS, PARAMS, Call, Key

EVE = 20200100  # the date of day 0
START = 20191231  # of the forecast, on that day


class Names(NamedTuple):
    """Of one run. Its days are dates, or the steps of one forecast."""

    expver: str
    is_forecast: bool = False
    params: tuple[int, ...] = PARAMS

    @property
    def time(self) -> str:
        return "step" if self.is_forecast else "date"

    @property
    def run(self) -> dict[str, str]:
        return {"expver": self.expver}

    @property
    def stream(self) -> str:
        return f"ea_enda_{'fc' if self.is_forecast else 'an'}_{self.expver}"

    @property
    def own_stream(self) -> str:
        return f"own-{self.expver}"

    def at(self, day: int) -> int:
        return 24 * day if self.is_forecast else EVE + day

    def day(self, value: str) -> int:
        return int(value) // 24 if self.is_forecast else int(value) - EVE

    def selector(self, call: Call) -> dict[str, str]:
        """It leaves out each key of which the call means every value."""
        given, whole = self.listed(call), self.listed(Call(call.kind, params=self.params))
        if call.kind == "restart":
            del given["param"]
        if call.onwards:
            given[self.time] = f"{self.at(call.days[0])}/to/.."
        return self.run | {name: values for name, values in given.items() if values != whole[name]}

    def listed(self, call: Call) -> dict[str, str]:
        axes = {"number": call.members, "param": call.params, self.time: map(self.at, call.days)}
        return self.run | {name: "/".join(map(str, values)) for name, values in axes.items()}

    def keys_in(self, given: Mapping[str, str]) -> set[Key]:
        def values(name: str, every: Iterable[int]) -> Iterable[int]:
            number = self.day if name == self.time else int
            match str(given.get(name, "all")).split("/"):
                case ["all"]:
                    return every
                case [first, "to", last]:
                    return range(number(first), number(last) + 1)
                case [first, "to", last, "by", by]:
                    return [number(str(one)) for one in range(int(first), int(last) + 1, int(by))]
                case words:
                    return [number(word) for word in words]

        axes = values("number", MEMBERS), values("param", self.params), values(self.time, DAYS)
        keys = {Key(*each) for each in product(*axes)}
        if "only" not in given:
            return keys
        choices = (dict(t.split(":") for t in one.split("+")) for one in given["only"].split("|"))
        return keys & {key for choice in choices for key in self.keys_in(choice)}
