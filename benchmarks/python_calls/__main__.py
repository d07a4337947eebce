"""The Python calls that one point makes on the gateways' event loops.

    cubelake up lake --detach --nodes 1 --disks 8 --tls --catalog etcd
    cubelake bench load lake --nside 32 && cubelake down lake
    python -m benchmarks.python_calls lake

Resuming a coroutine or a generator counts as a call. What the gateways do when idle is subtracted.
On a busy machine, late calls are hedged, so counts differ by about 2%.
"""

import argparse
import json
import os
import re
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import numpy as np

from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.target import Target
from cubelake.bench.workload.oracle import read_oracles
from cubelake.local import LocalCluster

Calls = Counter[tuple[str, str]]  # by file and function
WARM_UP, IDLE_SECONDS = 20, 10.0


def counted(pids: list[int], folder: Path, work: Callable[[], None]) -> tuple[Calls, float]:
    def signal_all() -> None:
        for pid in pids:
            os.kill(pid, signal.SIGUSR1)
        time.sleep(0.2)

    began, calls = time.monotonic(), Calls()
    signal_all()
    work()
    seconds = time.monotonic() - began
    signal_all()
    for path in (folder / f"{pid}.json" for pid in pids):
        while not path.exists():
            time.sleep(0.05)
        for file, function, count in json.loads(path.read_text()):
            calls[re.sub(r".*/(cubelake|site-packages|python3\.\d+)/", "", file), function] += count
        path.unlink()
    return calls, seconds


def calls_of_a_point(
    cluster: LocalCluster, folder: Path, points: int
) -> dict[tuple[str, str], float]:
    oracle, rng = read_oracles(cluster.folder / "bench")[0], np.random.default_rng(1)
    lake, atlas = Target(str(cluster.folder)).connect(), oracle.atlas()

    def ask_points(count: int) -> None:
        for turn in range(count):
            place = atlas.point_near(int(rng.integers(len(atlas))), rng)
            dates = oracle.draw_dates(turn, None)
            record = ask(lake, oracle, "point", place, dates)
            assert record.outcome == "ok", record

    ask_points(WARM_UP)
    pids = [pid for name in cluster.names(role="gateway") if (pid := cluster.pid(name))]
    idle, idled = counted(pids, folder, lambda: time.sleep(IDLE_SECONDS))
    busy, worked = counted(pids, folder, lambda: ask_points(points))
    return {key: (calls - idle[key] * worked / idled) / points for key, calls in busy.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("lake", help="the folder of a local lake that is stopped")
    parser.add_argument("--points", type=int, default=200)
    parser.add_argument("--lines", type=int, default=30, help="of files, and of functions")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        path = [str(Path(__file__).parent), *filter(None, [os.environ.get("PYTHONPATH")])]
        os.environ.update(CALL_COUNTS=folder, PYTHONPATH=os.pathsep.join(path))
        with LocalCluster(args.lake).up() as cluster:
            calls = calls_of_a_point(cluster, Path(folder), args.points)
    for name_of in (lambda key: key[0]), " ".join:
        sums = Counter[str]()
        for key, count in calls.items():
            sums.update({name_of(key): count})
        print(*(f"{count:7.1f} {name}" for name, count in sums.most_common(args.lines)), sep="\n")
    print(f"{sum(calls.values()):.0f} calls a point")


if __name__ == "__main__":
    main()
