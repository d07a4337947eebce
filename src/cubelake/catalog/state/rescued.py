"""Knows the fields that a rescue saved as files, whose project and expiry were lost.

It keeps the first eight bytes of each one's digest, sorted.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Flags


def with_digests(packed: bytes, digests: Iterable[bytes]) -> bytes:
    return np.union1d(np.frombuffer(packed, "<u8"), _codes(digests)).tobytes()


def are_among(packed: bytes, digests: Iterable[bytes]) -> Flags:
    known, codes = np.frombuffer(packed, "<u8"), _codes(digests)
    return known.searchsorted(codes, "right") > known.searchsorted(codes)


def _codes(digests: Iterable[bytes]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(one[:8] for one in digests), "<u8")
