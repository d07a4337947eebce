"""What a site can read of a run, around the fields of an upload that may restart it."""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from cubelake.catalog.state.spans import HIDDEN, Bound
from cubelake.catalog.view import View
from cubelake.gateway.simulations.calls import Run, Span, Standing
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.simulations.attempts import Times, end_of, member_of


def all_of(run: Run) -> tuple[Bound, Bound]:
    return (-math.inf if run.base is None else run.base, -math.inf), end_of(run.base)


def standing_at(
    view: View, span: Span, variables: Sequence[Variable], fields: Sequence[tuple[int, Moment]]
) -> Standing:
    """Each field is a place among the variables, and a moment."""
    bounds, heads = (span.first, end_of(span.run.base)), dict[int, Moment]()
    steps = defaultdict[int, list[Times]](list)
    for stream in view.streams_by_default_name(span.run.name).reaching(*bounds, HIDDEN):
        later = stream.steps_between(*bounds)
        for alike in stream.alike(stream.schema.variables.tolist()):
            if len(shown := stream.readable(alike[0], later)):
                last, times = stream.moment(int(shown[-1])), stream.moments(shown).sortable()
                for member in {member_of(view.variable(number)) for number in alike}:
                    heads[member] = max(last, heads.get(member, last))
                    steps[member].append(times[times <= complex(*span.last)])
    packed = {member: pack_times(np.unique(np.concatenate(own))) for member, own in steps.items()}
    return Standing(heads, packed, _on_other_grids(view, span, variables, fields))


def pack_times(times: Times) -> bytes:
    return Moments(times.real.astype(np.int64), times.imag.astype(np.int64)).pack()


def _on_other_grids(
    view: View, span: Span, variables: Sequence[Variable], fields: Sequence[tuple[int, Moment]]
) -> list[int]:
    numbers = [view.numbers.get(variable.identity) for variable in variables]
    lasts = view.last_of_series(variables, span.first, span.last)
    lacking, found = defaultdict[Moment, list[int]](list), list[int]()
    for at, (variable, moment) in enumerate(fields):
        number, last = numbers[variable], lasts[variable]
        if last and moment <= last and (number is None or not view.locate(number, moment)):
            lacking[moment].append(at)
    for moment, own in lacking.items():
        held = view.last_of_series([variables[fields[at][0]] for at in own], moment, moment)
        found += [at for at, last in zip(own, held, strict=True) if last]
    return found
