"""Numbers that stand for a field's key and bytes at every site. A restart carries them."""

from collections.abc import Iterable

import msgspec
import numpy as np
import xxhash

from cubelake.model.arrays import Flags
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments

MOST_CARRIED = 50_000  # so that a restart's entry fits in the catalog's store
_FIELD_BITS = 44  # The bits above them follow from the moment alone.


def fingerprint(variable: Variable, moment: Moment, digest: bytes) -> int:
    of_field = _hash((variable.identity, moment, digest)) % 2**_FIELD_BITS
    return _hash(moment) >> _FIELD_BITS << _FIELD_BITS | of_field


def may_be_among(fingerprints: Iterable[int], moments: Moments) -> Flags:
    """Rules out most steps, so that a site need not read the digests of a whole range."""
    known = {one >> _FIELD_BITS for one in fingerprints}
    return np.array([_hash(moment) >> _FIELD_BITS in known for moment in moments.pairs()], bool)


def _hash(value: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(value))
