"""Builds of the kernel in turn, in one process, on one node's shards: ns a field, reading included.

python kernels.py LAKE point|small|full|all ONE.so OTHER.so...
"""

import importlib.util
import sys
import time
from pathlib import Path

import numpy as np

from cubelake import kernel
from cubelake.bench.once import _new_places
from cubelake.bench.workload.oracle import read_oracles
from cubelake.kernel import sheets
from cubelake.model.slices import COUNT, ROW, cut
from cubelake.node.shards.file import Shard
from cubelake.sealed.read.fetching import NO_PATCHES

CLASSES = {"point": (600, 1 << 20, 0.9), "small": (60, 7884, 0.09), "full": (12, 1040, 0.01)}


def load(path, folder):
    spec = importlib.util.spec_from_file_location("_native", path)
    sheets._native = native = importlib.util.module_from_spec(spec)
    files = sorted(Path(folder, "data/kestrel-node-1/v1/volumes").glob("*.shard"))
    return native, [Shard(file, int(file.stem)) for file in files]


def main(folder, wanted, *paths):
    builds, rng = [load(path, folder) for path in paths], np.random.default_rng(1)
    atlas = read_oracles(Path(folder, "bench"))[0].atlas()
    slices = np.vstack([shard.sealed.slices(shard.info.stripe) for shard in builds[0][1]])
    slices[:, ROW] = slices[:, COUNT].cumsum() - slices[:, COUNT]
    fields, mix = slices[:, COUNT].sum(), 0
    for kind in CLASSES if wanted == "all" else [wanted]:
        runs, rows, share = CLASSES[kind]
        batches = [cut(slices, at, min(fields, at + rows)) for at in range(0, fields, rows)]
        places, took = _new_places(atlas, kind, runs, rng), np.zeros((runs, len(builds)))
        for run, place in enumerate(places):
            cells, answers = np.sort(place.cells), []
            ranges = np.column_stack([cells, cells + 1])
            for at in np.roll(range(len(builds)), run):
                sheets._native = kernel.tiles._native = builds[at][0]
                forms = {shard.info.stripe: shard.sealed for shard in builds[at][1]}
                for batch in batches:
                    began = time.thread_time()
                    own = sheets.cut_tile(forms, batch, NO_PATCHES, ranges, sheets.Cutting())
                    tile = kernel.compact_tile(own.tile, 4)
                    took[run, at] += time.thread_time() - began
                answers.append(kernel.values_of(tile).tobytes())
            assert len(set(answers)) == 1
        each = took.mean(axis=0) / fields * 1e9
        mix += share * each
        print(kind, each.round(1), (each / each[0]).round(3))
    print("mix, ms", (mix * 87656e-6).round(2), (mix / mix[0]).round(3))


if __name__ == "__main__":
    main(*sys.argv[1:])
