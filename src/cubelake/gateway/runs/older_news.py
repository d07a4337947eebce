"""Compares fields with those of an upload from before format 6, whose claims may hide them."""

import itertools
from collections import defaultdict

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.migrations.findings import Contest, digests_brought
from cubelake.catalog.records import LearnOlder
from cubelake.catalog.view import View
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.calls import Compare, Place, Run, Span
from cubelake.gateway.runs.comparing import comparison_of
from cubelake.gateway.runs.selecting import selections_of
from cubelake.gateway.runs.sparing import FIELDS_A_CALL, fingerprints_of
from cubelake.model.moments import Moments
from cubelake.runs.attempts import Attempt
from cubelake.runs.fingerprints import fingerprint
from cubelake.runs.record import RunName, RunRecord
from cubelake.runtime import runtime
from cubelake.transport import Call


class Brought(Call[dict[int, bytes]]):
    """Asks for the digests that an attempt brought to a site, by their places among the fields."""

    site: str
    attempt: Attempt
    fields: Compare


async def answer(
    catalog: Replica, asker: Asker, call: Brought, body: memoryview
) -> dict[int, bytes]:
    """The digests that the site has kept outlast the fields, which may have been withdrawn."""
    asked = call.fields
    readable = (await asker.ask(call.site, asked)).digests
    identities = (asked.variables[at].identity for at in np.frombuffer(asked.which, "<i8").tolist())
    keys = [*zip(identities, Moments.unpack(asked.moments).pairs(), strict=True)]
    kept = catalog.view.kept_digests(asked.span.run.name)
    return readable | digests_brought(kept, call.attempt, keys)


async def judged(view: View, reader: FieldReader, asker: Asker, news: RunRecord) -> LearnOlder:
    """Raises Unavailable if an uploading site is silent."""
    verdicts = defaultdict[bool | None, set[Place]](set)  # by whether they are the same
    for contest in view.contested_by(news):
        fields = iter((await fingerprints_of(view, reader, contest.fields)).items())
        while own := dict(itertools.islice(fields, FIELDS_A_CALL)):
            theirs = await _brought(view, asker, news.run, contest, [*own])
            for place, one in own.items():
                verdicts[one == theirs[place] if one and place in theirs else None].add(place)
    same = selections_of(verdicts[True] - verdicts[None] - verdicts[False])
    uncompared = selections_of(verdicts[None] - verdicts[False])
    return LearnOlder(news, same, uncompared, selections_of(verdicts[False]), runtime().wall_time())


async def _brought(
    view: View, asker: Asker, run: RunName, contest: Contest, places: list[Place]
) -> dict[Place, int]:
    """Returns the fingerprints of what the upload had for these fields' keys."""
    streams = {one: stream for one in places if (stream := view.stream(one.stream))}
    if not streams or contest.site not in asker.others:  # It has been removed.
        return {}
    places, keys = [*streams], [(p.variable, own.moment(p.sequence)) for p, own in streams.items()]
    moments, numbers = [at for _, at in keys], sorted({number for number, _ in keys})
    span = Span(Run(run.name, None, run.project), min(moments), max(moments))
    call = Brought(contest.site, contest.attempt, comparison_of(view, span, numbers, keys))
    told = await asker.ask(contest.site, call, len(keys) / 1e4)
    return {
        places[at]: fingerprint(view.variable(keys[at][0]), moments[at], digest)
        for at, digest in told.items()
    }
