"""A made-up model run that writes steps: beside the request mix, or to time ingest itself."""

import secrets
import time
from dataclasses import dataclass, field
from datetime import datetime, timedelta

from cubelake.bench.driving.asking import failure
from cubelake.bench.driving.crew import Duty, sleep_until
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Measurement
from cubelake.client import Lake
from cubelake.errors import CubelakeError
from cubelake.grib.synthetic import climate_field

FIRST_STEP = datetime(2020, 1, 1)
STEP_PARAMS = ("2t", "avg_tprate", "msl", "10u", "10v", "2d", "tcc", "skt")
MODEL, EXPERIMENT = "icon", "cont"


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
    if statuses != ["saved"]:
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
