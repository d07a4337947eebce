"""A node on file systems and folders that are not the usual ones."""

import errno
import fcntl
import os
import subprocess
import sys
import tempfile
from types import SimpleNamespace

import psutil
import pytest

from cubelake.errors import BadRequest
from cubelake.host.file_systems import require_mounted, unfit_for_data
from cubelake.local import LocalCluster
from cubelake.node.storage.disk import Disk


def failing_with(code):
    def fail(*_):
        raise OSError(code, os.strerror(code))

    return fail


def test_a_parent_that_cannot_be_listed_is_no_obstacle(tmp_path, monkeypatch):
    """As with mode 0711, which would not stop a test that runs as root."""
    plain_open = os.open

    def deny_parent(path, *more):
        if path == tmp_path:
            raise PermissionError(errno.EACCES, "Permission denied")
        return plain_open(path, *more)

    monkeypatch.setattr(os, "open", deny_parent)
    assert Disk(tmp_path / "node", None).numbers() == []


def test_folders_that_cannot_be_synced_are_no_obstacle(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", failing_with(errno.EINVAL))
    assert Disk(tmp_path, None).numbers() == []


@pytest.mark.parametrize("code", [errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP])
def test_without_flock_another_lock_keeps_a_second_node_out(tmp_path, monkeypatch, code):
    monkeypatch.setattr(fcntl, "flock", failing_with(code))
    disk = Disk(tmp_path, None)
    second = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    tried = subprocess.run([sys.executable, "-c", second, disk.root / "lock"], capture_output=True)
    assert b"BlockingIOError" in tried.stderr


def test_a_file_system_without_any_locks_is_refused_by_its_cause(tmp_path, monkeypatch):
    monkeypatch.setattr(fcntl, "flock", failing_with(errno.ENOSYS))
    monkeypatch.setattr(fcntl, "lockf", failing_with(errno.ENOSYS))
    with pytest.raises(BadRequest, match="has no file locks"):
        Disk(tmp_path, None)


def test_a_second_node_on_one_folder_is_refused(tmp_path):
    first = Disk(tmp_path, None)
    with pytest.raises(BadRequest, match="another node is using"):
        Disk(first.root.parent, None)


def test_large_fields_begin_on_the_machine_s_own_pages():
    ask = (
        "import mmap; mmap.PAGESIZE = 65536\n"
        "from cubelake.node.copies.uncached import whole_pages; print(whole_pages(5000))"
    )
    assert subprocess.check_output([sys.executable, "-c", ask]).strip() == b"65536"


def list_mounts(monkeypatch, *mounts, device="/dev/sda1"):
    listed = [
        SimpleNamespace(device=device, mountpoint=str(at), fstype=kind, opts=options)
        for at, kind, options in mounts
    ]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: listed)


@pytest.mark.parametrize("device", ["/dev/zram0", "/dev/ram1"])
def test_a_disk_in_memory_is_unfit_whatever_its_file_system(tmp_path, monkeypatch, device):
    list_mounts(monkeypatch, ("/", "ext4", "rw"), device=device)
    assert unfit_for_data(tmp_path).startswith(f"{device}, which loses everything")


@pytest.mark.parametrize(
    ("upper", "is_fit"), [("/run/overlay/rw", False), ("/var/lib/docker/overlay2/a/diff", True)]
)
def test_an_overlay_is_as_fit_as_its_upper_folder(tmp_path, monkeypatch, upper, is_fit):
    overlay = "/", "overlay", f"rw,lowerdir=/run/image,upperdir={upper},workdir={upper}-work"
    list_mounts(monkeypatch, overlay, ("/run", "tmpfs", "rw"))
    assert (unfit_for_data(tmp_path) is None) == is_fit


@pytest.mark.parametrize(
    ("kind", "options", "named"),
    [
        ("ramfs", "rw", "ramfs"),
        ("nfs4", "rw,hard", "nfs4"),
        ("lustre", "rw,localflock", "lustre"),
        ("9p", "rw,trans=virtio", "9p"),
        ("virtiofs", "rw", "virtiofs"),
        ("vboxsf", "rw", "vboxsf"),
        ("fuse.sshfs", "rw", "fuse.sshfs"),
        ("ext4", "rw,nobarrier", "nobarrier"),
        ("xfs", "rw", None),
    ],
)
def test_the_innermost_mount_decides_whether_a_folder_is_fit(
    tmp_path, monkeypatch, kind, options, named
):
    mounts = [("/", "ext4", "rw"), (tmp_path / "a", "tmpfs", "rw"), (tmp_path / "a", kind, options)]
    list_mounts(monkeypatch, *mounts)
    (tmp_path / "link").symlink_to(tmp_path / "a")
    why = unfit_for_data(tmp_path / "link" / "node")
    assert named in why if named else why is None
    assert unfit_for_data(tmp_path / "ab") is None


@pytest.mark.parametrize(("sync", "is_fit"), [("standard", True), ("disabled", False)])
def test_zfs_is_asked_whether_it_syncs(tmp_path, monkeypatch, sync, is_fit):
    program = tmp_path / "zfs"
    program.write_text(f'#!/bin/sh\n[ "$*" = "get -H -o value sync tank/lake" ] && echo {sync}\n')
    program.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    list_mounts(monkeypatch, ("/", "zfs", "rw"), device="tank/lake")
    for zfs_syncs in False, True:
        assert (unfit_for_data(tmp_path, zfs_syncs) is None) == is_fit


@pytest.mark.parametrize("program", [None, "/bin/false"], ids=["absent", "failing"])
def test_zfs_that_cannot_be_asked_does_not_pass_as_fit(tmp_path, monkeypatch, program):
    monkeypatch.setattr("shutil.which", lambda *_, **__: program)
    list_mounts(monkeypatch, ("/", "zfs", "rw"), device="tank/lake")
    assert "`zfs_syncs: true`" in unfit_for_data(tmp_path)
    assert unfit_for_data(tmp_path, zfs_syncs=True) is None


def test_in_memory_a_deployed_process_refuses_and_a_local_cluster_warns(run_cli):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, LocalCluster(folder) as cluster:
        cluster.configure(sites=["orca"], nodes=1, gateways=1)
        for name in ("orca-node-1", "orca-gateway-1"):
            refused = run_cli("serve", cluster.config_path, name, check=False, timeout=60)
            assert refused.returncode and "on tmpfs" in refused.stderr
        (node,) = cluster.up().connect().status()["nodes"]
        assert node["unfit_file_system"].startswith("tmpfs")
        assert "NOT SAFE: data is on tmpfs" in run_cli("status", cluster).stdout


def test_a_folder_whose_disk_is_not_mounted_is_refused(tmp_path):
    (fstab := tmp_path / "fstab").write_text(
        f"/dev/a / ext4 defaults\n/dev/b {tmp_path}/b ext4 nofail\n#/dev/c {tmp_path}/c ext4\n"
    )
    require_mounted(tmp_path / "c", fstab)
    require_mounted(tmp_path / "bb", fstab)
    with pytest.raises(BadRequest, match="not mounted"):
        require_mounted(tmp_path / "b" / "lake", fstab)


@pytest.mark.parametrize("listed", ["link/disk", r"real\040place/disk"])
def test_a_mount_point_is_recognised_however_fstab_spells_it(tmp_path, listed):
    (tmp_path / "real place" / "disk").mkdir(parents=True)
    (tmp_path / "link").symlink_to("real place")
    (tmp_path / "mounted").symlink_to("/proc")
    (fstab := tmp_path / "fstab").write_text(
        f"/dev/b {tmp_path}/{listed} ext4 nofail\nproc {tmp_path}/mounted proc\n"
    )
    require_mounted(tmp_path / "mounted", fstab)
    for folder in ("link", "real place"):
        with pytest.raises(BadRequest, match="not mounted"):
            require_mounted(tmp_path / folder / "disk", fstab)
