"""TLS for threads that move large bodies, at under half the CPU of Python's own.

Python's `ssl` takes the GIL for each 16 kB, and uses the system's OpenSSL, which may predate the
wide AES instructions. This uses the one in `cryptography`, and holds no GIL for a whole body.
"""

import contextlib
import ipaddress
import socket
from collections.abc import Iterator

import service_identity
import service_identity.pyopenssl
from cryptography.hazmat.bindings._rust import _openssl
from OpenSSL import SSL

from cubelake.kernel import _native
from cubelake.model.arrays import Buffer
from cubelake.protocol.messages import BULK_PROTOCOL
from cubelake.security.tls import TlsFiles

_ffi = _openssl.ffi
_SSL_READ = int(_ffi.cast("uintptr_t", _ffi.addressof(_openssl.lib, "SSL_read")))
_ERRORS = (SSL.Error, service_identity.VerificationError, service_identity.CertificateError)


@contextlib.contextmanager
def _as_os_error() -> Iterator[None]:
    try:
        yield
    except _ERRORS as error:
        raise ConnectionError(f"TLS failed: {error}") from error


class TlsSocket:
    """Over a blocking socket, which its owner closes. For one thread at a time."""

    def __init__(self, connection: SSL.Connection) -> None:
        self._connection = connection
        self.setsockopt = connection.setsockopt

    def sendall(self, data: Buffer) -> None:
        if len(data):
            with _as_os_error():
                self._connection.sendall(memoryview(data).cast("B"))

    def recv_into(self, buffer: memoryview) -> int:
        """Fills it. If that fails at once, the library's own call says why."""
        state = int(_ffi.cast("uintptr_t", self._connection._ssl))
        with _as_os_error():
            filled = _native.fill_from(_SSL_READ, state, buffer)
            return filled or self._connection.recv_into(buffer[: 1 << 14])


class BulkTls:
    """Presents this process's certificate, and trusts the federation's authority alone."""

    def __init__(self, files: TlsFiles) -> None:
        self._context = context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_2_VERSION)
        context.load_verify_locations(files.authority)
        context.use_certificate_chain_file(files.certificate)
        context.use_privatekey_file(files.key)
        context.clear_mode(_openssl.lib.SSL_MODE_ENABLE_PARTIAL_WRITE)

    def connect(self, sock: socket.socket, host: str) -> TlsSocket:
        connection = SSL.Connection(self._context, sock)
        connection.set_verify(SSL.VERIFY_PEER)
        connection.set_alpn_protos([BULK_PROTOCOL.encode()])
        connection.set_connect_state()
        with _as_os_error():
            connection.do_handshake()
            try:
                ipaddress.ip_address(host)
            except ValueError:
                service_identity.pyopenssl.verify_hostname(connection, host)
            else:
                service_identity.pyopenssl.verify_ip_address(connection, host)
        return TlsSocket(connection)

    def accept(self, sock: socket.socket) -> TlsSocket:
        """Asks for no certificate. The handshake comes with the first read."""
        connection = SSL.Connection(self._context, sock)
        connection.set_accept_state()
        return TlsSocket(connection)
