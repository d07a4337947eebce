"""The files that the client writes: outputs that replace older ones, and answers on disk."""

import multiprocessing
import shutil
from pathlib import Path

import pytest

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
