"""The design that lost, beside the one that won: `python journal/sealed-form/both_orders.py small`.

It keeps each volume twice, in two stripes of 6+1 on nodes of their own: the messages with their
indexes, and the time-ordered form. Either gives the other, so data is lost only if each stripe
loses two shards. Whole fields never come from the time order, so its pieces can stay small.
"""

import argparse
import os
import statistics
import sys
import time
from pathlib import Path
from unittest import mock

import numpy as np
import xxhash

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
from sealed_form import Fields, disc, on_disk, opened, served, synthetic

from cubelake import buffers, grib, kernel, sealed
from cubelake.model.pieces import expand, pieces_at
from cubelake.sealed import planning


class OneOrder:
    code, most_pieces = sealed.Code(11, 3), planning.MOST_PIECES

    def __init__(self, fields):
        with mock.patch.object(planning, "MOST_PIECES", self.most_pieces):
            self.head, body, self.cost = fields.seal(self.code)
        self.files, self.volumes = [body], {0: opened(self.head, body)}
        self.disk = on_disk(self.head, body.tell(), self.code) / fields.bytes
        os.fsync(body.fileno())

    def values(self, pieces, ranges):
        return served(sealed.values(self.volumes, pieces, ranges)).read_bytes

    def messages(self, pieces):
        return served(sealed.messages(self.volumes, pieces)).read_bytes


class BothOrders(OneOrder):
    code, most_pieces = sealed.Code(6, 1), 1 << 32

    def __init__(self, fields):
        super().__init__(fields)
        self.fields, self.files = fields, [*self.files, fields.file]
        self.places = dict(zip(fields.addresses, fields.places, strict=True))
        size, start = fields.file.seek(0, os.SEEK_END), time.process_time()
        length = self.code.shard_length(size)
        for at in range(0, length, 1 << 20):
            now = min(1 << 20, length - at)
            shards = [os.pread(fields.file.fileno(), now, n * length + at) for n in range(6)]
            self.code.parity([shard.ljust(now, b"\0") for shard in shards])
        self.cost += (time.process_time() - start) / fields.bytes * 1e9
        self.disk += 7 * length / fields.bytes
        os.fsync(fields.file.fileno())

    def _places(self, pieces):
        return np.array([self.places[column, at] for _, column, at, _ in expand(pieces).T.tolist()])

    def values(self, pieces, ranges):
        if pieces[:, 3].sum() > 4:
            return super().values(pieces, ranges)
        found = kernel.extract(*self._places(pieces).T, ranges)
        assert not found.status.any()
        return found.read_bytes

    def messages(self, pieces):
        places = self._places(pieces)
        for fd, offset, length, *_ in places.tolist():
            xxhash.xxh3_128_digest(sealed.read_ranges(fd, [offset, length]))
        return int(places[:, 2].sum())

    def check_that_each_gives_the_other(self):
        again = Fields(self.fields.folder)
        for address in self.fields.addresses:
            (part,) = served(sealed.messages(self.volumes, pieces_at([(0, *address)]))).parts
            again.add(address, bytes(part.buffers[0]))
        assert again.digests == self.fields.digests
        assert BothOrders(again).head == self.head


def timed(design, read, repeats):
    """Medians of warm and of cold milliseconds, and kB read."""
    warm, cold = [], []
    for seed in range(repeats):
        for file in design.files:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for times in (cold, warm):
            work = read(design, np.random.default_rng(seed))
            start = time.perf_counter()
            size = work()
            times.append(1e3 * (time.perf_counter() - start))
    return f"{statistics.median(warm):.3g} / {statistics.median(cold):.3g} ms, {size / 1e3:,.0f} kB"


def compare(title, shape, nside, reads, options):
    """`shape` is columns and steps."""
    fields, (columns, steps) = Fields(options.folder), shape
    distinct = [synthetic("2t", step, nside) for step in range(3 if nside > 64 else 340)]
    indexes = [kernel.build_index(own, grib.describe(own).packing) for own in distinct]
    for at, (step, column) in enumerate(np.ndindex(steps, columns)):
        fields.add((column, step), distinct[at % len(distinct)], indexes[at % len(distinct)])
    print(f"\n{title}")
    kinds = [type("Other", (OneOrder,), {"most_pieces": 1 << n}) for n in options.most_pieces]
    for kind in kinds or [OneOrder, BothOrders]:
        design = kind(fields)
        piece = design.volumes[0].head.sheets["piece_cells"][0]
        print(
            f"  {kind.__name__}: {design.disk:.2f} bytes a byte, {design.cost:.1f} CPU s/GB,",
            end="",
        )
        print(f" {piece} cells a piece, {design.volumes[0].memory / 1e3:,.0f} kB of memory")
        for name, read in reads.items():
            print(f"    {name:22}{timed(design, read, 3 if nside > 64 else 15)}", flush=True)
        if kind is BothOrders and nside == 64:
            design.check_that_each_gives_the_other()
        del design


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=["small", "large"])
    parser.add_argument("--folder")
    parser.add_argument("--most-pieces", type=int, nargs="*", default=[], help="powers of two")
    options = parser.parse_args()
    buffers.keep_freed_memory()
    nside, steps = (64, 340) if options.size == "small" else (2048, 64)

    def pieces(columns, first, count):
        return np.array([(0, c, first, count, 1, c * count) for c in range(columns)])

    def cut(own, cells):
        def read(design, rng):
            ranges = disc(rng, nside, cells)
            return lambda: design.values(own, ranges)

        return read

    def whole(count):
        batch = 28 if nside == 64 else 1  # as a gateway asks
        batches = [pieces(1, 8 + at, min(batch, count)) for at in range(0, count, batch)]
        return lambda design, _: lambda: sum(design.messages(own) for own in batches)

    reads = {f"{n} cells": cut(pieces(1, 0, steps), n) for n in (1, 125, 1000)}
    reads["one-step map, 4%"] = cut(pieces(1, 30, 1), nside**2 // 2)
    reads |= {"one whole field": whole(1), "consecutive fields": whole(280 if nside == 64 else 16)}
    compare(f"A column of {steps} steps", (1, steps), nside, reads, options)
    if nside == 64:
        compare("10 levels", (10, 120), nside, {"profile": cut(pieces(10, 0, 120), 1)}, options)
        compare("50 members", (50, 20), nside, {"ensemble": cut(pieces(50, 0, 20), 1)}, options)


if __name__ == "__main__":
    main()
