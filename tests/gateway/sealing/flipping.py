"""Flips one bit at a stage of a node's work. Nodes load it as their `sitecustomize`.

A file named after the stage arms it. The first node that gets there deletes the file, and takes its
text for the seed.
"""

import os
import random
from pathlib import Path

from cubelake.node.service import DiskService
from cubelake.node.shards.building import _Job
from cubelake.node.shards.store import ShardStore
from cubelake.sealed.write.scratch import Scratch
from cubelake.transport import Reply

ARMED = Path(__file__).parent / "armed"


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


def in_bytes(stage, data):
    if drawn := draw(stage, len(data)):
        data = bytearray(data)
        data[drawn[0]] ^= drawn[1]
    return memoryview(data)


def around(owner):
    def wrap(wrapper):
        plain = getattr(owner, wrapper.__name__)
        setattr(owner, wrapper.__name__, lambda *arguments: wrapper(plain, *arguments))

    return wrap


@around(_Job)
def _build(plain, job):
    for entries, fds in zip(job._entries, job._fds, strict=True):
        for (_, _, offset, length, *_), fd in zip(entries.tolist(), fds.tolist(), strict=True):
            in_file("source", fd, offset, length)
    return plain(job)


@around(Scratch)
def append(plain, scratch, data, *parts):
    start = plain(scratch, data, *parts)
    in_file("scratch", scratch.fd, start, len(data))
    return start


@around(_Job)
async def make(plain, job):
    for path in ARMED.glob("* in a merge") if job._call.copy_from else ():
        path.rename(ARMED / path.name.split()[0])
    stripe, fd = await plain(job), job._body_file.fileno()
    in_file("proven", fd, 0, os.fstat(fd).st_size)
    return stripe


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
