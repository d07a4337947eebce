"""One seed: starts a federation, loads it, breaks it and judges it."""

import gc
import logging
import random
import re
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from checks.promises import record
from checks.promises.faults import Schedule, disks, kinds_for
from checks.promises.faults.flash import FLASH_KINDS
from checks.promises.faults.second_copies import COPY_KINDS
from checks.promises.health import RECOVERY
from checks.promises.judge import History, Verdict, judge
from checks.promises.local import ANOTHER_LAKE_SECONDS, HEAD_START, inspect_disks
from checks.promises.setups import VARIED_FROM, Setup
from checks.promises.workload import run_workload
from checks.promises.workload.clients import Target
from checks.promises.workload.sweep import sweep
from checks.simulation import outages
from checks.simulation.copies import Watch
from checks.simulation.faults import draw_kinds
from checks.simulation.forks import Outcome, listed, show_life
from checks.simulation.machine.scheduler import Process, Thread, world
from checks.simulation.rig import SimulatedRig
from checks.simulation.sealing import vary_sealing
from checks.simulation.servers import Logs
from cubelake.catalog.stores.sqlite import SqliteStore
from cubelake.local import LocalCluster
from cubelake.protocol import deposits
from cubelake.transport import server

SLOWNESS = 4.0  # of the workload, beside the promise check's
ANALYSTS = 2
SPREAD_BYTES = range(100, 1 << 20)  # Answers are small too, and most should go in parts.
TRACEBACK = re.compile(rb'"traceback": .*')  # which says where the code lies
# A run's folder is named after its process. A recorded error may end in the middle of that name.
FOLDER_NAME = re.compile(rb'cubelake-[\d-]*(?=")')
OVERTIME = 1200.0  # seconds, which is longer than all the waits for recovery together
COLLECT_EVERY = 2.0  # seconds between collections of young garbage
FULL_EVERY = 50  # collections


def simulate(
    seed: int,
    seconds: float,
    kinds: Sequence[str],
    setup: Setup,
    folder: Path,
    workload: record.Workload = "plain",
) -> Outcome:
    """Once in a process. Leaves the record, the disks and the logs in `folder`."""
    world.dice.seed(seed)
    random.seed(seed)
    SqliteStore.is_remote = seed % 3 != 1  # Reads then ask noticeboards, as they do with etcd.
    if seed % 2:  # The workload's fields are small. These runs send them as large ones go.
        deposits.SMALLEST = 1
    vars(server).update(BURST_BYTES=SPREAD_BYTES)
    tempfile.tempdir = str(folder)
    logs, began = Logs(), world.now
    stripes = vary_sealing(began + seconds / 3 if seed % 4 == 3 else began)
    logging.basicConfig(level=logging.INFO, handlers=[logs], force=True)
    rig = SimulatedRig(
        folder / "lake", logs, machines=setup.machines, disks=setup.disks, flash=setup.flash
    )
    disks.leave_room = rig.leave_room
    collect_garbage()
    seen: list[tuple[Watch, dict[str, float]]] = []
    operator = Thread(
        Process("operator"),
        lambda: seen.append(_operate(rig, seed, seconds, kinds, setup, workload)),
    )
    world.run(operator, until=began + seconds + OVERTIME)
    logs.save(folder / "logs")
    if world.crashes:
        return Outcome(seed, "\n".join(world.crashes), ["a thread crashed"])
    if not operator.finished:
        return Outcome(seed, f"The operator waits at:\n{operator.stack()}", ["the run never ends"])
    verdict = judge(History(record.load(folder / "record")))
    watch, delays = seen[0]
    verdict.findings += watch.judge(verdict.history)
    verdict.findings += outages.judge_delays(verdict.history, rig.servers.blackouts, delays)
    return _conclude(seed, verdict, stripes, folder, world.now - began)


def _operate(
    rig: SimulatedRig,
    seed: int,
    seconds: float,
    kinds: Sequence[str],
    setup: Setup,
    workload: record.Workload,
) -> tuple[Watch, dict[str, float]]:
    dice = random.Random(f"{seed}/plan")
    kinds = kinds_for(workload, kinds or draw_kinds(dice) + FLASH_KINDS + COPY_KINDS)
    # A slow repair is still under way when the next fault comes.
    settings = setup.settings() | {"repair_rate": dice.choice([200e6, 1e6, 150e3])}
    shape = {"catalog": "embedded", "nodes": dice.choice([4, 4, 5]), "settings": settings}
    records, target = rig.cluster.folder.with_name("record"), Target(str(rig.cluster.folder))

    def load(target: Target, folder: Path, seed: int, seconds: float) -> None:
        options: dict[str, Any] = {"large_fields": False, "formats": False, "workload": workload}
        options["crowd"] = setup.popular
        run_workload(target, folder, seed, seconds, ANALYSTS, slowness=SLOWNESS, **options)

    def fill(another: LocalCluster) -> None:
        load(Target(str(another.folder)), another.folder, seed + 1, ANOTHER_LAKE_SECONDS)

    if any(kind.startswith("foreign") for kind in kinds):
        rig.make_another_lake(fill, **shape)
    rig.up(**shape)
    watch = Watch(rig.cluster)
    clients = threading.Thread(target=load, args=(target, records, seed, seconds))
    clients.start()
    time.sleep(HEAD_START)
    schedule = Schedule(rig, record.Recorder(records, "faults"), seed, kinds, crowd=setup.popular)
    schedule.run(seconds - 2 * HEAD_START)
    clients.join()
    has_operator = seed < VARIED_FROM or random.Random(f"{seed}/operator").random() < 0.5
    if has_operator:
        delays = outages.accept_clocks(rig)
    else:
        faults = [one for one in record.load(records) if isinstance(one, record.Fault)]
        outages.wait_out_delays(faults, rig.servers.blackouts)
    sweep(target, records)
    inspect_disks(rig, records, setup, RECOVERY)
    if not has_operator:  # Each site's own delay is judged all the same.
        delays = outages.accept_clocks(rig)
    watch.stop()
    schedule.run_last()
    return watch, delays


def collect_garbage(count: int = 0) -> None:
    show_life()
    gc.collect(1 if count % FULL_EVERY else 2)
    world.after(COLLECT_EVERY, collect_garbage, count + 1)


def _conclude(
    seed: int, verdict: Verdict, stripes: Counter[str], folder: Path, seconds: float
) -> Outcome:
    history, digest = verdict.history, xxhash.xxh3_128()
    for entry in record.load(folder / "record"):
        if not isinstance(entry, record.Census):  # File systems differ in their sizes.
            line = msgspec.json.encode(entry).replace(bytes(folder), b"")
            digest.update(FOLDER_NAME.sub(b"", line))
    for path in sorted(folder.glob("logs/*")):
        lines = TRACEBACK.sub(b"", path.read_bytes())
        digest.update(lines.replace(bytes(folder), b""))
    return Outcome(
        seed=seed,
        report=f"stripes: {listed(stripes)}\n{verdict}",
        broken=sorted({f"{finding.promise}: {finding.rule}" for finding in verdict.findings}),
        faults=Counter(fault.kind for fault in history.all(record.Fault)),
        stripes=stripes,
        calls=len(history.calls()),
        seconds=seconds,
        digest=digest.hexdigest(),
    )
