"""Which answers from nodes rule out an acknowledged entry that the store lacks."""

import shutil

import pytest

from cubelake.catalog.log.belief import ReplicaStanding, doubt
from cubelake.errors import Conflict
from cubelake.node.journal import ENTRY, Journal

NODES = {
    "running": ReplicaStanding("running", True, logged=9, confirmed=True),
    "restarted": ReplicaStanding("restarted", True, logged=9),
    "behind": ReplicaStanding("behind", True, logged=5),
    "copy": ReplicaStanding("copy", True, logged=9, restored=True),
    "blank": ReplicaStanding("blank", True),
    "slow": ReplicaStanding("slow", False),
    "dead": ReplicaStanding("dead", False, overdue=True),
}


@pytest.mark.parametrize(
    ("nodes", "embedded", "etcd"),
    [
        ("copy copy copy", True, True),
        ("running running slow", True, True),
        ("running slow slow", False, False),
        ("restarted restarted slow", False, False),
        ("restarted restarted dead", True, True),
        ("restarted behind dead", False, False),
        ("restarted copy dead", False, False),
        ("running copy dead", False, False),
        ("restarted blank dead", False, False),
        ("running running running slow slow", False, True),
        ("restarted restarted behind dead dead", False, True),
        ("restarted restarted restarted copy dead dead", False, False),
    ],
)
def test_what_is_believed(nodes, embedded, etcd):
    standings = [NODES[name] for name in nodes.split()]
    assert (doubt(standings, 2, replicated=False) is None) == embedded
    assert (doubt(standings, 2, replicated=True) is None) == etcd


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
