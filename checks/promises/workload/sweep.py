"""Once nothing is broken: waits for repair and expiry, then reads everything back."""

import contextlib
import random
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from checks.promises import record
from checks.promises.health import RECOVERY, await_no_complaint, site_complaint, site_status
from checks.promises.workload.audience import sweep_simulations
from checks.promises.workload.clients import Clients, Progress, Target
from checks.promises.workload.ensembles import sweep_ensembles
from checks.promises.workload.fields import PARAMS
from checks.promises.workload.jobs import sweep_jobs
from checks.promises.workload.mirrored import reopen_sites, sweep_mirrored
from checks.promises.workload.mistakes import sweep_mistakes
from checks.promises.workload.readers import read, whole_stream
from checks.promises.workload.subscribers import poll
from checks.promises.workload.tokens import gateways, knock
from checks.promises.workload.writers import KEPT, LONGEST_BRIEF, Writer
from cubelake import CubelakeError

EXPIRY_LAG = 4.0  # how long a healthy site may take to see that a step has expired


def sweep(target: Target, folder: Path) -> None:
    entries = [entry for entry in record.load(folder) if not isinstance(entry, record.Message)]
    (run,) = (entry for entry in entries if isinstance(entry, record.Run))
    clients = Clients(target, record.Recorder(folder, "sweep"), run.expver, final=True)
    cursors = _recall(clients, entries)
    if run.workload == "mirrored":
        reopen_sites(clients)
    clients.recorder.add(record.Healed(at=time.monotonic()))
    expired = time.monotonic() + LONGEST_BRIEF + EXPIRY_LAG

    def await_repair(site: str) -> None:
        lake = clients.lakes[site]
        if complaint := await_no_complaint(partial(site_complaint, lake, repaired=True)):
            clients.recorder.trouble(f"{site}, {RECOVERY:g} s after the last fault: {complaint}")

    with ThreadPoolExecutor(len(clients.lakes)) as threads:
        list(threads.map(await_repair, clients.lakes))
    time.sleep(max(0.0, expired - time.monotonic()))

    dice = random.Random(run.seed)
    if run.workload == "mirrored":
        return sweep_mirrored(clients, dice, entries)
    for site in run.sites:
        Writer(clients, clients.open_stream(site, list(PARAMS)), dice, KEPT).save(1)

    def read_back(progress: Progress) -> None:
        dice = random.Random(f"{run.seed}/{progress.stream.id}")
        selection = whole_stream(progress, range(1, progress.saved + 2))
        read(clients, dice, "download", selection)
        read(clients, dice, "extract", selection)
        if progress.stream.gridspec:
            either = msgspec.structs.replace(selection, site=None, gridspec=None)
            read(clients, dice, "extract", either)
        if progress.name:
            for cursor in [None, *cursors.get(progress.stream.id, ())]:
                poll(clients, dice, progress, 0, cursor)

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(read_back, clients.streams))
    sweep_simulations(clients, dice, entries)
    sweep_jobs(clients, dice, entries)
    sweep_mistakes(clients, dice, entries)
    sweep_ensembles(clients, dice, entries)
    for entry in entries:
        if isinstance(entry, record.Revoke) and entry.token:
            for url in gateways(clients):
                knock(clients, entry.subject, entry.token, url)
    for lake in clients.lakes.values():
        with contextlib.suppress(CubelakeError):  # which the reads have already recorded
            counters = (Counter(node.counters) for node in site_status(lake).nodes)
            clients.recorder.add(record.Counters(sums=sum(counters, Counter())))


def _recall(clients: Clients, entries: Sequence[record.Entry]) -> dict[int, set[str]]:
    """Rebuild `clients.streams`, counting every step that was sent. Returns their cursors."""
    cursors: dict[int, set[str]] = {}
    names: dict[int, str] = {}
    sent: Counter[int] = Counter()
    for entry in entries:
        if isinstance(entry, record.Ack) and not entry.subject:
            cursors.setdefault(entry.stream, set()).add(entry.cursor)
        elif isinstance(entry, record.Write) and entry.intent == "save":
            sent[entry.stream] = max(sent[entry.stream], *entry.sequences)
            if entry.receipt:
                names[entry.stream] = entry.receipt[0].name
    clients.streams = [
        Progress(entry, names.get(entry.id), saved=sent[entry.id])
        for entry in entries
        if isinstance(entry, record.Stream)
    ]
    return cursors
