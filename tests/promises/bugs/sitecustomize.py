"""On a server's PYTHONPATH, plants the bugs that $PLANTED_BUGS names. The product has no hooks."""

import os
import sys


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
    for name in os.environ["PLANTED_BUGS"].split():
        if name not in globals():
            from checks.promises.bugs import BUGS

            globals().update(BUGS)
        globals()[name]()
