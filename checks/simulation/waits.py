"""How long points and steps wait while one machine after another falls silent.

Each point comes from a client of its own, which has not heard that anything is wrong.
"""

import contextlib
import itertools
import logging
import math
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

from checks.promises.record import Key, date_text
from checks.promises.workload.fields import PARAMS, SHARED_KEYS, make_field
from checks.simulation.forks import Outcome
from checks.simulation.machine.network import network
from checks.simulation.machine.scheduler import Process, Thread, current, world
from checks.simulation.rig import SimulatedRig
from checks.simulation.run import collect_garbage
from checks.simulation.servers import Logs
from cubelake import CubelakeError
from cubelake.catalog.stores.sqlite import SqliteStore
from cubelake.client.net.gateways import Endpoints
from cubelake.grib import codes
from cubelake.protocol import deposits

log = logging.getLogger(__name__)
LONGEST = {"point": 0.5, "step": 1.0}  # seconds
SITE, DAYS_A_SITE = "orca", 4
POINT_EVERY, STEP_EVERY = 0.1, 0.2
DOWN_FOR, BACK_FOR = 4.0, 3.0  # long enough for the heartbeats to notice either
POINT = {"type": "timeseries", "points": [[85, 0]]}  # the grid's first cell
Fault = Callable[[SimulatedRig, str], contextlib.AbstractContextManager[None]]


@contextlib.contextmanager
def paused(rig: SimulatedRig, name: str) -> Iterator[None]:
    rig.cluster.pause(name)
    yield
    rig.cluster.resume(name)


def cut_off(rig: SimulatedRig, name: str) -> contextlib.AbstractContextManager[None]:
    own = [port for port, (process, _) in network.listeners.items() if process.name == name]
    callers = [*rig.cluster.names(), current().process.name]
    return network.dropping([(name, [*network.listeners]), *((one, own) for one in callers)], 100)


@contextlib.contextmanager
def powered_off(rig: SimulatedRig, name: str) -> Iterator[None]:
    rig.servers.cut_power(name)
    yield
    rig.start(name)


@contextlib.contextmanager
def restarted(rig: SimulatedRig, name: str) -> Iterator[None]:
    rig.cluster.kill(name)
    rig.start(name)
    yield


FAULTS: list[Fault] = [paused, cut_off, powered_off, restarted]


class Traffic:
    """Points at every site, and writers at one. A refusal or a wrong answer waits for ever."""

    def __init__(self, rig: SimulatedRig) -> None:
        self.waits: dict[str, list[float]] = {kind: [] for kind in LONGEST}
        self._rig, self._dice = rig, np.random.default_rng(0)
        self._first_cells: list[float] = []
        self._lakes = list(rig.lakes.values())
        for at, lake in enumerate(self._lakes):
            days = range(at * DAYS_A_SITE, (at + 1) * DAYS_A_SITE)
            fields = [self._field("0001", PARAMS[0], day) for day in days]
            self._first_cells += [codes.decode(field)[0] for field in fields]
            lake.ingest(fields)
            lake.seal()

    def start(self) -> None:
        threading.Thread(target=self._ask).start()
        for turn in range(2):
            threading.Thread(target=self._write, args=[turn]).start()

    def _field(self, expver: str, param: int, day: int) -> bytes:
        key = Key(generation=1, realization=1, param=param, day=day)
        return make_field(expver, key, "regular", "grid_simple", self._dice)

    def _ask(self) -> None:
        for lake in itertools.cycle(self._lakes):
            threading.Thread(target=self._time, args=["point", self._point, lake.site]).start()
            time.sleep(POINT_EVERY)

    def _point(self, site: str) -> bool:
        dates = f"{date_text(0)}/to/{date_text(len(self._first_cells) - 1)}"
        request = SHARED_KEYS | {"expver": "0001", "param": PARAMS[0], "date": dates}
        known = self._rig.lakes[site]
        with type(known)(Endpoints.from_recipe(known._gateways.recipe()), None) as lake:
            [series] = lake.extract(request, feature=POINT).series()
        return np.array_equal(series.values.ravel(), self._first_cells, equal_nan=True)

    def _write(self, turn: int) -> None:
        """Each gateway has a writer."""
        lake = self._rig.cluster.connect(SITE)

        def step(day: int) -> bool:
            with lake.step() as step:
                step._affinity.turn = turn
                for param in PARAMS:
                    step.put(self._field(f"run{turn}", param, day))
            return bool(step.receipt and step.receipt.steps[0].sequence == day + 1)

        for day in itertools.count():
            self._time("step", step, day)
            time.sleep(STEP_EVERY)

    def _time(self, kind: str, call: Callable[..., bool], argument: object) -> None:
        """It counts as endless until it has ended well."""
        waits, began = self.waits[kind], time.monotonic()
        waits.append(math.inf)
        at = len(waits) - 1
        try:
            if call(argument):
                waits[at] = time.monotonic() - began
        except CubelakeError as error:
            log.warning("a %s failed: %s", kind, error)
        if waits[at] > LONGEST[kind]:
            log.warning("a %s took %.2f s", kind, time.monotonic() - began)

    def begin_round(self) -> dict[str, list[float]]:
        self.waits = {kind: [] for kind in LONGEST}
        return self.waits


def measure(seed: int, folder: Path) -> Outcome:
    """Once in a process. Odd seeds send fields straight to nodes."""
    world.dice.seed(seed)
    random.seed(seed)
    SqliteStore.is_remote = True  # Reads then ask noticeboards, as they do with etcd.
    if seed % 2:
        deposits.SMALLEST = 1
    tempfile.tempdir = str(folder)
    logs, began = Logs(), world.now
    logging.basicConfig(level=logging.INFO, handlers=[logs], force=True)
    rig = SimulatedRig(folder / "lake", logs, machines="apart")
    collect_garbage()
    rounds: dict[str, dict[str, list[float]]] = {}
    world.run(Thread(Process("operator"), lambda: _operate(rig, rounds)))
    logs.save(folder / "logs")
    lines, broken = [*world.crashes], ["a thread crashed"] if world.crashes else []
    for name, waits in rounds.items():
        longest = {kind: max(own, default=math.inf) for kind, own in waits.items()}
        lines.append(f"{name:24} a point {longest['point']:.2f} s, a step {longest['step']:.2f} s")
        broken += [f"a {kind}, {name}" for kind in LONGEST if longest[kind] > LONGEST[kind]]
    return Outcome(seed, "\n".join(lines), broken, seconds=world.now - began)


def _operate(rig: SimulatedRig, rounds: dict[str, dict[str, list[float]]]) -> None:
    rig.up(catalog="embedded", gateways=2, nodes=4)
    traffic = Traffic(rig)
    traffic.start()
    rounds["first steps"] = traffic.begin_round()
    time.sleep(BACK_FOR)
    janitor, gateway = rig.cluster.names(SITE, "gateway")
    for fault in FAULTS:
        for role in ("gateway", "janitor", "node"):
            name = {"gateway": gateway, "janitor": janitor}.get(role) or _written_node(rig)
            rounds[f"{role} {fault.__name__.replace('_', ' ')}"] = traffic.begin_round()
            time.sleep(world.dice.random())
            log.info("%s is %s", name, fault.__name__)
            with fault(rig, name):
                time.sleep(DOWN_FOR)
            time.sleep(BACK_FOR)
        traffic.begin_round()
    time.sleep(2 * DOWN_FOR)


def _written_node(rig: SimulatedRig) -> str:
    """One that has the newest volume."""
    volumes = [
        (int(path.stem), name)
        for name in rig.cluster.names(SITE, "node")
        for path in rig.cluster.data(name).rglob("volumes/*.data")
    ]
    return max(volumes)[1]
