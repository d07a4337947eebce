"""Puts a server's objects on huge pages, since a request finds the processor's caches cold.

That saves about a tenth of the interpreter's time: see journal/a-lean-gateway.md.
"""

import contextlib
import ctypes
import mmap
import re
from pathlib import Path

HUGE = 2 << 20
MOST_ABSENT = 32  # small pages of a huge one, which then take memory that they did not before
MADV_COLLAPSE = 25  # from Linux 6.1 on. Earlier ones refuse it.
SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")
ANONYMOUS = re.compile(r"^(\w+)-(\w+) rw-p \w+ 00:00 0 *(?:\[heap\])?$", re.MULTILINE)


def use_huge_pages() -> None:
    """Only where memory is in use already. It changes no byte, so any thread may call it."""
    with contextlib.suppress(OSError):
        if "[never]" in SETTING.read_text():
            return
        libc, size = ctypes.CDLL(None), ctypes.c_size_t(HUGE)
        present = ctypes.create_string_buffer(HUGE // mmap.PAGESIZE)
        for start, end in ANONYMOUS.findall(Path("/proc/self/maps").read_text(errors="replace")):
            for number in range(-(-int(start, 16) // HUGE), int(end, 16) // HUGE):
                at = ctypes.c_void_p(number * HUGE)
                if libc.mincore(at, size, present) == 0 and present.raw.count(0) <= MOST_ABSENT:
                    libc.madvise(at, size, MADV_COLLAPSE)
