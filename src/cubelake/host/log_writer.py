"""Writes a process's log from a thread, so that a reader or a disk that stalls holds up no work."""

import contextlib
import logging
import os
import threading
from collections.abc import Callable

MOST_WAITING = 16 << 20  # characters. Further lines are dropped, and counted.
LAST_WAIT = 1.0  # seconds for which a process that ends waits for its lines to be taken


class LogWriter(logging.Handler):
    def __init__(self, fd: int, tell_of_dropped: Callable[[int], str]) -> None:
        """`tell_of_dropped` makes the line that stands for so many others."""
        super().__init__()
        self._fd, self._tell_of_dropped = fd, tell_of_dropped
        self._changed = threading.Condition()
        self._lines: list[str] = []
        self._waiting = self._dropped = 0  # The first includes what is being written.
        self._thread: threading.Thread | None = None

    def emit(self, record: logging.LogRecord) -> None:
        try:
            self.write(self.format(record))
        except Exception:
            self.handleError(record)

    def write(self, line: str) -> None:
        with self._changed:
            if self._waiting >= MOST_WAITING:
                self._dropped += 1
                return
            self._add(line)
            self._changed.notify_all()
            if not self._thread:
                self._thread = threading.Thread(target=self._keep_writing, name="log", daemon=True)
                self._thread.start()

    def flush(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._waiting, LAST_WAIT)

    def _add(self, line: str) -> None:
        self._lines.append(line)
        self._waiting += len(line)

    def _keep_writing(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._lines)
                lines, self._lines = self._lines, []
            # Line by line, since other processes may write to the same pipe.
            for line in lines:
                data = f"{line}\n".encode()
                with contextlib.suppress(OSError):  # A full disk fails no request.
                    while data:
                        data = data[os.write(self._fd, data) :]
            with self._changed:
                self._waiting -= sum(map(len, lines))
                if self._dropped:
                    self._add(self._tell_of_dropped(self._dropped))
                    self._dropped = 0
                self._changed.notify_all()
