"""Tells whether fields that are sent again are the lost ones, whose digests went with them.

The catalog has no room for a digest of each field, and keeps one checksum for each step, and one
for each part of a step that several writers sent.
"""

from collections.abc import Iterable, Mapping

import numpy as np

from cubelake.catalog.state.indexed import Saved
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.model.slices import Address

MODULUS = 2**32 - 1


def checksum_of(digests: Iterable[bytes | None]) -> int:
    """Returns 0 if any digest is unknown. Their order does not matter."""
    given = list(digests)
    if not all(given):
        return 0
    return int(np.frombuffer(b"".join(filter(None, given)), "<u4").sum()) % MODULUS + 1


async def compare_lost(
    reader: FieldReader, lost: list[Saved], sent: Mapping[Address, bytes | None]
) -> dict[Address, bool]:
    """Returns whether each lost field has the digest that was sent for it, where that is known.

    It is if the whole step's checksum agrees. For that, all that the step has lost must be sent.
    """
    steps = {(one.stream.name, one.sequence): one for one in lost}.values()
    checked = [
        (own, _addresses(one)) for one in steps if (own := one.stream.checksum(one.sequence))
    ]
    others = [address for _, own in checked for address in own if address not in sent]
    digests = {**dict(zip(others, await reader.digests(others), strict=True)), **sent}
    return {
        address: found == saved
        for saved, own in checked
        if (found := checksum_of(map(digests.__getitem__, own)))
        for address in own
        if address in sent
    }


def _addresses(step: Saved) -> list[Address]:
    variables = step.stream.schema.variables.tolist()
    return list(filter(None, (step.stream.address(number, step.sequence) for number in variables)))
