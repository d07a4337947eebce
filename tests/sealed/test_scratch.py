"""A body is the same wherever it was made, and however its fields were read."""

import numpy as np
import pytest

from cubelake.kernel import layers
from cubelake.sealed.write import cubes, sheets
from tests.kernel.fields import encode, patchwork, with_holes
from tests.sealed.volumes import build


@pytest.fixture(scope="module")
def fields():
    rng = np.random.default_rng(5)
    values = [patchwork(rng, 60_000, 16) for _ in range(20)]
    return {(0, n): encode(with_holes(rng, one) if n % 2 else one) for n, one in enumerate(values)}


def made(folder, fields, memory=0):
    """The head and the body, and the size of the scratch file."""
    with open(folder / "scratch", "w+b") as scratch:
        built = build(folder, fields, scratch, memory=memory)
        return (built.head, bytes(built.read(0, built.length))), scratch.seek(0, 2)


def test_the_file_takes_only_what_memory_cannot(tmp_path, fields, monkeypatch):
    monkeypatch.setattr(sheets, "SLAB_BYTES", 100_000)
    stripe, size = made(tmp_path, fields)
    assert made(tmp_path, fields, size + 1000) == (stripe, 0)
    assert made(tmp_path, fields, size // 2)[0] == stripe
    assert (tmp_path / "scratch").stat().st_blocks * 512 < 0.7 * size


@pytest.mark.parametrize("longest", [4096, 32768])
def test_fields_are_read_ahead_in_windows_of_any_size(tmp_path, fields, monkeypatch, longest):
    monkeypatch.setattr(sheets, "SLAB_BYTES", 100_000)
    expected = made(tmp_path, fields)
    monkeypatch.setattr(cubes, "LARGE_BYTES", 0)
    monkeypatch.setattr(layers, "WINDOWS", np.array([(16384, longest)] * 4))
    assert made(tmp_path, fields) == expected
