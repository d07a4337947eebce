"""What a rescue leaves in the catalog.

Of the fields that it saved as files, whose project and expiry were lost, that is the first eight
bytes of each one's digest, sorted.
"""

from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake.catalog.state.hiding_codes import Ranges
from cubelake.model.arrays import Flags


class Overdue(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """See rules/releasing.py."""

    steps: dict[str, Ranges]  # by stream
    volumes: frozenset[int]  # and stripes, that have not been found
    until: float  # the expiry that the rescue gave the steps


def with_digests(packed: bytes, digests: Iterable[bytes]) -> bytes:
    return np.union1d(np.frombuffer(packed, "<u8"), _codes(digests)).tobytes()


def are_among(packed: bytes, digests: Iterable[bytes]) -> Flags:
    known, codes = np.frombuffer(packed, "<u8"), _codes(digests)
    return known.searchsorted(codes, "right") > known.searchsorted(codes)


def _codes(digests: Iterable[bytes]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(one[:8] for one in digests), "<u8")
