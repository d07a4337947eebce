"""Finds this site's fields that have the bytes which a restart carries. It asks no other site."""

import itertools
from collections.abc import Iterable
from typing import NamedTuple

from cubelake.catalog.records import Learn
from cubelake.catalog.runs.overtaking import Comparison
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.state.stream import EXPIRED
from cubelake.catalog.view import View
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.calls import Place
from cubelake.gateway.runs.selecting import selections_of
from cubelake.runs.fingerprints import fingerprint
from cubelake.runs.record import FieldSelection, RunRecord

FIELDS_A_CALL = 5000


class Verdicts(NamedTuple):
    same: tuple[FieldSelection, ...]
    different: tuple[FieldSelection, ...]  # or lost
    matched: frozenset[int]  # the fingerprints of the first


async def judged(view: View, reader: FieldReader, news: RunRecord) -> Learn:
    """Returns the record by which the site takes the news."""
    same, different, _ = await compare(view, reader, view.comparisons_for_news(news))
    return Learn(news, same, different=different)


async def compare(view: View, reader: FieldReader, due: Iterable[Comparison]) -> Verdicts:
    same, different = dict[Place, int](), set[Place]()
    for carried, fields in due:
        for place, own in (await fingerprints_of(view, reader, fields)).items():
            if own is not None and own in carried:
                same[place] = own
            else:
                different.add(place)
    return Verdicts(
        selections_of(same), selections_of(different - same.keys()), frozenset(same.values())
    )


async def fingerprints_of(
    view: View, reader: FieldReader, selections: list[FieldSelection]
) -> dict[Place, int | None]:
    """A field that is lost, or expires meanwhile, has none."""
    found = dict[Place, int | None]()
    fields = (
        (stream, Place(one.stream, sequence, number))
        for one, stream in [(one, view.stream_of(one)) for one in selections]
        for sequence in sequences_in(one.steps).tolist()
        for number in sorted(one.variables or ())
    )
    while batch := list(itertools.islice(fields, FIELDS_A_CALL)):
        found |= dict.fromkeys(place for _, place in batch)
        live = [
            (place, stream.moment(place.sequence), address)
            for stream, place in batch
            if stream.expiry(place.sequence) != EXPIRED
            and (address := stream.address(place.variable, place.sequence))
        ]
        digests = await reader.digests([address for *_, address in live])
        for (place, moment, _), digest in zip(live, digests, strict=True):
            if digest:
                found[place] = fingerprint(view.variable(place.variable), moment, digest)
    return found
