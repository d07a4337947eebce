"""A whole check on this machine: cluster, workload, faults, sweep, census and verdict."""

import multiprocessing
import shutil
import time
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from msgspec.structs import asdict

from checks.promises import record
from checks.promises.census import take_census
from checks.promises.faults import KINDS, Schedule, kinds_for
from checks.promises.faults.kinds import SITE_FAULTS
from checks.promises.faults.rig import Rig
from checks.promises.health import RECOVERY
from checks.promises.judge import History, Verdict, judge, judge_disks
from checks.promises.setups import SHORT_TIMERS, Setup
from checks.promises.workload import run_workload
from checks.promises.workload.clients import Target
from checks.promises.workload.sweep import sweep
from cubelake.local import LocalCluster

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
    setup: Setup = field(default_factory=Setup)
    workload: record.Workload = "plain"


def check_locally(folder: Path, plan: Plan) -> Verdict:
    """Leaves `folder/record` and `folder/lake/logs`."""
    records = folder / "record"
    rig = Rig(
        folder / "lake",
        plan.environment,
        isolated=plan.isolated,
        machines=plan.setup.machines,
        disks=plan.setup.disks,
        flash=plan.setup.flash,
    )
    recorder, target = record.Recorder(records, "faults"), Target(str(rig.cluster.folder))
    workload = multiprocessing.get_context("spawn").Process(
        target=run_workload,
        args=(target, records, plan.seed, plan.seconds, plan.analysts),
        kwargs={"workload": plan.workload, "crowd": plan.setup.popular},
        daemon=True,
    )
    shape = {**SHAPE, **plan.shape, "settings": {**plan.setup.settings(), **plan.settings}}

    def fill(another: LocalCluster) -> None:
        place, seed = Target(str(another.folder)), plan.seed + 1
        run_workload(
            place, another.folder, seed, ANOTHER_LAKE_SECONDS, 0, large_fields=False, formats=False
        )

    if any(kind.needs_another_lake and kind.name in plan.faults for kind in SITE_FAULTS):
        rig.make_another_lake(fill, **shape)
    with rig.cluster:
        rig.up(**shape)
        workload.start()
        time.sleep(HEAD_START)
        kinds = kinds_for(plan.workload, plan.faults)
        schedule = Schedule(rig, recorder, plan.seed, kinds, crowd=plan.setup.popular)
        schedule.run(plan.seconds - 2 * HEAD_START)
        workload.join()
        sweep(target, records)
        inspect_disks(rig, records, plan.setup, plan.cleanup_wait)
        schedule.run_last()
    shutil.rmtree(rig.cluster.folder / "backups", ignore_errors=True)
    return judge(History(record.load(records)))


def inspect_disks(rig: Rig, records: Path, setup: Setup, patience: float) -> None:
    """With default brakes, the operator lifts them first.

    Default timers must restore every copy as they are. They take an hour to give space back, so
    for that the operator shortens them for a while.
    """
    disks = {name: rig.disk(name) for name in rig.cluster.disks()}
    if setup.timers != "default":
        prepare = rig.finish_cleanup if setup.timers == "default-brakes" else lambda: None
        return add_censuses(records, disks, patience, prepare)
    censuses, are_sound = _await_censuses(records, disks, patience, after_cleanup=False)
    if not are_sound:
        return _record(records, censuses)
    settings = asdict(rig.cluster.config.settings)
    rig.restart_with(settings | SHORT_TIMERS)
    add_censuses(records, disks, patience, rig.finish_cleanup)
    rig.restart_with(settings)


def add_censuses(
    records: Path,
    disks: Mapping[str, Path],
    patience: float,
    prepare: Callable[[], None] = lambda: None,
) -> None:
    _record(records, _await_censuses(records, disks, patience, prepare)[0])


def _await_censuses(
    records: Path,
    disks: Mapping[str, Path],
    patience: float,
    prepare: Callable[[], None] = lambda: None,
    *,
    after_cleanup: bool = True,
) -> tuple[list[record.Census], bool]:
    """The first that the judge would pass or, after `patience` seconds, the last. And which."""
    history, deadline = History(record.load(records)), time.monotonic() + patience
    while True:
        prepare()
        censuses = [
            take_census(name, disk, after_cleanup=after_cleanup) for name, disk in disks.items()
        ]
        are_sound = not any(judge_disks(history, censuses))
        if are_sound or time.monotonic() > deadline:
            return censuses, are_sound
        time.sleep(2)


def _record(records: Path, censuses: list[record.Census]) -> None:
    recorder = record.Recorder(records, "census")
    for census in censuses:
        recorder.add(census)
