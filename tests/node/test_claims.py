"""A node takes the entries of one catalog store at a time."""

import pytest

from cubelake.errors import Unavailable
from cubelake.node.calls import StoreClaim
from cubelake.node.journal import Journal

FILE, ETCD = StoreClaim(1, "a file", 0), StoreClaim(2, "etcd", 1)


def test_a_store_that_was_replaced_is_refused_for_good(tmp_path):
    journal = Journal(tmp_path)
    journal.admit(FILE, 60)
    journal.admit(None, 60)  # from a gateway of an earlier release
    journal.note_claim(ETCD)
    journal.trim(9)
    for one in journal, Journal(tmp_path):
        one.note_claim(FILE)
        for claim in FILE, None:
            with pytest.raises(Unavailable, match="has moved to etcd"):
                one.admit(claim, 0)
        one.admit(ETCD, 0)


def test_a_new_store_waits_until_the_old_ones_reads_have_ended(tmp_path):
    journal = Journal(tmp_path)
    journal.note_claim(FILE)
    with pytest.raises(Unavailable, match="is moving"):
        journal.admit(ETCD, 60)
    assert journal.dump(0).is_blank and not journal.highest
