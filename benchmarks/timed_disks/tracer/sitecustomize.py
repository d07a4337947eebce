"""Runs in each server of benchmarks.timed_disks, whose variables TIMED_DISKS_* it reads.

Each byte of ingest and upkeep costs its disk as many as a true-size field has for it. The rest is
ballast, in transfers of 4 MiB, which is labelled with its cause. Requests' turns are logged.
A closed volume waits for its seal for as many seconds as the file `late` says.
"""

import fcntl
import os
import struct
import sys
import time
from collections import Counter
from contextvars import ContextVar
from pathlib import Path

COPIES, WRITE, READ_BACK, READ, SCRUB, OTHER = range(6)  # as CAUSES in disks.py
BY_CALL = {"AppendFields": COPIES, "AppendDeposit": COPIES, "PutShard": WRITE}
BY_CALL |= {"FinishShard": READ_BACK, "InspectShard": READ_BACK}
BY_CALL |= {"BuildStripe": READ, "Fetch": READ, "ReadShards": READ}
cause = ContextVar("cause", default=OTHER)


def wrap(owner, name):
    """Decorates a method's replacement, which is given the method first."""

    def put_in_place(new):
        old = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **named: new(old, *arguments, **named))

    return put_in_place


def label_work(hard):
    from cubelake.node.service import DiskService
    from cubelake.node.shards.store import ShardStore
    from cubelake.node.storage.sharing import DiskContext
    from cubelake.node.upkeep import DiskUpkeep
    from cubelake.scheduling.disk_queue import DiskQueue

    @wrap(DiskService, "__init__")
    def number_its_queue(old, service, commons, section, *rest):
        old(service, commons, section, *rest)
        service.context.queue.number = int(Path(section.data).parent.name.removeprefix("disk-"))

    @wrap(DiskContext, "enter")
    def note_call(old, context, call=None):
        cause.set(BY_CALL.get(type(call).__name__, OTHER))
        old(context, call)

    @wrap(ShardStore, "put")
    def note_own_shard(old, *arguments):
        token = cause.set(WRITE)
        try:
            return old(*arguments)
        finally:
            cause.reset(token)

    scrub, measured = DiskUpkeep.scrub, DiskQueue.seconds_a_read.fget

    async def note_scrub(upkeep):
        cause.set(SCRUB)
        await scrub(upkeep)

    # `abandon_after` is short here, so that runs merge. A slow seal must not lose its drafts.
    ShardStore.discard_idle_drafts = lambda store, seen: seen
    # The archive is loaded before the disks take time, and must be placed as on hard disks.
    DiskUpkeep.scrub, DiskQueue.number = note_scrub, hard
    DiskQueue.seconds_a_read = property(
        lambda queue: 1 / 150 if queue.number < hard else min(measured(queue), 2e-4)
    )


def enlarge_upkeep(top, hard, scale):
    from cubelake.runtime import runtime
    from cubelake.scheduling import disk_queue
    from cubelake.scheduling.disk_queue import TRANSFER_BYTES, DiskQueue, disk_user

    log = os.open(top / "turns", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    ballast, switch = os.open(top / "fuse/ballast", os.O_RDONLY), str(top / "enlarged")
    enter, owed, system = DiskQueue.enter, Counter(), type(runtime())

    def is_enlarged(user):
        return user and user.name.startswith(" ") and os.path.exists(switch)

    def add_ballast(user, size):
        number, key = user.queue.number, (user, cause.get())
        owed[key] += scale * size
        while owed[key] >= TRANSFER_BYTES:
            owed[key] -= TRANSFER_BYTES
            free = disk_queue.DiskTurn(None, 1, 0)
            with enter(user.queue, user, 1, TRANSFER_BYTES) if number < hard else free:
                os.pread(ballast, 1, cause.get() << 40 | number << 32 | TRANSFER_BYTES)

    @wrap(DiskQueue, "enter")
    def charge_or_log(old, queue, user, reads, size):
        if is_enlarged(user):
            add_ballast(user, size // reads)
            return old(queue, user, 1, size // reads)
        turn = old(queue, user, reads, size)
        row = time.monotonic(), queue.number, turn.reads, size * turn.reads // reads
        os.write(log, struct.pack("diiq", *row))
        return turn

    @wrap(system, "pwrite")
    def charge_buffered_write(old, own, fd, data, offset):
        """Such a write takes no turn, but one of true size would be direct."""
        size, user = old(own, fd, data, offset), disk_user.get()
        if size > 8192 and is_enlarged(user) and not fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_DIRECT:
            add_ballast(user, size)
        return size

    @wrap(system, "read_cached")
    def miss_the_cache(old, *arguments):
        return 0 if is_enlarged(disk_user.get()) else old(*arguments)


def hold_seals_back(late):
    from cubelake.gateway.upkeep.sealing.sealer import Sealer

    first_seen = {}

    @wrap(Sealer, "_closed_volumes")
    def overdue(old, sealer):
        wait, now = float(late.read_text() or 0), time.monotonic()
        return (
            one for one in old(sealer) if now >= first_seen.setdefault(one[1].number, now) + wait
        )


if "TIMED_DISKS_TOP" in os.environ and "serve" in sys.orig_argv:
    TOP, HARD = Path(os.environ["TIMED_DISKS_TOP"]), int(os.environ["TIMED_DISKS_HARD"])
    label_work(HARD)
    enlarge_upkeep(TOP, HARD, int(os.environ["TIMED_DISKS_SCALE"]))
    hold_seals_back(TOP / "late")
