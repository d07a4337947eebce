"""How an attempt hid fields before format 5: it took whole steps, whatever it brought of them."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from cubelake.catalog.migrations import scheduling
from cubelake.catalog.migrations.sparing import sent_before
from cubelake.catalog.rules.scheduling import note_restart
from cubelake.catalog.runs import field_attempts, overtaking
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.model.field import key_text
from cubelake.model.moments import time_key
from cubelake.runs import attempts
from cubelake.runs.attempts import Claims, claims_in
from cubelake.runs.record import FieldSelection, RunRecord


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
