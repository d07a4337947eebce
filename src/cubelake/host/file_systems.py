"""Which file systems cannot be trusted to keep what was synced."""

import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from cubelake.errors import BadRequest

IN_LOCAL_CLUSTER = "CUBELAKE_LOCAL_CLUSTER"  # is set in the environment of its processes
IN_MEMORY = frozenset(["tmpfs", "ramfs", "devtmpfs", "hugetlbfs", "rootfs"])
OCTAL = re.compile(r"\\([0-7]{3})")
RAM_DISK = re.compile(r"/dev/z?ram\d+")
# On these, copies of a field share one server, and a lock may not keep out another machine.
REMOTE = frozenset(
    [
        *("nfs", "nfs4", "cifs", "smb3", "afs", "lustre", "gpfs", "beegfs", "panfs", "wekafs"),
        *("ceph", "glusterfs", "pvfs2", "orangefs", "dvs", "smbfs", "davfs", "coda"),
        # A virtual machine's shared folders, whose host may answer a sync from its own cache.
        *("9p", "virtiofs", "vboxsf", "vmhgfs", "prl_fs", "drvfs", "fakeowner"),
    ]
)
WITHOUT_SYNC = frozenset(["volatile", "fsync=volatile", "nobarrier", "barrier=0"])  # mount options


def unfit_for_data(folder: Path, zfs_syncs: bool = False) -> str | None:
    """Why the folder's file system cannot keep a lake's data, if it cannot.

    `zfs_syncs` is the operator's word, which counts where ZFS cannot be asked.
    """
    return _why_unfit(folder.resolve(), psutil.disk_partitions(all=True), zfs_syncs)


def require_fit(user: str, folder: Path, zfs_syncs: bool) -> None:
    if why := unfit_for_data(folder, zfs_syncs):
        raise BadRequest(
            f"{user} cannot keep its data in {folder}: that is on {why}."
            " It needs a local disk that syncs, with ext4 or XFS for example"
        )


def require_mounted(folder: Path, fstab: Path = Path("/etc/fstab")) -> None:
    """Without its disk, the folder would pass for a new one and fill the system's own disk."""
    rows = (line.split() for line in (fstab.read_text() if fstab.exists() else "").splitlines())
    listed = {row[1] for row in rows if len(row) > 1 and not row[0].startswith("#")}
    mounted = {Path(one.mountpoint) for one in psutil.disk_partitions(all=True)} | {Path("/")}
    # `mount` follows links, and reads `\040` as a space.
    written = {Path(OCTAL.sub(lambda code: chr(int(code[1], 8)), one)) for one in listed}
    points = {Path(os.path.realpath(one)) for one in written - mounted if one.is_absolute()}
    for point in sorted(points - mounted):
        if folder.resolve().is_relative_to(point):
            raise BadRequest(f"{fstab} lists a disk at {point}, which is not mounted")


def _zfs_property(dataset: str, name: str) -> str | None:
    """No mount option shows it. None if the `zfs` command is absent, as in a container."""
    if not (program := shutil.which("zfs") or shutil.which("zfs", path="/usr/sbin:/sbin")):
        return None
    command = [program, "get", "-H", "-o", "value", name, dataset]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout.strip()


def _why_unfit(folder: Path, all_mounts: Sequence[Any], zfs_syncs: bool) -> str | None:
    mounts = [one for one in all_mounts if folder.is_relative_to(one.mountpoint)]
    if not mounts:
        return None
    # Of several mounts on one folder, the last hides the others.
    mount = max(reversed(mounts), key=lambda one: len(one.mountpoint))
    if mount.fstype in IN_MEMORY or RAM_DISK.fullmatch(mount.device):
        memory = mount.fstype if mount.fstype in IN_MEMORY else mount.device
        return f"{memory}, which loses everything when the machine stops"
    if mount.fstype in REMOTE or mount.fstype == "fuse" or mount.fstype.startswith("fuse."):
        return f"{mount.fstype}, which is not a disk of this machine"
    if options := WITHOUT_SYNC.intersection(mount.opts.split(",")):
        return f"{mount.fstype} mounted with {min(options)}, where a sync does not reach the disk"
    if mount.fstype == "zfs":
        sync = _zfs_property(mount.device, "sync")
        if sync == "disabled":
            return "zfs with sync=disabled, where a sync does not reach the disk"
        if sync not in ("standard", "always") and not zfs_syncs:
            return (
                "zfs, and no `zfs` command tells whether it syncs. If you have checked that its"
                " `sync` is not `disabled`, say so by the setting `zfs_syncs: true`"
            )
    # An overlay writes to its upper folder, which a machine without disks keeps in memory.
    if upper := re.search(r"(?:^|,)upperdir=(/[^,]*)", mount.opts):
        others = [one for one in all_mounts if one.fstype != "overlay"]
        return _why_unfit(Path(upper[1]), others, zfs_syncs)
    return None
