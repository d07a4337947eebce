"""How much memory this process may use."""

import contextlib
import ctypes
import os
import re
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

PROCESS = Path("/proc/self")
_LIMIT_FILES = ("memory.max", "memory.high", "memory.limit_in_bytes")


class Mount(NamedTuple):
    root: Path  # the part of the file system that it shows
    point: Path
    kind: str


def memory_allowed() -> int:
    """Bytes: the least that the machine, any control group above this process, or Slurm gives."""
    limits = [*_system_limits(), *_control_group_limits(), *_slurm_limits(os.environ)]
    return min(limit for limit in limits if limit > 0)


def _system_limits() -> Iterator[int]:
    """The machine's memory, and what `ulimit -d` leaves of it."""
    if sys.platform == "win32":
        status = (ctypes.c_uint64 * 8)(64)  # a MEMORYSTATUSEX, which begins with its own size
        ctypes.windll.kernel32.GlobalMemoryStatusEx(status)
        yield status[1]
        return
    yield os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with contextlib.suppress(ImportError):
        import resource

        yield resource.getrlimit(resource.RLIMIT_DATA)[0]


def _control_group_limits() -> Iterator[int]:
    """Slurm limits a job, and systemd a slice, some levels above the process's own group."""
    mounts = list_mounts()
    for line in _lines("cgroup"):
        _, controllers, group = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        for mount in mounts:
            if mount.kind != ("cgroup" if controllers else "cgroup2"):
                continue
            inside = Path(group).is_relative_to(mount.root)
            below = Path(group).relative_to(mount.root) if inside else Path()
            for level in (below, *below.parents):
                for name in _LIMIT_FILES:
                    with contextlib.suppress(OSError, ValueError):  # no such limit, or "max"
                        yield int((mount.point / level / name).read_text())


def _slurm_limits(environment: Mapping[str, str]) -> Iterator[int]:
    """Without control groups, Slurm polls a job's memory and kills it past these MiB."""
    with contextlib.suppress(KeyError, ValueError):
        yield int(environment["SLURM_MEM_PER_NODE"]) << 20
    with contextlib.suppress(KeyError, ValueError):
        yield int(environment["SLURM_MEM_PER_CPU"]) * int(environment["SLURM_CPUS_ON_NODE"]) << 20


def list_mounts() -> list[Mount]:
    def path(field: str) -> Path:
        return Path(re.sub(r"\\([0-7]{3})", lambda escape: chr(int(escape[1], 8)), field))

    mounts = []
    for line in _lines("mountinfo"):
        _, _, _, root, point, *rest = line.split(" ")
        mounts.append(Mount(path(root), path(point), rest[rest.index("-") + 1]))
    return mounts


def _lines(name: str) -> list[str]:
    try:
        return list(filter(None, os.fsdecode((PROCESS / name).read_bytes()).split("\n")))
    except OSError:  # not Linux
        return []
