"""What a site already has in the steps that an upload is for, and of which attempts. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from cubelake.catalog.state.spans import SUPERSEDED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.simulations.calls import Occupants, Span
from cubelake.model.arrays import Ints
from cubelake.model.moments import Moment, Moments
from cubelake.simulations.attempts import Times, claims_in, member_of
from cubelake.simulations.ranking import Ranking


def occupants_of(
    view: View, span: Span, members: set[int] | None, sent: Iterable[tuple[int | None, Moment]]
) -> list[Occupants]:
    """`sent` are the upload's keys, by this site's numbers. With no `members`, all are meant."""
    moments = defaultdict[int | None, list[complex]](list)
    for number, moment in sent:
        moments[number].append(complex(*moment))
    times = {number: tuple(own) for number, own in moments.items()}
    found = list[Occupants]()
    for stream in view.streams_by_default_name(span.run.name).reaching(*span[1:], SUPERSEDED):
        steps = stream.without_withdrawals().readable(None, stream.steps_between(*span[1:]))
        if len(steps):
            found += _in_stream(view, span, stream, steps, members, times)
    return found


def _in_stream(
    view: View,
    span: Span,
    stream: Stream,
    steps: Ints,
    members: set[int] | None,
    sent: dict[int | None, tuple[complex, ...]],
) -> Iterator[Occupants]:
    run = span.run._replace(project=view.project_by_keys(span.run.name) or "")
    record, moments = view.record(run.of_record), stream.moments(steps)
    ranking, times = Ranking(claims_in(record.claims), record.scopes, moments), moments.sortable()
    for alike in stream.alike(view.variables_of_run(stream, run.name)):
        kinds = {}
        for number in alike:
            member = member_of(variable := view.variable(number))
            if members is None or member in members:
                kinds[member, sent.get(number, ()), id(ranking.of(variable))] = variable
        are_there = np.isin(steps, stream.without_withdrawals().readable(alike[0], steps))
        are_readable = np.isin(steps, stream.readable(alike[0], steps))
        for (member, sent_at, _), variable in kinds.items():
            states = zip(
                ranking.of(variable)[are_there].tolist(),
                np.isin(times, sent_at)[are_there].tolist(),
                are_readable[are_there].tolist(),
                strict=True,
            )
            by_state = defaultdict(list)
            for state, time in zip(states, times[are_there], strict=True):
                by_state[state].append(time)
            for (rank, is_sent, is_readable), own in by_state.items():
                packed = pack_times(np.array(own))
                yield Occupants(member, packed, (rank.real, rank.imag), is_sent, is_readable)


def steps_with_fields(view: View, span: Span) -> dict[int, bytes]:
    """Returns each member's packed moments that have a field, even a withdrawn one."""
    found = defaultdict[int, list[Times]](list)
    for one in occupants_of(view, span, None, ()):
        found[one.member].append(Moments.unpack(one.moments).sortable())
    return {member: pack_times(np.unique(np.concatenate(own))) for member, own in found.items()}


def pack_times(times: Times) -> bytes:
    return Moments(times.real.astype(np.int64), times.imag.astype(np.int64)).pack()
