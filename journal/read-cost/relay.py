"""CPU seconds a GB for one process to relay batches of 2 MiB between two loopback sockets.

python journal/read-cost/relay.py [CERTIFICATE KEY]
"""

import asyncio
import multiprocessing
import os
import socket
import ssl
import sys
import time

import uvloop

from cubelake.buffers import keep_freed_memory
from cubelake.transport.connection import PREFIX, Connection, Kind

BATCH, COUNT = 2 << 20, 400
TOTAL = COUNT * (PREFIX.size + BATCH)


def context(server, cipher):
    if not cipher:
        return None
    own = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    if server:
        own.load_cert_chain(*sys.argv[1:3])
    else:
        own.check_hostname, own.verify_mode = False, ssl.CERT_NONE
    if cipher != "default":
        own.maximum_version = ssl.TLSVersion.TLSv1_2
        own.set_ciphers(cipher)
    return own


def far_end(listener, cipher, sends):
    sock = listener.accept()[0]
    sock = context(True, cipher).wrap_socket(sock, True) if cipher else sock
    batch, left = bytearray(PREFIX.pack(Kind.REPLY, 0, 0, BATCH) + bytes(BATCH)), TOTAL
    while left:
        left -= (sock.sendall(batch) or len(batch)) if sends else sock.recv_into(batch)
    time.sleep(1)


def by_loop(source, sink, cipher, slice_bytes):
    async def relay():
        loop, batches = asyncio.get_running_loop(), asyncio.Queue()

        class End(Connection):
            def on_message(self, kind, call_id, head, body):
                batches.put_nowait(body)

        options = {"ssl": context(False, cipher), "server_hostname": "x" if cipher else None}
        await loop.create_connection(End, sock=source, **options)
        out, end = await loop.create_connection(End, sock=sink, **options)
        for _ in range(COUNT):
            body = await batches.get()
            out.write(bytes(PREFIX.size))
            for at in range(0, BATCH, slice_bytes):
                out.write(body[at : at + slice_bytes])
            await end.drain()
        while out.get_write_buffer_size():
            await asyncio.sleep(0.01)

    uvloop.run(relay())


def by_splice(source, sink, *_):
    import fcntl

    (reading, writing), left = os.pipe(), TOTAL
    fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 1 << 20)
    while left:
        left -= (held := os.splice(source.fileno(), writing, 1 << 20))
        while held:
            held -= os.splice(reading, sink.fileno(), held)


def by_blocking_copy(source, sink, cipher, _):
    if cipher:
        source, sink = (context(False, cipher).wrap_socket(each) for each in (source, sink))
    buffer, left = memoryview(bytearray(256 << 10)), TOTAL
    while left:
        left -= (count := source.recv_into(buffer))
        sink.sendall(buffer[:count])


def measure(relay, cipher=None, slice_bytes=BATCH):
    sockets, children = [], []
    for sends in (True, False):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            children.append(multiprocessing.Process(target=far_end, args=(listener, cipher, sends)))
            children[-1].start()
            sockets.append(socket.create_connection(listener.getsockname()))
    began = time.process_time()
    relay(*sockets, cipher, slice_bytes)
    seconds = (time.process_time() - began) / TOTAL * 1e9
    for child in children:
        child.terminate()
    print(f"{relay.__name__:17} {cipher or 'plain':14} {slice_bytes >> 10:5} KiB  {seconds:.2f}")


if __name__ == "__main__":
    measure(by_loop)
    keep_freed_memory()
    for way in (by_loop, by_blocking_copy, by_splice):
        measure(way)
    for suite in ("default", "ECDHE+AES128") if sys.argv[1:] else ():
        measure(by_blocking_copy, suite)
        for size in (BATCH, 256 << 10, 64 << 10):
            measure(by_loop, suite, size)
