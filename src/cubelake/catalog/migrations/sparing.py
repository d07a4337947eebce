"""The files that a restart sent before it opened its attempt, which that attempt must not hide."""

import math
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from cubelake.catalog.records import NoteSent
from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import distinct
from cubelake.runs import attempts
from cubelake.runs.attempts import Attempt, Claims
from cubelake.runs.record import FieldSelection

JOBS_KEPT = 10_000


def job_code(name: str, forecast: int | None, job: int, attempt: int | None) -> int:
    """All that name one attempt are one job, through whatever connections."""
    return attempts.code_of(f"{job if attempt is None else 0} {attempt} {name} {forecast}")


def sent_before(tables: Tables, name: str, before: Claims, new: Claims) -> list[FieldSelection]:
    """Returns what was sent to this site for the one attempt that another site's claims are of.

    A job that opens a second attempt is starting again, and gives up what it had sent.
    """
    claim, bases = new[new["scope"].argmax()], np.unique(new["first"].real).tolist()
    attempt, job = Attempt.of(claim), int(claim["scope"])  # That column then named the job.
    found = list[FieldSelection]()
    for forecast in [None, *map(int, filter(math.isfinite, bases))] if tables.sent else ():
        found += tables.sent.get(job_code(name, forecast, 0, attempt.number), ())
        if job > attempts.CONTINUES:
            own = attempts.is_in_forecast(before, forecast) & (before["scope"] == job)
            code, ranks = job_code(name, forecast, job, None), before["rank"][own]
            if len(ranks) and attempt.rank not in ranks:
                tables.sent.pop(code, None)
            found += tables.sent.get(code, ())
    return found


def note_sent(tables: Tables, record: NoteSent) -> None:
    earlier = tables.sent.pop(record.job, ())
    if record.fields:
        tables.sent[record.job] = _joined(earlier + record.fields)
    if len(tables.sent) > JOBS_KEPT:
        del tables.sent[next(iter(tables.sent))]


def _joined(selections: Iterable[FieldSelection]) -> tuple[FieldSelection, ...]:
    alike = defaultdict(list)
    for one in selections:
        alike[one.stream, one.variables].append(sequences_in(one.steps))
    return tuple(
        FieldSelection(stream, ranges_of(distinct(np.concatenate(steps))), variables)
        for (stream, variables), steps in alike.items()
    )
