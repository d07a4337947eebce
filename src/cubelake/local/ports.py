"""Loopback ports that stay ours while their process is down.

They lie below the kernel's ephemeral range, so no outgoing connection takes one. All of a
user's clusters draw from one counter that goes round the range, so a port that is merely not
bound yet, or whose process was killed, is not handed out again for some 20,000 ports.
"""

import fcntl
import os
import random
import socket
import tempfile
from pathlib import Path

from cubelake.errors import Unavailable

HOST = "127.0.0.1"
PORTS = range(10_240, 32_768)


def reserve_port() -> int:
    # Ports belong to the machine, so the counter must not follow each job's own TMPDIR.
    folder = "/tmp" if os.access("/tmp", os.W_OK) else tempfile.gettempdir()
    counter = Path(folder, f"cubelake-next-port-{os.getuid()}")
    with open(os.open(counter, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        saved = file.read(4)
        start = int.from_bytes(saved) if saved else random.SystemRandom().randrange(len(PORTS))
        for place in range(start, start + len(PORTS)):
            port = PORTS[place % len(PORTS)]
            if _can_bind(port):
                file.seek(0)
                file.write(((place + 1) % len(PORTS)).to_bytes(4))
                return port
    raise Unavailable(f"no port from {PORTS[0]} to {PORTS[-1]} is free")


def _can_bind(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((HOST, port))
        except OSError:
            return False
    return True


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        probe.settimeout(1)
        return probe.connect_ex((HOST, port)) == 0
