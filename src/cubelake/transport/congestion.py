"""Congestion control for replies that cross a long, lossy link, and for bulk within a site."""

import asyncio
import contextlib
import fcntl
import socket
import struct
import sys
import termios
from typing import NamedTuple

# Less fits a first window. More, unpaced on several connections, overflows a narrow path.
BURST_BYTES = range(14_000, 1 << 20)
NARROW_LOSS = 0.01  # A connection that has sent more than this share again is on such a path.
# From Linux's tcp_info: snd_mss, rtt, snd_cwnd, total_retrans, segs_out, min_rtt and snd_wnd.
TCP_INFO = struct.Struct("=16xI48xI8xI16xI32xI8xI76xI")
PAYLOAD_SHARE = 0.9  # of a send buffer, which also holds the kernel's records of the packets
LOOPBACK = ("127.", "::1")


def leaves_machine(transport: asyncio.BaseTransport) -> bool:
    peer = transport.get_extra_info("peername")
    return bool(peer) and not peer[0].startswith(LOOPBACK)


def stop_pacing(sock: socket.socket) -> None:
    """For bulk within a site, where BBR's timer for each packet costs as much as encrypting it.

    Any other choice of the machine's stays. Reno is the one that every user may ask for.
    """
    with contextlib.suppress(OSError, AttributeError):
        if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


class TcpState(NamedTuple):
    window: int  # the bytes that can be sent without waiting for an acknowledgement
    round_trip: float  # lately, in seconds
    least_round_trip: float
    packets: int  # sent so far
    sent_again: int


class LongLink:
    """Asks for BBR, since loss-based control collapses on such a link. The kernel may say no."""

    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        self.has_bbr = self._control_by(b"bbr")
        self._bursts = BURST_BYTES

    @classmethod
    def under(cls, transport: asyncio.BaseTransport | None) -> "LongLink | None":
        """None if the peer is on this machine, or has gone."""
        if not (transport and leaves_machine(transport)):
            return None
        return cls(transport.get_extra_info("socket"))

    def keep_wide(self) -> None:
        """For a connection between gateways: replies of any size start BBR afresh.

        Else a tiny one could leave it at four packets, and the next fresh start would keep that
        window. And a batch would go at the pace of the slowest few before it.
        """
        self._bursts = range(sys.maxsize)

    def before_sending(self, size: int) -> None:
        """Starts BBR afresh for a burst on an idle connection, with the window that it had.

        From bursts alone BBR concludes that the link carries one a round trip, and paces to that.
        It also drops to four packets every ten seconds, unless it is started anew.
        """
        wanted = self.has_bbr and size in self._bursts and self.is_idle()
        if wanted and (size < BURST_BYTES.stop or self._has_room()):
            self._control_by(b"reno")  # Naming the algorithm in use would do nothing.
            self._control_by(b"bbr")

    def is_idle(self) -> bool:
        """But for a few bytes, such as the headers of this answer."""
        with contextlib.suppress(OSError, ValueError):  # The socket may have just closed.
            under_way = fcntl.ioctl(self._socket.fileno(), termios.TIOCOUTQ, bytes(4))
            return int.from_bytes(under_way, sys.byteorder) < BURST_BYTES.start
        return False

    def state(self) -> TcpState | None:
        """None once the socket has closed, or where the system does not tell."""
        try:
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
            buffer = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
        except (OSError, AttributeError, ValueError):
            return None
        info = info.ljust(TCP_INFO.size, b"\xff")  # Before Linux 5.4 it lacks the peer's window.
        size, trip, congestion, again, packets, least_trip, offered = TCP_INFO.unpack(info)
        window = min(size * congestion, offered, int(PAYLOAD_SHARE * buffer))
        return TcpState(window, trip / 1e6, least_trip / 1e6, packets, again)

    def _has_room(self) -> bool:
        state = self.state()
        return state is not None and state.sent_again <= NARROW_LOSS * state.packets

    def _control_by(self, algorithm: bytes) -> bool:
        with contextlib.suppress(OSError, AttributeError):
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
            return True
        return False
