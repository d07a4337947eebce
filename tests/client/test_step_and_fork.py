"""A step belongs to the process that began it."""

import subprocess
import sys

from tests.lake import Simulation

RUN = Simulation("fork")
WRITER = """
import multiprocessing, sys, cubelake
from pathlib import Path
with cubelake.connect(sys.argv[1]).step() as step:
    step.put(Path("2t").read_bytes())
    fork = multiprocessing.get_context("fork")
    child = fork.Process(target=step.put, args=[Path("msl").read_bytes()])
    child.start()
    child.join()
"""


def test_a_put_in_a_forked_child_saves_no_part_of_the_step(shared_cluster, tmp_path):
    for param in "2t", "msl":
        (tmp_path / param).write_bytes(RUN.field(0, param))
    command = [sys.executable, "-c", WRITER, shared_cluster.folder]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode and "not committed: put() was called in another process" in done.stderr
    assert not shared_cluster.connect().download(RUN.request([0]), partial=True)
