"""Times one node's series copy beside its byte index, in one process and on one core."""

import argparse
import resource
import statistics
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np

from cubelake import grib, kernel
from cubelake.grib.synthetic import climate_field
from cubelake.model.pieces import table_of
from cubelake.node import table
from cubelake.node.calls import Read
from cubelake.node.disk import Disk
from cubelake.node.reading import Reading
from cubelake.node.series.building import build
from cubelake.node.series.segment import SEGMENT_STEPS, Slot

PARAMS = ("2t", "avg_tprate", "msl", "10u")


def fill(disk: Disk, nside: int, steps: int, columns: int, distinct: int) -> None:
    for column, param in enumerate(PARAMS[:columns]):
        for day in range(distinct):
            when = datetime(1990, 1, 1) + timedelta(day)
            message = climate_field("icon", param, when, nside=nside)
            index = kernel.build_index(message, grib.describe(message).packing)
            checks = table.checks(table.digest(message), index)
            facts = (0, len(message), len(index), kernel.seal(index), *checks)
            for position in range(day, steps, distinct):
                disk.append(1, np.array([(column, position, *facts)]), memoryview(message + index))


def time_reads(disk: Disk, pieces: np.ndarray, grid: int, label: str) -> None:
    rng, fields = np.random.default_rng(0), int(pieces[:, 3].sum())
    # Two ragged ranges a hundred cells, like the edge of an area on nested HEALPix.
    for cells, ranges in ((1, 1), (125, 5), (1000, 20)):
        reads, decodes, out = [], [], np.ones((fields, cells))
        for _ in range(9):
            starts = rng.integers(grid - 2 * cells) + np.arange(ranges) * (cells // ranges + 13)
            asked = np.column_stack([starts, starts + cells // ranges])
            began = time.perf_counter()
            reply = Reading(disk, Read("values", pieces.tobytes(), asked.tobytes())).run()
            read = time.perf_counter()
            for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
                kernel.decode_tile(body, out, table_of(tile.spans, 2))
            reads.append(read - began)
            decodes.append(time.perf_counter() - read)
        print(
            f"{label}, {cells} cells, a field:"
            f" node {statistics.median(reads) / fields * 1e6:.3f} us,"
            f" client {statistics.median(decodes) / fields * 1e6:.3f} us,"
            f" read {reply.value.read_bytes / fields:.0f} B,"
            f" tile {sum(map(len, reply.buffers)) / fields:.0f} B"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nside", type=int, default=64)
    parser.add_argument("--steps", type=int, default=2560)
    parser.add_argument("--variables", type=int, default=4)
    parser.add_argument("--distinct", type=int, default=64, help="fields a variable, repeated")
    options = parser.parse_args()
    steps, columns, grid = options.steps, options.variables, 12 * options.nside**2
    with tempfile.TemporaryDirectory() as folder:
        disk = Disk(Path(folder), None)
        fill(disk, options.nside, steps, columns, options.distinct)
        pieces = np.array([(1, column, 0, steps, 1, column * steps) for column in range(columns)])
        time_reads(disk, pieces, grid, "byte index")
        volume, stored = disk.volume(1), disk.used
        assert volume
        Path("/proc/self/clear_refs").write_text("5")  # forgets the peak memory so far
        began, before = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        for column in range(columns):
            for number in range(-(-steps // SEGMENT_STEPS)):
                build(disk, volume, Slot(1, column, number))
        rate = stored / (time.process_time() - began) / 1e6
        grown = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before) / 1e3
        print(
            f"built at {rate:.0f} MB a CPU second, in {grown:.0f} MB more memory;"
            f" {disk.series.bytes / stored:.2f} times the fields with their indexes"
        )
        time_reads(disk, pieces, grid, "series copy")


if __name__ == "__main__":
    main()
