"""What a run leaves behind: a record for each request, and what the processes used."""

from collections import Counter
from pathlib import Path
from typing import Literal

import msgspec

from cubelake.bench.driving.fan_out import FanOut
from cubelake.errors import BadRequest

Outcome = Literal["ok", "refused", "partial", "wrong", "failed"]


class Measurement(msgspec.Struct, array_like=True):
    kind: str  # a request class, or a side load: running, ingest, greedy, slow
    due: float  # seconds since 1970
    late: float  # how long after that the generator sent it
    wait: float  # from when it was due until its values were arrays
    outcome: Outcome
    read_bytes: int = 0
    site_bytes: int = 0
    cause: str = ""
    fields: int = 0
    steps: int = 0  # that the longest simulation had, if the request reached to its newest
    answer_bytes: int = 0
    timings: dict[str, float] = {}  # at the entry gateway, and as `site.PHASE` at the last site
    last_machine: str = ""
    request_id: str = ""


class DiskCost(msgspec.Struct):
    """Of one cold request, over all nodes."""

    reads: float
    bytes: float


class Usage(msgspec.Struct):
    cpu_seconds: dict[str, float] = {}  # by role; the cluster's own are known only if it is local
    gateway_peak_bytes: int | None = None
    load_average: float = 0.0  # of the generator's machine, as the run began
    disk_bytes: int = 0  # that the nodes read from their disks, for upkeep too

    def __add__(self, later: "Usage") -> "Usage":
        cpu = Counter(self.cpu_seconds)
        cpu.update(later.cpu_seconds)
        peak = max(self.gateway_peak_bytes or 0, later.gateway_peak_bytes or 0) or None
        load = self.load_average or later.load_average
        return Usage(dict(cpu), peak, load, self.disk_bytes + later.disk_bytes)


class Recording(msgspec.Struct):
    rate: float  # requests an hour, of all generators together
    start: float
    seconds: float
    seed: int
    fields: int  # that one request covers
    records: list[Measurement]
    usage: Usage
    fan_out: FanOut = msgspec.field(default_factory=FanOut)
    layout: str = "unknown"
    page_cache: str = "warm"
    disk_costs: dict[str, DiskCost] = {}  # by class, from single cold requests after the run

    def save(self, path: Path) -> None:
        path.write_bytes(msgspec.json.encode(self))


def merge_runs(paths: list[Path]) -> Recording:
    """The files of generators that ran side by side, as one run."""
    runs = [_read(path) for path in paths]
    if len({(run.rate, run.seconds, run.fields) for run in runs}) > 1:
        raise BadRequest("these files differ in rate, length or archive, so are not of one run")
    cpu: dict[str, float] = {}
    for run in runs:
        for role, seconds in run.usage.cpu_seconds.items():
            # Generators on one machine all watch the same cluster processes.
            before = cpu.get(role, 0.0)
            cpu[role] = before + seconds if role == "client" else max(before, seconds)
    peaks = filter(None, (run.usage.gateway_peak_bytes for run in runs))
    return msgspec.structs.replace(
        runs[0],
        start=min(run.start for run in runs),
        records=[record for run in runs for record in run.records],
        usage=Usage(
            cpu,
            max(peaks, default=None),
            max(run.usage.load_average for run in runs),
            max(run.usage.disk_bytes for run in runs),
        ),
        disk_costs={kind: cost for run in runs for kind, cost in run.disk_costs.items()},
        fan_out=max((run.fan_out for run in runs), key=lambda seen: seen.calls),
    )


def _read(path: Path) -> Recording:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Recording)
    except msgspec.DecodeError as error:
        raise BadRequest(f"{path} does not hold a run's records: {error}") from error
