"""What makes one connection's uploads one job."""

import threading
import uuid

import msgspec
from cachetools import LRUCache

from cubelake.protocol.api import ATTEMPTS, JOB, MEMBERS_KEPT, OF_A_RUN, RUNS_KEPT, Remembered


class Job:
    def __init__(self) -> None:
        self._name, self._lock = uuid.uuid4().hex, threading.Lock()
        self._members = LRUCache[str, tuple[int, int, float]](MEMBERS_KEPT)
        self._runs = LRUCache[str, tuple[int, int, float]](RUNS_KEPT)
        self._told = "{}"

    def headers(self) -> dict[str, str]:
        return {JOB: self._name, ATTEMPTS: self._told}

    def remember(self, attempts: Remembered) -> None:
        """Keeps the higher attempt, since receipts may come in any order."""
        with self._lock:
            for code, new in attempts.items():
                kept = self._runs if code.startswith(OF_A_RUN) else self._members
                kept[code] = max(kept.get(code, new), new, key=lambda attempt: attempt[1:])
            self._told = msgspec.json.encode({**self._members, **self._runs}).decode()
