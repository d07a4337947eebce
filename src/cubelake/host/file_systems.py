"""Which file systems cannot be trusted to keep what was synced."""

from pathlib import Path

import psutil

IN_LOCAL_CLUSTER = "CUBELAKE_LOCAL_CLUSTER"  # is set in the environment of its processes
IN_MEMORY = frozenset(["tmpfs", "ramfs", "devtmpfs", "hugetlbfs", "rootfs"])
# On these, copies of a field share one server, and a lock may not keep out another machine.
REMOTE = frozenset(
    [
        *("nfs", "nfs4", "cifs", "smb3", "afs", "lustre", "gpfs", "beegfs", "panfs", "wekafs"),
        *("ceph", "glusterfs", "pvfs2", "orangefs", "dvs"),
    ]
)
WITHOUT_SYNC = frozenset(["volatile", "fsync=volatile", "nobarrier", "barrier=0"])  # mount options


def unfit_for_data(folder: Path) -> str | None:
    """Why the folder's file system cannot keep a lake's data, if it cannot."""
    folder = folder.resolve()
    mounts = [m for m in psutil.disk_partitions(all=True) if folder.is_relative_to(m.mountpoint)]
    if not mounts:
        return None
    # Of several mounts on one folder, the last hides the others.
    mount = max(reversed(mounts), key=lambda one: len(one.mountpoint))
    if mount.fstype in IN_MEMORY:
        return f"{mount.fstype}, which loses everything when the machine stops"
    if mount.fstype in REMOTE or mount.fstype == "fuse" or mount.fstype.startswith("fuse."):
        return f"{mount.fstype}, which is not a disk of this machine"
    if options := WITHOUT_SYNC.intersection(mount.opts.split(",")):
        return f"{mount.fstype} mounted with {min(options)}, where a sync does not reach the disk"
    return None
