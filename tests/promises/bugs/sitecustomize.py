"""On a server's PYTHONPATH, plants the bug that $PLANTED_BUG names. The product has no hooks."""

import contextvars
import os
import sys


def expire_kept_steps_early():
    """The receipt states two hours, and the janitor waits for a few seconds."""
    from cubelake.catalog.state.stream import Stream

    expire = Stream.expire
    Stream.expire = lambda stream, now: expire(stream, now + 7200)


def misround_decoded_fields():
    """The last bit of values that nodes decode with ecCodes."""
    import numpy as np

    from cubelake import kernel

    float_tile = kernel.float_tile
    kernel.float_tile = lambda values: float_tile(np.nextafter(values, np.inf))


def spoil_large_fields():
    """One bit of the reference value, before any checksum, in a field sent straight to a node."""
    from cubelake.node.copies.deposits import Deposits

    take = Deposits._take

    async def spoil(self, call, message, ticket=b""):
        spoilt, at = bytearray(message), 16
        while spoilt[at + 4] != 5:
            at += int.from_bytes(spoilt[at : at + 4])
        spoilt[at + 14] ^= 1
        await take(self, call, memoryview(spoilt), ticket)

    Deposits._take = spoil


def read_a_stale_catalog():
    """A request trusts what its gateway last heard, and does not ask the catalog."""
    from cubelake.catalog.log.replica import Replica
    from cubelake.gateway.reading.site_reads import SiteReads

    reading = contextvars.ContextVar("reading", default=False)
    open_share, current = SiteReads._open, Replica.current

    async def open_hastily(*arguments):
        reading.set(True)
        return await open_share(*arguments)

    async def current_unless_reading(catalog):
        return catalog.view if reading.get() else await current(catalog)

    SiteReads._open, Replica.current = open_hastily, current_unless_reading


def repeat_an_event():
    """A subscriber that resumes hears its last step again. The Python client hides this."""
    from cubelake.gateway.following.follower import Follower

    poll = Follower.poll

    async def from_one_earlier(follower, after, *rest):
        return await poll(follower, max(0, after - 1) if isinstance(after, int) else after, *rest)

    Follower.poll = from_one_earlier


def keep_quiet_about_lost_sites():
    from cubelake import query

    judge = query.judge

    def judge_leniently(*arguments, **options):
        verdict = judge(*arguments, **options)
        verdict.missing[:] = [gap for gap in verdict.missing if gap.reason != "unreachable"]
        return verdict

    query.judge = judge_leniently


def prefer_the_first_grid():
    from cubelake.query.completeness import verdict

    verdict.settle_soft_keys = lambda holdings, *_: holdings[:1]


def keep_remains_of_deleted_files():
    """Half a megabyte of noise for each deleted volume, and each table and shard."""
    from pathlib import Path

    unlink = os.unlink

    def unlink_badly(path, **options):
        if str(path).endswith(".data") and os.path.exists(path):
            Path(path).parents[1].joinpath(Path(path).name).write_bytes(os.urandom(1 << 19))
        if Path(path).suffix not in (".table", ".shard"):
            unlink(path, **options)

    os.unlink = unlink_badly


if "serve" in sys.orig_argv:
    if (name := os.environ["PLANTED_BUG"]) in globals():
        globals()[name]()
    else:
        from checks.promises.bugs import BUGS

        BUGS[name]()
