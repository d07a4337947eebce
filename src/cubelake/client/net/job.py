"""What makes one connection's uploads one job."""

import threading
import uuid

import msgspec
from cachetools import LRUCache

from cubelake.protocol.api import ATTEMPTS, JOB, Remembered

MEMBERS_KEPT = 100  # of all simulations, so that the header stays under 8 kB


class Job:
    def __init__(self) -> None:
        self._name, self._lock = uuid.uuid4().hex, threading.Lock()
        self._attempts = LRUCache[str, tuple[int, int, float]](MEMBERS_KEPT)
        self._told = "{}"

    def headers(self) -> dict[str, str]:
        return {JOB: self._name, ATTEMPTS: self._told}

    def remember(self, attempts: Remembered) -> None:
        """Keeps the higher attempt, since receipts may come in any order."""
        with self._lock:
            for code, new in attempts.items():
                known = self._attempts.get(code, new)
                self._attempts[code] = max(known, new, key=lambda attempt: attempt[1:])
            self._told = msgspec.json.encode(dict(self._attempts)).decode()
