"""A catalog member keeps the room that etcd needs to start."""

import errno
import os

from cubelake.catalog.supervisor.directory import DataDirectory
from tests.lake import eventually


def fill_the_disk(monkeypatch, folder):
    """From now on, only what is deleted from the folder makes room."""

    def used():
        return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())

    capacity = used()

    def allocate(fd, offset, size):
        if used() + size > capacity:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(os, "posix_fallocate", allocate)


def test_a_member_that_has_served_can_start_on_a_full_disk(make_cluster, monkeypatch):
    cluster = make_cluster(nodes=1, copies=1, gateways=1, catalog="etcd")
    folder = cluster.data(name := "kestrel-catalog-1")
    eventually((folder / "reserve").exists)
    cluster.kill(*cluster.names())
    directory = DataDirectory(folder, name)
    assert directory.obstacle() is None and (folder / "reserve").exists()
    fill_the_disk(monkeypatch, folder)
    assert directory.obstacle() is None
    fill_the_disk(monkeypatch, folder)
    assert "cannot write 80 MB" in directory.obstacle()
