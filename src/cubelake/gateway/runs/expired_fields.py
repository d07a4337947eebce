"""Compares bytes with fields that expired before they could be compared, by their checksums."""

from collections.abc import Iterator, Mapping

from cubelake.catalog.view import View
from cubelake.gateway.runs.calls import Place, Run
from cubelake.gateway.runs.checksums import checksum_of
from cubelake.model.moments import Moment, Moments
from cubelake.runs.attempts import Senders
from cubelake.runs.versions import Version
from cubelake.transport import Call

CodedKey = tuple[int, Moment]  # a variable's code, as orders have it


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
