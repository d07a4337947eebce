"""The files that the client writes: outputs that replace older ones, and answers on disk."""

import multiprocessing
import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from cubelake.client.read.download import save_download
from cubelake.client.resources.files import drafting
from cubelake.client.results.memory import Budget


def write_store(path, text):
    path.mkdir()
    for name in "zarr.json", "chunk":
        (path / name).write_text(text)


@pytest.mark.parametrize(
    ("owner", "call", "left"), [(shutil, "rmtree", "new"), (Path, "replace", "old")]
)
def test_an_interrupted_save_leaves_a_whole_store(tmp_path, monkeypatch, owner, call, left):
    def interrupt(folder, *_, **__):
        next(Path(folder).rglob("chunk")).unlink()
        raise KeyboardInterrupt

    write_store(store := tmp_path / "a.zarr", "old")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt), drafting(store) as draft:
        write_store(draft, "new")
        patch.setattr(owner, call, interrupt)
    assert [file.read_text() for file in store.iterdir()] == [left, left]


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_matrix_on_disk_is_each_process_s_own_after_a_fork():
    def work():
        has_changed.wait()
        matrix[0] = 3
        assert matrix.tolist() == [[3], [1]]

    matrix, forking = Budget(0).matrix(2, 1), multiprocessing.get_context("fork")
    matrix[:], has_changed = 1, forking.Event()
    (child := forking.Process(target=work)).start()
    matrix[1] = 2
    has_changed.set()
    child.join()
    assert (child.exitcode, matrix.tolist()) == (0, [[1], [2]])


@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_a_file_that_is_saved_again_keeps_its_mode_and_group(tmp_path, mode):
    (path := tmp_path / "a.csv").write_text("old")
    path.chmod(mode)
    os.chown(path, -1, group := [os.getgid(), *os.getgroups()][-1] if os.getuid() else 12345)
    os.utime(path, (0, 0))
    with drafting(path) as draft:
        draft.write_text("new")
    status = path.stat()
    assert (status.st_mode & 0o777, status.st_gid, path.read_text()) == (mode, group, "new")
    assert status.st_mtime > 0


def test_a_private_store_stays_private(tmp_path):
    write_store(store := tmp_path / "a.zarr", "old")
    store.chmod(0o700)
    with drafting(store) as draft:
        write_store(draft, "new")
    assert store.stat().st_mode & 0o777 == 0o700


def test_the_list_beside_a_private_download_is_private(tmp_path):
    def write(draft):
        draft.write_text("new")
        return SimpleNamespace(missing=["a key"], filled_in=None, inferred=[])

    (path := tmp_path / "a.grib").touch(0o600)
    save_download(path, write)
    assert [file.stat().st_mode & 0o777 for file in tmp_path.iterdir()] == [0o600] * 2
