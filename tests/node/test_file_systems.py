"""A node on file systems and folders that are not the usual ones."""

import errno
import fcntl
import os
import subprocess
import sys

import pytest

from cubelake.errors import BadRequest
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
