"""TLS for threads that move large bodies, at about a third of the CPU of Python's own.

Python's `ssl` takes the GIL and makes a system call for each 16 kB. It also uses the system's
OpenSSL, which may predate the wide AES instructions. This uses the one in `cryptography`.
"""

import contextlib
import ipaddress
import socket
import struct

import service_identity
import service_identity.pyopenssl
from cryptography.hazmat.bindings._rust import _openssl
from OpenSSL import SSL

from cubelake.kernel import _native
from cubelake.model.arrays import Buffer
from cubelake.protocol.messages import BULK_PROTOCOL
from cubelake.security.tls import TlsFiles

HANDSHAKE_BYTES = 1 << 16
_ffi, _lib = _openssl.ffi, _openssl.lib
_FUNCTIONS = [
    _ffi.addressof(_lib, name)
    for name in ("SSL_read", "SSL_write", "BIO_read", "BIO_write", "SSL_get_error")
]


class TlsSocket:
    """Over a blocking socket, which its owner closes. For one thread at a time."""

    def __init__(self, connection: SSL.Connection, sock: socket.socket) -> None:
        self._connection, self._socket, self.setsockopt = connection, sock, sock.setsockopt
        pointers = [*_FUNCTIONS, connection._ssl, connection._into_ssl, connection._from_ssl]
        self._addresses = struct.pack("8P", *(int(_ffi.cast("uintptr_t", p)) for p in pointers))

    def shake_hands(self) -> None:
        while not self._advance_handshake():
            if not (received := self._socket.recv(HANDSHAKE_BYTES)):
                raise ConnectionResetError
            self._connection.bio_write(received)

    def sendall(self, data: Buffer) -> None:
        view = memoryview(data)
        self._check(_native.tls_send(self._addresses, self._socket.fileno(), view), view)

    def recv_into(self, room: memoryview) -> int:
        """Fills it."""
        self._check(_native.tls_receive(self._addresses, self._socket.fileno(), room), room)
        return len(room)

    def _advance_handshake(self) -> bool:
        try:
            self._connection.do_handshake()
            return True
        except SSL.WantReadError:
            return False
        except SSL.Error as error:
            raise ConnectionError(f"TLS failed: {error}") from error
        finally:
            with contextlib.suppress(SSL.WantReadError):
                self._socket.sendall(self._connection.bio_read(HANDSHAKE_BYTES))

    def _check(self, moved: int, body: memoryview) -> None:
        if moved < body.nbytes:
            _lib.ERR_clear_error()  # or this thread's next connection would be blamed
            raise ConnectionResetError


class BulkTls:
    """Presents this process's certificate, and trusts the federation's authority alone."""

    def __init__(self, files: TlsFiles) -> None:
        self._context = context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_2_VERSION)
        context.load_verify_locations(files.authority)
        context.use_certificate_chain_file(files.certificate)
        context.use_privatekey_file(files.key)
        # Where AES has no wide instructions, its 128-bit key saves about a fifth.
        context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384")
        context.set_options(SSL.OP_CIPHER_SERVER_PREFERENCE)
        context.clear_mode(_lib.SSL_MODE_ENABLE_PARTIAL_WRITE)

    def connect(self, sock: socket.socket, host: str) -> TlsSocket:
        connection = SSL.Connection(self._context)
        connection.set_verify(SSL.VERIFY_PEER)
        connection.set_alpn_protos([BULK_PROTOCOL.encode()])
        connection.set_connect_state()
        (secured := TlsSocket(connection, sock)).shake_hands()
        try:
            _verify_host(connection, host)
        except (service_identity.VerificationError, service_identity.CertificateError) as error:
            raise ConnectionError(f"the certificate is not for {host}") from error
        return secured

    def accept(self, sock: socket.socket) -> TlsSocket:
        """It is yet to shake hands, and will ask for no certificate."""
        connection = SSL.Connection(self._context)
        connection.set_accept_state()
        return TlsSocket(connection, sock)


def _verify_host(connection: SSL.Connection, host: str) -> None:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        service_identity.pyopenssl.verify_hostname(connection, host)
    else:
        service_identity.pyopenssl.verify_ip_address(connection, host)
