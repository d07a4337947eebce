"""A member's data folder: etcd's directory, and the few that were put aside."""

import asyncio
import contextlib
import os
import shutil
import tempfile
from pathlib import Path

from cubelake.host.files import write_whole

ASIDE_KEPT = 2
RAN_WITH = "ran-with"
ROOM_NEEDED = 80 << 20  # etcd sets aside 64 MB for its next log segment as it starts
RESERVE = ROOM_NEEDED + (16 << 20)  # so that it can start on a disk that has since filled up


class DataDirectory:
    def __init__(self, folder: Path, member_name: str) -> None:
        self.folder = folder
        # Named for the member, so that a copy of another member's folder counts as empty.
        self.etcd = folder / f"{member_name}.etcd"
        self._reserve = folder / "reserve"

    def prepare(self) -> None:
        self.folder.mkdir(parents=True, exist_ok=True, mode=0o700)

    def obstacle(self) -> str | None:
        """Why etcd, which has stopped, cannot start. A full disk gets the reserve first."""
        try:
            self.prepare()
            if not self._has_room(ROOM_NEEDED):
                for path in *self.folder.glob("reserve*"), *self.etcd.glob("member/wal/*.tmp"):
                    path.unlink(missing_ok=True)
                self._probe(ROOM_NEEDED)
        except OSError as error:
            return f"cannot write {ROOM_NEEDED >> 20} MB in {self.folder}: {error.strerror}"
        return None

    def keep_reserve(self) -> None:
        """Only if that leaves a running etcd room for its next log segment."""
        with contextlib.suppress(OSError):
            if not self._reserve.exists() and shutil.disk_usage(self.folder).free > 2 * RESERVE:
                with (draft := self._reserve.with_suffix(".new")).open("wb") as file:
                    os.posix_fallocate(file.fileno(), 0, RESERVE)
                draft.rename(self._reserve)

    def _has_room(self, size: int) -> bool:
        with contextlib.suppress(OSError):
            self._probe(size)
            return True
        return False

    def _probe(self, size: int) -> None:
        with tempfile.TemporaryFile(dir=self.folder) as probe:
            os.posix_fallocate(probe.fileno(), 0, size)

    def ran_with(self) -> str | None:
        """The etcd that last served from the directory."""
        try:
            return (self.etcd / RAN_WITH).read_text()
        except (OSError, UnicodeDecodeError):
            return None

    def note_run(self, version: str) -> None:
        if self.ran_with() != version:
            with contextlib.suppress(OSError):
                write_whole(self.etcd / RAN_WITH, version.encode())

    def put_aside(self) -> None:
        self._rename("aside")

    async def discard(self) -> None:
        self._rename("discarded")  # first, so that a crash cannot leave half a directory
        await asyncio.to_thread(self._remove, self._numbered("discarded"))

    async def prune(self) -> None:
        stale = self._numbered("aside")[:-ASIDE_KEPT] + self._numbered("discarded")
        await asyncio.to_thread(self._remove, stale)

    def _rename(self, kind: str) -> None:
        if self.etcd.exists():
            last = max((int(path.suffix[1:]) for path in self._numbered(kind)), default=0)
            self.etcd.rename(self.folder / f"{kind}.{last + 1:06}")

    def _numbered(self, kind: str) -> list[Path]:
        return sorted(self.folder.glob(f"{kind}.{'[0-9]' * 6}"))

    @staticmethod
    def _remove(paths: list[Path]) -> None:
        for path in paths:
            shutil.rmtree(path, ignore_errors=True)
