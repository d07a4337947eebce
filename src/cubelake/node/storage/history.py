"""Which history of the catalog this disk has served, as the name of an empty file.

A lake that is copied keeps its labels. Its eras part from the original's as soon as it runs.
"""

import contextlib
import re
from pathlib import Path

from cubelake.node.calls import NO_HISTORY, HistoryMark
from cubelake.node.storage.files import sync_folder
from cubelake.protocol.formats import VOUCHED
from cubelake.runtime import runtime

FILE_NAME = re.compile(r"era\.(\d+)\.(\d+)")


class DiskHistory:
    """Thread-safe. `era.INDEX.ERA` names a committed entry of the latest era that it heard of."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._lock = runtime().lock()
        names = (FILE_NAME.fullmatch(path.name) for path in root.glob("era.*"))
        self.mark = max(((int(one[1]), int(one[2])) for one in names if one), default=NO_HISTORY)
        if self.mark == NO_HISTORY and (root / "vouched").exists():
            self.mark = VOUCHED

    def is_news(self, mark: HistoryMark) -> bool:
        return mark[0] > self.mark[0] and mark[1] not in (0, self.mark[1])

    def note(self, mark: HistoryMark) -> None:
        """A disk that cannot be written to goes on serving, and is told again."""
        if not self.is_news(mark):
            return
        with self._lock, contextlib.suppress(OSError):
            if self.is_news(mark):
                old, new = (self._root / f"era.{index}.{era}" for index, era in (self.mark, mark))
                old = self._root / "vouched" if self.mark == VOUCHED else old
                old.touch()
                old.rename(new)
                sync_folder(self._root)
                self.mark = mark
