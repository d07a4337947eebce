"""Builds of the kernel in turn, in one process, on the deep stripes of a lake that `bench` loaded.

python kernels.py LAKE ONE.so OTHER.so...

Each stripe's data shards are joined into one file, so that no read needs another node. The figures
are CPU ms, scaled to 87,656 fields. All builds must give the same values.
"""

import importlib.util
import os
import time
from collections import defaultdict
from pathlib import Path
from types import ModuleType

import click
import numpy as np
import xxhash

from cubelake import kernel, sealed
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import read_oracles
from cubelake.kernel import sheets
from cubelake.model.slices import COUNT, ROW
from cubelake.node.shards.file import Shard

FIELDS = 87656
STRIPES_A_CALL = {"point": 12, "small": 8, "full": 1}


def join_stripes(lake: Path, most: int) -> dict[int, tuple[bytes, int, int]]:
    """The head, the open file and the length of each."""
    found, joined = defaultdict[int, dict[int, Shard]](dict), {}
    for path in lake.glob("data/kestrel-node-*/v1/volumes/*.shard"):
        shard = Shard(path, int(path.stem))
        if shard.info.depth >= 1000 and shard.info.index < shard.info.data_shards:
            found[shard.info.stripe][shard.info.index] = shard
    for stripe, shards in sorted(found.items())[:most]:
        path = lake / f"bench/{stripe}.body"
        if not path.exists():
            own = [shard for _, shard in sorted(shards.items())]
            path.write_bytes(b"".join(os.pread(s.fd, s.info.length, s.body_at) for s in own))
        fd = os.open(path, os.O_RDONLY)
        os.fsync(fd)
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
        joined[stripe] = shards[0].head(), fd, path.stat().st_size
    return joined


def use(native: ModuleType) -> None:
    sheets._native = kernel.tiles._native = native


@click.command()
@click.argument("lake", type=Path)
@click.argument("builds", nargs=-1, required=True)
@click.option("--class", "kinds", multiple=True, default=list(CLASSES))
@click.option("--warm", is_flag=True)
@click.option("--runs", default=20)
@click.option("--stripes", default=24)
def main(
    lake: Path, builds: list[str], kinds: list[str], warm: bool, runs: int, stripes: int
) -> None:
    joined, natives, opened = join_stripes(lake, stripes), [], []
    for path in builds:
        spec = importlib.util.spec_from_file_location("_native", path)
        assert spec
        natives.append(importlib.util.module_from_spec(spec))
        use(natives[-1])
        opened.append({n: sealed.Sealed(h, fd, 0, size) for n, (h, fd, size) in joined.items()})
    for _, fd, size in joined.values() if warm else ():
        os.pread(fd, size, 0)
    atlas, rng = read_oracles(lake / "bench")[0].atlas(), np.random.default_rng()
    each = [volume.slices(number) for number, volume in opened[0].items()]
    for kind in kinds:
        step, took = STRIPES_A_CALL[kind], np.zeros((runs, len(builds)))
        calls = [np.vstack(each[at : at + step]) for at in range(0, len(each), step)]
        for slices in calls:
            slices[:, ROW] = slices[:, COUNT].cumsum() - slices[:, COUNT]
        for run in range(runs):
            cells = rng.integers(len(atlas), size=1)
            cells = cells if kind == "point" else atlas.basin(CLASSES[kind].cells, rng).cells
            ranges = np.column_stack([cells, cells + 1]).tobytes()
            for slices in map(np.ndarray.tobytes, calls):
                answers = set()
                for at in np.roll(range(len(builds)), run):
                    use(natives[at])
                    for _, fd, size in () if warm else joined.values():
                        os.posix_fadvise(fd, 0, size, os.POSIX_FADV_DONTNEED)
                    began = time.thread_time()
                    tile = sheets.cut_at_once(opened[at], slices, ranges, 0, 0).tile
                    tile = kernel.compact_tile(tile, 5)
                    took[run, at] += time.thread_time() - began
                    answers.add(xxhash.xxh3_64_digest(kernel.values_of(tile).data))
                assert len(answers) == 1
        took *= 1e3 * FIELDS / sum(volume.fields for volume in opened[0].values())
        median, worst = np.median(took, axis=0), took.max(axis=0)
        click.echo(f"{kind}: median {median.round(1)}, worst {worst.round(1)}")


if __name__ == "__main__":
    main()
