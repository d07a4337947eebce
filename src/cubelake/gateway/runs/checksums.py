"""Compares bytes by their checksums with fields that are lost or expired, and so have no digest.

The catalog has no room for a digest of each field, and keeps one checksum for each step, and one
for each part of a step that several writers sent.

Where the checksum cannot tell, a lost field still has its key and its
expiry, and gives way to a correction. But it vouches for no bytes, and keeps no sound ones out.
"""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.view import View
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.calls import Place, Run
from cubelake.model.moments import Moment, Moments
from cubelake.model.slices import Address
from cubelake.runs.attempts import Senders
from cubelake.runs.orders import Version
from cubelake.transport import Call

MODULUS = 2**32 - 1
CodedKey = tuple[int, Moment]  # a variable's code, as orders have it
LOST = b"lost"  # in place of a digest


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


class CompareExpired(Call[list[tuple[CodedKey, Senders, Version, float]]]):
    """Asks for the attempts, versions and expiries of the site's fields that had these digests."""

    run: Run
    digests: list[tuple[CodedKey, bytes]]


def equal_to(
    view: View, default_name: str, digests: Mapping[CodedKey, bytes]
) -> Iterator[tuple[CodedKey, Place]]:
    """Yields the fields of each expired step for which all the digests are given, and fit."""
    if not digests:
        return
    moments, codes = Moments.of(sorted({at for _, at in digests})), view.variable_codes()
    for stream in view.streams_by_default_name(default_name).reaching(*moments.ends(), 0):
        steps, numbers = stream.steps_at(moments), stream.schema.variables.tolist()
        for step in steps[~stream.are_live(steps)].tolist():
            own = {(codes[n], stream.moment(step)): n for n in numbers if stream.address(n, step)}
            if 0 != stream.checksum(step) == checksum_of(map(digests.get, own)):
                shown = ((key, n) for key, n in own.items() if not stream.is_hidden(n, step))
                yield from ((key, Place(stream.name, step, n)) for key, n in shown)


class CompareLost(Call[list[tuple[Place, bool]]]):
    """Asks whether the site's lost fields had these digests. It answers for those that it can."""

    digests: list[tuple[Place, bytes]]
