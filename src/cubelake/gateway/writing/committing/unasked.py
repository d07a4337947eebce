"""Notes what a silent site must know of a numbered upload's bytes when it returns."""

from msgspec.structs import replace

from cubelake.catalog.records import AddFacts
from cubelake.catalog.view import View
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import Key, Run
from cubelake.gateway.simulations.contested import digests_at, fields_in
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.gateway.writing.fields import UploadedField, digests_of
from cubelake.model.moments import Moments
from cubelake.simulations import attempts, kept_digests
from cubelake.simulations.attempts import Attempt, Claims, claims_in
from cubelake.simulations.ranking import Ranking
from cubelake.simulations.record import FieldSelection, RunRecord


async def with_digests(
    view: View, reader: FieldReader, facts: list[AddFacts], runs: dict[Run, list[UploadedField]]
) -> list[AddFacts]:
    """Adds the digests of the claimed fields, and says which of this site's have the same."""
    noted, room = [], kept_digests.MOST_OF_AN_UPLOAD
    for added in facts:
        claims = attempts.replacing(claims_in(added.facts.claims))
        if view.format < 5 or not claims["rank"].any():
            noted.append(added)
            continue
        attempt, fields = Attempt.of(claims[0]), _claimed(view, added.facts, claims, runs)
        digests = zip(fields, await digests_of(reader, fields), strict=True)
        sent = {one.key: digest for one, digest in digests if digest}
        identities = {number: view.variable(number).identity for number in {n for n, _ in sent}}
        kept = [
            (kept_digests.label_of(identities[number], moment, attempt), digest)
            for (number, moment), digest in [*sent.items()][:room]
        ]
        room -= len(kept)
        same = await _same_here(view, reader, added.facts, sent)
        noted.append(replace(added, same=same, digests=kept_digests.pack(kept)))
    return noted


def _claimed(
    view: View, facts: RunRecord, claims: Claims, runs: dict[Run, list[UploadedField]]
) -> list[UploadedField]:
    scopes, claimed = view.record(facts.run).scopes | facts.scopes, []
    for run, fields in runs.items():
        if run.of_record == facts.run and attempts.is_in_forecast(claims, run.base).any():
            places = {moment: at for at, moment in enumerate(sorted({f.moment for f in fields}))}
            ranking = Ranking(claims, scopes, Moments.of(places))
            ranks = {n: ranking.of(view.variable(n)) for n in {one.variable for one in fields}}
            claimed += [one for one in fields if ranks[one.variable][places[one.moment]] > 0]
    return claimed


async def _same_here(
    view: View, reader: FieldReader, facts: RunRecord, sent: dict[Key, bytes]
) -> tuple[FieldSelection, ...]:
    """An upload's bytes are compared only with the readable fields, and not with withdrawn ones."""
    keys = dict(fields_in(view, [own for one in view.contested_here(facts) for own in one.fields]))
    digests = await digests_at(view, reader, keys)
    return selections_of(place for place, own in digests.items() if own == sent.get(keys[place]))
