"""It uses private parts of pyOpenSSL, so a new release could undo any of this."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from cubelake.local import LocalCluster
from cubelake.security.sessions import TlsSocket
from cubelake.transport import Credentials

BODY = bytes(range(256)) * 80  # two records


@contextlib.contextmanager
def connected(folder):
    config = LocalCluster(folder).configure(tls=True).config
    tls = Credentials.of(config, "orca-node-1").tls
    near, far = socket.socketpair()
    with far, ThreadPoolExecutor(1) as thread, near:
        server, client = TlsSocket(tls.answering(), far), TlsSocket(tls.calling("127.0.0.1"), near)
        shaken = thread.submit(server.shake_hands)
        client.shake_hands()
        shaken.result()
        yield client, server, near, far


@pytest.mark.parametrize("harm", ["none", "cut", "changed"])
def test_a_body_arrives_whole_or_not_at_all(tmp_path, harm):
    with connected(tmp_path) as (client, server, near, far):
        client.sendall(BODY)
        wire, room = far.recv(1 << 16), memoryview(bytearray(len(BODY)))
        assert BODY[:32] not in wire
        ending = {"none": wire[-1:], "cut": b"", "changed": bytes([wire[-1] ^ 1])}[harm]
        near.sendall(wire[:-1] + ending)
        near.shutdown(socket.SHUT_WR)
        if harm == "none":
            assert server.recv_into(room) == len(BODY) and room == BODY
        else:
            with pytest.raises(ConnectionError):
                server.recv_into(room)


def test_an_expired_certificate_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("cubelake.security.certificates.PROCESS_LIFETIME", timedelta(hours=-1))
    with pytest.raises(ConnectionError, match="verify failed"), connected(tmp_path):
        pass
