"""Puts the simulated machine beneath the standard library, for the rest of this process.

Clocks, threads and sockets are replaced here and nowhere else, for the servers' runtime as for the
client, the checks, pathlib, aiohttp and PyJWT. This must come before cubelake is imported,
since a module may make a lock or keep a function as it loads.
"""

import _sqlite3
import concurrent.futures
import contextlib
import ctypes
import datetime
import gc
import io
import os
import random
import select
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any

from checks.simulation.machine import disks, sockets, threads
from checks.simulation.machine.scheduler import current, world

# The packages whose own references to a replaced function are replaced too.
OURS = ("cubelake", "checks.promises", "jwt")
SQLITE_PRNG_SEED = 28


def install() -> None:
    _replace(time, monotonic=world.monotonic, perf_counter=world.monotonic, time=world.wall_time)
    _replace(time, sleep=_sleep)
    _replace(time, strftime=lambda form, at=None: _strftime(form, at or time.gmtime(time.time())))
    _replace(threading, Lock=threads.Lock, _allocate_lock=threads.Lock, RLock=threads.RLock)
    _replace(threading, Thread=threads.Thread, current_thread=lambda: _ANY_THREAD)
    _replace(threading, get_ident=lambda: world.thread.number if world.thread else _MAIN)
    _replace(concurrent.futures, ThreadPoolExecutor=threads.ThreadPool)
    _replace(socket, create_connection=sockets.Socket)
    _replace(select, poll=sockets.Poll)
    _replace(os, urandom=world.dice.randbytes, cpu_count=lambda: 4)
    _replace(random, _urandom=world.dice.randbytes)
    _replace(random.Random, seed=_seed)
    _replace(os, scandir=_SortedEntries, listdir=lambda path: sorted(_listdir(path)))
    _replace(os, **{name: _on_disk(getattr(os, name)) for name in ("open", "unlink", "rename")})
    _replace(io, FileIO=disks.File)
    # SQLite salts its log, and which byte a fault flips depends on the bytes.
    ctypes.CDLL(_sqlite3.__file__).sqlite3_test_control(SQLITE_PRNG_SEED, 1, None)
    # Finalizers must run at the same moments in each run, so only the simulator collects garbage.
    gc.disable()
    _replace(gc, enable=lambda: None, freeze=lambda: None)


def rebind(original: object, stand_in: object) -> None:
    """In every module of ours that has imported it by name."""
    for name, module in list(sys.modules.items()):
        if name.startswith(OURS):
            for key, value in list(vars(module).items()):
                if value is original:
                    setattr(module, key, stand_in)


class _AnyDatetime(type):
    def __instancecheck__(cls, instance: object) -> bool:
        return isinstance(instance, datetime.datetime)


class Datetime(datetime.datetime, metaclass=_AnyDatetime):
    """`datetime.now` reads the clock from C, where it cannot be replaced. Makes plain datetimes."""

    def __new__(cls, *arguments: Any, **options: Any) -> Any:
        return datetime.datetime(*arguments, **options)

    @classmethod
    def now(cls, tz: datetime.tzinfo | None = None) -> Any:
        return datetime.datetime.fromtimestamp(world.wall_time(), tz)


def _replace(owner: object, **stand_ins: object) -> None:
    for name, stand_in in stand_ins.items():
        setattr(owner, name, stand_in)


freeze_for_real = gc.freeze
_real_seed = random.Random.seed
_scandir, _listdir, _strftime = os.scandir, os.listdir, time.strftime
_MAIN = threading.get_ident()
_ANY_THREAD = SimpleNamespace(name="simulated")


def _sleep(seconds: float) -> None:
    current().sleep(seconds)


def _seed(generator: random.Random, seed: Any = None, version: int = 2) -> None:
    _real_seed(generator, world.dice.getrandbits(64) if seed is None else seed, version)


def _on_disk(call: Callable[..., Any]) -> Callable[..., Any]:
    def touching(*arguments: Any, **options: Any) -> Any:
        for disk in disks.under(arguments[0] if arguments else None):
            disk.touch()
        return call(*arguments, **options)

    return touching


class _SortedEntries(contextlib.AbstractContextManager["_SortedEntries"]):
    """File systems differ in the order of a folder's names."""

    def __init__(self, path: Any = ".") -> None:
        self._entries = iter(sorted(_scandir(path), key=lambda entry: entry.name))

    def __iter__(self) -> Iterator[os.DirEntry[str]]:
        return self._entries

    def __next__(self) -> os.DirEntry[str]:
        return next(self._entries)

    def __exit__(self, *_: object) -> None:
        pass
