import platform
import subprocess
import sys

import numpy as np
import pytest

from cubelake.host import buffers
from cubelake.host.buffers import GRAIN, Recycler


def address(view):
    return np.frombuffer(view, np.uint8).ctypes.data


@pytest.mark.parametrize(
    "derive",
    [
        lambda view: view[:9].toreadonly(),
        lambda view: np.frombuffer(view, np.uint8)[:9],
        lambda view: view.obj[:9],
    ],
)
def test_a_buffer_is_used_again_only_once_its_last_view_is_gone(derive):
    recycler = Recycler()
    first = recycler.take(GRAIN + 1)
    first[:9] = b"precious!"
    place, kept = address(first), derive(first)
    del first
    second = recycler.take(GRAIN + 1)
    second[:9] = bytes(9)
    assert bytes(kept) == b"precious!"
    del kept
    third = recycler.take(GRAIN + 2)
    assert (address(third), len(third)) == (place, GRAIN + 2)


def test_only_so_much_is_kept(monkeypatch):
    monkeypatch.setattr(buffers, "MOST_IDLE_BYTES", 3 * GRAIN)
    monkeypatch.setattr(buffers, "KEPT_FOR", 1000)
    recycler = Recycler()
    taken = [recycler.take(GRAIN) for _ in range(8)]
    taken.clear()
    assert len(recycler._idle) == 3


def test_a_buffer_in_use_is_not_handed_out_again_while_the_program_exits():
    program = """
import atexit
atexit.register(lambda: print(overwrite()))  # as a writer that saves its last step on exit
from cubelake.host.buffers import GRAIN, take

def overwrite():
    take(GRAIN)[0] = 2
    return held[0]

held = take(GRAIN)
held[0] = 1
"""
    assert subprocess.check_output([sys.executable, "-c", program]) == b"1\n"


@pytest.mark.parametrize("size", [GRAIN, 2 * GRAIN - 1, 2 * GRAIN])
def test_a_page_starts_where_it_is_asked_for(size):
    recycler = Recycler()
    for page_at in (0, 1, 77, buffers.PAGE + 1, size):
        view = recycler.take(size, page_at)
        assert len(view) == size
        assert not (address(view) + page_at) % buffers.PAGE


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="it is about glibc's heaps")
def test_what_one_of_a_servers_threads_frees_serves_the_others():
    program = """
import psutil
from concurrent.futures import ThreadPoolExecutor
from cubelake.host.buffers import keep_freed_memory

keep_freed_memory()
before, threads = psutil.Process().memory_info().rss, [ThreadPoolExecutor(1) for _ in range(8)]
for thread in threads:
    thread.submit(lambda: len([b"x" * size for size in [4_000_000] * 10])).result()
print(psutil.Process().memory_info().rss - before)
"""
    assert int(subprocess.check_output([sys.executable, "-c", program])) < 2 * 40e6


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="it is about glibc's heaps")
def test_a_server_gives_back_the_memory_of_a_peak_that_has_passed():
    program = """
import psutil, time
from cubelake.host import buffers

buffers.TRIM_EVERY = 0.01
buffers.keep_freed_memory()
before = psutil.Process().memory_info().rss
peak = [b"x" * size for size in [1_000_000] * 100]
del peak[:-1]
while psutil.Process().memory_info().rss - before > 20e6:
    time.sleep(0.01)
"""
    assert subprocess.run([sys.executable, "-c", program], timeout=60).returncode == 0
