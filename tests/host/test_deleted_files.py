"""A deleted file's space comes back, even if a cycle refers to it."""

import gc
import os
import weakref

from cubelake.host import deleted_files
from cubelake.node.storage.files import open_shared


def test_a_deleted_file_that_only_garbage_holds_is_closed(tmp_path):
    gc.disable()
    try:
        cycle = [open_shared(tmp_path / "shard", os.O_CREAT)]
        cycle.append(cycle)
        file = weakref.ref(cycle[0])
        del cycle
        (tmp_path / "shard").unlink()
        deleted_files.collect_if_due()
        deleted_files.collect_if_due()
        assert file() is None
    finally:
        gc.enable()
