"""The fault that destroys fields must know exactly which it has destroyed."""

import pytest

from checks.promises.faults.disasters import destroy, stored
from checks.promises.record import digest

A, B, C, D = (b"GRIB\0\0\0\2" + (220).to_bytes(8) + bytes([n]) * 200 + b"7777" for n in range(1, 5))


def lay_out(folder, files):
    for name, messages in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(b"".join(messages))
    return sorted(folder.iterdir())


@pytest.mark.parametrize("how", ["cut", "delete"])
@pytest.mark.parametrize("leftover", ["volumes/1.data", "aside/9-2-surplus-ab/2.data"])
def test_what_a_first_try_left_behind_does_not_pass_for_a_copy(tmp_path, how, leftover):
    files = {f"{node}/volumes/2.data": [B, C] for node in "xyz"}
    disks = lay_out(tmp_path, files | {"x/volumes/0.data": [A], f"z/{leftover}": [C]})
    assert destroy(disks, digest(B), how) == {digest(A)}
    assert {found.digest for _, found in stored(disks)} == {digest(A)}


def test_a_neighbour_that_keeps_one_copy_is_still_owed(tmp_path):
    disks = lay_out(tmp_path, {"x/volumes/2.data": [A, B, C, D], "y/volumes/2.data": [A, C, B, D]})
    assert destroy(disks, digest(B), "cut") == {digest(A), digest(C)}
