"""How much memory this process may use, and a folder on a disk for what does not fit."""

import contextlib
import ctypes
import os
import re
import sys
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

PROCESS = Path("/proc/self")
ON_DISK = "/var/tmp"  # by convention it outlasts a restart, so it is not in memory
_LIMIT_FILES = ("memory.max", "memory.high", "memory.limit_in_bytes")


class _Mount(NamedTuple):
    root: Path  # the part of the file system that it shows
    point: Path
    kind: str


def memory_allowed() -> int:
    """Bytes: the least that the machine, any control group above this process, or Slurm gives."""
    limits = [*_system_limits(), *_control_group_limits(), *_slurm_limits(os.environ)]
    return min(limit for limit in limits if limit > 0)


def scratch_folder() -> str:
    """The temporary folder, unless files there are memory too and count against the same limit."""
    usual = tempfile.gettempdir()
    if _in_memory(usual) and not _in_memory(ON_DISK) and os.access(ON_DISK, os.W_OK):
        return ON_DISK
    return usual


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
    mounts = _mounts()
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


def _in_memory(folder: str) -> bool:
    above = [mount for mount in _mounts() if Path(folder).resolve().is_relative_to(mount.point)]
    above.sort(key=lambda mount: len(mount.point.parts))  # of equals, the last one is on top
    return bool(above) and above[-1].kind in ("tmpfs", "ramfs")


def _mounts() -> list[_Mount]:
    def path(field: str) -> Path:
        return Path(re.sub(r"\\([0-7]{3})", lambda escape: chr(int(escape[1], 8)), field))

    mounts = []
    for line in _lines("mountinfo"):
        _, _, _, root, point, *rest = line.split(" ")
        mounts.append(_Mount(path(root), path(point), rest[rest.index("-") + 1]))
    return mounts


def _lines(name: str) -> list[str]:
    try:
        return list(filter(None, os.fsdecode((PROCESS / name).read_bytes()).split("\n")))
    except OSError:  # not Linux
        return []
