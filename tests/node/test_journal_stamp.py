"""A journal tells a copy of its files from a change of their mode while it was open."""

import shutil

from cubelake.node.journal import ENTRY, Journal
from tests.lake import eventually


def reopens_as_restored(folder):
    (journal := Journal(folder)).close()
    return journal.restored


def test_a_change_of_mode_under_a_running_node_is_no_restore(tmp_path):
    (folder := tmp_path / "disk").mkdir()
    journal, stamp = Journal(folder), folder / "stamp"
    journal.save(1, 1, ENTRY, b"entry")
    changed = stamp.stat().st_ctime_ns
    eventually(lambda: stamp.chmod(0o600) or stamp.stat().st_ctime_ns != changed)
    journal.renew_stamp()
    journal.close()
    assert not reopens_as_restored(folder)
    assert reopens_as_restored(shutil.copytree(folder, tmp_path / "copy"))
