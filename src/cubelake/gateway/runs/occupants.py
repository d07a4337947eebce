"""What a site already has in the steps that an upload is for, and of which attempts. No I/O."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from cubelake.catalog.runs.field_attempts import Ranked
from cubelake.catalog.state.spans import SUPERSEDED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.runs.calls import Occupants, Place, Span
from cubelake.model.arrays import Ints
from cubelake.model.moments import Moment, Moments
from cubelake.runs.attempts import Senders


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
    for group in map(Ranked.standing, view.ranked(span.run.name, stream, steps)):
        if members is not None and group.member not in members:
            continue
        member, times = group.member, stream.moments(group.steps).sortable()
        for sent_at in dict.fromkeys(sent.get(number, ()) for number in group.variables):
            states = zip(
                group.last.tolist(),
                np.isin(times, sent_at).tolist(),
                group.are_readable.tolist(),
                strict=True,
            )
            by_state = defaultdict(list)
            for state, time in zip(states, times, strict=True):
                by_state[state].append(time)
            for (rank, is_sent, is_readable), own in by_state.items():
                packed = Moments.of_sortable(np.array(own)).pack()
                yield Occupants(member, packed, (rank.real, rank.imag), is_sent, is_readable)


def senders_of(view: View, default_name: str, places: Iterable[Place]) -> dict[Place, Senders]:
    asked, found = defaultdict[str, set[Place]](set), dict[Place, Senders]()
    for place in places:
        asked[place.stream].add(place)
    for name, own in asked.items():
        stream, steps = view.stream(name), np.unique([one.sequence for one in own])
        numbers = {one.variable for one in own}
        for group in view.ranked(default_name, stream, steps) if stream else ():
            for senders, alike in group.by_senders():
                pairs = itertools.product(alike.steps.tolist(), numbers & {*group.variables})
                found |= {Place(name, *pair): senders for pair in pairs}
    return found
