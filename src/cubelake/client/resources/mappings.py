"""Mapped files that stand in for memory, and so are each process's own after a fork.

Only a shared mapping lets the system write its pages out. So each stays shared until the process
forks, and is then mapped again at the same address, to be copied on write.
"""

import ctypes
import mmap
import os
import sys
import threading
import weakref

_MAP_FIXED = 0x10  # Python has no names for these two.
_MAP_NORESERVE = 0x4000 if sys.platform == "linux" else 0

_shared = weakref.WeakKeyDictionary[mmap.mmap, int]()  # with the descriptor of each one's file
_lock = threading.Lock()


def map_scratch_file(descriptor: int, size: int) -> mmap.mmap:
    mapping, kept = mmap.mmap(descriptor, size), os.dup(descriptor)
    weakref.finalize(mapping, os.close, kept)
    with _lock:
        _shared[mapping] = kept
    return mapping


def _before_fork() -> None:
    _lock.acquire()
    for mapping, descriptor in list(_shared.items()):
        del _shared[mapping]
        _make_private(mapping, descriptor)


def _make_private(mapping: mmap.mmap, descriptor: int) -> None:
    call = ctypes.CDLL(None, use_errno=True).mmap
    call.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
    call.restype = ctypes.c_void_p
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    access, how = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED | _MAP_NORESERVE
    if call(address, len(mapping), access, how, descriptor, 0) != address:
        raise OSError(ctypes.get_errno(), "a large answer cannot be kept from a forked child")


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_before_fork, after_in_parent=_lock.release, after_in_child=_lock.release
    )
