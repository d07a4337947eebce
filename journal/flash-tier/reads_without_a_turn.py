"""Four analysts cut points from 31 open fields on one timed disk, with and without the evictor.

unshare -m env PYTHONPATH=. python journal/flash-tier/reads_without_a_turn.py
"""

import contextlib
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import numpy as np

from benchmarks.timed_disks.disks import OPERATION, Disks
from cubelake import grib, kernel
from cubelake.bench.driving import page_cache
from cubelake.grib.synthetic import climate_field
from cubelake.node import table
from cubelake.node.copies.volume import VolumeCopy
from cubelake.scheduling.disk_queue import DiskQueue, DiskUser, disk_user, take_turn

message = climate_field("icon", "2t", datetime(2020, 1, 1), nside=512)
index, summary = table.index_field(message, grib.describe(message).packing)
queue, turns = DiskQueue(), []


def counted(reads, size):
    turns.append((turn := take_turn(reads, size)).reads)
    return turn


def cut(volume):
    disk_user.set(DiskUser(queue, str(volume.number), quick=True))
    entries = volume.entries()
    columns = entries.T[[table.OFFSET, table.LENGTH, table.INDEX_LENGTH, table.SEAL]]
    stored = kernel.StoredFields.of(np.full(len(entries), volume.fd), *columns)
    kernel.extract(*stored, np.array([[2_000_000, 2_000_001]]))


kernel.read_in_turns(counted, True)
with tempfile.TemporaryDirectory() as top, (disks := Disks(Path(top), 1, 0)).mounted():
    volumes = [VolumeCopy(disks.folder(0), number) for number in range(4)]
    for volume in volumes:
        for step in range(31):
            volume.append(np.array([summary.entry(0, step)]), memoryview(message), index)
    os.sync()
    for evicts in (False, True):
        page_cache.evict_page_cache(folders := [disks.folder(0)])
        turns.clear()
        cold = page_cache.kept_cold(folders) if evicts else contextlib.nullcontext()
        with disks.timed(), cold, ThreadPoolExecutor(4) as threads:
            began = time.monotonic()
            list(threads.map(cut, volumes))
            took = time.monotonic() - began
        log = np.fromfile(Path(top, "log"), OPERATION)
        reads = np.count_nonzero((log["began"] > began) & (log["kind"] == b"R"))
        print(f"evictor {evicts}: {sum(turns)} reads took a turn, of {reads}, in {took:.1f} s")
    volumes.clear()  # Their open files would keep the disk mounted.
    del volume
