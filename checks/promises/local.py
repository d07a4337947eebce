"""A whole check on this machine: cluster, workload, faults, sweep, census and verdict."""

import itertools
import multiprocessing
import shutil
import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from checks.promises import record
from checks.promises.census import take_census
from checks.promises.faults import KINDS, Schedule
from checks.promises.faults.kinds import SITE_FAULTS
from checks.promises.faults.rig import Rig
from checks.promises.health import RECOVERY
from checks.promises.judge import History, Verdict, judge, judge_disks
from checks.promises.workload import run_workload
from checks.promises.workload.clients import Target
from checks.promises.workload.sweep import sweep
from checks.promises.workload.warming import warm
from cubelake.local import LocalCluster

SETTINGS = {
    "threads": 2,
    # Streams of the larger fields then have several lanes, and several volumes in each.
    "volume_bytes": 2 << 20,
    "lane_step_bytes": 128 << 10,
}
# So that repair, scrubbing and clean-up all happen many times in a run.
SHORT_TIMERS = {
    "heartbeat": 0.25,
    "silence": 2.0,
    "site_deadline": 4.0,
    "request_deadline": 30.0,
    "abandon_after": 15.0,
    "repair_after": 4.0,
    "scrub_pause": 2.0,
    "scrub_rate": 200e6,
    "seal_after": 2.0,
    "keep_aside": 5.0,
    "cleanup_share": 1.0,  # no clean-up stops, so only the rule for deleting protects the data
}
SHAPE = {"catalog": "etcd", "gateways": 2, "nodes": 4}
HEAD_START = 5.0  # of the workload, before the first fault
ANOTHER_LAKE_SECONDS = 5.0  # of the workload, for the lake that foreign disks come from


@dataclass
class Plan:
    seed: int
    seconds: float
    analysts: int = 8
    faults: Collection[str] = tuple(KINDS)
    isolated: bool = False
    shape: Mapping[str, Any] = field(default_factory=dict)
    settings: Mapping[str, Any] = field(default_factory=dict)
    environment: Mapping[str, str] = field(default_factory=dict)  # of the servers
    cleanup_wait: float = RECOVERY
    default_timers: bool = False


def check_locally(folder: Path, plan: Plan) -> Verdict:
    """Leaves `folder/record` and `folder/lake/logs`."""
    records = folder / "record"
    rig = Rig(folder / "lake", plan.environment, isolated=plan.isolated)
    recorder, target = record.Recorder(records, "faults"), Target(str(rig.cluster.folder))
    spawning = multiprocessing.get_context("spawn")
    under_way = spawning.Event()
    workload = spawning.Process(
        target=run_workload,
        args=(target, records, plan.seed, plan.seconds, plan.analysts),
        kwargs={"under_way": under_way},
        daemon=True,
    )
    timers = {} if plan.default_timers else SHORT_TIMERS
    shape = {**SHAPE, **plan.shape, "settings": {**SETTINGS, **timers, **plan.settings}}

    def fill(another: LocalCluster) -> None:
        place, seed = Target(str(another.folder)), plan.seed + 1
        run_workload(
            place, another.folder, seed, ANOTHER_LAKE_SECONDS, 0, large_fields=False, formats=False
        )

    if any(kind.needs_another_lake and kind.name in plan.faults for kind in SITE_FAULTS):
        rig.make_another_lake(fill, **shape)
    with rig.cluster:
        rig.up(**shape)
        warm(target, itertools.chain(*rig.cluster.config.urls().values()))
        workload.start()
        while workload.is_alive() and not under_way.wait(1):
            pass
        time.sleep(HEAD_START)
        schedule = Schedule(rig, recorder, plan.seed, plan.faults)
        schedule.run(plan.seconds - 2 * HEAD_START)
        workload.join()
        sweep(target, records)
        disks = {name: rig.disk(name) for name in rig.cluster.names(role="node")}
        add_censuses(records, disks, plan.cleanup_wait, after_cleanup=not plan.default_timers)
        schedule.run_last()
    shutil.rmtree(rig.cluster.folder / "backups", ignore_errors=True)
    return judge(History(record.load(records)))


def add_censuses(
    records: Path, disks: Mapping[str, Path], patience: float, *, after_cleanup: bool = True
) -> None:
    """The first that the judge would pass or, after `patience` seconds, the last."""
    history, deadline = History(record.load(records)), time.monotonic() + patience
    while True:
        censuses = [
            take_census(name, disk, after_cleanup=after_cleanup) for name, disk in disks.items()
        ]
        if not any(judge_disks(history, censuses)) or time.monotonic() > deadline:
            break
        time.sleep(2)
    recorder = record.Recorder(records, "census")
    for census in censuses:
        recorder.add(census)
