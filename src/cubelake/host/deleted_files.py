"""Closes deleted files that only garbage still refers to, so that their space comes back.

Files close with their last reference. A failed call's traceback can hold one in a cycle, and an
idle node makes no full collection by itself.
"""

import contextlib
import gc
import io
import os
import threading
import time
import weakref

LOOK_EVERY = 5.0  # seconds

_lock = threading.Lock()
_looks = weakref.WeakKeyDictionary[io.FileIO, int]()  # that have found each open file deleted


def note_open(file: io.FileIO) -> None:
    with _lock:
        _looks[file] = 0


def keep_collecting() -> None:
    def watch() -> None:
        while True:
            time.sleep(LOOK_EVERY)
            collect_if_due()

    threading.Thread(target=watch, name="deleted files", daemon=True).start()


def collect_if_due() -> None:
    if _is_due():
        gc.collect()


def _is_due() -> bool:
    """At a file's 2nd, 4th, 8th look and so on, since a slow reader may still need it."""
    with _lock:
        files = list(_looks)
    is_due = False
    for file in files:
        with contextlib.suppress(OSError, ValueError):
            if not os.fstat(file.fileno()).st_nlink:
                _looks[file] = looks = _looks[file] + 1
                is_due |= looks > 1 and looks.bit_count() == 1
    return is_due
