"""Small files that are replaced whole."""

import os

from cubelake.host.files import write_private, write_whole


def test_the_folder_is_synced_once_the_file_has_its_name(tmp_path, monkeypatch):
    path, synced = tmp_path / "secret", []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append((os.fstat(fd).st_ino, path.exists())))
    write_private(path, b"new")
    assert synced == [(path.stat().st_ino, False), (tmp_path.stat().st_ino, True)]


def test_a_file_keeps_its_mode_unless_it_must_be_private(tmp_path):
    (path := tmp_path / "lake.yaml").touch()
    for old, write, new in (
        (0o600, write_whole, 0o600),
        (0o666, write_whole, 0o666),
        (0o644, write_private, 0o600),
    ):
        path.chmod(old)
        write(path, b"new")
        assert path.stat().st_mode & 0o777 == new
