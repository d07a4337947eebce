"""A folder on a disk, and mapped files in it, for what does not fit into memory.

Only a shared mapping lets the system write its pages out. So each stays shared until the process
forks, and is then mapped again at the same address, to be copied on write.
"""

import ctypes
import mmap
import os
import sys
import tempfile
import threading
import weakref
from pathlib import Path

from cubelake.host.limits import list_mounts

ON_DISK = "/var/tmp"  # by convention it outlasts a restart, so it is not in memory
_MAP_FIXED = 0x10  # Python has no names for these two.
_MAP_NORESERVE = 0x4000 if sys.platform == "linux" else 0

_shared = weakref.WeakKeyDictionary[mmap.mmap, int]()  # with the descriptor of each one's file
_lock = threading.Lock()


def scratch_folder() -> str:
    """The temporary folder, unless files there are memory too and count against the same limit."""
    usual = tempfile.gettempdir()
    if _in_memory(usual) and not _in_memory(ON_DISK) and os.access(ON_DISK, os.W_OK):
        return ON_DISK
    return usual


def _in_memory(folder: str) -> bool:
    above = [mount for mount in list_mounts() if Path(folder).resolve().is_relative_to(mount.point)]
    above.sort(key=lambda mount: len(mount.point.parts))  # of equals, the last one is on top
    return bool(above) and above[-1].kind in ("tmpfs", "ramfs")


def map_scratch_file(descriptor: int, size: int) -> mmap.mmap:
    """Mapped files that stand in for memory, and so are each process's own after a fork."""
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
