"""Reads the digests of this site's fields whose keys a higher attempt takes."""

from collections.abc import Iterable, Iterator

from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.state.stream import EXPIRED
from cubelake.catalog.view import View
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import Key, Place
from cubelake.simulations.record import FieldSelection


def fields_in(view: View, selections: list[FieldSelection]) -> Iterator[tuple[Place, Key]]:
    """It reads the catalog at once, so the result may be used up while that changes."""
    steps = [sequences_in(one.steps) for one in selections]
    moments = [view.stream_of(one).moments(own) for one, own in zip(selections, steps, strict=True)]
    return (
        (Place(one.stream, sequence, number), (number, at))
        for one, own, times in zip(selections, steps, moments, strict=True)
        for sequence, at in zip(own.tolist(), times.pairs(), strict=True)
        for number in sorted(one.variables or ())
    )


async def digests_at(
    view: View, reader: FieldReader, places: Iterable[Place]
) -> dict[Place, bytes]:
    """Reads withdrawn fields too, and leaves out those that are lost or have expired."""
    addresses = {
        one: address
        for one in places
        if (stream := view.stream(one.stream))
        and stream.expiry(one.sequence) != EXPIRED
        and (address := stream.address(one.variable, one.sequence))
    }
    digests = await reader.digests([*addresses.values()])
    return {place: own for place, own in zip(addresses, digests, strict=True) if own}
