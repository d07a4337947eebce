"""It uses private parts of pyOpenSSL, so a new release could undo any of this."""

import contextlib
import random
import socket
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from cubelake.local import LocalCluster
from cubelake.transport import Credentials
from tests.properties import ROUNDS
from tests.tls_socket import TlsSocket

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


@pytest.mark.parametrize("seed", range(4))
def test_any_damage_and_any_division_give_a_true_start_of_what_was_sent(tmp_path, seed):
    """Run it under the address sanitizer too: see docs/kernel.md."""
    rng = random.Random(seed)
    tls = Credentials.of(LocalCluster(tmp_path).configure(tls=True).config, "orca-node-1").tls
    for _ in range(ROUNDS):
        sender, receiver = shaken_pair(tls)
        sizes = rng.choices(
            [0, 1, 40, 16_383, 16_384, 16_385, 245_760, 300_000], k=rng.randrange(6)
        )
        parts = tuple(map(rng.randbytes, sizes))
        wire, sent = records_of(sender, parts), b"".join(parts)
        arrived = damaged(wire, rng) if rng.random() < 0.8 else wire
        got = received(receiver, arrived, rng)
        assert got == sent[: len(got)] and (got == sent) >= (arrived == wire)


def shaken_pair(tls):
    one, other = tls.calling("127.0.0.1"), tls.answering()
    while not all([one.shake_hands(other.outgoing()), other.shake_hands(one.outgoing())]):
        pass
    return one, other


def records_of(session, parts):
    """Through a socket that keeps filling up."""
    wire, (near, far) = bytearray(), socket.socketpair()
    with near, far:
        near.setblocking(False), far.setblocking(False)
        rest = b"".join(parts)
        while rest:
            count, refused = session.send(near.fileno(), parts, 0.0)
            with contextlib.suppress(BlockingIOError):
                while True:
                    wire += far.recv(1 << 20)
            wire += refused
            parts = (rest := rest[count:],)
    return bytes(wire)


def damaged(wire, rng):
    """Often at a record's header."""
    at = rng.choice([rng.randrange(5), 16_406 + rng.randrange(5), rng.randrange(len(wire) + 1)])
    junk = rng.choice([b"", b"\xff" * 4, rng.randbytes(rng.randrange(50)), wire[:16_406]])
    return wire[:at] + junk + wire[at + rng.choice([0, len(junk), 16_406, len(wire)]) :]


def received(session, wire, rng):
    """Into rooms of any size, from the socket or from memory."""
    got, (near, far) = b"", socket.socketpair()
    with near, far:
        far.setblocking(False)
        while True:
            size, room = rng.choice([1, 5, 16_406, 60_000]), bytearray(rng.choice([1, 999, 70_000]))
            piece, wire = wire[:size], wire[size:]
            with contextlib.suppress(BlockingIOError):
                piece = far.recv(1 << 20) + piece
            if rng.random() < 0.5:
                count, ended = session.decrypt(piece, memoryview(room))
            else:
                near.sendall(piece[:60_000])
                wire = piece[60_000:] + wire
                count, ended = session.receive(far.fileno(), memoryview(room), 0.001)
            got += room[:count]
            if ended or not (piece or count):
                return got
