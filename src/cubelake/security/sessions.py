"""TLS for a server's own connections, at about a third of the CPU of Python's.

Python's `ssl` is called, and takes the GIL, for each 16 kB. It also uses the system's OpenSSL,
which may predate the wide AES instructions. This uses the one in `cryptography`.
"""

import contextlib
import functools
import ipaddress
import struct

import service_identity
import service_identity.pyopenssl
from cryptography.hazmat.bindings._rust import _openssl
from OpenSSL import SSL

from cubelake.kernel import _native
from cubelake.model.arrays import Buffer
from cubelake.security.tls import TlsFiles

# AES-128 saves about a fifth where AES has no wide instructions.
CIPHERS = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"
CIPHERS_OF_TLS_1_2 = b"ECDHE+AESGCM:ECDHE+CHACHA20"
_ffi, _lib = _openssl.ffi, _openssl.lib
_FUNCTIONS = [
    _ffi.addressof(_lib, name)
    for name in (
        "SSL_read",
        "SSL_write",
        "BIO_read",
        "BIO_write",
        "SSL_get_error",
        "ERR_clear_error",
    )
]


class Session:
    """One end of a connection, with no socket. Any failure is a ConnectionError.

    One thread may encrypt or send while another decrypts or receives. All else needs it idle.
    """

    def __init__(self, connection: SSL.Connection, host: str | None = None) -> None:
        self._connection, self._host = connection, host
        pointers = [*_FUNCTIONS, connection._ssl, connection._into_ssl, connection._from_ssl]
        packed = struct.pack("9P", *(int(_ffi.cast("uintptr_t", p)) for p in pointers))
        self.addresses = _native.tls_session(packed)
        # The records begin with any answers to the peer that the session has kept.
        self.encrypt = functools.partial(_native.tls_encrypt, self.addresses)
        # Gives the bytes put in the room, and whether the peer has ended. It keeps the rest.
        self.decrypt = functools.partial(_native.tls_decrypt, self.addresses)

    def keep_buffers(self) -> None:
        """For long messages. Else each record takes one from the heap, whose lock threads share."""
        _lib.SSL_clear_mode(self._connection._ssl, SSL.MODE_RELEASE_BUFFERS)

    def send(self, fd: int, parts: tuple[Buffer, ...], seconds: float) -> tuple[int, bytes]:
        """For about so long at most. Gives the bytes used, and records that the socket refused."""
        return _native.tls_send(self.addresses, fd, parts, seconds)

    def receive(self, fd: int, room: memoryview, seconds: float) -> tuple[int, bool]:
        """As `decrypt`, until the room is full or so many seconds have passed."""
        return _native.tls_receive(self.addresses, fd, room, seconds)

    def shake_hands(self, received: Buffer = b"") -> bool:
        """Whether the handshake is done. Either way, send what is then `outgoing`."""
        try:
            if received:
                self._connection.bio_write(received)
            self._connection.do_handshake()
            if self._host:
                _verify_host(self._connection, self._host)
        except SSL.WantReadError:
            return False
        except SSL.Error as error:
            raise ConnectionError(f"TLS failed: {error}") from error
        except (service_identity.VerificationError, service_identity.CertificateError) as error:
            raise ConnectionError(f"the certificate is not for {self._host}") from error
        return True

    def peer_end(self) -> float | None:
        """When the certificate that the other end has shown expires."""
        certificate = self._connection.get_peer_certificate(as_cryptography=True)
        return certificate.not_valid_after_utc.timestamp() if certificate else None

    def outgoing(self) -> bytes:
        return self.encrypt(b"")

    def farewell(self) -> bytes:
        with contextlib.suppress(SSL.Error):
            self._connection.shutdown()
        return self.outgoing()


class Tls:
    """Presents this process's certificate, and trusts the federation's authority alone."""

    def __init__(self, files: TlsFiles) -> None:
        self._context = context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_2_VERSION)
        try:
            context.load_verify_locations(files.authority)
            context.use_certificate_chain_file(files.certificate)
            context.use_privatekey_file(files.key)
            context.check_privatekey()
        except SSL.Error as error:
            raise files.unreadable(error) from error
        context.set_tls13_ciphersuites(CIPHERS)
        context.set_cipher_list(CIPHERS_OF_TLS_1_2)
        context.set_options(SSL.OP_CIPHER_SERVER_PREFERENCE | SSL.OP_NO_RENEGOTIATION)
        context.set_mode(SSL.MODE_RELEASE_BUFFERS)  # or an idle connection keeps 34 kB
        context.clear_mode(_lib.SSL_MODE_ENABLE_PARTIAL_WRITE)

    def calling(self, host: str) -> Session:
        connection = SSL.Connection(self._context)
        connection.set_verify(SSL.VERIFY_PEER)
        if not _is_address(host):
            connection.set_tlsext_host_name(host.encode("idna"))
        connection.set_connect_state()
        return Session(connection, host)

    def answering(self, *, mutual: bool = False) -> Session:
        """With `mutual`, only holders of one of the federation's certificates can connect."""
        connection = SSL.Connection(self._context)
        if mutual:
            connection.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
        connection.set_accept_state()
        return Session(connection)


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def _verify_host(connection: SSL.Connection, host: str) -> None:
    if _is_address(host):
        service_identity.pyopenssl.verify_ip_address(connection, host)
    else:
        service_identity.pyopenssl.verify_hostname(connection, host)
