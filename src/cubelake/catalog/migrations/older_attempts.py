"""How an attempt hid fields before format 5: it took whole steps, whatever it brought of them."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from cubelake.catalog.migrations import scheduling
from cubelake.catalog.records import NoteSent
from cubelake.catalog.rules.scheduling import note_restart
from cubelake.catalog.runs import field_attempts, overtaking
from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import distinct
from cubelake.model.field import key_text
from cubelake.model.moments import time_key
from cubelake.runs import attempts
from cubelake.runs.attempts import Attempt, Claims, claims_in
from cubelake.runs.record import FieldSelection, RunRecord

JOBS_KEPT = 10_000


def overtaken(
    state: State, before: RunRecord, new: Claims, spared: Sequence[FieldSelection]
) -> list[FieldSelection]:
    selections, known = [], claims_in(before.claims)
    new = attempts.replacing(new) if state.tables.format >= 4 else new
    for stream in field_attempts.streams_reached(state, before.run, new):
        steps = stream.steps_between(*field_attempts.ends(new))
        steps = stream.without_withdrawals().unhidden(None, steps)
        times, members = stream.moments(steps).sortable(), defaultdict[int, list[int]](list)
        for number in field_attempts.variables_of_run(state, stream, before.run.name):
            members[attempts.member_of(state.tables.variables[number].variable)].append(number)
        for member, numbers in members.items() if len(steps) else ():
            lost = attempts.ranks_at(new, member, times) > attempts.ranks_at(known, member, times)
            if lost.any():
                ranges = ranges_of(steps[lost])
                selections.append(FieldSelection(stream.name, ranges, frozenset(numbers)))
    return overtaking.apart_from(selections, spared)


def hide_overtaken(
    state: State, before: RunRecord, new: Claims, site: str, spared: Sequence[FieldSelection]
) -> None:
    tables, name = state.tables, before.run.name
    for rank in np.unique(new["rank"]) if name in state.by_default_name else ():
        own = attempts.chosen(new, new["rank"] == rank)
        is_own = site == tables.site
        kept = spared if is_own else sent_before(tables, name, claims_in(before.claims), own)
        selections = overtaken(state, before, own, kept)
        reason = _reason(tables.streams[selections[0].stream], own, site) if selections else ""
        overtaking.hide_for_attempt(state, before, own, selections, reason, site)
        is_highest = rank >= claims_in(before.claims)["rank"].max(initial=0)
        if is_highest and attempts.is_open_ended(own).any():
            (base, lead), last = field_attempts.ends(own)
            variables = sorted({number for one in selections for number in one.variables or ()})
            first = int(base), int(lead)
            note_restart(state, scheduling.restarted(state, variables, first, last[0]))


def _reason(stream: Stream, claims: Claims, site: str) -> str:
    if not attempts.is_open_ended(claims).any():
        return f"replaced by attempt {claims['number'].max()} at {site}"
    base, lead = field_attempts.ends(attempts.chosen(claims, attempts.is_open_ended(claims)))[0]
    return f"restarted at {site} from {key_text(time_key(stream.axes, int(base), int(lead)))}"


def job_code(name: str, forecast: int | None, job: int, attempt: int | None) -> int:
    """All that name one attempt are one job, through whatever connections."""
    return attempts.code_of(f"{job if attempt is None else 0} {attempt} {name} {forecast}")


def sent_before(tables: Tables, name: str, before: Claims, new: Claims) -> list[FieldSelection]:
    """The files that a restart sent before it opened its attempt, which that attempt must not hide.

    Returns what was sent to this site for the one attempt that another site's claims are of. A job
    that opens a second attempt is starting again, and gives up what it had sent.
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
