"""Which answers from nodes rule out an acknowledged entry that the store lacks."""

import shutil
import subprocess
import sys
import zlib

import pytest

from cubelake.catalog.log.recovery_quorum import Quorum, ReplicaStanding, doubt
from cubelake.errors import Conflict, Unavailable
from cubelake.node.journal import BALLAST_BYTES, ENTRY, Journal

NODES = {
    "running": {"up": True, "logged": 9, "confirmed": True},
    "restarted": {"up": True, "logged": 9},
    "behind": {"up": True, "logged": 5},
    "copy": {"up": True, "logged": 9, "restored": True},
    "blank": {"up": True},
    "dead": {"up": False},
    "spared": {"up": False, "is_holder": False},
}


def reason(machines, **options):
    """Spaces part the machines, and `+` the nodes of one."""
    standings = [
        ReplicaStanding(f"{kind}-{machine}-{disk}", str(machine), **NODES[kind])
        for machine, kinds in enumerate(machines.split())
        for disk, kind in enumerate(kinds.split("+"))
    ]
    return doubt(standings, Quorum.of(2, standings), **options)


@pytest.mark.parametrize(
    ("machines", "believed"),
    [
        ("copy copy copy", True),
        ("running running dead", True),
        ("running dead dead", False),
        ("restarted restarted dead", False),  # The first may be a snapshot.
        ("restarted running dead", False),
        ("restarted behind dead", False),
        ("restarted copy dead", False),
        ("running copy dead", False),
        ("restarted blank dead", False),
        ("running running running dead dead", False),
        ("restarted restarted behind dead dead", False),
        ("restarted restarted restarted copy dead dead", False),
        # A machine counts once, however many nodes it has.
        ("running running dead+dead+dead", True),
        ("running+running+running dead dead", False),
        ("running+dead running+dead running", False),
        ("running+running dead+dead", True),
        ("restarted+restarted dead+dead", False),
        ("running+running+dead", True),
        ("running+dead+dead", False),
        # The first later entry went to holders only.
        ("running running running spared spared", True),
        ("restarted restarted running spared spared", True),
        ("restarted restarted restarted spared", False),  # It may have the only spare copy left.
        ("restarted restarted blank spared", False),  # Its disk may be in the silent machine.
        ("restarted restarted dead spared", False),
        ("copy copy restarted spared", False),
        ("blank blank restarted spared", False),
    ],
)
def test_what_is_believed(machines, believed):
    assert (reason(machines) is None) == believed


@pytest.mark.parametrize(
    ("machines", "believed"),
    [
        ("restarted restarted dead spared", True),
        ("restarted restarted dead+dead", True),
        ("restarted restarted restarted dead dead", False),
        ("restarted restarted copy dead", False),
        ("restarted restarted blank dead", False),
        ("restarted restarted blank+dead", False),
    ],
)
def test_where_nothing_is_restored_one_machine_of_holders_may_be_dead(machines, believed):
    assert (reason(machines, never_restored=True) is None) == believed


def test_the_doubt_names_only_the_nodes_that_are_awaited():
    assert "waits for dead-3-0, spared-2-0," in reason("restarted restarted spared dead")
    assert reason("restarted running dead spared") == (
        "it waits for dead-2-0, which may hold later entries if a machine that has restarted"
        " was set back to a snapshot"
    )


def test_a_journal_knows_that_it_is_a_copy_until_the_next_checkpoint(tmp_path):
    (tmp_path / "a").mkdir()
    Journal(tmp_path / "a").take(1, 1, ENTRY, b"first")
    assert not Journal(tmp_path / "a").restored
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    assert Journal(tmp_path / "b").restored
    copy = Journal(tmp_path / "b")
    assert copy.restored
    copy.trim(1)
    assert not Journal(tmp_path / "b").restored


def test_a_journal_takes_one_entry_for_an_index_and_keeps_its_era(tmp_path):
    journal = Journal(tmp_path)
    for _ in range(2):
        journal.take(1, 5, ENTRY, b"first", era=7)
    with pytest.raises(Conflict):
        journal.take(1, 5, ENTRY, b"other", era=7)
    journal.trim(9, era=7)
    with pytest.raises(Conflict):
        journal.take(1, 8, ENTRY, b"covered", era=7)
    assert Journal(tmp_path).era == (4, 7)


def test_a_journal_that_was_damaged_still_knows_a_copy_of_itself(tmp_path):
    (tmp_path / "a").mkdir()
    journal = Journal(tmp_path / "a")
    journal.take(1, 1, ENTRY, b"first")
    journal._database.execute("UPDATE records SET body = x'00'")
    assert journal.verify() == []
    journal.take(1, 2, ENTRY, b"second")
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    assert Journal(tmp_path / "b").restored


def test_a_copy_that_was_damaged_is_still_a_copy_and_so_is_a_copy_of_that(tmp_path):
    (tmp_path / "a").mkdir()
    Journal(tmp_path / "a").take(1, 1, ENTRY, b"first")
    journal = Journal(shutil.copytree(tmp_path / "a", tmp_path / "b"))
    journal._database.execute("UPDATE records SET body = x'00'")
    assert journal.verify() == []
    journal.take(1, 2, ENTRY, b"second")
    assert Journal(shutil.copytree(tmp_path / "b", tmp_path / "c")).restored


def fail_once(monkeypatch, start):
    run = Journal._run

    def failing(self, query, *values):
        if query.startswith(start):
            monkeypatch.undo()
            raise Unavailable("the disk failed")
        return run(self, query, *values)

    monkeypatch.setattr(Journal, "_run", failing)


def test_a_stamp_that_could_not_be_written_comes_with_the_first_record(tmp_path, monkeypatch):
    (tmp_path / "a").mkdir()
    fail_once(monkeypatch, "INSERT OR REPLACE INTO stamp")
    Journal(tmp_path / "a").take(1, 1, ENTRY, b"first")
    assert Journal(shutil.copytree(tmp_path / "a", tmp_path / "b")).restored
    assert not Journal(tmp_path / "a").restored


def test_a_stamp_that_cannot_be_read_vouches_for_nothing(tmp_path, monkeypatch):
    Journal(tmp_path).take(1, 1, ENTRY, b"first")
    fail_once(monkeypatch, "SELECT files")
    assert Journal(tmp_path).restored


@pytest.mark.parametrize("value", ["NULL", "x'ff'", "CAST(x'ff' AS TEXT)"])
def test_a_damaged_stamp_vouches_for_nothing(tmp_path, value):
    journal = Journal(tmp_path)
    journal.take(1, 1, ENTRY, b"first")
    journal._run(f"UPDATE stamp SET files = {value}")
    again = Journal(tmp_path)
    assert again.restored
    again.take(1, 2, ENTRY, b"second")


@pytest.mark.parametrize("put_back", [False, True])
def test_an_older_write_ahead_log_shows_as_a_copy(tmp_path, put_back):
    """As `rsync` leaves it, which passes over the files that have not changed."""
    log, old = tmp_path / "journal.sqlite-wal", tmp_path / "old"
    write = f"""
import os, pathlib, shutil
from cubelake.node.journal import ENTRY, Journal
journal = Journal(pathlib.Path({str(tmp_path)!r}))
journal.take(1, 1, ENTRY, b"first")
shutil.copy({str(log)!r}, {str(old)!r})
journal.take(1, 2, ENTRY, b"second")
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", write], check=True)
    if put_back:
        old.replace(log)
    for _ in range(2):
        journal = Journal(tmp_path)
        assert (journal.highest, journal.restored) == ((1, True) if put_back else (2, False))
        journal._database.close()


@pytest.mark.parametrize(
    "left", [None, b"short", bytes(BALLAST_BYTES)], ids=["none", "cut", "zeros"]
)
def test_the_ballast_takes_its_room_on_a_file_system_that_compresses(tmp_path, left):
    if left:
        (tmp_path / "ballast").write_bytes(left)
    Journal(tmp_path).trim(1)
    assert len(zlib.compress((tmp_path / "ballast").read_bytes(), 1)) >= BALLAST_BYTES


def test_a_journal_that_fails_to_open_leaves_no_lock(tmp_path):
    Journal(tmp_path).close()
    (wal := tmp_path / "journal.sqlite-wal").unlink(missing_ok=True)
    wal.symlink_to("nowhere/file")
    with pytest.raises(Unavailable) as failure:
        Journal(tmp_path)
    wal.unlink()
    Journal(tmp_path).close()
    assert "unable to open" in str(failure.value)


def test_a_journal_whose_folder_has_another_disk_is_unlocked_and_deletes_nothing(tmp_path):
    journal = Journal(tmp_path)
    journal.take(1, 1, ENTRY, b"first")
    journal._run("PRAGMA wal_checkpoint(TRUNCATE)")
    journal._opened_as = journal._opened_as[0], -1  # as if another device were mounted there
    journal.close()
    assert (tmp_path / "journal.sqlite-wal").exists()
    read = "import sys, pathlib, cubelake.node.journal as j\n"
    read += "assert j.Journal(pathlib.Path(sys.argv[1])).highest == 1"
    subprocess.run([sys.executable, "-c", read, tmp_path], check=True)
