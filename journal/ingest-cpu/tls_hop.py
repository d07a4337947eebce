"""CPU seconds a GB at each end of a hop, for each way to encrypt. Arguments: a PEM and its key."""

import contextlib
import ctypes
import os
import socket
import ssl
import sys
import time
from pathlib import Path

import numpy as np
from cryptography.hazmat.bindings._rust import _openssl
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from OpenSSL import SSL

SIZE, BATCH, ROUNDS = 100 << 20, 256 << 10, 10
WAYS = ("plain", "ssl", "pyopenssl", "c-socket", "c-memory", "own-frames")
LOOPS = ctypes.CDLL(Path(__file__).with_suffix(".so"))
ffi, lib = _openssl.ffi, _openssl.lib


def address(pointer):
    return ctypes.c_void_p(int(ffi.cast("uintptr_t", pointer)))


def fill(sock, room, most=SIZE):
    while room:
        room = room[sock.recv_into(room, min(len(room), most)) :]


def own_frames(sock, receives, body):
    """With a fixed key and nonce: only for timing."""
    cipher, frame = AESGCM(bytes(32)), memoryview(bytearray(BATCH + 16))
    for at in range(0, SIZE, BATCH):
        if receives:
            fill(sock, frame)
            cipher.decrypt_into(bytes(12), frame, None, body[at : at + BATCH])
        else:
            cipher.encrypt_into(bytes(12), body[at : at + BATCH], None, frame)
            sock.sendall(frame)


def pyopenssl(sock, receives, in_memory):
    context = SSL.Context(SSL.TLS_METHOD)
    context.use_certificate_file(sys.argv[1])
    context.use_privatekey_file(sys.argv[2])
    context.clear_mode(lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
    connection = SSL.Connection(context, None if in_memory else sock)
    (connection.set_accept_state if receives else connection.set_connect_state)()
    while True:
        try:
            try:
                connection.do_handshake()
                return connection
            finally:
                if in_memory:
                    with contextlib.suppress(SSL.WantReadError):
                        sock.sendall(connection.bio_read(BATCH))
        except SSL.WantReadError:
            connection.bio_write(sock.recv(BATCH))


def transfer(sock, way, receives, body):
    if way == "own-frames":
        return lambda: own_frames(sock, receives, body.data)
    if way == "ssl":
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if receives else ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(*sys.argv[1:])
        sock = context.wrap_socket(sock.dup(), receives)
    elif way != "plain":
        fd, sock = sock.fileno(), pyopenssl(sock, receives, way == "c-memory")
    if not way.startswith("c-"):
        most = 1 << 14 if way == "pyopenssl" else SIZE
        return lambda: fill(sock, body.data, most) if receives else sock.sendall(body.data)
    names = ("SSL_read", "BIO_write") if receives else ("SSL_write", "BIO_read")
    functions = [address(ffi.addressof(lib, name)) for name in names]
    bio = address(sock._into_ssl if receives else sock._from_ssl) if way == "c-memory" else None
    loop, size = LOOPS.receive_all if receives else LOOPS.send_all, ctypes.c_long(SIZE)
    return lambda: loop(*functions, address(sock._ssl), bio, fd, body.ctypes, size, BATCH)


def run_end(sock, way, receives):
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    move = transfer(sock, way, receives, np.ones(SIZE, np.uint8))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    began = time.process_time()
    for _ in range(ROUNDS):
        move()
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
    seconds = (time.process_time() - began) / SIZE / ROUNDS * 1e9
    os.write(1, f"{way}, {'receiver' if receives else 'sender'}: {seconds:.2f}\n".encode())
    time.sleep(0.5)


for way in WAYS:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if not (sender := os.fork()):
            run_end(socket.create_connection(listener.getsockname()), way, receives=False)
            os._exit(0)
        run_end(listener.accept()[0], way, receives=True)
        os.waitpid(sender, 0)
