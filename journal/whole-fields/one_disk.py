"""One node's part of whole 100 MB fields, cold: `one_disk.py FILE`, on any file of 3.5 GB."""

import os
import sys
import time

import numpy as np

from cubelake.node.shards.scattered import ScatteredReader
from cubelake.sealed import read_ranges

CHUNKS, RECORD = 9830, 1030
fd = os.open(sys.argv[1], os.O_RDONLY)
os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
for rows in (64, 340):
    for fields in (1, 8, 32):
        for name in ("skipping", "choosing"):
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
            reader, began = ScatteredReader(fd, direct=True), time.perf_counter()
            for row in range(20, 20 + fields):
                starts = (np.arange(CHUNKS) * rows + row) * RECORD
                ranges = np.column_stack([starts, np.full(CHUNKS, RECORD)])
                reader.read(ranges) if name == "choosing" else read_ranges(fd, ranges)
            print(f"{rows} rows, {fields} fields, {name}: {time.perf_counter() - began:.2f} s")
