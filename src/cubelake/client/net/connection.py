"""Kept HTTP connections to one gateway, which notice when it has stopped."""

import base64
import contextlib
import http.client
import io
import ipaddress
import math
import os
import socket
import ssl
import threading
import time
import urllib.request
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any
from urllib.parse import SplitResult, unquote_to_bytes, urlsplit

from cubelake.client.net.lateness import Lateness, Pulse
from cubelake.errors import BadRequest
from cubelake.host.sockets import was_closed

NETWORK_ERRORS = (OSError, http.client.HTTPException)
READ_BUFFER = 1 << 16
RECORD_BYTES = 1 << 14
PROBE_EVERY = 3  # seconds
SHORTEST_WAIT = 0.001


@dataclass(frozen=True)
class Timeouts:
    """In seconds."""

    connect: float = 3.0  # to connect, and for the answer to a health check
    quiet: float = 2.0  # a gateway that is quiet for this long gets a health check
    silence: float = 600.0  # one that passes its health checks may be quiet for this long
    retry: float = 20.0  # after its first failure, a call is tried again for this long


class _WatchedSocket:
    """What http.client needs of a socket. It waits on a quiet peer only while that peer lives."""

    def __init__(self, sock: socket.socket, endpoint: "Endpoint") -> None:
        self.sock = sock
        self.lateness: Lateness | None = None  # of the call that it carries
        self.pulse = endpoint.pulse
        self.appended = b""  # to whatever is sent next
        self._is_alive, self._timeouts = endpoint.is_alive, endpoint.timeouts

    def while_alive(self, transfer: Callable[[Any], int], buffer: Any) -> int:
        began, timeouts = time.monotonic(), self._timeouts
        check_at = began + timeouts.quiet
        while True:
            if (now := time.monotonic()) >= check_at:
                if now - began > timeouts.silence or not self._is_alive():
                    raise TimeoutError("it stopped answering")
                check_at = time.monotonic() + timeouts.quiet
                continue
            wait = self.lateness.look_again_in(began) if self.lateness else math.inf
            self.sock.settimeout(max(min(wait, check_at - now), SHORTEST_WAIT))
            try:
                count = transfer(buffer)
            except TimeoutError as error:
                if error.errno:  # the kernel gave the connection up
                    raise
            else:
                if self.lateness:
                    self.lateness.invest(time.monotonic() - began)
                return count

    def sendall(self, data: Any) -> None:
        rest, self.appended = memoryview(data + self.appended if self.appended else data), b""
        while rest:
            rest = rest[self.while_alive(self.sock.send, rest) :]

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(_Reader(self), READ_BUFFER)

    def close(self) -> None:
        """http.client closes early when a reply says `Connection: close`. The caller decides."""


class _Reader(io.RawIOBase):
    def __init__(self, watched: _WatchedSocket) -> None:
        self._watched = watched

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if count := self._watched.while_alive(self._watched.sock.recv_into, buffer):
            self._watched.pulse.heard = time.monotonic()
        return self._read_on(memoryview(buffer), count) if count == RECORD_BYTES else count

    def _read_on(self, room: memoryview, count: int) -> int:
        """TLS gives one record at a time. Those that have arrived need no watching."""
        sock = self._watched.sock
        sock.settimeout(0)
        with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError):
            while count < len(room) and (more := sock.recv_into(room[count:])):
                count += more
        return count


class HttpConnection:
    """One open connection. It never reconnects: a failure is the caller's to handle."""

    def __init__(self, opened: http.client.HTTPConnection, watched: _WatchedSocket) -> None:
        self.http = opened
        self.http.sock, self.http.auto_open = watched, 0
        self.watched, self._sock = watched, watched.sock
        self._pid = os.getpid()

    def is_reusable(self) -> bool:
        is_ours = self._pid == os.getpid() and self.http.sock is not None
        return is_ours and not was_closed(self._sock)

    def close(self) -> None:
        self.http.close()
        self._sock.close()

    __del__ = close


class Endpoint:
    """One gateway's address, with its idle connections."""

    def __init__(self, url: str, tls: Callable[[], ssl.SSLContext], timeouts: Timeouts) -> None:
        self._address = parse_url(url)
        self._tls, self.timeouts = tls, timeouts
        self._idle: deque[HttpConnection] = deque()
        self.url = url
        self.pulse = Pulse(self._check_quickly)
        self.prefix = self._address.path.rstrip("/")

    def take(self, lateness: Lateness | None = None) -> HttpConnection:
        while True:
            try:
                connection = self._idle.pop()
            except IndexError:
                connection = self._connect_unless_late(lateness) if lateness else self._connect()
                break
            if connection.is_reusable():
                break
            connection.close()
        connection.watched.lateness = lateness
        return connection

    def give_back(self, connection: HttpConnection) -> None:
        self._idle.append(connection)

    def health(self) -> int | None:
        """The status of a health check on a new connection; None without an answer."""
        try:
            with contextlib.closing(self._open()) as probe:
                probe.request("GET", self.prefix + "/v1/health")
                return probe.getresponse().status
        except NETWORK_ERRORS:
            return None

    def is_alive(self) -> bool:
        return self.health() is not None

    def close(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop().close()

    def _check_quickly(self, anew: bool) -> int | None:
        """As `health`, on a kept connection, which is then ready for a call."""
        if anew:
            self.close()
        try:
            connection = self.take()
            connection.http.request("GET", self.prefix + "/v1/health")
            (reply := connection.http.getresponse()).read()
        except (*NETWORK_ERRORS, BadRequest):
            return None
        self.give_back(connection)
        return reply.status

    def _connect(self) -> HttpConnection:
        began = time.monotonic()
        opened = self._open()
        took = time.monotonic() - began
        self.pulse.handshake = min(self.pulse.handshake or took, took)
        probe_when_idle(opened.sock)
        return HttpConnection(opened, _WatchedSocket(opened.sock, self))

    def _connect_unless_late(self, lateness: Lateness) -> HttpConnection:
        """In a thread, since a handshake cannot be left and taken up again."""
        began, outcome = time.monotonic(), Future[HttpConnection]()

        def connect() -> None:
            try:
                outcome.set_result(self._connect())
            except Exception as error:
                outcome.set_exception(error)

        threading.Thread(target=connect, daemon=True).start()
        while not outcome.done():
            wait = lateness.look_again_in(began)
            with contextlib.suppress(TimeoutError):
                outcome.exception(wait)
        return outcome.result()

    def _open(self) -> http.client.HTTPConnection:
        host, port, timeout = (
            self._address.hostname or "",
            self._address.port,
            self.timeouts.connect,
        )
        opened: http.client.HTTPConnection
        if self._address.scheme == "http":  # never by proxy, which would see the token
            opened = http.client.HTTPConnection(host, port, timeout)
        else:
            proxy = proxy_for(host)
            first_hop = (proxy.hostname or "", proxy.port or 80) if proxy else (host, port)
            opened = http.client.HTTPSConnection(*first_hop, timeout=timeout, context=self._tls())
            if proxy:
                opened.set_tunnel(host, port or 443, _credentials(proxy))
        opened.connect()
        return opened


def probe_when_idle(sock: socket.socket) -> None:
    """A gateway that is back from a power cut passes its health checks, having forgotten this
    connection. Only a packet sent on the connection itself draws the reset that says so.
    """
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name in ("TCP_KEEPIDLE", "TCP_KEEPALIVE", "TCP_KEEPINTVL"):  # the second is macOS's first
        if option := getattr(socket, name, None):
            with contextlib.suppress(OSError):  # Older Windows knows the names and no more.
                sock.setsockopt(socket.IPPROTO_TCP, option, PROBE_EVERY)


def parse_url(url: str) -> SplitResult:
    try:
        address = urlsplit(url)
        valid = address.scheme in ("http", "https") and address.hostname and address.port != 0
    except ValueError as error:
        raise BadRequest(f"not a gateway's URL: {error}") from error
    if not valid or address.username or address.query:
        raise BadRequest("a gateway's URL is http(s)://HOST:PORT; give the token as token=")
    return address


def proxy_for(host: str) -> SplitResult | None:
    """The environment's HTTPS proxy, unless the host is loopback or exempt."""
    try:
        loopback = ipaddress.ip_address(host).is_loopback
    except ValueError:
        loopback = host == "localhost"
    proxy = urllib.request.getproxies().get("https")
    if loopback or not proxy or urllib.request.proxy_bypass(host):
        return None
    with contextlib.suppress(ValueError):  # Its message could show a part of the password.
        address = urlsplit(proxy if "//" in proxy else f"//{proxy}")
        after_host = address.path + address.query + address.fragment
        if address.hostname and address.port != 0 and "@" not in after_host:
            return address
    raise BadRequest(
        "https_proxy is not of the form http://USER:PASSWORD@HOST:PORT;"
        " in a password, write / as %2F, ? as %3F and # as %23"
    )


def _credentials(proxy: SplitResult) -> dict[str, str]:
    """Headers for the proxy alone, since they go with CONNECT and not through the tunnel."""
    if proxy.username is None:
        return {}
    pair = unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
    return {"Proxy-Authorization": f"Basic {base64.b64encode(pair).decode()}"}
