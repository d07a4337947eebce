"""Made-up model runs that write steps: while requests ask for them, or to time ingest itself."""

import itertools
import secrets
import threading
import time
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import NamedTuple, Self

from cubelake.bench.driving.asking import failure
from cubelake.bench.driving.crew import Duty, sleep_until
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Measurement
from cubelake.bench.load import EXPIRES
from cubelake.bench.workload.oracle import Dates, Oracle
from cubelake.client import Lake
from cubelake.errors import CubelakeError
from cubelake.grib.synthetic import climate_field

FIRST_STEP = datetime(2020, 1, 1)
STEP_PARAMS = ("2t", "avg_tprate", "msl", "10u", "10v", "2d", "tcc", "skt")
MODEL, EXPERIMENT = "icon", "cont"
STEP_EVERY = 2.0  # seconds. A slower writer's pauses would have the lake seal its newest steps.
STEPS_A_CALL = 8  # of the lead-in
SETTLING_STEPS = 3  # paced, before the clock starts, while the lake seals the lead-in
ANY_CELL = {"type": "timeseries", "points": [[0.0, 0.0]]}


@dataclass(frozen=True)
class ModelRun:
    """Its expver is drawn afresh: steps that an earlier run saved would only be replayed."""

    nside: int
    params: tuple[str, ...] = STEP_PARAMS
    expver: str = field(default_factory=lambda: "b" + secrets.token_hex(2)[:3])
    realization: int = field(default_factory=lambda: 1 + secrets.randbelow(250))

    @property
    def keys(self) -> dict[str, str]:
        return {
            "experiment": EXPERIMENT,
            "expver": self.expver,
            "realization": str(self.realization),
        }

    def field(self, step: int, param: str) -> bytes:
        when = FIRST_STEP + timedelta(days=step)
        return climate_field(MODEL, param, when, nside=self.nside, keys=self.keys)

    def step(self, step: int) -> list[bytes]:
        return [self.field(step, param) for param in self.params]


def write_step(
    lake: Lake, messages: list[bytes], expires: str, due: float, kind: str = "ingest"
) -> Measurement:
    """Timed until the durable acknowledgement."""
    late = time.time() - due
    try:
        with lake.step(expires=expires) as step:
            for message in messages:
                step.put(message)
    except CubelakeError as error:
        return failure(kind, due, late, error)
    wait = time.time() - due
    statuses = [saved.status for saved in step.receipt.steps] if step.receipt else []
    if statuses not in (["saved"], ["replayed"]):  # The client may have tried a second gateway.
        return Measurement(kind, due, late, wait, "wrong", cause=f"the receipt says {statuses}")
    return Measurement(kind, due, late, wait, "ok")


class Writer(Duty):
    """Writes to one site at a steady rate."""

    def __init__(
        self, target: Target, site: str, nside: int, fields_per_second: float, expires: str
    ) -> None:
        super().__init__()
        self._target, self._site, self._expires = target, site, expires
        self._simulation = ModelRun(nside)
        self._interval = len(STEP_PARAMS) / fields_per_second

    def prepare(self) -> None:
        self._lake, self._next = self._target.connect(self._site), self._simulation.step(0)

    def run(self, start: float, end: float) -> None:
        while (due := start + len(self.records) * self._interval) < end:
            sleep_until(due)
            self.records.append(write_step(self._lake, self._next, self._expires, due))
            self._next = self._simulation.step(len(self.records))


class Acknowledged(NamedTuple):
    at: float  # seconds since 1970
    steps: int  # that each running simulation then had


class RunningSimulations:
    """Within `with`, the archive's last `count` models go on from wherever they had stopped.

    They first write `lead_in` steps at once. That leaves their newest steps as far from being
    sealed and merged as those of a long run are.
    """

    def __init__(self, target: Target, oracle: Oracle, count: int, lead_in: int) -> None:
        self.records: list[Measurement] = []
        self._oracle, self._archive, self._lead_in = oracle, oracle.archive, lead_in
        self._loaded = self._archive.steps
        shares = self._archive.shares(target.sites())
        last_sites = {file.model: site for site, files in shares.items() for file in files}
        models = self._archive.models[::-1][:count]
        self._lakes = {model: target.connect(last_sites[model]) for model in models}
        self._history: list[Acknowledged] = []
        self._done = threading.Event()
        self._writer = threading.Thread(target=self._keep_writing, daemon=True)

    def __enter__(self) -> Self:
        if self._lakes:
            self._catch_up()
            self._writer.start()
            time.sleep(SETTLING_STEPS * STEP_EVERY * bool(self._lead_in))
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()
        if self._lakes:
            self._writer.join()

    @property
    def gained(self) -> int | None:
        """The steps that each has beyond those loaded. None if no simulation runs."""
        return self._history[-1].steps - self._loaded if self._lakes else None

    def mark_stale(self, records: list[Measurement]) -> None:
        """An answer is wrong if it lacks a step that was acknowledged before it was asked for."""
        for record in records:
            asked = record.due + record.late
            due = max((one.steps for one in self._history if one.at < asked), default=0)
            if record.outcome == "ok" and 0 < record.steps < due:
                record.outcome, record.cause = "wrong", "it lacks an acknowledged step"

    def _catch_up(self) -> None:
        stored = {model: self._count_steps(model) for model in self._lakes}
        goal = max(stored.values()) + self._lead_in
        for model, lake in self._lakes.items():
            for first in range(stored[model], goal, STEPS_A_CALL):
                days = range(first, min(first + STEPS_A_CALL, goal))
                steps = (self._archive.step(model, self._archive.date(day)) for day in days)
                lake.ingest(b"".join(itertools.chain(*steps)), expires=EXPIRES)
        self._history.append(Acknowledged(time.time(), goal))

    def _count_steps(self, model: str) -> int:
        last_loaded = self._loaded - 1
        request = self._oracle.request_for(Dates(last_loaded, to_the_newest=True))
        request |= {"model": model, "param": self._archive.params[0]}
        return last_loaded + len(self._lakes[model].extract(request, feature=ANY_CELL))

    def _keep_writing(self) -> None:
        while not self._done.wait(STEP_EVERY):
            day = self._history[-1].steps
            for model, lake in self._lakes.items():
                messages = list(self._archive.step(model, self._archive.date(day)))
                self.records.append(write_step(lake, messages, EXPIRES, time.time(), "running"))
                if self.records[-1].outcome != "ok":
                    return
            self._history.append(Acknowledged(time.time(), day + 1))
