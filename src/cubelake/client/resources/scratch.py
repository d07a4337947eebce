"""A folder on a disk, for what does not fit into memory."""

import os
import tempfile
from pathlib import Path

from cubelake.host.limits import list_mounts

ON_DISK = "/var/tmp"  # by convention it outlasts a restart, so it is not in memory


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
