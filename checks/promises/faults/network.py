"""Drops packets between processes on loopback, inside a network namespace of the check's own.

Each process runs under its own group id, by which nftables knows its sockets.
"""

import os
import subprocess
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path

FIRST_GROUP = 40_000
SOCKET_BUFFER = 256 << 10


class Network:
    def __init__(self) -> None:
        if _has_address():
            raise RuntimeError("the check changes only a network namespace of its own")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for name in ("tcp_rmem", "tcp_wmem"):  # so that a slow reader is felt by the servers
            Path("/proc/sys/net/ipv4", name).write_text(f"4096 65536 {SOCKET_BUFFER}")
        self._groups: dict[str, int] = {}
        self._marks = count(1)
        self._lock = threading.Lock()

    @contextmanager
    def spawning(self, name: str) -> Iterator[None]:
        """Processes started in this block, and their children, belong to `name`."""
        with self._lock:
            own = os.getgid()
            group = self._groups.setdefault(name, FIRST_GROUP + len(self._groups))
            os.setregid(group, group)
            try:
                yield
            finally:
                os.setregid(own, own)

    @contextmanager
    def dropping(self, calls: Iterable[tuple[str, list[int]]], percent: int) -> Iterator[None]:
        """Lose this share of what each named process sends to the ports beside it."""
        mark = next(self._marks)
        marking = "\n".join(
            f"meta skgid {self._groups[name]} tcp dport {{{','.join(map(str, ports))}}}"
            f" meta mark set {mark}"
            for name, ports in calls
        )
        # Dropped on the way in, because a drop on the way out is reported to the sender.
        _nft(f"""table inet fault{mark} {{
            chain leave {{ type filter hook output priority 0
                {marking}
            }}
            chain arrive {{ type filter hook input priority 0
                meta mark {mark} numgen random mod 100 <= {percent - 1} drop
            }}
        }}""")
        try:
            yield
        finally:
            _nft(f"delete table inet fault{mark}")


def _has_address() -> bool:
    """A fresh namespace has none, not even on loopback."""
    return bool(subprocess.run(["ip", "-o", "address"], capture_output=True, check=True).stdout)


def _nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
