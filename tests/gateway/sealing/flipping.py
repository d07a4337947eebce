"""Flips one bit at a stage of a node's work. Nodes load it as their `sitecustomize`.

A file named after the stage arms it. The first node that gets there deletes the file, and takes its
text for the seed.
"""

import ctypes
import os
import random
from pathlib import Path

from cubelake.kernel.layers import Layer
from cubelake.node.service import DiskService
from cubelake.node.shards.building import _Job
from cubelake.node.shards.sending import ShardSender
from cubelake.node.shards.store import ShardStore
from cubelake.sealed.write import cubes
from cubelake.sealed.write.scratch import Scratch
from cubelake.transport import Reply

ARMED = Path(__file__).parent / "armed"
LAST_SCRATCH = {}  # by its file
cubes.LARGE_BYTES = 0  # so that these small fields are read ahead as well


def draw(stage, size):
    """Returns a byte's place and a mask, if the stage is armed."""
    try:
        dice = random.Random((ARMED / stage).read_text())
        place = dice.randrange(size), 1 << dice.randrange(8)
        (ARMED / stage).unlink()
    except (FileNotFoundError, ValueError):
        return None
    return place


def in_file(stage, fd, start, size):
    if drawn := draw(stage, size):
        at = start + drawn[0]
        os.pwrite(fd, bytes([os.pread(fd, 1, at)[0] ^ drawn[1]]), at)
        os.fsync(fd)


def in_memory(stage, view):
    if drawn := draw(stage, len(view)):
        view[drawn[0]] ^= drawn[1]


def in_bytes(stage, data):
    if drawn := draw(stage, len(data)):
        data = bytearray(data)
        data[drawn[0]] ^= drawn[1]
    return memoryview(data)


def around(owner):
    def wrap(wrapper):
        plain = getattr(owner, wrapper.__name__)
        setattr(owner, wrapper.__name__, lambda *given, **named: wrapper(plain, *given, **named))

    return wrap


@around(_Job)
def _build(plain, job, spare):
    for entries, fds in zip(job._entries, job._fds, strict=True):
        for (_, _, offset, length, *_), fd in zip(entries.tolist(), fds.tolist(), strict=True):
            in_file("source", fd, offset, length)
    return plain(job, spare)


@around(Scratch)
def append(plain, scratch, data, **where):
    used = scratch.tell()[1]
    start = plain(scratch, data, **where)
    if kept := scratch._memory[used : scratch.tell()[1]]:
        in_memory("memory", kept)
    else:
        in_file("scratch", scratch.fd, start, len(data))
    LAST_SCRATCH[scratch.fd] = scratch
    return start


@around(Scratch)
def __init__(plain, scratch, fd, memory, *rest, **named):
    """Only a job that is short of memory uses its scratch file."""
    is_short = any((ARMED / stage).exists() for stage in ("scratch", "proven"))
    plain(scratch, fd, memory[:0] if is_short else memory, *rest, **named)


@around(Layer)
def read(plain, layer, fields, start, stop, windows):
    """The first read fills the windows, and the second finds one of them spoiled."""
    plain(layer, fields, start, stop, windows)
    if len(windows) and (drawn := draw("read-ahead", int(fields.message_lengths[0]) // 4)):
        _, address, _, _, first, _ = windows[0, 0].tolist()
        middle = int(fields.offsets[0] + fields.message_lengths[0] // 2)
        ctypes.c_uint8.from_address(address + middle - first + drawn[0]).value ^= drawn[1]
    return plain(layer, fields, start, stop, windows)


@around(_Job)
async def make(plain, job, spare):
    for path in ARMED.glob("* in a merge") if job._call.copy_from else ():
        path.rename(ARMED / path.name.split()[0])
    stripe, fd = await plain(job, spare), job._body_file.fileno()
    in_file("proven", fd, 0, os.fstat(fd).st_size)
    in_memory("proven-memory", LAST_SCRATCH[fd]._memory[: LAST_SCRATCH[fd].tell()[1]])
    return stripe


@around(ShardSender)
def _send_window(plain, sender, infos, body_at, offset, windows):
    in_memory("window", windows[0].data)
    return plain(sender, infos, body_at, offset, windows)


@around(ShardStore)
def put(plain, store, info, body_at, first, data, sums):
    plain(store, info, body_at, first, in_bytes("put", data), sums)


@around(ShardStore)
def sync_draft(plain, store, info, head):
    draft = plain(store, info, in_bytes("sent-head", head))
    in_file("draft", draft.fd, draft.body_at, os.fstat(draft.fd).st_size - draft.body_at)
    return draft


@around(ShardStore)
def serve(plain, store, call):
    reply = plain(store, call)
    return Reply(reply.value, [in_bytes("served", b"".join(reply.buffers))])


@around(DiskService)
def _fetch_head(plain, node, call, body):
    reply = plain(node, call, body)
    return Reply(reply.value, [in_bytes("served-head", reply.body)])
