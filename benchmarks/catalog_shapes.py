"""Catalogs of the mission's size. They hold ENTRIES WITHOUT THEIR DATA: no field exists.

Each is made by the records that a gateway would propose for fields of 100 MB.
"""

import random
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from cubelake.catalog import applying as rules
from cubelake.catalog import records
from cubelake.catalog.state.indexed import State
from cubelake.config import Settings
from cubelake.gateway.ingest.placing.lanes import FEW_LANES, MOST_LANES
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import Moments, time_key
from cubelake.placement.depth import shared_lane_bytes
from cubelake.protocol.formats import FORMAT

FIELD_BYTES = 100_000_000
DAY = 86400
START = 7305 * DAY  # 1990
FIRST_EXPIRY = 4e9  # in 2096, so that nothing expires until the benchmark says so
EXPIRY_GAP = 0.25
GRID = GridSpec("h2048-nested", "healpix", 12 * 2048**2, {"nside": 2048, "order": "nested"})
LEVELS = [str(level) for level in range(100, 1001, 100)]
LABEL = "no-data"  # every entry's `dataset`, and the start of every stream's name


@dataclass(frozen=True)
class Simulation:
    name: str
    variables: list[Variable]
    moments: Moments


def variable(keys: dict[str, str], number: int, axes: tuple[str, ...]) -> Variable:
    param, level = divmod(number, len(LEVELS))
    key = {"dataset": LABEL, "type": "fc", "expver": "0001", "levtype": "pl", **keys}
    key |= {"levelist": LEVELS[level], "param": str(129 + param), "gridspec": GRID.name}
    return Variable(key, axes, f"p{param}", f"Parameter number {param}", "K", "air_temperature")


def climate_variables(realization: int, count: int = 100) -> list[Variable]:
    keys = {"class": "d1", "activity": "scenariomip", "experiment": "ssp3-7.0", "generation": "2"}
    keys |= {"model": "icon", "resolution": "high", "stream": "clte"}
    keys |= {"realization": str(realization)}
    return [variable(keys, number, ("date", "time")) for number in range(count)]


def climate(streams: int) -> Iterator[Simulation]:
    """Each has 100 variables of its own, and 1,000 daily steps."""
    moments = Moments(START + DAY * np.arange(1000), np.zeros(1000, np.int64))
    for number in range(1, streams + 1):
        yield Simulation(f"{LABEL}_r{number}", climate_variables(number), moments)


def forecast(streams: int) -> Iterator[Simulation]:
    """Daily runs of the same 50 members with 200 variables each, and 10 steps."""
    variables = [
        variable({"class": "od", "stream": "enfo", "number": str(m)}, n, ("date", "time", "step"))
        for m in range(1, 51)
        for n in range(200)
    ]
    for day in range(streams):
        moments = Moments(np.full(10, START + day * DAY), 6 * 3600 * np.arange(10))
        yield Simulation(f"{LABEL}_run{day}", variables, moments)


def dates(days: int) -> str:
    first, last = (time_key(("date",), START + day * DAY, 0)["date"] for day in (0, days - 1))
    return f"{first}/to/{last}"


SHAPES = {"climate": climate, "forecast": forecast}
_PARAMS = [str(param) for param in range(129, 149)]
_RUN = {"date": dates(1), "step": "0/to/54/by/6", "number": "1/to/50"}
_DAYS = {"date": dates(1000), "param": _PARAMS[:8]}
# The first of each shape also fits a catalog of one stream.
REQUESTS = {
    "climate": {
        "80 series of one stream": _DAYS | {"realization": "1", "levelist": LEVELS},
        "8 series in each of 10 streams": _DAYS | {"realization": "1/to/10", "levelist": "500"},
        "50 members, 2 series each": _DAYS
        | {"realization": "1/to/50", "levelist": "500", "param": _PARAMS[:2]},
    },
    "forecast": {
        "50 members, 160 series each": _RUN | {"param": _PARAMS[:16], "levelist": LEVELS},
        "50 members, 1 series each": _RUN | {"param": _PARAMS[0], "levelist": "500"},
        "8 series through 1,000 runs": _RUN | _DAYS | {"number": "1", "levelist": "500"},
    },
}


def build(simulations: Iterator[Simulation], nodes: list[str]) -> State:
    state, dice, steps = State(), random.Random(0), 0

    def apply(record: records.AnyRecord) -> int:
        state.index += 1
        outcome = rules.apply(state, record)
        assert outcome
        return outcome

    apply(records.Upgrade(FORMAT))
    for simulation in simulations:
        apply(records.Define(simulation.variables, [GRID]))
        numbers = np.array([state.numbers[one.identity] for one in simulation.variables])
        sharing = shared_lane_bytes(Settings().volume_bytes, 10) // FIELD_BYTES
        lanes = min(MOST_LANES, len(numbers), max(FEW_LANES, -(-len(numbers) // sharing)))
        column, lane = np.divmod(np.arange(len(numbers)), lanes)
        depth = max(1, round(Settings().volume_bytes / FIELD_BYTES / (len(numbers) / lanes)))
        depth = min(depth, LAYER_ROWS)
        for after in range(0, len(simulation.moments), depth):
            moments = simulation.moments[after : after + depth]
            opened = [apply(records.Open(dice.sample(nodes, 3), "", 0)) for _ in range(lanes)]
            run = numbers, after + 1, len(moments), 1, np.array(opened)[lane], column, 0
            runs = np.stack(np.broadcast_arrays(*run), axis=1).tobytes()
            expires = (FIRST_EXPIRY + EXPIRY_GAP * (steps + np.arange(len(moments)))).tolist()
            sizes = (np.bincount(lane) * len(moments) * FIELD_BYTES).tolist()
            append = records.Append(simulation.name, after, moments.pack(), expires, runs)
            apply(records.Commit([append], [], dict(zip(opened, sizes, strict=True))))
            apply(records.Close(opened))
            steps += len(moments)
    return state
