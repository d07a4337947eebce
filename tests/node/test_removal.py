"""What a node frees at once, what it keeps aside, and that nothing else can delete a field."""

import ast
import asyncio
import os
from pathlib import Path

import pytest

import cubelake
from cubelake.config import Settings
from cubelake.errors import Conflict
from cubelake.model.slices import slices_at
from cubelake.node.calls import Delete, Fill, Release
from cubelake.node.copies.repairing import CopyRepairer
from cubelake.node.copies.volume import volume_files
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.files import Anchor
from cubelake.node.storage.removal import USUAL_VOLUMES, Remover
from cubelake.node.table import AT_POSITION, ROW_BYTES
from cubelake.runtime import Runtime
from tests.node.test_failing_disks import SIZE, field

SOURCE = Path(cubelake.__file__).parent
DESTRUCTIVE = {"unlink", "rmtree", "rename", "truncate", "ftruncate", "punch_hole", "detach"}
# Every file of a server that removes or cuts anything, and why it cannot be a live field.
MAY_DESTROY = {
    "node/storage/removal.py": "the rule itself",
    "node/copies/volume.py": "punches holes for removal.py",
    "node/copies/cached.py": "copies that a stripe has replaced, which removal.py handed over",
    "node/storage/disk.py": "moves in a finished shard, and what removal.py kept aside",
    "node/shards/store.py": "drafts of shards, which nothing depends on",
    "node/shards/file.py": "what follows a shard's checksums, which only repeats other shards",
    "node/journal.py": "a damaged copy of the catalog's log, and ballast",
    "catalog/supervisor/directory.py": "etcd's folder, which the other members or nodes rebuild",
    "catalog/stores/sqlite.py": "a damaged embedded catalog, which is renamed and kept",
    "frontends/conversion/converter.py": "answers that were spooled",
    "node/storage/history.py": "an empty file, which it renames",
    "catalog/log/creating.py": "the empty file that orders a site to be created",
    "frontends/polytope/regridding.py": "an answer's scratch file",
    "gateway/usage/counting.py": "a gateway's own counts of days that are no longer reported",
}


def slices(*positions, volume=1):
    return slices_at([(volume, 0, position) for position in positions]).tobytes()


def positions(disk, volume=1):
    return disk.volume(volume).entries()[:, AT_POSITION].tolist()


@pytest.fixture
def disk(tmp_path):
    disk = Disk(tmp_path, None)
    for position in range(6):
        disk.append(1, *field(position))
    return disk


def test_only_removal_takes_fields_off_a_disk():
    destroying, releasing = set(), set()
    scratch = "node/shards/building.py", "scratch.truncate"  # a job's own nameless files
    for folder in ("node", "gateway", "catalog", "membership", "layout", "frontends"):
        for path in (SOURCE / folder).rglob("*.py"):
            name = str(path.relative_to(SOURCE))
            for call in ast.walk(ast.parse(path.read_text())):
                if isinstance(call, ast.Call):
                    owner, _, called = ast.unparse(call.func).rpartition(".")
                    if called in DESTRUCTIVE and (name, f"{owner}.{called}") != scratch:
                        destroying.add(name)
                    if called == "detach" or (called == "release" and "volume" in owner):
                        releasing.add(name)
    assert destroying <= MAY_DESTROY.keys()
    assert releasing == {"node/storage/removal.py", "node/copies/cached.py"}


def test_only_removal_hands_a_copy_to_the_cache():
    """The cache may destroy whatever it is given."""
    givers = {path for path in SOURCE.rglob("*.py") if ".move_in" in path.read_text()}
    assert givers == {SOURCE / "node/storage/removal.py"}


def test_expired_fields_are_freed_and_unnamed_ones_kept(disk):
    remover = Remover(disk, Settings())
    remover.release(Release(1, slices(2, 3), others=True, expired=slices(0, 1)))
    assert positions(disk) == [2, 3]
    assert [(kept.volume, kept.reason) for kept in remover.kept()] == [(1, "unnamed")]
    remover.restore()
    assert positions(disk) == [2, 3, 4, 5]
    assert (remover.kept(), disk.aside_bytes) == ([], 0)


def test_an_expired_field_goes_even_from_a_page_that_live_ones_share(disk):
    Remover(disk, Settings()).release(Release(1, slices(1), others=False))
    assert bytes(field(1)[1][:8]) not in volume_files(disk.folder, 1)[0].read_bytes()
    assert all(disk.volume(1).read_record(entry) for entry in disk.volume(1).entries())


def test_a_dropped_volume_goes_at_once_only_if_all_of_it_expired(disk):
    disk.append(2, *field(0))
    remover = Remover(disk, Settings())
    remover.delete(2, Delete([2], 0, "expired", slices(0, volume=2)))
    assert not remover.kept()
    remover.delete(1, Delete([1], 0, "expired", slices(0, 1, 2, 3)))
    assert not list(disk.folder.iterdir())
    Remover(disk, Settings()).restore()  # as after a restart
    assert (disk.numbers(), positions(disk)) == ([1], [4, 5])
    assert all(disk.volume(1).read_record(entry) for entry in disk.volume(1).entries())


def test_an_older_gateway_can_delete_nothing_outright(disk):
    remover = Remover(disk, Settings())
    remover.release(Release(1, slices(0), others=True))
    remover.delete(1, Delete([1], 0))
    remover.restore()
    assert positions(disk) == list(range(6))


def test_the_site_s_clocks_say_when_it_has_been_kept_long_enough(disk):
    remover = Remover(disk, Settings(keep_aside=100))
    remover.note_time(1000)  # The node's own clock is decades ahead.
    remover.delete(1, Delete([1], 0, "surplus"))
    assert disk.used == disk.aside_bytes >= 6 * SIZE
    for now, left in ((1099, 1), (1101, 0)):
        remover.note_time(now)
        remover.free()
        assert len(list((disk.root / "aside").iterdir())) == left
    assert disk.used == 0


@pytest.mark.parametrize(("own_clock", "since"), [(0, 1500), (9000, 9000)])
def test_an_old_word_of_the_site_s_time_shortens_no_stay(disk, monkeypatch, own_clock, since):
    remover, elapsed = Remover(disk, Settings()), [0]
    monkeypatch.setattr(Runtime, "monotonic", lambda _: elapsed[0])
    monkeypatch.setattr(Runtime, "wall_time", lambda _: own_clock)
    remover.note_time(1000)
    elapsed[0] = 500
    remover.delete(1, Delete([1], 0, "surplus"))
    assert [kept.since for kept in remover.kept()] == [since]


def test_a_date_from_a_clock_that_was_far_ahead_prolongs_no_stay(disk, monkeypatch):
    elapsed = [0]
    monkeypatch.setattr(Runtime, "monotonic", lambda _: elapsed[0])
    remover = Remover(disk, Settings(keep_aside=100))
    remover.delete(1, Delete([1], 0, "surplus"))  # before any word of the site's time
    for elapsed[0], left in ((99, 1), (101, 0)):
        remover.note_time(1000 + elapsed[0])
        remover.free()
        assert len(remover.kept()) == left


def test_a_field_whose_row_is_damaged_keeps_its_bytes(disk):
    data, rows = volume_files(disk.folder, 1)
    with rows.open("r+b") as file:
        os.pwrite(file.fileno(), b"\xff", 3 * ROW_BYTES + 20)
    disk._claim.close()
    disk = Disk(disk.root.parent, None)
    Remover(disk, Settings()).release(Release(1, slices(3, 4, 5), True, slices(0, 1, 2)))
    assert bytes(field(3)[1]) in data.read_bytes()
    assert bytes(field(1)[1]) not in data.read_bytes()


def test_fields_of_another_history_are_not_mixed_in(disk):
    remover = Remover(disk, Settings())
    remover.delete(1, Delete([1], 0, "unnamed"))
    entry, record = field(9)
    entry[0, AT_POSITION] = 0
    disk.append(1, entry, record)
    with pytest.raises(Conflict):
        remover.restore()
    assert (positions(disk), len(remover.kept())) == ([0], 1)


@pytest.mark.parametrize(
    ("reason", "share", "stops"),
    [
        ("surplus", 0.25, True),
        ("unnamed", 0.25, True),
        ("drained", 0.25, False),
        ("surplus", 1, False),
    ],
)
def test_a_large_clean_up_stops_even_across_restarts(tmp_path, reason, share, stops):
    disk, settings = Disk(tmp_path, None), Settings(cleanup_share=share)
    for number in range(40):
        disk.append(number, *field(0))
    for number in range(40):
        remover = Remover(disk, settings)
        remover.delete(number, Delete([number], 0, reason))
    assert len(disk.numbers()) == (40 - USUAL_VOLUMES) * stops
    assert bool(remover.held) == stops
    remover.go_on()
    assert all(remover.delete(number, Delete([number], 0, reason)) for number in range(40))
    assert not (disk.numbers() or remover.held)


def test_a_table_that_a_power_cut_left_without_its_data_is_still_a_volume(disk):
    volume_files(disk.folder, 1)[0].unlink()
    disk._claim.close()
    disk = Disk(disk.root.parent, None)
    assert disk.numbers() == [1]
    assert disk.volume(1) and 1 in disk.damage


def test_a_volume_is_unsettled_until_an_abandoned_part_of_it_is_freed(disk):
    """The catalog has no trace of that part, and the janitor may die before it frees it."""
    remover, repairer = Remover(disk, Settings()), CopyRepairer(disk, None, Settings())
    remover.release(Release(1, slices(*range(6)), others=True))
    disk.finished.add(1)
    fill = Fill(1, 0, slices(*range(5)), [], closed=True)
    assert asyncio.run(repairer.fill(fill)) == 0 and disk.unsettled() == [1]
    remover.release(Release(1, fill.slices, others=True))
    assert asyncio.run(repairer.fill(fill)) == 0 and disk.unsettled() == []


def test_damage_that_is_found_as_its_volume_is_deleted_is_not_reported(disk):
    volume = disk.volume(1)
    disk.report_damage(volume, volume.entries())
    assert disk.damaged() == [1]
    Remover(disk, Settings()).delete(1, Delete([1], 0, "replaced", slices(*range(6))))
    disk.report_damage(volume, volume.entries())
    assert disk.damaged() == []


def test_a_spare_copy_is_kept_only_until_its_first_field_expires(disk):
    remover = Remover(disk, Settings(keep_aside=100))
    remover.note_time(1000)
    remover.delete(1, Delete([1], 0, "surplus", until=1020))
    remover = Remover(disk, Settings(keep_aside=100))  # as after a restart
    for now, left in ((1019, 1), (1021, 0)):
        remover.note_time(now)
        remover.free()
        assert len(list((disk.root / "aside").iterdir())) == left


def test_the_log_names_a_folder_that_an_operator_can_find(tmp_path, caplog):
    disk = Disk(Anchor(tmp_path).path, None)
    for position in range(2):
        disk.append(1, *field(position))
    Remover(disk, Settings()).release(Release(1, slices(0), others=True))
    (folder,) = tmp_path.resolve().glob("v1/aside/*")
    assert f"are kept in {folder}" in caplog.text
