"""An analyst who asks for statistics of days and months."""

import random

from checks.promises.record import Period, Selection, Summary, day_of, digest_values
from checks.promises.workload.clients import Clients, Progress
from checks.promises.workload.readers import any_feature, box, spell
from cubelake.protocol.answer import Basis
from cubelake.query import Schedule

STATISTICS = ["mean", "sum", "min", "max"]


def reduce_periods(clients: Clients, dice: random.Random, pace: float) -> None:
    while clients.rest(dice, 2 * pace):
        kept = [p for p in clients.streams if p.kept and p.saved and p.stream.is_ordinary]
        if kept:
            some = dice.choices(kept, k=dice.choice([1, 4, 4, 4]))
            longest = max(some, key=lambda p: p.stream.day(p.saved))
            _reduce(clients, dice, _saved_days(longest, kept, dice))


def _saved_days(progress: Progress, kept: list[Progress], dice: random.Random) -> Selection:
    """With those of the streams that it continues, as far back as they are kept."""
    stream = progress.stream
    first, last = stream.first_day, stream.day(progress.saved)
    simulation = (stream.generation, stream.realization, stream.params)
    for other in reversed(kept):
        earlier = other.stream
        same = (earlier.generation, earlier.realization, earlier.params) == simulation
        if same and earlier.day(other.saved + 1) == first:
            first = earlier.first_day
    if first == 0 and dice.random() < 0.5:
        last = min(last, 30)  # January, if it is all there
    days = list(range(first, last + 1))
    return Selection(stream.generation, [stream.realization], stream.params, days)


def _reduce(clients: Clients, dice: random.Random, selection: Selection) -> None:
    request = spell(selection, clients.expver, dice)
    request["feature"] = any_feature(dice)
    request["reduce"] = f"{dice.choice(['daily', 'monthly', 'monthly'])}-{dice.choice(STATISTICS)}"
    if dice.random() < 0.3:
        request["feature"] = box(dice, 40, 90)
        request["reduce"] = f"area-{dice.choice(STATISTICS)}/{request['reduce']}"
    call = Summary(
        verb="extract",
        entry=clients.pick_entry(dice),
        selection=selection,
        request=request,
        allow_partial=dice.random() < 0.7,
    )
    with clients.calling(call):
        answer = clients.lakes[call.entry].extract(request, call.allow_partial)
        call.marked_partial, call.missing = answer.partial, answer.missing
        call.knew_two_steps = bool(answer.basis and len(_known_steps(answer.basis)) > 1)
        for series in answer.series():
            assert series.steps is not None and series.whole is not None
            param, starts = int(series.key["param"]), series.times.astype("datetime64[D]")
            rows = zip(starts, series.steps, series.whole, series.values, strict=True)
            call.periods += [
                Period(param, day_of(str(start)), int(steps), bool(whole), digest_values(values))
                for start, steps, whole, values in rows
            ]


def _known_steps(basis: Basis) -> set[int]:
    """The first and last step of each series, by its site's result or a silent site's summary."""
    records = [packed for result in basis.site_results for packed in result.cadences]
    records += [sighting.cadence for sighting in basis.last_known]
    schedules = [own for own in map(Schedule.unpack, records) if not own.empty]
    return {step for own in schedules for step in (own.first, own.last)}
