"""Loopback ports that stay ours while their process is down.

They lie outside the kernel's ephemeral range, so no outgoing connection takes one. All of a
user's clusters draw from one counter that goes round them, so a port that is merely not
bound yet, or whose process was killed, is not handed out again for thousands of ports.
"""

import fcntl
import functools
import os
import random
import socket
import tempfile
from collections.abc import Sequence
from pathlib import Path

from cubelake.errors import Unavailable

HOST = "127.0.0.1"
PORTS = range(10_240, 32_768)
EPHEMERAL_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")
FEWEST_PORTS = 2000


@functools.cache
def safe_ports(ephemeral: range) -> Sequence[int]:
    outside = [port for port in PORTS if port not in ephemeral]
    if len(outside) >= FEWEST_PORTS:
        return outside
    # Linux gives outgoing connections every other port of its range, until those run out.
    outgoing = ephemeral[::2]
    return [port for port in PORTS if port not in outgoing]


def reserve_port() -> int:
    ports = safe_ports(_ephemeral_ports())
    # Ports belong to the machine, so the counter must not follow each job's own TMPDIR.
    folder = "/tmp" if os.access("/tmp", os.W_OK) else tempfile.gettempdir()
    counter = Path(folder, f"cubelake-next-port-{os.getuid()}")
    with open(os.open(counter, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        saved = file.read(4)
        start = int.from_bytes(saved) if saved else random.SystemRandom().randrange(len(ports))
        for place in range(start, start + len(ports)):
            port = ports[place % len(ports)]
            if _can_bind(port):
                file.seek(0)
                file.write(((place + 1) % len(ports)).to_bytes(4))
                return port
    raise Unavailable(f"no port from {ports[0]} to {ports[-1]} is free")


def _ephemeral_ports() -> range:
    try:
        first, last = map(int, EPHEMERAL_RANGE.read_text().split())
    except OSError:  # Other systems begin above our ports.
        return range(0)
    return range(first, last + 1)


def _can_bind(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((HOST, port))
        except OSError:
            return False
    return True


def is_listening(port: int, host: str = HOST) -> bool:
    with socket.socket() as probe:
        probe.settimeout(1)
        return probe.connect_ex((host, port)) == 0
