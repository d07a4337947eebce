"""Keeps a writer's schedule with each variable that it has sent."""

from collections import defaultdict
from functools import cache

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Declare
from cubelake.query import Cadence
from cubelake.query.completeness.schedule import Schedule
from cubelake.query.parse.schedules import Declared, schedule_of


async def declare(catalog: Replica, declared: list[Declared], variables: list[int]) -> None:
    """Proposes nothing if that would change nothing, as for every step but a run's first."""

    @cache
    def is_news(cadence: bytes, schedule: Schedule) -> bool:
        known = Cadence.unpack(cadence).schedule
        return known.then(schedule) != known

    news: defaultdict[Schedule, list[int]] = defaultdict(list)
    for number, known in zip(variables, catalog.view.all_about(variables)[1], strict=True):
        if is_news(known.cadence, schedule := schedule_of(declared, known.variable)):
            news[schedule].append(number)
    for schedule, numbers in news.items():
        await catalog.propose(Declare(numbers, schedule.pack()))
