"""Writes a process's log from a thread, so that a reader or a disk that stalls holds up no work."""

import contextlib
import logging
import os
import queue
import threading
from collections.abc import Callable

MOST_WAITING = 16 << 20  # characters. Further lines are dropped, and counted.
LAST_WAIT = 1.0  # seconds for which a process that ends waits for its lines to be taken


class LogWriter(logging.Handler):
    def __init__(self, fd: int, tell_of_dropped: Callable[[int], str]) -> None:
        """`tell_of_dropped` makes the line that stands for so many others."""
        super().__init__()
        self._fd, self._tell_of_dropped = fd, tell_of_dropped
        self._lines = queue.SimpleQueue[str | threading.Event]()  # An event is set when reached.
        # Only writers change the first two, and only the thread the others.
        self._added = self._dropped = self._written = self._told = 0
        self._adding = threading.Lock()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            self.write(self.format(record))
        except Exception:
            self.handleError(record)

    def write(self, line: str) -> None:
        with self._adding:
            if not self._added:
                threading.Thread(target=self._keep_writing, name="log", daemon=True).start()
            if self._added - self._written >= MOST_WAITING:
                self._dropped += 1
            else:
                self._added += len(line)
                self._lines.put(line)

    def flush(self) -> None:
        if self._written < self._added:
            self._lines.put(reached := threading.Event())
            reached.wait(LAST_WAIT)

    def _keep_writing(self) -> None:
        while True:
            if isinstance(line := self._lines.get(), str):
                self._send(line)
                self._written += len(line)
            else:
                line.set()
            if (count := self._dropped - self._told) and self._lines.empty():
                self._told += count
                self._send(self._tell_of_dropped(count))

    def _send(self, line: str) -> None:
        """Line by line, since other processes may write to the same pipe."""
        data = f"{line}\n".encode()
        with contextlib.suppress(OSError):  # A full disk fails no request.
            while data:
                data = data[os.write(self._fd, data) :]
