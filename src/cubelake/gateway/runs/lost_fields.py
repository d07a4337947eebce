"""Compares bytes with a field that its site has lost, and whose digest went with it.

Only the checksum of its step can tell. Where that cannot, the field still has its key and its
expiry, and gives way to a correction. But it vouches for no bytes, and keeps no sound ones out.
"""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.state.indexed import Saved
from cubelake.gateway.federation.asking import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.calls import Place
from cubelake.gateway.runs.checksums import compare_lost
from cubelake.transport import Call
from cubelake.transport.server import Handlers

LOST = b"lost"  # in place of a digest


class CompareLost(Call[list[tuple[Place, bool]]]):
    """Asks whether the site's lost fields had these digests. It answers for those that it can."""

    digests: list[tuple[Place, bytes]]


async def are_same(asker: Asker, site: str, digests: dict[Place, bytes]) -> dict[Place, bool]:
    """Returns whether each lost field at the site had its digest, where that is known."""
    if not digests:
        return {}
    return dict(await asker.ask(site, CompareLost([*digests.items()]), len(digests) / 1e4))


class LostFields:
    def __init__(self, catalog: Replica, reader: FieldReader) -> None:
        self._catalog, self._reader = catalog, reader
        self.handlers: Handlers = {CompareLost: self._compare}

    async def _compare(self, call: CompareLost, body: memoryview) -> list[tuple[Place, bool]]:
        with self._catalog.pinned():
            view, digests = await self._catalog.current(), dict(call.digests)
            lost = {
                place: Saved(stream, place.sequence, address)
                for place in digests
                if (stream := view.stream(place.stream))
                and (address := stream.address(place.variable, place.sequence))
            }
            sent = {one.address: digests[place] for place, one in lost.items()}
            known = await compare_lost(self._reader, [*lost.values()], sent)
        return [(place, known[one.address]) for place, one in lost.items() if one.address in known]
